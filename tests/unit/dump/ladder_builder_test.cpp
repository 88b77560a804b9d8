#include "dump/ladder_builder.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/dump/test_call.h"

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

TEST(LadderBuilder, ListsEachTransmissionOnce) {
  LadderBuilder builder;
  send_message(builder, 1, 2, kInvite);
  for (int index = 0; index < 2; ++index)
    send_message(builder, 2, 3, "c1 d7:call-id1:a7:command5:offer5:flagsl10:asymmetricee");
  send_message(builder, 3, 2, "c1 d6:result2:oke");
  send_message(builder, 3, 1, make_rtp_payload(1, 1));
  send_message(builder, 2, 1, "SIP/2.0 503 Busy\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\n\r\n");

  const nlohmann::ordered_json ladder = builder.finish_ladder();
  const auto get_name = [&](size_t index) { return ladder["participants"][index].value("name", ""); };
  std::vector<std::string> lines;
  for (const auto& message : ladder["messages"]) {
    lines.push_back(get_name(message["from"]) + '>' + get_name(message["to"]) +
                    (message["is_retransmission"] ? " *" : " ") + message.value("summary", ""));
  }
  EXPECT_THAT(lines, testing::ElementsAre("198.18.0.1>node2 INVITE", "node2>node3 offer (asymmetric)",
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

}  // namespace
}  // namespace callcap::test
