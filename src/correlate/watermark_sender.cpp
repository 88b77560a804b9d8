#include "correlate/watermark_sender.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kDestinationTimeout = 30 * kSecond;
constexpr Duration kLossRepetitionTime = 10 * kSecond;

}  // namespace

void WatermarkSender::add_destination(const std::string& node) {
  binding_times_[node] = state_.now;
  role_ = pb::PeerUpdate::PROXY;
}

void WatermarkSender::add_local_binding() {
  if (role_ == pb::PeerUpdate::UNDETERMINED) role_ = pb::PeerUpdate::MEDIA;
}

void WatermarkSender::add_omission(const TimeRange& range) {
  state_.coverage.add_local_omission(range);
  role_ = pb::PeerUpdate::PROXY;
}

void WatermarkSender::add_peer_update(const pb::PeerUpdate& update) {
  if (update.requests_watermark() || (update.previous_watermark() == 0 && is_site_peer(update.sender())))
    state_.open_peer_update(update.sender());
}

bool WatermarkSender::is_site_peer(const std::string& node) const {
  const auto& sites = state_.topology->get_sites();
  const auto own = sites.find(state_.options.node);
  const auto other = sites.find(node);
  return state_.options.expects_site_peers && own != sites.end() && other != sites.end() && own != other &&
         own->second == other->second;
}

void WatermarkSender::announce_role() {
  const bool is_new_role = std::exchange(announced_role_, role_) != role_;
  if (!state_.options.expects_site_peers || (!is_new_role && announced_topology_ == state_.topology)) return;
  announced_topology_ = state_.topology;
  for (const auto& [node, site] : state_.topology->get_sites()) {
    if (node == state_.options.node) continue;
    if (!is_site_peer(node)) {
      state_.coverage.expect_remote_source(node);
      continue;
    }
    state_.coverage.expect_source(node, state_.now);
    if (!is_new_role && last_watermarks_.contains(node)) continue;
    state_.open_peer_update(node);
    announced_topology_ = nullptr;
  }
}

void WatermarkSender::queue_watermarks() {
  announce_role();
  // An expired destination gets one more update, which tells it not to expect another.
  for (const auto& [node, time] : binding_times_) state_.open_peer_update(node, state_.now);
  std::erase_if(binding_times_,
                [&](const auto& entry) { return entry.second + kDestinationTimeout < state_.now; });
}

void WatermarkSender::flush_updates() {
  for (auto& [node, addressed] : state_.peer_updates) {
    pb::PeerUpdate& update = addressed.update;
    update.set_sender(state_.options.node);
    update.set_role(role_);
    Timestamp& watermark = last_watermarks_[node];
    update.set_previous_watermark(watermark);
    watermark = state_.now;
    update.set_watermark(watermark);
    for (const auto& [key, coverage] : state_.coverage.get_local_hep_coverage()) {
      pb::HepCoverage& sender = *update.add_hep_coverage();
      sender.set_sender_key(key);
      sender.set_watermark(coverage.watermark);
      sender.set_is_verified(coverage.is_verified);
      for (const TimeRange& outage : coverage.outages.get_ranges()) {
        if (outage.end + kLossRepetitionTime > update.previous_watermark())
          *sender.add_outages() = to_proto(outage);
      }
    }
    update.set_is_periodic(binding_times_.contains(node));
    for (const TimeRange& loss : state_.coverage.get_local_signaling_losses().get_ranges()) {
      // The time before this engine is in every update, because any node may hold an earlier engine's
      // bindings.
      if (loss.start == 0 || loss.end + kLossRepetitionTime > update.previous_watermark()) {
        *update.add_signaling_losses() = to_proto(loss);
      }
    }
    for (const TimeRange& omission : state_.coverage.get_local_omissions().get_ranges()) {
      if (omission.end + kLossRepetitionTime > update.previous_watermark())
        *update.add_omissions() = to_proto(omission);
    }
    state_.output.peer_updates.push_back(std::move(addressed));
  }
  state_.peer_updates.clear();
}

}  // namespace callcap
