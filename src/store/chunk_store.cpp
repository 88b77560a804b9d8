#include "store/chunk_store.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "base/hash.h"
#include "cluster/shared_settings.h"
#include "store/chunk_file.h"
#include "store/schedule.h"

namespace callcap {
namespace {

constexpr size_t kMaxPendingReadCount = 4096;  // Per disk.
constexpr size_t kMaxAppendFileCount = 512;
constexpr Duration kAppendFileTimeout = 20 * kSecond;
constexpr size_t kVerifyReadSize = size_t{4} << 20;
constexpr uint64_t kUnknownSize = std::numeric_limits<uint64_t>::max();

StatusOr<std::shared_ptr<File>> open_chunk(const ChunkDisk& disk, const ChunkName& name) {
  return disk.get_files().open_file(get_chunk_path(name), Disk::OpenMode::kExisting);
}

Task<StatusOr<ChunkStore::FileState>> stat_chunk(ChunkDisk& disk, ChunkName name) {
  return disk.run_job([&disk, name]() -> StatusOr<ChunkStore::FileState> {
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(disk, name));
    ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    ASSIGN_OR_RETURN(const FileIdentity identity, file->get_identity());
    return ChunkStore::FileState{size, identity};
  });
}

Task<Status> remove_file(ChunkDisk& disk, std::string path) {
  return disk.run_job([&disk, path] { return disk.get_files().remove_file(path); });
}

// The least of these exponential variates selects a disk in proportion to its weight. An empty disk has twice
// the weight of a full one.
double draw_disk(const ChunkDisk& disk, const ChunkId& id) {
  const uint64_t hash = hash_text(disk.get_name(), hash_integer(id.segment_id, id.index));
  return -std::log(std::ldexp((hash >> 11) + 1, -53)) /
         (1.0 + disk.get_space().total_bytes + disk.get_space().free_bytes);
}

}  // namespace

ChunkStore::ChunkStore(NodeContext& context, const std::vector<StoreDirectory>& directories)
    : context_(context), suspects_changed_(context.loop) {
  const bool uses_data_directory =
      directories.empty() || std::ranges::count(directories, &context.disk, &StoreDirectory::disk) > 0;
  disks_.emplace_back(
      context.loop, StoreDirectory{"data directory", &context.disk},
      uses_data_directory ? ChunkDisk::Use::kDataDirectory : ChunkDisk::Use::kReadOnlyDataDirectory);
  for (const StoreDirectory& directory : directories) {
    if (directory.disk != &context.disk)
      disks_.emplace_back(context.loop, directory, ChunkDisk::Use::kStoreDirectory);
  }
}

Task<bool> ChunkStore::load_disk(ChunkDisk& disk) {
  const StatusOr<ChunkDisk::Label> label =
      co_await disk.read_label(context_.name, get_cluster_id(context_.hash_key));
  const bool is_earlier_copy = co_await lacks_last_write(disk);
  StatusOr<std::string> id = label.ok() ? StatusOr<std::string>(label->id) : label.status();
  if (!disk.get_loaded_id().ok() && !disk.check_job_progress().ok()) co_return false;
  if (id.ok() && id == disk.get_loaded_id() && label->file == disk.loaded_label_file && !is_earlier_copy)
    co_return false;
  // A lack of file descriptors or memory says nothing about a loaded disk.
  if (absl::IsResourceExhausted(id.status()) && disk.get_loaded_id().ok()) co_return false;
  for (const ChunkDisk& other : disks_) {
    if (id.ok() && &other != &disk && other.get_loaded_id() == id)
      id = absl::FailedPreconditionError("it is the same disk as " + other.get_name());
  }
  const bool had_chunks = disk.chunk_count > 0;
  unload_disk(disk, id.ok() ? absl::UnavailableError("loading") : id.status());
  if (!id.ok()) co_return had_chunks;
  disk.set_loaded_id(id);
  disk.loaded_label_file = label->file;
  const Status status = co_await list_chunk_files(disk);
  if (!status.ok()) disk.set_loaded_id(status);
  co_await disk.refresh_space();
  co_return had_chunks || status.ok();
}

// A snapshot of a block device has the label's identity too.
Task<bool> ChunkStore::lacks_last_write(ChunkDisk& disk) {
  const std::shared_ptr<Chunk> chunk = find_chunk(disk.last_written_id);
  if (!chunk || chunk->disk != &disk || chunk->get_known_size() == 0) co_return false;
  const uint64_t expected_size = chunk->get_known_size();
  const StatusOr<FileState> file = co_await stat_chunk(disk, chunk->name);
  if (find_chunk(chunk->name.id) != chunk || chunk->is_busy) co_return false;
  co_return file.ok() ? file->size < expected_size : absl::IsNotFound(file.status());
}

void ChunkStore::unload_disk(ChunkDisk& disk, Status reason) {
  loss_count_ += disk.chunk_count > 0;
  for (const std::shared_ptr<Chunk>& chunk : list_chunks(disk)) forget_chunk(chunk->name.id);
  disk.set_loaded_id(std::move(reason));
}

Task<Status> ChunkStore::list_chunk_files(ChunkDisk& disk) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> file_names,
                      co_await disk.run_job([&] { return disk.get_files().list_files(kChunkDirectory); }));
  for (const std::string& file_name : file_names) {
    const std::optional<ChunkName> name = parse_chunk_name(file_name);
    if (!name) continue;
    if (inventory_.contains(name->id)) {
      co_await resolve_duplicate(disk, *name);
    } else {
      add_chunk(*name, disk, std::nullopt);
    }
  }
  co_return absl::OkStatus();
}

// A chunk may have been rebuilt on another disk while this one was away. The longer file stays.
Task<> ChunkStore::resolve_duplicate(ChunkDisk& disk, ChunkName name) {
  const std::shared_ptr<Chunk> existing = find_chunk(name.id);
  if (existing->disk == &disk) co_return;
  const StatusOr<FileState> file = co_await stat_chunk(disk, name);
  const StatusOr<FileState> existing_file = co_await stat_chunk(*existing->disk, existing->name);
  if (!file.ok() || find_chunk(name.id) != existing || existing->is_busy) co_return;
  const auto get_rank = [](const FileState& state, const ChunkDisk& owner) {
    return std::pair(round_up(state.size, kDiskAlignment), owner.accepts_chunks());
  };
  if (existing_file.ok() && !existing->has_read_error &&
      get_rank(*existing_file, *existing->disk) >= get_rank(*file, disk)) {
    co_await remove_duplicate(disk, name);
    co_return;
  }
  add_chunk(name, disk, std::nullopt);
  co_await remove_duplicate(*existing->disk, existing->name);
}

// Removes a chunk's file from `disk` only if the inventory has that chunk in another file. A link or a second
// mount can make two paths one file.
Task<> ChunkStore::remove_duplicate(ChunkDisk& disk, ChunkName name) {
  const std::shared_ptr<Chunk> kept = find_chunk(name.id);
  const StatusOr<FileState> file = co_await stat_chunk(disk, name);
  const StatusOr<FileState> kept_file = co_await read_file_state(name.id);
  if (!file.ok() || !kept_file.ok() || find_chunk(name.id) != kept ||
      file->identity.may_be_same_file(kept_file->identity))
    co_return;
  (co_await remove_file(disk, get_chunk_path(name))).IgnoreError();
}

Task<> ChunkStore::verify_recent_chunks(ChunkDisk& disk) {
  const std::vector<std::shared_ptr<Chunk>> chunks = list_chunks(disk);
  Timestamp newest_time = 0;
  for (const std::shared_ptr<Chunk>& chunk : chunks) {
    const Timestamp time = chunk->name.retention_start;
    if (time != kMaxTimestamp) newest_time = std::max(newest_time, time);
  }
  const TimeRange open_range = {newest_time - 2 * get_segment_duration(context_.retention), newest_time + 1};
  for (const std::shared_ptr<Chunk>& chunk : chunks) {
    if (open_range.contains(chunk->name.retention_start) && !chunk->is_exact)
      co_await verify_chunk(chunk->name.id, kMaxScrubBytesPerSecond);
  }
}

Task<> ChunkStore::load_file_sizes(ChunkDisk& disk) {
  for (const std::shared_ptr<Chunk>& chunk : list_chunks(disk)) {
    const StatusOr<FileState> file = co_await stat_chunk(disk, chunk->name);
    if (find_chunk(chunk->name.id) != chunk) continue;
    if (!file.ok()) {
      mark_suspect(chunk->name.id);
      continue;
    }
    set_file_size(*chunk, std::max(chunk->file_size, file->size));
    if (!chunk->is_exact) chunk->valid.size = std::min(chunk->valid.size, file->size);
  }
}

StatusOr<ChunkDisk*> ChunkStore::choose_disk(const ChunkId& id, uint64_t size,
                                             const std::function<size_t(const ChunkDisk&)>& get_load) {
  const std::shared_ptr<Chunk> existing = find_chunk(id);
  const auto get_rank = [&](const ChunkDisk& disk) {
    const DiskSpace& space = disk.get_space();
    const bool has_intact_pieces = existing && existing->disk == &disk && !existing->has_read_error;
    return std::tuple(!disk.check_free_space(size).ok(), !disk.is_responsive(),
                      space.free_bytes < space.total_bytes / 16, get_load ? get_load(disk) : 0,
                      !has_intact_pieces, draw_disk(disk, id));
  };
  ChunkDisk* best = nullptr;
  for (ChunkDisk& disk : disks_) {
    if (disk.accepts_chunks() && (!best || get_rank(disk) < get_rank(*best))) best = &disk;
  }
  if (!best) return absl::InternalError("no store directory is usable");
  RETURN_IF_ERROR(best->check_free_space(size));
  return best;
}

Task<Status> ChunkStore::append_piece(pb::AppendPieceRequest request, SharedBytes pages) {
  const ChunkName name{from_proto(request.chunk()), request.retention_start(), request.retention_limit()};
  const uint64_t offset = request.stripe_offset();
  std::shared_ptr<Chunk> chunk = find_chunk(name.id);
  if (!chunk && offset == 0) {
    CO_ASSIGN_OR_RETURN(ChunkDisk* const disk, choose_disk(name.id, pages.size()));
    chunk = add_chunk(name, *disk, ValidPrefix{});
    chunk->is_appendable = true;
  }
  if (chunk) CO_RETURN_IF_ERROR(chunk->disk->check_free_space(pages.size()));
  const auto check_continuity = [&] {
    if (chunk && chunk->is_appendable && chunk->valid.size == offset) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("{} is closed or does not end at offset {}", get_chunk_path(name), offset));
  };
  CO_RETURN_IF_ERROR(check_continuity());
  chunk->disk->consume_space(pages.size());
  auto cached = append_files_.extract(name.id);
  std::shared_ptr<File> file = cached ? std::move(cached.mapped().file) : nullptr;
  CO_RETURN_IF_ERROR(co_await modify_file(
      *chunk, [&] { return write_pages(chunk->disk->get_files(), name, file, offset, pages.get_view()); }));
  if (append_files_.size() < kMaxAppendFileCount && find_chunk(name.id) == chunk)
    append_files_[name.id] = {file, context_.loop.get_monotonic_time()};
  set_file_size(*chunk, round_up(request.stripe_end(), kDiskAlignment));
  CO_RETURN_IF_ERROR(check_continuity());
  chunk->valid = {.size = request.stripe_end(), .last_piece_offset = offset};
  chunk->disk->last_written_id = name.id;
  const uint64_t size = request.stripe_end() - offset;
  appended_size_ += size;
  Duration local_duration = limit_retention(context_.retention, name.retention_limit);
  if (context_.object_store && name.retention_start != kMaxTimestamp) {
    // The segment's duration, and about as much for its migration and for the removal of its chunks.
    local_duration =
        std::min(local_duration, context_.object_store_after + 3 * get_segment_duration(context_.retention));
  }
  early_expiry_size_ += size * (1 - static_cast<double>(local_duration) / context_.retention);
  co_return absl::OkStatus();
}

Task<Status> ChunkStore::install_chunk(ChunkName name, ChunkDisk& disk, std::string path,
                                       ValidPrefix content) {
  const auto is_existing_longer = [&] {
    const std::shared_ptr<Chunk> existing = find_chunk(name.id);
    return existing && existing->valid.size > content.size;
  };
  if (is_existing_longer()) co_await verify_chunk(name.id, kMaxScrubBytesPerSecond);
  if (is_existing_longer()) {
    // The catalog is about to name this node, so the chunk is no orphan any longer.
    find_chunk(name.id)->last_reference = context_.clock.get_time();
    co_return co_await remove_file(disk, path);
  }
  std::shared_ptr<Chunk> previous = find_chunk(name.id);
  if (previous && previous->disk != &disk) {
    CO_RETURN_IF_ERROR(co_await disk.run_write_job(
        [&] { return disk.get_files().rename_file(path, get_chunk_path(name)); }));
  } else {
    if (!previous) previous = add_chunk(name, disk, ValidPrefix{});
    CO_RETURN_IF_ERROR(co_await modify_file(
        *previous, [&] { return disk.get_files().rename_file(path, get_chunk_path(name)); }));
  }
  set_file_size(*add_chunk(name, disk, content), content.size);
  disk.last_written_id = name.id;
  // The other disk may have failed. If its file stays, the next start removes one of the two.
  if (previous->disk != &disk) context_.loop.spawn_task(remove_duplicate(*previous->disk, previous->name));
  co_return absl::OkStatus();
}

Task<Status> ChunkStore::remove_chunk(std::shared_ptr<Chunk> chunk) {
  if (find_chunk(chunk->name.id) != chunk) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await modify_file(
      *chunk, [&] { return chunk->disk->get_files().remove_file(get_chunk_path(chunk->name)); }));
  if (find_chunk(chunk->name.id) == chunk) forget_chunk(chunk->name.id);
  co_return absl::OkStatus();
}

Task<StatusOr<SharedBytes>> ChunkStore::read_range(ChunkId id, uint64_t offset, size_t size) {
  return read_chunk_file(id, /*is_for_client=*/true, [=](File& file) -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(SharedBytes bytes, file.read_at(offset, std::min(size, kMaxPieceSize)));
    if (bytes.size() < size)
      return absl::DataLossError(fmt::format("file ends before offset {}", offset + size));
    return bytes;
  });
}

Task<StatusOr<SharedBytes>> ChunkStore::read_pieces(ChunkId id, uint64_t stripe_offset, size_t size) {
  return read_chunk_file(id, /*is_for_client=*/false, [=](File& file) -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(const VerifiedPieces pieces, read_verified_pieces(file, id, stripe_offset, size));
    return pieces.bytes;
  });
}

Task<bool> ChunkStore::verify_chunk(ChunkId id, uint64_t bytes_per_second) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk || (chunk->is_exact && chunk->valid.size == 0)) co_return false;
  const Chunk expected = *chunk;
  ChunkDisk& disk = *chunk->disk;
  const StatusOr<std::shared_ptr<File>> file =
      co_await disk.run_job([&] { return open_chunk(disk, expected.name); });
  // A lack of file descriptors or memory says nothing about the chunk.
  if (absl::IsResourceExhausted(file.status())) co_return false;

  const uint64_t end = expected.is_exact ? expected.valid.size : kUnknownSize;
  ValidPrefix valid;
  Status status = file.status();
  while (status.ok() && valid.size < end) {
    co_await disk.yield_to_writes();
    const StatusOr<VerifiedPieces> pieces = co_await disk.run_job([&] {
      return read_verified_pieces(**file, id, valid.size, std::min(kVerifyReadSize, end - valid.size));
    });
    status = pieces.status();
    if (!status.ok()) break;
    valid = {valid.size + pieces->bytes.size(), valid.size + pieces->last_piece_offset};
    co_await sleep_for(context_.loop, pieces->bytes.size() * kSecond / bytes_per_second);
  }
  uint64_t written_size = expected.is_exact ? expected.valid.size : 0;
  if (!expected.is_exact && absl::IsOutOfRange(status)) {
    written_size = co_await disk.run_job([&] { return find_end_after_damage(**file, id, valid.size); });
  }
  const bool is_superseded = find_chunk(id) != chunk || chunk->is_exact != expected.is_exact ||
                             (chunk->is_exact && chunk->valid.size <= valid.size);
  if (status.ok() || is_superseded) co_return false;
  // The size of a file includes the padding of its last page.
  const bool is_damaged = written_size > 0 || round_up(valid.size, kDiskAlignment) < expected.valid.size;
  if (written_size > 0) {
    spdlog::warn("{} is damaged: {}", get_chunk_path(chunk->name), get_message(status));
    ++damaged_chunk_count_;
  }
  chunk->valid = valid;
  chunk->written_size = std::max(chunk->written_size, written_size);
  disk.unreadable_chunk_count -= chunk->has_read_error;
  chunk->has_read_error = !absl::IsOutOfRange(status) && !absl::IsNotFound(status);
  disk.unreadable_chunk_count += chunk->has_read_error;
  chunk->is_exact = !chunk->has_read_error;
  chunk->is_appendable = false;
  loss_count_ += is_damaged;
  co_return is_damaged;
}

Task<StatusOr<ChunkStore::FileState>> ChunkStore::read_file_state(ChunkId id) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk) co_return absl::NotFoundError(fmt::format("chunk {} is absent", id.index));
  co_return co_await stat_chunk(*chunk->disk, chunk->name);
}

Task<ChunkId> ChunkStore::take_suspect_chunk(ChunkDisk& disk) {
  co_await suspects_changed_.wait_until([&] { return !disk.suspect_ids.empty(); });
  co_return disk.suspect_ids.extract(disk.suspect_ids.begin()).value();
}

pb::ChunkState ChunkStore::check_chunk(const pb::CheckChunksRequest::Query& query) {
  pb::ChunkState state;
  const std::shared_ptr<Chunk> chunk = find_chunk(from_proto(query.chunk()));
  state.set_is_exact(!chunk || chunk->is_exact);
  if (!chunk) return state;
  chunk->last_reference = context_.clock.get_time();
  if (query.needs_final_size()) {
    chunk->is_appendable = false;
    if (!chunk->is_exact) mark_suspect(chunk->name.id);
  }
  state.set_exists(true);
  state.set_is_appendable(chunk->is_appendable);
  state.set_has_read_error(chunk->has_read_error);
  state.set_valid_size(chunk->valid.size);
  state.set_written_size(chunk->written_size);
  state.set_last_stripe_offset(chunk->valid.last_piece_offset);
  return state;
}

void ChunkStore::close_idle_files() {
  const Timestamp threshold = context_.loop.get_monotonic_time() - kAppendFileTimeout;
  std::erase_if(append_files_, [&](const auto& entry) { return entry.second.last_append_time < threshold; });
}

Task<> ChunkStore::probe_disk(ChunkDisk& disk) {
  co_await disk.probe_writes();
  // Continues as long as each chunk differs from its known state, as all do when the disk fails or returns.
  for (size_t count = disk.chunk_count; count > 0 && disk.chunk_count > 0; --count) {
    const auto is_on_disk = [&](const auto& entry) { return entry.second->disk == &disk; };
    auto next = std::find_if(inventory_.upper_bound(disk.last_probed_id), inventory_.end(), is_on_disk);
    if (next == inventory_.end()) next = std::ranges::find_if(inventory_, is_on_disk);
    const std::shared_ptr<Chunk> chunk = next->second;
    disk.last_probed_id = chunk->name.id;
    if (chunk->valid.size == 0 && !chunk->has_read_error) continue;
    const uint64_t expected_size = chunk->get_known_size();
    const Status status = co_await disk.run_job([&]() -> Status {
      ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(disk, chunk->name));
      ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
      if (size < expected_size) return absl::DataLossError("the file is truncated");
      return file->read_at(0, kPieceHeaderSize).status();
    });
    if (absl::IsResourceExhausted(status) || status.ok() != chunk->has_read_error) co_return;
    mark_suspect(chunk->name.id);
  }
}

std::vector<std::shared_ptr<ChunkStore::Chunk>> ChunkStore::list_chunks(const ChunkDisk& disk) const {
  std::vector<std::shared_ptr<Chunk>> chunks;
  for (auto entry = inventory_.begin(); chunks.size() < disk.chunk_count; ++entry) {
    if (entry->second->disk == &disk) chunks.push_back(entry->second);
  }
  return chunks;
}

DiskSpace ChunkStore::get_disk_space() const {
  DiskSpace sum;
  for (const ChunkDisk& disk : disks_) {
    if (!disk.accepts_chunks()) continue;
    sum.total_bytes += disk.get_space().total_bytes;
    sum.free_bytes += disk.get_space().free_bytes;
  }
  return sum;
}

Status ChunkStore::check_free_share(double share) const {
  Status status;
  for (const ChunkDisk& disk : disks_) {
    if (!disk.accepts_chunks()) continue;
    status = disk.check_free_space(disk.get_space().total_bytes * share);
    if (status.ok()) break;
  }
  return status;
}

uint64_t ChunkStore::get_stored_size() const {
  uint64_t size = 0;
  for (const ChunkDisk& disk : disks_) size += disk.stored_size;
  return size;
}

std::shared_ptr<ChunkStore::Chunk> ChunkStore::find_chunk(const ChunkId& id) const {
  const auto entry = inventory_.find(id);
  return entry == inventory_.end() ? nullptr : entry->second;
}

std::shared_ptr<ChunkStore::Chunk> ChunkStore::add_chunk(const ChunkName& name, ChunkDisk& disk,
                                                         std::optional<ValidPrefix> content) {
  forget_chunk(name.id);
  ++disk.chunk_count;
  return inventory_[name.id] =
             std::make_shared<Chunk>(Chunk{.name = name,
                                           .disk = &disk,
                                           .valid = content.value_or(ValidPrefix{.size = kUnknownSize}),
                                           .is_exact = content.has_value(),
                                           .last_reference = context_.clock.get_time()});
}

void ChunkStore::forget_chunk(const ChunkId& id) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk) return;
  set_file_size(*chunk, 0);
  // This makes a pending append fail.
  chunk->is_appendable = false;
  --chunk->disk->chunk_count;
  chunk->disk->unreadable_chunk_count -= chunk->has_read_error;
  chunk->disk->suspect_ids.erase(id);
  append_files_.erase(id);
  inventory_.erase(id);
}

void ChunkStore::set_file_size(Chunk& chunk, uint64_t size) {
  if (find_chunk(chunk.name.id).get() == &chunk)
    chunk.disk->stored_size += size - std::exchange(chunk.file_size, size);
}

void ChunkStore::mark_suspect(const ChunkId& id) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (chunk && chunk->disk->suspect_ids.insert(id).second) suspects_changed_.notify_all();
}

Task<Status> ChunkStore::modify_file(Chunk& chunk, std::function<Status()> operation) {
  if (std::exchange(chunk.is_busy, true)) {
    co_return absl::FailedPreconditionError(fmt::format("{} is being modified", get_chunk_path(chunk.name)));
  }
  const Status status = co_await chunk.disk->run_write_job(std::move(operation));
  chunk.is_busy = false;
  if (!status.ok()) mark_suspect(chunk.name.id);
  co_return status;
}

Task<StatusOr<SharedBytes>> ChunkStore::read_chunk_file(ChunkId id, bool is_for_client, FileReader reader) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk) co_return absl::NotFoundError(fmt::format("chunk {} is absent", id.index));
  ChunkDisk& disk = *chunk->disk;
  if (disk.pending_read_count == kMaxPendingReadCount) {
    co_return absl::ResourceExhaustedError(
        fmt::format("{} chunk reads are pending", disk.pending_read_count));
  }
  ++disk.pending_read_count;
  const auto read_file = [&]() -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(disk, chunk->name));
    return reader(*file);
  };
  if (!is_for_client) co_await disk.yield_to_writes();
  Task<StatusOr<SharedBytes>> read = is_for_client ? disk.run_client_job(read_file) : disk.run_job(read_file);
  StatusOr<SharedBytes> bytes = co_await read;
  --disk.pending_read_count;
  if (bytes.ok()) co_return bytes;
  mark_suspect(id);
  co_return absl::DataLossError(
      fmt::format("{}: {}", get_chunk_path(chunk->name), get_message(bytes.status())));
}

}  // namespace callcap
