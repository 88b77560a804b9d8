#include "index/publisher.h"
#include "index/row.h"
#include "index/rpc_methods.h"
#include "records/conversions.h"
#include "sniffer/rpc_methods.h"
#include "store/store_rpc.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class AccessPolicyTest : public NodeFixture {
 protected:
  template <typename Request, typename Response>
  Status send_request(const std::string& sender, RpcMethod<Request, Response> method,
                      const std::type_identity_t<Request>& request = {}) {
    SimulatedNode& node = get_node(sender);
    return node.run_task(node.get_context().peers.call_rpc("index2", method, request, kSecond)).status();
  }

  static pb::WriteRowsRequest make_write(pb::Row row) {
    pb::RowBatch batch;
    *batch.add_rows() = std::move(row);
    pb::WriteRowsRequest request;
    request.add_batches(batch.SerializeAsString());
    return request;
  }

  static pb::Row make_coverage_row(const std::string& node) {
    pb::Coverage coverage;
    coverage.set_node(node);
    pb::Row row = make_row(make_coverage_key(0, node), "");
    append_value(*row.mutable_values(), coverage.SerializeAsString());
    return row;
  }

  static pb::Record make_fact(const std::string& node, pb::Record::FactCase fact, const LegId& leg = {},
                              Timestamp time = 1) {
    pb::Record record = make_record(leg, node, time);
    pb::Record::GetReflection()->MutableMessage(&record,
                                                pb::Record::GetDescriptor()->FindFieldByNumber(fact));
    return record;
  }

  bool may_write(const std::string& sender, pb::Row row) {
    const Status status = send_request(sender, kWriteRows, make_write(std::move(row)));
    EXPECT_TRUE(status.ok() || absl::IsPermissionDenied(status)) << status;
    return status.ok();
  }
};

TEST_F(AccessPolicyTest, NodePublishesOnlyWhatItsNameAndRolesAllow) {
  start_cluster();
  add_node("store", "store");
  pb::Record deletion = make_record({}, "gateway", 1);
  deletion.mutable_deletion()->set_end(2);
  for (const auto& [row, may_sniffer_write, may_store_write] :
       {std::tuple(make_coverage_row("gateway"), true, true),
        {make_coverage_row("relay"), false, true},
        {make_record_row(make_record({}, "gateway", 1)), true, true},
        {make_record_row(make_record({}, "relay", 1)), false, true},
        {make_record_row(deletion), false, false},
        {make_row(make_catalog_key("segment/1"), ""), false, true},
        {make_row(make_catalog_key("kept/1"), ""), false, true},
        {make_row(make_catalog_key("token/1"), ""), false, false}}) {
    EXPECT_EQ(may_write("gateway", row), may_sniffer_write) << row.DebugString();
    EXPECT_EQ(may_write("store", row), may_store_write) << row.DebugString();
    EXPECT_TRUE(may_write("index1", row));
  }
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("gateway", kReadRows)));
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("gateway", kAppendPiece)));
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("store", kExchangeState)));
  WithAttachments<pb::MirrorWriteRequest> foreign_log;
  foreign_log.body.set_node("relay");
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("gateway", kWriteMirror, foreign_log)));
  WithAttachments<pb::WriteFragmentsRequest> foreign_fragments;
  foreign_fragments.body.set_sender("relay");
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("gateway", kWriteFragments, foreign_fragments)));
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("gateway", kReadFragments)));
}

TEST_F(AccessPolicyTest, RegisteredRolesCountOnlyIfTheCertificateHasThem) {
  start_cluster();
  Network& network = get_node("index2").get_context().network;
  const std::string token_write = make_write(make_row(make_catalog_key("token/1"), "")).SerializeAsString();
  for (const char* method : {kReadRows.name, kSearchCalls.name, kWriteRows.name, kReadPieces.name,
                             kReadChunkRange.name, kKeepBlock.name, kListDigests.name}) {
    Message request{.body = token_write, .peer_name = "index1"};
    EXPECT_TRUE(network.authorize_request(method, request).ok()) << method;
    request.sender_roles = kSnifferRole;
    EXPECT_TRUE(absl::IsPermissionDenied(network.authorize_request(method, request))) << method;
    EXPECT_NE(network.get_destination_roles(method) & ~kSnifferRole, 0) << method;
  }
}

TEST_F(AccessPolicyTest, SnifferNamesAnotherNodeOnlyInGapsEventsAndShedRecords) {
  start_cluster();
  for (const auto fact : {pb::Record::kGap, pb::Record::kEvent, pb::Record::kShed})
    EXPECT_TRUE(may_write("gateway", make_record_row(make_fact("relay", fact)))) << fact;
  for (const auto fact : {pb::Record::kLegState, pb::Record::kLink, pb::Record::kFragment,
                          pb::Record::kStream, pb::Record::kExpectation, pb::Record::kReceipt,
                          pb::Record::kWithheld, pb::Record::kSeal, pb::Record::kKeep, pb::Record::kDeletion})
    EXPECT_FALSE(may_write("gateway", make_record_row(make_fact("relay", fact)))) << fact;
}

TEST_F(AccessPolicyTest, RefusedRecordBecomesAGapAndBlocksNoOtherRecord) {
  start_cluster();
  const std::map<std::string, std::pair<std::string, pb::Record::FactCase>> refused_facts = {
      {"foreign", {"relay", pb::Record::kStream}}, {"privileged", {"gateway", pb::Record::kDeletion}}};
  for (const char* call_id : {"foreign", "privileged", "unaffected"}) send_call(call_id);
  cluster->run_for(kMinute);
  const std::unique_ptr<Publisher> publisher = make_publisher(get_node("gateway").get_context());
  const auto publish_fact = [&](const std::string& call_id, const std::string& node,
                                pb::Record::FactCase fact) {
    const pb::ManifestLeg leg = find_calls(call_id).at(0).legs(0);
    return publisher->publish_record(make_fact(node, fact, from_proto(leg.id()), leg.state().start()));
  };
  for (const auto& [call_id, fact] : refused_facts) publish_fact(call_id, fact.first, fact.second);
  const uint64_t last_sequence = publish_fact("unaffected", "gateway", pb::Record::kReceipt);
  cluster->run_for(10 * kSecond);

  EXPECT_EQ(publisher->get_acknowledged_sequence(), last_sequence);
  EXPECT_EQ(publisher->get_backlog_size(), 0u);
  expect_complete_call("unaffected");
  for (const auto& [call_id, fact] : refused_facts) {
    const pb::Manifest call = find_calls(call_id).at(0);
    EXPECT_EQ(call.packet_count(), 5u);
    ASSERT_EQ(call.gaps_size(), 1) << call_id;
    EXPECT_THAT(call.gaps(0).message(), ::testing::HasSubstr("the index refused a record"));
  }
}

TEST_F(AccessPolicyTest, HubDoesNotForwardWhatTheSenderMayNotSend) {
  start_cluster({.min_bundling_node_count = 1});
  SimulatedNode& node = get_node("gateway");
  for (const char* destination : {"index1", "index2", "index3"}) {
    const auto response = node.run_task(node.get_context().peers.call_bundled_rpc(
        "gateway", destination, kPublishRows, make_write(make_coverage_row("relay")), kIndexRpcTimeout));
    EXPECT_TRUE(absl::IsPermissionDenied(response.status())) << destination;
  }
  send_call("call");
  cluster->run_for(kMinute);
  expect_complete_call("call");
}

TEST_F(AccessPolicyTest, RefusesDecommissionedAndUnregisteredNodes) {
  start_cluster();
  add_node("index4", "store,index");
  for (const char* name : {"gateway", "index1"}) {
    ASSERT_TRUE(get_node("index3").run_task(cluster->get_membership().decommission_node(name)).ok());
    EXPECT_FALSE(may_write(name, make_coverage_row(name)));
  }
  cluster->run_for(kMinute);
  pb::ReadRowsRequest read;
  read.mutable_selection()->add_keys(make_leg_key({}));
  EXPECT_TRUE(absl::IsPermissionDenied(send_request("index1", kReadRows, read)));
  cluster->get_links().node_names[get_node("gateway").get_address()] = "etcd1";
  EXPECT_THAT(get_message(send_request("gateway", kReadRows, read)),
              ::testing::HasSubstr("not a registered node"));
}

}  // namespace
}  // namespace callcap::testing
