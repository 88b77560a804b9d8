#pragma once

#include <optional>

#include "findings/stream_records.h"

namespace callcap {

inline bool is_fax_stream(const pb::StreamRecord& stream) {
  return stream.has_fax() || (stream.protocol() == "udp" && stream.media_type() == "image");
}

struct FaxOutcome {
  enum class Kind { kCompleted, kFailed, kUnknown };

  Kind kind = Kind::kUnknown;
  size_t page_count = 0;  // Those that the receiver confirmed.
  std::string message;
  TimeRange range;
};

// Follows the T.30 signals of all capture points. Returns nothing if the call has no T.38 stream.
std::optional<FaxOutcome> find_fax_outcome(const pb::Manifest& manifest);

}  // namespace callcap
