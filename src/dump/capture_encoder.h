#pragma once

#include <memory>
#include <span>
#include <string>

#include "dump/packet_merger.h"

namespace callcap {

// A growable byte buffer that does not initialize what it appends.
class DumpBuffer {
 public:
  // The result is valid until the next call.
  uint8_t* append_uninitialized(size_t size) {
    if (size_ + size > storage_.size()) storage_.resize(2 * (size_ + size));
    return storage_.data() + std::exchange(size_, size_ + size);
  }
  template <typename T>
  void append_value(const T& value) {
    store_unaligned(append_uninitialized(sizeof(T)), value);
  }
  MutableByteView get_view() { return {storage_.data(), size_}; }
  void remove_suffix(size_t size) { size_ -= size; }
  void clear() { size_ = 0; }

 private:
  Bytes storage_;
  size_t size_ = 0;
};

// Encodes packets in one capture file format.
class CaptureEncoder {
 public:
  virtual ~CaptureEncoder() = default;

  // Interfaces are numbered from 0 in the order of these calls.
  virtual void add_interface(std::string_view name, uint16_t link_type) = 0;
  virtual void add_packet(const MergedPacket& packet, uint32_t interface_id) = 0;
  // Adds to the last packet, which must still be at the end of the output.
  virtual void add_comment(std::string_view comment) = 0;
};

// Both append the file header to `output`, which must outlive the encoder.
std::unique_ptr<CaptureEncoder> make_pcapng_encoder(std::string_view section_comment, DumpBuffer& output);
// Classic pcap has one link type, so any other link-layer header is replaced with an Ethernet header. It has
// no interfaces, directions or comments.
std::unique_ptr<CaptureEncoder> make_pcap_encoder(DumpBuffer& output);

}  // namespace callcap
