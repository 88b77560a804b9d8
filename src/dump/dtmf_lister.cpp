#include "dump/dtmf_lister.h"

#include "findings/leg_graph.h"
#include "findings/media_path.h"
#include "protocol/key_hash.h"
#include "protocol/sip.h"
#include "protocol/text.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using namespace text;

constexpr size_t kMaxEventCopyCount = 100'000;
// A copy on another hop begins within this time of the original's end.
constexpr Duration kMaxForwardingDelay = 200 * kMillisecond;
// A gateway that queues digits plays the next one within this time of the previous one's end.
constexpr Duration kMaxQueuedDigitPause = 500 * kMillisecond;
constexpr size_t kMaxQueuedEventCount = 64;

// If their `clock_rate` is unknown, events have the RTP clock of their audio.
uint32_t get_ticks_per_millisecond(uint32_t clock_rate, std::string_view codec) {
  if (clock_rate >= 1000) return clock_rate / 1000;
  if (equals_ignoring_case(codec, "opus")) return 48;
  return equals_ignoring_case(codec, "AMR-WB") || equals_ignoring_case(codec, "EVS") ? 16 : 8;
}

// True if the host or node that receives `input` sends `output`.
bool is_adjacent(const pb::MediaHop& input, const pb::MediaHop& output) {
  return get_address(input.destination()) == get_address(output.source()) ||
         (output.has_sent() && input.received().node() == output.sent().node());
}

bool is_sent_by_caller(const pb::Manifest& manifest, const SipMessage& request) {
  const auto& legs = manifest.legs();
  const auto find_leg = [&](std::string_view caller_tag) {
    return std::find_if(legs.begin(), legs.end(), [&](const pb::ManifestLeg& leg) {
      return leg.state().from_tag() == caller_tag && leg.state().call_id() == request.call_id;
    });
  };
  if (const auto leg = find_leg(request.from_tag); leg != legs.end())
    return !LegGraph(manifest).is_reversed_leg(*leg);
  if (const auto leg = find_leg(request.to_tag); leg != legs.end())
    return LegGraph(manifest).is_reversed_leg(*leg);
  // A manifest escapes a Call-ID that is not UTF-8.
  return std::ranges::any_of(legs,
                             [&](const auto& leg) { return leg.state().from_tag() == request.from_tag; });
}

}  // namespace

DtmfLister::DtmfLister(const pb::Manifest& manifest)
    : manifest_(manifest),
      merger_(manifest, /*signaling_only=*/false, [this](const MergedPacket& packet) { add_packet(packet); }),
      context_(manifest, [this](Timestamp time, std::string_view text) { add_message(time, text); }),
      hop_finder_(manifest) {}

StatusOr<nlohmann::ordered_json> DtmfLister::finish_list() {
  RETURN_IF_ERROR(merger_.finish_merge());
  auto events = nlohmann::ordered_json::array();
  for (const Event& event : events_) {
    events.push_back({{"time", format_time(event.time)},
                      {"direction", event.direction},
                      {"digit", std::string(1, event.digit)},
                      {"duration_ms", event.duration_ms},
                      {"transport", event.transport}});
  }
  return nlohmann::ordered_json{{"events", events}, {"is_truncated", is_truncated_}};
}

void DtmfLister::add_packet(const MergedPacket& packet) {
  if (packet.track.is_signaling) return context_.add_signaling_packet(packet);
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view || !view->rtp_header) return;
  if (!context_.get_event_formats().may_have_events(parse_rtp_header(*view->rtp_header).payload_type)) return;
  const auto& hops = manifest_.media_path();
  const RtpStreamKey key = hop_finder_.find_hop_key(packet, *view);
  const auto hop = std::find_if(hops.begin(), hops.end(), [&](const pb::MediaHop& candidate) {
    return !candidate.is_recording() && get_hop_key(candidate) == key;
  });
  const std::optional<Bytes> rtp =
      hop == hops.end() ? std::nullopt : context_.read_rtp_packet(*view, hop->is_encrypted());
  if (!rtp) return;
  const auto channel_id = static_cast<uint64_t>(hop - hops.begin());
  EventFormats formats = context_.get_event_formats();
  const uint8_t payload_type = parse_rtp_header(*rtp).payload_type;
  formats.audio_types[payload_type] = !is_event_codec(hop->codec()) &&
                                      !equals_ignoring_case(hop->codec(), "red") &&
                                      context_.has_payload_type(payload_type, make_lower_case(hop->codec()));
  for (const DecodedDigit& digit : rtp_decoders_[channel_id].decode_packet(packet.time, *rtp, formats)) {
    const uint32_t ticks_per_millisecond =
        get_ticks_per_millisecond(context_.get_event_clock_rate(digit.payload_type), hop->codec());
    add_event({packet.time, hop->direction(), "rtp", digit.digit, digit.duration / ticks_per_millisecond,
               channel_id},
              digit.id);
  }
}

void DtmfLister::add_message(Timestamp time, std::string_view text) {
  const std::optional<SipMessage> message = parse_sip_message(text);
  if (!message) return;
  const uint64_t channel_id = hash_values(0, message->call_id, message->from_tag);
  for (const DecodedDigit& digit : info_decoders_[channel_id].decode_message(time, *message)) {
    add_event({time, is_sent_by_caller(manifest_, *message) ? kCallerToCallee : kCalleeToCaller, "sip_info",
               digit.digit, digit.duration, channel_id},
              digit.id);
  }
}

void DtmfLister::add_event(const Event& event, uint64_t event_id) {
  is_truncated_ = event_indexes_.size() == kMaxEventCopyCount;
  if (is_truncated_) return;
  const auto [entry, is_new] = event_indexes_.try_emplace({event.channel, event_id}, events_.size());
  Channel& channel = channels_[event.channel];
  if (is_new) {
    entry->second = find_original(event, channel);
    channel.next_index = std::max(channel.next_index, entry->second + 1);
    channel.copy_end = 0;
    channel.indexes.insert(entry->second);
    if (entry->second == events_.size()) events_.push_back(event);
    channel.input_channels.insert(events_[entry->second].channel);
  }
  Event& original = events_[entry->second];
  if (original.channel == event.channel) {
    original.duration_ms = std::max(original.duration_ms, event.duration_ms);
  } else {
    channel.copy_end = event.time + (event.transport == "rtp" ? 0 : event.duration_ms * kMillisecond);
  }
}

size_t DtmfLister::find_original(const Event& event, const Channel& channel) {
  const bool may_be_queued = event.time < channel.copy_end + kMaxQueuedDigitPause;
  const size_t first_index = events_.size() - std::min(events_.size(), kMaxQueuedEventCount);
  for (size_t index = std::max(first_index, channel.next_index); index < events_.size(); ++index) {
    const Event& original = events_[index];
    if (original.direction == event.direction && original.digit == event.digit &&
        (may_be_queued ||
         event.time < original.time + original.duration_ms * kMillisecond + kMaxForwardingDelay))
      return index;
  }
  return find_late_original(event, channel);
}

size_t DtmfLister::find_late_original(const Event& event, const Channel& channel) {
  constexpr Duration kMaxRelayDelay = 10 * kSecond;
  std::set<uint64_t> inputs = channel.input_channels;
  for (int index = 0; event.transport == "rtp" && index < manifest_.media_path_size(); ++index) {
    if (is_adjacent(manifest_.media_path(index), manifest_.media_path(static_cast<int>(event.channel))))
      inputs.insert(index);
  }
  for (size_t index = events_.size() - std::min(events_.size(), kMaxQueuedEventCount); index < events_.size();
       ++index) {
    const Event& original = events_[index];
    if (original.direction == event.direction && original.digit == event.digit &&
        event.time < original.time + kMaxRelayDelay && !channel.indexes.contains(index) &&
        std::ranges::any_of(inputs, [&](uint64_t input) { return channels_[input].indexes.contains(index); }))
      return index;
  }
  return events_.size();
}

}  // namespace callcap
