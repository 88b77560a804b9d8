#include "index/earliest_end.h"

#include "fragment/fragment.h"
#include "manifest/call.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// True if `other` can end the leg of the open state `first`, or start another call with its LegId.
bool may_supersede(const pb::Record& other, const pb::Record& first) {
  const pb::LegRecord& state = other.leg_state();
  const Duration start_delay = state.start() - first.leg_state().start();
  return state.is_start_missed() || (state.answered_at() != 0 && state.end() != 0) ||
         start_delay > (other.node() == first.node() ? 0 : kTailDuration);
}

}  // namespace

std::optional<EarliestEnd> find_earliest_end(std::string_view values) {
  std::vector<pb::Record> states;
  std::set<std::string> nodes;
  Timestamp last_media = 0;
  bool has_link = false;
  pb::Record record;
  for (const std::string_view value : split_values(values)) {
    const pb::Record::FactCase fact = read_record_header(value).fact;
    if (fact == pb::Record::kShed || fact == pb::Record::kSeal || fact == pb::Record::kDeletion)
      return std::nullopt;
    has_link |= fact == pb::Record::kLink;
    if (fact != pb::Record::kLegState && fact != pb::Record::kFragment && fact != pb::Record::kExpectation)
      continue;
    if (!record.ParseFromArray(value.data(), value.size())) continue;
    nodes.insert(record.has_expectation() ? record.expectation().expected_node() : record.node());
    if (record.has_leg_state()) states.push_back(record);
    if (const pb::FragmentRecord& fragment = record.fragment(); fragment.has_last_media_offset())
      last_media = std::max(last_media, get_slice_start(fragment.slice()) + fragment.last_media_offset());
  }
  if (states.empty()) return std::nullopt;
  const pb::Record& first = *std::ranges::min_element(states, {}, [](const pb::Record& state) {
    return std::tuple(state.leg_state().start(), -state.time(), -state.leg_state().end());
  });
  const pb::LegRecord& state = first.leg_state();
  const bool has_ended = state.end() != 0;
  const auto may_supersede_first = [&](const pb::Record& other) { return may_supersede(other, first); };
  if (state.is_start_missed() || (!has_ended && std::ranges::any_of(states, may_supersede_first)))
    return std::nullopt;
  return EarliestEnd{has_ended ? state.end() : std::max(get_signaling_time(first), last_media),
                     has_ended,
                     state.start(),
                     first.node(),
                     std::move(nodes),
                     has_link};
}

}  // namespace callcap
