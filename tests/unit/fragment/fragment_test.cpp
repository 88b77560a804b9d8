#include "fragment/fragment.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/internet_checksum.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

Bytes parse_hex(const std::string& hex) {
  const std::string bytes = absl::HexStringToBytes(hex);
  return {bytes.begin(), bytes.end()};
}

Fragment make_fragment(const std::string& header_hex) {
  const PacketRecord packet{10, 1, 3, 2, 0x1234, 0x5678, 0x9abc, {0x80, 8, 0, 1, 0, 0, 0, 0xa0}};
  const Track track{
      7,       {"eth0", kLinkTypeRawIp}, Direction::kEgress, parse_hex(header_hex), 0, 5, true, "comment",
      {packet}};
  return {{1, 2}, "relay1", 3, -4, {track}, SharedBytes(parse_hex("00d1d2d3"))};
}

Bytes get_first_frame(const Fragment& fragment) {
  const Track& track = fragment.tracks[0];
  Bytes frame(get_frame_size(track, track.packets[0]));
  write_frame(fragment, track, track.packets[0], frame.data());
  return frame;
}

TEST(FragmentTest, WritesAnIpv4Frame) {
  EXPECT_EQ(
      get_first_frame(
          make_fragment("4500ffffffff40004011ffffc6120001c612000211112222ffffffffffffffffffffffff33333333")),
      parse_hex("4500002b1234400040115678c6120001c61200021111222200179abc80080001000000a033333333d1d2d3"));
}

TEST(FragmentTest, WritesAnIpv6Frame) {
  const std::string addresses = "20010db800000000000000000000000120010db8000000000000000000000002";
  EXPECT_EQ(get_first_frame(
                make_fragment("60000000ffff1140" + addresses + "11112222ffffffffffffffffffffffff33333333")),
            parse_hex("6000000000171140" + addresses + "1111222200179abc80080001000000a033333333d1d2d3"));
}

TEST(FragmentTest, WritesAVerbatimFrame) {
  EXPECT_EQ(get_first_frame(make_fragment("")), parse_hex("d1d2d3"));
}

TEST(FragmentTest, SerializationKeepsEveryField) {
  const Fragment expected = make_fragment(std::string(80, '4'));
  const Fragment parsed = parse_fragment(serialize_fragment(expected)).value();
  EXPECT_EQ(std::tie(parsed.leg, parsed.node, parsed.incarnation, parsed.slice, parsed.tracks),
            std::tie(expected.leg, expected.node, expected.incarnation, expected.slice, expected.tracks));
  EXPECT_EQ(parsed.payloads.data(), expected.payloads.data());
}

TEST(FragmentTest, FindsAnRtpTrackAfterAVerbatimTrackWithoutParsing) {
  Fragment fragment = make_fragment("");
  EXPECT_EQ(count_rtp_tracks(serialize_fragment(fragment)), 0);
  fragment.tracks.push_back(make_fragment(std::string(80, '4')).tracks[0]);
  EXPECT_EQ(count_rtp_tracks(serialize_fragment(fragment)), 1);
  EXPECT_EQ(count_rtp_tracks({}), 0);
}

TEST(FragmentTest, RejectsEveryTruncation) {
  const SerializedFragment serialized = serialize_fragment(make_fragment(""));
  for (size_t size = 0; size < serialized.tracks.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(
        parse_fragment({serialized.tracks.get_subrange(0, size), serialized.payloads}).status()));
  }
  EXPECT_TRUE(absl::IsDataLoss(
      parse_fragment({serialized.tracks, serialized.payloads.concatenate_pieces().get_subrange(0, 3)})
          .status()));
}

TEST(FragmentTest, RejectsAHeaderOfTheWrongSize) {
  EXPECT_TRUE(
      absl::IsDataLoss(parse_fragment(serialize_fragment(make_fragment(std::string(78, '4')))).status()));
}

TEST(ByteStreamTest, ReadsVarintsUpToTheirMaximum) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const uint64_t value : {UINT64_MAX, uint64_t{65535}, uint64_t{65536}}) writer.write_varint(value);
  ByteReader reader(bytes);
  EXPECT_EQ(reader.read_varint(), UINT64_MAX);
  EXPECT_EQ(reader.read_varint<uint16_t>(), 65535);
  EXPECT_FALSE(reader.has_failed());
  EXPECT_EQ(reader.read_varint<uint16_t>(), 0);
  EXPECT_TRUE(reader.has_failed());
}

TEST(InternetChecksumTest, MatchesTheExampleOfRfc1071) {
  EXPECT_EQ(internet_checksum::sum_words(parse_hex("0001f203f4f5f6f7")), 0xddf2);
  EXPECT_EQ(internet_checksum::sum_words(parse_hex("0001f203f4f5f6")), 0xdcfb);
}

}  // namespace
}  // namespace callcap
