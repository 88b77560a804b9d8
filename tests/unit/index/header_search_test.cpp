#include "records/indexed_headers.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HeaderSearchTest : public IndexFixture {
 protected:
  void publish_described_call(const std::string& call_id, const std::string& account,
                              const std::string& user_agent, const std::string& codec) {
    const TestLeg leg = make_leg(call_id);
    pb::Record state = leg.make_state("proxy", leg.start + kSecond, leg.start + 2 * kSecond);
    state.mutable_leg_state()->add_indexed_headers(make_indexed_header("X-Account", account));
    state.mutable_leg_state()->add_user_agents(user_agent);
    pb::Record media = make_record(leg.get_id(), "proxy", leg.start);
    media.mutable_stream()->set_protocol("rtp");
    media.mutable_stream()->set_codec(codec);
    media.mutable_stream()->set_packet_count(50);
    *media.mutable_stream()->mutable_range() = to_proto(TimeRange{leg.start + kSecond, state.time()});
    for (const pb::Record& record : {state, media}) get_publisher("proxy").publish_record(record);
  }
};

TEST_F(HeaderSearchTest, FindsCallsByHeaderUserAgentAndCodecUntilTheirDeletion) {
  start_cluster();
  publish_described_call("first", "acme 1", "Asterisk PBX 20", "PCMA");
  publish_described_call("second", "acme 12", "FreeSWITCH", "G729A");
  for (const Duration duration : {2 * kSecond, 2 * kMinute}) {
    cluster->run_for(duration);
    EXPECT_THAT(search_call_ids({.header = make_indexed_header("x-ACCOUNT", " acme\r\n 1")}),
                ElementsAre("first"));
    EXPECT_THAT(search_call_ids({.header = make_indexed_header("X-Other", "acme 1")}), IsEmpty());
    EXPECT_THAT(search_call_ids({.user_agent = "switch"}), ElementsAre("second"));
  }
  EXPECT_THAT(search_call_ids({.codec = "g.729"}), ElementsAre("second"));
  EXPECT_THAT(search_call_ids({.user_agent = "switch", .codec = "PCMA"}), IsEmpty());

  const auto has_header_key = [&] {
    return std::ranges::any_of(list_keys("index1", "s"), [](const std::string& key) {
      return key.find("acme 12") != std::string::npos;
    });
  };
  ASSERT_TRUE(has_header_key());
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("second"))).ok());
  cluster->run_for(10 * kSecond);
  EXPECT_FALSE(has_header_key());
}

}  // namespace
}  // namespace callcap
