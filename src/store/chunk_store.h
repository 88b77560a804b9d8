#pragma once

#include <list>
#include <map>

#include "cluster/node_context.h"
#include "store/chunk_disk.h"
#include "store/stripe.h"

namespace callcap {

inline constexpr uint64_t kMaxScrubBytesPerSecond = uint64_t{32} << 20;  // Per disk.

// The chunk files on this node's disks, with one inventory in memory. Used on the event loop only.
class ChunkStore {
 public:
  struct Chunk {
    ChunkName name;
    ChunkDisk* disk = nullptr;
    uint64_t file_size = 0;
    ValidPrefix valid;  // See pb::ChunkState for this and the next four fields.
    uint64_t written_size = 0;
    bool is_exact = false;
    bool has_read_error = false;
    bool is_appendable = false;
    bool is_busy = false;          // The file is being modified.
    Timestamp last_reference = 0;  // When the catalog was last known to name this node as the holder.

    // As valid.size, but 0 until the size of a listed file has been read.
    uint64_t get_known_size() const { return std::min(valid.size, file_size); }
  };
  struct FileState {
    uint64_t size = 0;
    FileIdentity identity;
  };
  using Inventory = std::map<ChunkId, std::shared_ptr<Chunk>>;

  // `directories` are as in StoreOptions.
  explicit ChunkStore(NodeContext& context, const std::vector<StoreDirectory>& directories = {});

  // The first is that of the data directory.
  std::list<ChunkDisk>& get_disks() { return disks_; }
  const std::list<ChunkDisk>& get_disks() const { return disks_; }
  // Lists the chunk files of a disk that is not loaded or has been replaced, in place of its previous chunks.
  // Returns true if it has added or removed any, or loaded the disk.
  Task<bool> load_disk(ChunkDisk& disk);
  // Removes the disk's chunks from the inventory, so that they count as lost until load_disk succeeds.
  void unload_disk(ChunkDisk& disk, Status reason);
  // Verifies the chunks that may have been open when this disk was last written. They can lack pieces without
  // being a page shorter.
  Task<> verify_recent_chunks(ChunkDisk& disk);
  // Reads the sizes of the listed files, which takes minutes on a full hard disk. Until then a chunk is
  // presumed complete.
  Task<> load_file_sizes(ChunkDisk& disk);

  // Returns the disk for a new file of chunk `id`: if possible a responsive one, and among those with the
  // least `get_load` the one that has the chunk, or else one drawn in proportion to its capacity.
  StatusOr<ChunkDisk*> choose_disk(const ChunkId& id, uint64_t size,
                                   const std::function<size_t(const ChunkDisk&)>& get_load = {});
  // Returns once `pages` are synced. Returns FailedPrecondition unless they continue the chunk's valid
  // pieces.
  Task<Status> append_piece(pb::AppendPieceRequest request, SharedBytes pages);
  // Renames the synced file at `path`, which holds exactly `content`, in place of any existing chunk. Removes
  // it instead if that chunk has more valid pieces.
  Task<Status> install_chunk(ChunkName name, ChunkDisk& disk, std::string path, ValidPrefix content);
  // Has no effect if `chunk` has been replaced.
  Task<Status> remove_chunk(std::shared_ptr<Chunk> chunk);

  Task<StatusOr<SharedBytes>> read_range(ChunkId id, uint64_t offset, size_t size);
  // Returns the verified pieces, with their headers, from `stripe_offset`: the first, and all others within
  // `size` bytes.
  Task<StatusOr<SharedBytes>> read_pieces(ChunkId id, uint64_t stripe_offset, size_t size);
  // Reads the whole chunk at `bytes_per_second` and makes its valid prefix exact. Returns true if that
  // revealed damage.
  Task<bool> verify_chunk(ChunkId id, uint64_t bytes_per_second);
  // Asks the disk, not the inventory.
  Task<StatusOr<FileState>> read_file_state(ChunkId id);
  // Waits for a chunk that needs verification ahead of the regular scrub.
  Task<ChunkId> take_suspect_chunk(ChunkDisk& disk);
  pb::ChunkState check_chunk(const pb::CheckChunksRequest::Query& query);

  // The owner calls it every few seconds.
  void close_idle_files();
  // Reads the start and size of the disk's next chunk in rotation, because an audit's answer comes from
  // memory.
  Task<> probe_disk(ChunkDisk& disk);

  // Counts the events by which the inventory may have lost pieces that the catalog lists.
  uint64_t get_loss_count() const { return loss_count_; }
  const Inventory& get_inventory() const { return inventory_; }
  std::vector<std::shared_ptr<Chunk>> list_chunks(const ChunkDisk& disk) const;
  // The sum over the disks that accept chunks.
  DiskSpace get_disk_space() const;
  // Returns ResourceExhausted unless a disk has this share of its capacity free beyond the reserve.
  Status check_free_share(double share) const;
  bool is_nearly_full() const { return get_disk_space().free_bytes < get_disk_space().total_bytes / 16; }
  uint64_t get_stored_size() const;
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

  Task<bool> lacks_last_write(ChunkDisk& disk);
  Task<Status> list_chunk_files(ChunkDisk& disk);
  Task<> resolve_duplicate(ChunkDisk& disk, ChunkName name);
  Task<> remove_duplicate(ChunkDisk& disk, ChunkName name);
  std::shared_ptr<Chunk> find_chunk(const ChunkId& id) const;
  std::shared_ptr<Chunk> add_chunk(const ChunkName& name, ChunkDisk& disk,
                                   std::optional<ValidPrefix> content);
  void forget_chunk(const ChunkId& id);
  void set_file_size(Chunk& chunk, uint64_t size);
  void mark_suspect(const ChunkId& id);
  Task<Status> modify_file(Chunk& chunk, std::function<Status()> operation);
  Task<StatusOr<SharedBytes>> read_chunk_file(ChunkId id, bool is_for_client, FileReader reader);

  NodeContext& context_;
  std::list<ChunkDisk> disks_;
  Inventory inventory_;
  std::map<ChunkId, AppendFile> append_files_;
  Condition suspects_changed_;
  uint64_t appended_size_ = 0;
  double early_expiry_size_ = 0;
  uint64_t damaged_chunk_count_ = 0;
  uint64_t loss_count_ = 0;
};

inline bool is_retention_over(const NodeContext& context, Timestamp retention_start,
                              Duration retention_limit) {
  return context.clock.subtract_elapsed_time(limit_retention(context.retention, retention_limit)) >=
         retention_start;
}

}  // namespace callcap
