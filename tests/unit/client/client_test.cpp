#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "client/api_client.h"
#include "client/local_time_zone.h"
#include "client/output_file.h"
#include "client/text_table.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

class OutputFileTest : public testing::Test {
 protected:
  static std::unique_ptr<OutputFile> start_file(const std::string& path, std::string_view content) {
    std::unique_ptr<OutputFile> file = OutputFile::open_output(path).value();
    EXPECT_TRUE(file->write_bytes(as_bytes(content)).ok());
    return file;
  }

  TemporaryDirectory temporary_directory;
  std::string directory = temporary_directory.get_path();
};

TEST_F(OutputFileTest, ReplacesTheDestinationOnlyWhenCommitted) {
  const std::string path = start_file(directory, "first")->commit_file("default.pcapng").value();
  EXPECT_EQ(path, directory + "/default.pcapng");
  start_file(path, "abandoned");
  EXPECT_EQ(read_text_file(path).value(), "first");
  EXPECT_TRUE(start_file(path, "second")->commit_file("unused").ok());
  EXPECT_EQ(read_text_file(path).value(), "second");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory), {}), 1);
}

TEST_F(OutputFileTest, LeavesNothingAfterASignal) {
  const auto write_and_terminate = [&] {
    const auto file = start_file(directory + "/call.pcapng", "partial");
    std::raise(SIGTERM);
  };
  EXPECT_EXIT(write_and_terminate(), testing::KilledBySignal(SIGTERM), "");
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(OutputFileTest, FollowsADanglingLinkAndAppendsToAnOpenDescriptor) {
  const std::string target = directory + "/target";
  std::filesystem::create_symlink("target", directory + "/link");
  EXPECT_TRUE(start_file(directory + "/link", "first")->commit_file("unused").ok());
  const FileDescriptor output(open(target.c_str(), O_WRONLY | O_APPEND));
  EXPECT_TRUE(start_file("/dev/fd/" + std::to_string(output.get()), " second")->commit_file("unused").ok());
  EXPECT_EQ(read_text_file(target).value(), "first second");
}

TEST(MakeFileStem, RemovesPathSeparatorsAndControlCharacters) {
  EXPECT_EQ(make_file_stem("../a\\b\n-1"), "___a_b_-1");
}

TEST(TextTable, AlignsAndEscapesCells) {
  TextTable table({"NAME", ">COUNT"});
  table.add_row({"\x1b[2J", "7"});
  EXPECT_EQ(table.render_text(), "NAME     COUNT\n\\x1b[2J      7\n");
}

TEST(ApiClient, NamesTheInvalidOption) {
  const auto get_error = [](const ClientOptions& options) {
    return get_message(ApiClient::create_client(options).status());
  };
  EXPECT_THAT(get_error({{}, "token"}), testing::HasSubstr("CALLCAP_URL"));
  EXPECT_THAT(get_error({{"http://198.18.0.1"}, "token"}), testing::HasSubstr("expected https://"));
  EXPECT_THAT(get_error({{"198.18.0.1:72979"}, "token"}), testing::HasSubstr("expected https://"));
  EXPECT_THAT(get_error({{"198.18.0.1"}, "a\r\nb"}), testing::HasSubstr("CALLCAP_TOKEN"));
  EXPECT_THAT(get_error({{"198.18.0.1"}, "token", "absent.pem"}), testing::HasSubstr("absent.pem"));
  EXPECT_EQ(get_error({{" https://198.18.0.1:8443/ ", "[2001:db8::1]:8443"}, "token\r\n"}), "");
}

TEST(LocalTimeZone, FollowsAPosixRuleInBothSeasons) {
  const absl::Cleanup reset_zone = [] { unsetenv("TZ"); };
  setenv("TZ", "AEST-10AEDT,M10.1.0,M4.1.0/3", 1);
  const absl::TimeZone zone = load_local_time_zone().value();
  for (const auto& [month, expected_hour] : {std::pair(1, 1), {7, 2}}) {
    EXPECT_EQ(absl::FromCivil(absl::CivilHour(2027, month, 5, 12), zone),
              absl::FromCivil(absl::CivilHour(2027, month, 5, expected_hour), absl::UTCTimeZone()));
  }
}

}  // namespace
}  // namespace callcap
