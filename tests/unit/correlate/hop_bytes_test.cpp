#include <gtest/gtest.h>

#include "records/hop_key.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

TEST(HopBytes, BothEndsOfAHopCountItsSignaling) {
  Fabric fabric;
  fabric.send_call(1, 10, make_call(1), 100);
  fabric.run_until(55);
  const auto count_bytes = [&](std::string_view node) {
    const uint32_t key = make_hop_key(*parse_ip_address(kProxy), *parse_ip_address(kGateway), node == kProxy);
    uint32_t byte_count = 0;
    for (const auto& emitted : fabric.get_node(node).fragments) {
      const pb::FragmentRecord& fragment = emitted.record.fragment();
      for (int index = 0; index < fragment.hop_keys_size(); ++index)
        byte_count += fragment.hop_keys(index) == key ? fragment.hop_byte_counts(index) : 0;
    }
    return byte_count;
  };
  EXPECT_GT(count_bytes(kProxy), 500);
  EXPECT_EQ(count_bytes(kGateway), count_bytes(kProxy));
}

}  // namespace
}  // namespace callcap::testing
