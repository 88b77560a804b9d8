#include "manifest/named_parents.h"

#include "manifest/call.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// True if `link`, in the row of `header`, shows that a sniffer has found the leg's call.
bool resolves_header(const pb::Record& link, const pb::Record& header) {
  return link.has_link() && std::abs(link.time() - header.time()) < kTailDuration &&
         (link.link().relation() == pb::LinkRecord::PARENT ||
          (link.link().relation() == pb::LinkRecord::CHILD &&
           link.link().other().call_id_hash() == header.link().other().call_id_hash()));
}

pb::Record make_related_link(const pb::Record& header, const pb::Record& state,
                             const pb::Record& other_state) {
  pb::Record record = make_record(from_proto(state.leg()), header.node(), header.time());
  pb::LinkRecord& link = *record.mutable_link();
  link.set_relation(pb::LinkRecord::RELATED);
  *link.mutable_other() = other_state.leg();
  link.set_other_call_id(other_state.leg_state().call_id());
  link.set_evidence(kNamedCallEvidence);
  return record;
}

// Returns the last LegRecord of the latest use of a LegId that began by `time`, or null.
const pb::Record* find_last_state(std::span<const pb::Record* const> row, Timestamp time) {
  const pb::Record* last = nullptr;
  for (const pb::Record* record : row) {
    if (record->has_leg_state() && record->leg_state().start() <= time + kScopeMargin &&
        (!last || last->time() < record->time()))
      last = record;
  }
  return last;
}

}  // namespace

std::vector<uint64_t> list_unlinked_parents(std::span<const pb::Record> row_links) {
  std::vector<uint64_t> hashes;
  for (const pb::Record& header : row_links) {
    if (header.link().evidence() == kNamedParentEvidence &&
        std::ranges::none_of(row_links,
                             [&](const pb::Record& link) { return resolves_header(link, header); }))
      hashes.push_back(header.link().other().call_id_hash());
  }
  return hashes;
}

std::vector<pb::Record> make_named_parent_links(std::span<const pb::Record* const> records) {
  const auto is_header = [](const pb::Record* record) {
    return record->link().evidence() == kNamedParentEvidence;
  };
  if (std::ranges::none_of(records, is_header)) return {};
  const RecordsByLeg rows = group_by_leg(records);
  std::vector<pb::Record> links;
  for (const pb::Record* header : records) {
    if (!is_header(header)) continue;
    const auto& child_row = rows.at(from_proto(header->leg()));
    const pb::Record* child = find_last_state(child_row, header->time());
    if (!child || std::ranges::any_of(
                      child_row, [&](const pb::Record* link) { return resolves_header(*link, *header); }))
      continue;
    const uint64_t hash = header->link().other().call_id_hash();
    for (auto row = rows.lower_bound({hash, 0}); row != rows.end() && row->first.call_id_hash == hash;
         ++row) {
      const pb::Record* parent = find_last_state(row->second, header->time());
      if (!parent) continue;
      const Timestamp end = parent->leg_state().end();
      if (header->time() > (end != 0 ? end + kRingingTimeout : parent->time() + kInactivityTimeout)) continue;
      links.push_back(make_related_link(*header, *child, *parent));
      links.push_back(make_related_link(*header, *parent, *child));
    }
  }
  return links;
}

}  // namespace callcap
