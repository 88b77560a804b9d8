#pragma once

#include <algorithm>

#include "fragment/fragment.h"

namespace callcap {

// True if the fragments differ at most in where they store their payloads.
inline bool have_same_content(std::span<const Fragment> left, std::span<const Fragment> right) {
  return std::ranges::equal(left, right, [](const Fragment& left_fragment, const Fragment& right_fragment) {
    const auto get_content = [](Fragment fragment) {
      std::vector<std::string_view> payloads;
      for (Track& track : fragment.tracks) {
        for (PacketRecord& packet : track.packets) {
          payloads.push_back(as_text(fragment.payloads.get_view().subspan(
              std::exchange(packet.payload_offset, 0), packet.payload_size)));
        }
      }
      return std::tuple(fragment.leg, fragment.node, fragment.incarnation, fragment.slice, fragment.tracks,
                        payloads);
    };
    return get_content(left_fragment) == get_content(right_fragment);
  });
}

}  // namespace callcap
