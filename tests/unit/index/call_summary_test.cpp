#include "index/call_summary.h"

#include <gtest/gtest.h>

#include "base/address.h"
#include "records/conversions.h"

namespace callcap {
namespace {

TEST(CallSummaryTest, LosingForkDoesNotSetTheLossOfTheCall) {
  pb::Manifest manifest;
  pb::LegRecord& leg = *manifest.add_legs()->mutable_state();
  leg.set_answered_at(kDay);
  leg.set_end(kDay + kMinute);
  leg.add_media_nodes("relay");
  for (const bool is_answered : {false, true}) {
    const std::string gateway =
        encode_endpoint(*parse_endpoint(is_answered ? "198.18.0.2:5060" : "198.18.0.3:5060"));
    pb::Attempt& attempt = *leg.add_attempts();
    attempt.set_source(encode_endpoint(*parse_endpoint("198.18.0.1:5060")));
    attempt.set_destination(gateway);
    attempt.set_final_status(is_answered ? 200 : 487);
    pb::MediaHop& hop = *manifest.add_media_path();
    hop.set_direction("callee_to_caller");
    hop.set_source(gateway);
    *hop.mutable_range() =
        to_proto(is_answered ? TimeRange{kDay, leg.end()} : TimeRange{kDay - kMinute, kDay});
    hop.mutable_received()->set_node("relay");
    hop.mutable_received()->set_packet_count(1000);
    hop.mutable_received()->set_network_lost_count(is_answered ? 0 : 1000);
  }
  EXPECT_EQ(make_call_summary(manifest).loss_percent, 0);
}

}  // namespace
}  // namespace callcap
