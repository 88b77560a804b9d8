#include "index/call_summary.h"

#include <cmath>

#include "findings/faults.h"
#include "findings/media_path.h"
#include "findings/quality_windows.h"
#include "manifest/manifest_json.h"

namespace callcap {
namespace {

double round_to_tenths(double value) { return std::round(value * 10) / 10; }

void add_audio_quality(const pb::Manifest& manifest, CallSummary& summary) {
  // In a shorter stream, one lost packet would dominate the call's figures.
  constexpr uint64_t kMinPacketCount = 50;
  const faults::CallMedia call(manifest);
  for (const pb::MediaHop* conversation_hop : call.hops) {
    const pb::MediaHop& hop = *conversation_hop;
    const pb::HopObservation& last = get_final_observation(hop);
    if (is_event_codec(hop.codec()) || last.packet_count() + last.network_lost_count() < kMinPacketCount)
      continue;
    const Rating rating = rate_observation(hop, last);
    const double mos = round_to_tenths(rating.mos);
    summary.mos = std::min(summary.mos.value_or(mos), mos);
    summary.loss_percent =
        std::max(summary.loss_percent.value_or(0), round_to_tenths(100 * rating.loss_ratio));
  }
  if (std::ranges::any_of(summary.finding_kinds,
                          [](const std::string& kind) { return kind.ends_with("_audio"); }))
    summary.mos = 1;
}

}  // namespace

CallSummary make_call_summary(const pb::Manifest& manifest) {
  std::set<std::string> nodes;
  std::vector<IpAddress> addresses;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    nodes.insert(leg.nodes().begin(), leg.nodes().end());
    for (const pb::Attempt& attempt : leg.state().attempts()) {
      for (const IpAddress& address : {get_address(attempt.source()), get_address(attempt.destination())}) {
        if (!address.is_unspecified() && std::ranges::count(addresses, address) == 0)
          addresses.push_back(address);
      }
    }
  }
  std::set<std::string> finding_kinds;
  for (const pb::Finding& finding : manifest.findings()) finding_kinds.insert(finding.kind());
  const pb::LegRecord& root = manifest.legs(0).state();
  CallSummary summary{.id = manifest.id(),
                      .call_id = root.call_id(),
                      .from_number = root.from_number(),
                      .to_number = root.to_number(),
                      .start = manifest.start(),
                      .end = manifest.end(),
                      .final_status = get_final_status(manifest),
                      .state = manifest.state(),
                      .nodes = {nodes.begin(), nodes.end()},
                      .finding_kinds = {finding_kinds.begin(), finding_kinds.end()},
                      .sip_addresses = std::move(addresses),
                      .is_kept = manifest.is_kept()};
  add_audio_quality(manifest, summary);
  for (const pb::MediaHop& hop : manifest.media_path())
    std::ranges::move(list_codecs(hop), std::inserter(summary.codecs, summary.codecs.end()));
  if (std::ranges::any_of(manifest.streams(),
                          [](const pb::Record& record) { return record.stream().has_fax(); }))
    summary.codecs.insert("T.38");
  return summary;
}

}  // namespace callcap
