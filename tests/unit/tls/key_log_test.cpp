#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "support/temporary_directory.h"
#include "tls/key_log_reader.h"
#include "tls/key_store.h"

namespace callcap {
namespace {

std::string make_line(char random_digit, size_t secret_size = 96, const char* label = "CLIENT_RANDOM") {
  return std::string(label) + ' ' + std::string(64, random_digit) + ' ' + std::string(secret_size, 'a') +
         '\n';
}

TEST(KeyStoreTest, IgnoresMalformedLinesAndOtherSecrets) {
  tls::KeyStore keys;
  keys.add_lines("# comment\n\n" + make_line('1', 94) + make_line('2', 64) + make_line('x') +
                 make_line('3', 64, "EXPORTER_SECRET") + make_line('4').insert(14, " ").insert(176, "\r"));
  ASSERT_EQ(keys.get_sessions().size(), 1);
  EXPECT_EQ(keys.get_sessions()[0].session.client_random[0], 0x44);
}

TEST(KeyStoreTest, RemovesTheOldestSessionsBeyondItsLimit) {
  tls::KeyStore keys(2);
  keys.add_lines(make_line('1') + make_line('2') + make_line('2') + make_line('3'));
  tls::Random random;
  for (const int byte : {0x11, 0x22, 0x33}) {
    random.fill(byte);
    EXPECT_EQ(keys.find_secrets(random) != nullptr, byte != 0x11);
  }
}

TEST(KeyStoreTest, KeepsARetainedSession) {
  tls::KeyStore keys(2);
  tls::Random random;
  random.fill(0x11);
  keys.retain_session(random);
  for (const char digit : std::string("123456")) keys.add_lines(make_line(digit));
  EXPECT_EQ(keys.get_sessions().size(), 2);
  EXPECT_EQ(keys.find_secrets(random)->master_secret.size(), 48);
}

class KeyLogReaderTest : public testing::Test {
 protected:
  void append_text(const std::string& text, const char* name = "keys") {
    std::ofstream(directory_ / name, std::ios::app) << text;
  }
  std::string read_lines() {
    std::string text;
    status_ = reader_.read_lines([&](std::string_view lines) { text += lines; });
    return text;
  }

  TemporaryDirectory directory_;
  KeyLogReader reader_{directory_ / "keys"};
  Status status_;
};

TEST_F(KeyLogReaderTest, WaitsForTheFileAndForTheEndOfALine) {
  EXPECT_EQ(read_lines(), "");
  EXPECT_THAT(get_message(status_), testing::HasSubstr("keys: No such file"));
  append_text("one\ntw");
  EXPECT_EQ(read_lines(), "one\n");
  EXPECT_TRUE(status_.ok());
  append_text("o\n");
  EXPECT_EQ(read_lines(), "two\n");
}

TEST_F(KeyLogReaderTest, ReadsBothFilesAfterARotation) {
  append_text("one\n");
  read_lines();
  std::filesystem::rename(directory_ / "keys", directory_ / "keys.1");
  append_text("two\n");
  EXPECT_EQ(read_lines(), "two\n");
  append_text("three\n", "keys.1");
  EXPECT_EQ(read_lines(), "three\n");
}

TEST_F(KeyLogReaderTest, StartsAgainAfterATruncationEvenIfTheFileHasGrown) {
  append_text(make_line('1'));
  read_lines();
  std::filesystem::resize_file(directory_ / "keys", 0);
  append_text(make_line('2') + make_line('3'));
  EXPECT_EQ(read_lines(), make_line('2') + make_line('3'));
}

TEST_F(KeyLogReaderTest, SkipsALongRunWithoutLineBreak) {
  append_text(std::string(200'000, '\0') + "\none\n");
  EXPECT_THAT(read_lines(), testing::EndsWith("\none\n"));
}

TEST_F(KeyLogReaderTest, RefusesAPipe) {
  ASSERT_EQ(mkfifo((directory_ / "keys").c_str(), 0600), 0);
  read_lines();
  EXPECT_THAT(get_message(status_), testing::HasSubstr("not a regular file"));
}

}  // namespace
}  // namespace callcap
