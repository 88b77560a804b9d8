#include "api/call_retention.h"

#include <fmt/format.h>

#include "api/http_message.h"
#include "cluster/deleted_blocks.h"
#include "index/call_keeper.h"
#include "index/logged_catalog.h"
#include "index/tombstone_check.h"
#include "records/conversions.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr size_t kIntentPageSize = 256;
// A keep waits this long for a concurrent deletion to succeed or to be refused.
constexpr Duration kIntentTimeout = 5 * kSecond;
constexpr Duration kIntentPollInterval = 200 * kMillisecond;

// A deletion can write its tombstones for this long.
constexpr Duration kDeletionTimeout = kMinute;
// How far the clock of a replica may lag that of a node that keeps a call.
constexpr Duration kMaxReplicaClockLag = 10 * kSecond;
constexpr char kNewlyKeptPrefix[] = "newly-kept/";
// A release has written its records within this time of its entry, or has failed.
constexpr Duration kReleaseTimeout = 15 * kSecond;
// That of the intents of release 0.4.0, whose deletions have no deadline.
constexpr uint64_t kUnlimitedIntentVersion = 1;

// A deletion's intent is a catalog entry under its call's root leg. The value is the manifest id, and empty
// once the intent is withdrawn. The version of a standing intent is the deadline of its tombstones.
std::string make_intent_prefix(const pb::LegId& leg) {
  return fmt::format("deleting/{:016x}-{:016x}/", leg.call_id_hash(), leg.tag_hash());
}

Task<Status> withdraw_intent(IndexClient& index, CatalogEntry intent) {
  ++intent.version;
  intent.value.clear();
  return index.put_entry(std::move(intent));
}

// Withdraws `intent` if its deletion can write no further tombstone, and has written none for `call`.
Task<Status> withdraw_failed_intent(NodeContext& context, IndexClient& index, CatalogEntry intent,
                                    const pb::Manifest& call) {
  if (intent.version == kUnlimitedIntentVersion ||
      std::cmp_less(context.clock.get_time() - kMaxReplicaClockLag, intent.version))
    co_return absl::UnavailableError("the deletion is in progress");
  std::vector<LegId> legs;
  for (const pb::ManifestLeg& leg : call.legs()) legs.push_back(from_proto(leg.id()));
  CO_RETURN_IF_ERROR(co_await spread_tombstones(context, std::move(legs)));
  co_return co_await withdraw_intent(index, std::move(intent));
}

// True if an intent under `leg` names `call`, and its deletion can still erase that call unnoticed.
Task<StatusOr<bool>> has_deletion_intent(NodeContext& context, IndexClient& index, pb::LegId leg,
                                         const pb::Manifest& call) {
  for (std::string cursor;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<CatalogEntry> intents,
                        co_await index.scan_entries(make_intent_prefix(leg), cursor, kIntentPageSize));
    for (const CatalogEntry& intent : intents) {
      if (intent.value.empty()) continue;
      CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index.find_calls(intent.value));
      if (std::ranges::count(calls, call.id(), &pb::Manifest::id) == 0) continue;
      if (!(co_await withdraw_failed_intent(context, index, intent, call)).ok()) co_return true;
    }
    if (intents.size() < kIntentPageSize) co_return false;
    cursor = intents.back().key;
  }
}

// Returns true once no deletion that has missed the call's keep records can erase it, and false if one has.
Task<StatusOr<bool>> confirm_keep(NodeContext& context, IndexClient& index, std::string id) {
  EventLoop& loop = context.loop;
  const Timestamp deadline = loop.get_monotonic_time() + kIntentTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index.find_calls(id));
    if (calls.empty()) co_return false;
    bool is_contested = false;
    for (const pb::ManifestLeg& leg : calls.front().legs()) {
      CO_ASSIGN_OR_RETURN(const bool has_intent,
                          co_await has_deletion_intent(context, index, leg.id(), calls.front()));
      is_contested |= has_intent;
    }
    // An intent also names no call if its deletion has just succeeded.
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> later_calls, co_await index.find_calls(id));
    if (!is_contested && !later_calls.empty() && later_calls.front().id() == calls.front().id())
      co_return true;
    if (loop.get_monotonic_time() >= deadline) {
      co_return absl::UnavailableError(fmt::format(
          "an earlier deletion of call {} is in progress or has failed part-way, and may still erase it. The "
          "call is exempt from retention; fetch a copy to be safe",
          id));
    }
    co_await sleep_for(loop, kIntentPollInterval);
  }
}

Task<Status> check_call_is_unkept(IndexClient& index, HoldReader& holds, std::string id) {
  const StatusOr<std::vector<pb::Manifest>> calls = co_await index.find_calls(id);
  CO_RETURN_IF_ERROR(to_unavailable(calls.status()));
  for (const pb::Manifest& call : *calls) {
    // A hold keeps a call only some seconds after the hold's start and the call's seal.
    const StatusOr<bool> has_hold = co_await holds.has_hold(call);
    if (call.is_kept() || has_hold.value_or(false)) co_return absl::FailedPreconditionError("it is kept");
    CO_RETURN_IF_ERROR(to_unavailable(has_hold.status()));
  }
  co_return absl::OkStatus();
}

// A released call has an entry under the time at which it is due. The value is its manifest id.
std::string make_due_prefix(Timestamp due_time) {
  return fmt::format("{}{:016x}/", kReleasedCallKeyPrefix, due_time);
}

// The key of an entry ends with the retention from which its time was computed.
std::string make_retention_suffix(Duration retention) { return fmt::format("/{}", retention); }

// A key is never reused, because a removed entry stays removed.
Task<Status> schedule_expiry(NodeContext& context, Catalog& catalog, const pb::Manifest& call,
                             Duration min_delay) {
  const Duration retention = context.retention;
  const Timestamp due_time = std::max(context.clock.get_time() + min_delay, call.end() + retention);
  return catalog.put_entry({fmt::format("{}{:016x}{}", make_due_prefix(due_time),
                                        context.loop.generate_random(), make_retention_suffix(retention)),
                            1, call.id()});
}

}  // namespace

Task<Status> copy_and_keep_call(NodeContext& context, IndexClient& index, StoreClient& store,
                                pb::Manifest manifest, pb::KeepRecord::Reason reason) {
  std::vector<pb::Record> records(manifest.fragments().begin(), manifest.fragments().end());
  std::erase_if(records, [](const pb::Record& record) { return record.fragment().is_kept(); });
  Status status = to_unavailable(
      co_await copy_blocks(context.loop, records, std::bind_front(&StoreClient::keep_block, &store)));
  if (status.ok()) {
    CO_RETURN_IF_ERROR(to_unavailable(co_await index.keep_call(manifest, records, reason)));
    const StatusOr<bool> is_kept = co_await confirm_keep(context, index, manifest.id());
    if (!is_kept.ok() || *is_kept) co_return to_unavailable(is_kept.status());
    status = absl::NotFoundError(fmt::format("call {} was deleted before it was kept", manifest.id()));
  }
  // No record refers to the copies that succeeded.
  BlockLocations blocks;
  for (const pb::Record& record : records) add_kept_block(record.fragment(), blocks);
  (co_await put_deleted_blocks(index, std::move(blocks))).IgnoreError();
  co_return status;
}

Task<Status> delete_unkept_call(NodeContext& context, IndexClient& index, pb::Manifest manifest) {
  HoldReader holds(context.loop, index);
  co_return co_await delete_unkept_call(context, index, holds, std::move(manifest));
}

Task<Status> delete_unkept_call(NodeContext& context, IndexClient& index, HoldReader& holds,
                                pb::Manifest manifest) {
  const Timestamp deadline = context.clock.get_time() + kDeletionTimeout;
  const CatalogEntry intent{.key = fmt::format("{}{:016x}", make_intent_prefix(manifest.legs(0).id()),
                                               context.loop.generate_random()),
                            .version = static_cast<uint64_t>(deadline),
                            .value = manifest.id(),
                            .expires_at = context.clock.get_time() + context.retention};
  Status status = to_unavailable(co_await index.put_entry(intent));
  if (status.ok()) status = co_await check_call_is_unkept(index, holds, manifest.id());
  // The intent then stays, because the tombstones of a failed deletion can be on one replica.
  if (status.ok()) co_return to_unavailable(co_await index.delete_call(std::move(manifest), deadline));
  (co_await withdraw_intent(index, intent)).IgnoreError();
  co_return status;
}

Task<Status> note_kept_call(NodeContext& context, Catalog& catalog, std::string id) {
  const Timestamp now = context.clock.get_time();
  return catalog.put_entry({kNewlyKeptPrefix + id, static_cast<uint64_t>(now), id, now + 15 * kSecond});
}

Task<StatusOr<SearchPage>> find_kept_calls(IndexClient& index, std::string page_token) {
  constexpr size_t kPageSize = 1000;
  CO_ASSIGN_OR_RETURN(const auto notes, co_await index.scan_entries(kNewlyKeptPrefix, "", SIZE_MAX));
  CO_ASSIGN_OR_RETURN(SearchPage page,
                      co_await index.search_calls(
                          {.lists_only_kept = true, .page_size = kPageSize, .page_token = page_token}));
  if (page.missing_part && !page.missing_part->shards.empty())
    co_return absl::UnavailableError(page.missing_part->message);
  // The last page lists the noted calls that no page has. One from an earlier page can appear twice.
  if (!page.next_page_token.empty()) co_return page;
  for (const CatalogEntry& note : notes) {
    if (std::ranges::count(page.calls, note.value, &CallSummary::id) > 0) continue;
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index.find_calls(note.value));
    for (const pb::Manifest& call : calls) {
      if (call.keep_state().is_kept_directly()) page.calls.push_back(make_call_summary(call));
    }
  }
  co_return page;
}

Task<Status> release_kept_call(NodeContext& context, IndexClient& index, pb::Manifest manifest,
                               pb::KeepRecord::Reason reason) {
  const Timestamp start = context.clock.get_time();
  CO_RETURN_IF_ERROR(co_await schedule_expiry(context, index, manifest, kReleaseTimeout));
  std::vector<pb::Record> records;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    pb::KeepRecord& release =
        *records.emplace_back(make_record(from_proto(leg.id()), "", leg.state().start())).mutable_keep();
    release.set_reason(reason);
    release.set_version(manifest.keep_state().version() + 1);
    release.set_is_release(true);
  }
  Status status = co_await index.add_records(std::move(records));
  // The entry can have been processed while the call was still kept.
  if (context.clock.get_time() - start > kReleaseTimeout - kMaxReplicaClockLag)
    status.Update(co_await schedule_expiry(context, index, manifest, kReleaseTimeout));
  co_return status;
}

Task<Status> ReleasedCallExpiry::delete_expired_calls() {
  const Timestamp now = context_.clock.get_time();
  const Duration retention = context_.retention;
  // Only such a pass reads the entries that are not due.
  const bool is_full = now >= reset_time_ + kHour || retention != retention_;
  const std::string end_key = make_due_prefix(now);
  if (is_full) cursor_.clear();
  Status result;
  for (std::string start_after = cursor_; is_full || start_after < end_key;) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await index_.scan_entries(kReleasedCallKeyPrefix, start_after, kIntentPageSize));
    if (entries.empty()) break;
    std::vector<Task<Status>> tasks;
    std::string last_due_key = cursor_;
    for (const CatalogEntry& entry : entries) {
      const bool is_due = entry.key < end_key;
      if (is_due) last_due_key = entry.key;
      if (is_due || (is_full && !entry.key.ends_with(make_retention_suffix(retention))))
        tasks.push_back(process_entry(entry, is_due));
    }
    const std::vector<Status> statuses = co_await wait_for_all(context_.loop, std::move(tasks));
    // One call that fails must not hold up the others.
    for (const Status& status : statuses) result.Update(status);
    if (result.ok()) cursor_ = last_due_key;
    start_after = entries.back().key;
  }
  CO_RETURN_IF_ERROR(result);
  if (is_full) reset_time_ = now;
  retention_ = retention;
  co_return absl::OkStatus();
}

Task<Status> ReleasedCallExpiry::process_entry(CatalogEntry entry, bool is_due) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index_.find_calls(entry.value));
  for (const pb::Manifest& call : calls) {
    // Before the entry is due, its release can be in progress.
    if (call.is_kept() && !is_due) co_return absl::OkStatus();
    if (call.is_kept()) continue;
    // The retention can have changed.
    const bool is_expired =
        call.state() == pb::Manifest::SEALED && call.end() < context_.get_retention_horizon();
    Status status;
    if (is_expired) status = co_await delete_unkept_call(context_, index_, holds_, call);
    // A hold can be released before it has kept the call.
    if (!is_expired || absl::IsFailedPrecondition(status))
      status = co_await schedule_expiry(context_, index_, call, kMinute);
    CO_RETURN_IF_ERROR(status);
  }
  co_return co_await index_.put_entry(
      {.key = entry.key, .version = 2, .expires_at = context_.clock.get_time()});
}

}  // namespace callcap
