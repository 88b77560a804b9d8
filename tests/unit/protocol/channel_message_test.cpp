#include "protocol/channel_message.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TEST(ChannelMessageTest, MsrpMessageEndsAtItsOwnEndLine) {
  const std::string message =
      "MSRP a786 SEND\r\nTo-Path: msrp://relay.example/1;tcp msrp://b.example:2855/kjhd;tcp\r\n"
      "From-Path: msrp://a.example:9/jshA;tcp\r\n\r\ntext\r\n-------other$\r\n-------a786$\r\n";
  EXPECT_EQ(get_channel_message_size(message + message), message.size());
  for (size_t size = 5; size < message.size(); ++size)
    EXPECT_GT(get_channel_message_size(message.substr(0, size)), size);
  EXPECT_EQ(find_message_channel(message), "msrp://b.example:2855/kjhd;tcp");
  EXPECT_EQ(parse_channel_attribute("a=path:msrp://relay.example/1;tcp msrp://b.example:2855/kjhd;tcp"),
            "msrp://b.example:2855/kjhd;tcp");
}

TEST(ChannelMessageTest, MrcpMessageHasItsSizeInTheStartLine) {
  const std::string message = "MRCP/2.0 61 SPEAK 1\r\nchannel-identifier: 32AE@speechsynth\r\n\r\n";
  EXPECT_EQ(get_channel_message_size(message + message), message.size());
  EXPECT_EQ(find_message_channel(message), "32AE@speechsynth");
  for (const char* invalid : {"MRCP/2.0 61", "MRCP/2.0 0 SPEAK 1\r\n", "MRCP/2.0 x SPEAK 1\r\n"})
    EXPECT_EQ(get_channel_message_size(invalid), std::nullopt) << invalid;
}

}  // namespace
}  // namespace callcap
