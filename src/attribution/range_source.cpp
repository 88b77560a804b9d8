#include "attribution/range_source.h"

#include <algorithm>

namespace callcap {

void RangeSource::add_ownership(SourceKind source_kind, Evidence relation, const Ownership& other) {
  if (!exists()) {
    ownership = other;
  } else if (!ownership.has_same_owner(other)) {
    ownership.add_candidates(other);
  }
  kind = source_kind;
  evidence = relation;
}

void RangeSource::add_range(SourceKind source_kind, Evidence relation, const StreamRange& range) {
  if (range.state == StreamRange::State::kPending)
    return add_ownership(source_kind, relation, {.kind = Ownership::Kind::kAmbiguous});
  add_ownership(source_kind, relation, range.verdict.get_ownership());
}

bool is_holder(const BindingMatches& matches, const CallReference& call) {
  return std::ranges::any_of(matches, [&](const BindingMatch& match) {
    return match.is_current() && match.binding->call.is_same_call(call);
  });
}

bool is_holder(const BindingMatches& matches, const Ownership& ownership) {
  return ownership.is_attributed() && is_holder(matches, ownership.call);
}

bool has_relay_control(const RangeContext& context, const BindingMatches& matches,
                       const StreamHistory& input) {
  return std::ranges::any_of(matches, &MediaBinding::is_relay_port, &BindingMatch::binding) ||
         std::ranges::any_of(context.bindings.find_bindings(input.key.destination),
                             &MediaBinding::is_relay_port);
}

bool has_current_pair(const BindingMatches& matches) {
  return std::ranges::any_of(
      matches, [](const BindingMatch& match) { return match.is_current() && match.has_both_addresses(); });
}

}  // namespace callcap
