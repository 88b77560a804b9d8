#include "tls/tls_decryptor.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "tls/record_decryptor.h"
#include "unit/tls/test_session.h"

namespace callcap {
namespace {

using enum DecryptionFailure::Cause;
using testing::ElementsAre;
using testing::IsEmpty;

const Suite kTls13Suites[] = {{TLS1_3_VERSION, "TLS_AES_128_GCM_SHA256"},
                              {TLS1_3_VERSION, "TLS_AES_256_GCM_SHA384"},
                              {TLS1_3_VERSION, "TLS_CHACHA20_POLY1305_SHA256"}};
const Suite kTls12Suites[] = {{TLS1_2_VERSION, "ECDHE-ECDSA-AES128-GCM-SHA256"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-GCM-SHA384"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-CHACHA20-POLY1305"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-CCM"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-CCM8"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-ARIA128-GCM-SHA256"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-SHA"},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-SHA", SSL_OP_NO_ENCRYPT_THEN_MAC},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-SHA256", SSL_OP_NO_ENCRYPT_THEN_MAC},
                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-SHA384"}};
const Suite kTls13CcmSuites[] = {{TLS1_3_VERSION, "TLS_AES_128_CCM_SHA256"},
                                 {TLS1_3_VERSION, "TLS_AES_128_CCM_8_SHA256"}};

class DecryptorTest : public testing::Test {
 protected:
  explicit DecryptorTest(const Suite& suite = {}) : session_(suite) {}

  // Alternates between the client and the server.
  void send_messages(int count, size_t body_size = 100) {
    for (int index = 0; index < count; ++index) {
      sent_.push_back(make_message(sent_.size(), body_size));
      session_.send_text(index % 2, sent_.back());
    }
  }

  void add_segments(std::vector<Segment>& segments) {
    const CaptureInterface interface = {"eth0", kLinkTypeRawIp};
    for (const Segment& segment : std::exchange(segments, {})) {
      if (segment.time >= now_ + 100 * kMillisecond) advance_time(segment.time - now_);
      const Bytes frame = segment.build_frame();
      const Observation observation = {segment.time, frame};
      messages_.add_packets(decryptor_.decrypt_packets({&observation, 1}, {&interface, 1}));
    }
  }

  void advance_time(Duration duration) {
    messages_.add_packets(decryptor_.advance_time(now_ += duration));
    std::ranges::copy(decryptor_.take_failures(), std::back_inserter(failures_));
  }

  void decrypt_session() {
    decryptor_.add_keys(session_.key_log);
    add_segments(session_.segments);
    finish_input();
  }

  void finish_input() {
    now_ = session_.time;
    for (int step = 0; step < 100; ++step) advance_time(100 * kMillisecond);
  }

  std::set<DecryptionFailure::Cause> list_causes() const {
    std::set<DecryptionFailure::Cause> causes;
    for (const DecryptionFailure& failure : failures_) causes.insert(failure.cause);
    return causes;
  }

  bool has_failure_at(Timestamp time) const {
    return std::ranges::any_of(failures_, [&](const auto& failure) { return failure.range.contains(time); });
  }

  void expect_all_messages() {
    EXPECT_EQ(messages_.texts, sent_);
    EXPECT_EQ(messages_.other_payload_count, 0);
    EXPECT_THAT(list_causes(), IsEmpty());
  }

  TestSession session_;
  TlsDecryptor decryptor_{{}, 1, 7};
  Timestamp now_ = 0;
  std::vector<std::string> sent_;
  MessageList messages_;
  std::vector<DecryptionFailure> failures_;
};

class SuiteTest : public testing::WithParamInterface<Suite>, public DecryptorTest {
 protected:
  SuiteTest() : DecryptorTest(GetParam()) {}
};
class Tls13Test : public SuiteTest {};
class Tls12Test : public SuiteTest {};

INSTANTIATE_TEST_SUITE_P(Tls13, SuiteTest, testing::ValuesIn(kTls13Suites));
INSTANTIATE_TEST_SUITE_P(Tls13Ccm, SuiteTest, testing::ValuesIn(kTls13CcmSuites));
INSTANTIATE_TEST_SUITE_P(Tls12, SuiteTest, testing::ValuesIn(kTls12Suites));
INSTANTIATE_TEST_SUITE_P(Suites, Tls13Test, testing::ValuesIn(kTls13Suites));
INSTANTIATE_TEST_SUITE_P(Suites, Tls12Test, testing::ValuesIn(kTls12Suites));

TEST_P(SuiteTest, MessageHasTheTimeOfItsLastSegment) {
  session_.connect();
  send_messages(1, 40'000);
  const Timestamp time = session_.time - kMillisecond;
  send_messages(3);
  decrypt_session();
  expect_all_messages();
  EXPECT_EQ(messages_.times.at(0), time);
}

TEST_P(SuiteTest, DecryptsWithClientCertificateAndTinySegments) {
  session_.max_segment_size = 7;
  session_.require_client_certificate();
  session_.connect();
  send_messages(4);
  decrypt_session();
  expect_all_messages();
}

TEST_P(SuiteTest, SeparatesMessagesInOneRecordAndJoinsThoseInSeveral) {
  session_.connect();
  sent_ = {make_message(0), make_message(1), make_message(2)};
  session_.send_text(kClient, "\r\n\r\n");
  session_.send_text(kClient, sent_[0] + sent_[1] + sent_[2].substr(0, 5), false);
  session_.send_text(kClient, sent_[2].substr(5));
  decrypt_session();
  expect_all_messages();
}

TEST_P(SuiteTest, DecryptsResumedSessionOnTheSamePorts) {
  session_.connect();
  send_messages(2);
  session_.connect();
  ASSERT_TRUE(SSL_session_reused(session_.get_ssl(kClient)));
  send_messages(2);
  decrypt_session();
  expect_all_messages();
}

TEST_P(SuiteTest, JoinsConnectionAfterItsHandshake) {
  for (uint16_t port = 1; port <= 5; ++port) {
    TestSession other(GetParam(), port);
    other.connect();
    decryptor_.add_keys(other.make_extended_key_log());
  }
  session_.connect();
  send_messages(1500);
  session_.segments.clear();
  sent_.clear();
  send_messages(6);
  session_.key_log = session_.make_extended_key_log();
  decrypt_session();
  expect_all_messages();
}

TEST_P(SuiteTest, LostClientHelloCostsNoMessage) {
  session_.connect();
  send_messages(4);
  session_.segments.erase(session_.segments.begin());
  decrypt_session();
  EXPECT_EQ(messages_.texts, sent_);
}

TEST_P(SuiteTest, ReorderedAndRepeatedSegmentsLoseNothing) {
  session_.connect();
  const size_t start = session_.segments.size();
  session_.max_segment_size = 150;
  send_messages(8, 300);
  const std::span<Segment> data = std::span(session_.segments).subspan(start);
  const std::vector<Segment> copies(data.begin(), data.end());
  std::ranges::shuffle(data, std::mt19937(1));
  session_.segments.insert(session_.segments.end(), copies.begin(), copies.end());
  for (size_t index = start; index < session_.segments.size(); ++index)
    session_.segments[index].time = session_.time;
  decrypt_session();
  EXPECT_THAT(messages_.texts, testing::UnorderedElementsAreArray(sent_));
  EXPECT_THAT(list_causes(), IsEmpty());
}

TEST_P(SuiteTest, JoinsThePaddedRecordsOfMessagesInAnyOrder) {
  session_.connect();
  SSL_set_block_padding(session_.get_ssl(kClient), 64);
  send_messages(2);
  std::mt19937 random(3);
  for (int round = 0; round < 50; ++round) {
    const size_t start = session_.segments.size();
    std::string text;
    for (int index = 0; index < 3; ++index) text += sent_.emplace_back(make_message(sent_.size(), 300));
    for (size_t offset = 0, size = 0; offset < text.size(); offset += size)
      session_.send_text(kClient, text.substr(offset, size = 100 + random() % 200));
    const std::span<Segment> segments = std::span(session_.segments).subspan(start);
    std::ranges::shuffle(segments, random);
    for (Segment& segment : segments) segment.time = session_.time;
  }
  decrypt_session();
  EXPECT_THAT(messages_.texts, testing::UnorderedElementsAreArray(sent_));
  EXPECT_THAT(list_causes(), IsEmpty());
}

TEST_P(SuiteTest, LateKeyJoinsReorderedRecords) {
  session_.connect();
  SSL_set_block_padding(session_.get_ssl(kClient), 64);
  send_messages(2);
  const size_t start = session_.segments.size();
  const std::string& text = sent_.emplace_back(make_message(2, 300));
  session_.send_text(kClient, text.substr(0, 200));
  const size_t middle = session_.segments.size();
  session_.send_text(kClient, text.substr(200));
  std::rotate(session_.segments.begin() + start, session_.segments.begin() + middle, session_.segments.end());
  for (Segment& segment : std::span(session_.segments).subspan(start)) segment.time = session_.time;
  add_segments(session_.segments);
  decrypt_session();
  EXPECT_THAT(messages_.texts, testing::UnorderedElementsAreArray(sent_));
}

TEST_P(SuiteTest, LaterMessagesDoNotDelayTheFailureOfAnIncompleteOne) {
  session_.connect();
  send_messages(2);
  const std::string text = make_message(9, 300);
  session_.send_text(kClient, text.substr(0, text.size() - 100));
  const Timestamp time = session_.time - kMillisecond;
  session_.time += kSecond;
  session_.send_text(kClient, text.substr(text.size() - 100));
  session_.segments.end()[-2].payload.back() ^= 1;
  for (int index = 0; index < 12; ++index) {
    session_.time += kSecond;
    send_messages(2);
  }
  decryptor_.add_keys(session_.key_log);
  add_segments(session_.segments);
  EXPECT_TRUE(has_failure_at(time));
  EXPECT_THAT(messages_.texts, testing::IsSupersetOf(sent_));
}

TEST_P(SuiteTest, LostLastMessageIsShownByItsAcknowledgement) {
  session_.connect();
  send_messages(2);
  session_.time += kMinute;
  session_.send_text(kClient, make_message(9));
  const Timestamp lost_time = session_.segments.end()[-2].time;
  session_.segments.erase(session_.segments.end() - 2);
  decrypt_session();
  EXPECT_EQ(messages_.texts, sent_);
  EXPECT_THAT(list_causes(), ElementsAre(kLostSegment));
  EXPECT_TRUE(has_failure_at(lost_time));
}

TEST_P(SuiteTest, EveryMessageIsDecryptedOrInAFailureAfterRandomLosses) {
  session_.connect();
  std::mt19937 random(2);
  std::vector<Timestamp> times;
  std::vector<bool> is_intact;
  for (int index = 0; index < 400; ++index) {
    const size_t start = session_.segments.size();
    sent_.push_back(make_message(index, index % 20 == 0 ? 20'000 : random() % 3000));
    session_.time += random() % 2 * random() % kSecond;
    session_.send_text(random() % 2, sent_.back());
    times.push_back(session_.time - kMillisecond);
    const auto lost = std::remove_if(
        session_.segments.begin() + start, session_.segments.end(),
        [&](const Segment& segment) { return !segment.payload.empty() && random() % 20 == 0; });
    is_intact.push_back(lost == session_.segments.end());
    session_.segments.erase(lost, session_.segments.end());
  }
  decrypt_session();
  for (size_t index = 0; index < sent_.size(); ++index) {
    EXPECT_EQ(std::ranges::count(messages_.texts, sent_[index]), is_intact[index]) << index;
    EXPECT_TRUE(is_intact[index] || has_failure_at(times[index])) << index;
  }
  // A message that lacks a record has no bytes of another.
  for (const std::string& text : messages_.texts) {
    const int number = std::stoi(std::string(parse_sip_message(text)->call_id));
    EXPECT_TRUE(sent_.at(number).starts_with(text)) << number;
  }
}

TEST_P(SuiteTest, ContinuesAfterALongLoss) {
  session_.connect();
  send_messages(2);
  const std::vector<Segment> captured = session_.segments;
  send_messages(3000);
  session_.segments = captured;
  send_messages(20);
  decrypt_session();
  EXPECT_EQ(messages_.texts.back(), sent_.back());
  EXPECT_TRUE(list_causes().contains(kLostSegment));
}

TEST_P(SuiteTest, MissingKeyIsAFailureAndPassesTheRecordsOn) {
  session_.connect();
  send_messages(1);
  const Timestamp time = session_.time - kMillisecond;
  session_.key_log.clear();
  decrypt_session();
  EXPECT_THAT(messages_.texts, IsEmpty());
  EXPECT_GE(messages_.other_payload_count, 1);
  EXPECT_THAT(list_causes(), ElementsAre(kMissingKey));
  EXPECT_TRUE(has_failure_at(time));
}

TEST_P(SuiteTest, WrongKeyIsAFailure) {
  session_.connect();
  send_messages(2);
  for (size_t end = 0; (end = session_.key_log.find('\n', end + 1)) != std::string::npos;)
    session_.key_log[end - 1] = session_.key_log[end - 1] == '0' ? '1' : '0';
  decrypt_session();
  EXPECT_THAT(messages_.texts, IsEmpty());
  EXPECT_THAT(list_causes(), ElementsAre(kMissingKey));
}

TEST_P(SuiteTest, LateKeyGivesTheMessagesAndAFailureUntilThen) {
  session_.connect();
  send_messages(2);
  add_segments(session_.segments);
  advance_time(kSecond);
  session_.time = now_;
  decrypt_session();
  EXPECT_EQ(messages_.texts, sent_);
  EXPECT_THAT(list_causes(), ElementsAre(kMissingKey, kLateKey));
  EXPECT_TRUE(has_failure_at(messages_.times.at(0)));
}

TEST_P(SuiteTest, RestoredStateContinuesInsideARecordAndHasNoKey) {
  session_.connect();
  send_messages(3, 20'000);
  std::vector<Segment> rest(session_.segments.end() - 3, session_.segments.end());
  session_.segments.resize(session_.segments.size() - rest.size());
  decryptor_.add_keys(session_.key_log);
  add_segments(session_.segments);
  const Bytes state = decryptor_.save_connections(/*saves_all=*/false);
  decryptor_.clear_connections();
  ASSERT_TRUE(decryptor_.restore_connections(state));
  add_segments(rest);
  finish_input();
  expect_all_messages();

  TlsDecryptor without_keys({}, 1, 7);
  ASSERT_TRUE(without_keys.restore_connections(state));
  const CaptureInterface interface = {"eth0", kLinkTypeRawIp};
  session_.send_text(kServer, make_message(5));
  const Bytes frame = session_.segments[0].build_frame();
  const Observation observation = {session_.time, frame};
  without_keys.decrypt_packets({&observation, 1}, {&interface, 1});
  EXPECT_EQ(without_keys.take_failures().at(0).cause, kMissingKey);
}

TEST_P(Tls13Test, JoinsConnectionWithStandardKeyLog) {
  session_.connect();
  send_messages(10);
  SSL_key_update(session_.get_ssl(kClient), SSL_KEY_UPDATE_REQUESTED);
  send_messages(10);
  session_.segments.clear();
  sent_.clear();
  send_messages(4);
  decrypt_session();
  expect_all_messages();
}

TEST_P(Tls13Test, FollowsKeyUpdatesAndPaddingInsideMessages) {
  session_.connect();
  SSL_set_block_padding(session_.get_ssl(kClient), 256);
  for (int index = 0; index < 10; ++index) {
    sent_.push_back(make_message(index));
    session_.send_text(kClient, sent_.back().substr(0, 50));
    SSL_key_update(session_.get_ssl(kClient), SSL_KEY_UPDATE_REQUESTED);
    session_.send_text(kClient, sent_.back().substr(50));
    send_messages(2);
  }
  decrypt_session();
  expect_all_messages();
}

TEST_P(Tls13Test, ContinuesAfterALostKeyUpdate) {
  session_.connect();
  send_messages(2);
  SSL_key_update(session_.get_ssl(kClient), SSL_KEY_UPDATE_NOT_REQUESTED);
  session_.send_text(kClient, make_message(9));
  session_.segments.erase(session_.segments.end() - 2);
  send_messages(4);
  decrypt_session();
  EXPECT_EQ(messages_.texts, sent_);
  EXPECT_THAT(list_causes(), ElementsAre(kLostSegment));
}

TEST_P(Tls12Test, FollowsRenegotiation) {
  session_.connect();
  send_messages(4);
  ASSERT_TRUE(SSL_renegotiate(session_.get_ssl(kClient)));
  SSL_do_handshake(session_.get_ssl(kClient));
  session_.exchange_records();
  ASSERT_EQ(std::ranges::count(session_.key_log, '\n'), 2);
  send_messages(4);
  decrypt_session();
  expect_all_messages();
}

class UnsupportedSuiteTest : public SuiteTest {};
INSTANTIATE_TEST_SUITE_P(Suites, UnsupportedSuiteTest,
                         testing::Values(Suite{TLS1_2_VERSION, "ECDHE-ECDSA-NULL-SHA"},
                                         Suite{TLS1_1_VERSION, "ECDHE-ECDSA-AES128-SHA"}));

TEST_P(UnsupportedSuiteTest, IsAFailure) {
  session_.connect();
  send_messages(1);
  decrypt_session();
  EXPECT_THAT(list_causes(), ElementsAre(kUnsupported));
}

TEST_F(DecryptorTest, RemovesWebSocketFraming) {
  const auto make_frame = [](std::string payload, char first_byte = '\x81') {
    for (size_t index = 0; index < payload.size(); ++index) payload[index] ^= "mask"[index % 4];
    return std::string{first_byte, '\xfe', 0, static_cast<char>(payload.size())} + "mask" + payload;
  };
  session_.connect();
  session_.send_text(kClient, "GET / HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Protocol: sip\r\n\r\n");
  session_.send_text(kServer, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n");
  const std::string headers = "Call-ID: 1\r\nCSeq: 1 MESSAGE\r\n\r\n" + std::string(100, 'b');
  sent_ = {make_message(0), "MESSAGE sip:b SIP/2.0\r\nContent-Length: 100\r\n" + headers};
  session_.send_text(kClient, make_frame(sent_[0]));
  session_.send_text(kClient, make_frame("MESSAGE sip:b SIP/2.0\r\n" + headers));
  decrypt_session();
  expect_all_messages();

  session_.time = now_;
  session_.send_text(kClient, make_frame(std::string(200, 'z'), '\xc1'));
  decrypt_session();
  EXPECT_THAT(list_causes(), ElementsAre(kUnsupported));
}

TEST_F(DecryptorTest, ClosedConnectionIsRemovedWithoutAFailure) {
  session_.connect();
  send_messages(2);
  SSL_shutdown(session_.get_ssl(kClient));
  session_.exchange_records();
  for (const size_t side : {kClient, kServer}) session_.add_segment(side, {}, kTcpAck | kTcpFin);
  session_.add_segment(kClient, {});
  decrypt_session();
  advance_time(kSecond);
  expect_all_messages();
  EXPECT_EQ(decryptor_.get_statistics().connection_count, 0);
}

TEST_F(DecryptorTest, ForgedAcknowledgementHidesNoMessage) {
  session_.connect();
  send_messages(2);
  session_.add_segment(kServer, {});
  session_.segments.back().fields.acknowledgement_number += 100'000;
  session_.time += 5 * kSecond;
  session_.add_segment(kServer, {});
  session_.time += 5 * kSecond;
  session_.send_text(kClient, make_message(9));
  const Timestamp time = session_.time - kMillisecond;
  decrypt_session();
  EXPECT_TRUE(has_failure_at(time));
}

TEST_P(SuiteTest, FloodOfForgedRecordsSparesNewConnections) {
  session_.connect();
  Bytes records;
  for (int index = 0; index < 1000; ++index) {
    records.insert(records.end(), {23, 3, 3, 0, 30});
    records.resize(records.size() + 30);
  }
  for (int index = 0; index < 20; ++index) session_.add_segment(kClient, records);
  decryptor_.add_keys(session_.key_log);
  add_segments(session_.segments);

  TestSession other(GetParam(), 40001);
  other.time = session_.time;
  other.connect();
  other.send_text(kClient, make_message(0));
  decryptor_.add_keys(other.key_log);
  add_segments(other.segments);
  EXPECT_THAT(messages_.texts, ElementsAre(make_message(0)));
  EXPECT_EQ(messages_.other_payload_count, 0);
  EXPECT_EQ(decryptor_.take_failures().size(), 1);
}

TEST(RecordDecryptorTest, ForgedRecordsCostNoSearchBeyondTheBudget) {
  TestSession session(kTls13Suites[2]);
  session.connect();
  tls::KeyStore keys;
  keys.add_lines(session.make_extended_key_log());
  tls::KeySearch search = {keys, 0};
  tls::RecordDecryptor decryptor;
  for (int index = 1; index < 1000; ++index)
    decryptor.decrypt_record({index * 50, Bytes(50)}, keys.get_sessions()[0].session, {}, search);
  EXPECT_GT(search.trial_budget, -11'000);
}

TEST(RecordReassemblerTest, BytesWithoutAHeaderAreNotSearchedWithoutEnd) {
  tls::RecordReassembler reassembler;
  reassembler.add_segment(0, Bytes(60'000, 23), kDay);
  for (uint32_t index = 0; index < 100; ++index) reassembler.add_segment(60'000 + index, Bytes(1, 23), kDay);
  EXPECT_LT(reassembler.get_buffered_size(), 100);
  EXPECT_TRUE(reassembler.take_loss(kDay, /*is_final=*/false));
}

TEST_F(DecryptorTest, OtherPacketsPassUnchanged) {
  const std::string message = make_message(0);
  session_.add_segment(kClient, Bytes(message.begin(), message.end()));
  session_.add_segment(kClient, {23, 3, 3, 0, 1, 0});
  session_.segments.back().destination.port = 443;
  decrypt_session();
  EXPECT_EQ(messages_.other_payload_count, 2);
  EXPECT_EQ(decryptor_.get_statistics().connection_count, 0);
}

}  // namespace
}  // namespace callcap
