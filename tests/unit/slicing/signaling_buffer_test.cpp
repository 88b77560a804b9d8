#include "slicing/signaling_buffer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace callcap {
namespace {

constexpr Timestamp kFirstPacketTime = 1000 * kSecond;

// Returns the track keys of an INVITE in two IP fragments, whose call starts at `call_start`.
std::vector<uint32_t> list_track_keys(Timestamp call_start) {
  const LegId leg{1, 2};
  SignalingBuffer buffer;
  for (const Timestamp time : {kFirstPacketTime, kFirstPacketTime + 12}) {
    buffer.add_packet({.identity = {.leg = leg, .root = leg, .call_start = call_start},
                       .packet = {.time = time, .frame = Bytes(60)}},
                      {});
  }
  const FragmentOptions options{.node = "gateway", .interfaces = {{"eth0", kLinkTypeEthernet}}};
  FragmentSet fragments;
  buffer.assign_builders(fragments);
  buffer.insert_packets(options);
  std::vector<EmittedFragment> emitted;
  fragments.emit_fragments(options, get_slice(kFirstPacketTime), emitted);
  std::vector<uint32_t> keys;
  for (const EmittedFragment& fragment : emitted)
    std::ranges::copy(fragment.record.fragment().track_keys(), std::back_inserter(keys));
  return keys;
}

// A leg starts with its last IP fragment, unless its parent is known by then. A restarted sniffer can know
// the parent earlier than its mirror did, and a dump removes repeated packets only under equal keys.
TEST(SignalingBufferTest, KnownIssueTrackKeysDependOnWhenTheParentIsKnown) {
  const std::vector<uint32_t> linked_keys = list_track_keys(kFirstPacketTime - kMillisecond);
  EXPECT_EQ(linked_keys, std::vector<uint32_t>{1});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_track_keys(kFirstPacketTime + 12), linked_keys), "65537");
}

}  // namespace
}  // namespace callcap
