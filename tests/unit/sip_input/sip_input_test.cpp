#include "sip_input/sip_input.h"

#include <gmock/gmock.h>

#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {
namespace {

using testing::IsEmpty;

const Flow kTlsHop = make_flow("198.18.0.1:41000", "198.18.1.1:5061");
const Flow kUncapturedHop = make_flow("198.18.0.1:41000", "198.18.1.1:443");
const Flow kLoopbackHop = make_flow("127.0.0.1:9999", "127.0.0.1:9060");

std::string make_message(size_t size = 400, const std::string& transport = "TLS") {
  std::string message = "INFO sip:a SIP/2.0\r\nVia: SIP/2.0/" + transport + " host\r\nCall-ID: a\r\n\r\n";
  message.resize(size, 'x');
  return message;
}

std::string make_record(size_t plain_text_size, size_t overhead = 17) {
  return "\x17\3\3" + encode_integer(plain_text_size + overhead, 2) +
         std::string(plain_text_size + overhead, '\xa5');
}

std::string make_hello(char type) {
  return "\x16\3\1" + encode_integer(204, 2) + type + encode_integer(200, 3) + std::string(200, '\xa5');
}

class SipInputTest : public testing::Test, public SignalingSink {
 public:
  SipInputTest() {
    topology_->set_site("proxy", "");
    topology_->add_address(kTlsHop.destination.address, {"proxy"});
  }

  void send_frame(const std::string& frame) {
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
    input.add_packet({++now, as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
  }
  void send_bytes(const Flow& flow, const std::string& bytes) {
    uint32_t& position = positions_[flow.source];
    send_frame(flow.build_tcp(std::exchange(position, position + bytes.size()), bytes));
  }
  // Returns true if the copy is on time.
  bool send_copy(const Flow& flow, Duration age = 0, const std::string& message = make_message()) {
    send_frame(kLoopbackHop.build_udp(encode_hep(flow, message, "", 15, now - age)));
    return !last_event.send_time.is_late();
  }
  void send_copied_message(const Flow& flow = kTlsHop) {
    send_bytes(flow, make_record(400));
    EXPECT_TRUE(send_copy(flow));
  }
  void advance_time(Duration duration) {
    for (const Timestamp end = now + duration; now < end;) input.advance_time(now += 100 * kMillisecond);
  }
  bool is_covered(Timestamp time) const {
    return input.get_hep_coverage().begin()->second.covers_range({time, time + 1});
  }

  MessageResult handle_event(const SignalingEvent& event) override {
    last_event = {.send_time = event.send_time,
                  .is_hep_copy = event.is_hep_copy,
                  .hep_sender_key = event.hep_sender_key};
    return {event.sip ? event.message.text.size() : 0};
  }
  std::vector<MessageOwner> find_report_owners(std::string_view) override { return {}; }
  void handle_shared_packet(const MessageOwner&, Timestamp) override {}
  void handle_unreadable_message(UnreadableProtocol, const DecodedPacket&, Direction) override {
    ++record_count;
  }
  void handle_missing_signaling(const MissingSignaling& missing) override {
    missing_ranges.push_back(missing.range);
  }
  void handle_packet(const MessageOwner&, CapturedPacket, bool) override {}
  void handle_other_datagram(Datagram) override {}

 private:
  std::shared_ptr<Topology> topology_ = std::make_shared<Topology>();
  std::shared_ptr<const Topology> shared_topology_ = topology_;
  std::map<Endpoint, uint32_t> positions_;

 public:
  Timestamp now = 10 * kDay;
  SipInput input{"proxy", 1, {.sip_tls_ports = {5081}}, shared_topology_, *this};
  SignalingEvent last_event;
  std::vector<TimeRange> missing_ranges;
  int record_count = 0;
};

TEST_F(SipInputTest, CopyIsOnTimeWithinTwoTenthsOfASecond) {
  for (const auto& [age, is_on_time] : {std::pair(190, true), {-190, true}, {210, false}, {-210, false}})
    EXPECT_EQ(send_copy(kUncapturedHop, age * kMillisecond), is_on_time) << age;
  EXPECT_EQ(input.get_statistics().late_copy_count, 2u);
}

TEST_F(SipInputTest, ClockOffsetOfTheNodeIsNoDelay) {
  input.set_clock_offset(-5 * kSecond);
  EXPECT_TRUE(send_copy(kUncapturedHop, 5 * kSecond));
  EXPECT_FALSE(send_copy(kUncapturedHop, 6 * kSecond));
}

TEST_F(SipInputTest, LateCopyCanBeThirtySecondsOlderThanItSeems) {
  for (const auto& [age, expected_age] : {std::pair(-60, 30), {1, 31}, {70, 100}}) {
    send_copy(kUncapturedHop, age * kSecond);
    EXPECT_NEAR(now - last_event.send_time.earliest, expected_age * kSecond, kMillisecond);
  }
}

TEST_F(SipInputTest, CopyWithoutATimestampIsLate) {
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(send_copy(kUncapturedHop, now));
}

TEST_F(SipInputTest, RepeatedTimestampKeepsTheVerdictOfItsFirstCopy) {
  for (const Duration first_age : {Duration{0}, kSecond / 2}) {
    const Timestamp timestamp = now - first_age;
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(send_copy(kUncapturedHop, now - timestamp), first_age == 0);
      advance_time(300 * kMillisecond);
    }
  }
}

TEST_F(SipInputTest, OnlyTheNextCopyCoversTheSilenceOfAnUncapturedHop) {
  send_copy(kUncapturedHop);
  const Timestamp time = now + kSecond;
  advance_time(10 * kMinute);
  EXPECT_FALSE(is_covered(time));
  send_copy(kUncapturedHop);
  EXPECT_TRUE(is_covered(time));
}

TEST_F(SipInputTest, StallIsAnOutageFromTheLastCopyThatWasOnTime) {
  send_copy(kUncapturedHop);
  const Timestamp stall_start = now;
  advance_time(80 * kSecond);
  send_copy(kUncapturedHop, 5 * kSecond);
  advance_time(2 * kSecond);
  EXPECT_FALSE(is_covered(now - kSecond));
  send_copy(kUncapturedHop);
  EXPECT_FALSE(is_covered(stall_start + kSecond));
  EXPECT_TRUE(is_covered(stall_start - kSecond));
  EXPECT_TRUE(is_covered(now - kSecond));
}

TEST_F(SipInputTest, LateCopyOfAnUncapturedHopCoversNothingSinceItsEarliestSendTime) {
  send_copy(kUncapturedHop, 20 * kSecond);
  const Timestamp earliest_time = last_event.send_time.earliest;
  advance_time(kMinute);
  EXPECT_EQ(input.get_hep_coverage().begin()->second.watermark, earliest_time);
}

TEST_F(SipInputTest, RecordsShowThatASenderWithAWrongClockHasNoOutstandingCopy) {
  send_bytes(kTlsHop, make_record(400));
  EXPECT_FALSE(send_copy(kTlsHop, -kHour));
  advance_time(5 * kSecond);
  EXPECT_TRUE(is_covered(now - 1));
  send_bytes(kTlsHop, make_record(400));
  const Timestamp record_time = now;
  advance_time(kMinute);
  EXPECT_LE(input.get_hep_coverage().begin()->second.watermark, record_time);
}

TEST_F(SipInputTest, SilenceOfACapturedHopIsCovered) {
  for (const Flow& flow : {kTlsHop, make_flow("198.18.0.2:41000", "198.18.1.1:5081")}) {
    send_copied_message(flow);
    advance_time(5 * kSecond);
    EXPECT_TRUE(is_covered(now - 1));
  }
  EXPECT_THAT(missing_ranges, IsEmpty());
}

TEST_F(SipInputTest, CopyOfACapturedPlainMessageIsADuplicate) {
  const Flow flow = make_flow("198.18.0.1:5060", "198.18.1.1:5060");
  send_copied_message();
  EXPECT_FALSE(last_event.is_duplicate());
  send_frame(flow.build_udp(make_message(400, "UDP")));
  send_copy(flow, 0, make_message(400, "UDP"));
  EXPECT_TRUE(last_event.is_duplicate());
}

TEST_F(SipInputTest, RecordWithoutACopyIsMissingAndNeverCovered) {
  send_copied_message();
  advance_time(5 * kSecond);
  send_bytes(kTlsHop, make_record(400));
  const Timestamp time = now;
  for (int count = 0; count < 30; ++count) {
    advance_time(100 * kMillisecond);
    EXPECT_FALSE(is_covered(time + 1));
  }
  ASSERT_EQ(missing_ranges.size(), 1u);
  EXPECT_TRUE(missing_ranges[0].contains(time));
}

TEST_F(SipInputTest, OmittedCopyIsFoundAmongOthersOfItsSize) {
  send_copied_message();
  send_bytes(kTlsHop, make_record(400));
  const Timestamp time = now;
  for (int count = 0; count < 30; ++count) {
    advance_time(100 * kMillisecond);
    send_copied_message();
  }
  ASSERT_EQ(missing_ranges.size(), 1u);
  EXPECT_TRUE(missing_ranges[0].contains(time));
  EXPECT_TRUE(is_covered(time + kSecond));
}

TEST_F(SipInputTest, OverdueRecordRevealsADelayThatAFastClockHides) {
  send_copied_message();
  send_bytes(kTlsHop, make_record(400));
  advance_time(3 * kSecond);
  EXPECT_FALSE(send_copy(kTlsHop));
  EXPECT_FALSE(send_copy(kTlsHop.get_reverse()));
  send_bytes(kTlsHop, make_record(400));
  EXPECT_FALSE(send_copy(kTlsHop)) << "the record can be that of a later message";
  advance_time(31 * kSecond);
  send_copied_message();
}

TEST_F(SipInputTest, RecordsNeedNotMatchMessagesOrSegments) {
  send_copied_message();
  const std::string records =
      make_record(900, 24) + make_record(300, 24) + make_record(300, 24) + make_record(4);
  for (size_t offset = 0; offset < records.size(); offset += 700)
    send_bytes(kTlsHop, records.substr(offset, 700));
  for (const size_t size : {500, 400, 600}) send_copy(kTlsHop, 0, make_message(size));
  // A sent message is copied first.
  for (const size_t size : {400, 1200, 500}) send_copy(kTlsHop.get_reverse(), 0, make_message(size));
  for (const size_t size : {400, 1200, 500}) send_bytes(kTlsHop.get_reverse(), make_record(size, 81));
  advance_time(3 * kSecond);
  EXPECT_THAT(missing_ranges, IsEmpty());
}

TEST_F(SipInputTest, HandshakesKeepAlivesAndRetransmissionsAreNoMessages) {
  const Flow server = kTlsHop.get_reverse();
  send_bytes(kTlsHop, make_hello(1));
  send_bytes(server, make_hello(2) + make_record(6) + make_record(900) + make_record(260) + make_record(52));
  send_bytes(kTlsHop, make_record(52));
  send_bytes(server, make_record(230) + make_record(230));
  send_bytes(kTlsHop, make_record(4));
  EXPECT_EQ(record_count, 0);
  send_bytes(kTlsHop, make_record(400));
  send_frame(kTlsHop.build_tcp(make_hello(1).size() + make_record(52).size() + make_record(4).size(),
                               make_record(400)));
  EXPECT_EQ(record_count, 1);
}

TEST_F(SipInputTest, HepOfAnUnlistedSenderIsCounted) {
  send_frame(make_flow("198.18.7.1:9999", "198.18.1.1:9060").build_udp(encode_hep(kTlsHop, make_message())));
  EXPECT_EQ(input.get_statistics().unlisted_hep_packet_count, 1u);
  EXPECT_FALSE(last_event.is_hep_copy);
}

}  // namespace
}  // namespace callcap::test_packets
