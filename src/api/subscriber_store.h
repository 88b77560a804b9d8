#pragma once

#include <set>

#include "index/index_client.h"
#include "proto/subscribers.pb.h"

// Holds and erasures by number, in the catalog. Used on the event loop only.
namespace callcap {

Task<Status> write_action(NodeContext& context, Catalog& catalog, pb::SubscriberAction action);
Task<StatusOr<pb::SubscriberAction>> read_action(Catalog& catalog, std::string id);
// Returns those that are not finished, oldest first.
Task<StatusOr<std::vector<pb::SubscriberAction>>> read_open_actions(IndexClient& index);
Task<StatusOr<std::vector<pb::SubscriberAction>>> read_holds(IndexClient& index);

Task<Status> write_progress(NodeContext& context, Catalog& catalog, std::string id,
                            pb::SubscriberProgress progress);
// Returns no progress if the work on the present kind of `action` has not begun.
Task<StatusOr<pb::SubscriberProgress>> read_progress(Catalog& catalog, pb::SubscriberAction action);

// Stores the plan of a preview for an hour, and returns its id.
Task<StatusOr<std::string>> write_preview_plan(NodeContext& context, Catalog& catalog, std::string number,
                                               bool includes_kept, pb::ErasurePlan plan);
// Returns InvalidArgument unless `id` is of a recent preview with `number` and `includes_kept`.
Task<StatusOr<pb::ErasurePlan>> read_preview_plan(Catalog& catalog, std::string id, std::string number,
                                                  bool includes_kept);
// Of two plans of the erasure `id`, that with more spared calls stays.
Task<Status> write_plan(Catalog& catalog, std::string id, pb::ErasurePlan plan);
// Returns an empty plan if the erasure `id` has none.
Task<StatusOr<pb::ErasurePlan>> read_plan(Catalog& catalog, std::string id);

// Returns the first of `holds` whose number may be one of `parties`, or null.
const pb::SubscriberAction* find_hold(std::span<const pb::SubscriberAction> holds,
                                      const std::set<std::string>& parties);

}  // namespace callcap
