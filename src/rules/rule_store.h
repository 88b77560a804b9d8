#pragma once

#include "index/index_client.h"
#include "proto/rules.pb.h"

// The recording rules in the catalog. Used on the event loop only.
namespace callcap {

// A removed rule still applies to the calls that started before, and to a capture log that is published late.
inline constexpr Duration kRemovedRuleRetention = 30 * kDay;

// An index node answers once its rules differ from the cursor's, or after at most 2 s.
inline constexpr RpcMethod<pb::RuleCursor, pb::RuleUpdate> kFollowRules{"rules.follow",
                                                                        RpcDelivery::kDeferred};

std::string format_rule_id(uint64_t id);

// Adds `rule`, or removes it if it has `removed_at`. Its latest time must be the present. After an error, the
// change may or may not take effect.
Task<Status> write_rule(NodeContext& context, Catalog& catalog, pb::Rule rule);
// `id` is a result of format_rule_id.
Task<StatusOr<pb::Rule>> read_rule(Catalog& catalog, std::string id);
// Includes the removed ones.
Task<StatusOr<std::vector<pb::Rule>>> read_rules(Catalog& catalog);

// Answers kFollowRules. Both arguments must be valid while the loop runs.
void serve_rules(NodeContext& context, IndexClient& index);

}  // namespace callcap
