#pragma once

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

// Returns the first of `holds` whose number is a party of `call`, or null.
const pb::SubscriberAction* find_hold(std::span<const pb::SubscriberAction> holds, const pb::Manifest& call);

}  // namespace callcap
