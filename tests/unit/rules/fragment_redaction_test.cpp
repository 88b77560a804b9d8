#include "rules/fragment_redaction.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

using testing::HasSubstr;

constexpr int64_t kSlice = 100;
constexpr Timestamp kStart = get_slice_start(kSlice);

class FragmentRedactionTest : public testing::Test {
 protected:
  // Makes an RTP track with one packet per second.
  void set_payloads(const std::vector<std::string>& payloads) {
    Track& track = fragment.tracks.emplace_back(Track{.key = 2, .header = Bytes(40)});
    track.header[0] = 0x45;
    std::string bytes;
    for (const std::string& payload : payloads) {
      const auto index = static_cast<uint8_t>(track.packets.size());
      track.packets.push_back({.time_offset = static_cast<uint32_t>(index * kSecond),
                               .payload_offset = static_cast<uint32_t>(bytes.size()),
                               .payload_size = static_cast<uint32_t>(payload.size()),
                               .udp_checksum = 7,
                               .rtp_prefix = {0x80, 101, 0, index, 0, 0, index, 0}});
      bytes += payload;
    }
    fragment.payloads = SharedBytes(bytes);
    emitted.content = serialize_fragment(fragment);
    emitted.get_fact().set_slice(kSlice);
    emitted.get_fact().set_last_packet_offset(track.packets.back().time_offset);
    emitted.get_fact().set_last_media_offset(track.packets.back().time_offset);
  }

  std::string get_stored_payloads() const {
    return std::string(as_text(emitted.content.payloads.concatenate_pieces().get_view()));
  }

  Fragment fragment{.slice = kSlice};
  EmittedFragment emitted;
};

TEST_F(FragmentRedactionTest, HeadersKeepNoPayloadByteOrChecksum) {
  set_payloads({"early media", "speech"});
  redact_fragment(emitted, {.recording = pb::Rule::HEADERS});
  EXPECT_EQ(get_stored_payloads(), std::string(fragment.payloads.size(), '\0'));
  EXPECT_EQ(parse_fragment(emitted.content)->tracks[0].packets[0].udp_checksum, 0);
}

TEST_F(FragmentRedactionTest, SignalingLeavesNothingOfARelayToStore) {
  set_payloads({"speech"});
  redact_fragment(emitted, {.recording = pb::Rule::SIGNALING});
  EXPECT_EQ(emitted.get_size(), 0u);
  EXPECT_EQ(emitted.get_fact().location().content(), pb::BlockLocation::SIGNALING);
}

TEST_F(FragmentRedactionTest, PauseErasesOnlyItsOwnPackets) {
  set_payloads({"before", "card", "number", "after"});
  redact_fragment(emitted, {.pauses = RangeSet({kStart + 1, kStart + 3 * kSecond})});
  EXPECT_EQ(get_stored_payloads(), "before" + std::string(10, '\0') + "after");
  EXPECT_THAT(emitted.get_fact().not_recorded().ShortDebugString(), HasSubstr("start_index: 1 end_index: 3"));
}

}  // namespace
}  // namespace callcap
