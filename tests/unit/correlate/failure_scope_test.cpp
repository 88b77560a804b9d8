#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

// The fabric has had 40 calls through kProxy. kOtherProxy has had none, and is cut off from second 20.
class FailureScopeTest : public ::testing::Test {
 protected:
  FailureScopeTest() {
    for (int number = 10; number < 50; ++number)
      fabric.send_call(0.2 * number, 0.2 * number + 2, make_call(number), 10 * number);
    fabric.get_node(kOtherProxy).partition = {get_time(20), kMaxTimestamp};
  }

  // The caller of `call` sends its only packets just after the BYE, as the port's next call could.
  void send_call_with_late_packets(const std::string& owner) {
    call.callee.address = *parse_ip_address(kCarrier);
    fabric.start_call(30, call);
    fabric.end_call(31, call);
    fabric.send_rtp(31.52, 31.6, {{call.caller, call.access}}, 10, owner);
    fabric.run_until(60);
  }

  Fabric fabric;
  Call call = make_call(1);
};

TEST_F(FailureScopeTest, SilentNodeThatHasHadNoCallIsNoProxy) {
  send_call_with_late_packets(call.id);
  expect_exact_call(fabric, call);
}

TEST_F(FailureScopeTest, SilentNodeCountsAsAProxyOnceAStreamHasNoCall) {
  Call hidden = make_call(2);
  hidden.callee.address = *parse_ip_address(kCarrier);
  hidden.proxy = kOtherProxy;
  fabric.send_call(22, 24, hidden, 20);
  send_call_with_late_packets("next call of the silent proxy");
  EXPECT_EQ(fabric.check_call(call).foreign_count, 0);
}

// The gateway sends early media from a port that is in no SDP.
class GatewayScopeTest : public FailureScopeTest {
 protected:
  GatewayScopeTest() {
    Call earlier = make_call(2);
    earlier.proxy = kOtherProxy;
    fabric.send_call(14, 16, earlier, 20);
  }

  void send_unannounced_early_media() {
    fabric.send_sip(30, call, SipStep::kInvite);
    fabric.send_rtp(30.1, 62, {{make_endpoint(kGateway, 40000), call.core}}, 10, call.id);
    // The offer ends with its transaction's timeout.
    fabric.run_until(80);
  }
};

TEST_F(GatewayScopeTest, NodeThatReadsAllItsSignalingWaitsForNoProxy) {
  send_unannounced_early_media();
  expect_exact_call(fabric, call);
}

}  // namespace
}  // namespace callcap::testing
