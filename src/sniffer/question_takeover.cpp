#include "sniffer/question_takeover.h"

#include "base/directory_name.h"
#include "base/partition_limit.h"
#include "sniffer/rpc_methods.h"

namespace callcap {
namespace {

constexpr Duration kRequestTimeout = 3 * kSecond;
constexpr Duration kMaxRetryDelay = 8 * kSecond;

// A repeated question has no further effect.
Task<> deliver_questions(NodeContext& context, std::string node,
                         std::shared_ptr<const pb::PeerDeliveryRequest> request) {
  const Timestamp deadline = context.loop.get_monotonic_time() + kMaxPartitionDuration;
  for (Duration delay = kSecond; context.loop.get_monotonic_time() < deadline;
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    if ((co_await context.peers.call_rpc(node, kDeliverPeerUpdates, *request, kRequestTimeout)).ok()) break;
    co_await sleep_for(context.loop, delay);
  }
}

}  // namespace

std::vector<pb::Question> list_final_questions(std::span<const pb::QueuedPeerUpdate> updates) {
  std::vector<pb::Question> questions;
  for (const pb::QueuedPeerUpdate& queued : updates) {
    for (const std::string& item : queued.update().signaling()) {
      if (pb::Question question; question.ParseFromString(item) && question.is_final())
        questions.push_back(std::move(question));
    }
  }
  return questions;
}

void broadcast_questions(NodeContext& context, const std::string& owner,
                         std::vector<pb::Question> questions) {
  if (questions.empty()) return;
  const auto request = std::make_shared<pb::PeerDeliveryRequest>();
  // This node may have a peer channel under its own name, whose session must continue.
  request->set_sender(kDirectoryName);
  request->set_session_id(context.loop.generate_random());
  pb::PeerUpdate& update = *request->add_updates();
  update.set_sender(kDirectoryName);
  for (pb::Question& question : questions) {
    pb::RoutedQuestion route;
    route.set_sender(owner);
    *route.mutable_question() = std::move(question);
    update.add_signaling(route.SerializeAsString());
  }
  const std::shared_ptr<const Topology> topology = context.membership.get_view()->get_topology();
  for (const auto& [node, site] : topology->get_sites()) {
    if (node != owner) context.loop.spawn_task(deliver_questions(context, node, request));
  }
}

}  // namespace callcap
