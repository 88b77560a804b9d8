#include "index/call_keeper.h"

#include <spdlog/spdlog.h>

#include "index/deletion_witness.h"
#include "index/logged_copies.h"
#include "index/loss_answers.h"
#include "index/rpc_methods.h"
#include "index/search_terms.h"
#include "records/block_id.h"
#include "records/conversions.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr size_t kMaxConcurrentCopyCount = 64;
constexpr Duration kCopyTimeout = 20 * kSecond;
// Each attempt uses space forever, so the replicas that stand in for the primary one wait 1 to 2 times this.
constexpr Duration kStandbyDelay = 8 * kSecond;

Task<Status> replace_with_copy(const BlockCopier& copy_block, StatusOr<pb::BlockLocation>& location) {
  location = co_await copy_block(*location);
  co_return location.status();
}

}  // namespace

Task<Status> copy_blocks(EventLoop& loop, std::vector<pb::Record>& fragments, BlockCopier copy_block) {
  std::map<BlockId, StatusOr<pb::BlockLocation>> blocks;
  for (const pb::Record& record : fragments)
    blocks.try_emplace(get_block_id(record.fragment().location()), record.fragment().location());
  TaskGroup<Status> copies(loop);
  Status failure;
  Status absence;
  const auto add_result = [&](const Status& result) {
    (absl::IsNotFound(result) ? absence : failure).Update(result);
  };
  for (auto& [id, location] : blocks) {
    if (copies.get_pending_count() == kMaxConcurrentCopyCount) add_result(*co_await copies.take_next());
    if (failure.ok()) {
      copies.add_task(replace_with_copy(copy_block, location));
    } else {
      location = failure;
    }
  }
  while (const std::optional<Status> result = co_await copies.take_next()) add_result(*result);

  for (pb::Record& record : std::exchange(fragments, {})) {
    const StatusOr<pb::BlockLocation>& copy = blocks.at(get_block_id(record.fragment().location()));
    if (!copy.ok()) continue;
    *record.mutable_fragment()->mutable_location() = *copy;
    record.mutable_fragment()->set_is_kept(true);
    fragments.push_back(std::move(record));
  }
  co_return failure.ok() ? absence : failure;
}

Task<Status> write_kept_fragments(QuorumClient& quorum, LegId root, std::vector<pb::Record> originals,
                                  std::vector<pb::Record> copies) {
  const pb::KeptBlockList blocks = list_block_copies(originals, copies);
  CO_RETURN_IF_ERROR(co_await quorum.write_records(std::move(copies)));
  if (blocks.blocks().empty()) co_return absl::OkStatus();
  co_return co_await quorum.log_kept_blocks(root, blocks.SerializeAsString());
}

Task<Status> write_keep_records(QuorumClient& quorum, const pb::Manifest& manifest,
                                pb::KeepRecord::Reason reason) {
  std::vector<pb::Row> markers;
  std::vector<pb::Record> records;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    markers.push_back(make_catalog_row({.key = make_keep_marker_key(from_proto(leg.id())), .version = 1}));
    pb::KeepRecord& keep =
        *records.emplace_back(make_record(from_proto(leg.id()), "", leg.state().start())).mutable_keep();
    keep.set_reason(reason);
    keep.set_version(manifest.keep_state().version());
    if (records.size() == 1) *keep.mutable_search_entry() = make_search_entry(manifest);
  }
  CO_RETURN_IF_ERROR((co_await quorum.write_rows(std::move(markers))).error);
  co_return co_await quorum.write_records(
      std::move(records), reason == pb::KeepRecord::DIRECT ? LogQuorum::kRequired : LogQuorum::kOptional);
}

void CallKeeper::start_keeping(const LegId& leg, const LegId& root, bool is_primary) {
  if (!active_roots_.insert(root).second) return;
  const Duration delay =
      is_primary ? 0 : kStandbyDelay + static_cast<Duration>(context_.loop.generate_random() % kStandbyDelay);
  context_.loop.spawn_task(run_attempt(leg, root, delay));
}

Task<> CallKeeper::run_attempt(LegId leg, LegId root, Duration delay) {
  co_await sleep_for(context_.loop, delay);
  const Timestamp read_time = context_.clock.get_time();
  if (const Status status = co_await keep_late_records(leg); status.ok()) {
    unsealed_legs_.remove_leg(leg, read_time);
  } else {
    spdlog::warn("cannot keep the late packets of a kept call yet: {}", get_message(status));
  }
  active_roots_.erase(root);
}

Task<Status> CallKeeper::keep_late_records(LegId leg) {
  CO_ASSIGN_OR_RETURN(std::vector<EvaluatedCall> calls, co_await reader_.read_calls(std::vector{leg}));
  Status status;
  for (EvaluatedCall& call : calls) {
    status.Update(call.status);
    if (!call.awaits_keep()) continue;
    if (call.has_unkept_leg)
      CO_RETURN_IF_ERROR(co_await write_keep_records(quorum_, call.manifest, pb::KeepRecord::CARRIED));
    if (call.unkept_fragments.empty()) continue;
    pb::ReadDeletionLogRequest request;
    for (const LegScope& call_leg : call.legs) request.add_kept_block_keys(make_leg_key(call_leg.id));
    CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page,
                        co_await read_deletion_log(context_, context_.name, request));
    const LoggedCopies logged_copies(page);
    std::vector<pb::Record> copies = call.unkept_fragments;
    const Status copy_status = co_await copy_blocks(
        context_.loop, copies,
        std::bind_front(&CallKeeper::copy_or_recover_block, this, std::cref(logged_copies)));
    // A block that has expired stays a gap.
    if (!absl::IsNotFound(copy_status)) status.Update(copy_status);
    status.Update(co_await write_kept_fragments(quorum_, call.legs.front().id,
                                                std::move(call.unkept_fragments), std::move(copies)));
  }
  co_return status;
}

// The original comes first, because the store nodes can have been rolled back with the index.
Task<StatusOr<pb::BlockLocation>> CallKeeper::copy_or_recover_block(const LoggedCopies& logged_copies,
                                                                    pb::BlockLocation location) {
  const std::optional<pb::BlockLocation> logged = logged_copies.find_copy(location);
  const StatusOr<pb::BlockLocation> copy = co_await request_copy(std::move(location));
  if (logged && (copy.ok() ? logged->content() < copy->content() : absl::IsNotFound(copy.status())))
    co_return *logged;
  co_return copy;
}

// An index node has the keys of blocks, but may not read them.
Task<StatusOr<pb::BlockLocation>> CallKeeper::request_copy(pb::BlockLocation location) {
  std::vector<std::string> nodes;
  for (const auto view = context_.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_store() && !node.is_decommissioned() && !context_.peers.is_suspected(node.name()))
      nodes.push_back(node.name());
  }
  if (nodes.empty()) co_return absl::UnavailableError("no store node is reachable");
  // One node takes the copies of each interval, so that they share stripes.
  const std::string node = nodes[context_.clock.get_time() / kCopyTimeout % nodes.size()];
  co_return co_await context_.peers.call_rpc(node, kKeepBlock, location, kCopyTimeout);
}

}  // namespace callcap
