// The part of Attributor that decides which ranges are evaluated in a tick (docs/design/attribution.md).
#include <algorithm>

#include "correlate/attributor.h"

namespace callcap {
namespace {

using State = StreamRange::State;

// Of Evaluation::cost, for the queued streams of one tick, and again for the scheduled ones. It is about 5 ms
// of CPU time. A budget in time would make a replay differ.
constexpr uint64_t kCostPerTick = 100'000;
// The evidence of more streams would leave the cache before its use.
constexpr size_t kMaxPrefetchedStreamCount = 1024;

// True if no known call can own the range, which only new evidence changes.
bool has_no_candidate(const StreamRange& range) {
  return range.state == State::kProvisional && range.verdict.get_kind() == Verdict::Kind::kUnknown;
}

// An urgent range is examined at every tick, before the scheduled ones.
bool is_urgent(const StreamRange& range, Timestamp now) {
  return now <= range.start + kMaxProvisionalAge && !has_no_candidate(range);
}

// True if the range is new, or a binding or verdict that concerns it has arrived since its last evaluation.
bool has_new_evidence(const StreamRange& range) {
  return range.state != State::kFinal && range.next_evaluation_time == 0;
}

bool is_due(const StreamRange& range, Timestamp now) {
  return range.state != State::kFinal && range.next_evaluation_time <= now && range.evaluation_time < now &&
         now >= range.start + kMinEvaluationAge;
}

// True if a slice can be waiting for a range of `stream` that has had no evaluation in this second of its
// age.
bool delays_slice(const Stream& stream, Timestamp now) {
  for (size_t index = stream.find_range_index(now - kStreamIdleTimeout); index < stream.ranges.size();
       ++index) {
    const StreamRange& range = stream.ranges[index];
    const Duration previous_age = std::max<Duration>(range.evaluation_time - range.start, 0);
    if (range.state == State::kPending && stream.get_last_packet_time(index) > now - kStreamIdleTimeout &&
        (now - range.start) / kEvaluationInterval > previous_age / kEvaluationInterval)
      return true;
  }
  return false;
}

}  // namespace

void Attributor::prefetch_evidence(std::span<Stream* const> streams) const {
  std::vector<const Stream*> due_streams;
  for (const Stream* stream : streams.first(std::min(streams.size(), kMaxPrefetchedStreamCount))) {
    if (stream->ranges.empty() || !is_due(stream->ranges.back(), state_.now)) continue;
    due_streams.push_back(stream);
    state_.bindings.prefetch_index(stream->key.source, stream->key.destination);
    state_.bindings.prefetch_index(stream->key.destination, stream->key.source);
    state_.streams.prefetch_slots(stream->key.source);
    state_.streams.prefetch_slots(stream->key.destination);
    filters_.prefetch_filter(stream->get_local_endpoint());
  }
  for (const Stream* stream : due_streams) state_.bindings.prefetch_bindings(stream->get_local_endpoint());
}

void Attributor::evaluate_due_streams() {
  const uint64_t& cost = state_.evaluation_cost;
  uint64_t cost_limit = cost + kCostPerTick;
  // A forwarded copy depends on the verdict of the received stream.
  std::vector<Stream*> queued;
  std::vector<Stream*> sent_streams;
  for (const StreamId id : state_.streams.take_queued_streams()) {
    Stream* stream = state_.streams.find_stream(id);
    prefetch_first_range(*stream);
    (stream->is_received ? queued : sent_streams).push_back(stream);
  }
  queued.insert(queued.end(), sent_streams.begin(), sent_streams.end());
  prefetch_evidence(queued);
  for (Stream* stream : queued) {
    if (cost < cost_limit) {
      evaluate_stream(*stream, Selection::kDue);
    } else if (delays_slice(*stream, state_.now)) {
      evaluate_stream(*stream, Selection::kNewEvidence);
    } else {
      schedule_stream(*stream, stream->due_time);
    }
  }
  cost_limit = cost + kCostPerTick;
  while (cost < cost_limit) {
    Stream* stream = state_.streams.find_due_stream(state_.now);
    if (!stream) break;
    evaluate_stream(*stream, Selection::kDue);
  }
}

void Attributor::evaluate_stream(Stream& stream, Selection selection, Duration minimum_age) {
  const Timestamp previous_due_time = stream.due_time;
  state_.streams.set_due_time(stream, kMaxTimestamp);
  std::optional<size_t> first_changed_index;
  for (size_t index = 0; index < stream.ranges.size(); ++index) {
    const StreamRange& range = stream.ranges[index];
    const bool is_selected =
        selection == Selection::kAll
            ? range.state != State::kFinal
            : is_due(range, state_.now) && (selection == Selection::kDue || has_new_evidence(range));
    if (!is_selected) continue;
    evaluate_overdue_inputs(range);
    // The receiver does not wait for the verdict of unrelated UDP.
    if (update_range(stream, index, std::max(state_.now - range.start, minimum_age)) &&
        !first_changed_index &&
        (stream.key.has_ssrc() || range.verdict.get_kind() != Verdict::Kind::kUnknown))
      first_changed_index = index;
  }
  schedule_stream(stream, previous_due_time);
  if (std::ranges::all_of(stream.ranges,
                          [](const StreamRange& range) { return range.verdict.is_attributed(); }))
    state_.streams.mark_decided(stream);
  if (first_changed_index) send_verdicts(stream, *first_changed_index);
}

void Attributor::evaluate_overdue_inputs(const StreamRange& range) {
  const auto evaluate_input = [&](StreamId id) {
    Stream* input = state_.streams.find_stream(id);
    if (input && input->due_time <= state_.now && has_new_evidence(input->find_range(range.start)))
      evaluate_stream(*input, Selection::kNewEvidence);
  };
  for (const Origin& origin : range.origins) evaluate_input(origin.stream);
  std::ranges::for_each(range.numbering_sources, evaluate_input);
}

void Attributor::schedule_stream(Stream& stream, Timestamp previous_due_time) {
  const Timestamp now = state_.now;
  Timestamp due_time = kMaxTimestamp;
  for (const StreamRange& range : stream.ranges) {
    if (range.state == State::kFinal) continue;
    if (is_urgent(range, now)) state_.streams.queue_stream(stream);
    if (is_due(range, now)) {
      due_time = std::min({due_time, previous_due_time, now});
    } else if (!is_urgent(range, now)) {
      due_time = std::min(due_time, std::max(range.next_evaluation_time, now + kTickInterval));
    }
  }
  state_.streams.set_due_time(stream, due_time);
}

void Attributor::apply_coverage_extension() {
  const TimeRange extension = state_.coverage.take_extension();
  // An evaluation asks for the coverage of up to kAnswerWindow after the start of its range.
  const TimeRange starts = {extension.start - kAnswerWindow, extension.end + kAnswerWindow};
  if (extension.is_empty() || starts.start >= state_.now - kMaxProvisionalAge) return;
  for (const StreamId id : state_.streams.list_scheduled_streams()) {
    Stream& stream = *state_.streams.find_stream(id);
    if (stream.last_time < starts.start) continue;
    for (StreamRange& range : stream.ranges) {
      if (range.state != State::kProvisional || !starts.contains(range.start)) continue;
      range.change_time = state_.now;
      range.next_evaluation_time = std::min(range.next_evaluation_time, state_.now);
      state_.streams.queue_stream(stream);
    }
  }
}

Timestamp Attributor::find_next_evaluation_time(const StreamRange& range, Timestamp deadline) const {
  const Timestamp now = state_.now;
  if (range.state == State::kFinal || is_urgent(range, now)) return now + kEvaluationInterval;
  const Duration unchanged_time = now - std::max(range.start, range.change_time);
  const Duration interval =
      std::min(has_no_candidate(range) ? unchanged_time : unchanged_time / 2, kMaxEvaluationInterval);
  return std::max(now + kEvaluationInterval, std::min(now + interval - interval % kTickInterval, deadline));
}

}  // namespace callcap
