#include "traffic/speech.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <numbers>

#include "traffic/files.h"
#include "traffic/g711.h"

namespace callcap::traffic {
namespace {

constexpr size_t kNoiseOffsetCount = 1 << 16;
// Each cycle of 4 s has one talkspurt of 0.6 to 3 s.
constexpr uint32_t kCyclePacketCount = 200;
constexpr uint32_t kMinTalkspurtPacketCount = 30;
constexpr uint32_t kMaxTalkspurtPacketCount = 150;

bool is_talking(const Voice& voice, uint32_t packet_index) {
  const uint32_t position = packet_index + voice.seed % kCyclePacketCount;
  Random cycle(mix_seed(~voice.seed, position / kCyclePacketCount));
  return position % kCyclePacketCount <
         cycle.draw_integer(kMinTalkspurtPacketCount, kMaxTalkspurtPacketCount + 1);
}

}  // namespace

Voice draw_voice(Random& random) {
  return {random.draw_bits(), static_cast<float>(random.draw_log_uniform(0.4, 1.2)),
          static_cast<float>(random.draw_log_uniform(10, 60))};
}

SpeechSynthesizer::SpeechSynthesizer(const std::string& speech_directory, VoiceSet voices)
    : speech_directory_(speech_directory), voices_(voices) {
  for (const char* speaker : list_speakers(voices)) {
    append_prompts(std::filesystem::path(speech_directory) / speaker, speech_);
  }
  Random random(0);
  noise_.resize(kNoiseOffsetCount + kSamplesPerPacket);
  for (float& sample : noise_) sample = static_cast<float>(random.draw_normal() * std::numbers::inv_sqrt3);
}

const SpeechSynthesizer& SpeechSynthesizer::get_shared(const std::string& speech_directory) {
  static std::mutex mutex;
  static std::map<std::string, SpeechSynthesizer> instances;
  const std::lock_guard lock(mutex);
  return instances.try_emplace(speech_directory, speech_directory).first->second;
}

void SpeechSynthesizer::synthesize_packet(const Voice& voice, uint32_t packet_index, bool is_a_law,
                                          char* codes) const {
  const uint64_t position = (voice.seed >> 16) + uint64_t{packet_index} * kSamplesPerPacket;
  const int16_t* speech = &speech_[position % (speech_.size() - kSamplesPerPacket)];
  const float gain = is_talking(voice, packet_index) ? voice.gain : 0;
  // The sum of three windows at random offsets gives 2^45 different noise packets from a small table.
  const uint64_t offsets = mix_seed(voice.seed, packet_index);
  const float* windows[] = {&noise_[offsets % kNoiseOffsetCount],
                            &noise_[(offsets >> 16) % kNoiseOffsetCount],
                            &noise_[(offsets >> 32) % kNoiseOffsetCount]};
  float samples[kSamplesPerPacket];
  for (int index = 0; index < kSamplesPerPacket; ++index) {
    const float noise = windows[0][index] + windows[1][index] + windows[2][index];
    samples[index] = gain * speech[index] + voice.noise_level * noise;
  }
  encode_g711(samples, is_a_law, codes);
}

void SpeechSynthesizer::write_g711(const Voice& voice, uint64_t first_sample, bool is_a_law,
                                   std::span<char> codes) const {
  if (voice.playback) return get_carrier_audio().write_g711(*voice.playback, first_sample, is_a_law, codes);
  for (size_t count = 0; !codes.empty(); codes = codes.subspan(count), first_sample += count) {
    char packet[kSamplesPerPacket];
    synthesize_packet(voice, first_sample / kSamplesPerPacket, is_a_law, packet);
    count = std::min(codes.size(), kSamplesPerPacket - first_sample % kSamplesPerPacket);
    std::copy_n(packet + first_sample % kSamplesPerPacket, count, codes.data());
  }
}

const CarrierAudio& SpeechSynthesizer::get_carrier_audio() const {
  std::call_once(carrier_audio_flag_, [&] { carrier_audio_.emplace(speech_directory_, voices_); });
  return *carrier_audio_;
}

}  // namespace callcap::traffic
