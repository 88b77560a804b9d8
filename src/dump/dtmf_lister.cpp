#include "dump/dtmf_lister.h"

#include <ranges>

#include "findings/leg_graph.h"
#include "findings/media_path.h"
#include "protocol/dtmf.h"
#include "protocol/key_hash.h"
#include "protocol/sip.h"
#include "protocol/text.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using namespace text;

constexpr uint8_t kEndBit = 0x80;
constexpr size_t kMaxEventCopyCount = 100'000;
// A copy on another hop begins within this time of the original's end.
constexpr Duration kMaxForwardingDelay = 200 * kMillisecond;
// A gateway that queues digits plays the next one within this time of the previous one's end.
constexpr Duration kMaxQueuedDigitPause = 500 * kMillisecond;
constexpr size_t kMaxQueuedEventCount = 64;
// After these, a sender repeats its request with a new CSeq.
constexpr std::array kRetryStatuses = {401, 407, 408, 491, 500, 503, 504};

// If their `clock_rate` is unknown, events have the RTP clock of their audio.
uint32_t get_ticks_per_millisecond(uint32_t clock_rate, std::string_view codec) {
  if (clock_rate >= 1000) return clock_rate / 1000;
  if (equals_ignoring_case(codec, "opus")) return 48;
  return equals_ignoring_case(codec, "AMR-WB") || equals_ignoring_case(codec, "EVS") ? 16 : 8;
}

// Returns the header and payload of each block of a redundant payload (RFC 2198), or none if it is malformed.
std::vector<std::pair<RtpHeader, ByteView>> list_redundant_blocks(const RtpHeader& header, ByteView payload) {
  constexpr size_t kBlockHeaderSize = 4;
  constexpr uint8_t kFollowsBit = 0x80;
  size_t header_size = 0;
  while (header_size < payload.size() && (payload[header_size] & kFollowsBit) != 0)
    header_size += kBlockHeaderSize;
  if (header_size >= payload.size()) return {};
  std::vector<std::pair<RtpHeader, ByteView>> blocks;
  ByteView data = payload.subspan(header_size + 1);
  for (size_t offset = 0; offset <= header_size; offset += kBlockHeaderSize) {
    RtpHeader block_header = header;
    block_header.payload_type = payload[offset] & ~kFollowsBit;
    size_t size = data.size();
    if (offset < header_size) {
      const uint32_t word = load_be32(&payload[offset]);
      block_header.timestamp -= word >> 10 & 0x3fff;
      block_header.has_marker = false;
      size = word & 0x3ff;
      if (size > data.size()) return {};
    }
    blocks.emplace_back(block_header, data.first(size));
    data = data.subspan(size);
  }
  return blocks;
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
  const RtpHeader header = parse_rtp_header(*view->rtp_header);
  const bool is_redundant = context_.has_payload_type(header.payload_type, "red");
  if (!is_redundant && !context_.has_payload_type(header.payload_type, "telephone-event")) return;
  const auto& hops = manifest_.media_path();
  const RtpStreamKey key = hop_finder_.find_hop_key(packet, *view);
  const auto hop = std::find_if(hops.begin(), hops.end(), [&](const pb::MediaHop& candidate) {
    return !candidate.is_recording() && get_hop_key(candidate) == key;
  });
  const std::optional<Bytes> rtp =
      hop == hops.end() ? std::nullopt : context_.read_rtp_packet(*view, hop->is_encrypted());
  if (!rtp) return;
  const ByteView payload = get_rtp_payload(*rtp);
  const auto channel_id = static_cast<uint64_t>(hop - hops.begin());
  // Legs can give one payload type to different formats.
  const bool may_be_audio = !is_event_codec(hop->codec()) && !equals_ignoring_case(hop->codec(), "red") &&
                            context_.has_payload_type(header.payload_type, make_lower_case(hop->codec()));
  if (payload.size() == kDtmfEventSize || (!is_redundant && !may_be_audio))
    return add_rtp_events(packet.time, *hop, channel_id, header, payload);
  if (may_be_audio) return;
  for (const auto& [block_header, block] : list_redundant_blocks(header, payload))
    add_rtp_events(packet.time, *hop, channel_id, block_header, block);
}

// A payload can have consecutive events (RFC 4733, 2.5.1.5), and some senders append zeros.
void DtmfLister::add_rtp_events(Timestamp time, const pb::MediaHop& hop, uint64_t channel_id,
                                RtpHeader header, ByteView payload) {
  if (!context_.has_payload_type(header.payload_type, "telephone-event")) return;
  while (payload.size() > kDtmfEventSize && payload.back() == 0 &&
         (payload.size() % kDtmfEventSize != 0 || load_be32(payload.last(kDtmfEventSize).data()) == 0))
    payload = payload.first(payload.size() - (payload.size() % kDtmfEventSize != 0 ? 1 : kDtmfEventSize));
  if (payload.size() % kDtmfEventSize != 0) return;
  for (size_t offset = kDtmfEventSize; offset < payload.size(); offset += kDtmfEventSize) {
    if ((payload[offset - kDtmfEventSize + 1] & kEndBit) == 0) return;
  }
  const uint32_t ticks_per_millisecond =
      get_ticks_per_millisecond(context_.get_event_clock_rate(header.payload_type), hop.codec());
  for (; !payload.empty(); payload = payload.subspan(kDtmfEventSize)) {
    const uint16_t duration = load_be16(&payload[2]);
    if (payload[0] < kDtmfDigits.size()) {
      const EventStart start = find_event_start(channel_id, header, payload);
      RtpHeader first_header = header;
      first_header.timestamp = start.timestamp;
      add_event({time, hop.direction(), "rtp", kDtmfDigits[payload[0]],
                 (start.earlier_duration + duration) / ticks_per_millisecond, channel_id},
                uint64_t{find_event_timestamp(channel_id, first_header, payload)} << 8 | payload[0]);
    }
    header.timestamp += duration;
  }
}

// An event that has not ended continues with a new timestamp in its next segment (RFC 4733, 2.5.1.3). Some
// senders also advance the timestamp in each packet.
DtmfLister::EventStart DtmfLister::find_event_start(uint64_t channel_id, const RtpHeader& header,
                                                    ByteView payload) {
  // The last packets of a segment can be lost.
  constexpr uint16_t kMinSegmentDuration = 0xe000;
  const uint8_t code = payload[0];
  const uint16_t duration = load_be16(&payload[2]);
  if (event_starts_.size() == kMaxEventCopyCount) event_starts_.clear();
  const auto [entry, is_new] =
      event_starts_.try_emplace({channel_id, header.timestamp, code}, EventStart{header.timestamp});
  const auto open = open_events_.find(channel_id);
  if (open != open_events_.end()) {
    const OpenEvent& previous = open->second;
    const uint32_t offset = header.timestamp - previous.timestamp;
    if (!is_new && offset != 0) return entry->second;
    const auto start = event_starts_.find({channel_id, previous.timestamp, code});
    if (is_new && !header.has_marker && previous.code == code && start != event_starts_.end()) {
      if (previous.duration >= kMinSegmentDuration && duration < previous.duration &&
          offset <= UINT16_MAX + 1) {
        entry->second = {start->second.timestamp, start->second.earlier_duration + offset};
      } else if (duration >= previous.duration && offset <= duration) {
        entry->second = start->second;
      }
    }
  } else if (!is_new) {
    return entry->second;
  }
  if ((payload[1] & kEndBit) != 0) {
    open_events_.erase(channel_id);
  } else {
    open_events_[channel_id] = {code, header.timestamp, duration};
  }
  return entry->second;
}

// A transcoder can advance the timestamp of each repeated end packet. No event starts during the previous
// one.
uint32_t DtmfLister::find_event_timestamp(uint64_t channel_id, const RtpHeader& header, ByteView payload) {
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
  if (std::ranges::count(kRetryStatuses, message->status) != 0)
    return add_refusal(channel_id, message->sequence_number);
  if (!message->is_request()) return;
  Event event{.time = time, .transport = "sip_info", .channel = channel_id};
  const std::string digits = parse_info_body(*message, event.duration_ms);
  if (digits.empty()) return;
  event.direction = is_sent_by_caller(manifest_, *message) ? kCallerToCallee : kCalleeToCaller;
  for (uint64_t index = 0; index < digits.size(); ++index) {
    event.digit = digits[index];
    add_event(event, uint64_t{message->sequence_number} * kMaxQueuedEventCount + index);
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

void DtmfLister::add_refusal(uint64_t channel_id, uint64_t sequence_number) {
  for (uint64_t event_id = sequence_number * kMaxQueuedEventCount;
       event_id / kMaxQueuedEventCount == sequence_number; ++event_id) {
    const auto entry = event_indexes_.find({channel_id, event_id});
    if (entry == event_indexes_.end()) return;
    Channel& channel = channels_[channel_id];
    if (!channel.repeated_ids.contains(event_id)) channel.refused_indexes[event_id] = entry->second;
  }
}

size_t DtmfLister::find_original(const Event& event, Channel& channel) {
  for (const auto [event_id, index] : channel.refused_indexes | std::views::take(kMaxQueuedEventCount)) {
    if (events_[index].digit != event.digit) continue;
    channel.repeated_ids.insert(event_id);
    channel.refused_indexes.erase(event_id);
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
