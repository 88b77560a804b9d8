#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/leg_id.h"
#include "base/range_set.h"
#include "proto/manifest.pb.h"
#include "records/gap_reason.h"

namespace callcap {

// One bit for each virtual shard of the index.
using ShardMask = uint64_t;
inline constexpr int kShardBitCount = 6;
inline constexpr size_t kShardCount = size_t{1} << kShardBitCount;
inline constexpr ShardMask kAllShards = ~ShardMask{0};

inline constexpr size_t get_shard(uint64_t hash) { return hash >> (64 - kShardBitCount); }
inline constexpr ShardMask get_shard_bit(size_t shard) { return ShardMask{1} << shard; }

inline ShardMask get_leg_shard(const LegId& leg) { return get_shard_bit(get_shard(leg.call_id_hash)); }

// Media that `node` captured and could not attribute, on an address of Loss.address_owner.
struct UnattributedMedia {
  std::string node;
  pb::Loss loss;
};

struct CoverageHistory {
  TimeRange membership = {0, kMaxTimestamp};  // When the node could have carried calls.
  std::vector<pb::Coverage> entries;
  std::vector<UnattributedMedia> unattributed_media;  // Of other nodes, on this node's addresses.
  RangeSet unstored_ranges;  // From make_unstored_report. `entries` may have covered them since.
};

// The coverage of all sniffer nodes, by name.
using CoverageTable = std::map<std::string, CoverageHistory, std::less<>>;

struct NodeProgress {
  // The node has published everything before this time. kMaxTimestamp if it is not, or no longer, a sniffer.
  Timestamp published_until = 0;
  RangeSet signaling_ranges;  // Of the last hours, those in which it has missed no signaling.
};

using ProgressByNode = std::map<std::string, NodeProgress>;

// Returns the shortest list that is equivalent to `entries`. A node has captured a time if any of its
// entries captured it. The result does not depend on order or duplicates.
std::vector<pb::Coverage> merge_coverage(const std::vector<pb::Coverage>& entries);

// Moves the losses with an `address_owner` from `coverage` to one entry for each owner, which the index
// stores with the coverage of that owner. Such an entry lags in all shards, so it is no coverage of any call.
std::map<std::string, pb::Coverage> extract_unattributed_media(pb::Coverage& coverage);
// Returns an entry which states that the node has captured the range of `coverage`, and has yet to store it.
// It lags in all shards, so it is no coverage of any call.
pb::Coverage make_unstored_report(pb::Coverage coverage);
// Adds `entry`, which may be a result of either of these functions, to `table`.
void add_coverage_entry(CoverageTable& table, pb::Coverage entry);
// Returns kMaxTimestamp if `table` has no entry.
Timestamp find_first_covered_time(const CoverageTable& table);
// Returns what a node has had in the time of `history`. Only MEDIA shows that it gets no SIP.
pb::Coverage::Traffic find_traffic(const CoverageHistory& history);

// The part of one node's coverage that counts for one call. The table must outlive it.
class CallCoverage {
 public:
  CallCoverage(const CoverageTable& table, std::string_view node, Timestamp call_start,
               ShardMask call_shards);

  const RangeSet& get_captured_ranges() const { return captured_; }
  const RangeSet& get_signaling_ranges() const { return signaling_; }
  // The end of the coverage that counts for the call, or 0.
  Timestamp get_observed_until() const { return observed_until_; }
  // As get_observed_until, but includes coverage after the node lost the call's state.
  Timestamp get_published_until() const {
    return published_.is_empty() ? 0 : published_.get_ranges().back().end;
  }
  const RangeSet& get_published_ranges() const { return published_; }
  // The time that the node would have published without an outage. It excludes the node's first start, and
  // its publication lag at the end of `membership`.
  TimeRange get_expected_range(TimeRange membership) const;
  pb::Coverage::SipRole get_sip_role() const { return sip_role_; }
  std::optional<Duration> get_clock_offset(Timestamp time) const;
  // The times at which the node knew no successor for an address that it had released. They are the losses
  // whose `address_owner` is the node itself.
  RangeSet get_release_ranges() const;

  // Returns the parts of `window` that are not captured, with their reasons.
  std::vector<pb::ManifestGap> find_gaps(const RangeSet& window) const;

 private:
  std::string node_;
  std::vector<const pb::Coverage*> entries_;
  RangeSet published_;
  RangeSet captured_;
  RangeSet signaling_;
  Timestamp observed_until_ = 0;
  pb::Coverage::SipRole sip_role_ = pb::Coverage::UNKNOWN;
};

// True if all `nodes` have published their capture up to `time` for a call in `call_shards`.
bool is_published_until(const CoverageTable& table, const std::set<std::string>& nodes, ShardMask call_shards,
                        Timestamp time);

// Appends one gap for each of `ranges`.
void append_gaps(std::vector<pb::ManifestGap>& gaps, const std::string& node, const RangeSet& ranges,
                 const std::string& reason, const std::string& message);

}  // namespace callcap
