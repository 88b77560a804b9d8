#pragma once

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

// Decodes the consecutive RTP payloads of one stream to 8 kHz.
class AudioDecoder {
 public:
  virtual ~AudioDecoder() = default;

  // Returns no samples for a malformed payload.
  virtual std::vector<int16_t> decode_payload(ByteView payload) = 0;
  virtual int get_ticks_per_sample() const { return 1; }
};

// `codec` is a name from SDP. G.729 needs a library of the machine, whose package the error names.
StatusOr<std::unique_ptr<AudioDecoder>> create_audio_decoder(std::string_view codec);

}  // namespace callcap
