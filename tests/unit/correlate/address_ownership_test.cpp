#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "proto/correlate.pb.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

constexpr std::string_view kNewAddress = "198.18.1.9";
constexpr std::array kAllNodes = {kProxy, kOtherProxy, kRelay, kOtherRelay, kGateway};

AddressOwner make_owner(std::string_view node, std::string_view address,
                        TimeRange range = {0, kMaxTimestamp}) {
  return {std::string(node), *parse_ip_address(address), range};
}

void register_owners(Fabric& fabric, std::string_view address, const std::vector<AddressOwner>& owners,
                     std::span<const std::string_view> informed_nodes = kAllNodes) {
  const auto topology = std::make_shared<Topology>(*fabric.get_topology());
  topology->apply_change({.owners = {{*parse_ip_address(address), owners}}});
  for (const std::string_view node : informed_nodes) fabric.get_node(node).engine->set_topology(topology);
}

void send_media(Fabric& fabric, double start, double end, const Call& call, uint32_t ssrc) {
  fabric.send_rtp(start, end, get_caller_route(call), ssrc, call.id);
  fabric.send_rtp(start + 0.005, end, get_callee_route(call), ssrc + 1, call.id);
}

enum class Membership { kUpdated, kOldOwnerRemains, kOnlyNewOwnerInformed, kUnchanged, kAlwaysShared };

using MoveTest = ::testing::TestWithParam<std::tuple<Membership, double, bool>>;

TEST_P(MoveTest, CapturesMediaOnNewOwner) {
  const auto [membership, end, is_behind_nat] = GetParam();
  Fabric fabric;
  Call call = make_call(1);
  if (is_behind_nat) call.caller = make_endpoint("198.19.9.1", 4000);
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 20, call, 100);
  fabric.locate_address(kRelay, kOtherRelay);
  send_media(fabric, 20, end, call, 100);
  fabric.end_call(end, call);

  if (membership == Membership::kAlwaysShared)
    register_owners(fabric, kRelay, {make_owner(kRelay, kRelay), make_owner(kOtherRelay, kRelay)});
  fabric.run_until(22);
  const AddressOwner new_owner = make_owner(kOtherRelay, kRelay, {get_time(19.5), kMaxTimestamp});
  if (membership == Membership::kUpdated)
    register_owners(fabric, kRelay, {make_owner(kRelay, kRelay, {0, get_time(19)}), new_owner});
  if (membership == Membership::kOldOwnerRemains)
    register_owners(fabric, kRelay, {make_owner(kRelay, kRelay), new_owner});
  if (membership == Membership::kOnlyNewOwnerInformed)
    register_owners(fabric, kRelay, {make_owner(kRelay, kRelay), new_owner}, std::array{kOtherRelay});
  fabric.run_until(end + 45);

  expect_exact_call(fabric, call);
}

INSTANTIATE_TEST_SUITE_P(
    AddressOwnership, MoveTest,
    ::testing::Combine(::testing::Values(Membership::kUpdated, Membership::kOldOwnerRemains,
                                         Membership::kOnlyNewOwnerInformed, Membership::kUnchanged,
                                         Membership::kAlwaysShared),
                       ::testing::Values(20.4, 40.0), ::testing::Bool()));

CallResult move_address_in_partition_of_proxy(double partition_end) {
  Fabric fabric;
  Call call = make_call(1);
  call.callee.address = *parse_ip_address(kCarrier);
  for (const std::string_view node : {kProxy, kOtherRelay})
    fabric.get_node(node).partition = {get_time(5), get_time(partition_end)};
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 10, call, 100);
  fabric.locate_address(kRelay, kOtherRelay);
  send_media(fabric, 10, 30, call, 100);
  fabric.end_call(30, call);
  fabric.run_until(partition_end + 55);
  return fabric.check_call(call);
}

TEST(AddressOwnership, NewOwnerKeepsItsMediaDuringALongPartitionOfTheProxy) {
  const CallResult result = move_address_in_partition_of_proxy(100);
  EXPECT_EQ(result.foreign_count, 0);
  EXPECT_EQ(result.withheld_count + result.lost_count, 0);
}

TEST(AddressOwnership, KnownIssueNewOwnerLacksItsMediaAfterAPartitionOfTenMinutes) {
  const CallResult result = move_address_in_partition_of_proxy(600);
  EXPECT_EQ(result.foreign_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.withheld_count + result.lost_count, 0), "withheld_count");
}

// The call ends 70 s before the proxy learns of the new owner.
CallResult move_address_to_partitioned_node(bool is_release_registered) {
  Fabric fabric;
  Call call = make_call(1);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.get_node(kOtherRelay).partition = {get_time(5), get_time(100)};
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 10, call, 100);
  fabric.locate_address(kRelay, kOtherRelay);
  send_media(fabric, 10, 30, call, 100);
  fabric.end_call(30, call);
  fabric.run_until(12);
  if (is_release_registered) {
    register_owners(fabric, kRelay, {make_owner(kRelay, kRelay, {0, get_time(9)})},
                    std::array{kProxy, kOtherProxy, kRelay, kGateway});
  }
  fabric.run_until(155);
  return fabric.check_call(call);
}

TEST(AddressOwnership, PartitionedNewOwnerKeepsTheMediaOfAReleasedAddress) {
  const CallResult result = move_address_to_partitioned_node(/*is_release_registered=*/true);
  EXPECT_EQ(result.foreign_count, 0);
  EXPECT_EQ(result.withheld_count + result.lost_count, 0);
}

// Expected to fail: a known issue.
TEST(AddressOwnership, PartitionedNewOwnerKeepsTheMediaOfAFailedOwner) {
  const CallResult result = move_address_to_partitioned_node(/*is_release_registered=*/false);
  EXPECT_EQ(result.foreign_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.withheld_count + result.lost_count, 0), "withheld_count");
}

TEST(AddressOwnership, RetainedBindingsOfAnIsolatedProxySeparateCallsWithTheSamePorts) {
  Fabric fabric;
  for (const std::string_view node : {kProxy, kOtherRelay})
    fabric.get_node(node).partition = {get_time(5), get_time(125)};
  fabric.locate_address(kRelay, kOtherRelay);
  std::vector<Call> calls;
  for (const int start : {10, 15, 70}) {
    Call& call = calls.emplace_back(make_call(1));
    call.id += std::to_string(start);
    call.callee.address = *parse_ip_address(kCarrier);
    fabric.start_call(start, call);
    send_media(fabric, start + 0.32, start + 3, call, 10 * start);
    fabric.end_call(start + 3, call);
  }
  fabric.run_until(180);
  for (const Call& call : calls) {
    const CallResult result = fabric.check_call(call);
    EXPECT_EQ(result.foreign_count, 0) << call.id;
    EXPECT_EQ(result.withheld_count + result.lost_count, 0) << call.id;
  }
}

TEST(AddressOwnership, ReportsGapOnAllNodesIfNoSnifferTakesOver) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  fabric.end_call(22, call);
  fabric.run_until(21);
  register_owners(fabric, kRelay, {make_owner(kRelay, kRelay, {0, get_time(19)})});
  fabric.run_until(35);

  const std::vector<pb::Record> gaps = fabric.get_records(call, kProxy, pb::Record::kGap);
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_TRUE(gaps[0].gap().affects_all_nodes());
  EXPECT_LE(gaps[0].gap().range().start(), get_time(19));
}

TEST(AddressOwnership, ReportsGapOnNewOwnerForSenderThatOutlastsItsCall) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  fabric.end_call(5, call);
  fabric.send_rtp(1.32, 20, {{call.caller, call.access}}, 100, call.id);
  fabric.locate_address(kRelay, kOtherRelay);
  fabric.send_rtp(20, 30, {{call.caller, call.access}}, 100, call.id);
  fabric.run_until(25);

  std::vector<pb::Record> gaps = fabric.get_records(call, kRelay, pb::Record::kGap);
  // The relay defers its last slice until the new owner has stated its role, and a fragment voids that gap.
  for (const EmittedFragment& emitted : fabric.get_node(kRelay).fragments) {
    std::erase_if(gaps, [&](const pb::Record& record) {
      return std::ranges::count(emitted.record.fragment().resolved_gap_keys(), record.gap().key()) > 0;
    });
  }
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].node(), kOtherRelay);
  EXPECT_LE(gaps[0].gap().range().start(), get_time(20));
  EXPECT_GE(gaps[0].gap().range().end(), get_time(30));
}

TEST(AddressOwnership, ReportsGapForSenderThatOutlastsItsCallWhileAddressMovesBack) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.locate_address(kRelay, kOtherRelay);
  fabric.start_call(1, call);
  fabric.end_call(5, call);
  fabric.send_rtp(1.32, 20, {{call.caller, call.access}}, 100, call.id);
  fabric.locate_address(kRelay, kRelay);
  fabric.send_rtp(20, 30, {{call.caller, call.access}}, 100, call.id);
  fabric.run_until(25);

  const std::vector<pb::Record> gaps = fabric.get_records(call, kOtherRelay, pb::Record::kGap);
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].node(), kRelay);
  EXPECT_LE(gaps[0].gap().range().start(), get_time(20));
  EXPECT_GE(gaps[0].gap().range().end(), get_time(30));
}

TEST(AddressOwnership, UnreachableNewOwnerReportsUnboundMediaInItsCoverage) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.get_node(kOtherRelay).partition = {get_time(0), get_time(100)};
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 10, call, 100);
  fabric.locate_address(kRelay, kOtherRelay);
  send_media(fabric, 10, 20, call, 100);
  fabric.end_call(20, call);
  fabric.run_until(30);

  const std::vector<pb::Loss>& losses = fabric.get_node(kOtherRelay).losses;
  ASSERT_FALSE(losses.empty());
  EXPECT_EQ(losses.front().reason(), "address_moved");
  // The times of the first packet, and just after the last.
  EXPECT_EQ(losses.front().range().start(), get_time(10) + 250);
  EXPECT_EQ(losses.back().range().end(), get_time(19) + 985'501);
  EXPECT_EQ(losses.back().address_owner(), kRelay);
  EXPECT_TRUE(fabric.get_node(kRelay).losses.empty());
}

bool has_gap_on_all_nodes(const Fabric& fabric, const Call& call, std::string_view node) {
  return std::ranges::any_of(fabric.get_records(call, node, pb::Record::kGap),
                             [](const pb::Record& record) { return record.gap().affects_all_nodes(); });
}

TEST(AddressOwnership, UnregisteredSipMoveGivesGapOnlyToCallInSetup) {
  Fabric fabric;
  const Call established = make_call(1);
  const Call ringing = make_call(2);
  const Call later = make_call(3);
  fabric.start_call(1, established);
  fabric.send_sip(10, ringing, SipStep::kInvite);
  fabric.locate_address(kProxy, kOtherProxy);
  fabric.send_sip(20, ringing, SipStep::kAnswer);
  fabric.start_call(25, later);
  fabric.end_call(30, established);
  fabric.run_until(40);

  for (const std::string_view node : {kProxy, kOtherProxy}) {
    EXPECT_TRUE(has_gap_on_all_nodes(fabric, ringing, node));
    EXPECT_TRUE(fabric.get_records(established, node, pb::Record::kGap).empty());
    EXPECT_TRUE(fabric.get_records(later, node, pb::Record::kGap).empty());
  }
  const auto expects_successor = [](const pb::Record& record) {
    return record.expectation().expected_node() == kOtherProxy &&
           record.expectation().alternative_nodes().empty();
  };
  for (const std::string_view node : {kProxy, kGateway})
    EXPECT_TRUE(std::ranges::any_of(fabric.get_records(established, node, pb::Record::kExpectation),
                                    expects_successor));
}

TEST(AddressOwnership, FormerOwnerSeparatesRedialFromCallWhoseAnswerItMissed) {
  Fabric fabric;
  Call first = make_call(1);
  Call second = first;
  second.id = "second";
  second.reused_id = first.id;
  first.scope.end = second.scope.start = get_time(29.9);
  fabric.send_sip(1, first, SipStep::kInvite);
  fabric.locate_address(kProxy, kOtherProxy);
  fabric.send_sip(5, first, SipStep::kAnswer);
  fabric.end_call(10, first);
  fabric.locate_address(kProxy, kProxy);
  fabric.start_call(30, second);
  fabric.end_call(35, second);
  fabric.run_until(50);

  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
  EXPECT_EQ(fabric.check_call(second).lost_count, 0);
}

TEST(AddressOwnership, SipAddressWithoutSuccessorGivesGap) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  fabric.run_until(20);
  register_owners(fabric, kProxy, {make_owner(kProxy, kProxy, {0, get_time(20)})});
  fabric.run_until(30);

  EXPECT_TRUE(has_gap_on_all_nodes(fabric, call, kProxy));
}

TEST(AddressOwnership, FormerOwnerExpectsSuccessorThatProxyDoesNotKnow) {
  for (const double start : {1, 15}) {
    Fabric fabric;
    const Call call = make_call(1);
    fabric.start_call(start, call);
    fabric.run_until(11);
    register_owners(fabric, kRelay,
                    {make_owner(kRelay, kRelay, {0, get_time(10)}),
                     make_owner(kOtherRelay, kRelay, {get_time(10), kMaxTimestamp})},
                    std::array{kRelay});
    fabric.run_until(25);
    EXPECT_TRUE(std::ranges::any_of(
        fabric.get_records(call, kRelay, pb::Record::kExpectation),
        [](const pb::Record& record) { return record.expectation().expected_node() == kOtherRelay; }));
  }
}

TEST(AddressOwnership, CapturesCallThatEndsBeforeItsAddressIsRegistered) {
  Fabric fabric;
  Call call = make_call(1);
  call.access.address = call.core.address = *parse_ip_address(kNewAddress);
  fabric.locate_address(kNewAddress, kRelay);
  fabric.send_call(10, 11, call, 100);
  fabric.run_until(12);
  register_owners(fabric, kNewAddress, {make_owner(kRelay, kNewAddress, {get_time(9.9), kMaxTimestamp})});
  fabric.run_until(55);
  expect_exact_call(fabric, call);
}

struct WrongView {
  const char* name;
  std::vector<AddressOwner> owners;
  std::vector<std::string_view> informed_nodes = {kAllNodes.begin(), kAllNodes.end()};
};

TEST(AddressOwnership, MediaIsCapturedWhateverTheRegistrationsState) {
  const auto make_registration = [](std::string_view node, Timestamp start, Timestamp end = kMaxTimestamp) {
    return make_owner(node, kNewAddress, {start, end});
  };
  const WrongView views[] = {{"no node registers it", {}},
                             {"only its node knows", {make_registration(kRelay, get_time(2))}, {kRelay}},
                             {"a standby registered it later",
                              {make_registration(kRelay, 0), make_registration(kOtherRelay, get_time(1))}},
                             {"it starts in an hour", {make_registration(kRelay, get_time(3600))}},
                             {"it has ended", {make_registration(kRelay, 0, get_time(2))}}};
  for (const WrongView& view : views) {
    SCOPED_TRACE(view.name);
    Fabric fabric;
    Call call = make_call(1);
    call.access.address = call.core.address = *parse_ip_address(kNewAddress);
    fabric.locate_address(kNewAddress, kRelay);
    fabric.send_call(10, 20, call, 100);
    fabric.run_until(3);
    if (!view.owners.empty()) register_owners(fabric, kNewAddress, view.owners, view.informed_nodes);
    fabric.run_until(65);
    const CallResult result = fabric.check_call(call);
    EXPECT_GT(result.captured_count, 0);
    EXPECT_EQ(result.withheld_count + result.lost_count + result.foreign_count, 0);
  }
}

TEST(AddressOwnership, MediaIsCapturedAfterItsAddressWasAbsent) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 5, call, 100);
  send_media(fabric, 30, 45, call, 100);
  fabric.end_call(45, call);
  const AddressOwner released = make_owner(kRelay, kRelay, {0, get_time(5)});
  fabric.run_until(7);
  register_owners(fabric, kRelay, {released});
  fabric.run_until(27);
  register_owners(fabric, kRelay, {released, make_owner(kRelay, kRelay, {get_time(25), kMaxTimestamp})});
  fabric.run_until(90);
  const CallResult result = fabric.check_call(call);
  EXPECT_GT(result.captured_count, 0);
  EXPECT_EQ(result.withheld_count + result.lost_count + result.foreign_count, 0);
}

TEST(AddressOwnership, DiscoversAddressThatAppearsOnlyInSdp) {
  for (const bool is_translated : {true, false}) {
    Fabric fabric;
    Call local = make_call(1);
    local.callee.address = *parse_ip_address(kCarrier);
    Call announced = local;
    announced.access.address = announced.core.address = *parse_ip_address(kNewAddress);
    fabric.locate_address(kNewAddress, kRelay);
    fabric.start_call(1, announced);
    send_media(fabric, 1.32, 10, is_translated ? local : announced, 100);
    fabric.end_call(10, announced);
    fabric.run_until(55);
    expect_exact_call(fabric, local);
  }
}

TEST(AddressOwnership, CallWithoutAByeDiscoversNoAddressAfterItsMediaTimeout) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  send_media(fabric, 1.32, 10, call, 100);
  Call next = make_call(2);
  next.access = call.access;
  fabric.send_call(60, 65, next, 200);
  fabric.send_rtp(70, 80, {{call.access, make_endpoint(kOtherRelay, call.caller.port)}}, 300, "");
  fabric.run_until(100);
  for (const pb::Record& record : fabric.get_records(call, kProxy, pb::Record::kExpectation))
    EXPECT_NE(record.expectation().expected_node(), kOtherRelay);
}

// Its last check is expected to fail: a known issue.
TEST(AddressOwnership, DelayedBindingGivesNoGapToACallOnAnOutsideRelay) {
  const auto count_gaps = [](TimeRange partition) {
    Fabric fabric;
    Call delayed = make_call(1);
    delayed.proxy = kOtherProxy;
    delayed.callee.address = *parse_ip_address(kCarrier);
    Call outside = make_call(2);
    outside.callee.address = delayed.callee.address;
    outside.access.address = outside.core.address = *parse_ip_address(kNewAddress);
    outside.core.port = delayed.core.port;
    fabric.get_node(kOtherProxy).partition = partition;
    fabric.start_call(1, outside);
    fabric.send_call(5, 30, delayed, 100);
    fabric.end_call(30, outside);
    fabric.run_until(80);
    return fabric.get_records(outside, kProxy, pb::Record::kGap).size();
  };
  EXPECT_EQ(count_gaps({}), 0);
  const size_t gap_count = count_gaps({get_time(3), get_time(20)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gap_count, 0), "gap_count");
}

TEST(AddressOwnership, UnknownPublicAddressGivesPacketsOrGapDespiteUnrelatedRtp) {
  for (const bool are_peers_behind_nat : {false, true}) {
    Fabric fabric;
    for (uint16_t second = 1; second < 200; ++second) {
      const Hop hop = {make_endpoint("198.19.8.8", 2000 + 2 * second), make_endpoint(kRelay, 9000)};
      fabric.send_rtp(second, second + 0.2, {hop}, 5000 + second, "");
    }
    Call local = make_call(1);
    local.callee.address = *parse_ip_address(kCarrier);
    Call announced = local;
    announced.access.address = announced.core.address = *parse_ip_address(kNewAddress);
    if (are_peers_behind_nat) local.caller_public.port = local.callee.port = 61000;
    fabric.start_call(150, announced);
    send_media(fabric, 150.32, 153, local, 100);
    fabric.end_call(153, announced);
    fabric.run_until(200);
    if (are_peers_behind_nat) {
      const std::vector<pb::Record> gaps = fabric.get_records(local, kProxy, pb::Record::kGap);
      ASSERT_FALSE(gaps.empty());
      EXPECT_TRUE(gaps[0].gap().affects_all_nodes());
    } else {
      expect_exact_call(fabric, local);
    }
  }
}

TEST(AddressOwnership, SeparatesEqualAddressesInIsolatedNetworks) {
  for (const auto& [first_node, second_node] : {std::pair(kProxy, kOtherProxy), {kOtherProxy, kProxy}}) {
    Fabric fabric;
    register_owners(fabric, kNewAddress,
                    {make_owner(kProxy, kNewAddress), make_owner(kOtherProxy, kNewAddress)});
    Call first = make_call(1);
    first.access.address = first.core.address = *parse_ip_address(kNewAddress);
    first.callee.address = *parse_ip_address(kCarrier);
    first.proxy = first_node;
    Call second = first;
    second.id = "call2";
    second.proxy = second_node;
    fabric.locate_address(kNewAddress, first_node);
    fabric.send_call(1, 10, first, 100);
    fabric.locate_address(kNewAddress, second_node);
    fabric.send_call(3, 12, second, 200);
    fabric.run_until(55);
    expect_exact_call(fabric, first);
    expect_exact_call(fabric, second);
  }
}

TEST(AddressOwnership, ResolvesDuplicateAddressWithinSite) {
  const IpAddress address = *parse_ip_address(kNewAddress);
  Topology topology;
  for (const std::string site : {"east", "west"}) {
    topology.set_site("proxy-" + site, site);
    topology.set_site("relay-" + site, site);
    topology.add_address(address, {"relay-" + site, address});
  }
  topology.set_site("proxy-north", "north");
  for (const std::string site : {"east", "west"}) {
    topology.set_local_node("proxy-" + site);
    EXPECT_EQ(topology.list_owners(address, {1, kMaxTimestamp}).size(), 1);
    EXPECT_EQ(topology.find_owner(address, 1)->node, "relay-" + site);
  }
  topology.set_local_node("proxy-north");
  EXPECT_EQ(topology.list_owners(address, {1, kMaxTimestamp}).size(), 2);
}

TEST(AddressOwnership, ReplayRepeatsChangeOfTopology) {
  Fabric fabric;
  Engine& proxy = *fabric.get_node(kProxy).engine;
  proxy.take_log_batch();
  const auto replayed = Engine::restore_checkpoint(as_text(proxy.save_checkpoint().get_view())).value();
  const Call call = make_call(1);
  fabric.start_call(1, call);
  fabric.run_until(10);
  register_owners(fabric, kRelay, {make_owner(kOtherRelay, kRelay)});
  fabric.run_until(12);

  Bytes batch;
  for (const SharedBytes& piece : proxy.take_log_batch())
    batch.insert(batch.end(), piece.get_view().begin(), piece.get_view().end());
  ASSERT_TRUE(replayed->replay_log_batch(SharedBytes(std::move(batch))).ok());
  const auto serialize_records = [](const std::vector<pb::Record>& records) {
    std::string text;
    for (const pb::Record& record : records) text += record.SerializeAsString();
    return text;
  };
  const std::string expected = serialize_records(fabric.get_node(kProxy).records);
  EXPECT_NE(expected.find(kOtherRelay), std::string::npos);
  EXPECT_EQ(serialize_records(replayed->take_output().records), expected);
}

TEST(AddressReleaseTest, LastOwnerExplainsAStreamThatStartsBeforeTheNextOwnerIsKnown) {
  Fabric fabric;
  const Call call = make_call(1);
  Call latched = call;
  latched.callee.port += 100;
  fabric.start_call(1, call);
  fabric.send_rtp(1.32, 5.2, get_caller_route(call), 100, call.id);
  fabric.send_rtp(5.22, 6, get_caller_route(latched), 100, call.id);
  fabric.end_call(6, call);
  fabric.run_until(6);
  register_owners(fabric, kRelay,
                  {make_owner(kRelay, kRelay, {0, get_time(5)}),
                   make_owner(kOtherRelay, kRelay, {get_time(5.9), kMaxTimestamp})});
  fabric.run_until(80);
  const CallResult result = fabric.check_call(call);
  EXPECT_EQ(result.lost_count + result.withheld_count, 0);
}

TEST(AddressReleaseTest, BackdatedReleaseDoesNotHideTheStartOfAStream) {
  Fabric fabric;
  Call call = make_call(1);
  call.caller = make_endpoint("198.19.9.1", 4000);
  fabric.send_call(1, 4, make_call(2), 200);
  fabric.start_call(5, call);
  send_media(fabric, 5.32, 6, call, 100);
  fabric.end_call(8, call);
  fabric.run_until(6.1);
  register_owners(fabric, kRelay,
                  {make_owner(kRelay, kRelay, {0, get_time(4.5)}),
                   make_owner(kOtherRelay, kRelay, {get_time(6), kMaxTimestamp})});
  fabric.run_until(80);
  const CallResult result = fabric.check_call(call);
  EXPECT_EQ(result.lost_count + result.withheld_count, 0);
}

TEST(AddressReleaseTest, NewOwnerRepeatsItsRequestWhileTheStreamIsPending) {
  Fabric fabric;
  Call call = make_call(1);
  // Both calls can own the stream, unless the previous owner of the address reports its verdict.
  Call previous = make_call(2);
  call.caller = previous.caller = make_endpoint("198.19.9.1", 4000);
  previous.caller_public.address = call.caller_public.address;
  previous.access = call.access;
  fabric.send_call(12, 18.5, previous, 200);
  fabric.start_call(19, call);
  send_media(fabric, 19.32, 20, call, 100);
  fabric.locate_address(kRelay, kOtherRelay);
  send_media(fabric, 20, 40, call, 100);
  fabric.get_node(kRelay).partition = {get_time(19.9), get_time(60)};
  fabric.run_until(20.2);
  register_owners(fabric, kRelay,
                  {make_owner(kRelay, kRelay, {0, get_time(20)}),
                   make_owner(kOtherRelay, kRelay, {get_time(20), kMaxTimestamp})});
  fabric.run_until(25);

  int request_count = 0;
  for (const AddressedPeerUpdate& sent : fabric.get_node(kOtherRelay).sent_updates) {
    for (const std::string& bytes : sent.update.media()) {
      pb::MediaItem item;
      ASSERT_TRUE(item.ParseFromString(bytes));
      request_count += item.request().is_handover() && item.ssrc() == 100;
    }
  }
  EXPECT_GT(request_count, 1);
}

}  // namespace
}  // namespace callcap::testing
