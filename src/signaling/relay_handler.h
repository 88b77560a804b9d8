#pragma once

#include "protocol/expiring_map.h"
#include "protocol/message_sink.h"
#include "protocol/relay_control.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Follows the sessions of rtpengine and rtpproxy.
class RelayHandler {
 public:
  // `state` must outlive the handler.
  explicit RelayHandler(TrackerState& state) : state_(state) {}

  // Returns nothing if `datagram` is in another protocol.
  std::optional<MessageOwner> handle_datagram(const ControlDatagram& datagram, const Hop& hop);

  void serialize(auto& archive) { archive(transactions_); }

 private:
  struct Transaction {
    LegId leg;
    uint64_t command_hash = 0;
    uint64_t tag_hash = 0;  // Of the callee.
    RelayOperation operation = RelayOperation::kOther;
    DialogRole sender = DialogRole::kCaller;  // Of the SDP in the command.
    bool is_rtpproxy = false;
    uint8_t media_index = 0;
    bool has_reply = false;

    void serialize(auto& archive) {
      archive(leg, command_hash, tag_hash, operation, sender, is_rtpproxy, media_index, has_reply);
    }
  };

  std::optional<MessageOwner> handle_command(const ControlDatagram& datagram, const RelayMessage& command,
                                             const Hop& hop, bool is_rtpproxy);
  // Returns null unless the transaction with `key`, which must exist, is of a previous call of `leg`.
  const PreviousCall* find_transaction_call(Leg* leg, uint64_t key) const;
  Leg* open_session_leg(const RelayMessage& command, const Hop& hop);
  void apply_command(Leg& leg, const RelayMessage& command, const Hop& hop, Transaction& transaction);
  void apply_reply(Leg& leg, RelayMessage reply, const Hop& hop, const Transaction& transaction);
  // Adds the SDP of `transaction` to the side of the relay that faces `facing`.
  Negotiation* update_side(Leg& leg, const Hop& hop, const Transaction& transaction, DialogRole facing,
                           std::vector<SdpMedia> media);
  void delete_session(Leg& leg, const Hop& hop, uint64_t tag_hash) const;
  uint64_t get_side_origin(const Hop& hop, DialogRole facing) const {
    return state_.make_key(hop.destination.endpoint, facing);
  }

  TrackerState& state_;
  // Controllers retransmit a command for about 5 seconds.
  ExpiringMap<Transaction> transactions_{10 * kSecond, kMaxControlTransactionCount};
};

}  // namespace callcap::signaling
