#include "runtime/disk.h"

#include "base/hash.h"

namespace callcap {
namespace {

constexpr char kUnknownVersionPayload[] = "callcap/unknown-version";

struct CheckedFileHeader {
  uint32_t version;
  uint32_t checksum;
};

}  // namespace

StatusOr<SharedBytes> read_file(Disk& disk, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(path, Disk::OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  return file->read_at(0, size);
}

Status replace_file(Disk& disk, const std::string& path, ByteView content) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto file, disk.open_file(temporary_path, Disk::OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->truncate_to(0));
  RETURN_IF_ERROR(file->write_at(0, content));
  RETURN_IF_ERROR(file->sync_data());
  return disk.rename_file(temporary_path, path);
}

StatusOr<SharedBytes> read_checked_file(Disk& disk, const std::string& path, uint32_t version) {
  ASSIGN_OR_RETURN(const SharedBytes file, read_file(disk, path));
  if (file.size() < sizeof(CheckedFileHeader)) return absl::DataLossError(path + " is truncated");
  const auto header = load_unaligned<CheckedFileHeader>(file.data());
  SharedBytes content = file.get_subrange(sizeof(header), file.size() - sizeof(header));
  if (header.checksum != compute_crc32c(content.get_view()))
    return absl::DataLossError(path + " has a wrong checksum");
  if (header.version == version) return content;
  Status error =
      absl::DataLossError(path + " has the unknown format version " + std::to_string(header.version));
  error.SetPayload(kUnknownVersionPayload, {});
  return error;
}

bool is_unknown_version(const Status& status) {
  return status.GetPayload(kUnknownVersionPayload).has_value();
}

Status replace_checked_file(Disk& disk, const std::string& path, uint32_t version, ByteView content) {
  Bytes file(sizeof(CheckedFileHeader));
  store_unaligned(file.data(), CheckedFileHeader{version, compute_crc32c(content)});
  file.insert(file.end(), content.begin(), content.end());
  return replace_file(disk, path, file);
}

}  // namespace callcap
