#include <algorithm>

#include "split/capture_format.h"

namespace callcap {
namespace {

// Parses `file` as if it arrived in two reads, the first of `first_size` bytes.
std::vector<Observation> parse_file(ByteView file, size_t first_size) {
  const uint32_t magic = load_unaligned<uint32_t>(file.data());
  std::unique_ptr<CaptureFormat> format = make_pcap_format(magic);
  if (!format) format = make_pcapng_format(magic);
  std::vector<Observation> packets;
  ByteView input = file.first(first_size);
  if (format && format->parse_records(input, packets).ok()) {
    input = file.subspan(first_size - input.size());
    format->parse_records(input, packets).IgnoreError();
  }
  for (const Observation& packet : packets) {
    CALLCAP_CHECK(packet.interface_index < format->get_interfaces().size());
    CALLCAP_CHECK(packet.time >= 0 && packet.time < kMaxTimestamp);
    CALLCAP_CHECK(packet.frame.data() + packet.frame.size() <= file.data() + file.size());
  }
  return packets;
}

bool is_same_packet(const Observation& left, const Observation& right) {
  return left.time == right.time && left.interface_index == right.interface_index &&
         std::ranges::equal(left.frame, right.frame);
}

}  // namespace
}  // namespace callcap

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace callcap;
  if (size < sizeof(uint32_t)) return 0;
  CALLCAP_CHECK(
      std::ranges::equal(parse_file({data, size}, size), parse_file({data, size}, size / 2), is_same_packet));
  return 0;
}
