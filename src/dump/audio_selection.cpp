#include "dump/audio_selection.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "dump/audio_decoder.h"
#include "findings/faults.h"
#include "findings/media_path.h"

namespace callcap {
namespace {

constexpr TimeRange kAllTimes = {0, kMaxTimestamp};

using Hops = std::vector<const pb::MediaHop*>;
using HopSet = std::set<const pb::MediaHop*>;

// Lower values are more certain to give audio.
int get_decoding_rank(const pb::MediaHop& hop) {
  return 2 * hop.is_encrypted() + !hop.codec().starts_with("PCM");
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

// `hops` are the playable hops of one channel, in the order of the media path.
std::map<const pb::MediaHop*, RangeSet> assign_times(const Hops& hops, const HopSet& conversation_hops) {
  std::map<const pb::MediaHop*, HopSet> upstream_hops;
  for (const pb::MediaHop* hop : hops) upstream_hops[hop] = find_upstream_hops(hops, *hop);
  const auto is_preferred = [&](const pb::MediaHop* hop, const pb::MediaHop* other) {
    if (conversation_hops.contains(hop) != conversation_hops.contains(other))
      return conversation_hops.contains(hop);
    if (get_decoding_rank(*hop) != get_decoding_rank(*other))
      return get_decoding_rank(*hop) < get_decoding_rank(*other);
    // If the path returns to a node, each hop is upstream of the other.
    return upstream_hops[other].contains(hop) &&
           (!upstream_hops[hop].contains(other) || hop->range().start() < other->range().start());
  };
  std::map<const pb::MediaHop*, RangeSet> covered_times;
  for (const pb::MediaHop* hop : hops) {
    const RangeSet active_times = get_active_times(*hop);
    for (const pb::MediaHop* other : hops) {
      if (is_preferred(hop, other)) covered_times[other].add_ranges(active_times);
    }
  }
  std::map<const pb::MediaHop*, RangeSet> times;
  for (const pb::MediaHop* hop : hops) times[hop] = find_uncovered_times(*hop, covered_times[hop]);
  return times;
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

std::vector<SelectedHop> select_default_hops(const pb::Manifest& manifest) {
  const std::vector<size_t> channels = assign_channels(manifest);
  std::array<Hops, 2> hops_by_channel;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    if (is_playable(hop)) hops_by_channel.at(channels[index]).push_back(&hop);
  }
  std::map<const pb::MediaHop*, RangeSet> times;
  // A fork that lost can keep sending during the conversation.
  const faults::CallMedia call(manifest);
  const HopSet conversation_hops(call.hops.begin(), call.hops.end());
  for (const Hops& hops : hops_by_channel) times.merge(assign_times(hops, conversation_hops));
  std::vector<SelectedHop> selected;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    if (!times[&hop].is_empty()) selected.push_back({index, hop.has_sent(), times[&hop], channels[index]});
  }
  return selected;
}

}  // namespace

StatusOr<AudioSelection> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number) {
  AudioSelection selection;
  if (hop_number == 0) {
    selection = {select_default_hops(manifest), 2};
  } else if (const int index = hop_number - 1;
             index < manifest.media_path_size() && is_playable(manifest.media_path(index))) {
    const pb::MediaHop& hop = manifest.media_path(index);
    // A hop that lost everything can only be heard where it was sent.
    selection = {{{index, hop.has_sent() && hop.received().packet_count() == 0, RangeSet(kAllTimes)}}, 1};
  }
  if (selection.hops.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "the call has no hop{} with G.711, G.722, G.729 or Opus that is unencrypted or has its keys in SDP",
        hop_number == 0 ? "" : fmt::format(" {}", hop_number)));
  }
  for (const SelectedHop& hop : selection.hops)
    RETURN_IF_ERROR(create_audio_decoder(manifest.media_path(hop.index).codec()).status());
  return selection;
}

}  // namespace callcap
