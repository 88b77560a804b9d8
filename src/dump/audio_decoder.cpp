#include "dump/audio_decoder.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <opus/opus.h>
#include <spandsp.h>

#include "dump/amr_decoder.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using Samples = std::vector<int16_t>;

int16_t decode_mu_law(uint8_t code) {
  const int bits = ~code & 0xff;
  const int magnitude = ((((bits & 0x0f) << 3) + 132) << (bits >> 4 & 7)) - 132;
  return static_cast<int16_t>(bits & 0x80 ? -magnitude : magnitude);
}

int16_t decode_a_law(uint8_t code) {
  const int bits = code ^ 0x55;
  const int segment = bits >> 4 & 7;
  const int step = ((bits & 0x0f) << 4) + 8;
  const int magnitude = segment == 0 ? step : (step + 256) << (segment - 1);
  return static_cast<int16_t>(bits & 0x80 ? magnitude : -magnitude);
}

class G711Decoder : public AudioDecoder {
 public:
  explicit G711Decoder(int16_t (*decode_code)(uint8_t)) : decode_code_(decode_code) {}

  Samples decode_payload(ByteView payload) override {
    Samples samples(payload.size());
    std::ranges::transform(payload, samples.begin(), decode_code_);
    return samples;
  }

 private:
  int16_t (*decode_code_)(uint8_t);
};

// Decodes the lower band.
class G722Decoder : public AudioDecoder {
 public:
  Samples decode_payload(ByteView payload) override {
    Samples samples(payload.size());
    g722_decode(state_.get(), samples.data(), payload.data(), static_cast<int>(payload.size()));
    return samples;
  }

 private:
  static constexpr int kBitRate = 64000;

  std::unique_ptr<g722_decode_state_t, decltype(&g722_decode_free)> state_{
      g722_decode_init(nullptr, kBitRate, G722_SAMPLE_RATE_8000), g722_decode_free};
};

class OpusAudioDecoder : public AudioDecoder {
 public:
  Samples decode_payload(ByteView payload) override {
    constexpr int kMaxSampleCount = 960;
    if (payload.empty()) return {};
    Samples samples(kMaxSampleCount);
    samples.resize(std::max(0, opus_decode(state_.get(), payload.data(), static_cast<int32_t>(payload.size()),
                                           samples.data(), kMaxSampleCount, /*decode_fec=*/0)));
    return samples;
  }
  int get_ticks_per_sample() const override { return 48000 / kSampleRate; }

 private:
  static constexpr int32_t kSampleRate = 8000;

  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> state_{
      opus_decoder_create(kSampleRate, /*channels=*/1, nullptr), opus_decoder_destroy};
};

// bcg729 is under the GPL, so it is not linked but loaded if the system has it. Comfort noise frames give
// silence.
class G729Decoder : public AudioDecoder {
 public:
  static StatusOr<std::unique_ptr<AudioDecoder>> create_decoder() {
    // The library stays loaded until the process exits.
    if (void* library = dlopen("libbcg729.so.0", RTLD_NOW)) return std::make_unique<G729Decoder>(library);
    return absl::InvalidArgumentError(
        "decoding G.729 needs libbcg729.so.0 on the API node: install libbcg729-0");
  }

  explicit G729Decoder(void* library)
      : library_(library), state_(call_function<void*>("initBcg729DecoderChannel")) {}
  G729Decoder(const G729Decoder&) = delete;
  ~G729Decoder() override { call_function<void>("closeBcg729DecoderChannel", state_); }

  Samples decode_payload(ByteView payload) override {
    constexpr uint8_t kFrameSize = 10, kFlagOff = 0;
    constexpr size_t kFrameSampleCount = 80;
    Samples samples(payload.size() / kFrameSize * kFrameSampleCount);
    for (size_t index = 0; index < payload.size() / kFrameSize; ++index) {
      call_function<void>("bcg729Decoder", state_, &payload[index * kFrameSize], kFrameSize, kFlagOff,
                          kFlagOff, kFlagOff, &samples[index * kFrameSampleCount]);
    }
    return samples;
  }

 private:
  // The arguments must have the types of the function's parameters.
  template <typename Result, typename... Arguments>
  Result call_function(const char* name, Arguments... arguments) const {
    void* function = dlsym(library_, name);
    CALLCAP_CHECK(function != nullptr);
    return reinterpret_cast<Result (*)(Arguments...)>(function)(arguments...);
  }

  void* library_;
  void* state_;
};

}  // namespace

StatusOr<std::unique_ptr<AudioDecoder>> create_audio_decoder(std::string_view codec) {
  const auto has_name = [&](std::string_view name) { return text::equals_ignoring_case(codec, name); };
  if (has_name("PCMU")) return std::make_unique<G711Decoder>(decode_mu_law);
  if (has_name("PCMA")) return std::make_unique<G711Decoder>(decode_a_law);
  if (has_name("G722")) return std::make_unique<G722Decoder>();
  if (has_name("G729")) return G729Decoder::create_decoder();
  if (has_name("AMR") || has_name("AMR-WB")) return create_amr_decoder(has_name("AMR-WB"));
  if (has_name("opus")) return std::make_unique<OpusAudioDecoder>();
  return absl::InvalidArgumentError(fmt::format("there is no decoder for {}", codec));
}

}  // namespace callcap
