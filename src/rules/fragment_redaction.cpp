#include "rules/fragment_redaction.h"

#include "dump/checksum_masker.h"
#include "dump/key_masker.h"
#include "dump/media_payload.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Returns true if the signaling had digits.
bool mask_digits(Fragment& fragment) {
  KeyMasker masker(MaskedContent::kDigits);
  masker.exchange_slice({fragment});
  SharedBytes payloads = masker.exchange_slice({}).front().payloads;
  return !std::ranges::equal(std::exchange(fragment.payloads, payloads).get_view(), payloads.get_view());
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
      const Timestamp time = get_slice_start(fragment.slice) + record.time_offset;
      const uint32_t erased_size =
          ranges.contains_range({time, time + 1}) ? get_media_payload_size(fragment, track, record) : 0;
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

void redact_fragment(EmittedFragment& emitted, Fragment fragment, const RecordingDecision& decision,
                     const RangeSet& pauses, uint64_t pause_rule_id) {
  pb::FragmentRecord& fact = emitted.get_fact();
  const Timestamp slice_start = get_slice_start(fragment.slice);
  const TimeRange range = {slice_start + fact.first_packet_offset(),
                           slice_start + fact.last_packet_offset() + 1};
  const bool is_pause = decision.recording == pb::Rule::ALL;
  const RangeSet ranges =
      is_pause ? pauses.get_intersection(get_slice_range(fragment.slice)) : RangeSet(range);
  if (ranges.get_intersection(range).is_empty()) return;

  pb::NotRecorded note;
  note.set_rule_id(is_pause ? pause_rule_id : decision.rule_id);
  note.set_cause(is_pause                ? pb::NotRecorded::PAUSE
                 : decision.is_uncertain ? pb::NotRecorded::DOUBT
                                         : pb::NotRecorded::RULE);
  const bool has_media = !std::ranges::all_of(fragment.tracks, &Track::is_signaling);
  if (!mask_digits(fragment) && !has_media) return;
  if (decision.recording == pb::Rule::SIGNALING)
    std::erase_if(fragment.tracks, [](const Track& track) { return track.key % 2 == 0; });
  erase_media_payloads(fragment, ranges, note);
  if (!is_pause && has_media) {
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
