#include "dump/audio_selection.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <span>

#include "dump/audio_decoder.h"
#include "dump/hop_finder.h"
#include "findings/consultations.h"
#include "findings/faults.h"
#include "findings/media_path.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr TimeRange kAllTimes = {0, kMaxTimestamp};

using Hops = std::vector<const pb::MediaHop*>;
using HopSet = std::set<const pb::MediaHop*>;

// Lower values are more certain to give audio.
int get_decoding_rank(const pb::MediaHop& hop) {
  return 4 * !list_unplayable_codecs(hop).empty() + 2 * hop.is_encrypted() + !hop.codec().starts_with("PCM");
}

// True if the hops bring different senders to one mixer. Other hops can be copies of each other.
bool are_mixer_inputs(const pb::MediaHop& left, const pb::MediaHop& right) {
  const bool has_same_node = left.has_received() && !left.received().is_tapped() &&
                             left.received().node() == right.received().node();
  return left.ssrc() != right.ssrc() && left.source() != right.source() &&
         (has_same_node || get_address(left.destination()) == get_address(right.destination()));
}

void assign_layers(const pb::Manifest& manifest, std::vector<SelectedHop>& hops) {
  constexpr size_t kMaxLayerCount = 16;
  for (SelectedHop& selected : hops) {
    const pb::MediaHop& hop = manifest.media_path(selected.index);
    std::set<size_t> used_layers;
    for (const SelectedHop& earlier : std::span(hops.data(), &selected)) {
      const pb::MediaHop& other = manifest.media_path(earlier.index);
      if (earlier.channel == selected.channel && are_mixer_inputs(hop, other) &&
          from_proto(hop.range()).overlaps(from_proto(other.range())))
        used_layers.insert(earlier.layer);
    }
    while (used_layers.contains(selected.layer) && selected.layer + 1 < kMaxLayerCount) ++selected.layer;
  }
}

// Returns the hops from which a sequence of nodes leads to the sender of `hop`.
HopSet find_upstream_hops(const Hops& hops, const pb::MediaHop& hop) {
  HopSet upstream;
  for (Hops pending = {&hop}; !pending.empty();) {
    const std::string& sender = pending.back()->sent().node();
    pending.pop_back();
    for (const pb::MediaHop* other : hops) {
      if (!sender.empty() && other->received().node() == sender && upstream.insert(other).second)
        pending.push_back(other);
    }
  }
  return upstream;
}

// Returns the times at which `hop` runs outside `covered_times`. A copy starts and ends up to a path delay
// after its original, and that remainder is omitted.
RangeSet find_uncovered_times(const pb::MediaHop& hop, const RangeSet& covered_times) {
  const RangeSet active_times = get_active_times(hop);
  if ((active_times & covered_times).is_empty()) return covered_times.get_complement(kAllTimes);
  const RangeSet remainder = active_times - covered_times;
  RangeSet times;
  for (const TimeRange& range : remainder.get_ranges()) {
    if (range.end - range.start > kMaxPathDelay) times.add_range(range);
  }
  return times;
}

struct HopUse {
  RangeSet times;
  HopSet originals;  // As SelectedHop::original_indexes.
};

// `hops` are the playable hops of one channel, in the order of the media path.
std::map<const pb::MediaHop*, HopUse> assign_times(const Hops& hops, const faults::CallMedia& call) {
  const HopSet conversation_hops(call.hops.begin(), call.hops.end());
  std::map<const pb::MediaHop*, HopSet> upstream_hops;
  HopSet decodable_hops;
  for (const pb::MediaHop* hop : hops) {
    upstream_hops[hop] = find_upstream_hops(hops, *hop);
    if (list_unplayable_codecs(*hop).empty() && create_audio_decoder(get_playable_codec(*hop)).ok())
      decodable_hops.insert(hop);
  }
  const auto is_original = [&](const pb::MediaHop* input, const pb::MediaHop* output) {
    return upstream_hops[output].contains(input) && !upstream_hops[input].contains(output) &&
           decodable_hops.contains(input);
  };
  // Only the packets show whether a key decrypts `input`.
  const auto is_fallback = [&](const pb::MediaHop* input, const pb::MediaHop* output) {
    return is_original(input, output) && input->is_encrypted() && !output->is_encrypted() &&
           conversation_hops.contains(input) == conversation_hops.contains(output);
  };
  const auto is_preferred = [&](const pb::MediaHop* hop, const pb::MediaHop* other) {
    if (conversation_hops.contains(hop) != conversation_hops.contains(other))
      return conversation_hops.contains(hop);
    // A node's output can be a prompt instead of its input.
    if (is_original(hop, other)) return !is_fallback(hop, other);
    if (is_original(other, hop)) return false;
    if (get_decoding_rank(*hop) != get_decoding_rank(*other) && !are_mixer_inputs(*hop, *other))
      return get_decoding_rank(*hop) < get_decoding_rank(*other);
    // If the path returns to a node, each hop is upstream of the other.
    return upstream_hops[other].contains(hop) &&
           (!upstream_hops[hop].contains(other) || hop->range().start() < other->range().start());
  };
  std::map<const pb::MediaHop*, RangeSet> covered_times;
  std::map<const pb::MediaHop*, HopUse> uses;
  for (const pb::MediaHop* hop : hops) {
    const RangeSet active_times = get_active_times(*hop);
    for (const pb::MediaHop* other : hops) {
      if (is_fallback(hop, other)) uses[other].originals.insert(hop);
      if (is_preferred(hop, other)) covered_times[other].add_ranges(active_times);
      if (are_mixer_inputs(*hop, *other))
        covered_times[other].add_ranges((call.get_held_times(*other) & active_times) -
                                        call.get_held_times(*hop));
      if (!conversation_hops.contains(hop) || conversation_hops.contains(other)) continue;
      // A losing fork is no substitute for a pause or a gap in the conversation.
      RangeSet times = get_gap_times(call.manifest, get_first_observation(*hop).node());
      times.add_range(from_proto(hop->range()));
      covered_times[other].add_ranges(times.get_intersection(get_enclosing_range(call.talk_times)));
    }
  }
  for (const pb::MediaHop* hop : hops) uses[hop].times = find_uncovered_times(*hop, covered_times[hop]);
  return uses;
}

// A hop of unknown direction follows an earlier one with its sender, its receiver or else its SSRC. The media
// path lists the known directions first.
std::vector<size_t> assign_channels(const pb::Manifest& manifest) {
  std::map<std::string_view, size_t> channels_by_sender;
  std::map<uint32_t, size_t> channels_by_ssrc;
  std::vector<size_t> channels;
  for (const pb::MediaHop& hop : manifest.media_path()) {
    size_t channel = hop.direction() == kCalleeToCaller;
    if (hop.direction().empty()) {
      channel = channels_by_sender.contains(hop.source())        ? channels_by_sender[hop.source()]
                : channels_by_sender.contains(hop.destination()) ? 1 - channels_by_sender[hop.destination()]
                                                                 : channels_by_ssrc[hop.ssrc()];
    }
    channels_by_sender.try_emplace(hop.source(), channel);
    channels_by_sender.try_emplace(hop.destination(), 1 - channel);
    channels_by_ssrc.try_emplace(hop.ssrc(), channel);
    channels.push_back(channel);
  }
  return channels;
}

std::vector<int> list_copy_indexes(const faults::CallMedia& call, const pb::MediaHop& hop) {
  const HopSet conversation_hops(call.hops.begin(), call.hops.end());
  std::vector<int> indexes;
  for (int index = 0; index < call.manifest.media_path_size(); ++index) {
    const pb::MediaHop& other = call.manifest.media_path(index);
    if (is_playable(other) && other.direction() == hop.direction() &&
        conversation_hops.contains(&other) == conversation_hops.contains(&hop) &&
        (!hop.direction().empty() || other.ssrc() == hop.ssrc()))
      indexes.push_back(index);
  }
  return indexes;
}

std::vector<SelectedHop> select_conversation_hops(const pb::Manifest& manifest) {
  const std::vector<size_t> channels = assign_channels(manifest);
  std::array<Hops, 2> hops_by_channel;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    if (is_playable(hop) && !hop.is_recording()) hops_by_channel.at(channels[index]).push_back(&hop);
  }
  std::map<const pb::MediaHop*, HopUse> uses;
  // A fork that lost can keep sending during the conversation.
  const faults::CallMedia call(manifest);
  for (const Hops& hops : hops_by_channel) uses.merge(assign_times(hops, call));
  std::vector<SelectedHop> selected;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    const auto& [times, originals] = uses[&hop];
    if (times.is_empty()) continue;
    selected.push_back({index, hop.has_sent(), times, channels[index]});
    selected.back().copy_indexes = list_copy_indexes(call, hop);
    for (int other = 0; other < manifest.media_path_size(); ++other) {
      if (originals.contains(&manifest.media_path(other))) selected.back().original_indexes.push_back(other);
    }
  }
  assign_layers(manifest, selected);
  return selected;
}

// Converts `indexes` in the media path of `consultation` to indexes in that of its call, `manifest`.
std::vector<int> convert_hop_indexes(const pb::Manifest& manifest, const Consultation& consultation,
                                     const std::vector<int>& indexes) {
  std::vector<int> result;
  for (const int index : indexes) {
    const auto& hops = manifest.media_path();
    const auto hop =
        std::ranges::find(hops, get_hop_key(consultation.manifest.media_path(index)), get_hop_key);
    if (hop != hops.end()) result.push_back(static_cast<int>(hop - hops.begin()));
  }
  return result;
}

std::vector<SelectedHop> select_default_hops(const pb::Manifest& manifest) {
  std::vector<SelectedHop> selected = select_conversation_hops(manifest);
  const RangeSet talk_times = get_talk_times(manifest);
  for (const Consultation& consultation : list_consultations(manifest)) {
    // Another B2BUA of the call can have a conversation at the same time.
    const RangeSet times = consultation.times - talk_times;
    if (times.is_empty()) continue;
    for (SelectedHop& hop : selected) hop.times.remove_ranges(times);
    for (SelectedHop& hop : select_conversation_hops(consultation.manifest)) {
      const std::vector<int> indexes = convert_hop_indexes(manifest, consultation, {hop.index});
      if (indexes.empty()) continue;
      hop.index = indexes[0];
      hop.times = hop.times & times;
      hop.original_indexes = convert_hop_indexes(manifest, consultation, hop.original_indexes);
      hop.copy_indexes = convert_hop_indexes(manifest, consultation, hop.copy_indexes);
      selected.push_back(std::move(hop));
    }
  }
  std::erase_if(selected, [](const SelectedHop& hop) { return hop.times.is_empty(); });
  return selected;
}

// Returns the codecs of the conversation for whose times no fully decodable hop of the channel is selected.
std::set<std::string> list_omitted_codecs(const pb::Manifest& manifest,
                                          const std::vector<SelectedHop>& selected) {
  const std::vector<size_t> channels = assign_channels(manifest);
  std::array<RangeSet, 2> decoded_times;
  for (const SelectedHop& entry : selected) {
    const pb::MediaHop& hop = manifest.media_path(entry.index);
    if (list_unplayable_codecs(hop).empty())
      decoded_times.at(entry.channel).add_ranges(get_active_times(hop));
  }
  std::set<std::string> codecs;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    if (!is_conversation_audio(hop) ||
        get_total_duration(get_active_times(hop) - decoded_times.at(channels[index])) <= 2 * kMaxPathDelay)
      continue;
    for (std::string& codec : list_unplayable_codecs(hop)) codecs.insert(std::move(codec));
  }
  return codecs;
}

}  // namespace

StatusOr<AudioSelection> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number) {
  AudioSelection selection;
  if (hop_number == 0) {
    selection = {select_default_hops(manifest), 2};
    selection.omitted_codecs = list_omitted_codecs(manifest, selection.hops);
  } else if (const int index = hop_number - 1;
             index < manifest.media_path_size() && is_playable(manifest.media_path(index))) {
    const pb::MediaHop& hop = manifest.media_path(index);
    // A hop that lost everything can only be heard where it was sent.
    selection = {{{index, hop.has_sent() && hop.received().packet_count() == 0, RangeSet(kAllTimes)}}, 1};
    selection.hops[0].copy_indexes = list_copy_indexes(faults::CallMedia(manifest), hop);
    for (std::string& codec : list_unplayable_codecs(hop)) selection.omitted_codecs.insert(std::move(codec));
  }
  if (selection.hops.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "the call has no hop{} with G.711, G.722, G.729 or Opus that is unencrypted or has its keys in SDP",
        hop_number == 0 ? "" : fmt::format(" {}", hop_number)));
  }
  for (const SelectedHop& hop : selection.hops)
    RETURN_IF_ERROR(create_audio_decoder(get_playable_codec(manifest.media_path(hop.index))).status());
  return selection;
}

}  // namespace callcap
