#include "protocol/media_keys.h"
#include "protocol/srtp.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

constexpr std::string_view kSdp =
    "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwd\r\n";
constexpr uint32_t kPacketCount = 100;
constexpr uint32_t kBodySize = 170;
constexpr size_t kCiphertextSize = size_t{kPacketCount} * kBodySize;

Fragment make_signaling() {
  const ByteView sdp = as_bytes(kSdp);
  return {.tracks = {{.is_signaling = true, .packets = {{.payload_size = kSdp.size()}}}},
          .payloads = SharedBytes(Bytes(sdp.begin(), sdp.end()))};
}

Fragment make_encrypted_silence() {
  SrtpCipher cipher(find_srtp_keys(kSdp).at(0));
  const Bytes silence(kBodySize - cipher.get_trailer_size(), 0xff);
  Track track{.interface = {"core", kLinkTypeRawIp}, .header = Bytes(40)};
  track.header[0] = 0x45;
  Bytes payloads(kCiphertextSize);
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    const auto number = static_cast<uint8_t>(index);
    const uint32_t offset = index * kBodySize;
    track.packets.push_back(
        {.payload_offset = offset, .payload_size = kBodySize, .rtp_prefix = {0x80, 0, 0, number}});
    cipher.encrypt_body({0x80, 0, 0, number}, index, silence, &payloads[offset]);
  }
  return {.tracks = {track}, .payloads = SharedBytes(payloads)};
}

// Writes `fragment` in the next slice, and returns the size of its block.
size_t store_fragment(StoreCluster& cluster, uint64_t call, Fragment fragment,
                      const FragmentOrigin& origin = {}, const std::string& sender = "relay") {
  fragment.leg = {call, call};
  fragment.slice = cluster.run_until_emission();
  return cluster
      .run_task(cluster.get_client(sender).write_fragment(call, fragment.slice, serialize_fragment(fragment),
                                                          origin))
      .value()
      .size();
}

TEST(SrtpKeyTest, KeysApplyToEveryLaterSliceOfTheirCallAndExpireBeforeItsSeal) {
  StoreCluster cluster(3);
  store_fragment(cluster, 0, make_signaling());
  for (uint64_t other_call = 1; other_call < 10; ++other_call) {
    EXPECT_GT(store_fragment(cluster, other_call, make_encrypted_silence()), kCiphertextSize);
    EXPECT_LT(store_fragment(cluster, 0, make_encrypted_silence()), kCiphertextSize / 4);
  }
  cluster.run_for(35 * kSecond);
  EXPECT_GT(store_fragment(cluster, 0, make_encrypted_silence()), kCiphertextSize);
}

TEST(SrtpKeyTest, KeysFollowTheirCallToAnotherEncoder) {
  StoreCluster cluster(3);
  const Fragment media = make_encrypted_silence();
  uint64_t call = 0;
  for (const std::string media_node : {"store0", "store1"}) {
    for (const std::string& signaling_node : {media_node, std::string("store2")}) {
      const FragmentOrigin origin{
          .is_live = true, .media_nodes = {media_node}, .srtp_keys = find_srtp_keys(kSdp)};
      store_fragment(cluster, ++call, make_signaling(), origin, signaling_node);
      EXPECT_LT(store_fragment(cluster, call, media,
                               {.is_live = true, .rtp_routes = list_rtp_routes(media.tracks)}, media_node),
                kCiphertextSize / 4);
    }
  }
}

}  // namespace
}  // namespace callcap
