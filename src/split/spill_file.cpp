#include "split/spill_file.h"

#include <fcntl.h>

#include "split/aligned_writer.h"

namespace callcap {

StatusOr<SpillFile> SpillFile::create_file(const std::filesystem::path& directory) {
  std::string path = directory / ".callcap-spill-XXXXXX";
  FileDescriptor descriptor(mkostemp(path.data(), O_CLOEXEC));
  if (!descriptor.is_valid() || unlink(path.c_str()) != 0) {
    return make_system_error(errno, "cannot create a temporary file in " + directory.string());
  }
  return SpillFile(std::move(descriptor), std::move(path));
}

StatusOr<SpilledFragment> SpillFile::write_fragment(const SerializedFragment& serialized) {
  const size_t size = serialized.tracks.size() + serialized.payloads.size();
  // Coarse slot sizes are reused more often, and aligned slots get larger page cache folios.
  const size_t alignment = std::max<size_t>(std::bit_floor(size) / 2, 1);
  const size_t slot_size = round_up(size, alignment);
  SpilledFragment spilled{round_up(size_, alignment), slot_size, serialized.tracks.size(),
                          serialized.payloads.size()};
  if (const auto slot = free_slots_.extract(slot_size)) {
    spilled.offset = slot.mapped();
  } else {
    size_ = spilled.offset + slot_size;
  }
  const SharedBytes payloads = serialized.payloads.concatenate_pieces();
  RETURN_IF_ERROR(
      write_fully(descriptor_, spilled.offset, {serialized.tracks.get_view(), payloads.get_view()}, path_));
  return spilled;
}

StatusOr<Fragment> SpillFile::read_fragment(const SpilledFragment& spilled) const {
  const Buffer buffer(spilled.tracks_size + spilled.payloads_size);
  const ssize_t size = pread(descriptor_.get(), buffer.data(), buffer.size(), spilled.offset);
  if (size != static_cast<ssize_t>(buffer.size()))
    return make_system_error(size < 0 ? errno : EIO, "cannot read " + path_);
  const SharedBytes bytes = buffer.share_prefix(size);
  return parse_fragment({bytes.get_subrange(0, spilled.tracks_size),
                         bytes.get_subrange(spilled.tracks_size, spilled.payloads_size)});
}

}  // namespace callcap
