#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "base/files.h"
#include "base/observation.h"
#include "support/temporary_directory.h"

namespace callcap {

// Builds the bytes of pcap and pcapng files.
struct CaptureBuilder {
  bool is_big_endian = false;

  std::string encode_integer(uint64_t value, size_t size) const {
    std::string bytes(reinterpret_cast<const char*>(&value), size);
    return is_big_endian ? std::string(bytes.rbegin(), bytes.rend()) : bytes;
  }
  std::string encode_words(std::initializer_list<uint64_t> values) const {
    std::string bytes;
    for (const uint64_t value : values) bytes += encode_integer(value, 4);
    return bytes;
  }
  static std::string add_padding(std::string bytes) {
    bytes.resize(round_up(bytes.size(), 4));
    return bytes;
  }

  std::string make_pcap_header(uint16_t link_type = kLinkTypeEthernet, uint32_t magic = 0xa1b2c3d4) const {
    return encode_words({magic}) + encode_integer(2, 2) + encode_integer(4, 2) +
           encode_words({0, 0, 262144, link_type});
  }
  std::string make_pcap_record(uint64_t time, const std::string& frame) const {
    return encode_words({time / kSecond, time % kSecond, frame.size(), frame.size()}) + frame;
  }

  std::string make_block(uint32_t type, const std::string& body) const {
    return encode_words({type, body.size() + 12}) + body + encode_words({body.size() + 12});
  }
  std::string make_option(uint16_t code, const std::string& value) const {
    return encode_integer(code, 2) + encode_integer(value.size(), 2) + add_padding(value);
  }
  std::string make_section_header() const {
    return make_block(0x0a0d0d0a, encode_words({0x1a2b3c4d}) + encode_integer(1, 2) + encode_integer(0, 2) +
                                      encode_integer(-1, 8));
  }
  std::string make_interface(uint16_t link_type, const std::string& options = "") const {
    return make_block(1, encode_integer(link_type, 2) + encode_integer(0, 6) + options);
  }
  std::string make_packet(uint32_t interface_id, uint64_t ticks, const std::string& frame,
                          const std::string& options = "") const {
    return make_block(6, encode_words({interface_id, ticks >> 32, ticks, frame.size(), frame.size()}) +
                             add_padding(frame) + options);
  }
};

class TemporaryDirectoryTest : public testing::Test {
 protected:
  std::filesystem::path write_file(const std::string& name, const std::string& content) const {
    const std::filesystem::path path = directory_ / name;
    CALLCAP_CHECK(make_directories(path.parent_path()).ok() && write_text_file(path, content).ok());
    return path;
  }

  TemporaryDirectory directory_;
};

}  // namespace callcap
