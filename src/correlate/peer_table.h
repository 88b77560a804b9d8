#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/topology.h"
#include "correlate/binding_table.h"
#include "correlate/loss_history.h"
#include "correlate/stream.h"
#include "proto/correlate.pb.h"
#include "proto/peer.pb.h"

namespace callcap {

// Returns the key by which the sending and the receiving node both identify a stream.
StreamKey make_peer_key(const Stream& stream, const Topology& topology, Timestamp time);
StreamKey get_peer_key(const pb::MediaItem& item);
pb::MediaItem make_media_item(const StreamKey& peer_key);
// The ExpectationRecord.binding_key that stands for the attribution of a stream.
uint32_t get_receipt_key(const StreamKey& key);
pb::AttributedRange to_proto(const StreamRange& range);

// The attribution of a stream by the node that sends it.
struct UpstreamAttribution {
  std::map<Timestamp, Verdict> verdicts;  // By the start of their ranges.
  Timestamp known_until = 0;
  Timestamp update_time = 0;

  void serialize(auto& archive) { archive(verdicts, known_until, update_time); }
};

// What other nodes have told this one: how complete their bindings are, and whose streams they send.
class PeerTable {
 public:
  static constexpr size_t kMaxAttributionCount = 400'000;

  void add_watermark(const pb::PeerUpdate& update);
  void add_local_signaling_loss(const TimeRange& range) { local_losses_.add_range(range); }
  const LossHistory& get_local_signaling_losses() const { return local_losses_; }
  const UpstreamAttribution& add_attribution(const std::string& sender, const pb::MediaItem& item,
                                             bool sender_sees_sip, Timestamp now);
  // If false, only the attributions of streams that this node has may be added.
  bool has_attribution_capacity() const { return attributions_.size() < kMaxAttributionCount; }
  // Keeps the attributions whose peer key `is_needed`.
  void expire_entries(Timestamp now, const std::function<bool(const StreamKey&)>& is_needed);

  // True if the sender of `binding` would have reported that the binding ended before `time`.
  bool is_confirmed(const MediaBinding& binding, Timestamp time) const;
  // True if the sender of `binding` missed no signaling between the binding's start and `time`.
  bool is_fully_observed(const MediaBinding& binding, Timestamp time) const;
  // True if a stream that was first seen at `time` can have started earlier.
  bool follows_local_loss(Timestamp time) const {
    return local_losses_.overlaps({time - kSecond / 2, time + 1});
  }
  // True if some node that sends bindings here has not delivered those before `time`.
  bool has_silent_sender(Timestamp time) const { return earliest_watermark_ < time; }
  // True if no binding that started in `range` can be missing.
  bool has_all_bindings(const TimeRange& range) const;

  const UpstreamAttribution* find_attribution(const StreamKey& peer_key) const;
  // True if `node` has attributed a stream of a call whose SIP it sees, and none was a forwarded copy.
  bool is_media_endpoint(const std::string& node) const;

  void serialize(auto& archive) { archive(peers_, local_losses_, earliest_watermark_, attributions_); }

 private:
  struct Peer {
    Timestamp watermark = 0;
    bool is_periodic = false;
    bool has_originated_media = false;
    bool has_forwarded_media = false;
    LossHistory losses;

    void serialize(auto& archive) {
      archive(watermark, is_periodic, has_originated_media, has_forwarded_media, losses);
    }
  };

  const LossHistory& get_losses(const std::string& sender) const;
  void update_earliest_watermark();

  std::map<std::string, Peer> peers_;
  LossHistory local_losses_;
  Timestamp earliest_watermark_ = kMaxTimestamp;  // Of the periodic senders.
  absl::btree_map<StreamKey, UpstreamAttribution> attributions_;
};

}  // namespace callcap
