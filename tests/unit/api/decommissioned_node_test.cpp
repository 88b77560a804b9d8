#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

TEST_F(ApiTest, ClientSendsNoModificationToADecommissionedNode) {
  NodeContext other_context{.name = "api2",
                            .loop = loop,
                            .network = network,
                            .disk = disk,
                            .membership = membership,
                            .peers = peers,
                            .clock = clock};
  FakeIndex refusing_index;
  refusing_index.catalog.set_error(absl::UnavailableError("the node is decommissioned"));
  const auto other_server = start_api_server(options, other_context, refusing_index, store).value();
  request_json("/v1/nodes/api2/decommission", 200, "POST");
  const ApiClient client = make_client("secret", {make_url(other_server->get_port())});
  EXPECT_EQ(client.send_request("POST", "/v1/nodes/api2/decommission").value().status, 200);
}

TEST_F(ApiTest, DecommissionCountsADiskAsLostOnlyWithDiskLost) {
  const std::string target = "/v1/nodes/api2/decommission";  // api2 is down.
  EXPECT_THAT(send_request("POST", target).body, testing::HasSubstr("does not answer"));
  EXPECT_TRUE(membership.get_view()->find_node("api2")->is_decommissioned());
  EXPECT_FALSE(membership.get_view()->find_node("api2")->is_destroyed());
  request_json(target + "?disk_lost=true", 200, "POST");
  EXPECT_TRUE(membership.get_view()->find_node("api2")->is_destroyed());
  EXPECT_THAT(request_json("/v1/audit").dump(), testing::HasSubstr("api2 disk_lost=true"));
  request_json(target + "?disk_lost=false", 200, "POST");
  EXPECT_FALSE(membership.get_view()->find_node("api2")->is_destroyed());
}

TEST_F(ApiTest, DecommissionRefusesDiskLostForANodeThatAnswers) {
  request_json("/v1/nodes/api1/decommission?disk_lost=true", 400, "POST");
  EXPECT_FALSE(membership.get_view()->find_node("api1")->is_decommissioned());
}

TEST_F(ApiTest, DecommissionWithoutAnIndexQuorumIsAuditedOnceTheIndexReturns) {
  run_on_loop([&] { index.catalog.set_error(absl::UnavailableError("no quorum")); });
  ASSERT_EQ(send_request("POST", "/v1/nodes/api2/decommission").status, 200);
  EXPECT_TRUE(membership.get_view()->find_node("api2")->is_decommissioned());
  EXPECT_EQ(disk.list_files("audit").value().size(), 1);
  run_on_loop([&] { index.catalog.set_error(absl::OkStatus()); });
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  const auto has_entry = [&] {
    return request_json("/v1/audit?page_size=1000").dump().find("\"decommission\"") != std::string::npos;
  };
  while (!has_entry() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_TRUE(has_entry());
}

TEST_F(ApiTest, DecommissionIsRefusedIfNeitherTheIndexNorTheDiskTakesItsAuditEntry) {
  run_on_loop([&] { index.catalog.set_error(absl::UnavailableError("no quorum")); });
  disk.set_capacity(0);
  EXPECT_EQ(send_request("POST", "/v1/nodes/api2/decommission").status, 503);
  EXPECT_FALSE(membership.get_view()->find_node("api2")->is_decommissioned());
}

}  // namespace
}  // namespace callcap::test
