#include "rules/standalone_rules.h"

#include <spdlog/spdlog.h>

#include "rules/rule_store.h"

namespace callcap {
namespace {

constexpr char kPath[] = "cluster/standalone-rules";
constexpr uint32_t kFormatVersion = 1;

}  // namespace

Task<std::vector<pb::Rule>> StandaloneRules::load_rules() {
  if (context_.is_standalone) {
    is_saved_ = false;
    co_return std::vector<pb::Rule>();
  }
  const StatusOr<SharedBytes> content = co_await run_in_worker(context_.loop, WorkerPool::kControl, [this] {
    return read_checked_file(context_.disk, kPath, kFormatVersion);
  });
  pb::RuleUpdate saved;
  if (content.ok()) {
    saved.ParseFromArray(content->data(), static_cast<int>(content->size()));
  } else if (!absl::IsNotFound(content.status())) {
    spdlog::error("cannot read the rules of the standalone node: {}", get_message(content.status()));
  }
  for (const pb::Rule& rule : saved.rules()) rules_[rule.id()] = rule;
  co_return std::vector(saved.rules().begin(), saved.rules().end());
}

Task<> StandaloneRules::apply_update(const pb::RuleUpdate& update) {
  for (const pb::Rule& rule : update.rules()) {
    if (context_.is_standalone) {
      rules_[rule.id()] = rule;
      is_saved_ = false;
    } else if (rules_.erase(rule.id()) != 0) {
      is_saved_ = false;
    }
  }
  // Before its first confirmation, the index has not read its rules.
  if (!is_saved_ && update.confirmed_at() != 0) is_saved_ = (co_await save_rules()).ok();
}

Task<Status> StandaloneRules::save_rules() {
  std::erase_if(rules_, [now = context_.clock.get_time()](const auto& entry) {
    return entry.second.removed_at() != 0 && entry.second.removed_at() + kRemovedRuleRetention < now;
  });
  pb::RuleUpdate saved;
  for (const auto& [id, rule] : rules_) *saved.add_rules() = rule;
  co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
    if (saved.rules().empty()) return context_.disk.remove_file(kPath);
    return replace_checked_file(context_.disk, kPath, kFormatVersion, as_bytes(saved.SerializeAsString()));
  });
}

void StandaloneRules::report_status(pb::NodeStatus& status) const {
  if (context_.is_standalone) return;
  const auto rule_count =
      std::ranges::count(rules_, 0, [](const auto& entry) { return entry.second.removed_at(); });
  if (rule_count == 0) return;
  raise_alert(
      status, "awaiting_repair",
      fmt::format("the node applies {} recording rules of its standalone index that the cluster lacks; "
                  "restore its backup, or remove {} from its data directory and restart it",
                  rule_count, kPath));
}

}  // namespace callcap
