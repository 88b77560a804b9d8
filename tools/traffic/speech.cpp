#include "traffic/speech.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <mutex>
#include <numbers>
#include <set>

#include "traffic/files.h"

namespace callcap::traffic {
namespace {

constexpr size_t kNoiseOffsetCount = 1 << 16;
constexpr int kSampleLimit = 8192;
// Each cycle of 4 s has one talkspurt of 0.6 to 3 s.
constexpr uint32_t kCyclePacketCount = 200;
constexpr uint32_t kMinTalkspurtPacketCount = 30;
constexpr uint32_t kMaxTalkspurtPacketCount = 150;

char encode_mu_law(int sample_14_bit) {
  const unsigned magnitude =
      std::min((sample_14_bit < 0 ? ~sample_14_bit : sample_14_bit) + 33, kSampleLimit - 1);
  const int segment = std::bit_width(magnitude) - 6;
  return static_cast<char>((segment << 4 | (magnitude >> (segment + 1) & 15)) ^
                           (sample_14_bit < 0 ? 0x7f : 0xff));
}

char encode_a_law(int sample_14_bit) {
  const unsigned magnitude = (sample_14_bit < 0 ? ~sample_14_bit : sample_14_bit) >> 1;
  const int segment = std::bit_width(magnitude >> 5);
  return static_cast<char>((segment << 4 | (magnitude >> std::max(segment, 1) & 15)) ^
                           (sample_14_bit < 0 ? 0x55 : 0xd5));
}

// Appends the samples of the prompts in `directory`, which are 8 kHz 16-bit mono WAV files.
void load_prompts(const std::filesystem::path& directory, std::vector<int16_t>& samples) {
  constexpr size_t kWavHeaderSize = 44;
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wav" && entry.file_size() > kWavHeaderSize) paths.insert(entry.path());
  }
  if (paths.empty()) {
    throw std::runtime_error(fmt::format("no WAV files in {}: install asterisk-core-sounds-{}-wav",
                                         directory.string(), directory.filename().string().substr(0, 2)));
  }
  for (const std::filesystem::path& path : paths) {
    const std::string content = read_file(path);
    const size_t count = (content.size() - kWavHeaderSize) / sizeof(int16_t);
    samples.resize(samples.size() + count);
    std::memcpy(samples.data() + samples.size() - count, content.data() + kWavHeaderSize,
                count * sizeof(int16_t));
  }
}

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

SpeechSynthesizer::SpeechSynthesizer(const std::string& speech_directory) {
  for (const char* speaker : {"en_US_f_Allison", "es_MX_f_Allison", "fr_CA_f_June"}) {
    load_prompts(std::filesystem::path(speech_directory) / speaker, speech_);
  }
  Random random(0);
  noise_.resize(kNoiseOffsetCount + kSamplesPerPacket);
  for (float& sample : noise_) sample = static_cast<float>(random.draw_normal() * std::numbers::inv_sqrt3);
  for (int sample = -kSampleLimit; sample < kSampleLimit; ++sample) {
    mu_law_codes_.push_back(encode_mu_law(sample));
    a_law_codes_.push_back(encode_a_law(sample));
  }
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
  int table_indexes[kSamplesPerPacket];
  for (int index = 0; index < kSamplesPerPacket; ++index) {
    const float noise = windows[0][index] + windows[1][index] + windows[2][index];
    const float sample = gain * speech[index] + voice.noise_level * noise;
    table_indexes[index] = std::clamp(static_cast<int>(sample / 4 + kSampleLimit), 0, 2 * kSampleLimit - 1);
  }
  const char* table = is_a_law ? a_law_codes_.data() : mu_law_codes_.data();
  for (int index = 0; index < kSamplesPerPacket; ++index) codes[index] = table[table_indexes[index]];
}

}  // namespace callcap::traffic
