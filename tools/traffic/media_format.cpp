#include "traffic/media_format.h"

namespace callcap::traffic {

MediaFormat get_media_format(const CallOutline& call, bool is_from_caller, bool is_forwarded) {
  using enum Feature;
  const bool is_gateway_side = is_from_caller == is_forwarded;
  const auto applies_here = [&](Feature feature) { return is_gateway_side && call.has_feature(feature); };
  const bool has_random_law =
      call.features.contains_any(kRewritingFeatures) || call.has_feature(kSrtpForwarded);
  const bool has_a_law_caller = call.has_feature(kPcma) || (has_random_law && call.seed % 2 == 1);
  MediaFormat format;
  if (has_a_law_caller !=
      (applies_here(kTranscoding) || applies_here(kLawConversion) || applies_here(kAsteriskTranscoding)))
    format.codec = AudioCodec::kPcma;
  if (call.has_feature(kG729)) format.codec = AudioCodec::kG729;
  if (call.has_feature(kAmr)) format.codec = AudioCodec::kAmr;
  if (applies_here(kPtime10)) format.samples_per_packet = kSamplesPerPacket / 2;
  if (applies_here(kPtime30)) format.samples_per_packet = kSamplesPerPacket * 3 / 2;
  if (call.features.contains_any({kSrtpForwarded, kSrtpReencrypted, kSrtpToRtp}) &&
      !applies_here(kSrtpToRtp)) {
    const int key_index = is_from_caller + 2 * (is_forwarded && call.has_feature(kSrtpReencrypted));
    format.srtp_key = Random(mix_seed(call.seed, ~key_index)).draw_bytes(SrtpSender::kKeyAndSaltSize);
  }
  return format;
}

}  // namespace callcap::traffic
