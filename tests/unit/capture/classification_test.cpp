#include "capture/ring_reader.h"
#include "split/capture_file.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using Action = FilterUpdate::Action;

class ClassificationTest : public KernelSourceFixture {
 protected:
  // Sends `frame`, and returns the name of the ring that received it or "none".
  std::string classify_frame(const std::string& frame) {
    send_frame(frame);
    std::string ring_name = "none";
    const PinnedMaps pinned = open_pinned_maps();
    for (size_t index = 0; index < hook::kBufferCount; ++index) {
      if (RingReader::open_buffer(pinned, index)->get_fill() > 0)
        ring_name = kRingNames[get_ring_of_buffer(index)];
    }
    EXPECT_EQ(poll_source().frames, std::vector<std::string>(ring_name != "none", frame));
    return ring_name;
  }
  std::string classify_datagram(const std::string& payload) {
    return classify_frame(make_udp_frame(41000, 42000, payload));
  }
  std::string classify_segment(const std::string& payload) {
    return classify_frame(make_tcp_frame(41000, 42000, payload));
  }
};

TEST_F(ClassificationTest, RecognizesSignalingOnAnyUdpPort) {
  for (const std::string& payload : std::vector<std::string>{
           make_invite(), "\r\n" + make_invite(), make_sip("SIP/2.0 200 OK", "INVITE"),
           "0_8812_1 d7:command5:offere", "5d41402a-bc4b-2a76-b971-9d911017c592 {\"command\":\"offer\"}",
           "812_4 Uc0,8 call-1 198.18.0.1 4000 tag;1", "812_4 35000\n",
           "CRCX 1204 aaln/1@gateway MGCP 1.0\r\n", "200 1204 OK\r\n", std::string("HEP3\0\x90", 6),
           encode_be32(0x02100211) + std::string(24, 0) + make_invite(),
           std::string("\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", 16) + make_invite()}) {
    EXPECT_EQ(classify_datagram(payload), "signaling_ring") << payload;
  }
}

TEST_F(ClassificationTest, SendsOtherUdpToTheUnmatchedRing) {
  require_filter_entries();
  for (const std::string& payload :
       std::vector<std::string>{make_rtp(1), "", "\r\n\r\n", std::string(200, 'x'), "<13>Jan 1 syslog"}) {
    EXPECT_EQ(classify_datagram(payload), "unmatched_ring") << payload;
  }
}

TEST_F(ClassificationTest, SkipsTransactionsOutsideCalls) {
  for (const std::string method : {"OPTIONS", "REGISTER", "SUBSCRIBE", "PUBLISH"}) {
    const std::string response = make_sip("SIP/2.0 200 OK", method, "ping", ";tag=2");
    EXPECT_EQ(classify_datagram(response), "signaling_ring") << "the request was not seen";
    EXPECT_EQ(classify_datagram(make_sip(method + " sip:b@example.com SIP/2.0", method, "ping")), "none");
    EXPECT_EQ(classify_datagram(response), "none");
  }
  EXPECT_EQ(classify_datagram(make_sip("SIP/2.0 200 OK", "INVITE", "ping")), "signaling_ring");
}

TEST_F(ClassificationTest, KeepsOptionsInsideADialog) {
  for (const std::string parameters : {";tag=2", " ; TAG = 2", "\r\n ;tag=2"}) {
    EXPECT_EQ(classify_datagram(make_sip("OPTIONS sip:b@example.com SIP/2.0", "OPTIONS", "c", parameters)),
              "signaling_ring");
    EXPECT_EQ(classify_datagram(make_sip("SIP/2.0 200 OK", "OPTIONS", "c", parameters)), "signaling_ring");
  }
  EXPECT_EQ(classify_datagram("OPTIONS sip:b SIP/2.0\nt:<sip:b>;tag=2\ni:c\nCSeq: 2 OPTIONS\n\n"),
            "signaling_ring");
}

TEST_F(ClassificationTest, CaptureFilterMatchesEitherEndpoint) {
  const std::string ipv6_frame = make_ipv6_frame(IPPROTO_UDP, make_udp(41000, 42000, make_rtp(1)));
  for (const Endpoint& local : {make_endpoint(kDestinationIpv4, 42000), make_endpoint(kSourceIpv4, 41000),
                                make_endpoint(kDestinationIpv6, 42000), make_endpoint(kSourceIpv6, 41000)}) {
    update_filter({Action::kCapture, local});
    require_filter_entries();
    EXPECT_EQ(classify_datagram(make_rtp(1)), local.address.is_ipv4() ? "media_ring" : "unmatched_ring");
    EXPECT_EQ(classify_datagram(std::string(20, 0)),
              local.address.is_ipv4() ? "media_ring" : "unmatched_ring");
    EXPECT_EQ(classify_frame(ipv6_frame), local.address.is_ipv4() ? "unmatched_ring" : "media_ring");
    EXPECT_EQ(classify_frame(make_udp_frame(41001, 42001, make_rtp(1))), "unmatched_ring");
    update_filter({Action::kRemoveCapture, local});
  }
}

TEST_F(ClassificationTest, RtpNeedsNoFilterEntryUnlessAStreamIsShed) {
  EXPECT_EQ(classify_datagram(make_rtp(1)), "media_ring");
  EXPECT_EQ(classify_datagram(std::string(200, 'x')), "unmatched_ring");
  FilterUpdate update{Action::kShed, make_endpoint(kDestinationIpv4, 42000),
                      make_endpoint(kSourceIpv4, 41000), 7};
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(1)), "unmatched_ring");
  update.action = Action::kRemoveShed;
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(1)), "media_ring");
}

TEST_F(ClassificationTest, ShedFilterMatchesOnlyItsStream) {
  FilterUpdate update{Action::kShed, make_endpoint(kDestinationIpv4, 42000),
                      make_endpoint(kSourceIpv4, 41000), 7};
  update_filter({Action::kCapture, update.local});
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(7)), "none");
  EXPECT_EQ(classify_datagram(make_rtp(8)), "media_ring");
  EXPECT_EQ(classify_datagram(make_rtp(7, 0, 201)), "media_ring") << "RTCP";
  EXPECT_EQ(classify_frame(make_udp_frame(41002, 42000, make_rtp(7))), "media_ring");
  update.rtp_timestamp = 1280;
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(7, 7)), "media_ring");
  EXPECT_EQ(classify_datagram(make_rtp(7, 8)), "none");
  update.rtp_timestamp -= kShedFilterWindow;
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(7, 7)), "none");
  EXPECT_EQ(classify_datagram(make_rtp(7, 8)), "media_ring");
  update.action = Action::kRemoveShed;
  update_filter(update);
  EXPECT_EQ(classify_datagram(make_rtp(7)), "media_ring");
}

TEST_F(ClassificationTest, ShedFilterExpiresWithoutAProcess) {
  update_filter(
      {Action::kShed, make_endpoint(kSourceIpv4, 41000), make_endpoint(kDestinationIpv4, 42000), 7});
  EXPECT_EQ(classify_datagram(make_rtp(7)), "none");
  std::this_thread::sleep_for(std::chrono::microseconds(kShedFilterLifetime));
  EXPECT_EQ(classify_datagram(make_rtp(7)), "unmatched_ring");
}

TEST_F(ClassificationTest, FiltersSurviveARestartUntilTheyAreRemovedAsStale) {
  const FilterUpdate renewed{Action::kCapture, make_endpoint(kDestinationIpv4, 42000)};
  const std::string stale_frame = make_udp_frame(41002, 42002, make_rtp(7));
  update_filter(renewed);
  update_filter({Action::kCapture, make_endpoint(kDestinationIpv4, 42002)});
  update_filter({Action::kShed, renewed.local, make_endpoint(kSourceIpv4, 41000), 7});
  reopen_source();
  EXPECT_EQ(classify_frame(stale_frame), "media_ring");
  update_filter(renewed);
  EXPECT_EQ(classify_datagram(make_rtp(7)), "none");
  update_filter({Action::kShed, renewed.local, make_endpoint(kSourceIpv4, 41000), 8});
  EXPECT_TRUE(source->remove_stale_filters());
  EXPECT_FALSE(source->remove_stale_filters());
  EXPECT_EQ(classify_frame(stale_frame), "unmatched_ring");
  EXPECT_EQ(classify_datagram(make_rtp(7)), "media_ring");
  EXPECT_EQ(classify_datagram(make_rtp(8)), "none");
}

TEST_F(ClassificationTest, CopiesATcpConnectionFromItsFirstSignaling) {
  EXPECT_EQ(classify_segment(""), "none");
  EXPECT_EQ(classify_segment("GET / HTTP/1.1\r\n\r\n"), "none");
  EXPECT_EQ(classify_segment("INV"), "signaling_ring");
  EXPECT_EQ(classify_segment(std::string(1000, 'a') + "=sendrecv\r\n" + make_invite()), "signaling_ring");
  EXPECT_EQ(classify_segment(std::string(100, '\x80')), "signaling_ring");
  std::string reply = make_tcp_frame(42000, 41000, "");
  std::swap_ranges(&reply[26], &reply[30], &reply[30]);
  EXPECT_EQ(classify_frame(reply), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41001, 42000, std::string(100, '\x80'))), "none");
  EXPECT_EQ(classify_frame(make_tcp_frame(41001, 5060, "")), "signaling_ring");
}

TEST_F(ClassificationTest, RecognizesOtherStreamTransports) {
  std::string masked = make_invite();
  for (size_t index = 0; index < masked.size(); ++index) masked[index] ^= "\x91\x92\x93\x94"[index % 4];
  uint16_t port = 41000;
  for (const std::string& payload :
       std::vector<std::string>{"\x81\xfe" + encode_be16(masked.size()) + "\x91\x92\x93\x94" + masked,
                                "HEP3" + std::string(100, 1), "0_8812_1 d7:command5:offere"}) {
    EXPECT_EQ(classify_frame(make_tcp_frame(++port, 8080, payload)), "signaling_ring");
  }
  const std::string sctp_headers = encode_be16(2905) + encode_be16(2906) + std::string(24, 0);
  EXPECT_EQ(classify_frame(make_ipv4_frame(IPPROTO_SCTP, sctp_headers + "\1\1\1\1")), "unmatched_ring");
  EXPECT_EQ(classify_frame(make_ipv4_frame(IPPROTO_SCTP, sctp_headers + make_invite())), "signaling_ring");
}

TEST_F(ClassificationTest, ReportsALossIfAnUnscannedConnectionCarriesSignaling) {
  for (int count = 0; count < 1000; ++count)
    send_frame(make_tcp_frame(41000, 42000, std::string(20000, '\x80')));
  const PolledPackets bulk = poll_source();
  EXPECT_TRUE(bulk.frames.empty() && bulk.losses.empty());
  send_frame(make_tcp_frame(41000, 42000, make_invite()));
  const PolledPackets signaling = poll_source();
  EXPECT_EQ(signaling.frames.size(), 1u);
  EXPECT_THAT(signaling.get_loss_scopes(), testing::ElementsAre(CaptureLoss::Scope::kSignaling));
}

TEST_F(ClassificationTest, CopiesOnlyTheInitialTextOfAnUnknownConnection) {
  const std::string text(1000, 'a');
  for (int count = 0; count < 16; ++count) send_frame(make_tcp_frame(41000, 42000, text));
  EXPECT_EQ(poll_source().frames.size(), 16u);
  EXPECT_EQ(classify_segment(text), "unmatched_ring");
  // The last bytes are not text, which would be copied after an attachment.
  EXPECT_EQ(classify_segment(text + '\xff'), "none");

  const auto classify_http = [&](const std::string& payload) {
    return classify_frame(make_tcp_frame(41001, 8080, payload));
  };
  EXPECT_EQ(classify_http("GET / HTTP/1.1\r\n\r\n"), "none");
  EXPECT_EQ(classify_http(text), "none");
  EXPECT_EQ(classify_http("HTTP/1.1 101 Switching Protocols\r\n\r\n"), "none");
  EXPECT_EQ(classify_http(text), "unmatched_ring");
}

TEST_F(ClassificationTest, CopiesOnlyTheStartOfAnUnknownSctpAssociation) {
  const std::string sctp_headers = encode_be16(2905) + encode_be16(2906) + std::string(24, 0);
  const std::string frame = make_ipv4_frame(IPPROTO_SCTP, sctp_headers + std::string(1000, 1));
  for (int count = 0; count < 100; ++count) classify_frame(frame);
  EXPECT_EQ(classify_frame(frame), "none");
}

TEST_F(ClassificationTest, MplsLabelThatResemblesRtpGoesToTheUnmatchedRing) {
  const std::string inner = make_udp_frame(5060, 5060, make_invite()).substr(14);
  EXPECT_EQ(classify_frame(make_udp_frame(41000, 6635, encode_be32(0x80010140) + inner)), "unmatched_ring");
}

TEST_F(ClassificationTest, StopsCopyingABulkTransferThatQuotedSip) {
  const std::string bulk(10000, '\x80');
  for (int count = 0; count < 300; ++count)
    ASSERT_EQ(classify_segment(bulk + make_invite()), "signaling_ring");
  for (int count = 0; count < 300; ++count) classify_segment(bulk);
  EXPECT_EQ(classify_segment(bulk), "none");
}

TEST_F(ClassificationTest, ExcludedPortHidesNoSipClient) {
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 7400, "\x17" + make_invite())), "none");
  EXPECT_EQ(classify_frame(make_tcp_frame(7400, 41000, "\x17" + make_invite())), "none");
  EXPECT_EQ(classify_frame(make_tcp_frame(7400, 5080, make_invite())), "signaling_ring");
}

TEST_F(ClassificationTest, CopiesIcmpErrorsButNoOtherControlTraffic) {
  EXPECT_EQ(classify_frame(make_ipv4_frame(IPPROTO_ICMP, std::string(36, 3))), "signaling_ring");
  EXPECT_EQ(classify_frame(make_ipv6_frame(IPPROTO_ICMPV6, std::string(56, 1))), "signaling_ring");
  EXPECT_EQ(classify_frame(make_ipv4_frame(IPPROTO_ICMP, std::string(36, 8))), "none");
  EXPECT_EQ(classify_frame(make_ipv6_frame(IPPROTO_ICMPV6, std::string(56, '\x80'))), "none");
  EXPECT_EQ(classify_frame(make_ethernet(ETH_P_ARP, std::string(28, 0))), "none");
}

TEST_F(ClassificationTest, FragmentsFollowTheirFirstFragment) {
  const std::string datagram = make_udp(53, 42000, std::string(64, 0));
  const std::string ipv4_rest = make_ethernet(ETH_P_IP, make_ipv4(IPPROTO_UDP, "remainder", 9, 9));
  EXPECT_EQ(classify_frame(ipv4_rest), "signaling_ring");
  EXPECT_EQ(classify_frame(make_ethernet(ETH_P_IP, make_ipv4(IPPROTO_UDP, datagram, 9, 0x2000))),
            "unmatched_ring");
  EXPECT_EQ(classify_frame(ipv4_rest), "unmatched_ring");
  const std::string ipv6_rest =
      make_ipv6_frame(IPPROTO_FRAGMENT, encode_be32(0x11000048) + encode_be32(9) + "remainder");
  EXPECT_EQ(classify_frame(ipv6_rest), "signaling_ring");
  EXPECT_EQ(
      classify_frame(make_ipv6_frame(IPPROTO_FRAGMENT, encode_be32(0x11000001) + encode_be32(9) + datagram)),
      "unmatched_ring");
  EXPECT_EQ(classify_frame(ipv6_rest), "unmatched_ring");
}

TEST_F(ClassificationTest, KeepsMediaOnAVxlanPort) {
  EXPECT_EQ(classify_frame(make_udp_frame(41000, 8472, std::string(60, 8))), "unmatched_ring");
}

TEST_F(ClassificationTest, ClassifiesTheRecordedKamailioAndRtpengineTraffic) {
  require_filter_entries();
  const std::set<uint16_t> signaling_ports = {2223, 5060, 9060};
  std::map<std::string, size_t> counts;
  for (const auto& entry : std::filesystem::recursive_directory_iterator("tests/data/real-stack")) {
    if (entry.path().extension() != ".pcap") continue;
    const PacketBatch batch = CaptureFile::open_file(entry.path())->read_batch().value();
    for (const Observation& packet : batch.packets) {
      const std::string frame(as_text(packet.frame));
      const uint8_t* ip = &packet.frame[ETH_HLEN];
      const bool starts_datagram = ip[0] == 0x45 && ip[9] == IPPROTO_UDP && (load_be16(ip + 6) & 0x1fff) == 0;
      if (!starts_datagram || frame.find(" OPTIONS\r\n") != std::string::npos) continue;
      const bool is_signaling =
          signaling_ports.contains(load_be16(ip + 20)) || signaling_ports.contains(load_be16(ip + 22));
      const std::string ring_name = classify_frame(frame);
      ASSERT_EQ(ring_name, is_signaling ? "signaling_ring" : "unmatched_ring")
          << entry.path() << testing::PrintToString(frame);
      ++counts[ring_name];
    }
  }
  EXPECT_GT(counts["signaling_ring"], 500u);
}

TEST_F(ClassificationTest, ClassifiesTunnelsByTheirInnerPacket) {
  update_filter({Action::kCapture, make_endpoint(kDestinationIpv4, 42000)});
  for (const auto& [payload, expected_ring] :
       {std::pair{make_rtp(1), "media_ring"}, std::pair{make_invite(), "signaling_ring"}}) {
    const std::string ip = make_ipv4(IPPROTO_UDP, make_udp(41000, 42000, payload));
    const std::string ethernet = make_ethernet(ETH_P_IP, ip);
    const std::vector<std::pair<std::string, std::string>> cases = {
        {"802.1Q", make_ethernet(ETH_P_8021Q, encode_be32(0xb0640800) + ip)},
        {"802.1ad", make_ethernet(ETH_P_8021AD, encode_be32(0x00008100) + encode_be32(0x00650800) + ip)},
        {"PPPoE", make_ethernet(ETH_P_PPP_SES, encode_be32(0x11000001) + encode_be16(ip.size() + 2) +
                                                   encode_be16(0x21) + ip)},
        {"MPLS", make_ethernet(ETH_P_MPLS_UC, encode_be32(0x10040) + encode_be32(0x11140) + ip)},
        {"IP in IP", make_ipv4_frame(IPPROTO_IPIP, ip)},
        {"IPv6 options", make_ipv6_frame(IPPROTO_DSTOPTS, encode_be32(0x04000104) + encode_be32(0) + ip)},
        {"GRE", make_ipv4_frame(IPPROTO_GRE, encode_be32(0x20000800) + encode_be32(1) + ip)},
        {"ERSPAN II", make_ipv4_frame(IPPROTO_GRE, encode_be32(0x100088be) + std::string(12, 0) + ethernet)},
        {"ERSPAN III", make_ipv4_frame(IPPROTO_GRE, encode_be32(0x000022eb) + std::string(20, 1) + ethernet)},
        {"VXLAN", make_udp_frame(1, 4789, encode_be32(0x08000000) + encode_be32(0x100) + ethernet)},
        {"VN-Tag", make_ethernet(0x8926, encode_be32(0x21) + encode_be16(ETH_P_IP) + ip)},
        {"Geneve", make_udp_frame(1, 6081, encode_be32(0x01006558) + encode_be32(0x100) + "opt1" + ethernet)},
        {"Geneve with IP", make_udp_frame(1, 6081, encode_be32(0x0800) + encode_be32(0x100) + ip)},
        {"TZSP",
         make_udp_frame(1, 37008, encode_be32(0x01000001) + encode_be32(0x000a0101) + '\1' + ethernet)},
        {"GTP-U", make_udp_frame(1, 2152,
                                 encode_be16(0x34ff) + encode_be16(ip.size() + 8) + encode_be32(1) +
                                     encode_be32(0x85) + encode_be32(0x01100900) + ip)},
    };
    for (const auto& [name, frame] : cases) EXPECT_EQ(classify_frame(frame), expected_ring) << name;
  }
}

TEST_F(ClassificationTest, SendsUnknownProtocolsToTheUnmatchedRing) {
  const std::string payload(100, 'x');
  for (const std::string& frame :
       {make_ethernet(ETH_P_MACSEC, payload), make_ipv4_frame(IPPROTO_ESP, payload),
        make_ipv6_frame(115, payload),
        make_ethernet(ETH_P_MPLS_UC, encode_be32(0x11140) + encode_be32(0) + payload)}) {
    EXPECT_EQ(classify_frame(frame), "unmatched_ring");
  }
}

TEST_F(ClassificationTest, CopiesAPseudowireWhoseMacAddressStartsWithAnIpVersion) {
  for (const char first_byte : {0x48, 0x6c}) {
    std::string ethernet = make_udp_frame(5060, 5060, make_invite());
    ethernet[0] = first_byte;
    ethernet[6] = ethernet[9] = IPPROTO_IGMP;
    EXPECT_EQ(classify_frame(make_ethernet(ETH_P_MPLS_UC, encode_be32(0x11140) + ethernet)),
              "unmatched_ring");
  }
}

TEST_F(ClassificationTest, CopiesATcpConnectionFromItsFirstMedia) {
  const std::string rtp_frame = encode_be16(172) + make_rtp(1);
  const std::string stun = encode_be32(0x00030000) + encode_be32(0x2112a442) + std::string(12, 't');
  uint16_t port = 41000;
  for (const std::string& payload : std::vector<std::string>{
           rtp_frame, rtp_frame + rtp_frame, stun, encode_be16(20) + stun, encode_be16(0x4000) + rtp_frame,
           "MRCP/2.0 30 SPEAK 1\r\n", "MSRP a786hjs2 SEND\r\n"}) {
    EXPECT_EQ(classify_frame(make_tcp_frame(++port, 42000, std::string(100, '\xff'))), "none");
    EXPECT_EQ(classify_frame(make_tcp_frame(port, 42000, payload)), "media_ring");
    EXPECT_EQ(classify_frame(make_tcp_frame(port, 42000, std::string(100, '\xff'))), "media_ring");
  }
}

TEST_F(ClassificationTest, RecognizesRelayControlOverHttpAndWebSocket) {
  const auto mask_frame = [](std::string text) {
    for (size_t index = 0; index < text.size(); ++index) text[index] ^= "\x91\x92\x93\x94"[index % 4];
    const std::string length =
        text.size() < 126 ? std::string(1, 0x80 | text.size()) : "\xfe" + encode_be16(text.size());
    return "\x81" + length + "\x91\x92\x93\x94" + text;
  };
  uint16_t port = 41000;
  for (const std::string& payload : std::vector<std::string>{
           "5 d13:received-fromlee", "POST /ng-plain HTTP/1.1\r\n",
           "POST /relay HTTP/1.1\r\nContent-Type: application/x-rtpengine-ng\r\n",
           "GET / HTTP/1.1\r\nSec-WebSocket-Protocol: ng.rtpengine.com\r\n",
           mask_frame("5 d7:command6:deletee"), mask_frame("5 d3:sdp200:" + std::string(200, 'v')),
           mask_frame(R"({"command":"offer"})")}) {
    EXPECT_EQ(classify_frame(make_tcp_frame(++port, 8080, payload)), "signaling_ring") << payload;
  }
  const std::string other_frame = make_tcp_frame(++port, 8080, mask_frame(R"({"event":"other"})"));
  EXPECT_EQ(classify_frame(other_frame), "unmatched_ring");
  for (int count = 0; count < 1000; ++count) classify_frame(other_frame);
  EXPECT_EQ(classify_frame(other_frame), "none");
}

TEST_F(ClassificationTest, CopiesTlsOnAListedPort) {
  const std::string record = "\x17\3\3" + encode_be16(400) + std::string(400, '\xff');
  options.sip_tls_ports = {5081, 5091};
  ASSERT_NO_FATAL_FAILURE(reopen_source());
  poll_source();
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5081, record)), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(5091, 41000, record)), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5082, record)), "none");
}

TEST_F(ClassificationTest, SendsUnreadableSignalingToTheUnmatchedRing) {
  const std::string record = "\x17\3\3" + encode_be16(400) + std::string(400, '\xff');
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5061, record)), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5061, record.substr(0, 30))), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5061, "")), "signaling_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 5349, record.substr(0, 80))), "unmatched_ring");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 443, record)), "none");
  EXPECT_EQ(classify_frame(make_tcp_frame(41000, 2944, "\3" + std::string(3, 0) + "!/1 [gateway]")),
            "unmatched_ring");
  EXPECT_EQ(
      classify_frame(make_tcp_frame(41000, 8080, "\xc1\x7e" + encode_be16(200) + std::string(200, '\xff'))),
      "unmatched_ring");
}

}  // namespace
}  // namespace callcap
