#pragma once

#include <map>

#include "dump/packet_view.h"
#include "protocol/srtp.h"

namespace callcap {

// Decrypts SRTP without an authentication tag. Any key would give some bytes, so only the SDP can select one:
// the key of the sender's port, if the receiver's SDP has such a key too.
class UnauthenticatedSrtp {
 public:
  // Takes the call's signaling messages in order of time.
  void add_message(std::string_view message);
  // Returns the header and the plaintext of the RTP packet `view`.
  std::optional<Bytes> decrypt_packet(const PacketView& view);

 private:
  struct Sender {
    SrtpCipher cipher;
    std::map<uint32_t, uint32_t> last_indexes;  // By SSRC.
  };

  std::map<Endpoint, Sender> senders_;  // By the address of their latest SDP.
};

}  // namespace callcap
