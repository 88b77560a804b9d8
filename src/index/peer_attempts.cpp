#include "index/peer_attempts.h"

#include "findings/stream_records.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// The media of an attempt can outlast its final response or BYE by this long.
constexpr Duration kMediaTailDuration = kSecond;

}  // namespace

bool is_answered_challenge(const pb::Attempt& attempt, const std::vector<const pb::Attempt*>& attempts) {
  return (attempt.final_status() == 401 || attempt.final_status() == 407) &&
         std::ranges::any_of(attempts, [&](const pb::Attempt* retry) {
           return retry->start() > attempt.start() &&
                  get_address(retry->source()) == get_address(attempt.source()) &&
                  get_address(retry->destination()) == get_address(attempt.destination());
         });
}

PeerAttempts::PeerAttempts(const pb::Manifest& manifest, const IpPrefix& peer) {
  const auto is_peer = [&](const std::string& endpoint) {
    return !endpoint.empty() && peer.contains_address(get_address(endpoint));
  };
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    for (const pb::Attempt& attempt : leg.state().attempts())
      (is_peer(attempt.source()) || is_peer(attempt.destination()) ? attempts_ : other_attempts_)
          .push_back(&attempt);
  }
  std::ranges::stable_sort(attempts_, {}, &pb::Attempt::start);
  is_caller_ = !attempts_.empty() && is_peer(attempts_.front()->source());
}

bool PeerAttempts::includes_media(TimeRange range) const {
  return std::ranges::any_of(attempts_, [&](const pb::Attempt* attempt) {
    if (range.start < attempt->start() && range.end - kMediaTailDuration < attempt->start()) return false;
    Timestamp end = is_answered(attempt) ? attempt->bye_time() : attempt->end();
    const bool has_end = end != 0;
    if (!has_end) end = kMaxTimestamp;
    if (is_answered(attempt) && range.start + kMediaTailDuration < end) return true;
    bool is_replaced = false;
    for (const pb::Attempt* other : other_attempts_) {
      const bool is_successor =
          other->source() == attempt->source() && (other->start() > attempt->start() || is_answered(other));
      // A peer that never responded had the call until the sender's next attempt.
      if (is_successor && !has_end) end = std::min(end, other->start());
      is_replaced |= is_successor || is_answered(other);
    }
    // What continues after a replaced attempt belongs to its replacement.
    return range.start <= end && (!is_replaced || range.end - kMediaTailDuration <= end);
  });
}

pb::Manifest PeerAttempts::select_media(pb::Manifest manifest) const {
  const auto remove_others = [&](auto& items) {
    const auto is_other = [&](const auto& item) { return !includes_media(from_proto(item.range())); };
    items.erase(std::remove_if(items.begin(), items.end(), is_other), items.end());
  };
  remove_others(*manifest.mutable_media_path());
  remove_others(*manifest.mutable_findings());
  return manifest;
}

}  // namespace callcap
