#pragma once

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
    return record_streams(streams_.list_streams(endpoint));
  }
  StreamList list_streams(const Endpoint& endpoint, uint32_t ssrc) const override {
    return record_streams(streams_.list_streams(endpoint, ssrc));
  }
  StreamList list_flow_streams(const StreamKey& key) const override {
    return record_streams(streams_.list_flow_streams(key));
  }

  // The result can have duplicates.
  std::span<const StreamHistory* const> get_recorded_streams() const { return recorded_; }

 private:
  StreamList record_streams(StreamList list) const {
    recorded_.insert(recorded_.end(), list.begin(), list.end());
    return list;
  }

  const StreamIndex& streams_;
  mutable absl::InlinedVector<const StreamHistory*, 64> recorded_;
};

}  // namespace callcap
