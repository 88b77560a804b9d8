#include "correlate/stream_sweeper.h"

#include <algorithm>

#include "base/partition_limit.h"
#include "base/prefetch_stages.h"

namespace callcap {
namespace {

using State = StreamRange::State;

constexpr Duration kDiscardRetention = 10 * kMinute;
constexpr int64_t kTicksPerSweep = kSecond / kTickInterval;
// A range that no provisional range has read stays for up to this time after its end, while a proxy is
// silent.
constexpr Duration kSpeculativeRetention = 5 * kMinute;
// DTLS retransmits after up to 60 s (RFC 6347), and STUN keep-alives are at least 15 s apart (RFC 8445).
constexpr Duration kMaxRetransmissionInterval = 62 * kSecond;

// True if only `stream` can tell the owner of a retransmission on its addresses.
bool awaits_retransmission(const Stream& stream, Timestamp now) {
  return (stream.key.kind == StreamKind::kDtls || stream.key.kind == StreamKind::kStun) &&
         stream.ranges.size() == 1 && stream.ranges[0].verdict.is_attributed() &&
         stream.last_time + kMaxRetransmissionInterval > now;
}

// Returns a lower bound on the time at which a sweep next changes `stream`, unless it gets another range.
Timestamp find_sweep_time(const Stream& stream) {
  if (stream.ranges.empty()) return kMaxTimestamp;
  if (stream.needs_shed_filter || stream.ranges.back().is_reported) return 0;
  return (stream.ranges.size() > 1 ? stream.ranges[1].start : stream.last_time) + kStreamIdleTimeout;
}

}  // namespace

void StreamSweeper::sweep_streams() {
  // A stream is not idle while the node cannot see it.
  const bool has_loss =
      state_.coverage.get_local_signaling_losses().overlaps({state_.now - kSecond, state_.now + 1});
  const Timestamp last_observed_time = has_loss ? state_.last_packet_time : state_.now;
  const auto phase = static_cast<uint32_t>(state_.now / kTickInterval % kTicksPerSweep);
  if (phase == 0) {
    reporter_.report_events(false);
    discards_.expire_streams(state_.now - kDiscardRetention);
  }
  StreamTable& streams = state_.streams;
  std::vector<uint32_t> slots;
  for (uint32_t index = phase; index < streams.get_slot_count(); index += kTicksPerSweep) {
    if (streams.get_sweep_time(index) <= state_.now) slots.push_back(index);
  }
  const Timestamp horizon = last_observed_time - kStreamIdleTimeout;
  run_prefetch_stages(
      slots.size(), [&](size_t index) { prefetch_memory(&streams.get_slot(slots[index]), sizeof(Stream)); },
      [&](size_t index) {
        const Stream& stream = streams.get_slot(slots[index]);
        prefetch_first_range(stream);
        if (stream.last_time < horizon)
          state_.bindings.prefetch_index(stream.get_local_endpoint(), stream.get_remote_endpoint());
      },
      [&](size_t index) {
        Stream& stream = streams.get_slot(slots[index]);
        if (stream.needs_shed_filter) filters_.update_shed_filter(stream);
        size_t ended_count = report_ended_ranges(stream, horizon);
        for (; ended_count > 0 && !is_first_range_needed(stream); --ended_count) remove_first_range(stream);
        streams.set_sweep_time(slots[index], find_sweep_time(stream));
      });
}

void StreamSweeper::remove_all_streams() {
  reporter_.report_events(true);
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    Stream& stream = state_.streams.get_slot(index);
    report_ended_ranges(stream, kMaxTimestamp);
    while (!stream.ranges.empty()) remove_first_range(stream);
  }
}

void StreamSweeper::expire_evidence() {
  const Timestamp evaluated_until = state_.streams.get_evaluated_until(state_.now);
  state_.bindings.expire_bindings(evaluated_until,
                                  [this](const MediaBinding& binding) { return is_binding_needed(binding); });
  state_.peers.expire_entries(evaluated_until, [this](const StreamKey& peer_key) {
    return std::ranges::any_of(
        state_.streams.find_undecided_slots(peer_key.destination), [&](uint32_t index) {
          return make_peer_key(state_.streams.get_slot(index), *state_.topology, state_.now) == peer_key;
        });
  });
  state_.coverage.expire_sources(
      state_.now, [this](const std::string& node) { return state_.topology->get_sites().contains(node); });
}

// A later evaluation without the binding could give a range to a competing call.
bool StreamSweeper::is_binding_needed(const MediaBinding& binding) const {
  const Timestamp last_use_time = find_last_use_time(state_.bindings, state_.find_dialog_end, binding);
  if (last_use_time > state_.now - BindingTable::kRetention) return true;
  const TimeRange window = {binding.call_start - (binding.hep.is_copy() ? kAssumedHepDelay : kTimeTolerance),
                            last_use_time + BindingTable::kRetention};
  const auto is_affected = [&](uint32_t index) {
    return std::ranges::any_of(state_.streams.get_slot(index).ranges, [&](const StreamRange& range) {
      return !range.verdict.is_attributed() && window.contains(range.start);
    });
  };
  const auto is_evidence = [&](uint32_t index) {
    const Stream& stream = state_.streams.get_slot(index);
    return stream.needed_until + kStreamIdleTimeout > state_.now && stream.first_time < window.end;
  };
  const Endpoint default_rtcp = {binding.local.address, static_cast<uint16_t>(binding.local.port + 1)};
  return std::ranges::any_of(
      std::array{binding.local, binding.local_rtcp, default_rtcp, binding.peer, binding.peer_rtcp},
      [&](const Endpoint& endpoint) {
        const auto slots = state_.streams.find_slots(endpoint);
        return !slots.empty() &&
               (std::ranges::any_of(state_.streams.find_undecided_slots(endpoint), is_affected) ||
                (binding.is_local(endpoint) && slots.size() <= kMaxUnsharedCount &&
                 std::ranges::any_of(slots, is_evidence)));
      });
}

size_t StreamSweeper::report_ended_ranges(Stream& stream, Timestamp horizon) {
  std::vector<StreamRange>& ranges = stream.ranges;
  // A range that has resumed is published again, and its longest record counts.
  if (!ranges.empty() && stream.last_time >= horizon) ranges.back().is_reported = false;
  size_t index = 0;
  while (index < ranges.size()) {
    StreamRange* next = index + 1 < ranges.size() ? &ranges[index + 1] : nullptr;
    if (next ? next->start >= horizon || next->state == State::kPending
             : std::max(stream.last_time, stream.shed_until) >= horizon)
      break;
    if (stream.merge_next_range(index)) continue;
    StreamRange& range = ranges[index];
    const bool is_due = range.verdict.is_attributed() && !range.is_reported;
    if (is_due) reporter_.report_range(stream, index);
    range.is_reported |= is_due;
    ++index;
  }
  return index;
}

bool StreamSweeper::is_first_range_needed(const Stream& stream) const {
  if (stream.is_pinned || stream.due_time <= state_.now) return true;
  const Timestamp end = stream.get_last_packet_time(0);
  // An evaluation that its budget delays must find the streams that existed at its due time.
  const Timestamp evaluated_until = state_.streams.get_evaluated_until(state_.now);
  const bool may_be_read_late =
      state_.streams.find_due_stream(state_.now) &&
      (end + kStreamIdleTimeout > evaluated_until || evaluated_until <= state_.late_evidence_time + kSecond);
  // A delayed binding can make any stream of its time evidence.
  const bool may_be_needed = may_be_read_late || awaits_retransmission(stream, state_.now) ||
                             (stream.key.has_ssrc() && state_.coverage.has_silent_source(end));
  const Duration retention = stream.needed_until > evaluated_until ? kMaxPartitionDuration
                             : may_be_needed                       ? kSpeculativeRetention
                                                                   : 0;
  return retention != 0 && end + retention > state_.now &&
         state_.streams.get_stream_count() < StreamTable::kMaxStreamCount / 4;
}

void StreamSweeper::record_discard(const Stream& stream) {
  const TimeRange range = {stream.ranges[0].start, stream.get_last_packet_time(0) + 1};
  for (const Endpoint& endpoint : {stream.key.source, stream.key.destination}) {
    Discard discard{.range = range, .sender_hash = Discard::hash_sender(stream.key)};
    for (const MediaBinding* binding : state_.bindings.find_bindings(endpoint)) {
      const TimeRange known = {binding->get_earliest_media_time() - kTimeTolerance, binding->range.end};
      if (!known.contains(range.end - 1)) continue;
      if (std::exchange(discard.known_call, binding->call.root) != binding->call.root ||
          binding->range.start < discard.known_since)
        discard.known_since = binding->range.start;
    }
    discards_.add_discard(endpoint, discard);
  }
}

void StreamSweeper::remove_first_range(Stream& stream) {
  std::vector<StreamRange>& ranges = stream.ranges;
  const Verdict& verdict = ranges[0].verdict;
  if (!verdict.is_attributed()) {
    record_discard(stream);
  } else if (stream.key.kind == StreamKind::kRtp) {
    const Timestamp last_time = stream.get_last_packet_time(0);
    if (stream.is_sent)
      state_.bindings.add_expired_media(verdict.get_call(), stream.key.source, stream.key.destination,
                                        last_time);
    if (stream.is_received)
      state_.bindings.add_expired_media(verdict.get_call(), stream.key.destination, stream.key.source,
                                        last_time);
  }
  ranges.erase(ranges.begin());
  if (ranges.empty()) state_.streams.remove_stream(stream);
}

}  // namespace callcap
