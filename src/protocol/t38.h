#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

// The UDPTL and IFP packets of ITU-T T.38, and the T.30 control frames in them.
namespace callcap {

struct UdptlPacket {
  uint16_t sequence_number = 0;
  // The primary IFP packet, and then any repetitions of its predecessors, the latest first.
  std::vector<ByteView> ifp_packets;
};

// Returns nothing unless the lengths in `payload` fit it.
std::optional<UdptlPacket> parse_udptl_packet(ByteView payload);

// The facsimile control field of a T.30 frame without its X bit, in the bit order of T.30, section 5.3.6.
enum class FaxSignal : uint8_t {
  kDis = 0x01,  // Also DTC.
  kCfr = 0x21,
  kFtt = 0x22,
  kMcf = 0x31,
  kRtn = 0x32,
  kRtp = 0x33,
  kPin = 0x34,
  kPip = 0x35,
  kErr = 0x38,
  kDcs = 0x41,
  kDcn = 0x5f,
  // These three also stand for their forms with PRI-, and for a PPS or EOR that carries them.
  kEom = 0x71,
  kMps = 0x72,
  kEop = 0x74,
  kPartialPage = 0x7d,  // PPS-NULL or EOR-NULL.
  kImageData = 0xff,    // Not a frame: the start of data at a higher rate than that of V.21.
};

// Takes the IFP packets of one direction in order, in the encoding of any T.38 version.
class T30Decoder {
 public:
  // Returns the signals that `ifp_packet` completes. Frames that are not final, such as CSI, give none.
  std::vector<FaxSignal> add_packet(ByteView ifp_packet);
  void discard_frame() { frame_start_.clear(); }

  void serialize(auto& archive) { archive(frame_start_, is_in_image_data_); }

 private:
  std::optional<FaxSignal> parse_frame() const;

  Bytes frame_start_;  // The address, the control field and up to two bytes after them.
  bool is_in_image_data_ = false;
};

}  // namespace callcap
