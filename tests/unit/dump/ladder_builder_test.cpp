#include "dump/ladder_builder.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/dump/test_call.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test {
namespace {

constexpr char kInvite[] = "INVITE sip:1@example.com SIP/2.0\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\n\r\n";

void send_message(LadderBuilder& ladder, uint8_t source, uint8_t destination, std::string_view text) {
  const Bytes frame = make_udp_frame(source, destination, text);
  for (const auto& [host, direction] :
       {std::pair(source, Direction::kEgress), {destination, Direction::kIngress}}) {
    if (host == 1) continue;  // Outside the fabric.
    ladder.add_observation("node" + std::to_string(host), {"eth0"},
                           {.time = kCallStart, .frame = frame, .direction = direction});
  }
}

std::vector<std::string> list_arrows(const nlohmann::ordered_json& ladder) {
  const auto get_name = [&](size_t index) { return ladder["participants"][index].value("name", ""); };
  std::vector<std::string> lines;
  for (const auto& message : ladder["messages"]) {
    lines.push_back(get_name(message["from"]) + '>' + get_name(message["to"]) +
                    (message["is_retransmission"] ? " *" : " ") + message.value("summary", ""));
  }
  return lines;
}

// All hosts use port 5060.
Bytes make_sip_frame(uint8_t source, uint8_t destination) {
  Bytes frame = make_udp_frame(source, destination, kInvite);
  store_be16(&frame[34], 5060);
  store_be16(&frame[36], 5060);
  return frame;
}

void observe_frame(LadderBuilder& ladder, const char* node, Direction direction, const Bytes& frame,
                   Duration offset = 0, const char* interface = "eth0") {
  ladder.add_observation(node, {interface},
                         {.time = kCallStart + offset, .frame = frame, .direction = direction});
}

TEST(LadderBuilder, ListsEachTransmissionOnce) {
  LadderBuilder builder;
  send_message(builder, 1, 2, kInvite);
  for (int index = 0; index < 2; ++index)
    send_message(builder, 2, 3, "c1 d7:call-id1:a7:command5:offer5:flagsl10:asymmetricee");
  send_message(builder, 3, 2, "c1 d6:result2:oke");
  send_message(builder, 3, 1, make_rtp_payload(1, 1));
  send_message(builder, 2, 1, "SIP/2.0 503 Busy\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\n\r\n");

  const nlohmann::ordered_json ladder = builder.finish_ladder();
  EXPECT_THAT(list_arrows(ladder),
              testing::ElementsAre("198.18.0.1>node2 INVITE", "node2>node3 offer (asymmetric)",
                                   "node2>node3 *offer (asymmetric)", "node3>node2 reply",
                                   "node2>198.18.0.1 503 Busy"));
  EXPECT_EQ(ladder["messages"][0]["text"], kInvite);
}

TEST(LadderBuilder, CountsMessagesBeyondItsLimit) {
  LadderBuilder builder;
  for (size_t index = 0; index < LadderBuilder::kMaxMessageCount + 7; ++index)
    send_message(builder, 2, 3, kInvite);
  const nlohmann::ordered_json ladder = builder.finish_ladder();
  EXPECT_EQ(ladder["messages"].size(), LadderBuilder::kMaxMessageCount);
  EXPECT_EQ(ladder["omitted_message_count"], 7);
}

TEST(LadderBuilder, ListsEqualBytesToTwoGatewaysSeparately) {
  LadderBuilder builder;
  for (const uint8_t gateway : {3, 4})
    observe_frame(builder, "proxy", Direction::kEgress, make_sip_frame(2, gateway));
  observe_frame(builder, "gw4", Direction::kIngress, make_sip_frame(2, 4));
  observe_frame(builder, "gw3", Direction::kIngress, make_sip_frame(2, 3));
  observe_frame(builder, "gw5", Direction::kIngress, make_sip_frame(2, 5));
  EXPECT_THAT(list_arrows(builder.finish_ladder()),
              testing::ElementsAre("proxy>gw3 INVITE", "proxy>gw4 INVITE", "proxy>gw5 INVITE"));
}

TEST(LadderBuilder, ListsAMessageAgainAfterALoadBalancerButNotAfterANat) {
  LadderBuilder builder;
  observe_frame(builder, "balancer", Direction::kIngress, make_sip_frame(1, 2));
  observe_frame(builder, "balancer", Direction::kEgress, make_sip_frame(2, 3));
  observe_frame(builder, "gw", Direction::kIngress, make_sip_frame(8, 9));
  EXPECT_THAT(list_arrows(builder.finish_ladder()),
              testing::ElementsAre("198.18.0.1>balancer INVITE", "balancer>gw INVITE"));
}

TEST(LadderBuilder, TellsARetransmissionOnAnotherInterfaceFromAStackedInterface) {
  LadderBuilder builder;
  observe_frame(builder, "gw", Direction::kIngress, make_sip_frame(1, 2), 0, "eth0");
  observe_frame(builder, "gw", Direction::kIngress, make_sip_frame(1, 2), 10, "bond0");
  observe_frame(builder, "gw", Direction::kIngress, make_sip_frame(1, 2), 500 * kMillisecond, "eth1");
  observe_frame(builder, "gw", Direction::kIngress, make_sip_frame(1, 2), 500 * kMillisecond + 10, "bond1");
  EXPECT_THAT(list_arrows(builder.finish_ladder()),
              testing::ElementsAre("198.18.0.1>gw INVITE", "198.18.0.1>gw *INVITE"));
}

TEST(LadderBuilder, JoinsTheHepCopiesOfBothEnds) {
  const std::string copy = test_packets::encode_hep(
      {parse_endpoint("198.18.0.1:5060").value(), parse_endpoint("198.18.0.2:5060").value()}, kInvite);
  LadderBuilder builder;
  for (const Duration offset : {Duration{0}, 500 * kMillisecond}) {
    observe_frame(builder, "collector", Direction::kIngress, make_udp_frame(1, 9, copy), offset);
    observe_frame(builder, "collector", Direction::kIngress, make_udp_frame(2, 9, copy),
                  offset + 200 * kMillisecond);
  }
  EXPECT_THAT(list_arrows(builder.finish_ladder()),
              testing::ElementsAre("198.18.0.1>198.18.0.2 INVITE", "198.18.0.1>198.18.0.2 *INVITE"));
}

}  // namespace
}  // namespace callcap::test
