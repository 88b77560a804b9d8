#include "correlate/waiting_fragments.h"

#include <absl/container/flat_hash_set.h>

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kMaxWaitTime = 10 * kMinute;
// Another node has its evidence for a slice at about the time of this one.
constexpr Duration kMaxQueryTime = 5 * kSecond;
// Of the complete copies, so that the end of an outage adds little to the load of the stores.
constexpr size_t kMaxReleasedBytesPerSecond = size_t{16} << 20;
// Of the record, the evidence and the list node.
constexpr size_t kEntryOverhead = 1024;

size_t get_memory_size(const EmittedFragment& fragment) { return fragment.get_size() + kEntryOverhead; }

bool knows_nothing(const RecordingEvidence& evidence) {
  return evidence.call_start.start == 0 && !evidence.is_confirmed && evidence.selectors.empty();
}

// The pieces of a fragment can be parts of buffers that hold its whole slice.
SharedBytes copy_pieces(const ByteChain& chain) {
  Bytes bytes;
  bytes.reserve(chain.size());
  for (const SharedBytes& piece : chain.get_pieces())
    bytes.insert(bytes.end(), piece.get_view().begin(), piece.get_view().end());
  return SharedBytes(std::move(bytes));
}

}  // namespace

std::shared_ptr<RecordingEvidence> WaitingFragments::find_evidence(const LegId& leg, const TimeRange& range,
                                                                   const Tracker& tracker) {
  std::shared_ptr<RecordingEvidence> evidence =
      tracker.get_recording_evidence(leg, range, [this](const std::string& node) -> const ReportedCoverage& {
        coverage_.expect_node(node);
        return coverage_.find_coverage(node);
      });
  const auto waiting = legs_.find(leg);
  const bool is_unselected = evidence && knows_nothing(*evidence) && waiting != legs_.end() &&
                             waiting->second.unselected_times.contains_range(range);
  return is_unselected ? nullptr : evidence;
}

// A relay forwards the packets of a stale sender to a node that never had their call, and tells it their
// owner.
void WaitingFragments::send_rule_queries(const Entry& entry, Tracker& tracker) const {
  const EmittedFragment& fragment = entry.fragment;
  if (!knows_nothing(*fragment.origin.recording) ||
      entry.deadline - kMaxWaitTime + kMaxQueryTime < state_.now)
    return;
  const TimeRange range = fragment.get_packet_times();
  for (const RtpRoute& route : fragment.origin.rtp_routes) {
    for (const IpAddress& address : route.addresses) {
      if (const std::string* node = state_.find_remote_owner(address, range.start))
        tracker.send_rule_query({*node, from_proto(fragment.record.leg()), range});
    }
  }
}

void WaitingFragments::add_rule_query(RuleQuery query, Tracker& tracker) {
  if (query.is_reply) {
    if (const auto waiting = legs_.find(query.leg); waiting != legs_.end())
      waiting->second.unselected_times.add_range(query.range);
  } else if (tracker.get_selector_filter().has_exclusions &&
             !find_evidence(query.leg, query.range, tracker)) {
    query.is_reply = true;
    tracker.send_rule_query(query);
  }
}

void WaitingFragments::add_fragment(EmittedFragment& fragment, Tracker& tracker) {
  const LegId leg = from_proto(fragment.record.leg());
  const std::shared_ptr<RecordingEvidence> evidence =
      find_evidence(leg, fragment.get_packet_times(), tracker);
  fragment.origin.recording = evidence;
  if (!evidence) return;
  // Withheld packets have no leg that could get evidence.
  evidence->is_provisional &= fragment.record.has_fragment();
  if (!evidence->is_provisional) return;
  Entry& entry = entries_.emplace_back(Entry{state_.now + kMaxWaitTime, fragment});
  entry.fragment.content = {copy_pieces(fragment.content.tracks), copy_pieces(fragment.content.payloads)};
  byte_count_ += get_memory_size(fragment);
  ++legs_[leg].entry_count;
  tracker.retain_leg(leg, entry.deadline + kSliceDuration);
}

void WaitingFragments::release_fragments(Tracker& tracker, size_t byte_limit) {
  size_t budget = state_.now % kSecond == 0 ? kMaxReleasedBytesPerSecond : 0;
  // Later fragments of a leg need more evidence than its oldest one.
  absl::flat_hash_set<LegId> waiting_legs;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool is_evicted = byte_count_ > byte_limit || entry->deadline <= state_.now;
    if (!is_evicted && budget == 0) return;
    const LegId leg = from_proto(entry->fragment.record.leg());
    std::shared_ptr<RecordingEvidence> evidence;
    if (is_evicted || !waiting_legs.contains(leg))
      evidence = find_evidence(leg, entry->fragment.get_packet_times(), tracker);
    if (!is_evicted && evidence && evidence->is_provisional) waiting_legs.insert(leg);
    if (!is_evicted && waiting_legs.contains(leg)) {
      send_rule_queries(*entry++, tracker);
      continue;
    }
    const size_t size = get_memory_size(entry->fragment);
    byte_count_ -= size;
    if (!is_evicted) budget -= std::min(budget, size);
    if (--legs_[leg].entry_count == 0) legs_.erase(leg);
    emit_fragment(std::move(entry->fragment), std::move(evidence));
    entry = entries_.erase(entry);
  }
}

void WaitingFragments::emit_fragment(EmittedFragment fragment, std::shared_ptr<RecordingEvidence> evidence) {
  const std::shared_ptr<const RecordingEvidence> previous = fragment.origin.recording;
  if (!evidence) {
    evidence = std::make_shared<RecordingEvidence>(
        RecordingEvidence{.is_confirmed = true, .call_start = previous->call_start});
  }
  // The leg keeps only its latest entries.
  evidence->digit_packets.insert(evidence->digit_packets.end(), previous->digit_packets.begin(),
                                 previous->digit_packets.end());
  evidence->is_provisional = false;
  evidence->previous = previous;
  fragment.origin.recording = std::move(evidence);
  state_.output.fragments.push_back(std::move(fragment));
}

}  // namespace callcap
