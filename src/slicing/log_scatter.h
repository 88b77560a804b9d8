#pragma once

#include <absl/container/flat_hash_map.h>

#include "slicing/fragment_builder.h"
#include "slicing/log_encoder.h"

namespace callcap {

Track make_track(std::span<const CaptureInterface> interfaces, uint32_t key,
                 const log_format::TrackDefinition& definition);

// Copies the packets in the log of one slice to their builders, in sequential passes. It uses no other state
// of the engine, so it can run on another thread.
class LogScatter {
 public:
  enum class Role : uint8_t {
    kFragment,
    kDeferred,  // The builder is no fragment, and gets its records in Track::packets.
  };

  // `interfaces` and the builders must outlive the object.
  LogScatter(LogSlice log, std::span<const CaptureInterface> interfaces);

  std::span<const LogTrack> get_tracks() const { return log_.tracks; }
  const std::vector<SharedBytes>& get_chunks() const { return log_.chunks; }
  // Tracks without a builder are discarded.
  void set_builder(uint32_t track, uint32_t key, FragmentBuilder& builder, Role role);
  // Adds the tracks, without their packets, to the builders, which must have none yet.
  void add_tracks();
  // Writes the records and payloads, and releases the log. The fragments must have their layouts. Each of
  // `thread_count` threads reads the whole log, and writes a share of the builders.
  void scatter_log(size_t thread_count = 1);

 private:
  class Pass;

  struct Target {
    uint8_t* next_record = nullptr;
    uint32_t builder_index = 0;  // 0 if the track has no builder.
    Role role = Role::kDeferred;
    uint32_t track_index : 24 = 0;
  };

  LogSlice log_;
  const std::span<const CaptureInterface> interfaces_;
  std::vector<Target> targets_;  // By log track.
  std::vector<uint32_t> keys_;   // By log track.
  absl::flat_hash_map<const FragmentBuilder*, uint32_t> builder_indexes_;
  std::vector<FragmentBuilder*> builders_ = {nullptr};  // By builder index.
};

}  // namespace callcap
