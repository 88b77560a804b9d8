#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

TestCall make_call(const std::string& id, const std::string& call_id, pb::Manifest::State state) {
  TestCall call(id, call_id);
  call.manifest.set_state(state);
  return call;
}

TEST_F(ApiTest, AuditsTheViewsOfUnsealedShedAndAmbiguousCalls) {
  add_call(make_call("unsealed", "reused", pb::Manifest::NOT_YET_SEALED));
  add_call(make_call("shed", "reused", pb::Manifest::NOT_CAPTURED));
  request_json("/v1/calls/unsealed", 409);
  request_json("/v1/calls/shed/pcapng", 410);
  request_json("/v1/calls/reused", 300);
  const Json log = request_json("/v1/audit");
  std::vector<std::string> lines;
  for (const Json& entry : log["entries"])
    lines.push_back(entry.value("action", "") + ' ' + entry.value("subject", ""));
  EXPECT_THAT(lines, testing::ElementsAre("search call_id=reused", "show shed", "show unsealed"));
}

TEST_F(ApiTest, ProvisionalDumpHasAnotherRevisionThanTheSealedOne) {
  add_call(make_call("call1", "a", pb::Manifest::NOT_YET_SEALED));
  const std::string target = "/v1/calls/call1/pcapng?provisional";
  const ApiResponse provisional = send_request("GET", target);
  EXPECT_EQ(request_json("/v1/calls/call1?provisional")["revision"],
            provisional.headers.at("callcap-revision"));
  run_on_loop([&] { index.calls[0].set_state(pb::Manifest::SEALED); });
  const ApiResponse sealed = send_request("GET", target);
  EXPECT_TRUE(sealed.body != provisional.body);
  EXPECT_NE(sealed.headers.at("callcap-revision"), provisional.headers.at("callcap-revision"));
}

TEST_F(ApiTest, CallInProgressHasNoFailureAsItsFinalStatus) {
  TestCall call = make_call("call1", "a", pb::Manifest::NOT_YET_SEALED);
  call.manifest.mutable_legs(0)->mutable_state()->set_final_status(503);
  add_call(call);
  EXPECT_EQ(request_json("/v1/calls/call1", 409)["final_status"], 0);
  run_on_loop([&] { index.calls[0].set_end(kCallStart + kSecond); });
  EXPECT_EQ(request_json("/v1/calls/call1", 409)["final_status"], 503);
}

TEST_F(ApiTest, MessagesShowBytesThatAreNotUtf8) {
  TestCall call;
  call.send_packet(
      1, 2, 0,
      "SIP/2.0 486 Occup\xe9\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\nSubject: \u00fc \xfc\xed\xa0\x80\r\n\r\n");
  add_call(call);
  const Json message = request_json("/v1/calls/call1/messages")["messages"][0];
  EXPECT_EQ(message["summary"], "486 Occup\\xe9");
  EXPECT_THAT(message.value("text", ""), HasSubstr("Subject: \u00fc \\xfc\\xed\\xa0\\x80\r\n"));
}

TEST_F(ApiTest, SearchKeepsAnEqualsSignAndRefusesAMalformedNodeName) {
  request_json("/v1/calls?from=sip:15550001111@example.com;user=phone");
  run_on_loop([&] { EXPECT_EQ(index.last_query.from_number, "15550001111"); });
  request_json("/v1/calls?node=%FF", 400);
}

}  // namespace
}  // namespace callcap::test
