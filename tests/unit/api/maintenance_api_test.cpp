#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

// api2 is down.
TEST_F(ApiTest, MaintenanceIsAuditedAndHidesOnlyItsNodesOutage) {
  run_on_loop([&] { node_status.set_is_ready(true); });
  const Json started = request_json("/v1/nodes/api2/maintenance?duration_seconds=60", 200, "POST");
  EXPECT_EQ(started["maintenance"]["user"], "admin");
  const Json status = request_json("/v1/status");
  EXPECT_EQ(status["is_healthy"], true);
  EXPECT_EQ(status["nodes"][1]["maintenance"], started["maintenance"]);
  EXPECT_EQ(request_json("/v1/nodes/api2/maintenance?if_ready=true", 409, "DELETE")["error"], "not_ready");
  request_json("/v1/nodes/api2/maintenance", 200, "DELETE");
  EXPECT_EQ(request_json("/v1/status")["is_healthy"], false);
  const Json entries = request_json("/v1/audit")["entries"];
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0]["action"], "end_maintenance");
  EXPECT_EQ(entries[1]["subject"], "api2 duration_seconds=60");
}

TEST_F(ApiTest, UnsafeMaintenanceStartsOnlyWithForce) {
  run_on_loop([&] { raise_alert(node_status, "publish_lag", "its packets are not yet stored"); });
  EXPECT_EQ(request_json("/v1/nodes/api1/safe-to-stop")["is_safe"], false);
  EXPECT_THAT(request_json("/v1/nodes/api1/maintenance", 409, "POST")["message"],
              HasSubstr("not yet stored"));
  EXPECT_TRUE(request_json("/v1/nodes/api1/safe-to-stop")["maintenance"].is_null());
  request_json("/v1/nodes/api1/maintenance?force=true", 200, "POST");
  EXPECT_FALSE(request_json("/v1/nodes/api1/safe-to-stop")["maintenance"].is_null());
  EXPECT_THAT(request_json("/v1/audit")["entries"][0]["subject"], HasSubstr("force=true"));
}

TEST_F(ApiTest, MaintenanceRefusesUnknownNodesLongWindowsAndLowerScopes) {
  request_json("/v1/nodes/api9/safe-to-stop", 404);
  for (const char* method : {"POST", "DELETE"}) request_json("/v1/nodes/api9/maintenance", 404, method);
  request_json("/v1/nodes/api2/maintenance?duration_seconds=86401", 400, "POST");
  const std::string token = request_json("/v1/tokens/bob?scope=media", 200, "POST")["token"];
  EXPECT_EQ(send_request("POST", "/v1/nodes/api2/maintenance", token).status, 403);
  EXPECT_EQ(send_request("GET", "/v1/nodes/api2/safe-to-stop", token).status, 200);
}

}  // namespace
}  // namespace callcap::test
