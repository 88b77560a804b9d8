#include "manifest/scoped_erasure.h"

#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"
#include "records/receipts.h"

namespace callcap {
namespace {

bool is_expected(const pb::Record& receipt, std::span<const pb::Record* const> expectations) {
  return std::ranges::any_of(expectations, [&](const pb::Record* record) {
    const pb::ExpectationRecord& expectation = record->expectation();
    return from_proto(record->leg()) == from_proto(receipt.leg()) &&
           expectation.expected_node() == receipt.node() &&
           expectation.binding_key() == receipt.receipt().binding_key() &&
           std::abs(expectation.range().start() - receipt.time()) <= kReceiptTolerance;
  });
}

}  // namespace

ScopedErasure::ScopedErasure(std::span<const pb::Record* const> records, const Deletions& deletions,
                             const ProgressByNode& progress)
    : deletions_(deletions), progress_(progress) {
  if (progress.empty()) return;
  std::vector<const pb::Record*> expectations;
  for (const pb::Record* record : records) {
    if (record->deletion().end() != 0) {
      DeletedLeg& leg = deleted_legs_[{from_proto(record->leg()), record->time()}];
      leg.end = std::min(leg.end, record->deletion().end());
      leg.sip_nodes.insert(record->deletion().sip_nodes().begin(), record->deletion().sip_nodes().end());
      erased_ranges_[from_proto(record->leg())].add_range({record->time(), record->deletion().end()});
    } else if ((record->has_expectation() || record->has_receipt()) && deletions.hides_record(*record)) {
      (record->has_receipt() ? unexpected_receipts_ : expectations).push_back(record);
    }
  }
  std::erase_if(unexpected_receipts_,
                [&](const pb::Record* receipt) { return is_expected(*receipt, expectations); });
}

const ScopedErasure::DeletedLeg* ScopedErasure::find_observed_leg(const pb::Record& record) const {
  const auto node = progress_.find(record.node());
  if (node == progress_.end()) return nullptr;
  const std::optional<TimeRange> range = deletions_.find_erasure_range(record);
  if (!range) return nullptr;
  const DeletedLeg& leg = deleted_legs_.at({from_proto(record.leg()), range->start});
  const TimeRange window = {std::min(leg.end, range->end),
                            std::max(range->end, record.time()) + kTailDuration};
  return node->second.signaling_ranges.contains_range(window) ? &leg : nullptr;
}

bool ScopedErasure::has_binding_of_unknown_node(const pb::Record& record) const {
  // A node forwards a binding, so its receipt concerns the records of the others too.
  return std::ranges::any_of(unexpected_receipts_, [&](const pb::Record* receipt) {
    return from_proto(receipt->leg()) == from_proto(record.leg()) &&
           receipt->time() <= record.time() + kTailDuration;
  });
}

bool ScopedErasure::may_erase_record(const pb::Record& record) const {
  // These have no personal data, and other decisions need them.
  if (record.has_receipt() || record.expectation().binding_key() != 0 || record.gap().has_withheld_stream() ||
      record.fragment().has_withheld_stream())
    return false;
  const DeletedLeg* leg = find_observed_leg(record);
  if (!leg || has_binding_of_unknown_node(record)) return false;
  if (record.has_link()) {
    const auto other = erased_ranges_.find(from_proto(record.link().other()));
    return other != erased_ranges_.end() && other->second.contains_range({record.time(), record.time() + 1});
  }
  // A node learns the call of a HEP report from another one, without a receipt.
  return !record.has_fragment() || record.fragment().has_last_media_offset() ||
         leg->sip_nodes.contains(record.node());
}

bool ScopedErasure::may_erase_call(const Call& call) const {
  const CallLeg& root = call.get_root();
  return std::ranges::any_of(root.records, [&](const pb::Record* link) {
    if (!link->has_link() || link->link().relation() != pb::LinkRecord::PARENT) return false;
    const DeletedLeg* parent =
        find_observed_leg(make_record(from_proto(link->link().other()), link->node(), link->time()));
    // Any other INVITE can name a parent that its node has never seen.
    const bool has_parent_on_node =
        link->link().evidence() == kReplacesEvidence ||
        std::ranges::any_of(root.states, [&](const pb::Record* state) {
          return state->node() == link->node() && state->leg_state().is_originated();
        });
    return parent && has_parent_on_node && parent->sip_nodes.contains(link->node());
  });
}

}  // namespace callcap
