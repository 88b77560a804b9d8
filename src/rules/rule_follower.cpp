#include "rules/rule_follower.h"

#include "rules/rule_store.h"
#include "store/retention_tiers.h"

namespace callcap {
namespace {

constexpr Duration kRequestTimeout = 2 * kSecond;
constexpr Duration kRetryDelay = 250 * kMillisecond;
// An index node whose rules are older has lost its quorum.
constexpr Duration kMaxConfirmationAge = 2 * kSecond;
// Covers the error of cluster time, and the time until the capture thread applies a filter.
constexpr Duration kLeaseMargin = 250 * kMillisecond;

}  // namespace

const std::shared_ptr<const SelectorFilter>& RuleFollower::get_filter() {
  start_following();
  const bool is_stale = confirmed_at_ + kRuleLease - kLeaseMargin < context_.clock.get_time();
  if (!filter_ || is_stale != (filter_->stale_since != 0)) {
    SelectorFilter filter = rules_.make_filter();
    filter.stale_since = is_stale ? confirmed_at_ : 0;
    filter_ = std::make_shared<SelectorFilter>(std::move(filter));
  }
  return filter_;
}

Task<const RuleSet*> RuleFollower::wait_for_rules(Timestamp time) {
  start_following();
  // A log can be from before a step back of cluster time.
  time = std::min(time, context_.clock.get_time());
  co_await confirmed_.wait_until([&] { return time <= confirmed_at_ + kRuleLease - kLeaseMargin; });
  co_return &rules_;
}

Duration RuleFollower::get_default_retention() const { return get_payload_retention(context_); }

// A store node needs the rules only once it publishes a mirrored log.
void RuleFollower::start_following() {
  if (!std::exchange(is_following_, true)) context_.loop.spawn_task(follow_rules());
}

// Prefers a node that is not suspected, and then one of this site.
std::string RuleFollower::choose_index_node() {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  std::tuple<bool, bool, uint64_t, std::string> best;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (!node.is_index() || node.is_decommissioned()) continue;
    // The nodes of a site can all lack a quorum.
    const bool is_preferred = node.site() == view->get_site(context_.name) &&
                              context_.clock.get_time() < confirmed_at_ + 2 * kRuleLease;
    best = std::max(best, {!context_.peers.is_suspected(node.name()), is_preferred,
                           context_.loop.generate_random(), node.name()});
  }
  return std::get<std::string>(best);
}

Task<> RuleFollower::follow_rules() {
  if (standalone_rules_) {
    for (const pb::Rule& rule : co_await standalone_rules_->load_rules()) rules_.add_rule(rule);
    filter_.reset();
  }
  std::map<std::string, pb::RuleCursor> cursors;
  Timestamp expiry_time = 0;
  for (std::string node = choose_index_node();;) {
    const StatusOr<pb::RuleUpdate> update =
        co_await context_.peers.call_rpc(node, kFollowRules, cursors[node], kRequestTimeout);
    const Timestamp now = context_.clock.get_time();
    if (update.ok()) {
      cursors[node] = update->cursor();
      for (const pb::Rule& rule : update->rules()) {
        if (rules_.add_rule(rule)) filter_.reset();
      }
      // Cluster time can step back.
      confirmed_at_ = std::min(now, std::max(confirmed_at_, update->confirmed_at()));
      confirmed_.notify_all();
      if (standalone_rules_) co_await standalone_rules_->apply_update(*update);
    }
    if (now >= expiry_time) {
      expiry_time = now + kHour;
      if (rules_.erase_removed_rules(now - kRemovedRuleRetention)) filter_.reset();
    }
    if (update.ok() && now < update->confirmed_at() + kMaxConfirmationAge) continue;
    co_await sleep_for(context_.loop, kRetryDelay);
    node = choose_index_node();
  }
}

}  // namespace callcap
