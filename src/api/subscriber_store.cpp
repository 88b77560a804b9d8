#include "api/subscriber_store.h"

#include "api/subscriber_number.h"
#include "cluster/catalog_messages.h"
#include "index/change_marker.h"

namespace callcap {
namespace {

constexpr char kActionPrefix[] = "subscriber/";
constexpr char kProgressPrefix[] = "subscriber-progress/";
constexpr char kMarkerName[] = "subscriber";
constexpr Duration kFinishedActionRetention = 30 * kDay;

}  // namespace

Task<Status> write_action(NodeContext& context, Catalog& catalog, pb::SubscriberAction action) {
  const Timestamp now = context.clock.get_time();
  CO_RETURN_IF_ERROR(co_await write_change_marker(context.loop, catalog, kMarkerName, now));
  co_return co_await catalog.put_entry(
      {.key = kActionPrefix + action.id(),
       .version = action.is_finished()                             ? 3U
                  : action.kind() == pb::SubscriberAction::RELEASE ? 2U
                                                                   : 1U,
       .value = action.SerializeAsString(),
       .expires_at = action.is_finished() ? now + kFinishedActionRetention : kMaxTimestamp,
       .erases_earlier_values = action.is_finished()});
}

Task<StatusOr<pb::SubscriberAction>> read_action(Catalog& catalog, std::string id) {
  CO_ASSIGN_OR_RETURN(const CatalogEntry entry, co_await catalog.get_entry(kActionPrefix + id));
  co_return parse_catalog_message<pb::SubscriberAction>(entry);
}

Task<StatusOr<std::vector<pb::SubscriberAction>>> read_open_actions(IndexClient& index) {
  CO_ASSIGN_OR_RETURN(const Timestamp change_time, co_await read_change_marker(index, kMarkerName));
  if (change_time == 0) co_return std::vector<pb::SubscriberAction>();
  CO_ASSIGN_OR_RETURN(auto actions,
                      co_await read_catalog_messages<pb::SubscriberAction>(index, kActionPrefix));
  std::erase_if(actions, std::mem_fn(&pb::SubscriberAction::is_finished));
  std::ranges::sort(actions, {}, &pb::SubscriberAction::created_at);
  co_return actions;
}

Task<StatusOr<std::vector<pb::SubscriberAction>>> read_holds(IndexClient& index) {
  CO_ASSIGN_OR_RETURN(auto actions, co_await read_open_actions(index));
  std::erase_if(actions, [](const pb::SubscriberAction& action) {
    return action.kind() != pb::SubscriberAction::HOLD;
  });
  co_return actions;
}

Task<Status> write_progress(NodeContext& context, Catalog& catalog, std::string id,
                            pb::SubscriberProgress progress) {
  const Timestamp now = context.clock.get_time();
  return catalog.put_entry(
      {kProgressPrefix + id, static_cast<uint64_t>(now), progress.SerializeAsString(),
       progress.kind() == pb::SubscriberAction::HOLD ? kMaxTimestamp : now + kFinishedActionRetention});
}

Task<StatusOr<pb::SubscriberProgress>> read_progress(Catalog& catalog, pb::SubscriberAction action) {
  const StatusOr<CatalogEntry> entry = co_await catalog.get_entry(kProgressPrefix + action.id());
  if (!absl::IsNotFound(entry.status())) CO_RETURN_IF_ERROR(entry.status());
  CO_ASSIGN_OR_RETURN(auto progress,
                      parse_catalog_message<pb::SubscriberProgress>(entry.value_or(CatalogEntry())));
  if (progress.kind() != action.kind()) progress.Clear();
  progress.set_kind(action.kind());
  co_return progress;
}

const pb::SubscriberAction* find_hold(std::span<const pb::SubscriberAction> holds, const pb::Manifest& call) {
  const auto hold = std::ranges::find_if(holds, [&](const pb::SubscriberAction& action) {
    return !list_matching_parties(call, action.number()).empty();
  });
  return hold == holds.end() ? nullptr : &*hold;
}

}  // namespace callcap
