#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

// The proxy fails during `first`, misses the call that reuses its ports, and gets a new engine at second 10.
class LostStateTest : public ::testing::Test {
 protected:
  LostStateTest() {
    first.callee.address = *parse_ip_address(kCarrier);
    Call second = first;
    second.id = "second";
    Fabric::Node& proxy = fabric.get_node(kProxy);
    proxy.outage = {get_time(3), get_time(30)};
    fabric.send_call(0, 5, first, 10);
    fabric.send_call(6, 40, second, 20);
    fabric.run_until(10);
    proxy.outage = {};
    proxy.engine = std::make_unique<Engine>(
        EngineOptions{.node = std::string(kProxy), .interfaces = {{"eth0"}}}, fabric.get_topology());
    proxy.engine->advance_time(get_time(10));
  }

  size_t count_foreign_packets() {
    fabric.run_until(80);
    return fabric.check_call(first).foreign_count;
  }

  Fabric fabric;
  Call first = make_call(1);
};

TEST_F(LostStateTest, FirstUpdateWithoutABindingDoesNotConfirmOldBindings) {
  const Endpoint source = {*parse_ip_address(kProxy), 40000};
  fabric.send_rtp(10, 12, {{source, make_call(3).access}}, 30, "");
  EXPECT_EQ(count_foreign_packets(), 0);
}

TEST_F(LostStateTest, LateFirstBindingDoesNotConfirmOldBindings) {
  fabric.send_call(25, 30, make_call(3), 30);
  EXPECT_EQ(count_foreign_packets(), 0);
}

}  // namespace
}  // namespace callcap::testing
