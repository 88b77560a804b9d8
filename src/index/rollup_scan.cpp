#include "index/rollup_scan.h"

#include <fmt/format.h>

#include "records/conversions.h"

namespace callcap {
namespace {

// The work of one request, in rollups read. It takes about 2 s.
constexpr int64_t kWorkLimit = 4'000'000;
constexpr int64_t kRecordWork = 10;

class RollupScan {
 public:
  RollupScan(KeyValueStore& store, Dimension dimension, Duration interval, std::string name)
      : store_(store), dimension_(dimension), interval_(interval), name_(std::move(name)) {}

  Status add_range(size_t shard, TimeRange range, std::span<const RollupSeries> candidates = kRollupSeries) {
    if (range.is_empty()) return absl::OkStatus();
    if (candidates.empty()) return add_records(shard, range);
    const RollupSeries& series = candidates.front();
    candidates = candidates.subspan(1);
    const TimeRange whole{round_down(range.start + series.interval - 1, series.interval),
                          round_down(range.end, series.interval)};
    if (series.dimension != dimension_ || interval_ % series.interval != 0 || whole.is_empty())
      return add_range(shard, range, candidates);
    RETURN_IF_ERROR(add_range(shard, {range.start, whole.start}, candidates));
    RETURN_IF_ERROR(add_range(shard, {whole.end, range.end}, candidates));
    pb::Figures figures;
    return scan_series(get_series_range(shard, series.letter, whole), 1,
                       [&](std::string_view key, std::string_view value) {
                         RollupKey rollup_key = parse_rollup_key(key);
                         if (is_selected(rollup_key) && figures.ParseFromArray(value.data(), value.size()))
                           add_rollup(std::move(rollup_key), figures);
                       });
  }

  Rollups take_rollups() { return std::exchange(rollups_, {}); }

 private:
  bool is_selected(const RollupKey& key) const { return name_.empty() || key.name == name_; }

  void add_rollup(RollupKey key, const pb::Figures& figures) {
    key.start = round_down(key.start, interval_);
    add_figures(figures, 1, rollups_[std::move(key)]);
  }

  Status add_records(size_t shard, TimeRange range) {
    if (dimension_ > Dimension::kNodes)
      return absl::InvalidArgumentError("rollups by end need whole minutes");
    pb::CallRecordVersion version;
    return scan_series(get_series_range(shard, kRecordSeries, range), kRecordWork,
                       [&](std::string_view, std::string_view value) {
                         if (!version.ParseFromArray(value.data(), value.size())) return;
                         for (const auto& [key, figures] : list_call_figures(version.content(), dimension_)) {
                           if (is_selected(key))
                             add_rollup({version.start(), key.name, key.is_outbound}, figures);
                         }
                       });
  }

  Status scan_series(const KeyRange& range, int64_t entry_work, auto add_entry) {
    RETURN_IF_ERROR(store_.scan_range(range, [&](std::string_view key, std::string_view value) {
      add_entry(key, value);
      return (work_ += entry_work) <= kWorkLimit && rollups_.size() <= kMaxRollupCount;
    }));
    if (work_ <= kWorkLimit) return check_rollup_count(rollups_.size());
    return absl::InvalidArgumentError(
        "the statistics are too detailed for this many calls; use a shorter range, or an interval of whole "
        "minutes, hours or days");
  }

  KeyValueStore& store_;
  Dimension dimension_;
  Duration interval_;
  std::string name_;
  Rollups rollups_;
  int64_t work_ = 0;
};

StatusOr<pb::ReadRollupsResponse> count_shard_calls(KeyValueStore& store,
                                                    const pb::ReadRollupsRequest& request) {
  pb::ReadRollupsResponse response;
  response.mutable_shard_call_counts()->Resize(kShardCount, 0);
  const TimeRange days{round_down(request.range().start(), kDay),
                       round_down(request.range().end(), kDay) + kDay};
  RollupScan scan(store, Dimension::kCalls, kDay, "");
  for (const size_t shard : list_shards(request.shards())) {
    RETURN_IF_ERROR(scan.add_range(shard, days));
    for (const auto& [key, figures] : scan.take_rollups()) {
      (*response.mutable_shard_call_counts())[shard] +=
          get_sum(figures, Sum::kAttemptCount) + get_sum(figures, Sum::kShedCount);
    }
  }
  return response;
}

}  // namespace

StatusOr<pb::ReadRollupsResponse> scan_rollups(KeyValueStore& store, const pb::ReadRollupsRequest& request) {
  if (request.counts_calls_only()) return count_shard_calls(store, request);
  RollupScan rollups(store, static_cast<Dimension>(request.dimension()), request.interval(), request.name());
  RollupScan totals(store, Dimension::kCalls, request.interval(), "");
  for (const size_t shard : list_shards(request.shards())) {
    for (RollupScan* scan : {&rollups, &totals})
      RETURN_IF_ERROR(scan->add_range(shard, from_proto(request.range())));
  }
  pb::ReadRollupsResponse response;
  move_rollups(rollups.take_rollups(), *response.mutable_rollups());
  move_rollups(totals.take_rollups(), *response.mutable_totals());
  return response;
}

Status check_rollup_count(size_t count) {
  if (count <= kMaxRollupCount) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the statistics have over {} rows; use a longer interval, a shorter range, or one peer or node",
      kMaxRollupCount));
}

void add_rollups(const google::protobuf::RepeatedPtrField<pb::Rollup>& list, Rollups& rollups) {
  for (const pb::Rollup& rollup : list)
    add_figures(rollup.figures(), 1, rollups[{rollup.start(), rollup.name(), rollup.is_outbound()}]);
}

void move_rollups(Rollups rollups, google::protobuf::RepeatedPtrField<pb::Rollup>& list) {
  for (auto& [key, figures] : rollups) {
    pb::Rollup& rollup = *list.Add();
    rollup.set_start(key.start);
    rollup.set_name(key.name);
    rollup.set_is_outbound(key.is_outbound);
    *rollup.mutable_figures() = std::move(figures);
  }
}

}  // namespace callcap
