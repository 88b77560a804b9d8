#include "traffic/observation_stream.h"

#include <algorithm>

namespace callcap::traffic {

Microseconds ObservationStream::Cursor::seek_packet() {
  if (flow == nullptr) return packet_index < plan->packets.size() ? plan->packets[packet_index].time : kNever;
  while (packet_index < flow->end_index && flow->source.is_lost(packet_index)) ++packet_index;
  return packet_index < flow->end_index ? get_observation_time(*flow, packet_index, hop_index, tap) : kNever;
}

ObservationStream::ObservationStream(const TrafficModel& model, StreamSelection selection)
    : model_(model),
      is_node_selected_(model.get_topology().get_nodes().size(), selection.node_indexes.empty()),
      shard_count_(selection.shard_count),
      next_call_index_(selection.shard_index),
      next_flood_start_(selection.shard_index * kFloodInterval) {
  for (int node_index : selection.node_indexes) is_node_selected_.at(node_index) = true;
  if (model.get_scenario().udp_flood_rate + model.get_scenario().options_flood_rate == 0)
    next_flood_start_ = kNever;
  enqueue_due_plans();
}

GeneratedObservation ObservationStream::take_observation() {
  std::pop_heap(queue_.begin(), queue_.end(), std::greater<>());
  auto [time, cursor] = std::move(queue_.back());
  queue_.pop_back();
  if (cursor->flow != nullptr) {
    model_.build_media_frame(*cursor->flow, cursor->packet_index, cursor->hop_index, cursor->tap, frame_);
  } else {
    cursor->tap = cursor->plan->packets[cursor->packet_index].tap;
    frame_ = cursor->plan->packets[cursor->packet_index].frame;
  }
  const GeneratedObservation observation{time, cursor->tap, cursor->call_index, frame_};
  ++cursor->packet_index;
  enqueue_cursor(std::move(cursor));
  enqueue_due_plans();
  return observation;
}

bool ObservationStream::is_selected(const Tap& tap) const {
  return is_node_selected_[model_.get_topology().get_points()[tap.point_index].node_index];
}

void ObservationStream::enqueue_cursor(std::unique_ptr<Cursor> cursor) {
  const Microseconds time = cursor->seek_packet();
  if (time == kNever) return;
  queue_.push_back({time, std::move(cursor)});
  std::push_heap(queue_.begin(), queue_.end(), std::greater<>());
}

void ObservationStream::enqueue_plan(CallPlan plan, CallIndex call_index) {
  std::erase_if(plan.packets, [&](const PlannedPacket& packet) { return !is_selected(packet.tap); });
  std::ranges::sort(plan.packets, {}, [](const PlannedPacket& packet) {
    return std::tie(packet.time, packet.tap.is_second_on_hop, packet.frame);
  });
  const auto shared_plan = std::make_shared<const CallPlan>(std::move(plan));
  enqueue_cursor(std::make_unique<Cursor>(Cursor{shared_plan, call_index}));
  for (const MediaFlow& flow : shared_plan->flows) {
    for (size_t hop_index = 0; hop_index < flow.path.size(); ++hop_index) {
      for (const Tap& tap : get_taps(flow.path[hop_index].hop)) {
        if (!is_selected(tap)) continue;
        enqueue_cursor(std::make_unique<Cursor>(
            Cursor{shared_plan, call_index, flow.first_index, &flow, hop_index, tap}));
      }
    }
  }
}

void ObservationStream::enqueue_due_plans() {
  const std::vector<CallOutline>& calls = model_.get_calls();
  for (; next_call_index_ < calls.size() && calls[next_call_index_].start <= get_next_time();
       next_call_index_ += shard_count_) {
    if (std::ranges::any_of(model_.list_call_nodes(next_call_index_),
                            [&](int node) { return is_node_selected_[node]; })) {
      enqueue_plan(model_.plan_call(next_call_index_), next_call_index_);
    }
  }
  for (; next_flood_start_ < model_.get_scenario().duration && next_flood_start_ <= get_next_time();
       next_flood_start_ += shard_count_ * kFloodInterval) {
    for (size_t node = 0; node < is_node_selected_.size(); ++node) {
      if (is_node_selected_[node]) enqueue_plan(model_.plan_flood(node, next_flood_start_), kNoCall);
    }
  }
}

}  // namespace callcap::traffic
