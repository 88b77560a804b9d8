#pragma once

#include "protocol/expiring_map.h"
#include "sip_input/copy_matcher.h"
#include "sip_input/hep_coverage.h"
#include "sip_input/signaling_event.h"

namespace callcap {

// Decides for each HEP sender whether it is on time or in an outage (docs/design/correlation.md). Two kinds
// of evidence advance its watermark, and no timeout does: the earliest send time of a copy, and the absence
// of TLS records without a copy on hops that are captured.
class HepMonitor {
 public:
  // Stands for all senders on this node.
  static constexpr IpAddress kLocalSender = {};

  struct Copy {
    IpAddress sender;
    HostPair hosts;
    bool is_encrypted = false;
    bool is_received = false;  // By `sender`.
    uint32_t size = 0;
    Timestamp timestamp = 0;  // On the clock of `sender`, or 0.
  };
  struct Timing {
    SendTime send_time;
    uint32_t sender_key = 0;  // As SignalingEvent::hep_sender_key.
  };
  struct MissingCopy {
    HostPair hosts;
    Timestamp time = 0;
  };

  explicit HepMonitor(uint64_t hash_key) : hash_key_(hash_key) {}

  // `offset` is this machine's wall clock minus the time of its packets.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  Duration get_clock_offset() const { return clock_offset_; }
  bool has_senders() const { return !senders_.empty(); }

  // `is_local` is true if a host of the hop can be this node.
  void add_tls_record(const HostPair& hosts, bool is_local, uint32_t size, Timestamp now);
  void add_plain_message(const HostPair& hosts, bool is_encrypted, Timestamp now);
  // Call it for the first SIP message of a HEP packet, with the size of the whole payload.
  Timing add_copy(const Copy& copy, bool is_local, Timestamp now);
  // A packet that was captured at `time` has shown that a copy from the sender with `key` was late.
  void report_hidden_delay(uint32_t key, Timestamp time, Timestamp now);
  // Returns the TLS records whose copies are overdue.
  std::vector<MissingCopy> advance_time(Timestamp now);

  HepCoverageBySender get_coverage() const;

  void serialize(auto& archive) {
    archive(senders_, early_records_, captured_hops_, incomplete_hops_, clock_offset_);
  }

 private:
  struct Sender {
    HepCoverage coverage;
    CopyMatcher encrypted_messages;
    CopyMatcher plain_messages;    // Only copies, until their hop proves to be captured.
    Timestamp last_timestamp = 0;  // In its latest copy.
    Timestamp last_copy_time = 0;
    Timestamp last_on_time_copy_time = 0;
    Timestamp uncaptured_hop_time = 0;  // Of the latest copy of a hop that is not captured, or 0.
    Timestamp overdue_record_time = 0;  // Of the latest TLS record whose copy was overdue, or 0.
    Timestamp hidden_delay_end = 0;     // Until then, its timestamps prove nothing.

    bool is_late() const { return last_on_time_copy_time < last_copy_time; }
    void serialize(auto& archive) {
      archive(coverage, encrypted_messages, plain_messages, last_timestamp, last_copy_time,
              last_on_time_copy_time, uncaptured_hop_time, overdue_record_time, hidden_delay_end);
    }
  };

  uint32_t make_sender_key(const IpAddress& sender) const;
  uint64_t make_hop_key(const HostPair& hosts, bool is_encrypted) const;
  bool is_captured(const HostPair& hosts, bool is_encrypted) const;
  // Returns nothing unless `timestamp` shows that a copy is on time.
  std::optional<Timestamp> find_send_time(Timestamp timestamp, Timestamp now) const;
  // Matches `copy` with the TLS records of its hop. Returns true if it was received, and its record is not
  // recent.
  bool match_copy(Sender& sender, const Copy& copy, Timestamp now) const;
  void advance_sender(Sender& sender, Timestamp now, std::vector<MissingCopy>& missing_copies);

  uint64_t hash_key_;
  std::map<uint32_t, Sender> senders_;
  CopyMatcher early_records_;  // Of this node, until the first copy of kLocalSender.
  ExpiringMap<bool> captured_hops_{kMinute, 200'000};
  ExpiringMap<bool> incomplete_hops_{30 * kSecond, 200'000};  // With a record whose copy was overdue.
  Duration clock_offset_ = 0;
};

}  // namespace callcap
