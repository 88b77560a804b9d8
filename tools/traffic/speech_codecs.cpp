#include "traffic/speech_codecs.h"

#include <gsm/gsm.h>
#include <opencore-amrnb/interf_dec.h>
#include <opencore-amrnb/interf_enc.h>
#include <opus/opus.h>

#include <cmath>
#include <numbers>
#include <stdexcept>

extern "C" {
#include <bcg729/decoder.h>
#include <bcg729/encoder.h>
}
#include <spandsp.h>

namespace callcap::traffic {
namespace {

constexpr int kFrameSize = kSampleRate / 50;

// A windowed-sinc low-pass filter at 3.7 kHz for a 16 kHz signal.
Signal filter_half_band(const Signal& input) {
  constexpr int kHalfLength = 32;
  constexpr double kCutoff = 0.4625;
  Signal output(input.size());
  for (int delay = 0; delay <= 2 * kHalfLength; ++delay) {
    const double angle = std::numbers::pi * (delay - kHalfLength);
    const float weight = (angle == 0 ? kCutoff : std::sin(kCutoff * angle) / angle) *
                         (0.54 + 0.46 * std::cos(angle / kHalfLength));
    for (size_t index = delay; index < input.size(); ++index) output[index] += weight * input[index - delay];
  }
  return output;
}

}  // namespace

CodedAudio transcode_amr(Pcm pcm, bool is_full_rate, bool has_dtx) {
  void* encoder = Encoder_Interface_init(has_dtx);
  void* decoder = Decoder_Interface_init();
  std::string frames;
  for (size_t offset = 0; offset < pcm.size(); offset += kFrameSize) {
    uint8_t frame[64] = {};
    frames.append(frame, frame + Encoder_Interface_Encode(encoder, is_full_rate ? MR122 : MR59, &pcm[offset],
                                                          frame, 0));
    Decoder_Interface_Decode(decoder, frame, &pcm[offset], 0);
  }
  Encoder_Interface_exit(encoder);
  Decoder_Interface_exit(decoder);
  return {std::move(frames), std::move(pcm)};
}

CodedAudio transcode_g729(Pcm pcm, bool has_vad) {
  auto* encoder = initBcg729EncoderChannel(has_vad);
  auto* decoder = initBcg729DecoderChannel();
  std::string frames;
  for (size_t offset = 0; offset < pcm.size(); offset += kFrameSize / 2) {
    uint8_t frame[10] = {};
    uint8_t size = 0;
    bcg729Encoder(encoder, &pcm[offset], frame, &size);
    frames.append(frame, frame + size);
    bcg729Decoder(decoder, size == 0 ? nullptr : frame, size, 0, size < sizeof(frame), 0, &pcm[offset]);
  }
  closeBcg729EncoderChannel(encoder);
  closeBcg729DecoderChannel(decoder);
  return {std::move(frames), std::move(pcm)};
}

Pcm transcode_gsm(Pcm pcm) {
  gsm encoder = gsm_create();
  gsm decoder = gsm_create();
  for (size_t offset = 0; offset < pcm.size(); offset += kFrameSize) {
    gsm_frame frame;
    gsm_encode(encoder, &pcm[offset], frame);
    gsm_decode(decoder, frame, &pcm[offset]);
  }
  gsm_destroy(encoder);
  gsm_destroy(decoder);
  return pcm;
}

Pcm transcode_opus(Pcm pcm) {
  OpusEncoder* encoder = opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_VOIP, nullptr);
  OpusDecoder* decoder = opus_decoder_create(kSampleRate, 1, nullptr);
  opus_encoder_ctl(encoder, OPUS_SET_BITRATE(16000));
  size_t decoded_count = 0;
  for (size_t offset = 0; offset < pcm.size(); offset += kFrameSize) {
    uint8_t frame[400];
    const int size = opus_encode(encoder, &pcm[offset], kFrameSize, frame, sizeof(frame));
    decoded_count += opus_decode(decoder, frame, size, &pcm[offset], kFrameSize, 0);
  }
  opus_encoder_destroy(encoder);
  opus_decoder_destroy(decoder);
  if (decoded_count != pcm.size()) throw std::runtime_error("opus_decode failed");
  return pcm;
}

CodedAudio transcode_g722(const Pcm& pcm) {
  constexpr int kBitRate = 64000;
  Signal wideband(2 * pcm.size());
  for (size_t index = 0; index < pcm.size(); ++index) wideband[2 * index] = 2 * pcm[index];
  Pcm samples = convert_to_pcm(filter_half_band(wideband));
  std::vector<uint8_t> codes(pcm.size());
  auto* encoder = g722_encode_init(nullptr, kBitRate, 0);
  auto* decoder = g722_decode_init(nullptr, kBitRate, 0);
  g722_decode(decoder, samples.data(), codes.data(),
              g722_encode(encoder, codes.data(), samples.data(), samples.size()));
  g722_encode_free(encoder);
  g722_decode_free(decoder);
  wideband = filter_half_band({samples.begin(), samples.end()});
  Signal signal(pcm.size());
  for (size_t index = 0; index < pcm.size(); ++index) signal[index] = wideband[2 * index];
  return {{codes.begin(), codes.end()}, convert_to_pcm(signal)};
}

Signal modulate_fax(Random random) {
  Pcm pcm(kClipSize);
  const auto draw_bit = [](void* source) -> int { return static_cast<Random*>(source)->draw_boolean(0.5); };
  auto* modem = v17_tx_init(nullptr, 14400, 0, draw_bit, &random);
  v17_tx_power(modem, random.draw_integer(-20, -11));
  v17_tx(modem, pcm.data(), pcm.size());
  v17_tx_free(modem);
  return {pcm.begin(), pcm.end()};
}

}  // namespace callcap::traffic
