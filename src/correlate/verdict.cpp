#include "correlate/verdict.h"

#include <algorithm>
#include <array>

namespace callcap {

std::string_view get_evidence_name(Evidence evidence) {
  static constexpr std::array<std::string_view, 11> kNames = {
      "none",           "forwarded_copy",    "upstream",           "continuity",
      "both_addresses", "signaling_address", "only_stream",        "source_address",
      "related_stream", "quoted_packet",     "forwarded_original",
  };
  return kNames.at(static_cast<size_t>(evidence));
}

bool Verdict::has_same_owner(const Verdict& other) const {
  return is_attributed() ? other.is_attributed_to(call)
                         : kind == other.kind && candidates == other.candidates;
}

std::vector<LegId> Verdict::get_affected_legs() const {
  return is_captured() ? std::vector{call.leg} : candidates;
}

void Verdict::set_ambiguous() {
  if (kind != Kind::kAmbiguous) *this = {.kind = Kind::kAmbiguous, .candidates = get_affected_legs()};
}

void Verdict::add_candidate(const LegId& leg) {
  set_ambiguous();
  insert_candidate(leg);
}

void Verdict::insert_candidate(const LegId& leg) {
  const auto position = std::ranges::lower_bound(candidates, leg);
  if (position == candidates.end() || *position != leg) candidates.insert(position, leg);
}

void Verdict::add_candidates(const Verdict& other) {
  set_ambiguous();
  for (const LegId& leg : other.get_affected_legs()) add_candidate(leg);
}

}  // namespace callcap
