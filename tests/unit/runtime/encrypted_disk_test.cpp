#include "runtime/encrypted_disk.h"

#include <gmock/gmock.h>

#include "runtime/posix_disk.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

class EncryptedDiskTest : public testing::Test {
 protected:
  static std::string read_text(Disk& source, const std::string& path) {
    return std::string(as_text(read_file(source, path).value().get_view()));
  }

  TemporaryDirectory directory;
  std::unique_ptr<Disk> raw_disk = open_posix_disk(directory / "data").value();
  std::unique_ptr<Disk> disk = make_encrypted_disk(*raw_disk, {1}, {"log/"});
  const std::string text = "INVITE sip:+15550100@example.com SIP/2.0";
};

TEST_F(EncryptedDiskTest, ReadsAnyRangeOfUnalignedWrites) {
  const std::shared_ptr<File> file = disk->open_file("log/1", Disk::OpenMode::kCreateIfMissing).value();
  EXPECT_EQ(file->get_size().value(), 0u);
  const ByteView bytes = as_bytes(text);
  ASSERT_TRUE(file->write_pieces_at(0, std::array{bytes.first(3), bytes.subspan(3, 18)}).ok());
  ASSERT_TRUE(file->write_at(21, bytes.subspan(21)).ok());
  for (size_t offset = 0; offset <= text.size(); ++offset)
    EXPECT_EQ(as_text(file->read_at(offset, 17)->get_view()), text.substr(offset, 17));
  ASSERT_TRUE(file->truncate_to(5).ok());
  EXPECT_EQ(read_text(*disk, "log/1"), text.substr(0, 5));
}

TEST_F(EncryptedDiskTest, OnlyTheKeyRevealsAFileWithAListedPrefix) {
  for (const char* path : {"log/1", "other"}) ASSERT_TRUE(replace_file(*disk, path, as_bytes(text)).ok());
  EXPECT_EQ(read_text(*raw_disk, "other"), text);
  EXPECT_EQ(read_text(*disk, "log/1"), text);
  EXPECT_THAT(read_text(*raw_disk, "log/1"), testing::Not(testing::HasSubstr("INVITE")));
  EXPECT_NE(read_text(*make_encrypted_disk(*raw_disk, {2}, {"log/"}), "log/1"), text);
}

TEST_F(EncryptedDiskTest, RewrittenFileHasAnotherKeyStream) {
  const std::shared_ptr<File> file = disk->open_file("log/1", Disk::OpenMode::kCreateIfMissing).value();
  std::set<std::string> ciphertexts;
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(file->truncate_to(0).ok());
    ASSERT_TRUE(file->write_at(0, as_bytes(text)).ok());
    ciphertexts.insert(read_text(*raw_disk, "log/1").substr(kDiskAlignment));
  }
  EXPECT_EQ(ciphertexts.size(), 2u);
}

}  // namespace
}  // namespace callcap
