#pragma once

#include <map>

#include "dump/dump_writer.h"
#include "records/conversions.h"

// Builds calls packet by packet and reads dumps back, independently of the product's parsers.
namespace callcap::test {

inline constexpr Timestamp kCallStart = get_slice_start(360'000'000);

// An Ethernet frame from 198.18.0.<source> to 198.18.0.<destination>. Each port is 5000 plus the host number.
inline Bytes make_udp_frame(uint8_t source, uint8_t destination, std::string_view payload) {
  Bytes frame = {2, 0, 0, 0, 0, destination, 2, 0, 0, 0, 0, source, 8, 0};
  frame.insert(frame.end(),
               {0x45, 0, 0, 0, 0, 0, 0, 0, 64, 17, 0, 0, 198, 18, 0, source, 198, 18, 0, destination});
  frame.resize(42);
  store_be16(&frame[16], 28 + payload.size());
  store_be16(&frame[34], 5000 + source);
  store_be16(&frame[36], 5000 + destination);
  store_be16(&frame[38], 8 + payload.size());
  frame.insert(frame.end(), payload.begin(), payload.end());
  return frame;
}

// 20 ms of PCMU in which every sample is `code`.
inline std::string make_rtp_payload(uint32_t ssrc, uint32_t index, uint8_t code = 0xff) {
  Bytes payload(172, code);
  store_be16(&payload[0], 0x8000);
  store_be16(&payload[2], index);
  store_be32(&payload[4], index * 160);
  store_be32(&payload[8], ssrc);
  return std::string(as_text(payload));
}

// Host n is the node "node<n>".
class TestCall {
 public:
  explicit TestCall(const std::string& id = "call1", const std::string& call_id = "a@example.com") {
    manifest.set_id(id);
    manifest.set_state(pb::Manifest::SEALED);
    manifest.set_revision("r1");
    manifest.set_start(kCallStart);
    manifest.add_legs()->mutable_state()->set_call_id(call_id);
  }

  // `offset` is the true time since the start of the call.
  void observe_frame(uint8_t host, Direction direction, Duration offset, const Bytes& frame,
                     const CaptureInterface& interface = {"eth0"}) {
    constexpr size_t kRtpHeaderEnd = 54;
    const Timestamp time = kCallStart + offset + clock_errors[host];
    auto& [fragment, payloads, packet_count] = fragments_[{get_slice(time), host}];
    const bool is_rtp = frame.size() > kRtpHeaderEnd && frame[42] == 0x80;
    Track track{.interface = interface, .direction = direction, .is_signaling = !is_rtp};
    PacketRecord record{.time_offset = static_cast<uint32_t>(time % kSliceDuration),
                        .payload_offset = static_cast<uint32_t>(payloads.size()),
                        .tie_rank = packet_count++};
    if (is_rtp && host != verbatim_host) {
      track.header.assign(frame.begin(), frame.begin() + kRtpHeaderEnd);
      track.ip_offset = 14;
      std::swap_ranges(record.rtp_prefix.begin(), record.rtp_prefix.end(), &track.header[42]);
    }
    record.payload_size = frame.size() - track.header.size();
    payloads.insert(payloads.end(), frame.end() - record.payload_size, frame.end());
    find_or_add_track(fragment, std::move(track)).packets.push_back(record);
  }

  void send_packet(uint8_t source, uint8_t destination, Duration offset, std::string_view payload,
                   Duration delay = 200) {
    const Bytes frame = make_udp_frame(source, destination, payload);
    observe_frame(source, Direction::kEgress, offset, frame);
    observe_frame(destination, Direction::kIngress, offset + delay, frame);
  }

  // Both directions between hosts 1 and 3, through host 2.
  void send_relayed_audio(Duration duration) {
    for (uint32_t index = 0; index * 20 * kMillisecond < duration; ++index) {
      for (const uint8_t source : {1, 3}) {
        const Duration offset = (index * 20 + source) * kMillisecond;
        send_packet(source, 2, offset, make_rtp_payload(source, index, source));
        send_packet(2, 4 - source, offset + 300, make_rtp_payload(source, index, source));
      }
    }
  }

  void add_gap(const std::string& node, Duration start_offset, Duration end_offset) {
    pb::ManifestGap& gap = *manifest.add_gaps();
    gap.set_node(node);
    gap.set_reason("node_down");
    *gap.mutable_range() = to_proto(TimeRange{kCallStart + start_offset, kCallStart + end_offset});
  }

  // Lists all fragments in the manifest, and returns them by slice.
  std::map<int64_t, std::vector<Fragment>> finish_fragments() {
    std::map<int64_t, std::vector<Fragment>> slices;
    manifest.clear_fragments();
    for (const auto& [key, pending] : fragments_) {
      Fragment& fragment = slices[key.first].emplace_back(pending.fragment);
      fragment.slice = key.first;
      fragment.node = "node" + std::to_string(key.second);
      fragment.payloads = SharedBytes(pending.payloads);
      pb::Record& record = *manifest.add_fragments() = make_record(fragment.leg, fragment.node, kCallStart);
      record.mutable_fragment()->set_slice(fragment.slice);
      for (const Track& track : fragment.tracks) {
        record.mutable_fragment()->add_track_keys(track.key);
        record.mutable_fragment()->add_track_packet_counts(track.packets.size());
      }
    }
    return slices;
  }

  StatusOr<std::string> write_slices(std::map<int64_t, std::vector<Fragment>> slices,
                                     DumpOptions options = {}) const {
    std::string dump;
    DumpWriter writer(manifest, options, [&](ByteView bytes) {
      dump += as_text(bytes);
      return absl::OkStatus();
    });
    for (auto& [slice, fragments] : slices) RETURN_IF_ERROR(writer.add_slice(std::move(fragments)));
    RETURN_IF_ERROR(writer.finish_dump());
    return dump;
  }

  std::string write_dump(DumpOptions options = {}) {
    return write_slices(finish_fragments(), options).value();
  }

  pb::Manifest manifest;
  std::map<uint8_t, Duration> clock_errors;
  uint8_t verbatim_host = 0;  // Stores its RTP in verbatim tracks.

 private:
  struct PendingFragment {
    Fragment fragment;
    Bytes payloads;
    uint16_t packet_count = 0;
  };

  static Track& find_or_add_track(Fragment& fragment, Track track) {
    for (Track& existing : fragment.tracks) {
      if (std::tie(existing.interface, existing.direction, existing.header, existing.is_signaling) ==
          std::tie(track.interface, track.direction, track.header, track.is_signaling)) {
        return existing;
      }
    }
    track.key = 2 * fragment.tracks.size() + track.is_signaling;
    return fragment.tracks.emplace_back(std::move(track));
  }

  std::map<std::pair<int64_t, uint8_t>, PendingFragment> fragments_;
};

struct DumpedPacket {
  std::string interface;
  Direction direction = Direction::kUnknown;
  Timestamp time = 0;
  std::string frame;
  std::string comments;
};

struct ParsedDump {
  std::string section_comment;
  std::vector<std::string> interfaces;
  std::vector<DumpedPacket> packets;
};

inline uint32_t read_word(std::string_view bytes, size_t offset) {
  CALLCAP_CHECK(offset + 4 <= bytes.size());
  return load_unaligned<uint32_t>(&as_bytes(bytes)[offset]);
}

// Concatenates the values of all options with `code`.
inline std::string read_option(std::string_view options, uint16_t code) {
  std::string value;
  while (const uint32_t header = read_word(options, 0)) {
    if ((header & 0xffff) == code) value += options.substr(4, header >> 16);
    options = options.substr(4 + round_up(header >> 16, 4));
  }
  return value;
}

inline ParsedDump parse_pcapng(std::string_view file) {
  ParsedDump dump;
  while (!file.empty()) {
    const std::string_view block = file.substr(0, read_word(file, 4));
    CALLCAP_CHECK(block.size() % 4 == 0 && read_word(block, block.size() - 4) == block.size());
    file.remove_prefix(block.size());
    if (read_word(block, 0) == 0x0a0d0d0a) dump.section_comment = read_option(block.substr(24), 1);
    if (read_word(block, 0) == 1) dump.interfaces.push_back(read_option(block.substr(16), 2));
    if (read_word(block, 0) != 6) continue;
    const std::string_view options = block.substr(28 + round_up(read_word(block, 20), 4));
    dump.packets.push_back({dump.interfaces.at(read_word(block, 8)),
                            static_cast<Direction>(read_option(options, 2)[0]),
                            Timestamp{read_word(block, 12)} << 32 | read_word(block, 16),
                            std::string(block.substr(28, read_word(block, 20))), read_option(options, 1)});
  }
  return dump;
}

// Omits the packets that repeat the content of a HEP packet.
inline std::vector<DumpedPacket> list_observations(ParsedDump dump) {
  std::erase_if(dump.packets,
                [](const DumpedPacket& packet) { return packet.interface.ends_with("/derived-hep"); });
  return std::move(dump.packets);
}

}  // namespace callcap::test
