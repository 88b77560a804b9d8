#include "correlate/watermark_sender.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kDestinationTimeout = 30 * kSecond;
constexpr Duration kLossRepetitionTime = 10 * kSecond;

}  // namespace

void WatermarkSender::queue_watermarks() {
  // An expired destination gets one more update, which tells it not to expect another.
  for (const auto& [node, time] : binding_times_) state_.peer_updates.try_emplace(node);
  std::erase_if(binding_times_,
                [&](const auto& entry) { return entry.second + kDestinationTimeout < state_.now; });
}

void WatermarkSender::flush_updates() {
  for (auto& [node, update] : state_.peer_updates) {
    update.set_sender(state_.options.node);
    update.set_watermark(state_.now);
    update.set_is_periodic(binding_times_.contains(node));
    for (const TimeRange& loss : state_.peers.get_local_signaling_losses().get_ranges()) {
      // The time before this engine is in every update, because any node may hold an earlier engine's
      // bindings.
      if (loss.start == 0 || loss.end + kLossRepetitionTime > last_flush_time_) {
        *update.add_signaling_losses() = to_proto(loss);
      }
    }
    state_.output.peer_updates.push_back({node, std::move(update)});
  }
  state_.peer_updates.clear();
  last_flush_time_ = state_.now;
}

}  // namespace callcap
