#include <fuzzer/FuzzedDataProvider.h>

#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/status.h"
#include "findings/findings.h"
#include "findings/media_path_json.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Values come from small sets, so that streams share nodes and addresses.
std::string consume_node(FuzzedDataProvider& input) {
  return input.PickValueInArray({"relay1", "relay2", "gw1"});
}

std::string consume_endpoint(FuzzedDataProvider& input) {
  const uint8_t address[] = {198, 18, 0, input.ConsumeIntegralInRange<uint8_t>(1, 4)};
  return encode_endpoint({IpAddress::from_ipv4(address), input.ConsumeIntegralInRange<uint16_t>(1, 2)});
}

pb::TimeRange consume_range(FuzzedDataProvider& input) {
  const Timestamp start = input.ConsumeIntegral<uint8_t>() * kSecond / 8;
  return to_proto(TimeRange{start, start + input.ConsumeIntegral<uint8_t>() * kSecond / 8});
}

void consume_stream(FuzzedDataProvider& input, pb::Record& record) {
  record.set_node(consume_node(input));
  pb::StreamRecord& stream = *record.mutable_stream();
  stream.set_protocol(input.PickValueInArray({"rtp", "rtcp", "udp"}));
  stream.set_direction(input.ConsumeIntegralInRange(0, 2));
  stream.set_sender(static_cast<pb::StreamRecord::Party>(input.ConsumeIntegralInRange(0, 2)));
  stream.set_ssrc(input.ConsumeBool());
  stream.set_source(consume_endpoint(input));
  stream.set_destination(consume_endpoint(input));
  if (input.ConsumeBool()) stream.set_sdp_address(consume_endpoint(input));
  *stream.mutable_range() = consume_range(input);
  const pb::TimeRange icmp_range = consume_range(input);
  stream.set_packet_count(input.ConsumeIntegral<uint8_t>());
  stream.set_lost_packet_count(input.ConsumeIntegral<uint8_t>());
  stream.set_forwarded_packet_count(input.ConsumeIntegral<uint8_t>());
  stream.set_icmp_error_count(input.ConsumeIntegral<uint8_t>());
  for (const Timestamp time : {icmp_range.start(), icmp_range.end()}) stream.add_icmp_times(time);
  stream.mutable_rtcp()->set_report_count(input.ConsumeBool());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  pb::Manifest manifest;
  pb::LegRecord& leg = *manifest.add_legs()->mutable_state();
  const pb::TimeRange talk_range = consume_range(input);
  leg.set_answered_at(talk_range.start());
  leg.set_end(talk_range.end());
  *leg.add_holds() = consume_range(input);
  pb::ManifestGap& gap = *manifest.add_gaps();
  gap.set_node(consume_node(input));
  *gap.mutable_range() = consume_range(input);
  while (input.remaining_bytes() != 0) consume_stream(input, *manifest.add_streams());

  add_findings(manifest);
  make_media_path_json(manifest).dump();
  for (const pb::Finding& finding : manifest.findings()) {
    CALLCAP_CHECK(!finding.node().empty() && !finding.message().empty() && !finding.evidence().empty());
  }
  return 0;
}

}  // namespace callcap
