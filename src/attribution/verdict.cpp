#include "attribution/verdict.h"

#include <algorithm>
#include <array>

#include "base/status.h"

namespace callcap {

std::string_view get_evidence_name(Evidence evidence) {
  static constexpr std::array<std::string_view, 12> kNames = {
      "none",           "forwarded_copy",    "upstream",           "continuity",
      "both_addresses", "signaling_address", "only_stream",        "source_address",
      "related_stream", "quoted_packet",     "forwarded_original", "transcoded_copy",
  };
  return kNames.at(static_cast<size_t>(evidence));
}

bool is_address_evidence(std::string_view name) {
  using enum Evidence;
  constexpr std::array kAddressEvidence = {kBothAddresses, kSignalingAddress, kOnlyStream, kSourceAddress};
  return std::ranges::count(kAddressEvidence, name, get_evidence_name) > 0;
}

bool Ownership::has_same_owner(const Ownership& other) const {
  return is_attributed() ? other.is_attributed_to(call)
                         : kind == other.kind && candidates == other.candidates;
}

std::vector<LegId> Ownership::get_affected_legs() const {
  return is_captured() ? std::vector{call.leg} : candidates;
}

void Ownership::set_ambiguous() {
  if (kind != Kind::kAmbiguous) *this = {.kind = Kind::kAmbiguous, .candidates = get_affected_legs()};
}

void Ownership::add_candidate(const LegId& leg) {
  set_ambiguous();
  insert_candidate(leg);
}

void Ownership::insert_candidate(const LegId& leg) {
  const auto position = std::ranges::lower_bound(candidates, leg);
  if (position == candidates.end() || *position != leg) candidates.insert(position, leg);
}

void Ownership::add_candidates(const Ownership& other) {
  set_ambiguous();
  for (const LegId& leg : other.get_affected_legs()) add_candidate(leg);
}

Verdict::Verdict(const ProvenOwner& owner, Evidence owner_evidence)
    : Ownership{Kind::kAttributed, owner.get_candidate().sender, owner.get_candidate().is_shed,
                owner.get_candidate().call},
      evidence(owner_evidence) {}

Verdict::Verdict(Kind withheld_kind, std::vector<LegId> sorted_candidates)
    : Ownership{.kind = withheld_kind, .candidates = std::move(sorted_candidates)} {
  CALLCAP_CHECK(!is_attributed());
}

void Verdict::refine_call(const CallReference& reference) {
  if (call.has_leg(reference.leg) || call.has_leg(reference.root)) call = reference;
}

}  // namespace callcap
