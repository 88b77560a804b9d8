#include "corpus.h"

#include <netinet/in.h>

#include <map>
#include <unordered_map>

#include "../benchmark_size.h"
#include "codec/packet_matcher.h"
#include "codec/srtp_key_cache.h"
#include "fragment/header_layout.h"
#include "traffic/files.h"
#include "traffic/observation_stream.h"

namespace callcap {
namespace {

constexpr size_t kIpOffset = 14;

// Returns zero if `frame` is not RTP.
size_t get_rtp_header_size(ByteView frame) {
  using namespace header_layout;
  const bool is_ipv4 = frame[kIpOffset] == 0x45;
  const size_t size = kIpOffset + (is_ipv4 ? kIpv4Size : kIpv6Size) + kUdpAndRtpSize;
  const bool is_rtp = frame.size() >= size && frame[kIpOffset + (is_ipv4 ? 9 : 6)] == IPPROTO_UDP &&
                      frame[size - 12] == 0x80 && (frame[size - 11] & 0x60) != 0x40;
  return is_rtp ? size : 0;
}

class CorpusFragmentBuilder {
 public:
  void add_frame(const traffic::Tap& tap, const std::string& interface_name, uint32_t time_offset,
                 ByteView frame) {
    const ByteView header = frame.first(get_rtp_header_size(frame));
    const ByteView payload = frame.subspan(header.size());
    const auto [stored, is_new] = payload_offsets_.try_emplace(hash_bytes(payload), payloads_.size());
    if (is_new) payloads_.insert(payloads_.end(), payload.begin(), payload.end());
    PacketRecord record{time_offset, stored->second, static_cast<uint32_t>(payload.size())};
    uint64_t ports_and_ssrc = 0;
    if (!header.empty()) {
      const uint8_t* udp = header.last(header_layout::kUdpAndRtpSize).data();
      if (frame[kIpOffset] == 0x45) {
        record.ip_id = load_be16(&frame[kIpOffset + 4]);
        record.ip_checksum = load_be16(&frame[kIpOffset + 10]);
      }
      record.udp_checksum = load_be16(udp + 6);
      record.rtp_prefix = load_unaligned<decltype(record.rtp_prefix)>(udp + 8);
      ports_and_ssrc = uint64_t{load_be32(udp)} << 32 | load_be32(udp + 16);
    }
    Track& track = tracks_[{tap.point_index, tap.direction, ports_and_ssrc}];
    if (track.packets.empty()) {
      constexpr uint32_t kBusyRelayKeyCount = 32000;
      track = {.key = static_cast<uint32_t>(hash_bytes(frame, time_offset) % kBusyRelayKeyCount),
               .interface = {interface_name},
               .direction = static_cast<Direction>(tap.direction),
               .header = {header.begin(), header.end()},
               .ip_offset = kIpOffset,
               .is_signaling = header.empty()};
    }
    track.packets.push_back(record);
  }

  Fragment finish_fragment(Fragment fragment) {
    for (auto& [key, track] : tracks_) fragment.tracks.push_back(std::move(track));
    fragment.payloads = SharedBytes(std::move(payloads_));
    return fragment;
  }

 private:
  std::map<std::tuple<int, traffic::PacketDirection, uint64_t>, Track> tracks_;
  std::unordered_map<uint64_t, uint32_t> payload_offsets_;
  Bytes payloads_;
};

void collect_srtp_keys(Corpus& corpus) {
  SrtpKeyCache cache;
  for (const std::vector<Fragment>& group : corpus.groups)
    corpus.srtp_keys.push_back(cache.collect_keys(group[0].leg.call_id_hash, group));
}

}  // namespace

Corpus generate_corpus(std::string_view scenario_json) {
  traffic::Scenario scenario = traffic::parse_scenario(scenario_json);
  scenario.concurrent_calls = reduce_size(scenario.concurrent_calls);
  const traffic::TrafficModel model(scenario);
  const traffic::Topology& topology = model.get_topology();
  Corpus corpus;
  std::map<std::pair<int64_t, traffic::CallIndex>, std::map<int, CorpusFragmentBuilder>> builders;
  for (traffic::ObservationStream stream(model); stream.get_next_time() != traffic::kNever;) {
    const traffic::GeneratedObservation observation = stream.take_observation();
    const traffic::CapturePoint& point = topology.get_points()[observation.tap.point_index];
    const Timestamp time = model.get_scenario().start_unix_time + observation.time;
    builders[{get_slice(time), observation.call_index}][point.node_index].add_frame(
        observation.tap, point.interface_name, time % kSliceDuration, as_bytes(observation.frame));
    corpus.wire_size += observation.frame.size();
    ++corpus.observation_count;
  }
  for (auto& [key, node_builders] : builders) {
    const auto [slice, call_index] = key;
    std::vector<Fragment>& group = corpus.groups.emplace_back();
    for (auto& [node_index, builder] : node_builders) {
      const std::string& node = topology.get_nodes()[node_index].name;
      group.push_back(builder.finish_fragment(
          {{hash_integer(call_index), hash_integer(call_index, 1)}, node, hash_text(node), slice}));
    }
  }
  collect_srtp_keys(corpus);
  return corpus;
}

Corpus load_recording(const std::string& path) {
  constexpr size_t kSourceHostOffset = kIpOffset + 15;
  constexpr char kRelayHost = 2;
  const std::vector<traffic::RecordedFrame> frames = traffic::read_pcap_file(path);
  Corpus corpus{.observation_count = frames.size()};
  std::map<int64_t, CorpusFragmentBuilder> builders;
  for (const auto& [capture_time, frame] : frames) {
    using enum traffic::PacketDirection;
    const Timestamp time = capture_time - frames[0].time + kSecond;
    builders[get_slice(time)].add_frame({0, frame[kSourceHostOffset] == kRelayHost ? kEgress : kIngress},
                                        "lo", time % kSliceDuration, as_bytes(frame));
    corpus.wire_size += frame.size();
  }
  for (auto& [slice, builder] : builders)
    corpus.groups.push_back({builder.finish_fragment({.node = "relay", .slice = slice})});
  collect_srtp_keys(corpus);
  return corpus;
}

std::array<Bytes, codec::kSectionCount> extract_sections(std::span<const Fragment> fragments) {
  const codec::BlockMatches matches = codec::match_packets(fragments);
  std::array<Bytes, codec::kSectionCount> sections;
  for (const codec::DistinctPayload& payload : matches.payloads) {
    Bytes& section = sections[static_cast<size_t>(payload.section)];
    section.insert(section.end(), payload.bytes.begin(), payload.bytes.end());
  }
  return sections;
}

}  // namespace callcap
