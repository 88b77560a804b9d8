#include "rules/rule_store.h"

#include <fmt/format.h>

#include "cluster/catalog_messages.h"
#include "index/change_marker.h"
#include "index/logged_catalog.h"
#include "rules/rule_set.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr Duration kRefreshInterval = 500 * kMillisecond;
constexpr Duration kMaxResponseDelay = 1500 * kMillisecond;
// A write that has failed can reach a quorum at any later time.
constexpr Duration kScanInterval = kMinute;
constexpr Duration kMaxClockDifference = 2 * kSecond;

class RuleServer {
 public:
  RuleServer(NodeContext& context, IndexClient& index)
      : context_(context), index_(index), changed_(context.loop) {
    cursor_.set_process_id(context.loop.generate_random());
  }

  Task<> refresh_periodically() {
    while (true) {
      (co_await refresh_rules()).IgnoreError();
      co_await sleep_for(context_.loop, kRefreshInterval);
    }
  }

  Task<StatusOr<pb::RuleUpdate>> get_update(pb::RuleCursor known) {
    const bool is_own_cursor = known.process_id() == cursor_.process_id();
    if (is_own_cursor) {
      co_await changed_.wait_until([&] { return cursor_.sequence() != known.sequence(); }, kMaxResponseDelay);
    }
    pb::RuleUpdate update;
    *update.mutable_cursor() = cursor_;
    update.set_confirmed_at(confirmed_at_);
    if (is_own_cursor && known.sequence() == cursor_.sequence()) co_return update;
    for (const auto& [id, entry] : rules_) {
      if (!is_own_cursor || entry.sequence > known.sequence()) *update.add_rules() = entry.rule;
    }
    co_return update;
  }

 private:
  struct Entry {
    pb::Rule rule;
    uint64_t sequence = 0;
  };

  Task<Status> refresh_rules() {
    const Timestamp start = context_.clock.get_time();
    CO_ASSIGN_OR_RETURN(const Timestamp change_time, co_await read_change_marker(index_, kRuleMarkerName));
    const bool may_have_changed = scan_time_ <= change_time + kMaxRuleWriteDuration + kMaxClockDifference;
    if (change_time != 0 && (may_have_changed || scan_attempt_time_ + kScanInterval < start)) {
      scan_attempt_time_ = start;
      const StatusOr<std::vector<pb::Rule>> rules = co_await read_rules(index_);
      if (rules.ok()) {
        merge_rules(*rules, start);
      } else if (may_have_changed) {
        co_return rules.status();
      }
    }
    confirmed_at_ = start;
    changed_.notify_all();
    co_return absl::OkStatus();
  }

  void merge_rules(const std::vector<pb::Rule>& rules, Timestamp scan_time) {
    scan_time_ = scan_time;
    for (const pb::Rule& rule : rules) {
      Entry& entry = rules_[rule.id()];
      if (entry.sequence != 0 && entry.rule.removed_at() >= rule.removed_at()) continue;
      cursor_.set_sequence(cursor_.sequence() + 1);
      entry = {rule, cursor_.sequence()};
    }
    absl::erase_if(rules_, [&](const auto& entry) {
      const Timestamp removed_at = entry.second.rule.removed_at();
      return removed_at != 0 && removed_at + kRemovedRuleRetention < scan_time;
    });
  }

  NodeContext& context_;
  IndexClient& index_;
  Condition changed_;
  absl::flat_hash_map<uint64_t, Entry> rules_;
  pb::RuleCursor cursor_;
  Timestamp confirmed_at_ = 0;
  Timestamp scan_time_ = 0;  // The start of the latest successful scan.
  Timestamp scan_attempt_time_ = 0;
};

}  // namespace

std::string format_rule_id(uint64_t id) { return fmt::format("{:016x}", id); }

Task<Status> write_rule(NodeContext& context, Catalog& catalog, pb::Rule rule) {
  const Timestamp time = std::max(rule.created_at(), rule.removed_at());
  CO_RETURN_IF_ERROR(co_await write_change_marker(context.loop, catalog, kRuleMarkerName, time));
  const bool is_removed = rule.removed_at() != 0;
  CO_RETURN_IF_ERROR(co_await catalog.put_entry({kRuleKeyPrefix + format_rule_id(rule.id()),
                                                 is_removed ? 2U : 1U, rule.SerializeAsString(),
                                                 is_removed ? time + kRemovedRuleRetention : kMaxTimestamp}));
  if (context.clock.get_time() < time + kMaxRuleWriteDuration) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      "the index was too slow, so the change may take a minute to reach the nodes");
}

Task<StatusOr<pb::Rule>> read_rule(Catalog& catalog, std::string id) {
  CO_ASSIGN_OR_RETURN(const CatalogEntry entry, co_await catalog.get_entry(kRuleKeyPrefix + id));
  co_return parse_catalog_message<pb::Rule>(entry);
}

Task<StatusOr<std::vector<pb::Rule>>> read_rules(Catalog& catalog) {
  co_return co_await read_catalog_messages<pb::Rule>(catalog, kRuleKeyPrefix);
}

void serve_rules(NodeContext& context, IndexClient& index) {
  const auto server = std::make_shared<RuleServer>(context, index);
  register_rpc(context.network, kFollowRules,
               [server](pb::RuleCursor known) { return server->get_update(std::move(known)); });
  context.loop.spawn_task(server->refresh_periodically());
}

}  // namespace callcap
