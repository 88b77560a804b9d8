#include "signaling/questions.h"

#include "base/directory_name.h"
#include "signaling/call_identity.h"
#include "signaling/question_hashes.h"

namespace callcap::signaling {

bool uses_directory(const TrackerState& state) {
  return state.topology->get_sites().size() >= kMinDirectorySnifferCount;
}

void send_question(TrackerState& state, pb::SignalingItem item, absl::Span<const uint64_t> call_id_hashes,
                   Timestamp time, bool is_final) {
  if (!uses_directory(state)) return broadcast_peer_item(state, std::move(item));
  add_question_hashes(state, item);
  pb::Question question;
  question.mutable_call_id_hashes()->Add(call_id_hashes.begin(), call_id_hashes.end());
  question.set_item(item.SerializeAsString());
  question.set_time(time);
  question.set_is_final(is_final);
  state.output.peer_items.push_back({kDirectoryName, question.SerializeAsString()});
}

void forward_question(TrackerState& state, const pb::RoutedQuestion& route) {
  const auto& sniffers = state.topology->get_sites();
  const auto send_to_node = [&](const std::string& node) {
    if (node != state.options.node && sniffers.contains(node))
      state.output.peer_items.push_back({node, route.question().item()});
  };
  std::ranges::for_each(route.destinations(), send_to_node);
  if (route.is_for_all_nodes())
    std::ranges::for_each(sniffers, send_to_node, &std::pair<const std::string, std::string>::first);
}

}  // namespace callcap::signaling
