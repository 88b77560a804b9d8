#pragma once

#include <map>
#include <set>

#include "cluster/node_context.h"
#include "runtime/synchronization.h"
#include "store/stripe.h"

namespace callcap {

inline constexpr uint64_t kMaxScrubBytesPerSecond = uint64_t{32} << 20;

// The chunk files on this node's disk, with an inventory in memory. Used on the event loop only.
class ChunkStore {
 public:
  struct Chunk {
    ChunkName name;
    uint64_t file_size = 0;
    ValidPrefix valid;  // See pb::ChunkState for this and the next four fields.
    uint64_t written_size = 0;
    bool is_exact = false;
    bool has_read_error = false;
    bool is_appendable = false;
    bool is_busy = false;          // The file is being modified.
    Timestamp last_reference = 0;  // When the catalog was last known to name this node as the holder.
  };
  using Inventory = std::map<ChunkId, std::shared_ptr<Chunk>>;

  explicit ChunkStore(NodeContext& context) : context_(context), suspects_changed_(context.loop) {}

  // Lists the chunk files. Must succeed before any other method is called.
  Task<Status> load_inventory();
  // Verifies the chunks that may have been open when this disk was last written. They can lack pieces without
  // being a page shorter.
  Task<> verify_recent_chunks();
  // Reads the sizes of the listed files, which takes minutes on a full hard disk. Until then a chunk is
  // presumed complete.
  Task<> load_file_sizes();

  // Returns once `pages` are synced. Returns FailedPrecondition unless they continue the chunk's valid
  // pieces.
  Task<Status> append_piece(pb::AppendPieceRequest request, SharedBytes pages);
  // Renames the synced file at `path`, which holds exactly `content`, over any existing chunk. Removes it
  // instead if that chunk has more valid pieces.
  Task<Status> install_chunk(ChunkName name, std::string path, ValidPrefix content);
  // Has no effect if `chunk` has been replaced.
  Task<Status> remove_chunk(std::shared_ptr<Chunk> chunk);

  Task<StatusOr<SharedBytes>> read_range(ChunkId id, uint64_t offset, size_t size);
  // Returns the verified pieces, with their headers, from `stripe_offset`: the first, and all others within
  // `size` bytes.
  Task<StatusOr<SharedBytes>> read_pieces(ChunkId id, uint64_t stripe_offset, size_t size);
  // Reads the whole chunk at `bytes_per_second` and makes its valid prefix exact. Returns true if that
  // revealed damage.
  Task<bool> verify_chunk(ChunkId id, uint64_t bytes_per_second);
  // Waits for a chunk that needs verification ahead of the regular scrub.
  Task<ChunkId> take_suspect_chunk();
  pb::ChunkState check_chunk(const pb::CheckChunksRequest::Query& query);

  // The owner calls both every few seconds.
  void close_idle_files();
  Task<> refresh_disk_space();
  // Returns ResourceExhausted if writing `size` bytes would use the space reserved for the log and the index.
  Status check_free_space(uint64_t size) const;
  // Reads the start of the next chunk in rotation, because an audit's answer comes from memory.
  Task<> probe_disk();
  // Returns an error if chunks are unreadable, or if a write has failed and probe_disk has not written since.
  Status check_disk_errors() const;
  // Returns an error if a write has been pending for so long that the disk counts as stalled.
  Status check_write_progress() const;

  const Inventory& get_inventory() const { return inventory_; }
  const DiskSpace& get_disk_space() const { return disk_space_; }
  bool is_nearly_full() const { return disk_space_.free_bytes < disk_space_.total_bytes / 16; }
  uint64_t get_stored_size() const { return stored_size_; }
  uint64_t get_appended_size() const { return appended_size_; }
  // The appended bytes, each weighted by the share of the retention period for which it is no longer stored.
  double get_early_expiry_size() const { return early_expiry_size_; }
  uint64_t get_damaged_chunk_count() const { return damaged_chunk_count_; }

 private:
  using FileReader = std::function<StatusOr<SharedBytes>(File&)>;

  // Kept open between appends, because the first sync of an opened file also syncs its directory.
  struct AppendFile {
    std::shared_ptr<File> file;
    Timestamp last_append_time = 0;
  };

  std::shared_ptr<Chunk> find_chunk(const ChunkId& id) const;
  std::shared_ptr<Chunk> add_chunk(const ChunkName& name, std::optional<ValidPrefix> content);
  void set_file_size(Chunk& chunk, uint64_t size);
  void mark_suspect(const ChunkId& id);
  Task<Status> modify_file(Chunk& chunk, std::function<Status()> operation);
  Task<StatusOr<SharedBytes>> read_chunk_file(ChunkId id, WorkerPool pool, FileReader reader);

  NodeContext& context_;
  Inventory inventory_;
  std::map<ChunkId, AppendFile> append_files_;
  std::set<ChunkId> suspects_;  // A subset of the inventory.
  Condition suspects_changed_;
  DiskSpace disk_space_;
  ChunkId last_probed_id_;
  Status write_status_;
  std::multiset<Timestamp> pending_write_starts_;  // Monotonic.
  size_t pending_read_count_ = 0;
  uint64_t stored_size_ = 0;
  uint64_t appended_size_ = 0;
  double early_expiry_size_ = 0;
  uint64_t damaged_chunk_count_ = 0;
};

inline bool is_retention_over(const NodeContext& context, Timestamp retention_start,
                              Duration retention_limit) {
  return context.clock.subtract_elapsed_time(limit_retention(context.retention, retention_limit)) >=
         retention_start;
}

}  // namespace callcap
