#include "protocol/message_extractor.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/hep.h"
#include "protocol/sip.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

// The body is made of `call`, which occurs nowhere in the messages of other calls.
std::string make_message(char call) {
  return std::string(
             "INFO sip:a SIP/2.0\r\nSubject: text before the identifier\r\nCSeq: 1 INFO\r\nCall-ID: ") +
         call + "\r\nl: 42\r\n\r\n" + std::string(40, call) + "\r\n";
}

std::string encode_websocket(uint8_t first_byte, std::string payload) {
  for (size_t index = 0; index < payload.size(); ++index) payload[index] ^= "mask"[index % 4];
  return encode_integer(first_byte << 8 | 0xfe, 2) + encode_integer(payload.size(), 2) + "mask" + payload;
}

std::string encode_data_chunk(uint8_t flags, uint32_t sequence_number, const std::string& data) {
  return encode_integer(flags << 16 | (16 + data.size()), 4) + encode_integer(sequence_number, 4) +
         encode_integer(0, 8) + data + std::string(-data.size() % 4, 0);
}

class MessageExtractorTest : public testing::Test, public MessageSink {
 public:
  bool add_frame(const std::string& frame) {
    DecodedPacket packet;
    EXPECT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    return extractor.add_packet({++now, as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
  }
  void add_frames(const std::vector<std::string>& sequence) {
    for (const std::string& frame : sequence) add_frame(frame);
  }
  void advance_time(Duration duration) { extractor.expire_packets(now += duration); }

  MessageResult handle_message(const TransportMessage& message) override {
    const auto hep = parse_hep_packet(message.text);
    const auto sip = parse_sip_message(hep ? hep->payload : message.text);
    if (!sip || sip->call_id.empty()) return {};
    const size_t size =
        hep || sip->header_size == 0 ? message.text.size() : sip->header_size + sip->body.size();
    (message.is_complete ? messages : incomplete_messages).emplace_back(message.text.substr(0, size));
    const LegId leg{static_cast<uint64_t>(sip->call_id[0])};
    return {size, {MessageOwner::Kind::kCall, leg, leg.call_id_hash}};
  }
  void handle_packet(const MessageOwner& owner, CapturedPacket captured, bool is_reframed) override {
    const char call = static_cast<char>(owner.leg.call_id_hash);
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, captured.frame, packet), DecodeResult::kDecoded);
    payloads[call].emplace_back(as_text(packet.payload));
    if (!is_reframed) whole_frames[call].emplace_back(as_text(captured.frame));
  }
  void handle_other_datagram(Datagram datagram) override { other_datagrams.push_back(std::move(datagram)); }
  void handle_overflow(const Overflow&) override { ++overflow_count; }

  const Flow flow;
  const std::string first = make_message('#');
  const std::string second = make_message('$');
  Timestamp now = kDay;
  MessageExtractor extractor{*this, 1};
  std::vector<std::string> messages;
  std::vector<std::string> incomplete_messages;
  std::map<char, std::vector<std::string>> payloads;
  std::map<char, std::vector<std::string>> whole_frames;
  std::vector<Datagram> other_datagrams;
  int overflow_count = 0;
};

TEST_F(MessageExtractorTest, KeepsReorderedAndDuplicatedFragments) {
  std::vector<std::string> frames;
  for (const Flow& family : {flow, make_ipv6_flow()}) {
    for (const std::string& fragment : family.build_udp_fragments(first, 48))
      frames.insert(frames.begin(), 2, fragment);
  }
  add_frames(frames);
  EXPECT_THAT(messages, ElementsAre(first, first, first, first));
  EXPECT_THAT(whole_frames['#'], UnorderedElementsAreArray(frames));
}

TEST_F(MessageExtractorTest, JoinsFragmentsOfUnknownDirectionWithTheFirst) {
  const std::vector<std::string> fragments = flow.build_udp_fragments(first, 64);
  for (const size_t index : {1, 0, 2}) {
    const ByteView frame = as_bytes(fragments.at(index));
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, frame, packet), DecodeResult::kDecoded);
    extractor.add_packet({++now, frame, 0, 0, index == 0 ? Direction::kEgress : Direction::kUnknown}, packet,
                         kLinkTypeRawIp, 0);
  }
  EXPECT_THAT(messages, ElementsAre(first));
  EXPECT_EQ(whole_frames['#'], fragments);
}

TEST_F(MessageExtractorTest, ReassemblesFragmentsInsideFragmentedTunnel) {
  std::vector<std::string> frames;
  for (const std::string& inner : flow.build_udp_fragments(first, 96)) {
    const std::string payload = encode_integer(0x30ff0000 | inner.size(), 4) + "teid" + inner;
    std::ranges::copy(
        make_flow("198.19.0.1:2152", "198.19.0.2:2152").build_udp_fragments(payload, 48, frames.size()),
        std::back_inserter(frames));
  }
  add_frames(frames);
  EXPECT_THAT(messages, ElementsAre(first));
  EXPECT_EQ(whole_frames['#'], frames);
}

TEST_F(MessageExtractorTest, AssignsIncompleteDatagramAfterTimeout) {
  std::vector<std::string> fragments = flow.build_udp_fragments(first, 16);
  fragments.erase(fragments.end() - 2);
  add_frames(fragments);
  EXPECT_TRUE(whole_frames.empty());
  advance_time(kReassemblyTimeout);
  EXPECT_EQ(incomplete_messages.size(), 1u);
  EXPECT_EQ(whole_frames['#'], fragments);
}

TEST_F(MessageExtractorTest, ReturnsDatagramsThatAreNotSignaling) {
  const std::string video(300, '\x80');
  EXPECT_FALSE(add_frame(flow.build_udp(video)));
  add_frames(flow.build_udp_fragments(video, 200));
  ASSERT_EQ(other_datagrams.size(), 1u);
  EXPECT_EQ(other_datagrams[0].packets.size(), 2u);
  EXPECT_EQ(as_text(other_datagrams[0].get_frame()).substr(20), flow.encode_udp(video));
}

TEST_F(MessageExtractorTest, ReportsFragmentsBeyondMemoryLimit) {
  for (uint16_t id = 0; id < 1100; ++id)
    add_frame(flow.build_ip(kProtocolUdp, std::string(64'000, 'x'), id, 8, true));
  EXPECT_GT(overflow_count, 0);
  add_frames(flow.build_udp_fragments(first, 48, 2000));
  EXPECT_THAT(messages, ElementsAre(first));
}

TEST_F(MessageExtractorTest, ReframesUdpAggregate) {
  add_frame(flow.build_udp(first + second));
  EXPECT_THAT(payloads['#'], ElementsAre(first));
  EXPECT_THAT(payloads['$'], ElementsAre(second));
}

TEST_F(MessageExtractorTest, ReframesSharedSegmentAndItsRetransmission) {
  add_frames({flow.build_tcp(1, first + second), flow.build_tcp(1, first + second)});
  EXPECT_THAT(messages, ElementsAre(first, second));
  EXPECT_THAT(payloads['#'], ElementsAre(first, first));
  EXPECT_THAT(payloads['$'], ElementsAre(second, second));
  EXPECT_TRUE(whole_frames.empty());
}

TEST_F(MessageExtractorTest, KeepAlivesLeaveSegmentWhole) {
  const std::string frame = flow.build_tcp(5, "\r\n" + first + "\r\n\r\n" + first + "\r\n");
  add_frames({flow.build_tcp(1, "\r\n\r\n"), frame});
  advance_time(kReassemblyTimeout + 1);
  EXPECT_THAT(whole_frames['#'], ElementsAre(frame));
}

TEST_F(MessageExtractorTest, JoinsConnectionInsideMessage) {
  add_frame(flow.build_tcp(1, first.substr(30) + second));
  EXPECT_THAT(messages, ElementsAre(second));
  advance_time(kReassemblyTimeout + 1);
  EXPECT_THAT(payloads['$'], ElementsAre(second));
  advance_time(kMinute);
  EXPECT_THAT(payloads['$'], ElementsAre(second));
}

TEST_F(MessageExtractorTest, LostSegmentDelaysOnlyItsMessage) {
  add_frames({flow.build_tcp(0, first.substr(0, 110)), flow.build_tcp(first.size(), second)});
  EXPECT_THAT(payloads['$'], ElementsAre(second));
  advance_time(StreamFlow::kSegmentTimeout);
  EXPECT_THAT(incomplete_messages, ElementsAre(first.substr(0, 110)));
  EXPECT_EQ(whole_frames['#'].size(), 1u);
}

// The body of the first message ends with the parameter, and without a line break.
class UnterminatedBodyTest : public MessageExtractorTest, public testing::WithParamInterface<std::string> {
 public:
  const std::string headers =
      "INFO sip:a SIP/2.0\r\nCSeq: 1 INFO\r\nCall-ID: #\r\nl: " + std::to_string(GetParam().size()) +
      "\r\n\r\n";
  const std::vector<std::string> next_messages = {
      second, "SIP/2.0 200 OK\r\nCSeq: 1 BYE\r\nCall-ID: $\r\nl: 0\r\n\r\n",
      "ACK sip:a SIP/2.0\r\nCSeq: 1 ACK\r\nCall-ID: $\r\nl: 0\r\n\r\n"};
};

TEST_P(UnterminatedBodyTest, LateSegmentLeavesEachCallItsBytes) {
  uint32_t position = 0;
  for (const std::string& next : next_messages) {
    payloads.clear();
    position += 1000;
    add_frames(
        {flow.build_tcp(position + headers.size(), GetParam() + next), flow.build_tcp(position, headers)});
    EXPECT_THAT(payloads['#'], UnorderedElementsAreArray({headers, GetParam()}));
    EXPECT_THAT(payloads['$'], ElementsAre(next));
  }
  EXPECT_THAT(incomplete_messages, testing::IsEmpty());
}

TEST_P(UnterminatedBodyTest, LostSegmentLeavesNextCallItsMessage) {
  uint32_t position = 0;
  for (const std::string& next : next_messages) {
    payloads.clear();
    add_frame(flow.build_tcp(position += 1000, GetParam() + next));
    advance_time(StreamFlow::kSegmentTimeout + kSecond);
    EXPECT_THAT(payloads['$'], ElementsAre(next));
  }
}

INSTANTIATE_TEST_SUITE_P(Bodies, UnterminatedBodyTest,
                         testing::Values("x\r\n--part--", "two words ", "Duration=160", "</xml>", "PR",
                                         "text", "SIP/2.0 200 OK", std::string("\1\0\x90", 3)));

TEST_F(MessageExtractorTest, ExcessiveContentLengthDoesNotTakeNextMessage) {
  const std::string invalid = "INFO sip:a SIP/2.0\r\ni: #\r\nl: 4000000000\r\n\r\n";
  add_frame(flow.build_tcp(0, invalid + second));
  advance_time(StreamFlow::kSegmentTimeout + 1);
  EXPECT_THAT(payloads['#'], ElementsAre(invalid));
  EXPECT_THAT(payloads['$'], ElementsAre(second));
}

TEST_F(MessageExtractorTest, NewConnectionMayReuseSequenceNumbers) {
  add_frames({flow.build_tcp(1, first), flow.build_tcp(0, "", 0x02), flow.build_tcp(1, second)});
  EXPECT_THAT(payloads['#'], ElementsAre(first));
  EXPECT_THAT(payloads['$'], ElementsAre(second));
}

TEST_F(MessageExtractorTest, EveryCallGetsExactlyItsBytesUnderRandomSegmentation) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::string stream;
    std::string owners;
    std::vector<std::string> expected_messages;
    for (int index = 0; index < 12; ++index) {
      const char call = "#$%"[random() % 3];
      stream += expected_messages.emplace_back(make_message(call));
      owners.resize(stream.size(), call);
    }
    std::vector<std::pair<size_t, size_t>> segments;
    for (size_t offset = 0; offset < stream.size(); offset += segments.back().second) {
      if (random() % 4 == 0) segments.emplace_back(random() % stream.size(), 1 + random() % 300);
      segments.emplace_back(offset, 1 + random() % (seed % 2 == 0 ? 300 : 30));
    }
    if (seed % 3 != 0) std::ranges::shuffle(segments, random);
    std::map<char, size_t> expected_sizes;
    for (const auto& [offset, size] : segments) {
      add_frame(flow.build_tcp(0xffffff00 + offset, stream.substr(offset, size)));
      for (const char call : owners.substr(offset, size)) ++expected_sizes[call];
    }
    ASSERT_THAT(std::exchange(messages, {}), UnorderedElementsAreArray(expected_messages));
    std::map<char, size_t> sizes;
    for (const auto& [call, call_payloads] : std::exchange(payloads, {})) {
      for (const std::string& payload : call_payloads) {
        sizes[call] += payload.size();
        for (const char other : {'#', '$', '%'})
          ASSERT_TRUE(other == call || payload.find(other) == std::string::npos);
      }
    }
    ASSERT_EQ(sizes, expected_sizes);
    advance_time(kMinute);
  }
}

TEST_F(MessageExtractorTest, ReadsFragmentedWebSocketMessagesAfterHandshake) {
  const std::string handshake = "GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";
  const std::string frames = encode_websocket(0x01, first.substr(0, 50)) + encode_websocket(0x89, "") +
                             encode_websocket(0x80, first.substr(50)) + encode_websocket(0x82, second);
  add_frames({flow.build_tcp(0, handshake), flow.build_tcp(handshake.size(), frames.substr(0, 3)),
              flow.build_tcp(handshake.size() + 3, frames.substr(3))});
  EXPECT_THAT(messages, ElementsAre(first, second));
  EXPECT_EQ(payloads['#'].size(), 2u);
  EXPECT_THAT(payloads['$'], ElementsAre(encode_websocket(0x82, second)));
}

TEST_F(MessageExtractorTest, ReadsHepOverTcp) {
  const std::string stream = encode_hep(flow, first) + encode_hep(flow, second);
  add_frames({flow.build_tcp(0, stream.substr(0, 250)), flow.build_tcp(250, stream.substr(250))});
  EXPECT_THAT(messages, ElementsAre(encode_hep(flow, first), encode_hep(flow, second)));
}

TEST_F(MessageExtractorTest, ReassemblesAndUnbundlesSctpChunks) {
  const std::string acknowledgement = encode_integer(0x03000010, 4) + std::string(12, 0);
  const std::string head = flow.build_sctp(acknowledgement + encode_data_chunk(2, 7, first.substr(0, 41)));
  const std::string tail_chunk = encode_data_chunk(1, 8, first.substr(41));
  add_frames({flow.build_sctp(tail_chunk + encode_data_chunk(3, 9, second)), head, head});
  EXPECT_THAT(messages, ElementsAre(second, first));
  EXPECT_THAT(whole_frames['#'], ElementsAre(head, head));
  EXPECT_THAT(payloads['#'], testing::Contains(tail_chunk));
  EXPECT_THAT(payloads['$'], ElementsAre(encode_data_chunk(3, 9, second)));
}

TEST_F(MessageExtractorTest, JoinsHepConnectionInsidePacket) {
  add_frame(flow.build_tcp(0, encode_hep(flow, "{}").substr(9) + encode_hep(flow, first)));
  EXPECT_THAT(messages, ElementsAre(encode_hep(flow, first)));
}

TEST_F(MessageExtractorTest, ProxyHeaderStaysWithTheFirstMessage) {
  std::vector<std::string> frames;
  Flow connection;
  for (const std::string& header :
       {std::string("PROXY TCP4 198.18.0.9 198.18.0.2 4000 5060\r\n"),
        std::string("\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c", 16) + std::string(12, 'A')}) {
    ++connection.source.port;
    frames.push_back(connection.build_tcp(1, header + first));
    frames.push_back(connection.build_udp(header + first));
  }
  add_frames(frames);
  EXPECT_THAT(messages, ElementsAre(first, first, first, first));
  EXPECT_EQ(whole_frames['#'], frames);
}

TEST_F(MessageExtractorTest, ParsesHepVersions1And2) {
  for (const Flow& family : {flow, make_ipv6_flow()}) {
    const bool is_ipv4 = family.source.address.is_ipv4();
    for (const auto& [version, time_size] : {std::pair(1, 0), {2, 10}, {2, 12}}) {
      std::string packet =
          encode_integer(version << 24 | (is_ipv4 ? 0x100211 : 0x280a11), 4) + family.encode_ports();
      for (const Endpoint& endpoint : {family.source, family.destination})
        packet += as_text(endpoint.address.bytes).substr(is_ipv4 ? 12 : 0);
      packet += std::string(time_size, 'T') + first;
      const HepPacket hep = parse_hep_packet(packet).value();
      EXPECT_EQ(std::tie(hep.source, hep.destination, hep.payload),
                std::tie(family.source, family.destination, first));
    }
  }
}

}  // namespace
}  // namespace callcap::test_packets
