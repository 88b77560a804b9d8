#include "index/question_eraser.h"

#include "base/directory_name.h"
#include "base/partition_limit.h"
#include "fragment/fragment.h"
#include "index/question_keys.h"
#include "index/row.h"
#include "proto/directory.pb.h"
#include "proto/signaling.pb.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// A leg asks when its INVITE is read.
constexpr Duration kMaxQuestionDelay = 5 * kSecond;
constexpr Duration kMaxClockDifference = kSecond;

TimeRange get_question_times(const LegScope& leg) {
  return {leg.start - kMaxClockDifference, leg.start + kMaxQuestionDelay};
}

bool is_asked_by(const pb::Question& question, const std::vector<LegScope>& legs) {
  const auto item = parse_message<pb::SignalingItem>(question.item());
  const LegId asker =
      from_proto(item.has_replacing_leg() ? item.replacing_leg() : item.returned_invite().leg());
  return std::ranges::any_of(legs, [&](const LegScope& leg) {
    return leg.id == asker && get_question_times(leg).contains(question.time());
  });
}

// Returns the time before which every sniffer has published its legs.
Task<StatusOr<Timestamp>> read_published_time(IndexClient& index) {
  CO_ASSIGN_OR_RETURN(const std::vector<NodeCoverage> coverage, co_await index.get_coverage());
  Timestamp time = kMaxTimestamp;
  for (const NodeCoverage& node : coverage) {
    if (node.sniffer_until == kMaxTimestamp) time = std::min(time, node.covered_until);
  }
  co_return time;
}

// Returns false if the batch `entry` has no question of `legs` before `end_time`.
bool remove_questions(CatalogEntry& entry, const std::vector<LegScope>& legs, Timestamp end_time,
                      Timestamp now) {
  auto batch = parse_message<pb::QuestionBatch>(entry.value);
  auto& questions = *batch.mutable_questions();
  const auto end = std::remove_if(questions.begin(), questions.end(), [&](const pb::Question& question) {
    return question.time() < end_time && is_asked_by(question, legs);
  });
  if (end == questions.end()) return false;
  questions.erase(end, questions.end());
  entry = {entry.key, entry.version + 1, batch.SerializeAsString(),
           questions.empty() ? now : entry.expires_at,
           /*erases_earlier_values=*/true};
  return true;
}

}  // namespace

Task<Status> erase_questions(NodeContext& context, IndexClient& index, std::vector<LegScope> legs) {
  if (context.membership.get_view()->get_topology()->get_sites().size() < kMinDirectorySnifferCount)
    co_return absl::OkStatus();
  const Timestamp now = context.clock.get_time();
  std::set<int64_t> slices;
  for (const LegScope& leg : legs) {
    // A sniffer that was cut off stores its questions late.
    if (leg.start < now - 2 * kMaxPartitionDuration) continue;
    const TimeRange times = get_question_times(leg);
    for (int64_t slice = get_slice(times.start); slice <= get_slice(times.end); ++slice) slices.insert(slice);
  }
  for (const int64_t slice : slices) {
    CO_ASSIGN_OR_RETURN(auto entries, co_await index.scan_entries(make_question_prefix(slice), "", SIZE_MAX));
    for (CatalogEntry& entry : entries) {
      if (CatalogEntry copy = entry; !remove_questions(copy, legs, kMaxTimestamp, now)) continue;
      CO_ASSIGN_OR_RETURN(const Timestamp published_time, co_await read_published_time(index));
      // A concurrent deletion can write the same version.
      while (remove_questions(entry, legs, published_time, now)) {
        CO_RETURN_IF_ERROR(co_await index.put_entry(entry));
        const StatusOr<CatalogEntry> stored = co_await index.get_entry(entry.key);
        if (!absl::IsNotFound(stored.status())) CO_RETURN_IF_ERROR(stored.status());
        entry = stored.value_or(CatalogEntry());
      }
    }
  }
  co_return absl::OkStatus();
}

}  // namespace callcap
