#pragma once

#include <map>

#include "dump/packet_view.h"
#include "proto/manifest.pb.h"
#include "protocol/srtp.h"

namespace callcap {

// Decrypts SRTP without an authentication tag. Any key would give some bytes, so only the SDP can select one:
// a key of the sender's port, on the one "a=crypto" line whose number the receiver's SDP has for such a key
// too.
class UnauthenticatedSrtp {
 public:
  explicit UnauthenticatedSrtp(const pb::Manifest& manifest);

  // Takes the call's signaling messages in order of time.
  void add_message(std::string_view message);
  // Returns the header and the plaintext of the RTP packet `view`.
  std::optional<Bytes> decrypt_packet(const PacketView& view);

 private:
  using KeysByLine = std::map<std::string, std::vector<SdesKey>>;

  struct Party {
    KeysByLine keys;
    std::map<std::string, std::vector<SrtpCipher>> ciphers;  // Of the lines that were selected.
    std::map<uint32_t, uint32_t> last_indexes;               // By SSRC.
  };

  Party* find_party(const Endpoint& address);

  std::map<Endpoint, Endpoint> sdp_addresses_;  // By the address that a NAT gives them.
  std::map<Endpoint, Party> parties_;           // By the address of their latest SDP.
};

}  // namespace callcap
