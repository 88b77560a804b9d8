#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using testing::ElementsAre;
using testing::EndsWith;

class SegmentationTest : public KernelSourceFixture {
 protected:
  // The values of virtio_net_hdr.gso_type.
  enum class Offload : uint8_t { kFragmentation = 3, kSegmentation = 5 };

  // Returns false if the kernel does not accept `offload` from a packet socket.
  bool send_with_offload(const std::string& frame, Offload offload, uint16_t segment_size) const {
    const struct {
      uint8_t needs_checksum = 1;
      Offload offload;
      uint16_t header_size = 42;
      uint16_t segment_size;
      uint16_t checksum_start = 34;
      uint16_t checksum_offset = 6;
    } header{.offload = offload, .segment_size = segment_size};
    // The hook sees an egress frame before the kernel divides it.
    const FileDescriptor socket = open_packet_socket("receiver", htons(ETH_P_IP));
    const int is_enabled = 1;
    setsockopt(socket.get(), SOL_PACKET, PACKET_VNET_HDR, &is_enabled, sizeof(is_enabled));
    const std::string message = std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + frame;
    return send(socket.get(), message.data(), message.size(), 0) == std::ssize(message);
  }
};

TEST_F(SegmentationTest, DatagramThatAwaitsFragmentationStaysWhole) {
  for (const std::string& start : {make_invite(), std::string("12_3 d7:command5:offer3:sdp2000:")}) {
    const std::string frame = make_udp_frame(5060, 5060, start + std::string(2000, 'x'));
    // The rest after the second size is shorter than any start line.
    for (const size_t fragment_size : {size_t{1480}, (start.size() + 1999) / 8 * 8}) {
      ASSERT_TRUE(send_with_offload(frame, Offload::kFragmentation, fragment_size));
      EXPECT_THAT(poll_source().frames, ElementsAre(frame));
    }
  }
}

TEST_F(SegmentationTest, AggregateThatStartsWithOptionsIsCopied) {
  std::string keep_alive = make_sip("OPTIONS sip:b@example.com SIP/2.0", "OPTIONS");
  keep_alive.resize(800, 'x');
  const std::string bye = make_sip("BYE sip:b@example.com SIP/2.0", "BYE");
  if (!send_with_offload(make_udp_frame(5060, 5060, keep_alive + bye), Offload::kSegmentation, 800))
    GTEST_SKIP() << "UDP segmentation on a packet socket needs Linux 6.2";
  EXPECT_THAT(poll_source().frames, ElementsAre(EndsWith(keep_alive), EndsWith(bye)));
}

TEST_F(SegmentationTest, WebSocketPayloadAfterASeparateHeaderIsCopied) {
  const std::vector<std::string> sent = {make_tcp_frame(41000, 8080, "\x81\xfe\x01\x2c\x9a\x31\xc7\x58"),
                                         make_tcp_frame(41000, 8080, std::string(300, '\xd3'))};
  for (const std::string& frame : sent) send_frame(frame);
  EXPECT_EQ(poll_source().frames, sent);
}

TEST_F(SegmentationTest, WebSocketPayloadAfterAPartOfItsHeaderIsCopied) {
  for (uint16_t size = 1; size < 12; ++size) {
    const std::string frame = "\x81\xfe\x01\x2c\x9a\x31\xc7\x58" + std::string(300, '\xd3');
    const std::vector<std::string> sent = {make_tcp_frame(41000 + size, 8080, frame.substr(0, size)),
                                           make_tcp_frame(41000 + size, 8080, frame.substr(size))};
    for (const std::string& segment : sent) send_frame(segment);
    EXPECT_EQ(poll_source().frames, sent) << size;
  }
}

TEST_F(SegmentationTest, FirstMessageIsCopiedWithAnyCutAndOrder) {
  const std::string invite = make_invite();
  std::string masked = invite;
  for (size_t index = 0; index < masked.size(); ++index) masked[index] ^= "\x9a\x31\xc7\x58"[index % 4];
  const std::string websocket_frame = "\x81\xfe" + encode_be16(masked.size()) + "\x9a\x31\xc7\x58" + masked;
  uint16_t port = 41000;
  for (const std::string& message : {invite, websocket_frame}) {
    std::vector<std::string> sent;
    for (size_t size = 1; size < message.size(); ++size) {
      const std::array parts = {message.substr(0, size), message.substr(size)};
      for (const size_t first_index : {0, 1}) {
        ++port;
        for (const size_t index : {first_index, 1 - first_index})
          send_frame(sent.emplace_back(make_tcp_frame(port, 5080, parts[index])));
      }
    }
    EXPECT_EQ(poll_source().frames.size(), sent.size());
  }
}

TEST_F(SegmentationTest, WebSocketMessageAfterAPongIsCopied) {
  std::string payload = make_invite();
  payload.resize(300, 'x');
  for (char& byte : payload) byte ^= 0x55;
  const std::string frame = make_tcp_frame(41000, 8080, "\x8a\x82UUUUhi\x81\xfe\x01\x2cUUUU" + payload);
  send_frame(frame);
  EXPECT_THAT(poll_source().frames, ElementsAre(frame));
}

TEST_F(SegmentationTest, RtpAggregateThatResemblesNgIsSplit) {
  std::string first = make_rtp(1), second = make_rtp(2);
  first.resize(12);
  first += " {";
  first.resize(32, 'x');
  second.resize(32, 'x');
  if (!send_with_offload(make_udp_frame(41000, 42000, first + second), Offload::kSegmentation, 32))
    GTEST_SKIP() << "UDP segmentation on a packet socket needs Linux 6.2";
  EXPECT_THAT(poll_source().frames, ElementsAre(EndsWith(first), EndsWith(second)));
}

TEST_F(SegmentationTest, MessageAfterTheEndOfALargeBodyIsCopied) {
  const std::string frame = make_tcp_frame(41000, 5080, std::string(20000, 'x') + make_invite());
  send_frame(frame);
  EXPECT_TRUE(poll_source().frames == std::vector{frame});
}

TEST_F(SegmentationTest, LossStartsAtTheSkippedSegment) {
  send_frame(make_tcp_frame(41000, 5080, std::string(20000, '\x80')));
  const Timestamp after_skip = get_separating_time();
  poll_source();
  send_frame(make_tcp_frame(41000, 5080, make_invite()));
  EXPECT_TRUE(poll_source().has_loss_covering(CaptureLoss::Scope::kSignaling, after_skip));
}

}  // namespace
}  // namespace callcap
