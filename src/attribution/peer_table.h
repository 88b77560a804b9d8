#pragma once

#include <functional>
#include <map>

#include "attribution/stream_history.h"
#include "base/dense_map.h"
#include "base/topology.h"
#include "proto/correlate.pb.h"

namespace callcap {

// Returns the key by which the sending and the receiving node both identify a stream.
StreamKey make_peer_key(const StreamHistory& stream, const Topology& topology, Timestamp time);
StreamKey get_peer_key(const pb::MediaItem& item);
pb::MediaItem make_media_item(const StreamKey& peer_key);
// The ExpectationRecord.binding_key that stands for the attribution of a stream.
uint32_t get_receipt_key(const StreamKey& key);
pb::AttributedRange to_proto(const StreamRange& range);

// The attribution of a stream by the node that sends it.
struct UpstreamAttribution {
  std::map<Timestamp, Ownership> owners;  // By the start of their ranges.
  Timestamp known_until = 0;
  Timestamp update_time = 0;

  void serialize(auto& archive) { archive(owners, known_until, update_time); }
};

// What other nodes have told this one about the streams that they send.
class PeerTable {
 public:
  static constexpr size_t kMaxAttributionCount = 400'000;

  const UpstreamAttribution& add_attribution(const std::string& sender, const pb::MediaItem& item,
                                             bool sender_sees_sip, Timestamp now);
  // If false, only the attributions of streams that this node has may be added.
  bool has_attribution_capacity() const { return attributions_.size() < kMaxAttributionCount; }
  size_t get_attribution_count() const { return attributions_.size(); }
  // Keeps the attributions whose peer key `is_needed`.
  void expire_entries(Timestamp now, const std::function<bool(const StreamKey&)>& is_needed);

  const UpstreamAttribution* find_attribution(const StreamKey& peer_key) const;
  // True if `node` has attributed a stream of a call whose SIP it sees, and none was a forwarded copy.
  bool is_media_endpoint(const std::string& node) const;

  void serialize(auto& archive) { archive(peers_, attributions_); }

 private:
  struct Peer {
    bool has_originated_media = false;
    bool has_forwarded_media = false;
  };

  DenseMap<std::string, Peer> peers_;
  DenseMap<StreamKey, UpstreamAttribution> attributions_;
};

}  // namespace callcap
