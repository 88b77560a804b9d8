#include "findings/forks.h"

#include <map>
#include <numeric>
#include <set>

#include "findings/leg_graph.h"
#include "findings/leg_roles.h"
#include "records/conversions.h"

namespace callcap::faults {
namespace {

// Returns the attempts before the answer, without those to a host that passes the call on.
std::vector<const pb::Attempt*> list_callee_attempts(const pb::Manifest& manifest) {
  const LegGraph graph(manifest);
  std::vector<const pb::Attempt*> attempts;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (is_recording_leg(manifest, leg) || graph.is_reversed_leg(leg)) continue;
    for (const pb::Attempt& attempt : leg.state().attempts()) {
      if (attempt.start() < manifest.legs(0).state().answered_at()) attempts.push_back(&attempt);
    }
  }
  std::set<IpAddress> proxies;
  for (const pb::Attempt* attempt : attempts) proxies.insert(get_address(attempt->source()));
  if (!attempts.empty()) proxies.erase(get_address(attempts[0]->source()));
  std::erase_if(attempts, [&](const pb::Attempt* attempt) {
    return proxies.contains(get_address(attempt->destination()));
  });
  return attempts;
}

bool is_answered(const pb::Attempt& attempt) { return attempt.final_status() / 100 == 2; }

bool is_origin(const CallMedia& call, const pb::MediaHop& hop) {
  return !hop.received().is_tapped() && !call.is_relayed(hop);
}

// True if `hop` is a stream of an answered leg other than the first.
bool is_of_answered_child_leg(const pb::Manifest& manifest, const pb::MediaHop& hop) {
  return std::ranges::any_of(manifest.streams(), [&](const pb::Record& record) {
    if (record.stream().source() != hop.source() || record.stream().destination() != hop.destination())
      return false;
    const pb::ManifestLeg* leg = find_stream_leg(manifest, record);
    return leg && leg != &manifest.legs(0) &&
           get_answered_range(leg->state()).contains(std::midpoint(hop.range().start(), hop.range().end()));
  });
}

// True if the sender of `hop` gets no audio, while another sender of its direction does.
bool is_abandoned_stream(const CallMedia& call, const pb::MediaHop& hop) {
  const auto get_answered_times = [&](const pb::MediaHop& candidate) {
    const RangeSet answered_times =
        call.talk_times & call.collect_active_times([&](const pb::MediaHop& reverse) {
          return is_reverse_hop(candidate, reverse);
        });
    return get_total_duration(answered_times) >= kMinSustainedDuration ? answered_times : RangeSet();
  };
  const RangeSet times = get_active_times(hop) & call.talk_times;
  const bool may_be_transcoded =
      hop.has_sent() && std::ranges::any_of(call.hops, [&](const pb::MediaHop* input) {
        return input->received().node() == hop.sent().node() && input->direction() == hop.direction() &&
               input->codec() != hop.codec() &&
               from_proto(input->range()).overlaps(get_enclosing_range(times));
      });
  if (times.is_empty() || may_be_transcoded || !is_origin(call, hop) || !get_answered_times(hop).is_empty())
    return false;
  RangeSet replaced_times;
  const bool is_answered_party = is_of_answered_child_leg(call.manifest, hop);
  for (const pb::MediaHop* other : call.hops) {
    // A B2BUA's output is no fork of a party that it has called, although it can be mostly its own music.
    // Neither is an announcement that follows the party.
    if (hop.has_received() && other->sent().node() == hop.received().node() &&
        (is_answered_party || other->range().start() > hop.range().end() - kMaxPathDelay))
      continue;
    if (other->direction() == hop.direction() && other->ssrc() != hop.ssrc() &&
        other->range().end() > get_enclosing_range(times).start && is_origin(call, *other) &&
        !is_unacknowledged_fork(call.manifest, other->source()))
      replaced_times.add_ranges(get_answered_times(*other));
  }
  // Both parties of the fork that won may be silent.
  const bool is_early_media =
      hop.range().start() < get_enclosing_range(call.talk_times).start - kMaxPathDelay;
  return is_early_media ? !replaced_times.is_empty()
                        : 2 * get_total_duration(times & replaced_times) > get_total_duration(times);
}

// Returns the host of the first answer that each sender of attempts has received.
std::set<IpAddress> find_answering_hosts(const pb::Manifest& manifest) {
  std::map<IpAddress, const pb::Attempt*> first_answers;
  for (const pb::Attempt* attempt : list_callee_attempts(manifest)) {
    if (!is_answered(*attempt) || is_unacknowledged_fork(manifest, attempt->destination())) continue;
    const pb::Attempt*& first = first_answers[get_address(attempt->source())];
    if (!first || attempt->end() < first->end()) first = attempt;
  }
  std::set<IpAddress> hosts;
  for (const auto& [source, attempt] : first_answers) hosts.insert(get_address(attempt->destination()));
  return hosts;
}

// Returns the first hops of the callees' streams whose SIP host shows that they are not the answering
// party's.
std::vector<const pb::MediaHop*> list_losing_origins(const CallMedia& call) {
  const std::set<IpAddress> answering_hosts = find_answering_hosts(call.manifest);
  std::set<IpAddress> losing_hosts;
  for (const pb::Attempt* attempt : list_callee_attempts(call.manifest)) {
    if (const IpAddress host = get_address(attempt->destination()); !answering_hosts.contains(host))
      losing_hosts.insert(host);
  }
  if (losing_hosts.empty()) return {};
  const Timestamp setup_end = get_enclosing_range(call.talk_times).start + kMinSustainedDuration;
  std::vector<const pb::MediaHop*> origins;
  bool has_answering_origin = false;
  for (const pb::MediaHop* hop : call.hops) {
    if (hop->direction() != kCalleeToCaller || !is_origin(call, *hop)) continue;
    if (answering_hosts.contains(get_address(hop->source()))) {
      has_answering_origin = true;
    } else if (hop->range().start() < setup_end) {
      origins.push_back(hop);
    }
  }
  // A party can have different hosts for SIP and media.
  std::erase_if(origins, [&](const pb::MediaHop* hop) {
    return !has_answering_origin && !losing_hosts.contains(get_address(hop->source()));
  });
  return origins;
}

// True if `hop` is a relay's output and all its inputs are in `hops`.
bool has_only_inputs(const CallMedia& call, const pb::MediaHop& hop,
                     const std::set<const pb::MediaHop*>& hops) {
  if (hops.empty()) return false;
  std::vector<const pb::MediaHop*> inputs;
  std::ranges::copy_if(call.hops, std::back_inserter(inputs),
                       [&](const pb::MediaHop* input) { return is_input_of(*input, hop); });
  const auto has_other_ssrc = [&](const pb::MediaHop* input) { return input->ssrc() != hop.ssrc(); };
  if (!std::ranges::all_of(inputs, has_other_ssrc)) std::erase_if(inputs, has_other_ssrc);
  // A relay can continue an output with another input.
  return !inputs.empty() && std::ranges::all_of(inputs, [&](const pb::MediaHop* input) {
    return hops.contains(input) && hop.range().end() < input->range().end() + kMaxPathDelay;
  });
}

// Media within one host is not captured. The proxy can send the other fork from another of its addresses.
bool has_fork_on_caller_host(const pb::Manifest& manifest, const std::vector<const pb::Attempt*>& attempts) {
  if (manifest.legs(0).state().attempts().empty()) return false;
  const IpAddress caller = get_address(manifest.legs(0).state().attempts(0).source());
  std::set<IpAddress> hosts;
  for (const pb::Attempt* attempt : attempts) {
    if (get_address(attempt->source()) != caller) hosts.insert(get_address(attempt->destination()));
  }
  return hosts.size() > 1 && hosts.contains(caller);
}

}  // namespace

bool is_unacknowledged_fork(const pb::Manifest& manifest, const std::string& endpoint) {
  const IpAddress host = get_address(endpoint);
  ptrdiff_t fork_count = 0;
  for (const pb::ManifestLeg& leg : manifest.legs())
    fork_count += std::ranges::count(leg.state().unacknowledged_forks(), host, get_address);
  if (fork_count == 0) return false;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    for (const pb::Attempt& attempt : leg.state().attempts()) {
      if (get_address(attempt.source()) == host) return false;
      fork_count -= is_answered(attempt) && get_address(attempt.destination()) == host;
    }
  }
  return fork_count >= 0;
}

bool may_have_uncaptured_conversation(const CallMedia& call) {
  std::set<std::string_view> directions;
  bool is_on_media_path = std::ranges::any_of(
      call.manifest.legs(), [](const pb::ManifestLeg& leg) { return !leg.state().media_nodes().empty(); });
  for (const pb::Record& record : call.manifest.streams())
    is_on_media_path |= record.stream().direction() == 0;
  for (const pb::MediaHop* hop : call.hops) {
    is_on_media_path |= hop->received().is_tapped();
    if (hop->range().end() > get_enclosing_range(call.talk_times).start + kMinSustainedDuration)
      directions.insert(hop->direction());
  }
  if (directions.contains(kCallerToCallee) && directions.contains(kCalleeToCaller)) return false;
  const auto has_direct_candidates = [](const pb::ManifestLeg& leg) {
    return leg.state().has_direct_candidates();
  };
  if (directions.empty() && std::ranges::any_of(call.manifest.legs(), has_direct_candidates)) return true;
  // The media nodes include those of a second answer, which the caller ends at once.
  std::vector<const pb::Attempt*> attempts = list_callee_attempts(call.manifest);
  if (is_on_media_path)
    std::erase_if(attempts, [](const pb::Attempt* attempt) { return !is_answered(*attempt); });
  if (attempts.size() < 2) return false;
  if (has_fork_on_caller_host(call.manifest, attempts)) return true;
  std::map<IpAddress, std::set<std::string_view>> forks;
  for (const pb::Attempt* attempt : attempts)
    forks[get_address(attempt->source())].insert(attempt->destination());
  return std::ranges::any_of(forks, [](const auto& entry) { return entry.second.size() > 1; });
}

std::vector<const pb::MediaHop*> list_conversation_hops(const CallMedia& call) {
  const std::vector<const pb::MediaHop*> losing_origins = list_losing_origins(call);
  std::set<const pb::MediaHop*> losing_hops(losing_origins.begin(), losing_origins.end());
  std::vector<const pb::MediaHop*> hops;
  // A relay's input precedes its output in `call.hops`.
  for (const pb::MediaHop* hop : call.hops) {
    if (has_only_inputs(call, *hop, losing_hops) || is_abandoned_stream(call, *hop)) losing_hops.insert(hop);
    if (!losing_hops.contains(hop)) hops.push_back(hop);
  }
  return hops;
}

}  // namespace callcap::faults
