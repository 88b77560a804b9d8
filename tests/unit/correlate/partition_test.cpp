// The peer updates of one node are delayed for minutes or hours. Once they arrive, every call is complete.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "proto/correlate.pb.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class PartitionTest : public ::testing::TestWithParam<int> {
 protected:
  // Only the nodes in `isolated_addresses` notice the partition.
  void run_partition(std::string_view address, std::vector<std::string_view> isolated_addresses = {}) {
    const TimeRange partition = {get_time(5), get_time(GetParam())};
    fabric.get_node(address).partition = partition;
    fabric.run_until(GetParam() + 90, [&](Timestamp now) {
      if (now % kSecond != 0 || !partition.contains(now) || now < get_time(20)) return;
      for (const std::string_view isolated : isolated_addresses)
        fabric.get_node(isolated).engine->report_isolation();
    });
  }

  Fabric fabric;
  Call call = make_call(2);
};

// The caller's first packet divides the callee's stream and its forwarded copy at the same time.
TEST_P(PartitionTest, ForwardedEarlyMediaAwaitsTheVerdictOfTheGateway) {
  call.is_proxy_off_route = true;
  fabric.start_call(10, call);
  fabric.send_rtp(10.4, 30, get_callee_route(call), 201, call.id);
  fabric.send_rtp(12.5, 30, get_caller_route(call), 200, call.id);
  fabric.end_call(30, call);
  run_partition(kGateway);
  expect_exact_call(fabric, call);
}

TEST_P(PartitionTest, MediaAwaitsAnIdleProxy) {
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(10, 30, call, 200);
  run_partition(kProxy);
  expect_exact_call(fabric, call);
}

TEST_P(PartitionTest, MediaAndFaxAwaitTheFirstBindingOfAProxyInAnotherSite) {
  fabric.move_to_site(kProxy, "far");
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.start_call(10, call);
  fabric.send_rtp(10.5, 25, get_caller_route(call), 200, call.id);
  for (int index = 0; index < 100; ++index)
    fabric.send_udp(25 + 0.04 * index, get_caller_route(call),
                    Bytes{0, static_cast<uint8_t>(index), 1, 0, 0, 0}, call.id);
  fabric.end_call(30, call);
  run_partition(kProxy, {kRelay});
  expect_exact_call(fabric, call);
}

INSTANTIATE_TEST_SUITE_P(Seconds, PartitionTest, ::testing::Values(160, 640, 7200));

// Each RTCP packet is a range, for which the gateway queues several requests. An answer has all later ranges,
// so one answer per request would exceed the limit of the backlog after an hour.
TEST(Partition, QueuedRequestsForOneStreamShareAnAnswer) {
  constexpr int kReportCount = 100;
  Fabric fabric;
  Call call = make_call(2);
  call.is_proxy_off_route = true;
  fabric.start_call(10, call);
  const Bytes report = {0x80, 201, 0, 1, 0, 0, 0, 200};
  for (int index = 0; index < kReportCount; ++index)
    fabric.send_udp(11 + 5 * index, get_rtcp_route(get_caller_route(call)), report, call.id);
  const double end = 11 + 5 * kReportCount;
  for (const std::string_view address : {kProxy, kRelay, kGateway})
    fabric.get_node(address).partition = {get_time(5), get_time(address == kGateway ? end : end + 5)};
  fabric.run_until(end + 2);

  int request_count = 0;
  int max_range_count = 0;
  for (const std::string_view address : {kRelay, kGateway}) {
    for (const AddressedPeerUpdate& sent : fabric.get_node(address).sent_updates) {
      int range_count = 0;
      for (const std::string& serialized : sent.update.media()) {
        pb::MediaItem item;
        ASSERT_TRUE(item.ParseFromString(serialized));
        request_count += item.has_request() && !item.request().is_watermark_only();
        range_count += item.attribution().ranges_size();
      }
      max_range_count = std::max(max_range_count, range_count);
    }
  }
  EXPECT_GE(request_count, kReportCount);
  EXPECT_GE(max_range_count, kReportCount);
  EXPECT_LE(max_range_count, 2 * kReportCount);
}

TEST(Partition, UnrelatedRtpIsNotStoredWhileEverySiteIsReachable) {
  Fabric fabric;
  fabric.move_to_site(kProxy, "far");
  const Call call = make_call(2);
  fabric.send_rtp(10, 30, {{call.caller, call.access}}, 200, "");
  fabric.run_until(150);
  EXPECT_TRUE(fabric.get_node(kRelay).fragments.empty());
  EXPECT_EQ(fabric.get_node(kRelay).engine->get_statistics().active_stream_count, 0);
}

TEST(Partition, LateBindingThatSplitsAReportedRangeDoesNotCountItsPacketsAgain) {
  Fabric fabric;
  Call call = make_call(2);
  Call next = make_call(3);
  next.callee.address = call.callee.address = *parse_ip_address(kCarrier);
  next.access = call.access;
  fabric.start_call(1, call);
  fabric.send_rtp(2, 14, {{call.caller, call.access}}, 200, call.id);
  fabric.end_call(11, call);
  fabric.send_call(12, 20, next, 300);
  fabric.get_node(kProxy).partition = {get_time(8), get_time(50)};
  fabric.run_until(150);
  uint64_t packet_count = 0;
  for (const pb::Record& record : fabric.get_records(call, kRelay, pb::Record::kStream))
    packet_count += record.stream().packet_count();
  EXPECT_EQ(packet_count, 600);
}

// The relay knows `next` from its control, and is cut off from the only nodes that know `call`. The parameter
// is the time from the last packet of `call` to the offer of `next`, in milliseconds.
class ShortCallPartitionTest : public ::testing::TestWithParam<int> {};

TEST_P(ShortCallPartitionTest, CallKeepsItsStreamThatStopsJustBeforeTheNextOffer) {
  Fabric fabric;
  fabric.send_call(1, 3, make_call(3), 30);
  const Call call = make_call(1);
  Call next = make_call(2);
  next.access = call.access;
  next.core = call.core;
  next.callee = call.callee;
  fabric.start_call(10, call);
  fabric.send_rtp(10.305, 10.45, get_caller_route(call), 10, call.id);
  fabric.send_rtp(10.305, 10.45, get_callee_route(call), 11, call.id);
  fabric.end_call(10.45, call);

  const Hop control = {make_endpoint(kProxy, 21000), make_endpoint(kRelay, 22222)};
  const auto send_command = [&](double time, char command, const Endpoint& party, std::string_view to_tag,
                                const Endpoint& port) {
    const std::string request = fmt::format("{0}1 {0}c0 {1} {2} {3} from-{1};1{4}", command, next.id,
                                            format_ip_address(party.address), party.port, to_tag);
    fabric.send_udp(time, {control}, as_bytes(request), next.id);
    fabric.send_udp(time + 0.0006, {{control.destination, control.source}},
                    as_bytes(fmt::format("{}1 {} {}\n", command, port.port, kRelay)), next.id);
  };
  const double start = 10.445 + GetParam() / 1000.0;
  fabric.send_sip(start, next, SipStep::kInvite);
  send_command(start + 0.0005, 'U', next.caller, "", next.core);
  fabric.send_sip(start + 0.02, next, SipStep::kAnswer);
  send_command(start + 0.0205, 'L', next.callee, " to-" + next.id + ";1", next.access);
  fabric.send_sip(start + 0.03, next, SipStep::kAck);
  fabric.send_rtp(start + 0.03, 20, get_caller_route(next), 20, next.id);
  fabric.send_rtp(start + 0.03, 20, get_callee_route(next), 21, next.id);
  fabric.end_call(20, next);
  for (const std::string_view node : {kProxy, kGateway})
    fabric.get_node(node).partition = {get_time(9.5), get_time(16)};
  fabric.run_until(90);

  for (const Call& checked : {call, next}) {
    const CallResult result = fabric.check_call(checked);
    EXPECT_EQ(result.foreign_count, 0) << checked.id;
    EXPECT_EQ(result.lost_count, 0) << checked.id;
    EXPECT_GT(result.captured_count, 0) << checked.id;
  }
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShortCallPartitionTest, ::testing::Values(20, 40, 55, 150));

}  // namespace
}  // namespace callcap::testing
