#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "attribution/binding_table.h"
#include "correlate/stream.h"

namespace callcap {

// The streams of one node. add_stream invalidates references to streams.
class StreamTable final : public StreamIndex {
 public:
  using Slots = absl::InlinedVector<uint32_t, 16>;

  static constexpr size_t kMaxStreamCount = 400'000;
  static constexpr size_t kMaxStreamsPerEndpoint = 8192;
  // Raises that limit: RTP and RTCP in both directions, twice for the streams that have just ended.
  static constexpr size_t kStreamsPerEndpointBinding = 8;

  Stream& add_stream(const StreamKey& key, Timestamp time);
  void remove_stream(Stream& stream);
  // False if add_stream would exceed `percent` percent of a limit.
  bool has_capacity(const StreamKey& key, size_t percent, const BindingTable& bindings) const;
  // Like has_capacity, for kMaxStreamsPerEndpoint only.
  bool has_endpoint_capacity(const StreamKey& key, size_t percent, const BindingTable& bindings) const;

  Stream* find_stream(const StreamKey& key);
  Stream* find_stream(StreamId id) { return is_valid(id) ? &streams_[id.index] : nullptr; }
  const Stream* find_stream(StreamId id) const { return is_valid(id) ? &streams_[id.index] : nullptr; }
  void prefetch_history(StreamId id) const {
    if (id.generation != 0) prefetch_memory(&streams_[id.index], sizeof(StreamHistory));
  }
  // The slot of a removed stream holds a default Stream.
  Stream& get_slot(uint32_t index) { return streams_[index]; }
  const Stream& get_slot(uint32_t index) const { return streams_[index]; }
  uint32_t get_slot_count() const { return streams_.size(); }
  size_t get_stream_count() const { return indexes_by_key_.size(); }

  // These read a dense array, so that a scan of the slots loads only the streams that it needs. Their results
  // for the slot of a removed stream are arbitrary.
  Timestamp get_first_time(uint32_t index) const { return first_times_[index]; }
  // False if all ranges of the stream are attributed.
  bool is_undecided(uint32_t index) const { return summaries_[index].is_undecided; }
  // The StreamSweeper has no work for the stream before this time. It is not saved, and queue_stream resets
  // it.
  Timestamp get_sweep_time(uint32_t index) const { return sweep_times_[index]; }
  void set_sweep_time(uint32_t index, Timestamp time) { sweep_times_[index] = time; }
  void request_shed_filter(Stream& stream) {
    stream.needs_shed_filter = true;
    set_sweep_time(stream.id.index, 0);
  }

  void prefetch_slots(const Endpoint& endpoint) const { indexes_by_endpoint_.prefetch(endpoint); }
  // Returns the slots of the streams from or to `endpoint`, the oldest first.
  std::span<const uint32_t> find_slots(const Endpoint& endpoint) const;

  // These return subsets of find_slots, without reading the other streams.
  Slots find_slots(const Endpoint& endpoint, uint32_t ssrc) const;
  // Has every stream between `endpoint` and `host`.
  Slots find_slots(const Endpoint& endpoint, const IpAddress& host) const;
  // Has every stream with a range that is not attributed.
  Slots find_undecided_slots(const Endpoint& endpoint) const;
  // Has every stream between the addresses of `key`.
  std::span<const uint32_t> find_flow_slots(const StreamKey& key) const;

  const StreamHistory* find_history(StreamId id) const override { return find_stream(id); }
  size_t count_streams(const Endpoint& endpoint) const override { return find_slots(endpoint).size(); }
  StreamList list_streams(const Endpoint& endpoint) const override { return make_list(find_slots(endpoint)); }
  StreamList list_streams(const Endpoint& endpoint, uint32_t ssrc) const override {
    return make_list(find_slots(endpoint, ssrc));
  }
  StreamList list_flow_streams(const StreamKey& key) const override {
    return make_list(find_flow_slots(key));
  }

  // A cache from the hash of a frame's header to the slot of its stream, or kNoIndex.
  void prefetch_slot(uint32_t header_hash) const { indexes_by_hash_.prefetch(header_hash); }
  uint32_t find_slot(uint32_t header_hash) const {
    const auto entry = indexes_by_hash_.find(header_hash);
    return entry == indexes_by_hash_.end() ? kNoIndex : entry->second;
  }
  void set_header_hash(Stream& stream, uint32_t header_hash);
  // Counts the calls of set_header_hash.
  uint64_t get_cache_version() const { return cache_version_; }

  // Adds `stream` to the streams whose ranges are examined at the next tick.
  void queue_stream(Stream& stream);
  std::vector<StreamId> take_queued_streams();
  // Schedules `stream` for `time`, or removes it from the schedule if that is kMaxTimestamp.
  void set_due_time(Stream& stream, Timestamp time);
  // Returns the first stream of the schedule, or null if it is not due at `now`.
  Stream* find_due_stream(Timestamp now);
  // Returns the time before which all scheduled evaluations have taken place, which is at most `now`.
  Timestamp get_evaluated_until(Timestamp now) const;
  std::vector<StreamId> list_scheduled_streams() const;
  // Call it when all ranges of `stream` are attributed.
  void mark_decided(const Stream& stream) { summaries_[stream.id.index].is_undecided = false; }

  void serialize(auto& archive) { archive(streams_, free_slots_, last_generation_, queued_streams_); }
  // Call it after the table was read from an archive.
  void rebuild_indexes();

 private:
  struct Summary {
    uint32_t ssrc = 0;
    uint16_t host_hash = 0;
    bool is_undecided = false;
  };

  // A forwarded copy follows the received stream, on whose verdict it depends.
  struct ScheduleEntry {
    Timestamp due_time = 0;
    bool is_only_sent = false;
    StreamId id;

    auto operator<=>(const ScheduleEntry&) const = default;
  };

  static ScheduleEntry make_schedule_entry(const Stream& stream) {
    return {stream.due_time, !stream.is_received, stream.id};
  }
  StreamList make_list(std::span<const uint32_t> slots) const;
  bool is_valid(StreamId id) const { return id.generation != 0 && streams_[id.index].id == id; }
  void resize_slot_arrays();
  void add_to_indexes(const Stream& stream);
  void remove_from_hash_index(Stream& stream);

  std::vector<Stream> streams_;
  // These are by slot.
  std::vector<Summary> summaries_;
  std::vector<Timestamp> first_times_;
  std::vector<Timestamp> sweep_times_;
  std::vector<uint32_t> free_slots_;
  uint32_t last_generation_ = 0;
  std::vector<StreamId> queued_streams_;
  absl::btree_set<ScheduleEntry> schedule_;
  absl::flat_hash_map<StreamKey, uint32_t> indexes_by_key_;
  absl::flat_hash_map<uint32_t, uint32_t> indexes_by_hash_;
  uint64_t cache_version_ = 0;
  absl::flat_hash_map<Endpoint, absl::InlinedVector<uint32_t, 4>> indexes_by_endpoint_;
};

}  // namespace callcap
