#pragma once

#include "base/time.h"

namespace callcap {

// Decides, from the history of this node's RTP, whose silence can hide a call that shares the peer address of
// a known one.
class FailureScope {
 public:
  // Each value includes the nodes of the previous one.
  enum class Nodes : uint8_t {
    kNone,     // This node reads the signaling of all its ports itself.
    kProxies,  // Those that are known to forward SIP.
    kUnused,   // Those that have had no call. One of them can be a standby proxy that has taken over.
  };

  // An attributed stream has started. Its call is known only from another node if `needs_remote_signaling`.
  void add_stream(bool needs_remote_signaling) {
    stream_count_ += stream_count_ < kMinStreamCount;
    needs_remote_signaling_ |= needs_remote_signaling;
  }
  // RTP that no call explains was running at `time`.
  void add_unexplained_stream(Timestamp time) {
    last_unexplained_time_ = std::max(last_unexplained_time_, time);
  }

  // Returns the nodes that can be the only source of a binding that starts at or after `time`.
  Nodes get_relevant_nodes(Timestamp time) const {
    if (stream_count_ < kMinStreamCount || time < last_unexplained_time_ + kUnknownSourceTimeout)
      return Nodes::kUnused;
    return needs_remote_signaling_ ? Nodes::kProxies : Nodes::kNone;
  }

  void serialize(auto& archive) { archive(stream_count_, needs_remote_signaling_, last_unexplained_time_); }

 private:
  // A shorter history shows neither how this node learns of its calls, nor that another node gets none.
  static constexpr uint32_t kMinStreamCount = 32;
  static constexpr Duration kUnknownSourceTimeout = kMinute;

  uint32_t stream_count_ = 0;
  bool needs_remote_signaling_ = false;
  Timestamp last_unexplained_time_ = 0;
};

}  // namespace callcap
