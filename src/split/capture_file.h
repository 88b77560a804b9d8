#pragma once

#include <filesystem>

#include "split/capture_format.h"
#include "split/decompressing_reader.h"

namespace callcap {

struct PacketBatch {
  Buffer storage;  // Holds the frames.
  std::vector<Observation> packets;
};

// Reads a pcap or pcapng file or pipe, optionally compressed, in file order. An empty or truncated file
// gives OutOfRange.
class CaptureFile {
 public:
  static StatusOr<CaptureFile> open_file(const std::filesystem::path& path);

  // Returns no packets at the end of the file. Returns an error only after all packets that precede it.
  StatusOr<PacketBatch> read_batch();

  const std::vector<CaptureInterface>& get_interfaces() const { return format_->get_interfaces(); }
  uint64_t get_dropped_packet_count() const { return format_->get_dropped_packet_count(); }
  const std::vector<TimeRange>& get_drop_ranges() const { return format_->get_drop_ranges(); }
  // In bytes of the file itself, also if it is compressed. 0 for a pipe.
  uint64_t get_read_size() const { return reader_.get_read_size(); }

 private:
  explicit CaptureFile(DecompressingReader reader) : reader_(std::move(reader)) {}
  // Moves the unparsed bytes to a new buffer and appends to them. Returns false at the end of the file.
  StatusOr<bool> refill_buffer();

  DecompressingReader reader_;
  std::unique_ptr<CaptureFormat> format_;
  Buffer buffer_;
  ByteView unparsed_;
  uint64_t packet_count_ = 0;
};

}  // namespace callcap
