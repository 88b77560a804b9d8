#include "sniffer/log_recovery.h"

#include "sniffer/local_log.h"
#include "sniffer/peer_outbox.h"

namespace callcap {
namespace {

void remove_acknowledged(const pb::BatchMetadata& metadata, RecoveredLog& log) {
  log.published = from_proto(metadata.published());
  std::erase_if(log.outputs,
                [&](const BatchOutput& output) { return log.published.has_reached(output.progress); });
}

void remove_delivered_updates(const pb::BatchMetadata& metadata, std::vector<pb::QueuedPeerUpdate>& updates) {
  std::map<std::string_view, uint64_t> cursors;
  for (const pb::PeerCursor& cursor : metadata.peer_cursors()) {
    cursors[cursor.destination()] = cursor.batch_sequence();
  }
  std::erase_if(updates, [&](const pb::QueuedPeerUpdate& update) {
    const auto cursor = cursors.find(update.destination());
    return cursor == cursors.end() || update.batch_sequence() < cursor->second;
  });
}

StatusOr<RecoveredLog> replay_file(BatchReader& reader, const std::shared_ptr<const Topology>& topology,
                                   std::vector<FilterUpdate>& filter_updates) {
  const pb::BatchMetadata& start = reader.get_checkpoint().metadata;
  ASSIGN_OR_RETURN(LoggedEngine engine, LoggedEngine::restore_checkpoint(reader.get_checkpoint(), topology));
  RecoveredLog log{.engine = std::move(engine), .published = from_proto(start.published())};
  log.live_start = log.engine.get_progress();
  log.peer_updates.assign(start.checkpoint().peer_updates().begin(), start.checkpoint().peer_updates().end());
  filter_updates = log.engine.take_immediate_output().filter_updates;

  for (StatusOr<LogBatch> batch = reader.read_next(); batch.ok(); batch = reader.read_next()) {
    ASSIGN_OR_RETURN(auto outputs, log.engine.replay_batch(*batch));
    auto& [immediate, output] = outputs;
    std::ranges::copy(immediate.filter_updates, std::back_inserter(filter_updates));
    std::ranges::move(make_queued_updates(std::move(immediate.peer_updates), batch->metadata.sequence(),
                                          batch->metadata.end_time()),
                      std::back_inserter(log.peer_updates));
    log.outputs.push_back(std::move(output));
    remove_acknowledged(batch->metadata, log);
  }
  remove_delivered_updates(log.engine.get_metadata(), log.peer_updates);
  return log;
}

// Removes a torn tail. Also syncs the batches that the previous process wrote but did not sync.
Status truncate_file(Disk& disk, const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, Disk::OpenMode::kExisting));
  RETURN_IF_ERROR(file->truncate_to(size));
  return file->sync_data();
}

StatusOr<uint64_t> get_file_size(Disk& disk, const std::string& path) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, Disk::OpenMode::kExisting));
  return file->get_size();
}

StatusOr<RecoveredLog> resume_log(Disk& disk, const LogName& name, FileSlices files,
                                  const std::shared_ptr<const Topology>& topology, PacketSource& source) {
  const auto get_last_path = [&] { return name.get_path(*files.rbegin()); };
  StatusOr<BatchReader> reader = BatchReader::open_file(disk, get_last_path());
  std::optional<std::string> torn_path;
  if (!reader.ok() && files.size() > 1) {
    torn_path = get_last_path();
    files.erase(std::prev(files.end()));
    reader = BatchReader::open_file(disk, get_last_path());
  }
  RETURN_IF_ERROR(add_context(reader.status(), get_last_path()));

  std::vector<FilterUpdate> filter_updates;
  ASSIGN_OR_RETURN(RecoveredLog log, replay_file(*reader, topology, filter_updates));
  if (!source.seek_position(log.engine.get_metadata().ring_position())) {
    return absl::DataLossError("the rings no longer hold the packets after " +
                               format_time(log.engine.get_metadata().end_time()));
  }
  if (torn_path) RETURN_IF_ERROR(disk.remove_file(*torn_path));
  RETURN_IF_ERROR(truncate_file(disk, get_last_path(), reader->get_offset()));
  for (const int64_t slice : files)
    log.file_sizes[slice] = get_file_size(disk, name.get_path(slice)).value_or(0);
  log.file_sizes[*files.rbegin()] = reader->get_offset();
  source.update_filters(filter_updates);
  return log;
}

}  // namespace

StatusOr<RecoveredLog> resume_local_log(Disk& disk, const std::map<uint64_t, FileSlices>& logs,
                                        const std::shared_ptr<const Topology>& topology,
                                        PacketSource& source) {
  int64_t newest_slice = 0;
  for (const auto& [incarnation, files] : logs) newest_slice = std::max(newest_slice, *files.rbegin());
  StatusOr<RecoveredLog> log = absl::NotFoundError("the data directory has no capture log");
  for (const auto& [incarnation, files] : logs) {
    if (log.ok() || *files.rbegin() != newest_slice) continue;
    log = resume_log(disk, {kLocalLogDirectory, incarnation}, files, topology, source);
  }
  return log;
}

}  // namespace callcap
