#include <gmock/gmock.h>

#include "runtime/posix_disk.h"
#include "simulator/simulated_disk.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

// The parameter selects the simulated disk, which must behave like the real one.
class DiskTest : public testing::TestWithParam<bool> {
 protected:
  std::shared_ptr<File> create_file(const std::string& path) {
    return disk->open_file(path, Disk::OpenMode::kCreateIfMissing).value();
  }

  TemporaryDirectory directory;
  std::unique_ptr<Disk> disk =
      GetParam() ? std::make_unique<SimulatedDisk>() : open_posix_disk(directory / "data").value();
};

TEST_P(DiskTest, ReadsBackAlignedAndUnalignedWrites) {
  const auto file = create_file("a/b/file");
  const Buffer page(kDiskAlignment);
  std::ranges::fill(page.get_view(), 'p');
  const std::vector<ByteView> pages(1500, page.get_view());
  ASSERT_TRUE(file->write_pieces_at(0, pages).ok());
  ASSERT_TRUE(file->write_at(1500 * kDiskAlignment - 1, as_bytes("tail")).ok());
  ASSERT_TRUE(file->sync_data().ok());
  EXPECT_EQ(as_text(file->read_at(1500 * kDiskAlignment - 3, 100)->get_view()), "pptail");
}

TEST_P(DiskTest, ListsRenamesAndRemovesFiles) {
  EXPECT_THAT(*disk->list_files("missing"), testing::IsEmpty());
  for (const char* path : {"d/2", "d/1", "d/3", "d/nested/4"}) create_file(path);
  ASSERT_TRUE(disk->rename_file("d/3", "d/0").ok());
  ASSERT_TRUE(disk->remove_file("d/2").ok());
  EXPECT_TRUE(disk->remove_file("d/2").ok());
  EXPECT_THAT(*disk->list_files("d"), testing::ElementsAre("0", "1"));
  EXPECT_TRUE(absl::IsNotFound(disk->open_file("d/2", Disk::OpenMode::kExisting).status()));
}

TEST_P(DiskTest, CheckedFileDetectsCorruptionAndUnknownVersion) {
  ASSERT_TRUE(replace_checked_file(*disk, "state", 1, as_bytes("content")).ok());
  EXPECT_EQ(as_text(read_checked_file(*disk, "state", 1)->get_view()), "content");
  EXPECT_TRUE(absl::IsDataLoss(read_checked_file(*disk, "state", 2).status()));
  ASSERT_TRUE(create_file("state")->write_at(10, as_bytes("x")).ok());
  EXPECT_TRUE(absl::IsDataLoss(read_checked_file(*disk, "state", 1).status()));
}

INSTANTIATE_TEST_SUITE_P(RealAndSimulated, DiskTest, testing::Bool());

TEST(PosixDisk, CreatesPrivateFilesAndExcludesASecondNode) {
  const TemporaryDirectory directory;
  const auto disk = open_posix_disk(directory.get_path()).value();
  ASSERT_TRUE(replace_file(*disk, "file", {}).ok());
  EXPECT_EQ(std::filesystem::status(directory / "file").permissions(), std::filesystem::perms{0600});
  EXPECT_THAT(get_message(open_posix_disk(directory.get_path()).status()), testing::HasSubstr("in use"));
}

TEST(SimulatedDisk, PowerLossKeepsOnlySyncedDataReliably) {
  int loss_count = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedDisk disk(seed);
    ASSERT_TRUE(replace_file(disk, "log", as_bytes("synced")).ok());
    ASSERT_TRUE((*disk.open_file("log", Disk::OpenMode::kExisting))->write_at(6, as_bytes("unsynced")).ok());
    disk.lose_power();
    const std::string content(as_text(read_file(disk, "log")->get_view()));
    EXPECT_THAT(content, testing::StartsWith("synced"));
    loss_count += content != "syncedunsynced";
  }
  EXPECT_GT(loss_count, 10);
}

}  // namespace
}  // namespace callcap
