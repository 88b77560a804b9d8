#include <fuzzer/FuzzedDataProvider.h>

#include <nlohmann/json.hpp>

#include "dump/ladder_builder.h"
#include "unit/dump/test_call.h"

namespace callcap::test {

// Whatever the packets and their times, the dump keeps each of them and each node's order.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  TestCall call;
  LadderBuilder ladder;
  std::map<uint8_t, Duration> offsets;
  std::map<std::string, std::vector<std::string>> expected_frames;
  while (input.remaining_bytes() != 0) {
    const auto host = input.ConsumeIntegralInRange<uint8_t>(1, 4);
    const std::string node = "node" + std::to_string(host);
    const Duration offset = offsets[host] += input.ConsumeIntegral<uint8_t>() * 10 * kMillisecond;
    const Direction direction = input.ConsumeBool() ? Direction::kEgress : Direction::kIngress;
    const std::string payload = input.PickValueInArray({"", "SIP/2.0 200 ", "1 d7:command", "HEP3"}) +
                                input.ConsumeRandomLengthString();
    const Bytes frame = make_udp_frame(1, 2, payload);
    call.observe_frame(host, direction, offset, frame);
    ladder.add_observation(node, {"eth0"},
                           {.time = kCallStart + offset, .frame = frame, .direction = direction});
    expected_frames[node + "/eth0"].emplace_back(as_text(frame));
  }
  call.add_gap("node1", kSecond, 2 * kSecond);
  const ParsedDump dump = parse_pcapng(call.write_dump({.derives_hep_copies = false}));
  std::map<std::string, std::vector<std::string>> frames;
  for (const DumpedPacket& packet : dump.packets) frames[packet.interface].push_back(packet.frame);
  CALLCAP_CHECK(frames == expected_frames && std::ranges::is_sorted(dump.packets, {}, &DumpedPacket::time));
  // Derived packets are only added.
  const ParsedDump default_dump = parse_pcapng(call.write_dump());
  CALLCAP_CHECK(std::ranges::is_sorted(default_dump.packets, {}, &DumpedPacket::time) &&
                std::ranges::equal(list_observations(default_dump), dump.packets, {}, &DumpedPacket::frame,
                                   &DumpedPacket::frame));
  CALLCAP_CHECK(list_observations(parse_pcapng(call.write_dump({.deduplicate = true}))).size() <=
                dump.packets.size());
  CALLCAP_CHECK(ladder.finish_ladder().contains("messages"));
  return 0;
}

}  // namespace callcap::test
