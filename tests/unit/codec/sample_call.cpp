#include "unit/codec/sample_call.h"

#include <algorithm>

#include "base/internet_checksum.h"

namespace callcap {
namespace {

constexpr uint32_t kPayloadSize = 160;

Track make_rtp_track(uint8_t hop) {
  return {.key = 2u * hop,
          .interface = {hop == 1 ? "eth1" : "eth0", kLinkTypeRawIp},
          .direction = hop == 1 ? Direction::kEgress : Direction::kIngress,
          .header = {0x45, 0,    0,    0,   0, 0, 0x40, 0, 64, 17, 0, 0, 198, 18, 0, hop, 198, 18, 1, hop,
                     0x75, 0x30, 0x79, hop, 0, 0, 0,    0, 0,  0,  0, 0, 0,   0,  0, 0,   1,   2,  3, 4}};
}

void set_checksums(const Fragment& fragment, Track& track, size_t hop) {
  using namespace internet_checksum;
  PacketRecord& packet = track.packets.back();
  Bytes frame(get_frame_size(track, packet));
  write_frame(fragment, track, packet, frame.data());
  packet.ip_checksum = finish_ip_checksum(sum_words({frame.data(), 20}));
  const uint64_t pseudo_header_sum = sum_words({&frame[12], 8}) + 17 + frame.size() - 20;
  if (hop == 0)
    packet.udp_checksum = finish_udp_checksum(pseudo_header_sum + sum_words(ByteView(frame).subspan(20)));
  if (hop == 1) packet.udp_checksum = fold_sum(pseudo_header_sum);
}

Bytes make_payloads(SampleAudio audio, size_t size, std::mt19937& random) {
  if (audio == SampleAudio::kEncrypted) return make_random_bytes(size, random);
  if (audio == SampleAudio::kDigitalSilence) return Bytes(size, 0xff);
  return make_g711_samples(size, audio == SampleAudio::kALaw, random);
}

}  // namespace

Bytes make_random_bytes(size_t size, std::mt19937& random) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

Bytes make_g711_samples(size_t size, bool is_a_law, std::mt19937& random) {
  Bytes codes;
  for (int current = 0, previous = 0; codes.size() < size;) {
    const int noise = static_cast<int>(random() % 17) - 8;
    const bool is_talking = codes.size() / 1600 % 2 == 0;
    previous = std::exchange(current, is_talking ? (current * 120 - previous * 63) / 64 + 8 * noise : noise);
    const unsigned magnitude = std::min(std::abs(current) + (is_a_law ? 0 : 33), 8191);
    const unsigned segment = std::bit_width(magnitude >> 6);
    const unsigned code = segment << 4 | (magnitude >> std::max(segment + 1, is_a_law ? 2u : 1u) & 15);
    codes.push_back((current < 0 ? 0 : 0x80) | (code ^ (is_a_law ? 0x55 : 0x7f)));
  }
  return codes;
}

std::vector<Fragment> make_sample_call(SampleAudio audio, size_t packet_count) {
  std::mt19937 random(static_cast<uint32_t>(audio));
  const Bytes payloads = make_payloads(audio, packet_count * kPayloadSize, random);
  const LegId leg{random(), random()};
  std::vector<Fragment> fragments = {
      {leg, "relay1", 11, 360'000'000, {make_rtp_track(0), make_rtp_track(1)}, SharedBytes(payloads)},
      {leg, "gw1", 12, 360'000'000, {make_rtp_track(2)}, SharedBytes(payloads)}};
  for (uint32_t index = 0; index < packet_count; ++index) {
    PacketRecord packet{.time_offset = index * 19'999,
                        .payload_offset = index * kPayloadSize,
                        .payload_size = kPayloadSize,
                        .ip_id = static_cast<uint16_t>(65'500 + index)};
    store_be16(&packet.rtp_prefix[0], audio == SampleAudio::kALaw ? 0x8008 : 0x8000);
    store_be16(&packet.rtp_prefix[2], 65'520 + index);
    store_be32(&packet.rtp_prefix[4], 0xfffff000 + index * kPayloadSize);
    for (size_t hop = 0; hop < 3; ++hop) {
      packet.time_offset += random() % (hop == 0 ? 1024 : 64);
      if (hop == 2 && index % 100 == 9) continue;
      Track& track = fragments[hop / 2].tracks[hop % 2];
      track.packets.push_back(packet);
      set_checksums(fragments[hop / 2], track, hop);
    }
  }
  const std::string message =
      "BYE sip:b@198.18.0.2:5060 SIP/2.0\r\nMax-Forwards: 70\r\nContent-Length: 0\r\n\r\n";
  const Track signaling{
      .key = 1,
      .interface = {"eth0"},
      .is_signaling = true,
      .comment = "re-framed",
      .packets = {{.time_offset = 77, .payload_size = static_cast<uint32_t>(message.size()), .tie_rank = 1}}};
  fragments.push_back({leg, "proxy1", 13, 360'000'000, {signaling}, SharedBytes(message)});
  return fragments;
}

}  // namespace callcap
