#pragma once

#include <string>

#include "traffic/audio_signals.h"

// Real codecs, from their libraries. Each input is a whole number of 20 ms frames.
namespace callcap::traffic {

struct CodedAudio {
  std::string frames;
  Pcm decoded;
};

// The frames have the storage format of RFC 4867, at 12.2 or 5.9 kbit/s.
CodedAudio transcode_amr(Pcm pcm, bool is_full_rate, bool has_dtx);
CodedAudio transcode_g729(Pcm pcm, bool has_vad);
Pcm transcode_gsm(Pcm pcm);
Pcm transcode_opus(Pcm pcm);
CodedAudio transcode_g722(const Pcm& pcm);

// Returns kClipSize samples of V.17 at 14,400 bit/s.
Signal modulate_fax(Random random);

}  // namespace callcap::traffic
