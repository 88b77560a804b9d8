#pragma once

#include "index/call_figures.h"
#include "index/row.h"
#include "manifest/manifest_id.h"

// The keys of Table::kCalls: a shard, a series, and a time with which the rest sorts.
namespace callcap {

inline constexpr char kRecordSeries = 'c';
inline constexpr char kFeedSeries = 'f';
inline constexpr char kPositionSeries = 'p';

struct RollupSeries {
  char letter = 0;
  Dimension dimension = Dimension::kCalls;
  Duration interval = 0;
};

// The longer intervals of a dimension are first.
inline constexpr RollupSeries kRollupSeries[] = {
    {'A', Dimension::kCalls, kDay},        {'B', Dimension::kCalls, kHour},
    {'C', Dimension::kCalls, kMinute},     {'D', Dimension::kPeers, kDay},
    {'E', Dimension::kPeers, kHour},       {'F', Dimension::kPeers, kMinute},
    {'G', Dimension::kNodes, kDay},        {'H', Dimension::kNodes, kHour},
    {'I', Dimension::kNodes, kMinute},     {'J', Dimension::kPeersByEnd, kMinute},
    {'K', Dimension::kNodesByEnd, kMinute}};

inline constexpr size_t kSeriesPrefixSize = 3;
inline constexpr size_t kRecordPositionSize = 24;

inline Timestamp round_down(Timestamp time, Duration interval) { return time - time % interval; }

inline std::string make_call_table_prefix(size_t shard) {
  return make_table_prefix(Table::kCalls) + static_cast<char>(shard);
}

inline std::string make_series_prefix(size_t shard, char series) {
  return make_call_table_prefix(shard) + series;
}

inline KeyRange get_series_range(size_t shard, char series, TimeRange times) {
  const std::string prefix = make_series_prefix(shard, series);
  return {prefix + encode_key_integer(times.start), prefix + encode_key_integer(times.end)};
}

// A position in the feed is CallRecordVersion.written_at, followed by this.
inline std::string encode_record_position(const ManifestId& id) {
  return encode_key_integer(id.start) + make_leg_key(id.leg).substr(1);
}

// Takes either kind of position.
inline ManifestId decode_record_position(std::string_view position) {
  position.remove_prefix(position.size() - kRecordPositionSize);
  return {static_cast<Timestamp>(decode_key_integer(position, 0)),
          {decode_key_integer(position, 8), decode_key_integer(position, 16)}};
}

inline std::string make_record_key(const ManifestId& id) {
  return make_series_prefix(get_shard(id.leg.call_id_hash), kRecordSeries) + encode_record_position(id);
}

inline std::string make_rollup_key(size_t shard, const RollupSeries& series, const RollupKey& key) {
  return make_series_prefix(shard, series.letter) +
         encode_key_integer(round_down(key.start, series.interval)) + (key.is_outbound ? 'o' : 'i') +
         key.name;
}

inline RollupKey parse_rollup_key(std::string_view key) {
  constexpr size_t kDirectionOffset = kSeriesPrefixSize + sizeof(uint64_t);
  return {static_cast<Timestamp>(decode_key_integer(key, kSeriesPrefixSize)),
          std::string(key.substr(kDirectionOffset + 1)), key[kDirectionOffset] == 'o'};
}

}  // namespace callcap
