#pragma once

#include <string>
#include <string_view>

#include "traffic/audio_signals.h"

namespace callcap::traffic {

// The two sets share no speaker and no music. The product's codec is fitted only on kFitting.
enum class VoiceSet : uint8_t { kEvaluation, kFitting };

// Returns names of directories of Asterisk sounds.
std::vector<const char*> list_speakers(VoiceSet voices);

// The audio of the carrier mix: clips of speech that passed through real codecs, tones, music and fax.
// Immutable, so threads may share it.
class CarrierAudio {
 public:
  // One party's use of a clip. After kClipSize samples, the party continues with the next clip of the same
  // content, at a new offset and gain.
  struct Playback {
    size_t clip_index = 0;
    uint64_t offset = 0;
    float gain = 1;
  };

  // Takes several CPU seconds, on all cores.
  CarrierAudio(const std::string& speech_directory, VoiceSet voices);

  // Both parties of a call have the same kind of content.
  static Playback draw_playback(uint64_t call_seed, bool is_caller, Random& random);
  // The gateway of an unanswered call sends an announcement or ringback.
  static Playback draw_early_media(bool is_announcement, bool is_caller, Random& random);

  void write_g711(const Playback& playback, uint64_t first_sample, bool is_a_law,
                  std::span<char> codes) const;
  // These return the RTP payload for 20 ms. That of AMR is octet-aligned.
  std::string_view get_g729_payload(const Playback& playback, uint32_t packet_index) const;
  std::string get_amr_payload(const Playback& playback, uint32_t packet_index) const;

 private:
  std::vector<Pcm> clips_;
  std::vector<std::string> g729_clips_;
  std::vector<std::string> amr_clips_;
};

}  // namespace callcap::traffic
