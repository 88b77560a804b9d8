#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include "split/node_reader.h"
#include "unit/split/capture_builder.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct ReadResult {
  std::vector<std::string>
      packets;  // As "<time> <interface>:<link type> <direction> <frame>+<truncated size>".
  std::vector<Timestamp> times;
  std::vector<Direction> directions;
  Status error;
  uint64_t retimed_count = 0;
};

ReadResult read_node(const InputNode& node) {
  ReadResult result;
  NodeReader reader(node, 0);
  while (reader.get_next_time() < kMaxTimestamp) {
    reader.read_packets(
        reader.get_next_time() + 100 * kMillisecond, [&](std::span<const Observation> packets) {
          for (const Observation& packet : packets) {
            const CaptureInterface& interface = reader.get_interfaces().at(packet.interface_index);
            result.packets.push_back(fmt::format("{} {}:{} {} {}+{}", packet.time, interface.name,
                                                 interface.link_type, static_cast<int>(packet.direction),
                                                 as_text(packet.frame), packet.truncated_size));
            result.times.push_back(packet.time);
            result.directions.push_back(packet.direction);
          }
        });
  }
  for (const Status& error : reader.get_errors()) result.error.Update(error);
  result.retimed_count = reader.get_retimed_packet_count();
  return result;
}

class ReaderTest : public TemporaryDirectoryTest, public CaptureBuilder {
 protected:
  ReadResult read_content(const std::string& content) {
    return read_node({"node", {{write_file("input", content)}}});
  }

  ReadResult read_times(const std::vector<Timestamp>& times) {
    std::string content = make_pcap_header();
    for (const Timestamp time : times) content += make_pcap_record(time, std::string(500, 'x'));
    return read_content(content);
  }

  static std::vector<Timestamp> make_times(size_t count) {
    std::vector<Timestamp> times;
    while (times.size() < count) times.push_back(kDay + times.size() * kMillisecond);
    return times;
  }
};

TEST_F(ReaderTest, ReadsPcapInBothByteOrdersAndResolutions) {
  for (const bool order : {false, true}) {
    is_big_endian = order;
    const std::string record = encode_words({2, 3000, 3, 10}) + "abc";
    EXPECT_THAT(read_content(make_pcap_header(101) + record).packets, ElementsAre("2003000 if0:101 0 abc+7"));
    EXPECT_THAT(read_content(make_pcap_header(1, 0xa1b23c4d) + record).packets,
                ElementsAre("2000003 if0:1 0 abc+7"));
  }
}

TEST_F(ReaderTest, ReadsPcapngSectionsInterfacesAndOptions) {
  std::string content =
      make_section_header() + make_interface(1, make_option(2, "eth0")) +
      make_interface(101, make_option(2, "eth0") + make_option(9, "\x09")) + make_block(5, "stat") +
      make_packet(0, 10, "a", make_option(1, "comment") + make_option(2, encode_words({2}))) +
      make_packet(1, 20'999, "bb") + make_block(3, encode_words({3}) + add_padding("ccc"));
  is_big_endian = true;
  content += make_section_header() +
             make_interface(113, make_option(2, "a\x1b\xff") + make_option(9, "\x8a") +
                                     make_option(14, encode_integer(5, 8))) +
             make_interface(1, make_option(2, "eth0")) + make_packet(0, 512, "d") +
             make_packet(1, uint64_t{1} << 32, "e", make_option(2, encode_words({1})));
  const ReadResult result = read_content(content);
  EXPECT_EQ(result.error, absl::OkStatus());
  EXPECT_THAT(result.packets, ElementsAre("10 eth0:1 2 a+0", "20 eth0-1:101 0 bb+0", "20 eth0:1 0 ccc+0",
                                          "5500000 a__:113 0 d+0", "4294967296 eth0:1 1 e+0"));
}

TEST_F(ReaderTest, ReturnsPacketsBeforeTruncation) {
  const std::pair<std::string, std::string> formats[] = {
      {make_pcap_header(), make_pcap_record(1, "abc")},
      {make_section_header() + make_interface(1), make_packet(0, 1, "abc")}};
  for (const auto& [header, record] : formats) {
    for (size_t size = 1; size < record.size(); ++size) {
      const ReadResult result = read_content(header + record + record.substr(0, size));
      EXPECT_EQ(result.packets.size(), 1);
      EXPECT_THAT(result.error.ToString(),
                  testing::MatchesRegex("OUT_OF_RANGE.*after packet 1: the file is truncated"));
    }
  }
}

TEST_F(ReaderTest, NamesCauseOfMalformedInput) {
  const std::string valid = make_section_header() + make_interface(1) + make_packet(0, 1, "a");
  const std::pair<std::string, const char*> cases[] = {
      {"", "the file is empty"},
      {"INVITE sip:", "not a pcap or pcapng file"},
      {make_pcap_header() + encode_words({0, 0, 1 << 30, 0}), "packet size 1073741824 exceeds the limit"},
      {valid + make_packet(1, 1, "a"), "after packet 1: packet names interface 1"},
      {valid + encode_words({6, 13, 0, 0}), "block size 13"},
      {valid + encode_words({6, 12, 16}), "size fields of a block differ"},
      {valid + make_block(6, encode_words({0, 0, 0, 9, 9})), "packet block is shorter"},
      {valid + make_interface(1, make_option(9, "\x7f")), "if_tsresol 127"}};
  for (const auto& [content, message] : cases)
    EXPECT_THAT(get_message(read_content(content).error), HasSubstr(message));
}

TEST_F(ReaderTest, ReadsGzipWithPacketLargerThanBuffer) {
  const std::string frame(300'000, 'x');
  const std::string content = make_pcap_header() + make_pcap_record(1, "a") + make_pcap_record(2, frame);
  const std::filesystem::path path = write_file("input.gz", "");
  gzFile file = gzopen(path.c_str(), "wb");
  gzwrite(file, content.data(), content.size());
  gzclose(file);
  EXPECT_THAT(read_node({"node", {{path}}}).packets,
              ElementsAre("1 if0:1 0 a+0", "2 if0:1 0 " + frame + "+0"));

  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  const ReadResult truncated = read_node({"node", {{path}}});
  EXPECT_EQ(truncated.packets.size(), 1);
  EXPECT_THAT(get_message(truncated.error), HasSubstr("the gzip stream is truncated"));
}

TEST_F(ReaderTest, SortsUnorderedPacketsAcrossBuffers) {
  const std::vector<Timestamp> expected = make_times(6000);
  std::vector<Timestamp> times = expected;
  for (auto first = times.begin(); first != times.end(); first += 600)
    std::rotate(first, first + 300, first + 600);
  EXPECT_EQ(read_times(times).times, expected);
}

TEST_F(ReaderTest, KeepsPacketsWithOutlyingTimestamps) {
  std::vector<Timestamp> times = make_times(6000);
  times[3000] = 1000 * kDay;
  times[5000] = 0;
  const ReadResult result = read_times(times);
  EXPECT_EQ(result.error, absl::OkStatus());
  EXPECT_EQ(result.times.size(), times.size());
  EXPECT_TRUE(std::ranges::is_sorted(result.times));
  EXPECT_EQ(result.retimed_count, 1);
}

TEST_F(ReaderTest, StopsAtLargeBackwardStep) {
  std::vector<Timestamp> times = make_times(6000);
  for (Timestamp& time : std::span(times).subspan(4000)) time -= kHour;
  const ReadResult result = read_times(times);
  EXPECT_EQ(result.times, make_times(4000));
  EXPECT_THAT(get_message(result.error), HasSubstr("reordercap"));
}

TEST_F(ReaderTest, ReportsBackwardStepInsideOneBatch) {
  std::vector<Timestamp> times = make_times(6);
  for (Timestamp& time : std::span(times).subspan(3)) time -= kMinute;
  const ReadResult result = read_times(times);
  EXPECT_EQ(result.times, make_times(3));
  EXPECT_THAT(get_message(result.error), HasSubstr("reordercap"));
  times.resize(4);
  EXPECT_EQ(read_times(times).retimed_count, 1);
}

TEST_F(ReaderTest, MergesInterfacesWithIngressFirstAtEqualTimes) {
  const MacAddress own = {'o', 'w', 'n', 'o', 'w', 'n'};
  const auto core = write_file(
      "core", make_pcap_header() + make_pcap_record(5, "remoteownown") + make_pcap_record(7, "remoteremote"));
  const auto access = write_file("access", make_pcap_header() + make_pcap_record(5, "ownownremote"));
  EXPECT_THAT(
      read_node({"relay", {{core, "core", own}, {access, "access", own}}}).packets,
      ElementsAre("5 access:1 1 ownownremote+0", "5 core:1 2 remoteownown+0", "7 core:1 0 remoteremote+0"));
}

TEST_F(ReaderTest, TakesDirectionFromCookedHeaderOrOwnAddress) {
  const std::vector expected = {Direction::kIngress, Direction::kEgress};
  for (const auto& [link_type, type_offset] : {std::pair(113, 1), std::pair(276, 10)}) {
    const std::string received(20, 0);
    std::string sent = received;
    sent[type_offset] = 4;
    EXPECT_EQ(
        read_content(make_pcap_header(link_type) + make_pcap_record(1, received) + make_pcap_record(2, sent))
            .directions,
        expected);
  }
  const auto make_ip_packet = [](uint32_t source, uint32_t destination) {
    return CaptureBuilder{true}.encode_words(
        {0x4500001c, 0, 0x40110000, source, destination, 0x10001000, 0x00080000});
  };
  const auto path = write_file("raw", make_pcap_header(kLinkTypeRawIp) +
                                          make_pcap_record(1, make_ip_packet(0xc6120002, 0xc6120001)) +
                                          make_pcap_record(2, make_ip_packet(0xc6120001, 0xc6120002)));
  EXPECT_EQ(read_node({"node", {{path}}, {*parse_ip_address("198.18.0.1")}}).directions, expected);
}

TEST_F(ReaderTest, ParsesTopologyAndNamesInvalidValues) {
  const std::filesystem::path path = write_file("relay/core.pcapng.gz", "x");
  const auto read_layout = [&](const std::string& interface) {
    write_file("topology.json", R"({"nodes": [{"name": "index"}, {"name": "relay", "interfaces": [{)" +
                                    interface + "}]}]}\r\n");
    return read_input_layout(directory_.get_path());
  };
  const InputLayout layout =
      read_layout(R"("name": "core", "addresses": ["198.18.0.1"], "advertised_address": "198.19.0.1")")
          .value();
  ASSERT_EQ(layout.nodes.size(), 1);
  EXPECT_EQ(layout.nodes[0].files.at(0).path, path);
  EXPECT_EQ(layout.topology->find_owner(*parse_ip_address("198.19.0.1"), 0)->local_address,
            parse_ip_address("198.18.0.1"));

  const std::pair<const char*, const char*> cases[] = {
      {R"("name": "../core")", "\"../core\" is not a file name"},
      {R"("name": "core", "mac": "zz")", "\"zz\" is not a MAC address"},
      {R"("name": "core", "addresses": ["1.2"])", "\"1.2\" is not an IP address"},
      {R"("name": "access")", "none of its interfaces has a file"},
      {"", "key 'name' not found"}};
  for (const auto& [interface, message] : cases)
    EXPECT_THAT(get_message(read_layout(interface).status()), HasSubstr(message));
}

TEST_F(ReaderTest, WithholdsThePacketBeforeACorruptHeader) {
  const std::string valid = make_pcap_header() + make_pcap_record(1, "a") + make_pcap_record(2, "b");
  for (const std::string& header :
       {std::string(16, 0), encode_words({1, 5 * kSecond, 0, 0}), encode_words({1, 1, 0, 1 << 30})}) {
    const ReadResult result = read_content(valid + header + make_pcap_record(3, "c"));
    EXPECT_THAT(result.times, ElementsAre(1));
    EXPECT_TRUE(absl::IsDataLoss(result.error));
  }
}

TEST_F(ReaderTest, ReadsConcatenatedPcapFiles) {
  const std::string first = make_pcap_header() + make_pcap_record(1, "a");
  is_big_endian = true;
  EXPECT_THAT(read_content(first + make_pcap_header(101) + make_pcap_record(2, "b")).packets,
              ElementsAre("1 if0:1 0 a+0", "2 if1:101 0 b+0"));
}

TEST_F(ReaderTest, ConfinesDropsToTheTimeSinceThePreviousPacketOrStatistics) {
  const auto make_statistics = [&](uint64_t count) {
    return make_block(5, encode_words({0, 0, 0}) + make_option(5, encode_integer(count, 8)));
  };
  auto file = CaptureFile::open_file(
      write_file("drops.pcapng", make_section_header() + make_interface(1) + make_packet(0, kSecond, "a") +
                                     make_packet(0, 2 * kSecond, "b", make_option(4, encode_integer(3, 8))) +
                                     make_packet(0, 10 * kSecond, "c") + make_statistics(3) +
                                     make_packet(0, 20 * kSecond, "d") + make_statistics(5)));
  ASSERT_TRUE(file.ok() && file->read_batch().ok());
  EXPECT_EQ(file->get_dropped_packet_count(), 5);
  EXPECT_THAT(file->get_drop_ranges(),
              ElementsAre(TimeRange{kSecond, 2 * kSecond + 1}, TimeRange{10 * kSecond, 20 * kSecond + 1}));
}

TEST_F(ReaderTest, SumsLatestDropCountsOfInterfaces) {
  const auto make_statistics = [&](uint32_t interface_id, uint16_t code, uint64_t count) {
    return make_block(5, encode_words({interface_id, 0, 0}) + make_option(code, encode_integer(count, 8)));
  };
  auto file = CaptureFile::open_file(write_file(
      "drops.pcapng", make_section_header() + make_interface(1) + make_interface(1) +
                          make_statistics(0, 5, 3) + make_statistics(1, 7, 20) + make_statistics(0, 5, 4)));
  ASSERT_TRUE(file.ok() && file->read_batch().ok());
  EXPECT_EQ(file->get_dropped_packet_count(), 24);
}

}  // namespace
}  // namespace callcap
