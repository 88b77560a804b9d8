#include "attribution/evidence_text.h"

#include <fmt/format.h>

#include <array>

namespace callcap {
namespace {

constexpr std::array kSourceNames = {"unknown", "none", "same_sender", "same_packets"};
constexpr std::array kCompletenessNames = {"unknown", "no_sign_of_other_call", "all_bindings", "all_nodes"};
constexpr std::array kLineageNames = {"unknown", "unrelated", "excluded", "owner"};
constexpr std::array kAddressNames = {"unknown", "none", "peer_only", "local_only", "offer", "host", "both"};
constexpr std::array kTimingNames = {"unknown",    "before_call", "start_unobserved", "during_call",
                                     "superseded", "at_end",      "after_end"};
constexpr std::array kExclusivityNames = {"unknown", "only_stream", "second_stream"};
constexpr std::array kLifetimeNames = {"unknown", "brief",           "running",
                                       "stopped", "precedes_answer", "lasts_with_call"};

const char* get_name(const auto& names, auto value) { return names.at(static_cast<size_t>(value)); }

}  // namespace

std::string format_evidence(const RangeEvidence& evidence) {
  std::string text = fmt::format("source={} completeness={}", get_name(kSourceNames, evidence.source),
                                 get_name(kCompletenessNames, evidence.completeness));
  for (const Candidate& candidate : evidence.candidates) {
    const CandidateFacts& facts = candidate.facts;
    text += fmt::format(" [{:04x} {} {} {} {} {}]", candidate.call.leg.tag_hash & 0xffff,
                        get_name(kLineageNames, facts.lineage), get_name(kAddressNames, facts.address),
                        get_name(kTimingNames, facts.timing), get_name(kExclusivityNames, facts.exclusivity),
                        get_name(kLifetimeNames, facts.lifetime));
  }
  return text;
}

}  // namespace callcap
