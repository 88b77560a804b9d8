#pragma once

#include <absl/container/flat_hash_map.h>

#include "slicing/fragment_builder.h"
#include "slicing/log_decoder.h"
#include "slicing/log_encoder.h"

namespace callcap {

Track make_track(std::span<const CaptureInterface> interfaces, uint32_t key,
                 const log_format::TrackDefinition& definition);

// Copies the packets in the log of one slice to their builders, in one sequential pass. It uses no other
// state of the engine, so it can run on another thread.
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
  // Writes the records and payloads, and releases the log. The fragments must have their layouts.
  void scatter_log();

 private:
  struct BlockVisitor;
  struct DirectVisitor;

  struct Target {
    uint8_t* next_record = nullptr;
    uint32_t builder_index = 0;  // 0 if the track has no builder.
    Role role = Role::kDeferred;
    uint32_t track_index : 24 = 0;
  };

  void decode_chunks(auto visitor);
  void scatter_block();
  void write_packet(const LoggedPacket& packet);
  uint16_t take_tie_rank(Timestamp time);
  uint32_t store_payload(const LoggedPacket& packet, uint32_t builder_index);

  LogSlice log_;
  const std::span<const CaptureInterface> interfaces_;
  const Timestamp slice_start_ = get_slice_start(log_.slice);
  std::vector<Target> targets_;  // By log track.
  std::vector<uint32_t> keys_;   // By log track.
  absl::flat_hash_map<const FragmentBuilder*, uint32_t> builder_indexes_;
  // By builder index. The builders' payload buffers are moved here, because a dense array stays in the cache.
  std::vector<FragmentBuilder*> builders_ = {nullptr};
  std::vector<PayloadBuffer> payloads_;

  LogDecoder decoder_{log_.max_copy_distance};
  std::array<LoggedPacket, LogDecoder::kTagLifetime> block_;
  size_t block_size_ = 0;
  // Of the previous packet.
  Timestamp time_ = -1;
  // The compiler would read 16 bits with a wider load, which waits for all earlier stores and their cache
  // misses.
  uint32_t node_rank_ = 0;
};

}  // namespace callcap
