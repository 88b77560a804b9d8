#include "index/rollup_scan.h"

#include <fmt/format.h>

#include "index/rollup_table.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// The work of one scan, in rollups. It takes about 3 s.
constexpr int64_t kWorkLimit = 3'000'000;
constexpr int64_t kPointReadWork = 10;
// A shard normally has 1,500 records that are not in its rollups. It has more after it was copied.
constexpr size_t kMaxPendingRecordCount = 50'000;

TimeRange get_whole_intervals(TimeRange range, Duration interval) {
  return {round_down(range.start + interval - 1, interval), round_down(range.end, interval)};
}

void move_rollups(absl::flat_hash_map<RollupKey, pb::Figures>& rollups,
                  google::protobuf::RepeatedPtrField<pb::Rollup>& list) {
  for (auto& [key, figures] : rollups) {
    pb::Rollup& rollup = *list.Add();
    rollup.set_start(key.start);
    rollup.set_name(key.name);
    rollup.set_is_outbound(key.is_outbound);
    *rollup.mutable_figures() = std::move(figures);
  }
}

}  // namespace

RollupScan::RollupScan(KeyValueStore& store, const pb::ReadRollupsRequest& request)
    : store_(store), request_(request), dimension_(static_cast<Dimension>(request.dimension())) {}

Status RollupScan::add_shard(size_t shard) {
  if (request_.counts_calls_only()) return count_calls(shard);
  const TimeRange range = from_proto(request_.range());
  for (const Dimension dimension : {dimension_, Dimension::kCalls})
    RETURN_IF_ERROR(add_range(shard, dimension, range, kRollupSeries));
  const TimeRange minutes = get_whole_intervals(range, kMinute);
  if (request_.interval() % kMinute != 0 || minutes.is_empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Timestamp position, read_rollup_position(store_, shard));
  ASSIGN_OR_RETURN(const Timestamp end,
                   visit_feed(store_, shard, {position, kMaxTimestamp},
                              {is_by_end(dimension_) ? 0 : minutes.start, minutes.end},
                              kMaxPendingRecordCount, [&](const pb::CallRecordVersion& version) {
                                for (const Dimension dimension : {dimension_, Dimension::kCalls}) {
                                  if (minutes.contains(get_rollup_time(version, dimension)))
                                    add_record(version, dimension);
                                }
                              }));
  if (end == kMaxTimestamp) return check_limits();
  return absl::UnavailableError(
      fmt::format("the rollups of shard {} are being rebuilt, and reach {}", shard, format_time(position)));
}

// A shard whose rollups are being rebuilt has no calls, so that the client prefers another replica.
Status RollupScan::count_calls(size_t shard) {
  const TimeRange days{round_down(request_.range().start(), kDay),
                       round_down(request_.range().end(), kDay) + kDay};
  ASSIGN_OR_RETURN(const Timestamp position, read_rollup_position(store_, shard));
  size_t count = 0;
  RETURN_IF_ERROR(store_.scan_range(get_series_range(shard, kFeedSeries, {position, kMaxTimestamp}),
                                    [&](std::string_view key, std::string_view) {
                                      count += days.contains(decode_record_position(key).start);
                                      return ++work_ <= int64_t{kMaxPendingRecordCount};
                                    }));
  if (std::exchange(work_, 0) > int64_t{kMaxPendingRecordCount}) return absl::OkStatus();
  RETURN_IF_ERROR(store_.scan_range(
      get_series_range(shard, kRollupSeries[0].letter, days), [&](std::string_view, std::string_view value) {
        const auto figures = parse_message<pb::Figures>(value);
        count += get_sum(figures, Sum::kAttemptCount) + get_sum(figures, Sum::kShedCount);
        return true;
      }));
  (*response_.mutable_shard_call_counts())[shard] = count;
  return absl::OkStatus();
}

Status RollupScan::add_range(size_t shard, Dimension dimension, TimeRange range,
                             std::span<const RollupSeries> candidates) {
  if (range.is_empty()) return absl::OkStatus();
  if (candidates.empty()) {
    if (is_by_end(dimension)) return absl::InvalidArgumentError("rollups by end need whole minutes");
    pb::CallRecordVersion version;
    RETURN_IF_ERROR(store_.scan_range(get_series_range(shard, kRecordSeries, range),
                                      [&](std::string_view, std::string_view value) {
                                        if (version.ParseFromArray(value.data(), value.size()))
                                          add_record(version, dimension);
                                        work_ += kPointReadWork;
                                        return check_limits().ok();
                                      }));
    return check_limits();
  }
  const RollupSeries& series = candidates.front();
  candidates = candidates.subspan(1);
  const TimeRange whole = get_whole_intervals(range, series.interval);
  if (series.dimension != dimension || request_.interval() % series.interval != 0 || whole.is_empty())
    return add_range(shard, dimension, range, candidates);
  RETURN_IF_ERROR(add_range(shard, dimension, {range.start, whole.start}, candidates));
  RETURN_IF_ERROR(add_range(shard, dimension, {whole.end, range.end}, candidates));
  return request_.names().empty() || dimension == Dimension::kCalls ? add_series(shard, series, whole)
                                                                    : add_named_series(shard, series, whole);
}

Status RollupScan::add_series(size_t shard, const RollupSeries& series, TimeRange range) {
  pb::Figures figures;
  RETURN_IF_ERROR(store_.scan_range(get_series_range(shard, series.letter, range),
                                    [&](std::string_view key, std::string_view value) {
                                      if (figures.ParseFromArray(value.data(), value.size()))
                                        add_rollup(series.dimension, parse_rollup_key(key), figures);
                                      ++work_;
                                      return check_limits().ok();
                                    }));
  return check_limits();
}

Status RollupScan::add_named_series(size_t shard, const RollupSeries& series, TimeRange range) {
  while (!range.is_empty()) {
    RollupKey key{range.end};
    RETURN_IF_ERROR(store_.scan_range(get_series_range(shard, series.letter, range),
                                      [&](std::string_view first_key, std::string_view) {
                                        key = parse_rollup_key(first_key);
                                        return false;
                                      }));
    if (key.start == range.end) break;
    for (const std::string& name : request_.names()) {
      for (const bool is_outbound : {false, true}) {
        key = {key.start, name, is_outbound};
        ASSIGN_OR_RETURN(const std::optional<std::string> value,
                         store_.get_value(make_rollup_key(shard, series, key)));
        if (value) add_rollup(series.dimension, key, parse_message<pb::Figures>(*value));
        work_ += kPointReadWork;
      }
    }
    RETURN_IF_ERROR(check_limits());
    range.start = key.start + series.interval;
  }
  return absl::OkStatus();
}

void RollupScan::add_record(const pb::CallRecordVersion& version, Dimension dimension) {
  for (const auto& [key, figures] : list_call_figures(version.content(), dimension)) {
    if (request_.names().empty() || dimension == Dimension::kCalls ||
        std::ranges::count(request_.names(), key.name) != 0)
      add_rollup(dimension, {get_rollup_time(version, dimension), key.name, key.is_outbound}, figures);
  }
}

void RollupScan::add_rollup(Dimension dimension, RollupKey key, const pb::Figures& figures) {
  key.start = round_down(key.start, request_.interval());
  add_figures(figures, 1, (dimension == Dimension::kCalls ? totals_ : rollups_)[std::move(key)]);
}

Status RollupScan::check_limits() const {
  if (work_ <= kWorkLimit) return check_rollup_count(rollups_.size());
  return absl::InvalidArgumentError(
      "the statistics are too detailed for this many calls; use a shorter range, an interval of whole "
      "minutes, hours or "
      "days, or one peer or node");
}

Status RollupScan::add_scan(const RollupScan& other) {
  for (const auto& [key, figures] : other.rollups_) add_figures(figures, 1, rollups_[key]);
  for (const auto& [key, figures] : other.totals_) add_figures(figures, 1, totals_[key]);
  response_.MergeFrom(other.response_);
  return check_limits();
}

pb::ReadRollupsResponse RollupScan::take_response() {
  move_rollups(rollups_, *response_.mutable_rollups());
  move_rollups(totals_, *response_.mutable_totals());
  return std::move(response_);
}

Status check_rollup_count(size_t count) {
  if (count <= kMaxRollupCount) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the statistics have over {} rows; use a longer interval, a shorter range, or one peer or node",
      kMaxRollupCount));
}

}  // namespace callcap
