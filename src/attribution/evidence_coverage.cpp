#include "attribution/evidence_coverage.h"

#include "base/range_algebra.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// An endpoint sends a watermark only on request. Its binding needs none for this time after its start.
constexpr Duration kEndpointBindingValidity = kSecond;
constexpr Duration kSourceRetention = kHour;
// A proxy that has been silent for longer, and sends calls here, shows by their unexplained streams.
constexpr Duration kRoleTimeout = 10 * kMinute;
// A sender retries a delivery within this time.
constexpr Duration kRedeliveryTime = 3 * kSecond;
// Between two watermark requests to an idle source, if the first was answered and if it was not.
constexpr Duration kMinRequestInterval = kSecond;
constexpr Duration kRequestTimeout = 30 * kSecond;

}  // namespace

void EvidenceCoverage::add_update(const pb::PeerUpdate& update) {
  Source& source = sources_[update.sender()];
  source.role_deadline = 0;
  source.is_unrelated &= !update.is_periodic() && update.signaling().empty() && update.media().empty();
  // A node that has lost its state keeps its role.
  if (source.role != pb::PeerUpdate::PROXY && update.role() != pb::PeerUpdate::UNDETERMINED)
    source.role = update.is_periodic() ? pb::PeerUpdate::PROXY : update.role();
  add_hole(source, {source.watermark, update.previous_watermark()});
  for (const pb::TimeRange& loss : update.signaling_losses()) add_hole(source, from_proto(loss));
  for (const pb::TimeRange& omission : update.omissions())
    source.is_unrelated ? add_hole(source, from_proto(omission))
                        : peer_omissions_.add_range(from_proto(omission));
  // The next tick accounts for idle sources, of which all can answer at once.
  const bool can_change_earliest = source.is_periodic != update.is_periodic() ||
                                   (source.is_periodic && source.watermark == earliest_watermark_);
  if (update.watermark() >= source.watermark) {
    // The backlog of a source precedes its answer.
    if (source.is_periodic || source.is_requested || update.is_periodic() || source.watermark == 0)
      extension_ = enclose_ranges(extension_, {source.watermark, update.watermark()});
    source.is_requested &= update.watermark() + kTimeTolerance < source.request_time;
    source.watermark = update.watermark();
    source.is_periodic = update.is_periodic();
    HepCoverageBySender previous = std::exchange(source.hep_coverage, {});
    for (const pb::HepCoverage& sender : update.hep_coverage()) {
      HepCoverage& coverage = source.hep_coverage[sender.sender_key()] =
          std::move(previous[sender.sender_key()]);
      coverage.watermark = sender.watermark();
      coverage.is_verified = sender.is_verified();
      for (const pb::TimeRange& outage : sender.outages()) coverage.outages.add_range(from_proto(outage));
    }
  }
  if (can_change_earliest) update_earliest_watermark();
}

void EvidenceCoverage::expect_source(const std::string& node, Timestamp now) {
  if (sources_.try_emplace(node, Source{.role_deadline = now + kRoleTimeout, .request_time = now}).second)
    earliest_idle_watermark_ = 0;
}

void EvidenceCoverage::add_binding_source(const std::string& node) {
  if (const auto source = sources_.find(node); source != sources_.end())
    source->second.has_sent_binding = true;
}

void EvidenceCoverage::add_backlog(const TimeRange& range) {
  if (range.end > range.start + kRedeliveryTime) backlog_ = enclose_ranges(backlog_, range);
}

void EvidenceCoverage::advance_time(Timestamp now, HepCoverageBySender hep_coverage) {
  local_hep_coverage_ = std::move(hep_coverage);
  const Timestamp previous_hep_watermark = std::exchange(common_hep_coverage_.watermark, kMaxTimestamp);
  const auto add_hep_coverage = [&](const HepCoverageBySender& senders) {
    for (const auto& [key, coverage] : senders) {
      common_hep_coverage_.watermark = std::min(common_hep_coverage_.watermark, coverage.watermark);
      for (const TimeRange& outage : coverage.outages.get_ranges())
        common_hep_coverage_.outages.add_range(outage);
    }
  };
  add_hep_coverage(local_hep_coverage_);
  for (const auto& [name, source] : sources_) {
    if (source.may_forward_sip()) add_hep_coverage(source.hep_coverage);
  }
  extension_ =
      enclose_ranges(extension_, {previous_hep_watermark, std::min(common_hep_coverage_.watermark, now)});
  if (now > backlog_.end + kRedeliveryTime)
    extension_ = enclose_ranges(extension_, std::exchange(backlog_, {}));
  update_earliest_watermark();
}

void EvidenceCoverage::add_hole(Source& source, const TimeRange& range) {
  if (range.is_empty()) return;
  source.holes.add_range(range);
  last_hole_end_ = std::max(last_hole_end_, range.end);
}

void EvidenceCoverage::update_earliest_watermark() {
  earliest_watermark_ = earliest_idle_watermark_ = earliest_unused_watermark_ = kMaxTimestamp;
  for (const auto& [name, source] : sources_) {
    if (source.is_periodic) earliest_watermark_ = std::min(earliest_watermark_, source.watermark);
    if (!source.is_idle()) continue;
    Timestamp& earliest = source.is_unused() ? earliest_unused_watermark_ : earliest_idle_watermark_;
    earliest = std::min(earliest, source.watermark);
  }
}

void EvidenceCoverage::expire_sources(Timestamp now, absl::FunctionRef<bool(const std::string&)> is_member) {
  sources_.erase_if([&](const auto& entry) {
    const auto& [name, source] = entry;
    return source.watermark < now - kSourceRetention && !is_member(name);
  });
  for (auto& [name, source] : sources_) {
    if (source.role_deadline < now) source.role_deadline = 0;
  }
  update_earliest_watermark();
}

Timestamp EvidenceCoverage::find_local_loss_start(const TimeRange& range) const {
  Timestamp start = kMaxTimestamp;
  for (const TimeRange& loss : local_media_losses_.get_ranges()) {
    if (!intersect_ranges(loss, range).is_empty()) start = std::min(start, loss.start);
  }
  return start;
}

const HepCoverage& EvidenceCoverage::get_hep_coverage(const MediaBinding& binding) const {
  static const HepCoverage kNoCoverage;
  const auto source = sources_.find(binding.sender);
  const HepCoverageBySender& senders =
      source == sources_.end() ? local_hep_coverage_ : source->second.hep_coverage;
  const auto entry = senders.find(binding.hep.sender_key);
  return entry == senders.end() ? kNoCoverage : entry->second;
}

void EvidenceCoverage::add_hidden_hep_delay(const TimeRange& range) {
  hidden_hep_delays_.add_range(range);
  common_hep_coverage_.outages.add_range(range);
}

bool EvidenceCoverage::covers_binding(const MediaBinding& binding, const TimeRange& range) const {
  if (binding.sender.empty()) return !local_signaling_losses_.overlaps(range);
  const auto entry = sources_.find(binding.sender);
  if (entry == sources_.end() || entry->second.holes.overlaps(range)) return false;
  const Source& source = entry->second;
  if (source.watermark >= std::min(range.end + kTimeTolerance, binding.range.end)) return true;
  return !source.is_periodic && range.end <= binding.range.start + kEndpointBindingValidity;
}

bool EvidenceCoverage::covers_source(const std::string& node, const TimeRange& range) const {
  const auto entry = sources_.find(node);
  return entry != sources_.end() && entry->second.covers_range(range);
}

bool EvidenceCoverage::covers_local_signaling(const TimeRange& range) const {
  return common_hep_coverage_.covers_range(range) && !local_signaling_losses_.overlaps(range) &&
         !local_omissions_.overlaps(range);
}

bool EvidenceCoverage::covers_all_sources(const TimeRange& range) const {
  return has_all_bindings(range) && std::ranges::all_of(sources_, [&](const auto& entry) {
           return !entry.second.has_sent_binding || covers_source(entry.first, range);
         });
}

bool EvidenceCoverage::has_all_bindings(const TimeRange& range) const {
  return covers_nodes(FailureScope::Nodes::kUnused, range);
}

bool EvidenceCoverage::has_bindings_in_scope(const TimeRange& range) const {
  return covers_nodes(scope_.get_relevant_nodes(range.start), range);
}

bool EvidenceCoverage::covers_all_nodes(const TimeRange& range) const {
  return has_all_bindings(range) && std::ranges::all_of(sources_, [&](const auto& entry) {
           const Source& source = entry.second;
           const auto covers_copies = [&](const auto& sender) { return sender.second.covers_range(range); };
           return source.covers_range(range) &&
                  (!source.is_unrelated || std::ranges::all_of(source.hep_coverage, covers_copies));
         });
}

bool EvidenceCoverage::covers_nodes(FailureScope::Nodes nodes, const TimeRange& range) const {
  if (nodes == FailureScope::Nodes::kNone) return covers_local_signaling(range);
  const bool needs_unused_nodes = nodes == FailureScope::Nodes::kUnused;
  if (!covers_local_signaling(range) || peer_omissions_.overlaps(range) || has_silent_source(range.end) ||
      earliest_idle_watermark_ < range.end || (needs_unused_nodes && earliest_unused_watermark_ < range.end))
    return false;
  return range.start >= last_hole_end_ || std::ranges::none_of(sources_, [&](const auto& entry) {
           const Source& source = entry.second;
           return source.may_forward_sip() && (needs_unused_nodes || !source.is_unused()) &&
                  source.holes.overlaps(range);
         });
}

void EvidenceCoverage::request_binding_watermark(const MediaBinding& binding, Timestamp time) {
  const auto entry = sources_.find(binding.sender);
  const TimeRange range = {binding.range.start, time};
  if (entry != sources_.end() && !entry->second.is_periodic && !entry->second.holes.overlaps(range) &&
      !covers_binding(binding, range))
    requested_sources_.insert(binding.sender);
  if (binding.route_node.empty()) return;
  if (const auto route = sources_.find(binding.route_node);
      route == sources_.end() || (!route->second.is_periodic && route->second.watermark < time))
    requested_sources_.insert(binding.route_node);
}

EvidenceCoverage::WatermarkRequests EvidenceCoverage::take_watermark_requests(Timestamp now) {
  WatermarkRequests requests{std::exchange(requested_sources_, {})};
  const Timestamp all_node_time = std::exchange(requested_all_node_time_, 0);
  const Timestamp media_node_time = std::max(std::exchange(requested_media_node_time_, 0), all_node_time);
  const Timestamp idle_time = std::max(std::exchange(requested_time_, 0), media_node_time);
  if (has_silent_idle_source(idle_time) || media_node_time != 0) {
    for (auto& [name, source] : sources_) {
      const Timestamp time = source.may_forward_sip()  ? idle_time
                             : source.has_sent_binding ? media_node_time
                                                       : all_node_time;
      if (source.is_periodic || source.watermark >= time || source.request_time + kMinRequestInterval > now)
        continue;
      // Delivery is reliable, so a request is repeated only in case the source has lost its state.
      if (source.watermark + kTimeTolerance < source.request_time &&
          source.request_time + kRequestTimeout > now)
        continue;
      source.request_time = now;
      source.is_requested = true;
      if (source.is_unrelated) {
        requests.other_nodes.push_back(name);
      } else {
        requests.sources.insert(name);
      }
    }
  }
  std::ranges::sort(requests.other_nodes);
  for (const std::string& name : requests.sources) {
    if (const auto source = sources_.find(name); source != sources_.end()) source->second.is_requested = true;
  }
  return requests;
}

}  // namespace callcap
