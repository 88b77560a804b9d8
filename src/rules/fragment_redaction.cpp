#include "rules/fragment_redaction.h"

#include "dump/checksum_masker.h"
#include "dump/key_masker.h"
#include "dump/media_payload.h"
#include "records/conversions.h"

namespace callcap {
namespace {

bool contains_packet(const RangeSet& ranges, const Fragment& fragment, const PacketRecord& record) {
  const Timestamp time = get_slice_start(fragment.slice) + record.time_offset;
  return ranges.contains_range({time, time + 1});
}

// Returns true if the signaling had digits in `ranges`.
bool mask_digits(Fragment& fragment, const RangeSet& ranges) {
  if (std::ranges::none_of(fragment.tracks, &Track::is_signaling)) return false;
  KeyMasker masker(MaskedContent::kDigits);
  masker.exchange_slice({fragment});
  const SharedBytes masked = masker.exchange_slice({}).front().payloads;
  const ByteView original = fragment.payloads.get_view();
  Bytes payloads(original.begin(), original.end());
  for (const Track& track : fragment.tracks) {
    for (const PacketRecord& record : track.packets) {
      if (track.is_signaling && contains_packet(ranges, fragment, record))
        std::ranges::copy(masked.get_view().subspan(record.payload_offset, record.payload_size),
                          payloads.begin() + record.payload_offset);
    }
  }
  if (std::ranges::equal(payloads, original)) return false;
  fragment.payloads = SharedBytes(std::move(payloads));
  return true;
}

void add_run_packet(pb::NotRecorded& note, uint32_t track_key, uint32_t index) {
  auto& runs = *note.mutable_runs();
  if (runs.empty() || runs.rbegin()->track_key() != track_key || runs.rbegin()->end_index() != index) {
    runs.Add()->set_track_key(track_key);
    runs.rbegin()->set_start_index(index);
  }
  runs.rbegin()->set_end_index(index + 1);
}

// Builds the payloads again, because an excluded packet can share its payload with one that stays.
void erase_media_payloads(Fragment& fragment, const RangeSet& ranges, pb::NotRecorded& note) {
  Bytes payloads;
  payloads.reserve(fragment.payloads.size());
  for (Track& track : fragment.tracks) {
    for (uint32_t index = 0; index < track.packets.size(); ++index) {
      PacketRecord& record = track.packets[index];
      const uint32_t erased_size =
          contains_packet(ranges, fragment, record) ? get_media_payload_size(fragment, track, record) : 0;
      const ByteView payload =
          fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
      record.payload_offset = payloads.size();
      payloads.insert(payloads.end(), payload.begin(), payload.end());
      if (erased_size == 0) continue;
      if (track.header.empty())
        mask_payload_checksums(track.interface.link_type, MutableByteView(payloads).last(payload.size()));
      std::fill(payloads.end() - erased_size, payloads.end(), 0);
      record.udp_checksum = 0;
      add_run_packet(note, track.key, index);
    }
  }
  fragment.payloads = SharedBytes(std::move(payloads));
}

}  // namespace

void redact_fragment(EmittedFragment& emitted, const RecordingDecision& decision) {
  pb::FragmentRecord& fact = emitted.get_fact();
  const TimeRange range = emitted.get_packet_times();
  const bool is_pause = decision.recording == pb::Rule::ALL;
  const RangeSet ranges =
      is_pause ? decision.pauses.get_intersection(get_slice_range(fact.slice())) : RangeSet(range);
  if (ranges.get_intersection(range).is_empty()) return;
  StatusOr<Fragment> content = parse_fragment(emitted.content);
  // The encoder refuses it too.
  if (!content.ok()) return;
  Fragment& fragment = *content;

  pb::NotRecorded note;
  note.set_rule_id(is_pause ? decision.pause_rule_id : decision.rule_id);
  note.set_cause(is_pause                ? pb::NotRecorded::PAUSE
                 : decision.is_uncertain ? pb::NotRecorded::DOUBT
                                         : pb::NotRecorded::RULE);
  const bool has_media = !std::ranges::all_of(fragment.tracks, &Track::is_signaling);
  if (!mask_digits(fragment, ranges) && !has_media) return;
  if (decision.recording == pb::Rule::SIGNALING)
    std::erase_if(fragment.tracks, [](const Track& track) { return track.key % 2 == 0; });
  erase_media_payloads(fragment, ranges, note);
  // A reader tells the two emissions of a fragment apart by the content of their blocks.
  if (!is_pause && (has_media || (decision.is_provisional && decision.is_uncertain))) {
    note.clear_runs();
    emitted.origin.policy.content = decision.recording;
    note.set_content(static_cast<pb::BlockLocation::Content>(decision.recording));
    fact.mutable_location()->set_content(note.content());
  }
  for (const TimeRange& omitted : ranges.get_ranges()) *note.add_ranges() = to_proto(omitted);
  *fact.mutable_not_recorded() = std::move(note);
  emitted.content = fragment.tracks.empty() ? SerializedFragment() : serialize_fragment(fragment);
  // The encoder cannot derive these payloads from another node's.
  emitted.origin.is_live = false;
}

}  // namespace callcap
