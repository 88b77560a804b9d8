#pragma once

#include "protocol/expiring_map.h"
#include "protocol/message_sink.h"
#include "protocol/relay_control.h"
#include "signaling/relay_session.h"
#include "signaling/shared_gaps.h"

namespace callcap::signaling {

// Follows the sessions of rtpengine and rtpproxy.
class RelayHandler {
 public:
  // The arguments must outlive the handler.
  RelayHandler(TrackerState& state, SharedGaps& shared_gaps) : state_(state), shared_gaps_(shared_gaps) {}

  // Returns nothing if `datagram` is in another protocol.
  std::optional<MessageOwner> handle_datagram(const ControlDatagram& datagram, const Hop& hop);

  // Reports the commands before `time` whose replies another owner of the relay's address may have sent.
  void report_missing_replies(Timestamp time);

  size_t get_transaction_count() const { return transactions_.size(); }

  void serialize(auto& archive) { archive(transactions_, floating_commands_, control_hops_); }

 private:
  struct Transaction {
    LegId leg;
    LegId connected_leg;  // The other call of a `connect`.
    uint64_t command_hash = 0;
    RelayFork fork;
    RelayOperation operation = RelayOperation::kOther;
    DialogRole sender = DialogRole::kCaller;  // Of the SDP in the command.
    bool is_rtpproxy = false;
    uint8_t media_index = 0;
    bool has_reply = false;
    Timestamp time = 0;
    // Without a cookie, a reply before this time may be that of an earlier command on the connection.
    Timestamp ambiguity_end = 0;
    std::vector<PendingOffer>
        pending_offers;  // At most one, from when the relay received a command without SDP.

    void serialize(auto& archive) {
      archive(leg, connected_leg, command_hash, fork, operation, sender, is_rtpproxy, media_index, has_reply,
              time, ambiguity_end, pending_offers);
    }
  };

  // A command that this node received on a floating address.
  struct FloatingCommand {
    uint64_t transaction_key = 0;
    IpAddress address;
    Timestamp time = 0;

    void serialize(auto& archive) { archive(transaction_key, address, time); }
  };

  std::optional<MessageOwner> handle_command(const ControlDatagram& datagram, const RelayMessage& command,
                                             const Hop& hop, bool is_rtpproxy);
  // Returns the key of the transaction that a reply answers, if there is one.
  uint64_t find_transaction_key(std::string_view cookie, const Hop& hop);
  // Reports a loss for a reply on `hop` whose command was not captured. It can be of any call.
  void report_missing_command(const Hop& hop, bool is_ng);
  void add_control_hop(const Hop& reply_hop);
  uint64_t make_control_hop_key(const Hop& reply_hop) const;
  // Publishes the gap for the reply of `transaction`, which will be withheld.
  void report_ambiguous_reply(const Transaction& transaction);
  // Returns null unless the transaction with `key`, which must exist, is of a previous call of `leg`.
  const PreviousCall* find_transaction_call(Leg* leg, uint64_t key);
  // Returns one leg of each call that `command` may name without the tag in the leg's id.
  std::vector<Leg*> find_legs_by_alias(const RelayMessage& command, bool is_from_fabric);
  // Returns null unless `command` connects its call to exactly one other that this node knows.
  const Leg* find_connected_leg(const RelayMessage& command) const;
  Leg* open_session_leg(const RelayMessage& command, const Hop& hop, bool is_rtpproxy);
  void apply_command(Leg& leg, const RelayMessage& command, const Hop& hop, Transaction& transaction);
  void apply_reply(Leg& leg, RelayMessage reply, const Hop& hop, const Transaction& transaction);
  // `message` is a kSubscribe command or its reply.
  Negotiation* update_subscription(Leg& leg, const Hop& hop, const Transaction& transaction,
                                   const RelayMessage& message);
  // Adds the SDP of `transaction` to the side of the relay that faces `facing`.
  Negotiation* update_side(Leg& leg, const Hop& hop, const Transaction& transaction, DialogRole facing,
                           std::vector<SdpMedia> media);

  // Controllers retransmit a command for about 5 seconds.
  static constexpr Duration kTransactionLifetime = 10 * kSecond;
  static constexpr size_t kMaxControlHopCount = 4096;

  TrackerState& state_;
  SharedGaps& shared_gaps_;
  ExpiringMap<Transaction> transactions_{kTransactionLifetime, kMaxControlTransactionCount};
  std::vector<FloatingCommand> floating_commands_;
  std::vector<uint64_t>
      control_hops_;  // Sorted keys of the controllers and relays that have had a transaction of a call.
};

}  // namespace callcap::signaling
