#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

size_t count_withheld_packets(const Fabric::Node& node) {
  size_t count = 0;
  for (const EmittedFragment& fragment : node.fragments) {
    for (const uint32_t packet_count : fragment.record.withheld().track_packet_counts())
      count += packet_count;
  }
  return count;
}

TEST(WithheldPackets, LateEvidenceClaimsStoredPacketsAlsoAfterRestart) {
  Fabric fabric;
  Call call = make_call(2);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(1, 4, make_call(1), 100);
  fabric.send_call(10, 30, call, 200);
  fabric.get_node(kProxy).partition = {get_time(5), get_time(120)};
  fabric.run_until(90);

  Fabric::Node& relay = fabric.get_node(kRelay);
  EXPECT_GT(count_withheld_packets(relay), 3900);
  EXPECT_LT(relay.engine->get_statistics().buffered_byte_count, 50'000);
  const size_t fragment_count = relay.fragments.size();
  relay.engine = *Engine::restore_checkpoint(as_text(relay.engine->save_checkpoint().get_view()));
  fabric.run_until(170);

  EXPECT_EQ(relay.fragments.size(), fragment_count);
  expect_exact_call(fabric, call);
}

TEST(WithheldPackets, SliceWithSeveralRangesIsStoredWhileAnUnknownCallCanOwnIt) {
  Fabric fabric;
  Call call = make_call(2);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(1, 4, make_call(1), 100);
  fabric.start_call(10, call);
  // The lost packets start a second range.
  fabric.send_rtp(10.5, 11, get_caller_route(call), 200, call.id);
  fabric.send_rtp(14, 14.5, get_caller_route(call), 200, call.id);
  fabric.end_call(14.5, call);
  fabric.get_node(kProxy).partition = {get_time(5), get_time(120)};
  fabric.run_until(45);
  EXPECT_EQ(count_withheld_packets(fabric.get_node(kRelay)), 100);
  fabric.run_until(170);
  expect_exact_call(fabric, call);
}

TEST(WithheldPackets, UndecidablePacketsAreStoredOnceAndReferencedByEachCandidate) {
  Fabric fabric;
  Call first = make_call(1);
  first.callee.address = *parse_ip_address(kCarrier);
  Call second = first;
  second.id = "call2";
  second.proxy = kOtherProxy;
  for (const Call& call : {first, second}) {
    fabric.start_call(1, call);
    fabric.end_call(8, call);
  }
  fabric.send_rtp(2, 6, {{first.caller, first.access}}, 100, first.id);
  fabric.run_until(45);

  const Fabric::Node& relay = fabric.get_node(kRelay);
  ASSERT_EQ(count_withheld_packets(relay), 200);
  expect_call_with_gaps(fabric, first);
  for (const Call& call : {first, second}) {
    const std::vector<pb::Record> gaps = fabric.get_records(call, kRelay, pb::Record::kGap);
    ASSERT_FALSE(gaps.empty());
    EXPECT_EQ(gaps[0].gap().withheld_stream().SerializeAsString(),
              relay.fragments[0].record.leg().SerializeAsString());
  }
}

}  // namespace
}  // namespace callcap::testing
