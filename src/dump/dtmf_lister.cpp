#include "dump/dtmf_lister.h"

#include <ranges>

#include "findings/leg_graph.h"
#include "findings/media_path.h"
#include "protocol/key_hash.h"
#include "protocol/sip.h"
#include "protocol/text.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using namespace text;

constexpr std::string_view kDigits = "0123456789*#ABCD";  // By event code.
constexpr size_t kMaxEventCopyCount = 100'000;
// A copy on another hop begins within this time of the original's end.
constexpr Duration kMaxForwardingDelay = 200 * kMillisecond;
// A gateway that queues digits plays the next one within this time of the previous one's end.
constexpr Duration kMaxQueuedDigitPause = 500 * kMillisecond;

// If their `clock_rate` is unknown, events have the RTP clock of their audio.
uint32_t get_ticks_per_millisecond(uint32_t clock_rate, std::string_view codec) {
  if (clock_rate >= 1000) return clock_rate / 1000;
  if (equals_ignoring_case(codec, "opus")) return 48;
  return equals_ignoring_case(codec, "AMR-WB") || equals_ignoring_case(codec, "EVS") ? 16 : 8;
}

// `value` is a digit or an event code. Returns 0 if it is neither.
char parse_signal(std::string_view value) {
  const std::optional<size_t> code = parse_number<size_t>(value);
  for (size_t index = 0; index < kDigits.size(); ++index) {
    if (code == index || equals_ignoring_case(value, kDigits.substr(index, 1))) return kDigits[index];
  }
  return 0;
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
      context_([this](Timestamp time, std::string_view text) { add_message(time, text); }),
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
  constexpr size_t kEventSize = 4;
  if (packet.track.is_signaling) return context_.add_signaling_packet(packet);
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view || !view->rtp_header) return;
  const RtpHeader header = parse_rtp_header(*view->rtp_header);
  if (!context_.has_payload_type(header.payload_type, "telephone-event")) return;
  const auto& hops = manifest_.media_path();
  const RtpStreamKey key = hop_finder_.find_hop_key(packet, *view);
  const auto hop = std::find_if(hops.begin(), hops.end(), [&](const pb::MediaHop& candidate) {
    return !candidate.is_recording() && get_hop_key(candidate) == key;
  });
  const std::optional<Bytes> rtp =
      hop == hops.end() ? std::nullopt : context_.read_rtp_packet(*view, hop->is_encrypted());
  const ByteView payload = rtp ? get_rtp_payload(*rtp) : ByteView();
  if (payload.size() != kEventSize || payload[0] >= kDigits.size()) return;
  const auto channel_id = static_cast<uint64_t>(hop - hops.begin());
  add_event({packet.time, hop->direction(), "rtp", kDigits[payload[0]],
             load_be16(&payload[2]) /
                 get_ticks_per_millisecond(context_.get_event_clock_rate(header.payload_type), hop->codec()),
             channel_id},
            uint64_t{find_event_timestamp(channel_id, header, payload)} << 8 | payload[0]);
}

// A transcoder can advance the timestamp of each repeated end packet. No event starts during the previous
// one.
uint32_t DtmfLister::find_event_timestamp(uint64_t channel_id, const RtpHeader& header, ByteView payload) {
  constexpr uint8_t kEndBit = 0x80;
  EventEnd& end = event_ends_[channel_id];
  const uint32_t offset = header.timestamp - end.first_timestamp;
  if ((payload[1] & kEndBit) == 0) {
    if (static_cast<int32_t>(offset) > 0) end = {};  // The next event has started.
    return header.timestamp;
  }
  const uint32_t last_offset = end.last_timestamp - end.first_timestamp;
  if (load_be32(payload.data()) != end.payload || offset > last_offset + load_be16(&payload[2]) ||
      header.has_marker) {
    end = {load_be32(payload.data()), header.timestamp, header.timestamp};
  } else if (offset > last_offset) {
    end.last_timestamp = header.timestamp;
  }
  return end.first_timestamp;
}

void DtmfLister::add_message(Timestamp time, std::string_view text) {
  const std::optional<SipMessage> message = parse_sip_message(text);
  if (!message) return;
  const uint64_t channel_id = hash_values(0, message->call_id, message->from_tag);
  if (message->status == 401 || message->status == 407)
    return add_challenge(channel_id, message->sequence_number);
  if (!message->is_request() || !starts_with_ignoring_case(message->content_type, "application/dtmf")) return;
  const bool is_from_caller = is_sent_by_caller(manifest_, *message);
  Event event{time,       is_from_caller ? kCallerToCallee : kCalleeToCaller,
              "sip_info", parse_signal(trim_space(message->body)),
              0,          channel_id};
  for (std::string_view body = message->body; !body.empty();) {
    std::string_view value = take_line(body);
    const std::string_view name = trim_space(take_until(value, '='));
    if (equals_ignoring_case(name, "signal")) event.digit = parse_signal(trim_space(value));
    if (equals_ignoring_case(name, "duration"))
      event.duration_ms = parse_number<uint16_t>(trim_space(value)).value_or(0);
  }
  if (event.digit != 0) add_event(event, message->sequence_number);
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
    if (entry->second == events_.size()) events_.push_back(event);
  }
  Event& original = events_[entry->second];
  if (original.channel == event.channel) {
    original.duration_ms = std::max(original.duration_ms, event.duration_ms);
  } else {
    channel.copy_end = event.time + (event.transport == "rtp" ? 0 : event.duration_ms * kMillisecond);
  }
}

void DtmfLister::add_challenge(uint64_t channel_id, uint64_t event_id) {
  const auto entry = event_indexes_.find({channel_id, event_id});
  if (entry == event_indexes_.end()) return;
  Channel& channel = channels_[channel_id];
  if (!channel.repeated_ids.contains(event_id)) channel.challenged_indexes[event_id] = entry->second;
}

size_t DtmfLister::find_original(const Event& event, Channel& channel) {
  constexpr size_t kMaxQueuedEventCount = 64;
  for (const auto [event_id, index] : channel.challenged_indexes | std::views::take(kMaxQueuedEventCount)) {
    if (events_[index].digit != event.digit) continue;
    channel.repeated_ids.insert(event_id);
    channel.challenged_indexes.erase(event_id);
    return index;
  }
  const bool may_be_queued = event.time < channel.copy_end + kMaxQueuedDigitPause;
  const size_t first_index = events_.size() - std::min(events_.size(), kMaxQueuedEventCount);
  for (size_t index = std::max(first_index, channel.next_index); index < events_.size(); ++index) {
    const Event& original = events_[index];
    if (original.direction == event.direction && original.digit == event.digit &&
        (may_be_queued ||
         event.time < original.time + original.duration_ms * kMillisecond + kMaxForwardingDelay))
      return index;
  }
  return events_.size();
}

}  // namespace callcap
