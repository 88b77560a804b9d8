#pragma once

#include <functional>

#include "attribution/stream_history.h"
#include "slicing/emitted_fragment.h"

// Everything that fragment building reads from the rest of the engine, and gives to it.
namespace callcap {

// See EngineOptions.
struct FragmentOptions {
  std::string node;
  uint64_t incarnation = 0;
  std::vector<CaptureInterface> interfaces;
  std::function<uint64_t(const SerializedFragment&)> store_fragment;
  bool stores_withheld_packets = true;
};

// The packets of a stream whose verdict has changed or has become final.
struct ChangedRange {
  StreamId stream;
  TimeRange range;
};

// The verdicts about one node's streams.
class StreamOwners {
 public:
  // Returns null if the stream was removed.
  virtual const StreamHistory* find_stream(StreamId id) const = 0;
  // Starts to load the result of find_stream into the CPU cache.
  virtual void prefetch_stream(StreamId /*id*/) const {}
  // No range of a pinned stream is removed.
  virtual void set_pinned(StreamId id, bool is_pinned) = 0;
  // Reports that a later verdict can no longer obtain the stream's packets in `range`.
  virtual void mark_released(StreamId id, const TimeRange& range) = 0;
  // Returns the changes since the previous call.
  virtual std::vector<ChangedRange> take_changed_ranges() = 0;
  // Returns the other node that owns `address`, or null.
  virtual const std::string* find_remote_owner(const IpAddress& address, Timestamp time) const = 0;

 protected:
  ~StreamOwners() = default;
};

struct SlicingOutput {
  std::vector<pb::Record> records;
  std::vector<EmittedFragment> fragments;
  uint64_t discarded_packet_count = 0;
  uint64_t ambiguous_packet_count = 0;
};

}  // namespace callcap
