#include <gtest/gtest-spi.h>

#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

class RelatedCallsTest : public ApiTest {
 protected:
  // Returns the number of its packets. Each call has a slice of its own, because test fragments share a leg.
  size_t add_numbered_call(uint64_t number, const std::string& call_id, uint64_t leg) {
    TestCall call("call" + std::to_string(number), call_id);
    *call.manifest.mutable_legs(0)->mutable_id() = to_proto(LegId{leg, leg});
    for (uint8_t host = 1; host < 8; ++host) call.clock_errors[host] = number * kSliceDuration;
    return parse_pcapng(add_call(call)).packets.size();
  }

  void relate_call(const std::string& call_id, uint64_t leg) {
    pb::LinkRecord& link = *index.calls[0].add_related_calls();
    link.set_other_call_id(call_id);
    *link.mutable_other() = to_proto(LegId{leg, leg});
  }

  const size_t packet_count = add_numbered_call(1, "a", 1);
  const std::string target = "/v1/calls/call1/pcapng?with_related=true";
};

TEST_F(RelatedCallsTest, FileHasTheRelatedCallsAndNoOther) {
  add_numbered_call(2, "b", 2);
  add_numbered_call(3, "b", 3);
  relate_call("b", 2);
  relate_call("deleted", 4);
  const auto response = send_request("GET", target);
  EXPECT_EQ(parse_pcapng(response.body).packets.size(), 2 * packet_count);
  EXPECT_THAT(response.body, HasSubstr("not the dump of one call"));
  EXPECT_THAT(response.body,
              HasSubstr("Related call: call2\nRelated leg: b\nOmitted related call: deleted ("));
  EXPECT_THAT(response.headers.at("content-disposition"), HasSubstr("call1.related.pcapng"));
  EXPECT_EQ(response.headers.at("callcap-omitted-related-count"), "1");
  const Json entries = request_json("/v1/audit")["entries"];
  EXPECT_EQ(std::ranges::count_if(entries,
                                  [](const Json& entry) {
                                    return entry["action"] == "fetch_related" && entry["subject"] == "call2";
                                  }),
            1);
  EXPECT_EQ(parse_pcapng(send_request("GET", "/v1/calls/call1/pcapng").body).packets.size(), packet_count);
}

TEST_F(RelatedCallsTest, DeletedCallIsNotReplacedByALaterOneWithItsLeg) {
  add_numbered_call(2, "b", 2);
  index.calls[0].set_end(kCallStart + kSecond);
  index.calls[1].set_start(kCallStart + 10 * kMinute);
  relate_call("b", 2);
  EXPECT_EQ(parse_pcapng(send_request("GET", target).body).packets.size(), packet_count);
}

class CallPartsTest : public RelatedCallsTest {
 protected:
  // Calls 1 to 3 may be one call. Call 4 is known to be another one, and call 5 may continue a deleted one.
  CallPartsTest() {
    for (uint64_t number = 2; number <= 5; ++number) add_numbered_call(number, "a", 1);
    relate_call("a", 1);
    index.calls[0].mutable_related_calls(0)->set_evidence("same_identifiers");
    for (const size_t call_index : {1, 2, 3, 4}) {
      index.calls[call_index].set_start(index.calls[0].start() + call_index * kHour);
      if (call_index != 3) *index.calls[call_index].mutable_related_calls() = index.calls[0].related_calls();
    }
  }
};

TEST_F(CallPartsTest, FileHasAllParts) {
  EXPECT_EQ(parse_pcapng(send_request("GET", target).body).packets.size(), 3 * packet_count);
}

TEST_F(CallPartsTest, DeletionNamesTheOtherParts) {
  const Json answer = request_json("/v1/calls/call2", 200, "DELETE");
  EXPECT_EQ(answer["remaining_calls"], Json({"call1", "call3"}));
  EXPECT_THAT(answer["warnings"][0].get<std::string>(), HasSubstr("NOT deleted: call1, call3"));
  EXPECT_EQ(request_json("/v1/calls/call4", 200, "DELETE")["warnings"], Json::array());
}

TEST_F(RelatedCallsTest, DeletionNamesAnUnlinkedLegThatStillExists) {
  add_numbered_call(2, "b", 2);
  relate_call("b", 2);
  relate_call("deleted", 4);
  EXPECT_EQ(request_json("/v1/calls/call1", 200, "DELETE")["remaining_calls"], Json::array({"call2"}));
}

TEST_F(RelatedCallsTest, DeletionStatesThatACallWithoutAnEndCanContinue) {
  add_numbered_call(2, "b", 2);
  for (pb::Manifest& call : index.calls) call.add_gaps()->mutable_range()->set_end(call.end() + kMinute);
  index.calls[0].set_end_reason("capture_lost");
  index.calls[1].set_end_reason("bye");
  index.calls[1].mutable_gaps()->rbegin()->set_reason("ambiguous");
  EXPECT_EQ(request_json("/v1/calls/call1", 200, "DELETE")["may_have_later_part"], true);
  EXPECT_EQ(request_json("/v1/calls/call2", 200, "DELETE")["may_have_later_part"], false);
}

TEST_F(RelatedCallsTest, DeletionStatesThatACallCanContinueAfterItsByeAndAnOutage) {
  pb::ManifestGap& gap = *index.calls[0].add_gaps();
  gap.set_reason("node_down");
  gap.mutable_range()->set_end(index.calls[0].end() + kMinute);
  index.calls[0].set_end_reason("bye");
  EXPECT_EQ(request_json("/v1/calls/call1", 200, "DELETE")["may_have_later_part"], true);
}

// The outage and the request can follow the deletion, so nothing can announce that part.
TEST_F(RelatedCallsTest, KnownIssueDeletionOfACompleteCallAnnouncesNoLaterPart) {
  index.calls[0].set_end_reason("bye");
  const Json answer = request_json("/v1/calls/call1", 200, "DELETE");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer["may_have_later_part"], true), "may_have_later_part");
}

TEST_F(RelatedCallsTest, DeletionOfWhatMayBeTwoCallsNeedsAParameter) {
  index.calls[0].set_may_include_other_call(true);
  EXPECT_EQ(request_json("/v1/calls/call1", 409, "DELETE")["error"], "call_may_include_other_call");
  EXPECT_EQ(request_json("/v1/calls/call1")["may_include_other_call"], true);
  request_json("/v1/calls/call1?include_other_call=true", 200, "DELETE");
  request_json("/v1/calls/call1", 404);
}

TEST_F(RelatedCallsTest, UnsealedRelatedCallNeedsAProvisionalFile) {
  add_numbered_call(2, "b", 2);
  relate_call("b", 2);
  index.calls[1].set_state(pb::Manifest::NOT_YET_SEALED);
  EXPECT_EQ(request_json(target, 409)["state"], "not_yet_sealed");
  EXPECT_EQ(send_request("GET", target + "&provisional=true").headers.at("callcap-content"),
            "related.provisional");
}

TEST_F(RelatedCallsTest, ScopeSignalingGetsNoMediaOfRelatedCalls) {
  add_numbered_call(2, "b", 2);
  relate_call("b", 2);
  const std::string token = request_json("/v1/tokens/ana?scope=signaling", 200, "POST")["token"];
  const size_t signaling_count =
      parse_pcapng(send_request("GET", "/v1/calls/call1/pcapng", token).body).packets.size();
  EXPECT_LT(signaling_count, packet_count);
  EXPECT_EQ(parse_pcapng(send_request("GET", target, token).body).packets.size(), 2 * signaling_count);
}

TEST_F(RelatedCallsTest, FilesWithoutALabelAreRefused) {
  request_json(target + "&peer=198.18.0.1", 400);
  request_json("/v1/calls/call1/pcap?with_related=true", 400);
  request_json("/v1/calls/call1/withheld.pcapng?with_related=true", 400);
}

}  // namespace
}  // namespace callcap::test
