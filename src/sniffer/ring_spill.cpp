#include "sniffer/ring_spill.h"

#include "base/hash.h"
#include "correlate/log_version.h"
#include "fragment/archive.h"

namespace callcap {
namespace {

// Each entry is a checksum and a sized body.
constexpr char kPath[] = "ring-spill";

Bytes encode_poll(const BufferedPoll& poll) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_fixed(kCaptureLogVersion);
  writer.write_sized_bytes(as_bytes(poll.start_position));
  writer.write_sized_bytes(as_bytes(poll.result.position));
  writer.write_fixed(poll.until);
  writer.write_fixed(poll.result.watermark);
  writer.write_varint(poll.result.losses.size());
  for (const CaptureLoss& loss : poll.result.losses) {
    writer.write_fixed(loss.scope);
    writer.write_fixed(loss.range);
  }
  writer.write_sized_bytes([&] { ArchiveWriter{body}(poll.result.decryption_failures); });
  for (const Observation& observation : poll.observations) {
    writer.write_fixed(observation.time);
    writer.write_sized_bytes(observation.frame);
    writer.write_fixed(observation.truncated_size);
    writer.write_fixed(observation.interface_index);
    writer.write_fixed(observation.direction);
  }
  return body;
}

// `reader` is positioned after the start position in a body with a valid checksum, which is part of
// `content`.
BufferedPoll decode_poll(ByteReader& reader, const SharedBytes& content) {
  BufferedPoll poll{.frames = {content}};
  poll.result.position = as_text(reader.read_sized_bytes());
  poll.until = reader.read_fixed<Timestamp>();
  poll.result.watermark = reader.read_fixed<Timestamp>();
  for (uint64_t count = reader.read_varint(); count > 0; --count)
    poll.result.losses.push_back({reader.read_fixed<CaptureLoss::Scope>(), reader.read_fixed<TimeRange>()});
  ArchiveReader(reader.read_sized_bytes())(poll.result.decryption_failures);
  while (!reader.get_remaining().empty()) {
    poll.observations.push_back({reader.read_fixed<Timestamp>(), reader.read_sized_bytes(),
                                 reader.read_fixed<uint32_t>(), reader.read_fixed<uint16_t>(),
                                 reader.read_fixed<Direction>()});
  }
  return poll;
}

}  // namespace

size_t BufferedPoll::get_size() const {
  size_t size = observations.size() * sizeof(Observation);
  for (const Observation& observation : observations) size += observation.frame.size();
  return size;
}

std::deque<BufferedPoll> RingSpill::load_polls(std::string position) {
  const SharedBytes content = read_file(*disk_, kPath).value_or(SharedBytes());
  std::deque<BufferedPoll> polls;
  for (ByteReader entries(content.get_view()); !entries.get_remaining().empty();) {
    const auto checksum = entries.read_fixed<uint32_t>();
    const ByteView body = entries.read_sized_bytes();
    ByteReader reader(body);
    if (entries.has_failed() || checksum != compute_crc32c(body) ||
        reader.read_fixed<uint32_t>() != kCaptureLogVersion)
      break;
    if (as_text(reader.read_sized_bytes()) != position) continue;
    position = polls.emplace_back(decode_poll(reader, content)).result.position;
    size_ = content.size() - entries.get_remaining().size();
  }
  return polls;
}

void RingSpill::append_poll(const BufferedPoll& poll) {
  if (!file_ && !has_failed_) {
    file_ = disk_->open_file(kPath, Disk::OpenMode::kCreateIfMissing).value_or(nullptr);
    has_failed_ = !file_ || !file_->truncate_to(size_).ok();
  }
  if (has_failed_) return;
  const Bytes body = encode_poll(poll);
  Bytes header;
  ByteWriter writer(header);
  writer.write_fixed(compute_crc32c(body));
  writer.write_varint(body.size());
  has_failed_ = !file_->write_pieces_at(size_, std::array<ByteView, 2>{header, body}).ok();
  size_ += header.size() + body.size();
}

void RingSpill::remove_file() {
  *this = RingSpill(*disk_);
  disk_->remove_file(kPath).IgnoreError();
}

}  // namespace callcap
