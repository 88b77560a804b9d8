#include "unit/node/node_fixture.h"
#include "unit/protocol/test_packets.h"

namespace callcap::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// "collector" receives HEP reports, and sees no SIP.
class HepCollectorTest : public NodeFixture {
 protected:
  HepCollectorTest() {
    start_cluster();
    add_node("collector", "sniffer", "", "198.18.0.2");
    add_node("other", "sniffer", "", "198.18.0.3");
    cluster->run_for(10 * kMinute);
  }

  void send_report(const std::string& call_id) {
    const std::string report = test_packets::encode_hep(
        test_packets::make_flow("198.18.9.9:10001", "198.18.9.8:10001"), "{}", call_id);
    rings["collector"].packets.emplace(
        cluster->get_time() + 3 * kSecond,
        ScheduledPacket{make_udp_frame(make_endpoint("198.18.0.2", 9060), make_endpoint("198.18.9.7", 9060),
                                       as_bytes(report)),
                        Direction::kEgress});
  }

  std::vector<std::string> list_possible_gaps(const std::string& call_id) {
    cluster->run_for(2 * kMinute);
    std::vector<std::string> gaps;
    for (const std::vector<pb::Manifest> calls = find_calls(call_id);
         const pb::ManifestGap& gap : calls.at(0).possible_gaps())
      gaps.push_back(gap.node() + " " + gap.reason());
    return gaps;
  }
};

TEST_F(HepCollectorTest, ReportIsInAPossibleGapIfOnlyTheNodeWithTheSipIsUnreachable) {
  cluster->set_link_blocked("collector", "gateway", true);
  send_call("call", 10 * kSecond);
  send_report("call");
  EXPECT_THAT(list_possible_gaps("call"), ElementsAre("collector unanswered_query"));
  EXPECT_EQ(find_calls("call").at(0).packet_count(), 5u);
}

TEST_F(HepCollectorTest, ReportOfACallOutsideTheClusterGivesNoPossibleGap) {
  send_call("call", 10 * kSecond);
  send_report("unknown");
  EXPECT_THAT(list_possible_gaps("call"), IsEmpty());
}

TEST_F(HepCollectorTest, OutageIsAPossibleGapAlthoughTheNodeHasHadNoSip) {
  send_call("earlier", 10 * kSecond);
  send_report("earlier");
  EXPECT_THAT(list_possible_gaps("earlier"), IsEmpty());
  ASSERT_EQ(find_calls("earlier").at(0).packet_count(), 6u);
  get_node("collector").lose_power();
  send_call("call", 10 * kSecond);
  EXPECT_THAT(list_possible_gaps("call"), ElementsAre("collector node_down"));
}

}  // namespace
}  // namespace callcap::testing
