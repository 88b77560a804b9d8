#include "tls/decrypting_source.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"
#include "unit/tls/test_session.h"

namespace callcap {
namespace {

// A position is the number of segments that were read.
class SegmentSource : public PacketSource {
 public:
  explicit SegmentSource(const std::vector<Segment>& segments) : segments_(segments) {}

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  bool seek_position(std::string_view position) override {
    index_ = std::stoi(std::string(position));
    return !position.ends_with("lost");
  }
  Timestamp get_start_time() const override { return 0; }
  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    for (; index_ < segments_.size() && segments_[index_].time < until; ++index_) {
      const Bytes frame = segments_[index_].build_frame();
      Observation observation = {segments_[index_].time, frame};
      consumer({&observation, 1});
    }
    return {.watermark = until, .position = std::to_string(index_)};
  }
  void release_position(std::string_view /*position*/) override {}
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  bool remove_stale_filters() override { return false; }

 private:
  const std::vector<Segment>& segments_;
  std::vector<CaptureInterface> interfaces_ = {{"eth0", kLinkTypeRawIp}};
  size_t index_ = 0;
};

// Its key log lacks the server random, so only the journal lets a later process decrypt the connection.
class DecryptingSourceTest : public testing::Test {
 protected:
  DecryptingSourceTest() {
    session_.connect();
    for (int index = 0; index < 6; ++index) {
      session_.time = kDay + (index + 1) * kSecond;
      sent_.push_back(make_message(index, 3000));
      session_.send_text(kClient, sent_.back());
    }
    CALLCAP_CHECK(write_text_file(directory_ / "keys", session_.key_log).ok());
    restart_source("");
  }

  void restart_source(const std::string& position) {
    source_.emplace(rings_, *disk_, std::vector{directory_ / "keys"}, std::vector<uint16_t>(), 7);
    if (!position.empty()) source_->seek_position(position);
    messages_ = {};
  }

  // Reads up to the second segment of the message with `index`, and returns the position.
  std::string poll_into_message(int index) {
    PollResult result =
        source_->poll_packets(kDay + (index + 1) * kSecond + 2 * kMillisecond,
                              [&](std::span<Observation> packets) { messages_.add_packets(packets); });
    std::ranges::copy(result.decryption_failures, std::back_inserter(failures_));
    return result.position;
  }

  void expect_messages_from(int first_index, size_t failure_count) {
    for (int index = first_index + 1; index < 20; ++index) poll_into_message(index);
    EXPECT_THAT(messages_.texts, testing::ElementsAreArray(sent_.begin() + first_index, sent_.end()));
    EXPECT_EQ(failures_.size(), failure_count);
  }

  TemporaryDirectory directory_;
  std::unique_ptr<Disk> disk_ = *open_posix_disk(directory_ / "data");
  TestSession session_{{TLS1_2_VERSION, "ECDHE-ECDSA-AES128-GCM-SHA256"}};
  SegmentSource rings_{session_.segments};
  std::optional<DecryptingSource> source_;
  std::vector<std::string> sent_;
  MessageList messages_;
  std::vector<DecryptionFailure> failures_;
};

TEST_F(DecryptingSourceTest, RepeatedRestartsContinueAtAnEarlierPosition) {
  const std::string position = poll_into_message(1);
  for (int count = 0; count < 4; ++count) {
    poll_into_message(4);
    restart_source(position);
  }
  expect_messages_from(1, 0);
}

TEST_F(DecryptingSourceTest, PositionBeyondTheJournalGivesAFailure) {
  poll_into_message(1);
  restart_source(SegmentSource(session_.segments).poll_packets(kDay + 3 * kSecond, [](auto) {}).position);
  expect_messages_from(2, 1);
}

TEST_F(DecryptingSourceTest, NewRingsKeepTheSessions) {
  poll_into_message(1);
  restart_source(SegmentSource(session_.segments).poll_packets(kDay + 4 * kSecond, [](auto) {}).position +
                 "lost");
  expect_messages_from(3, 0);
}

TEST_F(DecryptingSourceTest, JournalHasNoSecret) {
  poll_into_message(1);
  source_.reset();
  const std::string journal = read_text_file(directory_ / "data/tls-connections.1").value();
  const std::string client_random = session_.key_log.substr(14, 64), secret = session_.key_log.substr(79, 16);
  EXPECT_THAT(journal, testing::HasSubstr(absl::HexStringToBytes(client_random)));
  EXPECT_THAT(journal, testing::Not(testing::HasSubstr(absl::HexStringToBytes(secret))));
}

}  // namespace
}  // namespace callcap
