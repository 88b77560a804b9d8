#include "index/deletion_replay.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "index/deletion_log.h"
#include "index/deletion_witness.h"
#include "index/logged_catalog.h"
#include "index/rpc_methods.h"
#include "index/witness_choice.h"

namespace callcap {
namespace {

constexpr size_t kRequiredWitnessCount = 2;
constexpr Duration kRetryDelay = 2 * kSecond;
constexpr Duration kOwnLogRetryDelay = 20 * kMillisecond;
constexpr size_t kMaxCandidateCount = size_t{1} << 20;

// Returns the entries of `page` in `shards` that `rows` lacks and has not superseded.
StatusOr<pb::RowBatch> find_missing_entries(const RowStore& rows, const pb::DeletionLogPage& page,
                                            ShardMask shards, uint64_t hash_key, Timestamp now) {
  pb::ReadRowsResponse candidates;
  std::set<std::string> marker_keys;
  for (const pb::DeletionLogEntry& entry : page.entries()) {
    if (std::optional<pb::Row> row = decrypt_catalog_row(entry, hash_key)) {
      for (pb::Row& marker : make_marker_rows(row->key())) {
        if ((get_row_shards(marker.key()) & shards) && marker_keys.insert(marker.key()).second)
          *candidates.add_rows() = std::move(marker);
      }
      if (!(get_row_shards(entry.key()) & shards)) continue;
      ASSIGN_OR_RETURN(const pb::Row local, rows.read_row(entry.key()));
      // An expired value is needed only to replace an earlier one.
      if (!local.values().empty() || !is_catalog_row_expired(*row, now))
        *candidates.add_rows() = *std::move(row);
    }
    if (entry.values().empty() || !(get_row_shards(entry.key()) & shards)) continue;
    ASSIGN_OR_RETURN(const pb::Row local, rows.read_row(entry.key()));
    // A stored keep record differs from its entry.
    const std::vector<pb::DeletionLogEntry> stored = make_log_entries({local.key(), local.values()}, 0);
    if (std::ranges::count(stored, entry.values(), &pb::DeletionLogEntry::values) == 0)
      *candidates.add_rows() = make_row(entry.key(), entry.values());
  }
  ASSIGN_OR_RETURN(MissingValues missing, rows.find_missing_values(candidates));
  return std::move(missing.batch);
}

}  // namespace

Task<> DeletionReplay::collect_entries() {
  while (true) {
    const ShardMask shards = std::exchange(requested_shards_, 0);
    if (!(co_await query_witnesses(/*asks_suspected_nodes=*/shards != 0)).ok()) {
      requested_shards_ |= shards;
      co_await sleep_for(context_.loop, kOwnLogRetryDelay);
      continue;
    }
    queried_shards_ |= shards & ~requested_shards_;
    co_await query_requested_.wait_until([this] { return requested_shards_ != 0; }, kRetryDelay);
  }
}

void DeletionReplay::request_query(ShardMask shards) {
  if (shards == 0) return;
  requested_shards_ |= shards;
  queried_shards_ &= ~shards;
  replayed_shards_ &= ~shards;
  query_requested_.notify_all();
}

// Most logs are equal, so their digests decide which ones to read. Fails only without this node's own log.
Task<Status> DeletionReplay::query_witnesses(bool asks_suspected_nodes) {
  std::vector<pb::NodeInfo> witnesses;
  for (const auto view = context_.membership.get_view();
       const std::string& name : list_observers_and_index_nodes(*view)) {
    if (name != context_.name && !answered_witnesses_.contains(name) &&
        (asks_suspected_nodes || !context_.peers.is_suspected(name)))
      witnesses.push_back(*view->find_node(name));
  }
  if (witnesses.empty()) co_return absl::OkStatus();
  pb::ReadDeletionLogRequest request;
  request.set_is_digest_only(true);
  CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage own,
                      co_await read_deletion_log(context_, context_.name, request));
  witness_counts_[0] = witness_counts_[own.digest()] = kRequiredWitnessCount;
  std::vector<Task<StatusOr<pb::DeletionLogPage>>> requests;
  requests.reserve(witnesses.size());
  for (const pb::NodeInfo& node : witnesses)
    requests.push_back(read_deletion_log(context_, node.name(), request));
  const auto pages = co_await wait_for_all(context_.loop, std::move(requests));
  for (size_t index = 0; index < witnesses.size(); ++index) {
    if (!pages[index].ok()) continue;
    const pb::NodeInfo& node = witnesses[index];
    if (size_t& count = witness_counts_[pages[index]->digest()]; count < kRequiredWitnessCount) {
      const Status status = co_await read_witness(node.name(), node.is_index(), own);
      if (absl::IsFailedPrecondition(status)) unverifiable_witnesses_.insert(node.name());
      if (!status.ok()) continue;
      count += node.is_index() ? kRequiredWitnessCount : 1;
    }
    answered_witnesses_.insert(node.name());
    unverifiable_witnesses_.erase(node.name());
  }
  co_return absl::OkStatus();
}

Task<Status> DeletionReplay::read_witness(std::string node, bool is_index, const pb::DeletionLogPage& own) {
  pb::ReadDeletionLogRequest request;
  // The endorsements follow the entries that need them. Those of a CA before the last are not needed.
  if (!is_index) {
    request.add_kept_block_keys(get_endorsement_key());
    CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page, co_await read_deletion_log(context_, node, request));
    const Status status = co_await accept_entries(node, is_index, page);
    if (!absl::IsFailedPrecondition(status)) CO_RETURN_IF_ERROR(status);
    request.Clear();
  }
  *request.mutable_known_day_digests() = own.day_digests();
  const size_t max_page_count = 2 * context_.max_deletion_log_size / DeletionLog::kPageSize + 1;
  Status result;
  for (size_t page_count = 0; page_count < max_page_count; ++page_count) {
    CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page, co_await read_deletion_log(context_, node, request));
    const Status status = co_await accept_entries(node, is_index, page);
    if (!absl::IsFailedPrecondition(status)) CO_RETURN_IF_ERROR(status);
    result.Update(status);
    if (!page.has_more()) break;
    *request.mutable_cursor() = page.cursor();
  }
  co_return result;
}

Task<Status> DeletionReplay::accept_entries(std::string node, bool is_index,
                                            const pb::DeletionLogPage& page) {
  const uint64_t node_hash = hash_text(node);
  std::vector<pb::DeletionLogEntry> accepted;
  std::vector<pb::DeletionLogEntry> signed_entries;
  for (pb::DeletionLogEntry& entry : expand_certificates(page.entries())) {
    const uint64_t hash = hash_log_entry(entry);
    const auto first = first_witnesses_.find(hash);
    if (is_index || (first != first_witnesses_.end() && first->second != node_hash)) {
      // The two witnesses agree only on the content. This node would later endorse a forged certificate.
      if (!is_index) {
        entry.clear_signature();
        entry.clear_certificate();
        entry.clear_certificate_hash();
      }
      accepted.push_back(std::move(entry));
      continue;
    }
    if (first_witnesses_.size() < kMaxCandidateCount) first_witnesses_.emplace(hash, node_hash);
    if (!entry.signature().empty()) signed_entries.push_back(std::move(entry));
  }
  CO_RETURN_IF_ERROR(co_await append_to_own_log(context_, std::move(accepted), ""));
  co_return co_await append_to_own_log(context_, std::move(signed_entries), node);
}

Task<Status> DeletionReplay::apply_entries(ShardMask shards) {
  const ShardMask queried_shards = queried_shards_;
  const bool has_read_quorum = list_awaited_observers().empty();
  if (replica_.is_salvaging()) co_return absl::OkStatus();
  if (generation_ != replica_.get_generation()) cursor_shards_ = replayed_shards_ = 0;
  generation_ = replica_.get_generation();
  if (shards & ~std::exchange(cursor_shards_, shards)) cursor_.Clear();
  replayed_shards_ &= shards;
  for (bool has_more = true; has_more;) {
    pb::ReadDeletionLogRequest request;
    *request.mutable_cursor() = cursor_;
    request.set_is_digest_only(shards == 0);
    CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page,
                        co_await read_deletion_log(context_, context_.name, request));
    if (!page.entries().empty()) {
      const Timestamp now = context_.clock.get_time();
      const StatusOr<pb::RowBatch> batch = co_await run_in_worker(context_.loop, WorkerPool::kIndex, [&] {
        return find_missing_entries(replica_.get_store(), page, shards, context_.hash_key, now);
      });
      if (generation_ == replica_.get_generation()) replica_.check_corruption(batch.status());
      CO_RETURN_IF_ERROR(batch.status());
      const std::vector<std::string> batches = {batch->SerializeAsString()};
      if (!batch->rows().empty()) CO_RETURN_IF_ERROR(co_await replica_.write_batches(batches));
    }
    log_size_ = page.size();
    dropped_until_ = page.dropped_until();
    cursor_ = page.cursor();
    has_more = page.has_more();
  }
  replayed_shards_ = shards & queried_shards & queried_shards_;
  has_applied_quorum_ = has_read_quorum;
  co_return absl::OkStatus();
}

std::vector<std::string> DeletionReplay::list_awaited_observers() const {
  const LogObservers observers = list_log_observers(*context_.membership.get_view());
  std::vector<std::string> names = observers.names;
  const size_t answer_count =
      std::erase_if(names, [this](const std::string& name) { return answered_witnesses_.contains(name); });
  if (answer_count >= observers.get_read_quorum()) names.clear();
  return names;
}

Status DeletionReplay::check_entries_since(Timestamp time) const {
  if (time > 0 && time < dropped_until_) {
    return absl::FailedPreconditionError(
        fmt::format("the rows are from {}, and the deletion log lacks the requests before {}",
                    format_time(time), format_time(dropped_until_)));
  }
  if (has_applied_quorum_) return absl::OkStatus();
  if (!unverifiable_witnesses_.empty()) {
    return absl::UnavailableError(fmt::format(
        "the deletion log of {} has entries that are signed under an unknown CA; append the earlier "
        "CA certificate to this node's ca.pem, or start another of {}",
        fmt::join(unverifiable_witnesses_, ", "), fmt::join(list_awaited_observers(), ", ")));
  }
  return absl::UnavailableError(fmt::format("the rows may lack a deletion that is in the log of one of {}",
                                            fmt::join(list_awaited_observers(), ", ")));
}

void DeletionReplay::report_status(pb::NodeStatus& status) const {
  add_metric(status, "index_deletion_log_bytes", "Size of the deletion log.", log_size_);
  if (dropped_until_ <= std::max<Timestamp>(0, context_.get_retention_horizon())) return;
  raise_alert(status, "table_full",
              fmt::format("the deletion log is full, so an index backup or disk from before {} is refused",
                          format_time(dropped_until_)));
}

}  // namespace callcap
