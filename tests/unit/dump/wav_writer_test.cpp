#include "dump/wav_writer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <opus/opus.h>

#include <complex>
#include <numbers>

#include "base/address.h"
#include "findings/findings.h"
#include "traffic/speech_codecs.h"
#include "traffic/srtp_sender.h"
#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

class WavWriterTest : public testing::Test {
 protected:
  static std::string make_endpoint(uint8_t host, uint16_t port) {
    return encode_endpoint({IpAddress::from_ipv4(std::array<uint8_t, 4>{198, 18, 0, host}.data()), port});
  }

  // Only the destination observes the hop.
  pb::MediaHop& add_hop(uint8_t source, uint8_t destination, const char* direction, Duration start = 0,
                        Duration end = 12 * kSecond) {
    pb::MediaHop& hop = *call.manifest.add_media_path();
    hop.set_direction(direction);
    hop.set_codec("PCMU");
    hop.set_ssrc(source);
    hop.set_source(make_endpoint(source, 5000 + source));
    hop.set_destination(make_endpoint(destination, 5000 + destination));
    hop.mutable_received()->set_node("node" + std::to_string(destination));
    hop.mutable_received()->set_packet_count(1);
    *hop.mutable_range() = to_proto(TimeRange{kCallStart + start, kCallStart + end});
    *hop.mutable_received()->add_ranges() = hop.range();
    return hop;
  }

  // Adds a hop of the callee's audio that both ends observe, with one packet per 20 ms of [start, end).
  pb::MediaHop& send_stream(uint8_t source, uint8_t destination, uint32_t ssrc, uint8_t code, Duration start,
                            Duration end, Duration loss_start = kHour) {
    pb::MediaHop& hop = add_hop(source, destination, "callee_to_caller", start, end);
    hop.set_ssrc(ssrc);
    *hop.mutable_sent() = hop.received();
    hop.mutable_sent()->set_node("node" + std::to_string(source));
    for (Duration time = start; time < end; time += 20 * kMillisecond) {
      const Bytes frame =
          make_udp_frame(source, destination, make_rtp_payload(ssrc, time / (20 * kMillisecond), code));
      call.observe_frame(source, Direction::kEgress, time, frame);
      if (time < loss_start) call.observe_frame(destination, Direction::kIngress, time + 20, frame);
    }
    return hop;
  }

  size_t count_samples(int16_t value, size_t channel) const {
    size_t count = 0;
    for (size_t offset = 44 + 2 * channel; offset < file.size(); offset += 2 * file[22])
      count += load_unaligned<int16_t>(&as_bytes(file)[offset]) == value;
    return count;
  }

  void write_file(uint32_t hop_number) {
    file.clear();
    auto slices = call.finish_fragments();
    WavWriter writer(call.manifest, select_audio_hops(call.manifest, hop_number).value(),
                     [&](ByteView bytes) {
                       file += as_text(bytes);
                       return absl::OkStatus();
                     });
    for (auto& [slice, fragments] : slices) ASSERT_TRUE(writer.add_slice(std::move(fragments)).ok());
    ASSERT_TRUE(writer.finish_audio().ok());
    ASSERT_EQ(read_word(file, 4), file.size() - 8);
    ASSERT_EQ(read_word(file, 40), file.size() - 44);
  }

  // The first sample of the given 20 ms period.
  int16_t get_sample(size_t period, size_t channel = 0) const {
    const size_t channel_count = file[22];
    return static_cast<int16_t>(read_word(file, 44 + 2 * (period * 160 * channel_count + channel)));
  }

  TestCall call;
  std::string file;
};

TEST_F(WavWriterTest, PutsEachPartyOnItsChannel) {
  add_hop(1, 2, "caller_to_callee");
  add_hop(3, 2, "callee_to_caller");
  call.send_relayed_audio(12 * kSecond);
  write_file(0);
  for (size_t period = 1; period < 600; ++period) {
    ASSERT_EQ(get_sample(period, 0), -31100) << period;
    ASSERT_EQ(get_sample(period, 1), -29052) << period;
  }
}

TEST_F(WavWriterTest, HandlesReorderingLossAndTimestampJumps) {
  add_hop(1, 2, "callee_to_caller");
  call.send_packet(1, 2, 0, make_rtp_payload(1, 0, 0x80), 0);
  call.send_packet(1, 2, 41 * kMillisecond, make_rtp_payload(1, 2, 0x00));
  call.send_packet(1, 2, 45 * kMillisecond, make_rtp_payload(1, 1, 0xfe));
  std::string a_law_payload = make_rtp_payload(1, 90000, 0xaa);
  a_law_payload[1] = 8;
  call.send_packet(1, 2, 10 * kSecond, a_law_payload, 0);
  write_file(1);
  EXPECT_THAT((std::array{get_sample(0), get_sample(1), get_sample(2), get_sample(3), get_sample(500)}),
              testing::ElementsAre(32124, 8, -32124, 0, 32256));
}

TEST_F(WavWriterTest, KeepsABurstAtTheEnd) {
  add_hop(1, 2, "caller_to_callee");
  for (uint32_t index = 0; index < 20; ++index)
    call.send_packet(1, 2, 12 * kSecond - 20 + index, make_rtp_payload(1, index, 0x80), 0);
  write_file(0);
  ASSERT_GT(file.size(), 44 + 4 * 620 * 160u);
  EXPECT_EQ(get_sample(619), 32124);
}

TEST_F(WavWriterTest, FillsAGapWithAnotherNodesCopyButNotANetworkLoss) {
  add_hop(1, 2, "caller_to_callee");
  add_hop(4, 3, "caller_to_callee").mutable_sent()->set_node("node2");
  pb::ManifestGap& gap = *call.manifest.add_gaps();
  gap.set_node("node2");
  *gap.mutable_range() = to_proto(TimeRange{kCallStart + kSecond, kCallStart + 3 * kSecond});
  call.send_packet(1, 2, 0, make_rtp_payload(1, 0, 0x80), 0);
  call.send_packet(4, 3, 2 * kSecond, make_rtp_payload(4, 100, 0x80), 0);
  call.send_packet(4, 3, 4 * kSecond, make_rtp_payload(4, 200, 0x80), 0);
  write_file(0);
  EXPECT_THAT((std::array{get_sample(0), get_sample(100), get_sample(200)}),
              testing::ElementsAre(32124, 32124, 0));
}

TEST_F(WavWriterTest, TakesAudioFromItsSenderAndKeepsALoneCalleeOnTheRight) {
  send_stream(1, 2, 7, 0x80, 0, 3 * kSecond, /*loss_start=*/kSecond);
  write_file(0);
  ASSERT_EQ(file[22], 2);
  EXPECT_EQ(count_samples(32124, 1), 24000);
  write_file(1);
  EXPECT_EQ(count_samples(32124, 0), 8000);
}

TEST_F(WavWriterTest, MixesSimultaneousCallees) {
  send_stream(1, 2, 7, 0x90, 0, 2 * kSecond);
  send_stream(3, 2, 8, 0xff, 100, 2 * kSecond);
  send_stream(4, 2, 9, 0x20, kSecond, 2 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 8000);
  EXPECT_EQ(count_samples(15996 - 7932, 1), 8000);
}

TEST_F(WavWriterTest, OmitsTheCopyForARecorder) {
  send_stream(1, 2, 7, 0x90, 0, kSecond);
  send_stream(2, 3, 8, 0x20, 0, 2 * kSecond).set_is_recording(true);
  write_file(0);
  EXPECT_EQ(count_samples(-7932, 1), 0);
}

TEST_F(WavWriterTest, LosingForkDoesNotFillAGap) {
  pb::LegRecord& leg = *call.manifest.mutable_legs(0)->mutable_state();
  leg.set_answered_at(kCallStart + kSecond);
  leg.set_end(kCallStart + 6 * kSecond);
  leg.add_media_nodes("node2");
  for (const auto& [host, status] : {std::pair(1, 200), std::pair(3, 487)}) {
    pb::Attempt& attempt = *leg.add_attempts();
    attempt.set_source(make_endpoint(2, 5060));
    attempt.set_destination(make_endpoint(host, 5060));
    attempt.set_final_status(status);
  }
  send_stream(1, 2, 7, 0x90, kSecond, 3 * kSecond).clear_received();
  send_stream(3, 2, 8, 0x20, 0, 6 * kSecond);
  call.add_gap("node1", 2 * kSecond, 6 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(-7932, 1), 8000);
  EXPECT_EQ(count_samples(15996, 1), 16000);
}

TEST_F(WavWriterTest, DecodesTheLessFrequentCodecAndNamesTheOmittedOne) {
  pb::MediaHop& hop = send_stream(1, 2, 7, 0x90, 0, kSecond);
  hop.set_codec("GSM");
  hop.add_other_codecs("PCMU");
  for (const uint32_t hop_number : {0, 1}) {
    EXPECT_THAT(select_audio_hops(call.manifest, hop_number).value().omitted_codecs,
                testing::ElementsAre("GSM"));
    write_file(hop_number);
    EXPECT_EQ(count_samples(15996, 1 - hop_number), 8000);
  }
}

TEST_F(WavWriterTest, PromptDoesNotReplaceAPartyWithALessPreferredCodec) {
  send_stream(1, 2, 7, 0x90, 0, 4 * kSecond).set_codec("G722");
  send_stream(2, 3, 8, 0x20, kSecond, 2 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 32000);
}

TEST_F(WavWriterTest, KeepsAudioWithAConstantTimestamp) {
  add_hop(1, 2, "caller_to_callee");
  for (uint32_t index = 0; index < 100; ++index) {
    std::string packet = make_rtp_payload(1, 0, 0x90);
    packet[3] = index;
    call.send_packet(1, 2, index * 20 * kMillisecond, packet, 0);
  }
  write_file(0);
  EXPECT_EQ(count_samples(15996, 0), 16000);
}

// The parameter is the interval at which the sender empties its queue.
class WavBurstTest : public WavWriterTest, public testing::WithParamInterface<Duration> {};

TEST_P(WavBurstTest, BurstAfterAStallKeepsItsTimestamps) {
  add_hop(1, 2, "caller_to_callee");
  send_stream(3, 2, 8, 0x80, 0, 12 * kSecond);
  for (int index = 0; index < 600; ++index) {
    Duration time = index * 20 * kMillisecond;
    if (index >= 50) time = std::max(time, 4 * kSecond + (index - 50) * GetParam());
    call.send_packet(1, 2, time, make_rtp_payload(1, index, 0x90), 0);
  }
  write_file(0);
  EXPECT_EQ(count_samples(15996, 0), 96000);
}

INSTANTIATE_TEST_SUITE_P(, WavBurstTest, testing::Values(1, 10 * kMillisecond));

struct SenderStall {
  int first_index = 0;  // Of the first packet that is delayed.
  int packet_count = 0;
  Duration burst_interval = 0;
  int pause_period = INT32_MAX;  // In packets. Silence suppression omits every second such period.
};

class WavStallTest : public WavWriterTest,
                     public testing::WithParamInterface<std::tuple<SenderStall, /*has_callee=*/bool>> {};

TEST_P(WavStallTest, BurstKeepsItsTimestamps) {
  const auto& [stall, has_callee] = GetParam();
  const int end_index = stall.first_index + 2 * stall.packet_count + 100;
  const auto is_sent = [&](int index) { return index / stall.pause_period % 2 == 0; };
  const auto get_time = [&](int index) {
    const Duration time = index * 20 * kMillisecond;
    if (index < stall.first_index) return time;
    return std::max(time, (stall.first_index + stall.packet_count) * 20 * kMillisecond +
                              (index - stall.first_index) * stall.burst_interval);
  };
  add_hop(1, 2, "caller_to_callee", get_time(0), get_time(end_index));
  if (has_callee) send_stream(3, 2, 8, 0x80, 0, get_time(end_index));
  for (int index = 0; index < end_index; ++index) {
    if (is_sent(index)) call.send_packet(1, 2, get_time(index), make_rtp_payload(1, index, 0x90), 0);
  }
  write_file(0);
  for (int index = 0; index < end_index; ++index) {
    ASSERT_EQ(get_sample(index), is_sent(index) ? 15996 : 0) << index;
    ASSERT_EQ(get_sample(index, 1), has_callee ? 32124 : 0) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(, WavStallTest,
                         testing::Combine(testing::Values(SenderStall{0, 150, 1},
                                                          SenderStall{0, 150, 10 * kMillisecond},
                                                          SenderStall{0, 400, 1, 60}, SenderStall{50, 700, 1},
                                                          SenderStall{50, 700, 10 * kMillisecond, 60},
                                                          SenderStall{16000, 3000, 1}),
                                          testing::Bool()));

TEST_F(WavWriterTest, TimestampJumpIsNoBurst) {
  add_hop(1, 2, "caller_to_callee", 0, 2 * kSecond);
  for (int index = 0; index < 100; ++index)
    call.send_packet(1, 2, index * 20 * kMillisecond, make_rtp_payload(1, index + index / 50 * 500, 0x90), 0);
  write_file(0);
  for (int period = 0; period < 100; ++period) ASSERT_EQ(get_sample(period), 15996) << period;
}

class WavJumpTest : public WavWriterTest, public testing::WithParamInterface<std::pair<int, int>> {};

// The parameter has the periods between two jumps, and the size of each. A jump comes 15 ms early.
TEST_P(WavJumpTest, EarlyPacketWithATimestampJumpMovesNoEarlierAudio) {
  const auto [interval, jump] = GetParam();
  add_hop(1, 2, "caller_to_callee", 0, 4 * kSecond);
  for (int index = 0; index < 200; ++index) {
    const Duration time =
        index * 20 * kMillisecond - (index > 0 && index % interval == 0) * 15 * kMillisecond;
    call.send_packet(1, 2, time, make_rtp_payload(1, index + index / interval * jump, 0x90), 0);
  }
  write_file(0);
  EXPECT_EQ(count_samples(15996, 0) + count_samples(0, 0), 4 * 8000 + 4800);
}

INSTANTIATE_TEST_SUITE_P(, WavJumpTest, testing::Values(std::pair(100, 3000), std::pair(20, 8)));

// The parameter is the index of the first packet after a jump of 60 s. Packets 80 to 95 arrive at once.
class WavSpikeTest : public WavWriterTest, public testing::WithParamInterface<int> {};

TEST_P(WavSpikeTest, TimestampJumpNearADelaySpikeMovesNoEarlierAudio) {
  add_hop(1, 2, "caller_to_callee", 0, 4 * kSecond);
  for (int index = 0; index < 200; ++index) {
    const Duration time = (index >= 80 && index < 95 ? 95 : index) * 20 * kMillisecond + index;
    call.send_packet(1, 2, time, make_rtp_payload(1, index + (index >= GetParam()) * 3000, 0x90), 0);
  }
  write_file(0);
  EXPECT_EQ(count_samples(15996, 0) + count_samples(0, 0), 4 * 8000 + 4800);
  for (size_t period = 0; period < 80; ++period) ASSERT_EQ(get_sample(period), 15996) << period;
}

INSTANTIATE_TEST_SUITE_P(Positions, WavSpikeTest, testing::Values(80, 90, 96, 100, 130));

TEST_F(WavWriterTest, BurstOfANewStreamDoesNotReplaceThePreviousOne) {
  send_stream(3, 2, 7, 0x80, 0, 2 * kSecond);
  send_stream(1, 2, 1, 0x90, 3 * kSecond, 3 * kSecond + 1);
  *call.manifest.mutable_media_path(1)->mutable_range() =
      to_proto(TimeRange{kCallStart + 3 * kSecond, kCallStart + 4 * kSecond});
  for (int index = 1; index < 200; ++index)
    call.send_packet(1, 2, 3 * kSecond + index, make_rtp_payload(1, 150 + index, 0x90), 0);
  write_file(0);
  EXPECT_EQ(count_samples(32124, 1), 16000);
}

TEST_F(WavWriterTest, PausesThatDoNotAdvanceTheTimestampStaySilent) {
  add_hop(1, 2, "caller_to_callee");
  for (int index = 0; index < 200; ++index)
    call.send_packet(1, 2, index * 20 * kMillisecond + index / 50 * kSecond, make_rtp_payload(1, index, 0x90),
                     0);
  write_file(0);
  for (size_t period = 0; period < 400; ++period)
    ASSERT_EQ(get_sample(period), period / 50 % 2 == 0 ? 15996 : 0) << period;
}

// The parameter is true if the SDP has the party's key.
class WavFallbackTest : public WavWriterTest, public testing::WithParamInterface<bool> {};

TEST_P(WavFallbackTest, RelayOutputReplacesAnEncryptedPartyOnlyWithoutItsKey) {
  pb::MediaHop& hop = add_hop(1, 2, "callee_to_caller", 0, 2 * kSecond);
  hop.set_is_encrypted(true);
  hop.set_has_srtp_keys(true);
  call.send_packet(1, 2, 0,
                   "INVITE sip:a SIP/2.0\r\n\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" +
                       std::string(40, GetParam() ? 'A' : 'B') + "\r\n",
                   0);
  for (uint32_t index = 0; index < 100; ++index) {
    std::string packet = make_rtp_payload(1, index, 0x90);
    traffic::SrtpSender(std::string(30, 0)).protect_packet(index, packet);
    call.send_packet(1, 2, 10 + index * 20 * kMillisecond, packet, 0);
  }
  send_stream(2, 3, 1, 0x20, 50, 2 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(GetParam() ? 15996 : -7932, 1), 16000);
}

INSTANTIATE_TEST_SUITE_P(, WavFallbackTest, testing::Bool());

class WavKeyParameterTest : public WavWriterTest {
 protected:
  // Sends 2 s across a rollover of the sequence number. `mki_and_tag` replaces the tag, which `{}` stands
  // for.
  void send_audio(const std::string& mki_and_tag, Duration start = 10) {
    pb::MediaHop& hop = add_hop(1, 2, "callee_to_caller", 0, 2 * kSecond);
    hop.set_is_encrypted(true);
    hop.set_has_srtp_keys(true);
    for (uint32_t index = 0; index < 100; ++index) {
      std::string packet = make_rtp_payload(1, 65'500 + index, 0x90);
      const size_t size = packet.size();
      traffic::SrtpSender(std::string(30, 0)).protect_packet(65'500 + index, packet);
      packet = packet.substr(0, size) + fmt::format(fmt::runtime(mki_and_tag), packet.substr(size));
      call.send_packet(1, 2, start + index * 20 * kMillisecond, packet, 0);
    }
  }

  void send_sdp(int host, const std::string& crypto) {
    call.send_packet(
        1, 2, host,
        fmt::format(
            "SIP/2.0 200 OK\r\n\r\nc=IN IP4 198.18.0.{}\r\nm=audio {} RTP/SAVP 0\r\na=crypto:1 {}\r\n", host,
            5000 + host, crypto),
        0);
  }

  const std::string key_ = " inline:" + std::string(40, 'A');
  const std::string other_key_ = " inline:" + std::string(40, 'B');
};

TEST_F(WavKeyParameterTest, PlaysSrtpWithALongKeyIdentifier) {
  send_sdp(1, "AES_CM_128_HMAC_SHA1_80" + other_key_ + "|2^20|7:32;" + key_.substr(1) + "|2^20|" +
                  std::string(70, '9') + ":32");
  send_audio(std::string(32, 'm') + "{}");
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 16000);
}

TEST_F(WavKeyParameterTest, PlaysSrtpWithoutATagWithTheSendersKey) {
  send_sdp(1, "AES_CM_128_NULL_AUTH" + key_);
  send_sdp(2, "AES_CM_128_HMAC_SHA1_80" + other_key_ + " UNAUTHENTICATED_SRTP");
  send_audio("");
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 16000);
}

TEST_F(WavKeyParameterTest, AnswerSelectsOneOfSeveralKeysWithoutATag) {
  send_sdp(1, "AES_CM_128_HMAC_SHA1_80" + other_key_ + "\r\na=crypto:2 AES_CM_128_NULL_AUTH" + other_key_ +
                  "\r\na=crypto:3 AES_CM_128_NULL_AUTH" + other_key_ + "|65:1;" + key_.substr(1) + "|66:1");
  send_sdp(2, "UNKNOWN\r\na=crypto:3 AES_CM_128_NULL_AUTH" + other_key_);
  send_audio("B");
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 16000);
}

TEST_F(WavKeyParameterTest, PlaysSrtpWithoutATagBetweenPartiesBehindNats) {
  send_sdp(11, "AES_CM_128_NULL_AUTH" + key_);
  send_sdp(12, "AES_CM_128_NULL_AUTH" + other_key_);
  send_audio("", /*start=*/20);
  call.manifest.mutable_media_path(0)->set_sdp_address(make_endpoint(11, 5011));
  add_hop(2, 1, "caller_to_callee", 0, 2 * kSecond).set_sdp_address(make_endpoint(12, 5012));
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 16000);
}

TEST_F(WavKeyParameterTest, OfferedKeyWithoutATagIsNotUsedUnlessItIsAccepted) {
  send_sdp(1, "AES_CM_128_NULL_AUTH" + other_key_);
  send_sdp(2, "AES_CM_128_HMAC_SHA1_80" + other_key_);
  send_audio("{}");
  WavWriter writer(call.manifest, select_audio_hops(call.manifest, 0).value(),
                   [](ByteView) { return absl::OkStatus(); });
  for (auto& [slice, fragments] : call.finish_fragments())
    ASSERT_TRUE(writer.add_slice(std::move(fragments)).ok());
  EXPECT_THAT(get_message(writer.finish_audio()), testing::HasSubstr("no key"));
}

// The parameter is the hop's `is_encrypted`, which is that of one of its SDP exchanges.
class WavOptionalSrtpTest : public WavWriterTest, public testing::WithParamInterface<bool> {};

TEST_P(WavOptionalSrtpTest, PlaysAStreamThatChangesBetweenRtpAndSrtp) {
  pb::MediaHop& hop = add_hop(1, 2, "callee_to_caller", 0, 6 * kSecond);
  hop.set_is_encrypted(GetParam());
  hop.set_has_srtp_keys(GetParam());
  call.send_packet(
      1, 2, 0,
      "SIP/2.0 200 OK\r\n\r\nm=audio 5001 RTP/AVP 0\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" +
          std::string(40, 'A') + "\r\n",
      0);
  for (uint32_t index = 0; index < 300; ++index) {
    std::string packet = make_rtp_payload(1, index, 0x90);
    if (index / 100 == 1) traffic::SrtpSender(std::string(30, 0)).protect_packet(index, packet);
    call.send_packet(1, 2, 10 + index * 20 * kMillisecond, packet, 0);
  }
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 48000);
}

INSTANTIATE_TEST_SUITE_P(, WavOptionalSrtpTest, testing::Bool());

TEST_F(WavWriterTest, MusicOfAHeldPartyIsNotMixedIntoItsSuccessor) {
  call.manifest.clear_legs();
  for (const uint8_t host : {2, 3, 4}) {
    pb::ManifestLeg& leg = *call.manifest.add_legs();
    leg.mutable_id()->set_call_id_hash(host);
    if (host != 2) leg.mutable_parent()->set_call_id_hash(2);
    pb::LegRecord& state = *leg.mutable_state();
    state.set_answered_at(kCallStart);
    state.set_end(kCallStart + 4 * kSecond);
    state.add_attempts()->set_source(make_endpoint(host == 2 ? 1 : 2, 5060));
    state.mutable_attempts(0)->set_destination(make_endpoint(host, 5060));
    state.mutable_attempts(0)->set_start(kCallStart);
    state.mutable_attempts(0)->set_final_status(200);
    if (host == 3) *state.add_holds() = to_proto(TimeRange{kCallStart + kSecond / 2, state.end()});
  }
  const pb::MediaHop& held_hop = send_stream(3, 2, 3, 0x20, 0, 4 * kSecond);
  pb::StreamRecord& stream = *call.manifest.add_streams()->mutable_stream();
  stream.mutable_sdp_leg()->set_call_id_hash(3);
  stream.set_source(held_hop.source());
  stream.set_destination(held_hop.destination());
  *stream.mutable_range() = held_hop.range();
  send_stream(4, 2, 4, 0x90, kSecond, 4 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(-7932, 1), 8000);
  EXPECT_EQ(count_samples(15996, 1), 24000);
}

// Host 1 calls host 3 through the B2BUA on host 2. Host 3 consults host 4 from second 1 to second 5.
// The parameters are the times of the transfer and of the transferor's BYE, in seconds.
class WavTransferTest : public WavWriterTest, public testing::WithParamInterface<std::pair<int, int>> {};

INSTANTIATE_TEST_SUITE_P(, WavTransferTest,
                         testing::Values(std::pair(5, 5), std::pair(4, 9), std::pair(6, 8), std::pair(6, 9)));

TEST_P(WavTransferTest, TransferorTakesTheHeldPartysChannelDuringAConsultation) {
  const auto [transfer_time, bye_time] = GetParam();
  call.manifest.clear_legs();
  for (const auto& [host, start, end] :
       {std::tuple(1, 0, 9), std::tuple(3, 0, bye_time), std::tuple(4, 1, 9)}) {
    pb::ManifestLeg& leg = *call.manifest.add_legs();
    leg.mutable_id()->set_call_id_hash(host);
    if (host != 1) leg.mutable_parent()->set_call_id_hash(1);
    pb::LegRecord& state = *leg.mutable_state();
    state.set_start(kCallStart + start * kSecond);
    state.set_answered_at(state.start());
    state.set_end(kCallStart + end * kSecond);
    pb::Attempt& attempt = *state.add_attempts();
    attempt.set_source(make_endpoint(host == 1 ? 1 : 2, 5060));
    attempt.set_destination(make_endpoint(host == 1 ? 2 : host, 5060));
    attempt.set_start(state.start());
    attempt.set_final_status(200);
    if (host == 1)
      *state.add_holds() = to_proto(TimeRange{kCallStart + kSecond, kCallStart + transfer_time * kSecond});
    const uint8_t code = host == 1 ? 0x80 : host == 3 ? 0x90 : 0x20;
    const int audio_end = host == 3 ? transfer_time : end;
    const pb::MediaHop& hop = send_stream(host, 2, host, code, start * kSecond, audio_end * kSecond);
    pb::Record& record = *call.manifest.add_streams();
    record.set_node("node2");
    *record.mutable_leg() = leg.id();
    pb::StreamRecord& stream = *record.mutable_stream();
    stream.set_protocol("rtp");
    stream.set_codec("PCMU");
    stream.set_direction(static_cast<uint32_t>(Direction::kIngress));
    stream.set_sender(host == 1 ? pb::StreamRecord::CALLER : pb::StreamRecord::CALLEE);
    stream.set_source(hop.source());
    stream.set_destination(hop.destination());
    stream.set_ssrc(host);
    stream.set_packet_count((audio_end - start) * 50);
    *stream.mutable_range() = hop.range();
  }
  add_findings(call.manifest);
  write_file(0);
  for (size_t period = 0; period < 450; ++period) {
    ASSERT_EQ(get_sample(period, 0), period >= 50 && period < 50U * transfer_time ? 15996 : 32124) << period;
    ASSERT_EQ(get_sample(period, 1), period >= 50 ? -7932 : 15996) << period;
  }
}

TEST_F(WavWriterTest, PromptWithThePartysSsrcDoesNotReplaceIt) {
  send_stream(1, 2, 7, 0x90, 0, 4 * kSecond).set_codec("G722");
  send_stream(2, 3, 7, 0x20, 40, 4 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(15996, 1), 32000);
}

TEST_F(WavWriterTest, FollowsAPathThatReturnsToItsFirstNode) {
  send_stream(2, 1, 7, 0x00, 40, 2 * kSecond);
  send_stream(1, 2, 7, 0x80, 0, 2 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(32124, 1), 16000);
}

TEST_F(WavWriterTest, HasANodesOwnAudioBeforeAndAfterTheRelayedStream) {
  send_stream(2, 1, 7, 0xfe, 0, kSecond);
  send_stream(3, 2, 8, 0x80, kSecond, 2 * kSecond);
  send_stream(2, 1, 8, 0x00, kSecond + 40, 2 * kSecond);
  send_stream(2, 1, 9, 0xfe, 2 * kSecond, 3 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(8, 1), 16000);
  EXPECT_EQ(count_samples(32124, 1), 8000);
}

TEST_F(WavWriterTest, G711PromptDoesNotHideAPartyWithAnotherCodec) {
  send_stream(2, 1, 7, 0xfe, 0, kSecond);
  send_stream(3, 2, 8, 0x80, kSecond, 2 * kSecond).set_codec("G722");
  EXPECT_EQ(select_audio_hops(call.manifest, 0)->hops.size(), 2);
  send_stream(2, 1, 8, 0x80, kSecond + 40 * kMillisecond, 2 * kSecond);
  EXPECT_THAT(
      select_audio_hops(call.manifest, 0)->hops,
      testing::ElementsAre(testing::Field(&SelectedHop::index, 0), testing::Field(&SelectedHop::index, 1)));
}

TEST_F(WavWriterTest, SeparatesPartiesWithEqualPortsAndSsrc) {
  for (const uint8_t source : {1, 2}) {
    pb::MediaHop& hop = add_hop(source, 3 - source, source == 1 ? "caller_to_callee" : "callee_to_caller");
    hop.set_ssrc(7);
    hop.set_source(make_endpoint(source, 6000));
    hop.set_destination(make_endpoint(3 - source, 6000));
    hop.mutable_received()->set_node("node2");
    Bytes frame = make_udp_frame(source, 3 - source, make_rtp_payload(7, 0, source == 1 ? 0x80 : 0x00));
    store_be16(&frame[34], 6000);
    store_be16(&frame[36], 6000);
    call.observe_frame(2, source == 1 ? Direction::kIngress : Direction::kEgress, 0, frame);
  }
  write_file(0);
  EXPECT_THAT((std::array{get_sample(0, 0), get_sample(0, 1)}), testing::ElementsAre(32124, -32124));
}

TEST_F(WavWriterTest, FindsAHopWhoseSourceANatHasChanged) {
  add_hop(1, 2, "caller_to_callee").mutable_sent()->set_node("node1");
  call.observe_frame(2, Direction::kIngress, 0, make_udp_frame(9, 2, make_rtp_payload(1, 0, 0x80)));
  write_file(1);
  EXPECT_EQ(get_sample(0), 32124);
}

TEST_F(WavWriterTest, DeduplicationKeepsOneObservationOfAHopWithANat) {
  add_hop(1, 2, "caller_to_callee").mutable_sent()->set_node("node1");
  call.observe_frame(1, Direction::kEgress, 0, make_udp_frame(1, 2, make_rtp_payload(1, 0)));
  for (const uint32_t index : {0, 1})
    call.observe_frame(2, Direction::kIngress, kMillisecond,
                       make_udp_frame(9, 2, make_rtp_payload(1, index)));
  EXPECT_EQ(parse_pcapng(call.write_dump({.deduplicate = true})).packets.size(), 2);
}

TEST_F(WavWriterTest, DeduplicationKeepsEachTransmissionOfAMessageThroughANatOnce) {
  const std::string message = "OPTIONS sip:a SIP/2.0\r\n\r\n";
  for (const Duration time : {0 * kSecond, kSecond / 2}) {
    call.observe_frame(1, Direction::kEgress, time, make_udp_frame(1, 2, message));
    call.observe_frame(2, Direction::kIngress, time + kMillisecond, make_udp_frame(9, 2, message));
  }
  // Another sender's equal message, and a node that forwards it unchanged, are other hops.
  call.observe_frame(2, Direction::kIngress, 600 * kMillisecond, make_udp_frame(8, 2, message));
  call.observe_frame(2, Direction::kEgress, 601 * kMillisecond, make_udp_frame(2, 3, message));
  EXPECT_EQ(parse_pcapng(call.write_dump({.deduplicate = true})).packets.size(), 4);
}

TEST_F(WavWriterTest, ForkThatLostDoesNotOverwriteTheCallee) {
  pb::LegRecord& leg = *call.manifest.mutable_legs(0)->mutable_state();
  leg.set_answered_at(kCallStart + kSecond);
  leg.set_end(kCallStart + 4 * kSecond);
  call.manifest.set_end(leg.end());
  for (const auto& [host, status] : {std::pair(3, 200), {4, 487}}) {
    pb::Attempt& attempt = *leg.add_attempts();
    attempt.set_source(make_endpoint(2, 5060));
    attempt.set_destination(make_endpoint(host, 5060));
    attempt.set_final_status(status);
  }
  add_hop(1, 2, "caller_to_callee", kSecond, 4 * kSecond);
  send_stream(3, 2, 7, 0x80, kSecond, 4 * kSecond);
  send_stream(4, 2, 8, 0xfe, 0, 4 * kSecond);
  write_file(0);
  EXPECT_EQ(count_samples(8, 1), 8000);
  EXPECT_EQ(count_samples(32124, 1), 24000);
}

TEST_F(WavWriterTest, OppositeHopsOfUnknownDirectionDoNotShareAChannel) {
  send_stream(1, 2, 7, 0x80, 0, kSecond).clear_direction();
  send_stream(2, 1, 8, 0xfe, 0, kSecond).clear_direction();
  write_file(0);
  EXPECT_EQ(count_samples(32124, 0), 8000);
  EXPECT_EQ(count_samples(8, 1), 8000);
}

TEST_F(WavWriterTest, DecodesG711WithADynamicPayloadType) {
  add_hop(1, 2, "caller_to_callee");
  call.send_packet(1, 2, 0, "INVITE sip:a SIP/2.0\r\n\r\na=rtpmap:96 PCMU/8000\r\n");
  std::string payload = make_rtp_payload(1, 1, 0x80);
  payload[1] = 96;
  call.send_packet(1, 2, 20 * kMillisecond, payload, 0);
  write_file(0);
  EXPECT_EQ(get_sample(1), 32124);
}

TEST_F(WavWriterTest, RefusesHopsThatItCannotDecode) {
  add_hop(1, 2, "caller_to_callee").set_codec("EVS");
  add_hop(3, 2, "callee_to_caller").set_is_encrypted(true);
  for (const uint32_t hop_number : {0, 1, 2, 3})
    EXPECT_FALSE(select_audio_hops(call.manifest, hop_number).ok());
}

constexpr double kToneAmplitude = 8000;
constexpr double kToneRadiansPerSample = 2 * std::numbers::pi * 430 / 8000;
constexpr size_t kTonePacketCount = 50;

// Returns the payloads, which have equal sizes.
std::string encode_tone(std::string_view codec) {
  traffic::Pcm pcm;
  while (pcm.size() < 160 * kTonePacketCount)
    pcm.push_back(kToneAmplitude * std::sin(kToneRadiansPerSample * pcm.size()));
  if (codec == "G722") return traffic::transcode_g722(pcm).frames;
  if (codec == "G729") return traffic::transcode_g729(pcm, /*has_vad=*/false).frames;
  if (codec == "AMR") {
    const std::string frames = traffic::transcode_amr(pcm, true, false).frames;
    std::string payloads;
    for (size_t size = frames.size() / kTonePacketCount, offset = 0; offset < frames.size(); offset += size)
      payloads += '\xf0' + frames.substr(offset, size);
    return payloads;
  }
  OpusEncoder* encoder = opus_encoder_create(8000, 1, OPUS_APPLICATION_VOIP, nullptr);
  opus_encoder_ctl(encoder, OPUS_SET_VBR(0));
  opus_encoder_ctl(encoder, OPUS_SET_BITRATE(24000));
  std::string frames;
  uint8_t frame[100];
  for (size_t offset = 0; offset < pcm.size(); offset += 160)
    frames.append(frame, frame + opus_encode(encoder, &pcm[offset], 160, frame, sizeof(frame)));
  opus_encoder_destroy(encoder);
  return frames;
}

class WavCodecTest : public WavWriterTest,
                     public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(WavCodecTest, DecodesAReorderedToneWithItsLevelAndPhase) {
  const auto [codec, is_encrypted] = GetParam();
  pb::MediaHop& hop = add_hop(1, 2, "caller_to_callee");
  hop.set_codec(codec);
  hop.set_is_encrypted(is_encrypted);
  hop.set_has_srtp_keys(is_encrypted);
  call.send_packet(1, 2, 0,
                   "INVITE sip:a SIP/2.0\r\n\r\na=rtpmap:111 OPUS/48000/2\r\na=rtpmap:97 AMR/8000\r\n"
                   "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" +
                       std::string(40, 'A') + "\r\n");
  const std::string payloads = encode_tone(codec);
  const size_t payload_size = payloads.size() / kTonePacketCount;
  for (uint32_t period = 0; period < kTonePacketCount; ++period) {
    const uint32_t index = period ^ 1;
    std::string packet = make_rtp_payload(1, codec == "opus" ? 6 * index : index);
    packet.replace(1, 3,
                   {static_cast<char>(codec == "opus"   ? 111
                                      : codec == "AMR"  ? 97
                                      : codec == "G722" ? 9
                                                        : 18),
                    0, static_cast<char>(index)});
    packet.replace(kRtpFixedHeaderSize, std::string::npos, payloads, index * payload_size, payload_size);
    if (is_encrypted) traffic::SrtpSender(std::string(30, 0)).protect_packet(3 << 16 | index, packet);
    call.send_packet(1, 2, (1 + period * 20) * kMillisecond, packet);
  }
  write_file(0);
  std::complex<double> sum;
  for (size_t index = 2000; index < 7000; ++index)
    sum += std::polar(1.0, kToneRadiansPerSample * index) *
           (static_cast<int16_t>(read_word(file, 44 + 4 * index)) / 2500.0);
  EXPECT_NEAR(std::abs(sum), kToneAmplitude, 0.15 * kToneAmplitude);
}

INSTANTIATE_TEST_SUITE_P(, WavCodecTest,
                         testing::Combine(testing::Values("G722", "G729", "opus", "AMR"), testing::Bool()));

}  // namespace
}  // namespace callcap::test
