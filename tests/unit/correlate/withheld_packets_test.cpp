#include <gtest/gtest.h>

#include "manifest/withheld_erasure.h"
#include "records/conversions.h"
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

// Counts the withheld packets of the relay that remain after the deletion of `deleted_calls`.
size_t count_unerased_packets(Fabric& fabric, const std::vector<Call>& deleted_calls) {
  const Fabric::Node& relay = fabric.get_node(kRelay);
  std::vector<pb::Record> tombstones;
  for (const Call& call : deleted_calls) {
    const LegId leg = from_proto(fabric.get_records(call, call.proxy, pb::Record::kLegState).at(0).leg());
    tombstones.emplace_back(make_record(leg, "", 0)).mutable_deletion()->set_end(kMaxTimestamp);
  }
  std::vector<const pb::Record*> records;
  for (const pb::Record& record : tombstones) records.push_back(&record);
  for (const pb::Record& record : relay.records) records.push_back(&record);
  for (const EmittedFragment& fragment : relay.fragments) records.push_back(&fragment.record);
  std::map<LegId, WithheldErasure> erasures = plan_withheld_erasures(records, {});
  size_t count = 0;
  for (const pb::Record* record : records) {
    if (erasures[from_proto(record->leg())].erasable_ranges.contains_range(
            {record->time(), record->time() + 1}))
      continue;
    for (const uint32_t packet_count : record->withheld().track_packet_counts()) count += packet_count;
  }
  return count;
}

TEST(WithheldPackets, DeletionOfThePreviousCallOnThePortsErasesNoPacketOfACallOfASilentProxy) {
  Fabric fabric;
  Call first = make_call(1);
  first.callee.address = *parse_ip_address(kCarrier);
  Call second = first;
  second.id = "call2";
  fabric.send_call(1, 8, first, 100);
  fabric.send_call(10, 30, second, 200);
  fabric.get_node(kProxy).partition = {get_time(5), get_time(120)};
  fabric.run_until(90);
  const size_t withheld_count = count_withheld_packets(fabric.get_node(kRelay));
  ASSERT_GT(withheld_count, 3900);
  ASSERT_FALSE(fabric.get_records(first, kRelay, pb::Record::kGap).empty());
  EXPECT_EQ(count_unerased_packets(fabric, {first}), withheld_count);

  fabric.run_until(170);
  expect_exact_call(fabric, second);
  EXPECT_EQ(count_unerased_packets(fabric, {first}), withheld_count);
  EXPECT_EQ(count_unerased_packets(fabric, {second}), 0);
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
  EXPECT_EQ(count_unerased_packets(fabric, {call}), 0);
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
    EXPECT_EQ(count_unerased_packets(fabric, {call}), 200);
  }
  // The verdict is final 5 minutes after the last packet.
  fabric.run_until(320);
  EXPECT_EQ(count_unerased_packets(fabric, {first}), 200);
  EXPECT_EQ(count_unerased_packets(fabric, {first, second}), 0);
}

}  // namespace
}  // namespace callcap::testing
