#include "api/call_lookup.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "manifest/manifest_json.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxListedOutageCount = 100;

pb::ManifestGap make_lag_gap(const NodeCoverage& node, Timestamp now, const char* reason,
                             const char* message) {
  pb::ManifestGap gap;
  gap.set_node(node.node);
  gap.mutable_range()->set_start(node.covered_until);
  gap.mutable_range()->set_end(now);
  gap.set_reason(reason);
  gap.set_message(message);
  return gap;
}

// Returns the time ranges in which a call could have been missed, newest first.
std::vector<pb::ManifestGap> list_outages(const std::vector<NodeCoverage>& coverage,
                                          Timestamp retention_horizon, Timestamp now) {
  std::vector<pb::ManifestGap> outages;
  for (const NodeCoverage& node : coverage) {
    outages.insert(outages.end(), node.outages.begin(), node.outages.end());
    const bool is_lag_listed =
        !node.outages.empty() && node.outages.front().range().end() > node.covered_until;
    const Timestamp end = std::min(now, node.sniffer_until);
    if (is_lag_listed || end - node.covered_until <= kMaxNormalIndexLag) continue;
    outages.push_back(
        make_lag_gap(node, end, "index_lag", "the node is down, or its records have not reached the index"));
    outages.back().mutable_range()->set_start(std::max(node.covered_until, retention_horizon));
  }
  std::ranges::stable_sort(outages, std::greater(),
                           [](const pb::ManifestGap& gap) { return gap.range().end(); });
  return outages;
}

// Replaces the outages after the first kMaxListedOutageCount with one range for each node that encloses them.
void merge_earlier_outages(std::vector<pb::ManifestGap>& outages) {
  std::map<std::string, size_t> indexes_by_node;
  std::vector<pb::ManifestGap> merged;
  for (pb::ManifestGap& outage : outages) {
    if (merged.size() >= kMaxListedOutageCount) {
      if (const auto [entry, is_new] = indexes_by_node.try_emplace(outage.node(), merged.size()); !is_new) {
        pb::ManifestGap& enclosing = merged[entry->second];
        enclosing.mutable_range()->set_start(std::min(enclosing.range().start(), outage.range().start()));
        enclosing.set_message("the node had several outages in this time range");
        continue;
      }
    }
    merged.push_back(std::move(outage));
  }
  outages = std::move(merged);
}

// Returns each lag of up to kMaxNormalIndexLag, longest first. It can be the start of an outage.
std::vector<pb::ManifestGap> list_normal_lags(const std::vector<NodeCoverage>& coverage, Timestamp now) {
  std::vector<pb::ManifestGap> lags;
  for (const NodeCoverage& node : coverage) {
    if (now - node.covered_until > kMaxNormalIndexLag) continue;
    lags.push_back(make_lag_gap(node, now, "not_yet_indexed", "the node has not yet published this range"));
  }
  std::ranges::stable_sort(lags, {}, [](const pb::ManifestGap& gap) { return gap.range().start(); });
  return lags;
}

}  // namespace

Task<StatusOr<CallLookupResult>> look_up_call(IndexClient& index, std::string identifier,
                                              PreviewHandler handle_preview) {
  CallLookupResult lookup;
  CO_ASSIGN_OR_RETURN(lookup.manifests,
                      co_await index.find_calls_with_preview(identifier, std::move(handle_preview)));
  if (!lookup.manifests.empty()) co_return lookup;
  CO_ASSIGN_OR_RETURN(lookup.coverage, co_await index.get_coverage());
  // Coverage proves the absence only of records that are read after it.
  CO_ASSIGN_OR_RETURN(lookup.manifests, co_await index.find_calls(identifier));
  if (const std::optional<ManifestId> id = parse_manifest_id(identifier); id && lookup.manifests.empty()) {
    CO_ASSIGN_OR_RETURN(lookup.is_deleted, co_await index.is_call_deleted(*id));
  }
  co_return lookup;
}

HttpResponse report_not_found(const NodeContext& node, const std::string& identifier,
                              const CallLookupResult& lookup) {
  const std::vector<NodeCoverage>& coverage = lookup.coverage;
  const Timestamp now = node.clock.get_time();
  Timestamp retention_horizon = node.get_retention_horizon();
  for (const NodeCoverage& entry : coverage)
    retention_horizon = std::max(retention_horizon, entry.retention_horizon);
  const std::string horizon = format_time(retention_horizon);
  const std::optional<ManifestId> id = parse_manifest_id(identifier);
  std::vector<pb::ManifestGap> outages;
  std::vector<pb::ManifestGap> lags;
  std::string message;
  if (lookup.is_deleted) {
    message = fmt::format("call {} was deleted", identifier);
  } else if (id && id->start < retention_horizon) {
    message = fmt::format("call {} has expired; calls are retained since {}", identifier, horizon);
  } else {
    outages = list_outages(coverage, retention_horizon, now);
    lags = list_normal_lags(coverage, now);
    message = fmt::format("no call with Call-ID \"{}\" was found; calls are retained since {}", identifier,
                          horizon);
  }
  if (!outages.empty()) message += fmt::format("; capture outages that could hide it: {}", outages.size());
  if (!lags.empty()) {
    message += fmt::format("; a call that began after {} may not be indexed yet",
                           format_time(lags.front().range().start()));
  }
  Json body = {{"state", "not_found"},
               {"message", message},
               {"is_deleted", lookup.is_deleted},
               {"retention_horizon", horizon},
               {"outage_count", outages.size()},
               {"outages", Json::array()}};
  merge_earlier_outages(outages);
  outages.insert(outages.end(), lags.begin(), lags.begin() + std::min(lags.size(), kMaxListedOutageCount));
  for (const pb::ManifestGap& outage : outages) body["outages"].push_back(make_gap_json(outage));
  return make_json_response(body, 404);
}

}  // namespace callcap
