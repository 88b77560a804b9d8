#include "signaling/call_admission.h"

namespace callcap::signaling {
namespace {

// Equals 90% of the table.
constexpr double kMaxLegTableUtilization = 1.2;

// Hashed again, so that the shed calls spread over all index shards.
double get_priority(const LegId& root) {
  return static_cast<double>(hash_integer(root.call_id_hash) >> 11) * 0x1p-53;
}

}  // namespace

void CallAdmission::set_limits(double level, uint64_t call_limit, std::string_view reason) {
  level_ = level;
  call_limit_ = call_limit;
  reason_ = reason;
}

std::optional<std::string> CallAdmission::decide_refusal(const Leg& leg, const TableUse& leg_table) {
  if (evicted_legs_.find_value(leg.id.tag_hash)) {
    evicted_legs_.take_value(leg.id.tag_hash);
    if (leg.is_start_missed) return leg_table.get_name();
  }
  if (active_leg_counts_.contains(leg.ancestry.root)) return std::nullopt;
  // A full table would give every call of the node a gap, so a leg whose start was missed is shed too.
  const bool may_refuse = leg.is_refusable || leg_table.get_utilization() > kMaxLegTableUtilization;
  std::optional<std::string> reason = may_refuse ? find_refusal(leg.ancestry.root, leg_table) : std::nullopt;
  ++(reason ? shed_call_count_ : admitted_call_count_);
  return reason;
}

std::optional<std::string> CallAdmission::find_refusal(const LegId& root, const TableUse& leg_table) const {
  if (active_leg_counts_.contains(root)) return std::nullopt;
  if (leg_table.get_utilization() > 1) return leg_table.get_name();
  if (get_priority(root) < level_ && active_leg_counts_.size() < call_limit_) return std::nullopt;
  return reason_;
}

void CallAdmission::set_leg_counted(Leg& leg, bool is_counted) {
  if (leg.is_counted == is_counted) return;
  leg.is_counted = is_counted;
  uint32_t& count = active_leg_counts_[leg.ancestry.root];
  count += is_counted ? 1 : -1;
  if (count == 0) active_leg_counts_.erase(leg.ancestry.root);
}

}  // namespace callcap::signaling
