#pragma once

#include <memory>
#include <string>
#include <vector>

#include "traffic/traffic_model.h"

namespace callcap::traffic {

struct StreamSelection {
  std::vector<int> node_indexes;  // Empty selects all nodes.
  // The shards partition the calls. A call's observations are all in one shard.
  int shard_index = 0;
  int shard_count = 1;
};

struct GeneratedObservation {
  Microseconds time = 0;  // Since the start of the scenario, without the node's clock offset.
  Tap tap;
  CallIndex call_index = kNoCall;
  std::string_view frame;  // An Ethernet frame, valid until the next call of take_observation.
};

// Produces the selected observations in time order, with memory proportional to the concurrent calls.
// `model` must outlive the stream. One thread uses a stream at a time.
class ObservationStream {
 public:
  explicit ObservationStream(const TrafficModel& model, StreamSelection selection = {});

  // Returns the time of the next observation, or kNever if there is none.
  Microseconds get_next_time() const { return queue_.empty() ? kNever : queue_.front().time; }
  // Requires that there is a next observation.
  GeneratedObservation take_observation();

 private:
  // A position in the PlannedPackets of a call or, if `flow` is set, in one tap's view of that flow.
  struct Cursor {
    std::shared_ptr<const CallPlan> plan;
    CallIndex call_index = kNoCall;
    uint32_t packet_index = 0;
    const MediaFlow* flow = nullptr;
    size_t hop_index = 0;
    Tap tap;

    // Skips lost packets and returns the time of the current one, or kNever at the end.
    Microseconds seek_packet();
  };

  struct QueueEntry {
    Microseconds time = 0;
    std::unique_ptr<Cursor> cursor;

    bool operator>(const QueueEntry& other) const { return time > other.time; }
  };

  bool is_selected(const Tap& tap) const;
  void enqueue_cursor(std::unique_ptr<Cursor> cursor);
  void enqueue_plan(CallPlan plan, CallIndex call_index);
  // Enqueues every call and flood interval that starts before the next observation.
  void enqueue_due_plans();

  const TrafficModel& model_;
  std::vector<bool> is_node_selected_;
  int shard_count_;
  CallIndex next_call_index_;
  Microseconds next_flood_start_;
  std::vector<QueueEntry> queue_;  // A min-heap.
  std::string frame_;
};

}  // namespace callcap::traffic
