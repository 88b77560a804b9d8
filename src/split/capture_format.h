#pragma once

#include <memory>
#include <vector>

#include "base/observation.h"
#include "base/status.h"

namespace callcap {

// Of one packet or pcapng block. Well above the largest GRO aggregate.
inline constexpr size_t kMaxCaptureRecordSize = size_t{8} << 20;

// An incremental parser of one capture file, without I/O.
class CaptureFormat {
 public:
  virtual ~CaptureFormat() = default;

  // Removes the complete records from the start of `input` and appends their packets, which point into it.
  // After an error, `input` starts at the malformed record.
  virtual Status parse_records(ByteView& input, std::vector<Observation>& packets) = 0;
  // Call it at the end of the file, with the `input` that parse_records left.
  virtual void parse_last_record(ByteView& /*input*/, std::vector<Observation>& /*packets*/) {}

  // What Observation::interface_index refers to. Grows while a pcapng file is parsed.
  const std::vector<CaptureInterface>& get_interfaces() const { return interfaces_; }

  // The number of packets that the capturing program lost, as far as the records parsed so far say.
  uint64_t get_dropped_packet_count() const { return dropped_packet_count_; }
  // The times that contain those packets.
  const std::vector<TimeRange>& get_drop_ranges() const { return drop_ranges_; }

 protected:
  std::vector<CaptureInterface> interfaces_;
  uint64_t dropped_packet_count_ = 0;
  std::vector<TimeRange> drop_ranges_;
};

// Each returns null unless `magic`, the first four bytes of the file, identifies its format.
std::unique_ptr<CaptureFormat> make_pcap_format(uint32_t magic);
std::unique_ptr<CaptureFormat> make_pcapng_format(uint32_t magic);

// Reads integers in the byte order of the machine that wrote the file.
struct FileByteOrder {
  bool is_big_endian = false;

  uint16_t load_16(const uint8_t* source) const {
    return is_big_endian ? load_be16(source) : load_unaligned<uint16_t>(source);
  }
  uint32_t load_32(const uint8_t* source) const {
    return is_big_endian ? load_be32(source) : load_unaligned<uint32_t>(source);
  }
  uint64_t load_64(const uint8_t* source) const {
    const uint64_t value = load_unaligned<uint64_t>(source);
    return is_big_endian ? __builtin_bswap64(value) : value;
  }
};

}  // namespace callcap
