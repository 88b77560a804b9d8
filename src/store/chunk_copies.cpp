#include "store/chunk_copies.h"

#include <algorithm>
#include <map>

namespace callcap {
namespace {

auto find_copy(const pb::Segment& segment, size_t index, std::string_view holder) {
  return std::find_if(segment.copies().begin(), segment.copies().end(), [&](const pb::Segment::Copy& copy) {
    return copy.index() == index && copy.holder() == holder;
  });
}

}  // namespace

bool has_copy(const pb::Segment& segment, size_t index, std::string_view holder) {
  return find_copy(segment, index, holder) != segment.copies().end();
}

void add_copy(pb::Segment& segment, size_t index, const std::string& holder) {
  if (segment.holders(index) == holder || has_copy(segment, index, holder)) return;
  pb::Segment::Copy& copy = *segment.add_copies();
  copy.set_index(index);
  copy.set_holder(holder);
}

void replace_holder(pb::Segment& segment, size_t index, const std::string& holder) {
  if (const auto copy = find_copy(segment, index, holder); copy != segment.copies().end())
    segment.mutable_copies()->erase(copy);
  segment.set_holders(index, holder);
}

void promote_copies(pb::Segment& segment, ChunkReports& reports, CopyReports& copy_reports) {
  for (size_t position = 0; position < copy_reports.size(); ++position) {
    pb::Segment::Copy& copy = *segment.mutable_copies(position);
    std::optional<pb::ChunkState>& state = copy_reports[position].state;
    std::optional<pb::ChunkState>& report = reports[copy.index()];
    if (!state || !state->exists()) continue;
    const bool is_longer =
        segment.state() == pb::Segment::RECOVERED && state->is_exact() &&
        get_written_size(*state) > std::max(segment.chunk_size(), report ? get_written_size(*report) : 0);
    const bool replaces_lost_chunk = is_chunk_intact(segment, state) && !(report && report->exists());
    if (!is_longer && !replaces_lost_chunk) continue;
    copy.mutable_holder()->swap(*segment.mutable_holders(copy.index()));
    state.swap(report);
  }
}

void remove_unneeded_copies(const ClusterView& view, pb::Segment& segment, const ChunkReports& reports,
                            CopyReports& copy_reports) {
  for (size_t position = copy_reports.size(); position-- > 0;) {
    auto& [state, is_usable] = copy_reports[position];
    const std::optional<pb::ChunkState>& report = reports[segment.copies(position).index()];
    if (!is_chunk_intact(segment, report)) continue;
    const bool may_be_longer = !state || !state->is_exact() || !report->is_exact() ||
                               get_written_size(*state) > report->valid_size();
    if (segment.state() == pb::Segment::RECOVERED && may_be_longer) continue;
    if (std::exchange(is_usable, false) && !find_critical_chunks(view, segment, copy_reports).empty()) {
      is_usable = true;
      continue;
    }
    segment.mutable_copies()->DeleteSubrange(position, 1);
    copy_reports.erase(copy_reports.begin() + position);
  }
}

std::vector<size_t> find_critical_chunks(const ClusterView& view, const pb::Segment& segment,
                                         const CopyReports& copy_reports) {
  std::vector<const pb::NodeInfo*> holders;
  for (const std::string& holder : segment.holders()) holders.push_back(view.find_node(holder));
  for (size_t position = 0; const pb::Segment::Copy& copy : segment.copies()) {
    const bool is_usable = position >= copy_reports.size() || copy_reports[position].is_usable;
    ++position;
    const pb::NodeInfo* node = view.find_node(copy.holder());
    const pb::NodeInfo*& holder = holders[copy.index()];
    if (is_usable && node && holder && node->failure_domain() != holder->failure_domain()) holder = nullptr;
  }
  std::map<std::string_view, std::vector<size_t>> indexes_by_domain;
  for (size_t index = 0; index < holders.size(); ++index) {
    if (holders[index]) indexes_by_domain[holders[index]->failure_domain()].push_back(index);
  }
  std::vector<size_t> critical_indexes;
  for (const auto& [domain, indexes] : indexes_by_domain) {
    if (indexes.size() == 1 && get_parity_count(segment) > 0) continue;
    ChunkSet remaining = get_all_chunks(get_code(segment));
    for (const size_t index : indexes) remaining.reset(index);
    if (!is_recoverable(get_code(segment), remaining))
      critical_indexes.insert(critical_indexes.end(), indexes.begin(), indexes.end());
  }
  return critical_indexes;
}

}  // namespace callcap
