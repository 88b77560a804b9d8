#pragma once

#include <linux/rtnetlink.h>

#include "base/bytes.h"

namespace callcap {

// Returns no bytes if the attribute is absent.
inline ByteView find_attribute(ByteView attributes, uint16_t type) {
  while (attributes.size() >= sizeof(rtattr)) {
    const auto attribute = load_unaligned<rtattr>(attributes.data());
    if (attribute.rta_len < sizeof(rtattr) || round_up(attribute.rta_len, 4) > attributes.size()) break;
    if ((attribute.rta_type & NLA_TYPE_MASK) == type)
      return attributes.first(attribute.rta_len).subspan(sizeof(rtattr));
    attributes = attributes.subspan(round_up(attribute.rta_len, 4));
  }
  return {};
}

inline uint32_t find_integer_attribute(ByteView attributes, uint16_t type) {
  const ByteView value = find_attribute(attributes, type);
  return value.size() == sizeof(uint32_t) ? load_unaligned<uint32_t>(value.data()) : 0;
}

}  // namespace callcap
