#include "sniffer/peer_inbox.h"

#include <fmt/format.h>

#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

constexpr size_t kMaxQueuedUpdates = 100'000;
// How long a request waits for the requests that it overtook.
constexpr Duration kReorderTimeout = 200 * kMillisecond;
constexpr Duration kCommitTimeout = 2500 * kMillisecond;
// A request that repeats a bundled one has only the rest of its timeout.
constexpr Duration kRepeatedCommitTimeout = kCommitTimeout / 2;

}  // namespace

void PeerInbox::start_serving(Network& network) {
  register_rpc(network, kDeliverPeerUpdates,
               [this](pb::PeerDeliveryRequest request) { return receive_updates(std::move(request)); });
}

void PeerInbox::add_local_update(pb::PeerUpdate update) {
  updates_.push_back(std::move(update));
  ++received_count_;
}

Task<> PeerInbox::wait_for_commit() {
  co_await commit_.wait_until(
      [this, required_count = received_count_] { return committed_count_ >= required_count; });
}

void PeerInbox::commit_updates(size_t update_count) {
  committed_count_ += update_count;
  commit_.notify_all();
}

Task<StatusOr<pb::Empty>> PeerInbox::receive_updates(pb::PeerDeliveryRequest request) {
  if (request.updates().empty()) co_return pb::Empty();
  SenderState& sender = senders_[request.sender()];
  if (sender.session_id != request.session_id()) sender = {.session_id = request.session_id()};
  sender.next_number = std::max(sender.next_number, request.first_retained_number());

  const bool is_in_order = co_await arrival_.wait_until(
      [&] {
        return sender.session_id == request.session_id() && sender.next_number >= request.first_number();
      },
      kReorderTimeout);
  if (!is_in_order) {
    co_return absl::AbortedError(
        fmt::format("first_number is {}, expected at most {}", request.first_number(), sender.next_number));
  }
  if (updates_.size() >= kMaxQueuedUpdates) {
    co_return absl::ResourceExhaustedError(fmt::format("{} peer updates are queued", updates_.size()));
  }
  uint64_t number = request.first_number();
  const bool is_repeated = number + request.updates_size() <= sender.next_number;
  for (pb::PeerUpdate& update : *request.mutable_updates()) {
    if (number++ < sender.next_number) continue;
    updates_.push_back(std::move(update));
    sender.next_number = number;
    ++received_count_;
  }
  arrival_.notify_all();

  const bool is_committed = co_await commit_.wait_until(
      [this, required_count = received_count_] { return committed_count_ >= required_count; },
      is_repeated ? kRepeatedCommitTimeout : kCommitTimeout);
  // This status code tells the sender that it need not repeat its whole backlog.
  if (!is_committed)
    co_return absl::FailedPreconditionError("the updates are not yet durable in the capture log");
  co_return pb::Empty();
}

}  // namespace callcap
