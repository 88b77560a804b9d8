#include "dump/amr_decoder.h"

#include <opencore-amrnb/interf_dec.h>
#include <opencore-amrwb/dec_if.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "protocol/amr.h"

namespace callcap {
namespace {

using Samples = std::vector<int16_t>;

// Halves the sample rate of 16 kHz after a low-pass filter, which delays the audio by 2 ms.
class Decimator {
 public:
  Samples decimate_samples(const Samples& input) {
    static const std::array<float, kTapCount> taps = compute_taps();
    history_.insert(history_.end(), input.begin(), input.end());
    Samples output(input.size() / 2);
    for (size_t index = 0; index < output.size(); ++index) {
      const float sum = std::transform_reduce(taps.begin(), taps.end(), &history_[2 * index], 0.0F);
      output[index] = static_cast<int16_t>(std::clamp<float>(sum, INT16_MIN, INT16_MAX));
    }
    history_.erase(history_.begin(), history_.end() - kTapCount);
    return output;
  }

 private:
  static constexpr size_t kTapCount = 64;

  // A sinc function with a Hamming window, which passes up to 3.2 kHz and stops from 4 kHz.
  static std::array<float, kTapCount> compute_taps() {
    constexpr double kCutoff = 3600.0 / 16000, kTwoPi = 2 * std::numbers::pi;
    std::array<float, kTapCount> taps{};
    for (size_t index = 0; index < kTapCount; ++index) {
      const double offset = static_cast<double>(index) - (kTapCount - 1) / 2.0;
      taps[index] = static_cast<float>(std::sin(kTwoPi * kCutoff * offset) / (std::numbers::pi * offset) *
                                       (0.54 + 0.46 * std::cos(kTwoPi * offset / (kTapCount - 1))));
    }
    return taps;
  }

  std::vector<float> history_ = std::vector<float>(kTapCount);
};

class AmrDecoder final : public AudioDecoder {
 public:
  explicit AmrDecoder(bool is_wideband)
      : is_wideband_(is_wideband),
        state_(is_wideband ? D_IF_init() : Decoder_Interface_init(),
               is_wideband ? D_IF_exit : Decoder_Interface_exit) {}

  Samples decode_payload(ByteView payload) override {
    // The decoders read whole words, also beyond a frame's bits.
    constexpr size_t kPaddedFrameSize = 64;
    const size_t frame_sample_count = is_wideband_ ? 320 : 160;
    Samples samples;
    for (Bytes& frame : parse_frames(payload)) {
      frame.resize(kPaddedFrameSize);
      samples.resize(samples.size() + frame_sample_count);
      const auto decode_frame = is_wideband_ ? D_IF_decode : Decoder_Interface_Decode;
      const bool is_damaged = (frame[0] & 4) == 0;
      decode_frame(state_.get(), frame.data(), &samples[samples.size() - frame_sample_count], is_damaged);
    }
    return is_wideband_ ? decimator_.decimate_samples(samples) : samples;
  }
  int get_ticks_per_sample() const override { return is_wideband_ ? 2 : 1; }

 private:
  // An octet-aligned frame of the lowest rate is also valid as a damaged bandwidth-efficient one, so that
  // format is tried first. A new SDP can change the format.
  std::vector<Bytes> parse_frames(ByteView payload) const {
    for (const AmrFormat format :
         {AmrFormat::kOctetAligned, AmrFormat::kBandwidthEfficient, AmrFormat::kOctetAlignedWithCrc}) {
      if (std::vector<Bytes> frames = parse_amr_payload(payload, format, is_wideband_); !frames.empty())
        return frames;
    }
    return {};
  }

  const bool is_wideband_;
  std::unique_ptr<void, void (*)(void*)> state_;
  Decimator decimator_;
};

}  // namespace

std::unique_ptr<AudioDecoder> create_amr_decoder(bool is_wideband) {
  return std::make_unique<AmrDecoder>(is_wideband);
}

}  // namespace callcap
