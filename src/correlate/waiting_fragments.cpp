#include "correlate/waiting_fragments.h"

#include <absl/container/flat_hash_set.h>

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kMaxWaitTime = 10 * kMinute;
// Of the complete copies, so that the end of an outage adds little to the load of the stores.
constexpr size_t kMaxReleasedBytesPerSecond = size_t{16} << 20;
// Of the record, the evidence and the list node.
constexpr size_t kEntryOverhead = 1024;

size_t get_memory_size(const EmittedFragment& fragment) { return fragment.get_size() + kEntryOverhead; }

// The pieces of a fragment can be parts of buffers that hold its whole slice.
SharedBytes copy_pieces(const ByteChain& chain) {
  Bytes bytes;
  bytes.reserve(chain.size());
  for (const SharedBytes& piece : chain.get_pieces())
    bytes.insert(bytes.end(), piece.get_view().begin(), piece.get_view().end());
  return SharedBytes(std::move(bytes));
}

}  // namespace

std::shared_ptr<RecordingEvidence> WaitingFragments::find_evidence(EmittedFragment& fragment,
                                                                   const Tracker& tracker) {
  return tracker.get_recording_evidence(from_proto(fragment.record.leg()), fragment.get_packet_times(),
                                        [this](const std::string& node) -> const NodeCoverage& {
                                          coverage_.expect_node(node);
                                          return coverage_.find_coverage(node);
                                        });
}

void WaitingFragments::add_fragment(EmittedFragment& fragment, Tracker& tracker) {
  const std::shared_ptr<RecordingEvidence> evidence = find_evidence(fragment, tracker);
  fragment.origin.recording = evidence;
  if (!evidence) return;
  // Withheld packets have no leg that could get evidence.
  evidence->is_provisional &= fragment.record.has_fragment();
  if (!evidence->is_provisional) return;
  const LegId leg = from_proto(fragment.record.leg());
  Entry& entry = entries_.emplace_back(Entry{state_.now + kMaxWaitTime, fragment});
  entry.fragment.content = {copy_pieces(fragment.content.tracks), copy_pieces(fragment.content.payloads)};
  byte_count_ += get_memory_size(fragment);
  ++leg_counts_[leg];
  tracker.retain_leg(leg, entry.deadline + kSliceDuration);
}

void WaitingFragments::release_fragments(const Tracker& tracker, size_t byte_limit) {
  size_t budget = state_.now % kSecond == 0 ? kMaxReleasedBytesPerSecond : 0;
  // Later fragments of a leg need more evidence than its oldest one.
  absl::flat_hash_set<LegId> waiting_legs;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool is_evicted = byte_count_ > byte_limit || entry->deadline <= state_.now;
    if (!is_evicted && budget == 0) return;
    const LegId leg = from_proto(entry->fragment.record.leg());
    std::shared_ptr<RecordingEvidence> evidence;
    if (is_evicted || !waiting_legs.contains(leg)) evidence = find_evidence(entry->fragment, tracker);
    if (!is_evicted && evidence && evidence->is_provisional) waiting_legs.insert(leg);
    if (!is_evicted && waiting_legs.contains(leg)) {
      ++entry;
      continue;
    }
    const size_t size = get_memory_size(entry->fragment);
    byte_count_ -= size;
    if (!is_evicted) budget -= std::min(budget, size);
    if (--leg_counts_[leg] == 0) leg_counts_.erase(leg);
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
