#include "base/address.h"

#include <gtest/gtest.h>

#include "base/topology.h"

namespace callcap {
namespace {

TEST(Address, RoundTripsTextAndBinaryForms) {
  for (const char* text : {"198.18.0.1:5060", "[2001:db8::1]:65535", "0.0.0.0:0"}) {
    const Endpoint endpoint = parse_endpoint(text).value();
    EXPECT_EQ(format_endpoint(endpoint), text);
    EXPECT_EQ(decode_endpoint(encode_endpoint(endpoint)), endpoint);
  }
}

TEST(Address, RejectsMalformedEndpoints) {
  for (const char* text :
       {"", "198.18.0.1", "198.18.0.1:", "198.18.0.1:65536", "2001:db8::1:80", "host:80", "198.18.0.1:8x"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

TEST(Address, ClassifiesScope) {
  for (const char* text : {"127.0.0.8", "::1", "fe80::1"})
    EXPECT_TRUE(parse_ip_address(text)->is_host_scoped()) << text;
  for (const char* text : {"198.18.0.1", "2001:db8::1"})
    EXPECT_FALSE(parse_ip_address(text)->is_host_scoped()) << text;
}

TEST(Topology, PrefersTheLatestClaimOfAnAddress) {
  const IpAddress address = *parse_ip_address("198.18.0.1");
  Topology topology;
  topology.add_address(address, {"standby", address, {200, kMaxTimestamp}});
  topology.add_address(address, {"failed", address, {100, kMaxTimestamp}});
  EXPECT_EQ(topology.find_owner(address, 50), nullptr);
  EXPECT_EQ(topology.find_owner(address, 150)->node, "failed");
  EXPECT_EQ(topology.find_owner(address, 250)->node, "standby");
}

}  // namespace
}  // namespace callcap
