#include "dump/dtmf_lister.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

std::string make_endpoint(uint8_t host) {
  return encode_endpoint(*parse_endpoint(fmt::format("198.18.0.{}:{}", host, 5000 + host)));
}

TEST(DtmfListerTest, ListsEachDigitOnceAcrossHopsAndRetransmissions) {
  TestCall call;
  call.send_packet(1, 2, 0, "INVITE sip:a SIP/2.0\r\n\r\na=rtpmap:96 telephone-event/8000\r\n");
  for (const uint16_t source : {1, 2}) {
    pb::MediaHop& hop = *call.manifest.add_media_path();
    hop.set_direction("caller_to_callee");
    hop.set_source(make_endpoint(source));
    hop.set_destination(make_endpoint(source + 1));
    for (uint32_t index = 0; index < 10; ++index) {
      std::string packet = make_rtp_payload(0, index / 5 * 5).substr(0, kRtpFixedHeaderSize);
      packet[1] = 96;
      packet[3] = index;
      packet += {11, 0, 0, static_cast<char>(80 * std::min(1 + index % 5, 3u))};
      call.send_packet(source, source + 1, kSecond + (index * 20 + source) * kMillisecond, packet);
    }
    for (const int second : {3, 4}) {
      call.send_packet(
          source + 1, source, second * kSecond,
          fmt::format("INFO sip:a SIP/2.0\r\ni: {}\r\nf: <sip:b>;tag=b\r\nCSeq: 5 INFO\r\n"
                      "Content-Type: application/dtmf-relay\r\n\r\nSignal= 10\r\nDuration=250\r\n",
                      source));
    }
  }
  auto slices = call.finish_fragments();
  DtmfLister lister(call.manifest);
  for (auto& [slice, fragments] : slices) ASSERT_TRUE(lister.add_slice(std::move(fragments)).ok());
  const auto body = lister.finish_list().value();
  std::vector<std::string> events;
  for (auto event : body["events"]) {
    event.erase("time");
    events.push_back(event.dump());
  }
  constexpr const char* kRtpEvent =
      R"({"direction":"caller_to_callee","digit":"#","duration_ms":30,"transport":"rtp"})";
  EXPECT_THAT(
      events,
      testing::ElementsAre(
          kRtpEvent, kRtpEvent,
          R"({"direction":"callee_to_caller","digit":"*","duration_ms":250,"transport":"sip_info"})"));
}

// The caller is host 1.
class DtmfCallTest : public testing::Test {
 protected:
  DtmfCallTest() {
    call.manifest.mutable_legs(0)->mutable_state()->set_from_tag("caller");
    call.send_packet(
        1, 2, 0, "INVITE sip:a SIP/2.0\r\n\r\na=rtpmap:96 telephone-event/8000\r\na=rtpmap:97 red/8000\r\n");
    hop.set_direction("caller_to_callee");
    hop.set_source(make_endpoint(2));
    hop.set_destination(make_endpoint(3));
  }

  void send_info(Duration time, int sequence_number, int digit,
                 const char* start_line = "INFO sip:a SIP/2.0") {
    call.send_packet(1, 2, time,
                     fmt::format("{}\r\ni: a@example.com\r\nf: <sip:b>;tag=caller\r\nCSeq: {} INFO\r\n"
                                 "Content-Type: application/dtmf-relay\r\n\r\nSignal={}\r\nDuration=100\r\n",
                                 start_line, sequence_number, digit));
  }

  // Sends the last packet of an event of 800 ticks.
  void send_event(Duration time, char digit) {
    std::string packet = make_rtp_payload(0, time / kMillisecond).substr(0, kRtpFixedHeaderSize);
    packet[1] = 96;
    call.send_packet(2, 3, time, packet + std::string{digit, 0, 3, 32});
  }

  static std::string encode_event(char digit, bool is_end, uint16_t duration) {
    return {digit, static_cast<char>(is_end ? 0x8a : 0x0a), static_cast<char>(duration >> 8),
            static_cast<char>(duration)};
  }

  // Both indexes are in periods of 20 ms.
  void send_payload(int time_index, int timestamp_index, const std::string& payload,
                    uint8_t payload_type = 96) {
    std::string packet = make_rtp_payload(0, timestamp_index).substr(0, kRtpFixedHeaderSize);
    packet[1] = static_cast<char>(payload_type);
    call.send_packet(2, 3, time_index * 20 * kMillisecond, packet + payload);
  }

  std::vector<std::string> list_events() {
    auto slices = call.finish_fragments();
    DtmfLister lister(call.manifest);
    for (auto& [slice, fragments] : slices) EXPECT_TRUE(lister.add_slice(std::move(fragments)).ok());
    const auto body = lister.finish_list().value();
    std::vector<std::string> events;
    for (const auto& event : body["events"]) {
      EXPECT_EQ(event["direction"], "caller_to_callee");
      events.push_back(event["digit"].get<std::string>() + ' ' + event["duration_ms"].dump());
    }
    return events;
  }

  TestCall call;
  pb::MediaHop& hop = *call.manifest.add_media_path();
};

TEST_F(DtmfCallTest, MatchesDigitsThatAGatewayQueues) {
  for (const int index : {0, 1, 2, 3}) send_info(kSecond + index * kMillisecond, index + 2, 1 + index / 2);
  for (const int index : {0, 1, 2, 3}) send_event(kSecond + (20 + 300 * index) * kMillisecond, 1 + index / 2);
  send_event(4 * kSecond, 2);
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "1 100", "2 100", "2 100", "2 100"));
}

TEST_F(DtmfCallTest, MarkerBitSeparatesEqualDigitsWithOneTimestamp) {
  for (int index = 0; index < 12; ++index) {
    std::string packet = make_rtp_payload(0, 0).substr(0, kRtpFixedHeaderSize);
    packet[1] = static_cast<char>(index % 3 == 0 ? 96 | 0x80 : 96);
    packet[3] = static_cast<char>(index);
    packet += encode_event(index < 6 ? 1 : 0, index % 3 != 0, index % 3 == 0 ? 160 : 320);
    // The second copy follows the start of the next digit.
    for (const Duration delay : {0, 70})
      call.send_packet(2, 3, kSecond + (index * 20 + delay) * kMillisecond, packet);
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("1 40", "1 40", "0 40", "0 40"));
}

TEST_F(DtmfCallTest, RepeatedEndPacketsWithNewTimestampsAreOneEvent) {
  for (const uint32_t index : {50, 51, 52, 60, 61, 62}) {
    std::string packet = make_rtp_payload(0, index).substr(0, kRtpFixedHeaderSize);
    packet[1] = 96;
    call.send_packet(2, 3, index * 20 * kMillisecond, packet + "\x01\x80\x03\x20");
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "1 100"));
}

TEST_F(DtmfCallTest, AdjacentEqualDigitsKeepTheirEndPackets) {
  for (const uint32_t index : {50, 55, 60}) {
    std::string packet = make_rtp_payload(0, index).substr(0, kRtpFixedHeaderSize);
    packet[1] = 96;
    call.send_packet(2, 3, index * 20 * kMillisecond, packet + "\x01\x0a\x01\x90");
    call.send_packet(2, 3, (index + 2) * 20 * kMillisecond, packet + "\x01\x8a\x03\x20");
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "1 100", "1 100"));
}

TEST_F(DtmfCallTest, SegmentsOfALongEventAreOneDigit) {
  for (int index = 0; index < 900; ++index)
    send_payload(50 + index, 50 + index / 409 * 409, encode_event(11, index == 899, 160 * (index % 409 + 1)));
  send_payload(960, 960, encode_event(11, true, 800));
  EXPECT_THAT(list_events(), testing::ElementsAre("# 18000", "# 100"));
}

TEST_F(DtmfCallTest, TimestampThatAdvancesInEachPacketGivesOneDigit) {
  for (const int start : {50, 60}) {
    for (int index = 0; index < 7; ++index)
      send_payload(start + index, start + index, encode_event(1, index >= 4, 160 * std::min(index + 1, 5)));
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "1 100"));
}

TEST_F(DtmfCallTest, EqualDigitsWithoutMarkerAndEndStaySeparate) {
  for (const int start : {50, 57}) {
    for (int index = 0; index < 5; ++index)
      send_payload(start + index, start, encode_event(1, false, 160 * (index + 1)));
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "1 100"));
}

TEST_F(DtmfCallTest, ReadsRedundantPackedAndPaddedEvents) {
  send_payload(50, 50, '\x60' + encode_event(1, true, 800), 97);
  // The redundant blocks repeat the first event, and have one whose own packets were lost.
  const std::string block_headers("\xe0\x32\x00\x04\xe0\x19\x00\x04\x60", 9);
  send_payload(
      70, 70,
      block_headers + encode_event(1, true, 800) + encode_event(2, true, 800) + encode_event(3, true, 800),
      97);
  send_payload(75, 75, block_headers + encode_event(9, true, 800), 97);
  send_payload(90, 80, encode_event(4, true, 800) + encode_event(5, true, 1024));
  send_payload(100, 100, encode_event(6, true, 1024) + std::string(18, 0));
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100", "2 100", "3 100", "4 100", "5 128", "6 128"));
}

TEST_F(DtmfCallTest, ReadsTheOtherBodyTypesOfInfo) {
  int sequence_number = 0;
  for (const auto& [type, body] :
       {std::pair<std::string, std::string>("audio/telephone-event", encode_event(11, true, 800)),
        {"application/vnd.nortelnetworks.digits", "p=Digit-Collection\r\ny=Digits\r\nd=7\r\n"}}) {
    ++sequence_number;
    call.send_packet(
        1, 2, sequence_number * kSecond,
        fmt::format("INFO sip:a SIP/2.0\r\ni: a@example.com\r\nf: <sip:b>;tag=caller\r\nCSeq: {} INFO\r\n"
                    "Content-Type: {}\r\n\r\n{}",
                    sequence_number, type, body));
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("# 100", "7 0"));
}

TEST_F(DtmfCallTest, ListsAChallengedInfoOnce) {
  send_info(kSecond, 2, 5);
  send_info(kSecond + kMillisecond, 2, 5, "SIP/2.0 407 Proxy Authentication Required");
  send_info(2 * kSecond, 3, 5);
  send_info(2 * kSecond + kMillisecond, 2, 5, "SIP/2.0 407 Proxy Authentication Required");
  send_info(3 * kSecond, 4, 5);
  EXPECT_THAT(list_events(), testing::ElementsAre("5 100", "5 100"));
}

TEST_F(DtmfCallTest, ListsARetriedInfoOnceAndAnUnsupportedOneEachTime) {
  send_info(kSecond, 2, 5);
  send_info(kSecond + kMillisecond, 2, 5, "SIP/2.0 491 Request Pending");
  send_info(2 * kSecond, 3, 5);
  send_info(3 * kSecond, 4, 6);
  send_info(3 * kSecond + kMillisecond, 4, 6, "SIP/2.0 415 Unsupported Media Type");
  send_info(4 * kSecond, 5, 6);
  EXPECT_THAT(list_events(), testing::ElementsAre("5 100", "6 100", "6 100"));
}

TEST_F(DtmfCallTest, ListsEachDigitOfACollection) {
  call.send_packet(1, 2, kSecond,
                   "INFO sip:a SIP/2.0\r\ni: a@example.com\r\nf: <sip:b>;tag=caller\r\nCSeq: 2 INFO\r\n"
                   "Content-Type: application/vnd.nortelnetworks.digits\r\n\r\ny=Digits\r\nd=122#\r\n");
  EXPECT_THAT(list_events(), testing::ElementsAre("1 0", "2 0", "2 0", "# 0"));
}

// The parameter is the index of the digit whose copy is late.
class DtmfRelayTest : public DtmfCallTest, public testing::WithParamInterface<int> {};

TEST_P(DtmfRelayTest, ListsADigitOnceIfARelayDelaysItsCopy) {
  pb::MediaHop& input = *call.manifest.add_media_path() = hop;
  input.set_source(make_endpoint(1));
  input.set_destination(make_endpoint(2));
  int index = 0;
  for (const char digit : {4, 1, 2, 3, 2}) {
    std::string packet =
        make_rtp_payload(0, 25 * index).substr(0, kRtpFixedHeaderSize) + encode_event(digit, true, 800);
    packet[1] = 96;
    const Duration time = kSecond + index * 500 * kMillisecond;
    call.send_packet(1, 2, time, packet);
    call.send_packet(2, 3, time + (index++ == GetParam() ? 720 : 1) * kMillisecond, packet);
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("4 100", "1 100", "2 100", "3 100", "2 100"));
}

INSTANTIATE_TEST_SUITE_P(EachDigit, DtmfRelayTest, testing::Range(0, 5));

TEST_F(DtmfCallTest, UsesTheClockRateOfTheEvents) {
  hop.set_codec("OPUS");
  send_event(kSecond, 1);
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100"));
}

TEST_F(DtmfCallTest, DistinguishesHopsWithEqualPortsAndSsrc) {
  *call.manifest.add_media_path() = hop;
  hop.set_direction("callee_to_caller");
  hop.set_source(encode_endpoint(*parse_endpoint("198.18.0.9:5002")));
  send_event(kSecond, 1);
  EXPECT_THAT(list_events(), testing::ElementsAre("1 100"));
}

}  // namespace
}  // namespace callcap::test
