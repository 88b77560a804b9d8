#include <fuzzer/FuzzedDataProvider.h>

#include "dump/key_masker.h"
#include "unit/dump/test_call.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test {

// Masking keeps the size of a message, and the number of packets that carry it.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto first_size = input.ConsumeIntegral<uint8_t>();
  const std::string message = input.ConsumeRemainingBytesAsString();
  CALLCAP_CHECK(mask_secrets(message).size() == message.size());

  const test_packets::Flow flow;
  std::vector<std::string> packets = flow.build_udp_fragments(message, first_size * 8 + 64);
  packets.push_back(flow.build_tcp(1, message.substr(0, first_size)));
  if (first_size < message.size())
    packets.push_back(flow.build_tcp(1 + first_size, message.substr(first_size)));
  for (const std::string& packet : {flow.build_sctp(message), flow.build_unreachable_error(packets[0]),
                                    flow.build_udp(test_packets::encode_hep(flow, message))})
    packets.push_back(packet);
  TestCall call;
  for (const std::string& packet : packets)
    call.observe_frame(1, Direction::kEgress, 0, Bytes(packet.begin(), packet.end()),
                       {"tun0", kLinkTypeRawIp});
  CALLCAP_CHECK(list_observations(parse_pcapng(call.write_dump({.masks_keys = true}))).size() ==
                packets.size());
  return 0;
}

}  // namespace callcap::test
