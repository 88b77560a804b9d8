#include "traffic/carrier_audio.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <filesystem>
#include <future>

#include "traffic/files.h"
#include "traffic/g711.h"
#include "traffic/speech_codecs.h"

namespace callcap::traffic {
namespace {

// From kExactRingback on, the caller only listens, and sends kLineNoise.
enum Content : uint8_t {
  kFromAmr,
  kFromG722,
  kFromG729,
  kFromOpus,
  kFromGsm,
  kLandline,
  kDigitalSilence,
  kIdleToggle,
  kLawConverted,
  kGainPad,
  kExactRingback,
  kDriftingRingback,
  kAnnouncement,
  kMusic,
  kDtmf,
  kFax,
  kLineNoise,
};

// By Content. Each clip before those of kLineNoise is 0.5% of the calls.
constexpr std::array<size_t, kLineNoise + 1> kClipCounts = {70, 16, 16, 10, 4, 34, 8, 4, 6,
                                                            8,  6,  4,  6,  5, 1,  2, 16};
constexpr size_t kG729ClipCount = 32;
constexpr size_t kAmrClipCount = 32;

const std::vector<Content> kClipContents = [] {
  std::vector<Content> contents;
  for (size_t index = 0; index < kClipCounts.size(); ++index)
    contents.insert(contents.end(), kClipCounts[index], static_cast<Content>(index));
  return contents;
}();

size_t get_first_clip(Content content) {
  return std::ranges::lower_bound(kClipContents, content) - kClipContents.begin();
}

CarrierAudio::Playback draw_clip(Content content, Random& random) {
  return {get_first_clip(content) + random.draw_bits() % kClipCounts[content], random.draw_bits() >> 32,
          static_cast<float>(random.draw_log_uniform(0.9, 1 / 0.9))};
}

// Returns the playback that follows `first` after `clip_count` clips.
CarrierAudio::Playback advance_playback(const CarrierAudio::Playback& first, uint64_t clip_count) {
  if (clip_count == 0) return first;
  const Content content = kClipContents[first.clip_index];
  const size_t first_clip = get_first_clip(content);
  Random random(mix_seed(first.offset, clip_count));
  CarrierAudio::Playback playback = draw_clip(content, random);
  playback.clip_index = first_clip + (first.clip_index - first_clip + clip_count) % kClipCounts[content];
  return playback;
}

struct Recordings {
  std::vector<Pcm> voices;
  std::vector<Pcm> music;
};

Recordings load_recordings(const std::filesystem::path& speech_directory, VoiceSet voices) {
  const bool is_fitting = voices == VoiceSet::kFitting;
  Recordings recordings;
  for (const char* name : list_speakers(voices))
    append_prompts(speech_directory / name, recordings.voices.emplace_back());
  for (const char* name : is_fitting
                              ? std::array{"macroform-cold_day.wav", "macroform-robot_dity.wav"}
                              : std::array{"manolo_camp-morning_coffee.wav", "reno_project-system.wav"})
    append_wav_file(speech_directory / "../moh" / name, recordings.music.emplace_back());
  return recordings;
}

Signal make_signal(int index, const Recordings& recordings) {
  LineSynthesizer line(index);
  const Pcm& voice = recordings.voices[index % recordings.voices.size()];
  switch (index < std::ssize(kClipContents) ? kClipContents[index] : kFromAmr) {
    case kLandline:
    case kLawConverted:
    case kGainPad:
      return line.make_landline(voice);
    case kDigitalSilence:
      return line.make_gated_landline(voice, 0);
    case kIdleToggle:
      return line.make_gated_landline(voice, line.draw_uniform(0.5, 3));
    case kExactRingback:
      return line.make_ringback(index % 2, 0);
    case kDriftingRingback:
      return line.make_ringback(index % 2, line.draw_uniform(0.01, 1));
    case kAnnouncement:
      return line.make_announcements(voice);
    case kMusic:
      return line.make_excerpt(recordings.music[index % 2]);
    case kDtmf:
      return line.make_dtmf();
    case kFax:
      return line.transmit_signal(modulate_fax(Random(index)));
    case kLineNoise:
      return line.make_line_noise();
    default:
      return line.make_handset(voice);
  }
}

Pcm apply_codec(size_t index, Pcm pcm) {
  switch (kClipContents[index]) {
    case kFromAmr:
      return transcode_amr(std::move(pcm), /*is_full_rate=*/index / 3 % 3 != 0, /*has_dtx=*/true).decoded;
    case kFromG722:
      return transcode_g722(pcm).decoded;
    case kFromG729:
      return transcode_g729(std::move(pcm), /*has_vad=*/index % 2).decoded;
    case kFromOpus:
      return transcode_opus(std::move(pcm));
    case kFromGsm:
      return transcode_gsm(std::move(pcm));
    default:
      return pcm;
  }
}

std::string_view select_frame(std::span<const std::string> clips, size_t frame_size, uint64_t offset,
                              uint32_t packet_index) {
  const std::string_view clip =
      clips[(mix_seed(offset, 0) + packet_index * frame_size / clips[0].size()) % clips.size()];
  return clip.substr((offset + packet_index) * frame_size % clip.size(), frame_size);
}

}  // namespace

std::vector<const char*> list_speakers(VoiceSet voices) {
  if (voices == VoiceSet::kFitting) return {"it_IT_m_Carlo", "ru_RU_f_IvrvoiceRU", "it_IT_f_Menardi"};
  return {"en_US_f_Allison", "es_MX_f_Allison", "fr_CA_f_June"};
}

CarrierAudio::CarrierAudio(const std::string& speech_directory, VoiceSet voices)
    : clips_(kClipContents.size()), g729_clips_(kG729ClipCount), amr_clips_(kAmrClipCount) {
  const Recordings recordings = load_recordings(speech_directory, voices);
  std::atomic<size_t> next_index = 0;
  const auto make_clips = [&] {
    for (size_t index; (index = next_index++) < clips_.size() + kG729ClipCount + kAmrClipCount;) {
      Pcm pcm = convert_to_pcm(make_signal(index, recordings));
      if (index < clips_.size()) {
        clips_[index] = apply_codec(index, std::move(pcm));
      } else if (index -= clips_.size(); index < kG729ClipCount) {
        g729_clips_[index] = transcode_g729(std::move(pcm), /*has_vad=*/false).frames;
      } else {
        amr_clips_[index - kG729ClipCount] =
            transcode_amr(std::move(pcm), /*is_full_rate=*/true, /*has_dtx=*/false).frames;
      }
    }
  };
  std::vector<std::future<void>> workers(std::max(std::thread::hardware_concurrency(), 1u));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, make_clips);
  for (std::future<void>& worker : workers) worker.get();
}

CarrierAudio::Playback CarrierAudio::draw_playback(uint64_t call_seed, bool is_caller, Random& random) {
  Content content = kClipContents[mix_seed(call_seed, kClipSize) % get_first_clip(kLineNoise)];
  if (is_caller && content >= kExactRingback) content = kLineNoise;
  return draw_clip(content, random);
}

CarrierAudio::Playback CarrierAudio::draw_early_media(bool is_announcement, bool is_caller, Random& random) {
  const Content ringback = random.draw_boolean(0.5) ? kExactRingback : kDriftingRingback;
  return draw_clip(is_caller ? kLineNoise : is_announcement ? kAnnouncement : ringback, random);
}

void CarrierAudio::write_g711(const Playback& first_playback, uint64_t first_sample, bool is_a_law,
                              std::span<char> codes) const {
  const Playback playback = advance_playback(first_playback, first_sample / kClipSize);
  thread_local Signal samples;
  samples.resize(codes.size());
  const Pcm& clip = clips_[playback.clip_index];
  size_t position = (playback.offset + first_sample) % kClipSize;
  for (float& sample : samples) {
    sample = playback.gain * clip[position];
    if (++position == kClipSize) position = 0;
  }
  if (const Content content = kClipContents[playback.clip_index];
      content == kLawConverted || content == kGainPad) {
    const bool was_a_law = is_a_law != (content == kLawConverted);
    const float gain_db = content == kGainPad ? std::array{-6, -3, 3, 6}[playback.clip_index % 4] : 0;
    const float gain = std::pow(10.0f, gain_db / 20);
    encode_g711(samples, was_a_law, codes.data());
    std::ranges::transform(codes, samples.begin(),
                           [&](char code) { return gain * decode_g711(code, was_a_law); });
  }
  encode_g711(samples, is_a_law, codes.data());
}

std::string_view CarrierAudio::get_g729_payload(const Playback& playback, uint32_t packet_index) const {
  constexpr size_t kPayloadSize = 20;
  return select_frame(g729_clips_, kPayloadSize, playback.offset, packet_index);
}

std::string CarrierAudio::get_amr_payload(const Playback& playback, uint32_t packet_index) const {
  constexpr size_t kFrameSize = 32;
  constexpr char kNoModeRequest = '\xf0';
  return kNoModeRequest + std::string(select_frame(amr_clips_, kFrameSize, playback.offset, packet_index));
}

}  // namespace callcap::traffic
