#pragma once

#include <memory>

#include "base/topology.h"
#include "protocol/hep.h"
#include "protocol/message_extractor.h"
#include "protocol/unreadable_signaling.h"
#include "sip_input/hep_monitor.h"
#include "sip_input/sip_input_options.h"
#include "sip_input/tls_record_reader.h"

namespace callcap {

// Signaling that was on the wire in `range`, and gives no SignalingEvent.
struct MissingSignaling {
  enum class Cause : uint8_t {
    kOverflow,     // It exceeded a limit of the reassembly, or was truncated.
    kCompression,  // Of a HEP payload that cannot be decompressed.
    kMissingCopy,  // Of a TLS record of a HEP sender.
  };

  Cause cause = Cause::kOverflow;
  TimeRange range;
  std::optional<HostPair> hosts;  // Unless any hop can be affected.
};

// Receives the results of a SipInput, which it must not call.
class SignalingSink {
 public:
  virtual ~SignalingSink() = default;

  // Returns the owner of the message's bytes.
  virtual MessageResult handle_event(const SignalingEvent& event) = 0;
  // Returns the owners of a HEP report that names `call_id`.
  virtual std::vector<MessageOwner> find_report_owners(std::string_view call_id) = 0;
  // A HEP packet that was captured at `time` has bytes of `owner` and of others, so it is in no dump.
  virtual void handle_shared_packet(const MessageOwner& owner, Timestamp time) = 0;
  virtual void handle_unreadable_message(UnreadableProtocol protocol, const DecodedPacket& packet,
                                         Direction direction) = 0;
  virtual void handle_missing_signaling(const MissingSignaling& missing) = 0;
  // As in MessageSink.
  virtual void handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) = 0;
  virtual void handle_other_datagram(Datagram datagram) = 0;
};

// Turns the packets of one node into SignalingEvents. It hides reassembly, TLS records and HEP from its sink.
// It is deterministic, and one thread uses it at a time.
class SipInput final : private MessageSink {
 public:
  // `topology` is read at each use. It and `sink` must outlive the object.
  SipInput(std::string node, uint64_t hash_key, SipInputOptions options,
           const std::shared_ptr<const Topology>& topology, SignalingSink& sink);

  // As MessageExtractor::add_packet. Times never decrease.
  bool add_packet(const Observation& observation, const DecodedPacket& packet, uint16_t link_type,
                  uint16_t tie_rank);
  // Call it every 100 ms, and at the same times in a replay.
  void advance_time(Timestamp time);
  // Passes on the incomplete messages.
  void finish_input() { extractor_.expire_packets(kMaxTimestamp); }

  // See HepMonitor.
  void set_clock_offset(Duration offset) { hep_.set_clock_offset(offset); }
  Duration get_clock_offset() const { return hep_.get_clock_offset(); }
  void report_hidden_delay(uint32_t key, Timestamp time) { hep_.report_hidden_delay(key, time, now_); }
  HepCoverageBySender get_hep_coverage() const { return hep_.get_coverage(); }
  const SipInputStatistics& get_statistics() const { return statistics_; }

  void serialize(auto& archive) { archive(extractor_, tls_records_, hep_, now_); }

 private:
  MessageResult handle_message(const TransportMessage& message) override;
  void handle_packet(const MessageOwner& owner, CapturedPacket packet, bool is_reframed) override;
  void handle_other_datagram(Datagram datagram) override;
  void handle_overflow(const Overflow& overflow) override;

  // Returns false unless `packet` is SIP over TLS.
  bool add_tls_segment(const Observation& observation, const DecodedPacket& packet);
  // Returns false unless `packet` is other signaling that cannot be read.
  bool add_unreadable_packet(const DecodedPacket& packet, Direction direction);
  void check_truncated_packet(const DecodedPacket& packet);

  bool is_own_address(const IpAddress& address) const;
  bool is_local_hop(const HostPair& hosts) const;
  bool admit_hep_sender(const TransportMessage& message);
  Endpoint resolve_hep_endpoint(Endpoint endpoint, const IpAddress& sender) const;
  // `event` is a message in `hep`, which `sender` sent.
  HepMonitor::Timing find_copy_timing(const HepPacket& hep, const IpAddress& sender,
                                      const SignalingEvent& event);
  MessageOwner handle_hep_payload(const HepPacket& hep, const TransportMessage& message);

  const std::string node_;
  const SipInputOptions options_;
  const std::shared_ptr<const Topology>& topology_;
  SignalingSink& sink_;
  MessageExtractor extractor_;
  TlsRecordReader tls_records_;
  HepMonitor hep_;
  SipInputStatistics statistics_;
  Timestamp now_ = 0;
  std::string hep_buffer_;
  Timestamp next_warning_time_ = 0;
};

// True if `node` has ever registered `address`, or is known to send from it.
bool has_owned_address(const Topology& topology, const std::string& node, const IpAddress& address);

}  // namespace callcap
