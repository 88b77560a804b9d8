// Compares what the generator's relays do to payloads with recordings of rtpengine.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <map>

#include "traffic/files.h"
#include "traffic/g711.h"
#include "traffic/srtp_sender.h"

namespace callcap::traffic {
namespace {

constexpr size_t kRtpHeaderSize = 12;

// Hosts are the last bytes of their addresses.
using Route = std::pair<char, char>;
constexpr Route kFromCaller = {1, 2}, kToCallee = {2, 3}, kFromCallee = {3, 2}, kToCaller = {2, 1};

struct Recording {
  std::map<Route, std::vector<std::string>> rtp_packets;
  std::string caller_key;

  explicit Recording(const std::string& name) {
    for (const RecordedFrame& recorded : read_pcap_file("tests/data/relay-modes/" + name + ".pcap")) {
      const std::string payload = recorded.frame.substr(42);
      if (payload[0] == '\x80') rtp_packets[{recorded.frame[29], recorded.frame[33]}].push_back(payload);
      if (const size_t offset = payload.find("inline:"); offset != std::string::npos && caller_key.empty())
        absl::Base64Unescape(payload.substr(offset + 7, 40), &caller_key);
    }
  }

  std::string concatenate_audio(Route route) const {
    std::string audio;
    for (const std::string& packet : rtp_packets.at(route)) audio += packet.substr(kRtpHeaderSize);
    return audio;
  }
};

TEST(RelayRecordingTest, TranscodingGivesTheCodesOfRtpengine) {
  for (const std::string name : {"law_conversion", "ptime_10", "ptime_30"}) {
    const Recording recording(name);
    const bool has_a_law_callee = name == "law_conversion";
    for (const auto& [input, output] : {std::pair(kFromCaller, kToCallee), {kFromCallee, kToCaller}}) {
      std::string expected = recording.concatenate_audio(input);
      transcode_g711(expected, has_a_law_callee && input == kFromCallee,
                     has_a_law_callee && output == kToCallee);
      ASSERT_GE(recording.rtp_packets.at(output).size(), 25u);
      for (const std::string& packet : recording.rtp_packets.at(output))
        EXPECT_NE(expected.find(packet.substr(kRtpHeaderSize)), std::string::npos) << name;
      const std::string& first_input = recording.rtp_packets.at(input)[0];
      const std::string& first_output = recording.rtp_packets.at(output)[0];
      EXPECT_EQ(first_input.substr(2, 5), first_output.substr(2, 5)) << "sequence number and timestamp";
      EXPECT_EQ(static_cast<uint8_t>(first_output[7] - first_input[7]),
                first_output.size() > first_input.size() ? first_input.size() - kRtpHeaderSize : 0);
      EXPECT_NE(first_input.substr(8, 4), first_output.substr(8, 4)) << "SSRC";
    }
  }
}

TEST(RelayRecordingTest, SrtpOfTheDecryptedPacketsIsTheOriginalAcrossARollover) {
  const Recording recording("srtp_to_rtp");
  const SrtpSender sender(recording.caller_key);
  std::vector<std::string> packets = recording.rtp_packets.at(kToCallee);
  for (std::string& packet : packets) sender.protect_packet(65536 + static_cast<int8_t>(packet[3]), packet);
  EXPECT_TRUE(std::ranges::is_permutation(packets, recording.rtp_packets.at(kFromCaller)));
}

}  // namespace
}  // namespace callcap::traffic
