#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// The parameters are true if the answer is missed too, and if the carrier's media is behind NAT.
class MissedOfferTest : public NodeFixture, public ::testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, MissedOfferTest, ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST_P(MissedOfferTest, MediaIsCapturedOrInAGapOnANodeWithoutARecentOutage) {
  const auto [is_answer_missed, is_behind_nat] = GetParam();
  start_cluster({.is_standalone = true});
  cluster->run_for(5 * kHour);
  // The gateway calls, and its INVITE with the offer is not captured.
  const Endpoint gateway = make_endpoint("198.18.0.1", 5060);
  const Endpoint carrier = make_endpoint("198.18.9.9", 5060);
  const Endpoint carrier_media = {carrier.address, 20000};
  const Timestamp start = cluster->get_time() + kSecond;
  const auto send_packet = [&](Duration offset, const Endpoint& source, const Endpoint& destination,
                               ByteView payload) {
    rings["gateway"].packets.emplace(
        start + offset,
        ScheduledPacket{make_udp_frame(source, destination, payload),
                        source.address == gateway.address ? Direction::kEgress : Direction::kIngress});
  };
  for (const auto& [step, offset] : {std::pair<SipStep, Duration>(SipStep::kAnswer, 0),
                                     {SipStep::kAck, 10 * kMillisecond},
                                     {SipStep::kBye, 10 * kSecond},
                                     {SipStep::kByeResponse, 10 * kSecond + kMillisecond}}) {
    if (step == SipStep::kAnswer && is_answer_missed) continue;
    send_packet(offset, is_request(step) ? gateway : carrier, is_request(step) ? carrier : gateway,
                as_bytes(make_sip_message(
                    "missed", step, is_behind_nat ? make_endpoint("198.19.0.1", 4000) : carrier_media)));
  }
  constexpr uint32_t kRtpCount = 450;
  for (uint32_t sequence = 1; sequence <= kRtpCount; ++sequence) {
    send_packet(sequence * 20 * kMillisecond, {gateway.address, 10000}, carrier_media,
                make_rtp_packet(1, sequence, 1));
  }
  cluster->run_for(80 * kSecond);

  const pb::Manifest call = find_calls("missed").at(0);
  ASSERT_EQ(call.state(), pb::Manifest::SEALED);
  const bool is_media_in_gap = std::ranges::any_of(call.gaps(), [&](const pb::ManifestGap& gap) {
    return gap.range().start() <= call.start() && gap.range().end() >= call.start() + 9 * kSecond;
  });
  EXPECT_TRUE(call.packet_count() == 4 - is_answer_missed + kRtpCount || is_media_in_gap)
      << call.DebugString();
}

}  // namespace
}  // namespace callcap::testing
