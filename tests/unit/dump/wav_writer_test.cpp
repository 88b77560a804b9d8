#include "dump/wav_writer.h"

#include <gmock/gmock.h>

#include "base/address.h"
#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

class WavWriterTest : public testing::Test {
 protected:
  pb::MediaHop& add_hop(uint16_t source, uint16_t destination, const char* direction) {
    pb::MediaHop& hop = *call.manifest.add_media_path();
    hop.set_direction(direction);
    hop.set_codec("PCMU");
    hop.set_ssrc(source);
    hop.set_source(encode_endpoint({{}, static_cast<uint16_t>(5000 + source)}));
    hop.set_destination(encode_endpoint({{}, static_cast<uint16_t>(5000 + destination)}));
    hop.mutable_received()->set_node("node" + std::to_string(destination));
    *hop.mutable_range() = to_proto(TimeRange{kCallStart, kCallStart + 12 * kSecond});
    return hop;
  }

  void write_file(uint32_t hop_number) {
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

TEST_F(WavWriterTest, RefusesHopsThatItCannotDecode) {
  add_hop(1, 2, "caller_to_callee").set_codec("G729");
  add_hop(3, 2, "callee_to_caller").set_is_encrypted(true);
  for (const uint32_t hop_number : {0, 1, 2, 3})
    EXPECT_FALSE(select_audio_hops(call.manifest, hop_number).ok());
}

}  // namespace
}  // namespace callcap::test
