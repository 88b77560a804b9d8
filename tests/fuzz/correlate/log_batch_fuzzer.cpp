#include "correlate/engine.h"

// A log batch can hold every kind of input, so this also covers frames and peer updates.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  callcap::Engine engine({.node = "relay", .interfaces = {{"eth0"}, {"tun0", callcap::kLinkTypeRawIp}}},
                         std::make_shared<callcap::Topology>());
  engine.replay_log_batch(callcap::SharedBytes(callcap::Bytes(data, data + size))).IgnoreError();
  engine.finish_input();
  for (const callcap::EmittedFragment& emitted : engine.take_output().fragments) {
    CALLCAP_CHECK(callcap::parse_fragment(emitted.content).ok());
  }
  return 0;
}
