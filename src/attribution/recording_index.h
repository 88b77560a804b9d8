#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "attribution/stream_history.h"

namespace callcap {

// Remembers every stream that it returns, so that no evaluation can depend on a stream unnoticed.
class RecordingIndex final : public StreamIndex {
 public:
  // `streams` must outlive the index.
  explicit RecordingIndex(const StreamIndex& streams) : streams_(streams) {}

  const StreamHistory* find_history(StreamId id) const override {
    const StreamHistory* stream = streams_.find_history(id);
    if (stream) recorded_.push_back(stream);
    return stream;
  }
  size_t count_streams(const Endpoint& endpoint) const override { return streams_.count_streams(endpoint); }
  StreamList list_streams(const Endpoint& endpoint) const override {
    StreamList list = streams_.list_streams(endpoint);
    // Each candidate on a shared port lists the same streams.
    if (std::ranges::count(recorded_endpoints_, endpoint) > 0) {
      repeated_read_count_ += list.size();
      return list;
    }
    if (list.size() > kMinSharedListSize) recorded_endpoints_.push_back(endpoint);
    return record_streams(std::move(list));
  }
  StreamList list_streams(const Endpoint& endpoint, uint32_t ssrc) const override {
    return record_streams(streams_.list_streams(endpoint, ssrc));
  }
  StreamList list_flow_streams(const StreamKey& key) const override {
    return record_streams(streams_.list_flow_streams(key));
  }

  // Counts a stream each time that it was returned.
  size_t get_read_count() const { return recorded_.size() + repeated_read_count_; }
  // Returns each stream once, in the order of its first use.
  StreamList list_recorded_streams() const {
    absl::flat_hash_set<const StreamHistory*> seen(recorded_.size());
    StreamList streams;
    for (const StreamHistory* stream : recorded_) {
      if (seen.insert(stream).second) streams.push_back(stream);
    }
    return streams;
  }

 private:
  static constexpr size_t kMinSharedListSize = 16;

  StreamList record_streams(StreamList list) const {
    recorded_.insert(recorded_.end(), list.begin(), list.end());
    return list;
  }

  const StreamIndex& streams_;
  mutable absl::InlinedVector<const StreamHistory*, 64> recorded_;
  mutable absl::InlinedVector<Endpoint, 2> recorded_endpoints_;
  mutable size_t repeated_read_count_ = 0;
};

}  // namespace callcap
