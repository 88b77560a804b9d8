#include "base/status.h"
#include "fuzz/packet_sequence.h"
#include "protocol/message_extractor.h"

using namespace callcap;

namespace {

// Assigns messages to calls by their size.
class CheckingSink : public MessageSink {
  MessageResult handle_message(const TransportMessage& message) override {
    const LegId leg{message.text.size() % 3};
    return {message.text.size(), {MessageOwner::Kind::kCall, leg, leg.call_id_hash}};
  }
  void handle_packet(const MessageOwner&, CapturedPacket packet, bool) override {
    CALLCAP_CHECK(!packet.frame.empty());
  }
  void handle_other_datagram(Datagram datagram) override { CALLCAP_CHECK(!datagram.packets.empty()); }
  void handle_overflow(const Overflow&) override {}
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  CheckingSink sink;
  MessageExtractor extractor(sink, 1);
  visit_packet_sequence({data, size}, [&](const Observation& observation, const DecodedPacket& packet) {
    extractor.expire_packets(observation.time);
    extractor.add_packet(observation, packet, kLinkTypeRawIp, 0);
  });
  extractor.expire_packets(kMaxTimestamp);
  return 0;
}
