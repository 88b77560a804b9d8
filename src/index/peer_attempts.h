#pragma once

#include <vector>

#include "base/ip_prefix.h"
#include "base/time.h"
#include "proto/manifest.pb.h"

namespace callcap {

inline bool is_answered(const pb::Attempt* attempt) { return attempt->final_status() / 100 == 2; }
// `attempts` are all those of the call. Over TCP, a retry can have another source port.
bool is_answered_challenge(const pb::Attempt& attempt, const std::vector<const pb::Attempt*>& attempts);

// The attempts of a call that one peer sent or received. A carrier that refused a call has no part in what
// the next carrier made of it.
class PeerAttempts {
 public:
  // `manifest` must outlive it.
  PeerAttempts(const pb::Manifest& manifest, const IpPrefix& peer);

  const std::vector<const pb::Attempt*>& get_attempts() const { return attempts_; }
  // True if the peer's first attempt is one that it sent.
  bool is_caller() const { return is_caller_; }
  // True if media, or a finding, with this time range belongs to one of the attempts.
  bool includes_media(TimeRange range) const;
  // Returns `manifest` with only those hops and findings.
  pb::Manifest select_media(pb::Manifest manifest) const;

 private:
  std::vector<const pb::Attempt*> attempts_;  // By start.
  std::vector<const pb::Attempt*> other_attempts_;
  bool is_caller_ = false;
};

}  // namespace callcap
