#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

TEST_F(ApiTest, GivesNothingWithoutAValidToken) {
  add_call(TestCall());
  for (const char* target : {"/v1/calls", "/v1/calls/call1", "/v1/calls/call1/pcapng", "/v1/status",
                             "/metrics", "/v1/audit", "/tsconfig.json"}) {
    EXPECT_EQ(send_request("GET", target, "wrong").status, 401) << target;
    EXPECT_EQ(send_request("GET", target, options.admin_token_hash).status, 401) << target;
  }
  for (const char* target : {"/healthz", "/", "/app.js"})
    EXPECT_EQ(send_request("GET", target, "wrong").status, 200) << target;
}

TEST_F(ApiTest, ServesOnlyMetricsToAKnownScraperWhileTheIndexIsUnavailable) {
  const std::string valid = request_json("/v1/tokens/ana?scope=signaling", 200, "POST")["token"];
  const std::string revoked = request_json("/v1/tokens/ben?scope=signaling", 200, "POST")["token"];
  for (const std::string& token : {valid, revoked})
    EXPECT_EQ(send_request("GET", "/metrics", token).status, 200);
  request_json("/v1/tokens/ben", 200, "DELETE");
  EXPECT_EQ(send_request("GET", "/metrics", revoked).status, 401);

  run_on_loop([&] { index.catalog.set_error(absl::UnavailableError("no quorum")); });
  EXPECT_EQ(send_request("GET", "/metrics", valid).status, 200);
  EXPECT_EQ(send_request("GET", "/v1/calls", valid).status, 503);
  EXPECT_EQ(send_request("GET", "/metrics", revoked).status, 503);
  EXPECT_EQ(send_request("GET", "/metrics", "wrong").status, 503);
}

TEST_F(ApiTest, EnforcesScopesAndRevocation) {
  const std::string full_dump = add_call(TestCall());
  const std::string signaling = request_json("/v1/tokens/ana?scope=signaling", 200, "POST")["token"];
  const std::string media = request_json("/v1/tokens/ben?scope=media", 200, "POST")["token"];
  EXPECT_EQ(parse_pcapng(send_request("GET", "/v1/calls/call1/pcapng?signaling_only=false", signaling).body)
                .packets.size(),
            2);
  EXPECT_EQ(send_request("GET", "/v1/calls/call1/dtmf", signaling).status, 403);
  EXPECT_EQ(send_request("GET", "/v1/calls/call1/wav", signaling).status, 403);
  EXPECT_TRUE(send_request("GET", "/v1/calls/call1/pcapng", media).body == full_dump);
  EXPECT_EQ(send_request("DELETE", "/v1/calls/call1", media).status, 403);
  EXPECT_EQ(send_request("POST", "/v1/tokens/eve?scope=admin", media).status, 403);

  request_json("/v1/tokens/ben", 200, "DELETE");
  EXPECT_EQ(send_request("GET", "/v1/calls/call1", media).status, 401);
  EXPECT_EQ(send_request("GET", "/v1/calls/call1", signaling).status, 200);
  EXPECT_TRUE(request_json("/v1/tokens")["tokens"][1]["revoked_at"].is_string());
}

TEST_F(ApiTest, WithheldPacketsNeedMediaScopeAndAreAudited) {
  const std::string dump = add_call(TestCall());
  const std::string signaling = request_json("/v1/tokens/ana?scope=signaling", 200, "POST")["token"];
  const std::string media = request_json("/v1/tokens/ben?scope=media", 200, "POST")["token"];
  const std::string target = "/v1/calls/call1/withheld.pcapng";
  EXPECT_EQ(send_request("GET", target, signaling).status, 403);
  EXPECT_TRUE(parse_pcapng(send_request("GET", target, media).body).packets.empty());

  index.withheld_fragments.assign(index.calls[0].fragments().begin(), index.calls[0].fragments().end());
  const std::string withheld = send_request("GET", target, media).body;
  EXPECT_EQ(parse_pcapng(withheld).packets.size(), parse_pcapng(dump).packets.size());
  EXPECT_NE(withheld.find("this file is not the dump"), std::string::npos);
  EXPECT_NE(request_json("/v1/audit").dump().find("fetch_withheld"), std::string::npos);
}

TEST_F(ApiTest, WithheldFileNamesTheSlicesThatItLacks) {
  add_call(TestCall());
  pb::Record stored = index.calls[0].fragments(0);
  *stored.mutable_fragment()->mutable_withheld_stream() = stored.leg();
  index.withheld_fragments = {stored};
  const TimeRange slice = get_slice_range(stored.fragment().slice());
  pb::WithheldRange& withheld = *index.calls[0].add_withheld_ranges();
  *withheld.mutable_stream() = stored.fragment().withheld_stream();
  *withheld.mutable_range() = to_proto(slice);
  const std::string target = "/v1/calls/call1/withheld.pcapng";
  const ApiResponse complete = send_request("GET", target);
  EXPECT_EQ(complete.status, 200);
  EXPECT_EQ(complete.body.find("Incomplete"), std::string::npos);

  withheld.mutable_range()->set_end(slice.end + kSliceDuration);
  const std::string expected = "Incomplete: withheld packets between " + format_time(slice.end) + " and " +
                               format_time(slice.end + kSliceDuration);
  EXPECT_NE(send_request("GET", target).body.find(expected), std::string::npos);
}

TEST_F(ApiTest, RejectsInvalidTokenRequests) {
  request_json("/v1/tokens/ana?scope=media", 200, "POST");
  for (const std::string suffix :
       {"ana?scope=media", "admin?scope=media", "a%0Ab?scope=media", "ben?scope=root"}) {
    request_json("/v1/tokens/" + suffix, 400, "POST");
  }
  request_json("/v1/tokens/admin", 400, "DELETE");
  request_json("/v1/tokens/nobody", 404, "DELETE");
}

TEST_F(ApiTest, AuditLogListsEveryAccessNewestFirst) {
  add_call(TestCall());
  const std::string token = request_json("/v1/tokens/ana?scope=media", 200, "POST")["token"];
  send_request("GET", "/v1/calls/a@example.com/pcapng", token);
  send_request("GET", "/v1/calls?from=123", token);
  std::vector<std::string> lines;
  for (Json page = {{"next_page_token", ""}}; !page["next_page_token"].is_null();) {
    page = request_json("/v1/audit?page_size=2&page_token=" + page.value("next_page_token", ""));
    for (const Json& entry : page["entries"])
      lines.push_back(entry.value("user", "") + ' ' + entry.value("action", "") + ' ' +
                      entry.value("subject", ""));
  }
  EXPECT_THAT(lines, testing::ElementsAre("ana search from=123", "ana fetch call1",
                                          "admin create_token ana scope=media"));
  EXPECT_EQ(request_json("/v1/audit?since=1h")["entries"][0]["client_address"], "127.0.0.1");
  EXPECT_TRUE(request_json("/v1/audit?until=1h")["entries"].empty());
}

TEST_F(ApiTest, RefusesAFetchThatCannotBeAudited) {
  add_call(TestCall());
  run_on_loop([&] { index.catalog.set_error(absl::UnavailableError("no quorum")); });
  EXPECT_THAT(request_json("/v1/calls/call1/pcapng", 503).dump(), testing::HasSubstr("audit log"));
  EXPECT_EQ(send_request("GET", "/v1/status", "unverifiable").status, 503);
}

}  // namespace
}  // namespace callcap::test
