#include "api/subscriber_store.h"

#include <fmt/format.h>

#include "api/subscriber_number.h"
#include "cluster/catalog_messages.h"
#include "cluster/credentials.h"
#include "index/change_marker.h"
#include "index/logged_catalog.h"

namespace callcap {
namespace {

constexpr char kProgressPrefix[] = "subscriber-progress/";
constexpr Duration kFinishedActionRetention = 30 * kDay;
constexpr Duration kPreviewRetention = kHour;

// The entry does not reveal the number without `id`, which only the client has.
std::string make_preview_key(std::string_view id, std::string_view number, bool includes_kept) {
  return "erasure-preview/" + hash_token(fmt::format("{} {} {}", includes_kept, number, id));
}

}  // namespace

Task<Status> write_action(NodeContext& context, Catalog& catalog, pb::SubscriberAction action) {
  const Timestamp now = context.clock.get_time();
  CO_RETURN_IF_ERROR(co_await write_change_marker(context.loop, catalog, kActionMarkerName, now));
  CO_RETURN_IF_ERROR(co_await catalog.put_entry(
      {.key = kActionKeyPrefix + action.id(),
       .version = action.is_finished()                             ? 3U
                  : action.kind() == pb::SubscriberAction::RELEASE ? 2U
                                                                   : 1U,
       .value = action.SerializeAsString(),
       .expires_at = action.is_finished() ? now + kFinishedActionRetention : kMaxTimestamp,
       .erases_earlier_values = action.is_finished()}));
  if (!action.is_finished() || action.kind() != pb::SubscriberAction::ERASURE) co_return absl::OkStatus();
  co_return co_await catalog.put_entry({.key = kErasurePlanKeyPrefix + action.id(),
                                        .version = UINT32_MAX,
                                        .expires_at = now + kFinishedActionRetention,
                                        .erases_earlier_values = true});
}

Task<StatusOr<pb::SubscriberAction>> read_action(Catalog& catalog, std::string id) {
  CO_ASSIGN_OR_RETURN(const CatalogEntry entry, co_await catalog.get_entry(kActionKeyPrefix + id));
  co_return parse_catalog_message<pb::SubscriberAction>(entry);
}

Task<StatusOr<std::vector<pb::SubscriberAction>>> read_open_actions(IndexClient& index) {
  CO_ASSIGN_OR_RETURN(const Timestamp change_time, co_await read_change_marker(index, kActionMarkerName));
  if (change_time == 0) co_return std::vector<pb::SubscriberAction>();
  CO_ASSIGN_OR_RETURN(auto actions,
                      co_await read_catalog_messages<pb::SubscriberAction>(index, kActionKeyPrefix));
  std::erase_if(actions, std::mem_fn(&pb::SubscriberAction::is_finished));
  // Release 0.5.0 took a number with the exit code 011 for a national one.
  for (pb::SubscriberAction& action : actions) action.set_number(make_subscriber_number(action.number()));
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

Task<StatusOr<std::string>> write_preview_plan(NodeContext& context, Catalog& catalog, std::string number,
                                               bool includes_kept, pb::ErasurePlan plan) {
  const std::string id = generate_token();
  CO_RETURN_IF_ERROR(
      co_await catalog.put_entry({make_preview_key(id, number, includes_kept), 1, plan.SerializeAsString(),
                                  context.clock.get_time() + kPreviewRetention}));
  co_return id;
}

Task<StatusOr<pb::ErasurePlan>> read_preview_plan(Catalog& catalog, std::string id, std::string number,
                                                  bool includes_kept) {
  const StatusOr<CatalogEntry> entry =
      co_await catalog.get_entry(make_preview_key(id, number, includes_kept));
  if (absl::IsNotFound(entry.status())) {
    co_return absl::InvalidArgumentError(
        "nothing was erased, because the list is over an hour old, or was made for another number or another "
        "choice of kept calls; list the calls again");
  }
  CO_RETURN_IF_ERROR(entry.status());
  co_return parse_catalog_message<pb::ErasurePlan>(*entry);
}

Task<Status> write_plan(Catalog& catalog, std::string id, pb::ErasurePlan plan) {
  const uint64_t spared_count = plan.kept_call_ids_size() + plan.uncertain_call_ids_size();
  return catalog.put_entry({.key = kErasurePlanKeyPrefix + id,
                            .version = 1 + spared_count,
                            .value = plan.SerializeAsString(),
                            .erases_earlier_values = true});
}

Task<StatusOr<pb::ErasurePlan>> read_plan(Catalog& catalog, std::string id) {
  const StatusOr<CatalogEntry> entry = co_await catalog.get_entry(kErasurePlanKeyPrefix + id);
  if (!absl::IsNotFound(entry.status())) CO_RETURN_IF_ERROR(entry.status());
  co_return parse_catalog_message<pb::ErasurePlan>(entry.value_or(CatalogEntry()));
}

const pb::SubscriberAction* find_hold(std::span<const pb::SubscriberAction> holds,
                                      const std::set<std::string>& parties) {
  const auto hold = std::ranges::find_if(holds, [&](const pb::SubscriberAction& action) {
    return match_parties(action.number(), parties) != SubscriberMatch::kDifferent;
  });
  return hold == holds.end() ? nullptr : &*hold;
}

}  // namespace callcap
