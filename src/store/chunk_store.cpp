#include "store/chunk_store.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "store/schedule.h"

namespace callcap {
namespace {

constexpr size_t kMaxPendingReadCount = 4096;
constexpr size_t kMaxAppendFileCount = 512;
constexpr Duration kAppendFileTimeout = 20 * kSecond;
constexpr Duration kStalledWriteDuration = 10 * kSecond;
constexpr char kProbePath[] = "cluster/disk-probe";
constexpr size_t kVerifyReadSize = size_t{4} << 20;
constexpr uint64_t kReservedDiskDivisor = 32;
constexpr uint64_t kUnknownSize = std::numeric_limits<uint64_t>::max();

struct VerifiedPieces {
  SharedBytes bytes;
  uint64_t last_piece_offset = 0;
};

StatusOr<VerifiedPieces> read_verified_pieces(File& file, const ChunkId& id, uint64_t stripe_offset,
                                              size_t size) {
  ASSIGN_OR_RETURN(SharedBytes bytes,
                   file.read_at(stripe_offset, std::clamp(size, kPieceHeaderSize, kMaxPieceSize)));
  if (const size_t first_size = get_framed_piece_size(bytes.get_view()); first_size > bytes.size()) {
    ASSIGN_OR_RETURN(bytes, file.read_at(stripe_offset, first_size));
  }
  const ValidPrefix prefix = find_valid_prefix(id, stripe_offset, bytes.get_view());
  if (prefix.size == 0)
    return absl::OutOfRangeError(fmt::format("no valid piece at offset {}", stripe_offset));
  return VerifiedPieces{bytes.get_subrange(0, prefix.size), prefix.last_piece_offset};
}

// Returns the end of the last valid piece to which the header of the damaged piece at `offset` leads, or 0.
uint64_t find_end_after_damage(File& file, const ChunkId& id, uint64_t offset) {
  std::vector<uint64_t> offsets;
  while (true) {
    const StatusOr<SharedBytes> header = file.read_at(offset, kPieceHeaderSize);
    const size_t size = header.ok() ? get_framed_piece_size(header->get_view()) : 0;
    if (size == 0) break;
    offsets.push_back(std::exchange(offset, offset + size));
  }
  for (const uint64_t start : std::views::reverse(offsets)) {
    if (const auto pieces = read_verified_pieces(file, id, start, 0); pieces.ok())
      return start + pieces->bytes.size();
  }
  return 0;
}

// Opens `file` if it is null.
Status write_pages(Disk& disk, const ChunkName& name, std::shared_ptr<File>& file, uint64_t stripe_offset,
                   ByteView pages) {
  if (!file) {
    const auto mode = stripe_offset == 0 ? Disk::OpenMode::kCreateIfMissing : Disk::OpenMode::kExisting;
    ASSIGN_OR_RETURN(file, disk.open_file(get_chunk_path(name), mode));
  }
  RETURN_IF_ERROR(file->write_at(stripe_offset - stripe_offset % kDiskAlignment, pages));
  return file->sync_data();
}

StatusOr<std::shared_ptr<File>> open_chunk(Disk& disk, const ChunkName& name) {
  return disk.open_file(get_chunk_path(name), Disk::OpenMode::kExisting);
}

}  // namespace

Task<Status> ChunkStore::load_inventory() {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> file_names,
                      co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                             [&] { return context_.disk.list_files(kChunkDirectory); }));
  for (const std::string& file_name : file_names) {
    if (const std::optional<ChunkName> name = parse_chunk_name(file_name)) add_chunk(*name, std::nullopt);
  }
  co_await refresh_disk_space();
  co_return absl::OkStatus();
}

Task<> ChunkStore::verify_recent_chunks() {
  Timestamp newest_time = 0;
  for (const auto& [id, chunk] : inventory_) {
    const Timestamp time = chunk->name.retention_start;
    if (time != kMaxTimestamp) newest_time = std::max(newest_time, time);
  }
  const TimeRange open_range = {newest_time - 2 * get_segment_duration(context_.retention), newest_time + 1};
  for (const auto& [id, chunk] : Inventory(inventory_)) {
    if (open_range.contains(chunk->name.retention_start) && !chunk->is_exact)
      co_await verify_chunk(id, kMaxScrubBytesPerSecond);
  }
}

Task<> ChunkStore::load_file_sizes() {
  for (const auto& [id, chunk] : Inventory(inventory_)) {
    const StatusOr<uint64_t> size =
        co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&]() -> StatusOr<uint64_t> {
          ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(context_.disk, chunk->name));
          return file->get_size();
        });
    if (find_chunk(id) != chunk) continue;
    if (!size.ok()) {
      mark_suspect(id);
      continue;
    }
    set_file_size(*chunk, std::max(chunk->file_size, *size));
    if (!chunk->is_exact) chunk->valid.size = std::min(chunk->valid.size, *size);
  }
}

Task<Status> ChunkStore::append_piece(pb::AppendPieceRequest request, SharedBytes pages) {
  CO_RETURN_IF_ERROR(check_free_space(pages.size()));
  const ChunkName name{from_proto(request.chunk()), request.retention_start(), request.retention_limit()};
  const uint64_t offset = request.stripe_offset();
  std::shared_ptr<Chunk> chunk = find_chunk(name.id);
  if (!chunk && offset == 0) {
    chunk = add_chunk(name, ValidPrefix{});
    chunk->is_appendable = true;
  }
  const auto check_continuity = [&] {
    if (chunk && chunk->is_appendable && chunk->valid.size == offset) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("{} is closed or does not end at offset {}", get_chunk_path(name), offset));
  };
  CO_RETURN_IF_ERROR(check_continuity());
  // A backlog can exceed the reserve between two measurements.
  disk_space_.free_bytes -= pages.size();
  auto cached = append_files_.extract(name.id);
  std::shared_ptr<File> file = cached ? std::move(cached.mapped().file) : nullptr;
  CO_RETURN_IF_ERROR(co_await modify_file(
      *chunk, [&] { return write_pages(context_.disk, name, file, offset, pages.get_view()); }));
  if (append_files_.size() < kMaxAppendFileCount)
    append_files_[name.id] = {file, context_.loop.get_monotonic_time()};
  set_file_size(*chunk, round_up(request.stripe_end(), kDiskAlignment));
  CO_RETURN_IF_ERROR(check_continuity());
  chunk->valid = {.size = request.stripe_end(), .last_piece_offset = offset};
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

Task<Status> ChunkStore::install_chunk(ChunkName name, std::string path, ValidPrefix content) {
  const auto is_existing_longer = [&] {
    const std::shared_ptr<Chunk> existing = find_chunk(name.id);
    return existing && existing->valid.size > content.size;
  };
  if (is_existing_longer()) co_await verify_chunk(name.id, kMaxScrubBytesPerSecond);
  if (is_existing_longer()) {
    // The catalog is about to name this node, so the chunk is no orphan any longer.
    find_chunk(name.id)->last_reference = context_.clock.get_time();
    co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                     [&] { return context_.disk.remove_file(path); });
  }
  std::shared_ptr<Chunk> previous = find_chunk(name.id);
  if (!previous) previous = add_chunk(name, ValidPrefix{});
  CO_RETURN_IF_ERROR(
      co_await modify_file(*previous, [&] { return context_.disk.rename_file(path, get_chunk_path(name)); }));
  append_files_.erase(name.id);
  set_file_size(*previous, 0);
  set_file_size(*add_chunk(name, content), content.size);
  co_return absl::OkStatus();
}

Task<Status> ChunkStore::remove_chunk(std::shared_ptr<Chunk> chunk) {
  if (find_chunk(chunk->name.id) != chunk) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(
      co_await modify_file(*chunk, [&] { return context_.disk.remove_file(get_chunk_path(chunk->name)); }));
  set_file_size(*chunk, 0);
  inventory_.erase(chunk->name.id);
  append_files_.erase(chunk->name.id);
  suspects_.erase(chunk->name.id);
  co_return absl::OkStatus();
}

Task<StatusOr<SharedBytes>> ChunkStore::read_range(ChunkId id, uint64_t offset, size_t size) {
  return read_chunk_file(id, WorkerPool::kQuery, [=](File& file) -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(SharedBytes bytes, file.read_at(offset, std::min(size, kMaxPieceSize)));
    if (bytes.size() < size)
      return absl::DataLossError(fmt::format("file ends before offset {}", offset + size));
    return bytes;
  });
}

Task<StatusOr<SharedBytes>> ChunkStore::read_pieces(ChunkId id, uint64_t stripe_offset, size_t size) {
  return read_chunk_file(id, WorkerPool::kDisk, [=](File& file) -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(const VerifiedPieces pieces, read_verified_pieces(file, id, stripe_offset, size));
    return pieces.bytes;
  });
}

Task<bool> ChunkStore::verify_chunk(ChunkId id, uint64_t bytes_per_second) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk || (chunk->is_exact && chunk->valid.size == 0)) co_return false;
  const Chunk expected = *chunk;
  const StatusOr<std::shared_ptr<File>> file = co_await run_in_worker(
      context_.loop, WorkerPool::kDisk, [&] { return open_chunk(context_.disk, expected.name); });
  // A lack of file descriptors or memory says nothing about the chunk.
  if (absl::IsResourceExhausted(file.status())) co_return false;

  const uint64_t end = expected.is_exact ? expected.valid.size : kUnknownSize;
  ValidPrefix valid;
  Status status = file.status();
  while (status.ok() && valid.size < end) {
    const StatusOr<VerifiedPieces> pieces = co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
      return read_verified_pieces(**file, id, valid.size, std::min(kVerifyReadSize, end - valid.size));
    });
    status = pieces.status();
    if (!status.ok()) break;
    valid = {valid.size + pieces->bytes.size(), valid.size + pieces->last_piece_offset};
    co_await sleep_for(context_.loop, pieces->bytes.size() * kSecond / bytes_per_second);
  }
  uint64_t written_size = expected.is_exact ? expected.valid.size : 0;
  if (!expected.is_exact && absl::IsOutOfRange(status)) {
    written_size = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                          [&] { return find_end_after_damage(**file, id, valid.size); });
  }
  const bool is_superseded =
      chunk->is_exact != expected.is_exact || (chunk->is_exact && chunk->valid.size <= valid.size);
  if (status.ok() || is_superseded) co_return false;
  // The size of a file includes the padding of its last page.
  const bool is_damaged = written_size > 0 || round_up(valid.size, kDiskAlignment) < expected.valid.size;
  if (written_size > 0) {
    spdlog::warn("{} is damaged: {}", get_chunk_path(chunk->name), get_message(status));
    ++damaged_chunk_count_;
  }
  chunk->valid = valid;
  chunk->written_size = std::max(chunk->written_size, written_size);
  chunk->has_read_error = !absl::IsOutOfRange(status) && !absl::IsNotFound(status);
  chunk->is_exact = !chunk->has_read_error;
  chunk->is_appendable = false;
  co_return is_damaged;
}

Task<ChunkId> ChunkStore::take_suspect_chunk() {
  co_await suspects_changed_.wait_until([this] { return !suspects_.empty(); });
  co_return suspects_.extract(suspects_.begin()).value();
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

Task<> ChunkStore::refresh_disk_space() {
  const StatusOr<DiskSpace> space =
      co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] { return context_.disk.get_space(); });
  if (space.ok()) disk_space_ = *space;
}

Status ChunkStore::check_free_space(uint64_t size) const {
  const uint64_t reserved_size = disk_space_.total_bytes / kReservedDiskDivisor;
  if (disk_space_.free_bytes >= reserved_size + size) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("disk is full: {} MiB are free, and {} MiB are reserved for the capture log and the index",
                  disk_space_.free_bytes >> 20, reserved_size >> 20));
}

Task<> ChunkStore::probe_disk() {
  if (!write_status_.ok()) {
    const Status status = co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&]() -> Status {
      const auto file = context_.disk.open_file(kProbePath, Disk::OpenMode::kCreateIfMissing);
      RETURN_IF_ERROR(file.status());
      RETURN_IF_ERROR(context_.disk.remove_file(kProbePath));
      RETURN_IF_ERROR((*file)->write_at(0, as_bytes(std::string_view("probe"))));
      return (*file)->sync_data();
    });
    if (status.ok()) write_status_ = status;
  }
  // Continues as long as each chunk differs from its known state, as all do when the disk fails or returns.
  for (size_t count = inventory_.size(); count > 0 && !inventory_.empty(); --count) {
    const auto next = inventory_.upper_bound(last_probed_id_);
    const std::shared_ptr<Chunk> chunk = (next == inventory_.end() ? inventory_.begin() : next)->second;
    last_probed_id_ = chunk->name.id;
    if (chunk->valid.size == 0 && !chunk->has_read_error) continue;
    const Status status = co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&]() -> Status {
      ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(context_.disk, chunk->name));
      return file->read_at(0, kPieceHeaderSize).status();
    });
    if (absl::IsResourceExhausted(status) || status.ok() != chunk->has_read_error) co_return;
    mark_suspect(chunk->name.id);
  }
}

Status ChunkStore::check_disk_errors() const {
  RETURN_IF_ERROR(add_context(write_status_, "cannot write"));
  const auto count = std::ranges::count_if(std::views::values(inventory_), &Chunk::has_read_error);
  return count == 0
             ? absl::OkStatus()
             : absl::DataLossError(fmt::format("{} chunk files give read errors; check the disk", count));
}

Status ChunkStore::check_write_progress() const {
  if (pending_write_starts_.empty()) return absl::OkStatus();
  const Duration age = context_.loop.get_monotonic_time() - *pending_write_starts_.begin();
  if (age < kStalledWriteDuration) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("disk is stalled: a write has been pending for {} s", age / kSecond));
}

std::shared_ptr<ChunkStore::Chunk> ChunkStore::find_chunk(const ChunkId& id) const {
  const auto entry = inventory_.find(id);
  return entry == inventory_.end() ? nullptr : entry->second;
}

std::shared_ptr<ChunkStore::Chunk> ChunkStore::add_chunk(const ChunkName& name,
                                                         std::optional<ValidPrefix> content) {
  return inventory_[name.id] =
             std::make_shared<Chunk>(Chunk{.name = name,
                                           .valid = content.value_or(ValidPrefix{.size = kUnknownSize}),
                                           .is_exact = content.has_value(),
                                           .last_reference = context_.clock.get_time()});
}

void ChunkStore::set_file_size(Chunk& chunk, uint64_t size) {
  stored_size_ += size - std::exchange(chunk.file_size, size);
}

void ChunkStore::mark_suspect(const ChunkId& id) {
  if (inventory_.contains(id) && suspects_.insert(id).second) suspects_changed_.notify_all();
}

Task<Status> ChunkStore::modify_file(Chunk& chunk, std::function<Status()> operation) {
  if (std::exchange(chunk.is_busy, true)) {
    co_return absl::FailedPreconditionError(fmt::format("{} is being modified", get_chunk_path(chunk.name)));
  }
  const auto start = pending_write_starts_.insert(context_.loop.get_monotonic_time());
  Status status = co_await run_in_worker(context_.loop, WorkerPool::kDisk, std::move(operation));
  pending_write_starts_.erase(start);
  chunk.is_busy = false;
  if (!status.ok()) mark_suspect(chunk.name.id);
  if (!absl::IsResourceExhausted(status)) write_status_.Update(status);
  co_return status;
}

Task<StatusOr<SharedBytes>> ChunkStore::read_chunk_file(ChunkId id, WorkerPool pool, FileReader reader) {
  const std::shared_ptr<Chunk> chunk = find_chunk(id);
  if (!chunk) co_return absl::NotFoundError(fmt::format("chunk {} is absent", id.index));
  if (pending_read_count_ == kMaxPendingReadCount) {
    co_return absl::ResourceExhaustedError(fmt::format("{} chunk reads are pending", pending_read_count_));
  }
  ++pending_read_count_;
  StatusOr<SharedBytes> bytes = co_await run_in_worker(context_.loop, pool, [&]() -> StatusOr<SharedBytes> {
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_chunk(context_.disk, chunk->name));
    return reader(*file);
  });
  --pending_read_count_;
  if (bytes.ok()) co_return bytes;
  mark_suspect(id);
  co_return absl::DataLossError(
      fmt::format("{}: {}", get_chunk_path(chunk->name), get_message(bytes.status())));
}

}  // namespace callcap
