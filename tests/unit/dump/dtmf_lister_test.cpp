#include "dump/dtmf_lister.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

TEST(DtmfListerTest, ListsEachDigitOnceAcrossHopsAndRetransmissions) {
  TestCall call;
  call.send_packet(1, 2, 0, "INVITE sip:a SIP/2.0\r\n\r\na=rtpmap:96 telephone-event/8000\r\n");
  for (const uint16_t source : {1, 2}) {
    pb::MediaHop& hop = *call.manifest.add_media_path();
    hop.set_direction("caller_to_callee");
    hop.set_source(encode_endpoint({{}, static_cast<uint16_t>(5000 + source)}));
    hop.set_destination(encode_endpoint({{}, static_cast<uint16_t>(5001 + source)}));
    for (uint32_t index = 0; index < 10; ++index) {
      std::string packet = make_rtp_payload(0, index / 5 * 5).substr(0, kRtpFixedHeaderSize);
      packet[1] = 96;
      packet[3] = index;
      packet += {11, 0, 0, static_cast<char>(80 * std::min(1 + index % 5, 3u))};
      call.send_packet(source, source + 1, kSecond + (index * 20 + source) * kMillisecond, packet);
    }
    for (const int second : {3, 4}) {
      call.send_packet(
          source + 1, source, second * kSecond,
          fmt::format("INFO sip:a SIP/2.0\r\ni: {}\r\nf: <sip:b>;tag=b\r\nCSeq: 5 INFO\r\n"
                      "Content-Type: application/dtmf-relay\r\n\r\nSignal= 10\r\nDuration=250\r\n",
                      source));
    }
  }
  auto slices = call.finish_fragments();
  DtmfLister lister(call.manifest);
  for (auto& [slice, fragments] : slices) ASSERT_TRUE(lister.add_slice(std::move(fragments)).ok());
  const auto body = lister.finish_list().value();
  std::vector<std::string> events;
  for (auto event : body["events"]) {
    event.erase("time");
    events.push_back(event.dump());
  }
  constexpr const char* kRtpEvent =
      R"({"direction":"caller_to_callee","digit":"#","duration_ms":30,"transport":"rtp"})";
  EXPECT_THAT(
      events,
      testing::ElementsAre(
          kRtpEvent, kRtpEvent,
          R"({"direction":"callee_to_caller","digit":"*","duration_ms":250,"transport":"sip_info"})"));
}

}  // namespace
}  // namespace callcap::test
