#include <gmock/gmock.h>

#include <random>

#include "unit/dump/test_call.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void expect_causal_order(const ParsedDump& dump) {
  std::map<std::string, int> in_flight_counts;
  for (const DumpedPacket& packet : dump.packets) {
    ASSERT_GE(in_flight_counts[packet.frame] += packet.direction == Direction::kEgress ? 1 : -1, 0)
        << packet.interface << " at " << packet.time - kCallStart;
  }
  EXPECT_TRUE(std::ranges::is_sorted(dump.packets, {}, &DumpedPacket::time));
}

std::map<std::string, std::vector<std::string>> group_frames_by_interface(const ParsedDump& dump) {
  std::map<std::string, std::vector<std::string>> frames;
  for (const DumpedPacket& packet : dump.packets) frames[packet.interface].push_back(packet.frame);
  return frames;
}

std::vector<Duration> get_offsets(const ParsedDump& dump) {
  std::vector<Duration> offsets;
  for (const DumpedPacket& packet : dump.packets) offsets.push_back(packet.time - kCallStart);
  return offsets;
}

TEST(DumpWriter, WritesEachObservationWithItsCapturePoint) {
  TestCall call;
  call.send_packet(1, 2, 1000, "INVITE");
  const ParsedDump dump = parse_pcapng(call.write_dump());
  EXPECT_EQ(dump.section_comment, "Call: call1\nLeg: a@example.com\nNo gaps.\n");
  EXPECT_THAT(dump.interfaces, ElementsAre("node1/eth0", "node2/eth0"));
  ASSERT_THAT(get_offsets(dump), ElementsAre(1000, 1200));
  EXPECT_EQ(dump.packets[1].frame, as_text(make_udp_frame(1, 2, "INVITE")));
  EXPECT_EQ(dump.packets[1].direction, Direction::kIngress);
}

TEST(DumpWriter, MasksKeysWhereverAPacketBoundaryDividesThem) {
  const std::string key = "PS1uQCVeeCFCanVmcjkpPywjNWhcYD0mYXtxaVBR";
  const std::string body = "v=0\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + key + "|2^20\r\n";
  const std::string message =
      "INVITE sip:b@example.com SIP/2.0\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\nContent-Length: " +
      std::to_string(body.size()) + "\r\n\r\n" + body;
  const test_packets::Flow flow;
  const size_t key_offset = message.find(key);
  for (size_t size = key_offset - 8; size < key_offset + key.size(); ++size) {
    const std::vector<std::string> segments = {flow.build_tcp(1, message.substr(0, size)),
                                               flow.build_tcp(1 + size, message.substr(size))};
    std::vector<std::string> fragments = flow.build_udp_fragments(message, size / 8 * 8 + 8);
    std::ranges::reverse(fragments);
    for (const std::vector<std::string>& packets : {segments, fragments}) {
      TestCall call;
      Duration time = kSliceDuration - 1;
      for (const std::string& packet : packets)
        call.observe_frame(1, Direction::kEgress, time++, Bytes(packet.begin(), packet.end()),
                           {"tun0", kLinkTypeRawIp});
      if (size % 2 == 0) call.send_packet(2, 3, kSecond, message);
      const ParsedDump dump = parse_pcapng(call.write_dump({.signaling_only = true, .masks_keys = true}));
      ASSERT_EQ(dump.packets.size(), size % 2 == 0 ? 4U : 2U);
      for (const DumpedPacket& packet : dump.packets) {
        for (size_t offset = 0; offset + 4 <= key.size(); ++offset)
          ASSERT_EQ(packet.frame.find(key.substr(offset, 4)), std::string::npos) << size;
      }
      EXPECT_THAT(dump.packets[0].frame + dump.packets[1].frame, HasSubstr("INVITE sip:b@example.com"));
    }
  }
}

TEST(DumpWriter, OmitsPayloadsAndDtmfDigits) {
  TestCall call;
  const std::string headers =
      "INFO sip:b@example.com SIP/2.0\r\nCall-ID: a7\r\nCSeq: 7 INFO\r\nContent-Type: "
      "application/dtmf\r\nContent-Length: 1\r\n\r\n";
  call.verbatim_host = 2;
  call.send_packet(1, 2, 0, make_rtp_payload(1, 0));
  call.send_packet(1, 2, kSecond, headers + '7');
  const ParsedDump dump = parse_pcapng(call.write_dump({.omits_payload = true}));
  EXPECT_THAT(dump.section_comment, HasSubstr("Partial"));
  ASSERT_EQ(dump.packets.size(), 4U);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(dump.packets[index].frame, as_text(make_udp_frame(1, 2, make_rtp_payload(1, 0))).substr(0, 54));
    EXPECT_EQ(dump.packets[2 + index].frame, as_text(make_udp_frame(1, 2, headers + 'X')));
  }
}

TEST(DumpWriter, MasksDigitsInAMultipartBodyWithTheKeys) {
  const std::string start =
      "INFO sip:b@example.com SIP/2.0\r\nAccept: application/dtmf-relay\r\nCall-ID: "
      "a\r\n\r\n--b\r\nContent-Type: application/dtmf-relay\r\n\r\n";
  const std::string end = "\r\n--b\r\nContent-Type: application/sdp\r\n\r\nv=0\r\n--b--";
  TestCall call;
  call.send_packet(1, 2, 0, start + "Signal=7" + end);
  EXPECT_THAT(call.write_dump({.signaling_only = true, .masks_keys = true}),
              testing::AllOf(HasSubstr(start + "XXXXXXXX" + end), testing::Not(HasSubstr("Signal="))));
}

TEST(DumpWriter, PeersFileNamesNoNode) {
  TestCall call;
  call.clock_errors[2] = 30 * kMillisecond;
  call.send_relayed_audio(kSecond);
  call.add_gap("node2", 0, kSecond);
  const std::string file = call.write_dump({.peer = *parse_ip_prefix("198.18.0.3")});
  EXPECT_EQ(parse_pcapng(file).packets.size(), 200U);
  EXPECT_THAT(file, testing::AllOf(HasSubstr("Partial"), HasSubstr("Gap"), testing::Not(HasSubstr("node"))));
}

TEST(DumpWriter, CorrectsRandomClockErrorsAndKeepsNodeOrder) {
  TestCall reference;
  reference.send_relayed_audio(12 * kSecond);
  const auto expected_frames = group_frames_by_interface(parse_pcapng(reference.write_dump()));
  std::mt19937 random(1);
  for (uint8_t iteration = 0; iteration < 12; ++iteration) {
    TestCall call;
    call.verbatim_host = iteration % 4;
    for (const uint8_t host : {1, 2, 3})
      call.clock_errors[host] = static_cast<Duration>(random() % 160'000) - 80'000;
    call.send_relayed_audio(12 * kSecond);
    const ParsedDump dump = parse_pcapng(call.write_dump());
    expect_causal_order(dump);
    EXPECT_TRUE(group_frames_by_interface(dump) == expected_frames);
  }
}

TEST(DumpWriter, MovesOnlyTheOutlyingClockAndAddsNoJitter) {
  for (const Duration error : {-50 * kMillisecond, 50 * kMillisecond}) {
    TestCall call;
    call.clock_errors = {{1, kSecond}, {2, kSecond}, {3, kSecond + error}};
    call.send_relayed_audio(12 * kSecond);
    std::map<std::string, std::set<Duration>> send_phases;
    std::string comments;
    for (const DumpedPacket& packet : parse_pcapng(call.write_dump()).packets) {
      if (packet.direction == Direction::kEgress) send_phases[packet.interface].insert(packet.time % 20'000);
      comments += packet.comments;
    }
    EXPECT_THAT(send_phases["node1/eth0"], ElementsAre(1000));
    EXPECT_THAT(send_phases["node3/eth0"],
                ElementsAre(error < 0 ? 2800 : 3400));  // Within two transit times.
    EXPECT_THAT(comments, testing::MatchesRegex(
                              "Clock: times of node node3 are moved by (.49.800|-49.600) ms from here on"));
  }
}

TEST(DumpWriter, KeepsCausalOrderWhenAClockErrorChanges) {
  TestCall call;
  for (uint32_t index = 0; index < 1000; ++index) {
    call.clock_errors[2] = -20 * static_cast<Duration>(index);
    call.send_packet(1, 2, index * 20 * kMillisecond, make_rtp_payload(1, index));
    call.send_packet(2, 1, index * 20 * kMillisecond + 500, make_rtp_payload(2, index));
  }
  const ParsedDump dump = parse_pcapng(call.write_dump());
  EXPECT_EQ(dump.packets.size(), 4000);
  expect_causal_order(dump);
}

TEST(DumpWriter, MatchesARetransmissionAfterALostOriginal) {
  for (Duration start = 3 * kSecond; start < 6 * kSecond; start += 30 * kMillisecond) {
    TestCall call;
    call.clock_errors[2] = -40 * kMillisecond;
    call.observe_frame(1, Direction::kEgress, start, make_udp_frame(1, 2, "INVITE"));
    call.send_packet(1, 2, start + 500 * kMillisecond, "INVITE");
    EXPECT_EQ(parse_pcapng(call.write_dump()).packets.at(2).direction, Direction::kIngress) << start;
  }
}

TEST(DumpWriter, DoesNotMatchAnOriginalWithALaterRetransmission) {
  TestCall call;
  call.observe_frame(2, Direction::kIngress, 200, make_udp_frame(1, 2, "INVITE"));
  call.send_packet(1, 2, 500'000, "INVITE");
  EXPECT_THAT(get_offsets(parse_pcapng(call.write_dump())), ElementsAre(200, 500'000, 500'200));
}

TEST(DumpWriter, DoesNotMatchRetransmissionsThatDifferentNodesCaptured) {
  TestCall call;
  for (const Duration time : {200, 500'200})
    call.observe_frame(2, Direction::kIngress, time, make_udp_frame(1, 2, "200"));
  call.observe_frame(1, Direction::kEgress, 1'500'000, make_udp_frame(1, 2, "200"));
  EXPECT_THAT(get_offsets(parse_pcapng(call.write_dump())), ElementsAre(200, 500'200, 1'500'000));
}

TEST(DumpWriter, SlewedClockDoesNotDelayThePacketsOfOtherNodes) {
  TestCall call;
  call.observe_frame(3, Direction::kIngress, kSecond, make_udp_frame(4, 3, "first"));
  for (const int second : {6, 8}) {
    call.clock_errors[1] = (120 - 5 * second) * kMillisecond;
    call.send_packet(1, 2, second * kSecond, "INFO " + std::to_string(second));
    call.send_packet(2, 1, second * kSecond + kMillisecond, "200 " + std::to_string(second));
  }
  call.observe_frame(3, Direction::kIngress, 6'010'000, make_udp_frame(4, 3, "second"));
  EXPECT_THAT(get_offsets(parse_pcapng(call.write_dump())), ::testing::Contains(6'010'000));
}

TEST(DumpWriter, MatchesTheRightCopyIfTheClockErrorExceedsHalfTheirDistance) {
  TestCall call;
  call.clock_errors[2] = 40 * kMillisecond;
  call.observe_frame(2, Direction::kIngress, kSecond, make_udp_frame(1, 2, "180"));
  call.send_packet(1, 2, kSecond + 70 * kMillisecond, "180");
  call.observe_frame(2, Direction::kEgress, kSecond + kMillisecond, make_udp_frame(2, 1, "forwarded"));
  call.send_packet(2, 1, kSecond + 71 * kMillisecond, "forwarded");
  call.send_packet(1, 2, 2 * kSecond, "200");
  call.send_packet(2, 1, 2 * kSecond + kMillisecond, "ACK");
  std::vector<Direction> directions;
  for (const auto& packet : parse_pcapng(call.write_dump()).packets) directions.push_back(packet.direction);
  using enum Direction;
  EXPECT_THAT(directions, ElementsAre(kIngress, kEgress, kEgress, kIngress, kEgress, kIngress, kEgress,
                                      kIngress, kEgress, kIngress));
}

TEST(DumpWriter, MatchesTheRightCopyIfAnotherIsInTransitAtTheEndOfASlice) {
  constexpr Duration kDelay = 100 * kMillisecond;
  TestCall call;
  call.send_packet(1, 2, 4'000'000, "100", kDelay);
  call.send_packet(1, 2, 4'800'000, "180", kDelay);
  call.send_packet(1, 2, 4'980'000, "180", kDelay);
  EXPECT_THAT(get_offsets(parse_pcapng(call.write_dump())),
              ElementsAre(4'000'000, 4'100'000, 4'800'000, 4'900'000, 4'980'000, 5'080'000));
}

TEST(DumpWriter, MatchesRepeatedIdenticalPacketsInOrder) {
  TestCall call;
  call.clock_errors[2] = -45 * kMillisecond;
  for (int index = 0; index < 3; ++index)
    call.send_packet(1, 2, kSecond + index * 20 * kMillisecond, make_rtp_payload(1, 7));
  expect_causal_order(parse_pcapng(call.write_dump()));
  EXPECT_EQ(parse_pcapng(call.write_dump({.deduplicate = true})).packets.size(), 3);
}

// Host 1 is outside the fabric, and so is the host after the last hop.
ParsedDump relay_with_ports(const std::vector<uint16_t>& hop_ports,
                            const std::map<uint8_t, Duration>& clock_errors) {
  TestCall call;
  call.clock_errors = clock_errors;
  for (uint32_t index = 0; index < 300; ++index) {
    for (uint8_t source = 1; source <= static_cast<uint8_t>(hop_ports.size()); ++source) {
      Bytes frame = make_udp_frame(source, source + 1, make_rtp_payload(1, index));
      for (const size_t port_offset : {34, 36}) store_be16(&frame[port_offset], hop_ports[source - 1]);
      const Duration offset = index * 20 * kMillisecond + source * 300;
      if (source > 1) call.observe_frame(source, Direction::kEgress, offset, frame);
      if (source < hop_ports.size()) call.observe_frame(source + 1, Direction::kIngress, offset + 200, frame);
    }
  }
  return parse_pcapng(call.write_dump());
}

TEST(DumpWriter, DistinguishesHopsWithEqualPorts) {
  for (const uint16_t middle_port : {23000, 23002}) {
    for (const Duration error : {-30 * kMillisecond, Duration{0}, 30 * kMillisecond}) {
      ParsedDump dump = relay_with_ports({23000, middle_port, 23000}, {{3, error}});
      std::erase_if(dump.packets, [](const DumpedPacket& packet) { return packet.frame[29] != 2; });
      ASSERT_EQ(dump.packets.size(), 600);
      expect_causal_order(dump);
    }
  }
}

TEST(DumpWriter, MatchesAPacketAcrossAddressTranslation) {
  TestCall call;
  Bytes frame = make_udp_frame(1, 2, "INVITE");
  call.observe_frame(1, Direction::kEgress, 40 * kMillisecond, frame);
  frame[27] = frame[31] = 19;
  call.observe_frame(2, Direction::kIngress, 0, frame);
  EXPECT_EQ(parse_pcapng(call.write_dump()).packets.at(0).direction, Direction::kEgress);
}

TEST(DumpWriter, MarksEveryGapOnAPacket) {
  TestCall call;
  call.send_packet(1, 2, 0, "INVITE");
  call.send_packet(1, 2, 3 * kSecond, "BYE");
  call.add_gap("node3", kSecond, 2 * kSecond);
  call.add_gap("node4", 20 * kSecond, 30 * kSecond);
  const ParsedDump dump = parse_pcapng(call.write_dump());
  const std::string first_gap =
      "Gap: node node3 from 2027-01-15T08:00:01.000000Z to 2027-01-15T08:00:02.000000Z, reason node_down";
  EXPECT_THAT(dump.section_comment, testing::AllOf(HasSubstr(first_gap), HasSubstr("node4")));
  EXPECT_EQ(dump.packets.at(1).comments, "");
  EXPECT_EQ(dump.packets.at(2).comments, first_gap);
  EXPECT_THAT(dump.packets.at(3).comments, HasSubstr("node4"));

  const ParsedDump deduplicated = parse_pcapng(call.write_dump({.deduplicate = true}));
  ASSERT_EQ(deduplicated.packets.size(), 2);
  EXPECT_THAT(deduplicated.packets[1].comments, testing::AllOf(HasSubstr("node3"), HasSubstr("node4")));
}

TEST(DumpWriter, ListsMoreGapsThanFitInOneOption) {
  TestCall call;
  for (int index = 0; index < 2000; ++index) call.add_gap("node1", index * kSecond, index * kSecond + 1);
  EXPECT_EQ(std::ranges::count(parse_pcapng(call.write_dump()).section_comment, '\n'), 2002);
}

TEST(DumpWriter, EscapesControlCharactersInComments) {
  TestCall call("call1", "x\nGap: \x1b[2J");
  EXPECT_THAT(parse_pcapng(call.write_dump()).section_comment, HasSubstr("Leg: x\\x0aGap: \\x1b[2J\n"));
}

TEST(DumpWriter, DependsOnlyOnListedTracks) {
  TestCall call;
  call.send_relayed_audio(7 * kSecond);
  const std::string expected = call.write_dump();
  const pb::Manifest sealed_manifest = call.manifest;

  call.send_packet(1, 2, 8 * kSecond, make_rtp_payload(1, 400));
  call.send_packet(2, 4, 2 * kSecond, "late evidence");
  auto slices = call.finish_fragments();
  for (auto& [slice, fragments] : slices) {
    fragments.push_back(fragments.front());
    std::ranges::reverse(fragments);
  }
  call.manifest = sealed_manifest;
  call.manifest.set_sealed_at(1);
  call.manifest.add_findings()->set_kind("no_audio");
  call.manifest.add_clock_offsets()->set_offset(5);
  *call.manifest.add_fragments() = sealed_manifest.fragments(0);
  call.manifest.mutable_fragments()->SwapElements(0, 4);
  EXPECT_TRUE(call.write_slices(slices).value() == expected);
}

TEST(DumpWriter, OmitsThePacketsThatTheManifestListsUnderAnotherLeg) {
  TestCall call;
  for (uint32_t index = 0; index < 5; ++index)
    call.observe_frame(1, Direction::kEgress, index, make_udp_frame(1, 2, make_rtp_payload(1, index)));
  const auto slices = call.finish_fragments();
  for (const uint32_t index : {1, 2, 4})
    add_packet_index(*call.manifest.mutable_fragments(0)->mutable_fragment()->mutable_omitted_runs(), 0,
                     index);
  EXPECT_THAT(get_offsets(parse_pcapng(call.write_slices(slices).value())), ElementsAre(0, 3));
}

TEST(DumpWriter, JoinsAWholeAndAnEquallyLongDividedCopyOfATrack) {
  TestCall call;
  for (uint32_t index = 0; index < 5; ++index)
    call.observe_frame(1, Direction::kEgress, index, make_udp_frame(1, 2, make_rtp_payload(1, index)));
  auto slices = call.finish_fragments();
  std::vector<Fragment>& fragments = slices.begin()->second;
  std::vector<PacketRecord>& divided_packets = fragments.emplace_back(fragments[0]).tracks[0].packets;
  divided_packets.erase(divided_packets.begin(), divided_packets.begin() + 2);
  fragments[0].tracks[0].packets.resize(3);
  pb::Record& whole = *call.manifest.mutable_fragments(0);
  whole.mutable_fragment()->set_track_packet_counts(0, 3);
  pb::Record& divided = *call.manifest.add_fragments() = whole;
  for (const uint32_t index : {2, 3, 4})
    add_packet_index(*divided.mutable_fragment()->mutable_partial_runs(), 0, index);
  add_packet_index(*whole.mutable_fragment()->mutable_omitted_runs(), 0, 2);
  for (int order = 0; order < 2; ++order) {
    EXPECT_THAT(get_offsets(parse_pcapng(call.write_slices(slices).value())), ElementsAre(0, 1, 2, 3, 4));
    std::ranges::reverse(fragments);
  }
}

TEST(DumpWriter, FailsIfListedPacketsAreMissing) {
  TestCall call;
  call.send_relayed_audio(7 * kSecond);
  using Slices = std::map<int64_t, std::vector<Fragment>>;
  for (const auto damage : std::initializer_list<void (*)(Slices&)>{
           [](Slices& slices) { slices.erase(slices.begin()); },
           [](Slices& slices) { slices.erase(std::prev(slices.end())); },
           [](Slices& slices) { slices.begin()->second.pop_back(); },
           [](Slices& slices) { slices.begin()->second[0].tracks[0].packets.pop_back(); }}) {
    Slices slices = call.finish_fragments();
    damage(slices);
    EXPECT_TRUE(absl::IsDataLoss(call.write_slices(slices).status()));
  }
}

TEST(DumpWriter, ReturnsTheErrorOfItsSink) {
  const TestCall call;
  DumpWriter writer(call.manifest, {}, [](ByteView) { return absl::ResourceExhaustedError("disk full"); });
  EXPECT_TRUE(absl::IsResourceExhausted(writer.finish_dump()));
}

TEST(DumpWriter, FiltersDuplicatesAndMedia) {
  TestCall call;
  call.send_packet(1, 2, 0, "INVITE");
  call.send_relayed_audio(12 * kSecond);
  EXPECT_EQ(parse_pcapng(call.write_dump()).packets.size(), 4802);
  EXPECT_EQ(parse_pcapng(call.write_dump({.deduplicate = true})).packets.size(), 2401);
  EXPECT_EQ(parse_pcapng(call.write_dump({.signaling_only = true})).packets.size(), 2);
}

TEST(DumpWriter, DeduplicationKeepsARetransmissionOnAnotherInterface) {
  TestCall call;
  const Bytes frame = make_udp_frame(1, 2, "INVITE");
  call.observe_frame(2, Direction::kIngress, 0, frame, {"eth0"});
  call.observe_frame(2, Direction::kIngress, 10, frame, {"bond0"});
  call.observe_frame(2, Direction::kIngress, 500 * kMillisecond, frame, {"eth1"});
  EXPECT_THAT(parse_pcapng(call.write_dump({.deduplicate = true})).interfaces,
              testing::ElementsAre("node2/eth0", "node2/eth1"));
}

TEST(DumpWriter, ConvertsOtherLinkTypesToEthernetInClassicPcap) {
  TestCall call;
  const Bytes frame = make_udp_frame(1, 2, "INVITE");
  call.observe_frame(1, Direction::kEgress, 5, frame);
  call.observe_frame(2, Direction::kIngress, 9, Bytes(frame.begin() + 14, frame.end()),
                     {"tun0", kLinkTypeRawIp});
  const std::string file = call.write_dump({.format = DumpOptions::Format::kPcap});
  ASSERT_EQ(file.size(), 24 + 2 * (16 + frame.size()));
  EXPECT_EQ(read_word(file, 0), 0xa1b2c3d4);
  EXPECT_EQ(read_word(file, 20), kLinkTypeEthernet);
  EXPECT_EQ(read_word(file, 24) * kSecond + read_word(file, 28), kCallStart + 5);
  EXPECT_EQ(file.substr(40, frame.size()), as_text(frame));
  EXPECT_TRUE(file.ends_with(as_text(frame).substr(12)));
}

}  // namespace
}  // namespace callcap::test
