#include "index/search_terms.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kCaller[] = "198.18.1.100";
constexpr char kProxy[] = "198.18.1.1";
constexpr char kFirstCarrier[] = "198.18.1.201";
constexpr char kSecondCarrier[] = "198.18.1.202";

void add_attempt(pb::LegRecord& leg, const std::string& source, const std::string& destination,
                 TimeRange range, uint32_t status) {
  pb::Attempt& attempt = *leg.add_attempts();
  attempt.set_source(encode_endpoint(*parse_endpoint(source + ":5060")));
  attempt.set_destination(encode_endpoint(*parse_endpoint(destination + ":5060")));
  attempt.set_start(range.start);
  attempt.set_end(range.end);
  attempt.set_final_status(status);
}

// The caller is challenged, and the first carrier has the call for 5 s.
void add_failover(pb::LegRecord& leg, Timestamp start, uint32_t first_status = 503) {
  add_attempt(leg, kCaller, kProxy, {start, start + kMillisecond}, 407);
  add_attempt(leg, kCaller, kProxy, {start + 2 * kMillisecond, start + 6 * kSecond}, 200);
  add_attempt(leg, kProxy, kFirstCarrier, {start + 3 * kMillisecond, first_status ? start + 5 * kSecond : 0},
              first_status);
  add_attempt(leg, kProxy, kSecondCarrier, {start + 5 * kSecond, start + 6 * kSecond}, 200);
}

IpPrefix make_peer(const char* text) { return parse_ip_prefix(text).value(); }

class PeerSearchTest : public IndexFixture {};

TEST_F(PeerSearchTest, StatusAndQualityAreThoseOfThePeersAttempts) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  cluster->run_for(20 * kSecond);
  pb::Record state = leg.make_state("proxy", leg.start + 6 * kSecond, leg.start + 20 * kSecond);
  add_failover(*state.mutable_leg_state(), leg.start);
  pb::Record media = make_record(leg.get_id(), "proxy", leg.start);
  media.mutable_stream()->set_protocol("rtp");
  *media.mutable_stream()->mutable_range() = to_proto(TimeRange{leg.start + 6 * kSecond, state.time()});
  media.mutable_stream()->set_packet_count(500);
  media.mutable_stream()->set_lost_packet_count(200);
  for (const pb::Record& record : {state, media}) get_publisher("proxy").publish_record(record);
  const auto list_peers = [&](SearchQuery query) {
    std::vector<std::string> peers;
    for (const char* peer : {kCaller, kFirstCarrier, kSecondCarrier}) {
      query.peer = make_peer(peer);
      if (!search_call_ids(query).empty()) peers.emplace_back(peer);
    }
    return peers;
  };
  for (const Duration duration : {2 * kSecond, 2 * kMinute}) {
    cluster->run_for(duration);
    EXPECT_THAT(list_peers({}), ElementsAre(kCaller, kFirstCarrier, kSecondCarrier));
    EXPECT_THAT(list_peers({.statuses = {"200"}}), ElementsAre(kCaller, kSecondCarrier));
    EXPECT_THAT(list_peers({.statuses = {"486", "5"}}), ElementsAre(kFirstCarrier));
    EXPECT_THAT(list_peers({.statuses = {"407"}}), ElementsAre(kCaller));
    EXPECT_THAT(list_peers({.statuses = {"4"}}), IsEmpty());
    EXPECT_THAT(search_call_ids({.statuses = {"4"}}), IsEmpty());
  }
  EXPECT_THAT(list_peers({.lists_worst_first = true}), ElementsAre(kCaller, kSecondCarrier));
  EXPECT_THAT(list_peers({.loss_percent = {.minimum = 1}}), ElementsAre(kCaller, kSecondCarrier));
  EXPECT_THAT(search_call_ids({.statuses = {"503"}, .peer = make_peer("198.18.1.200/30")}),
              ElementsAre("call"));
}

TEST(PeerSearch, FindingBelongsToTheAttemptsOfItsTime) {
  for (const uint32_t first_status : {503, 0}) {
    pb::Manifest manifest;
    add_failover(*manifest.add_legs()->mutable_state(), kDay, first_status);
    for (const auto& [kind, range] :
         {std::pair("packet_loss", TimeRange{kDay + kSecond, kDay + 5100 * kMillisecond}),
          {"one_way_audio", {kDay + 6 * kSecond, kDay + kMinute}},
          {"wrong_latch", {kDay + kSecond, kDay + kMinute}}}) {
      pb::Finding& finding = *manifest.add_findings();
      finding.set_kind(kind);
      *finding.mutable_range() = to_proto(range);
    }
    const auto list_kinds = [&](const char* peer) {
      std::vector<std::string> kinds;
      for (const pb::Finding& finding : manifest.findings()) {
        if (matches_peer_attempts(manifest, {.finding = finding.kind(), .peer = make_peer(peer)}))
          kinds.push_back(finding.kind());
      }
      return kinds;
    };
    EXPECT_THAT(list_kinds(kCaller), ElementsAre("packet_loss", "one_way_audio", "wrong_latch"));
    EXPECT_THAT(list_kinds(kFirstCarrier), ElementsAre("packet_loss"));
    EXPECT_THAT(list_kinds(kSecondCarrier), ElementsAre("one_way_audio", "wrong_latch"));
  }
}

TEST(PeerSearch, ClassMatchesOnlyAChallengeWithoutARetry) {
  const SearchConditions conditions = make_search_conditions({.statuses = {"4"}}, 0).value();
  pb::Manifest manifest;
  pb::LegRecord& leg = *manifest.add_legs()->mutable_state();
  leg.set_final_status(401);
  add_attempt(leg, kCaller, kProxy, {kDay, kDay + 1}, 401);
  EXPECT_TRUE(matches_conditions(join_terms(make_search_entry(manifest)), conditions));
  // The retry has a new From tag.
  add_attempt(*manifest.add_legs()->mutable_state(), kCaller, kProxy, {kDay + 2, kDay + 3}, 200);
  EXPECT_FALSE(matches_conditions(join_terms(make_search_entry(manifest)), conditions));
}

TEST(PeerSearch, EntryOfRelease040IsACandidateForEachOfItsMatches) {
  pb::SearchEntry entry;
  for (const char* term : {"a4c6120164", "a4c61201c9", "m2.5", "q2", "s200", "s407", "s503"})
    entry.add_terms(term);
  for (const SearchQuery& query : {SearchQuery{.statuses = {"407"}, .peer = make_peer(kCaller)},
                                   {.statuses = {"486", "5"}, .peer = make_peer(kFirstCarrier)},
                                   {.peer = make_peer(kCaller), .lists_worst_first = true}})
    EXPECT_TRUE(matches_conditions(join_terms(entry), make_search_conditions(query, 25).value()));
}

class SearchOrderTest : public IndexFixture {};

TEST_F(SearchOrderTest, CallWhoseRootLegMissedTheInviteIsListedByItsStart) {
  start_cluster();
  const auto publish_call_start = [&](const std::string& call_id, const char* node) {
    const TestLeg leg = make_leg(call_id);
    get_publisher(node).publish_record(leg.make_state(node));
    cluster->run_for(3 * kSecond);
    return leg;
  };
  publish_call_start("first", "proxy");
  const TestLeg child = publish_call_start("child", "relay");
  for (const char* call_id : {"third", "fourth"}) publish_call_start(call_id, "proxy");
  const TestLeg root = make_leg("second");
  pb::Record state = root.make_state("proxy");
  state.mutable_leg_state()->set_is_start_missed(true);
  for (const pb::Record& record :
       {state, child.make_link(pb::LinkRecord::PARENT, root), root.make_link(pb::LinkRecord::CHILD, child)})
    get_publisher("proxy").publish_record(record);
  cluster->run_for(2 * kSecond);
  for (const size_t page_size : {1, 2, 50}) {
    for (const char* node : {"", "proxy"}) {
      EXPECT_THAT(search_call_ids({.node = node, .page_size = page_size}),
                  ElementsAre("fourth", "third", "second", "first"))
          << page_size << ' ' << node;
    }
  }
}

}  // namespace
}  // namespace callcap
