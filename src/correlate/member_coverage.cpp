#include "correlate/member_coverage.h"

#include "records/conversions.h"

namespace callcap {
namespace {

// After the end of a slice. It exceeds the margin that the evidence needs, and leaves the rest of
// kAttributionDelay for the reply.
constexpr Duration kRequestDelay = 600 * kMillisecond;
constexpr Duration kExpectationTimeout = 5 * kMinute;

LossHistory read_losses(const google::protobuf::RepeatedPtrField<pb::TimeRange>& ranges) {
  LossHistory losses;
  for (const pb::TimeRange& range : ranges) losses.add_range(from_proto(range));
  return losses;
}

void write_ranges(const LossHistory& losses, google::protobuf::RepeatedPtrField<pb::TimeRange>& ranges) {
  for (const TimeRange& range : losses.get_ranges()) *ranges.Add() = to_proto(range);
}

}  // namespace

void MemberCoverage::add_peer_update(const pb::PeerUpdate& update) {
  ReportedCoverage& node = nodes_[update.sender()];
  if (update.watermark() < node.watermark) return;
  if (node.watermark < update.previous_watermark())
    node.lost_updates.add_range({node.watermark, update.previous_watermark()});
  node.watermark = update.watermark();
  if (!update.has_capture_losses()) {
    // An engine that has lost its state sends its first updates before it has the rules.
    for (const pb::TimeRange& loss : update.signaling_losses()) {
      if (loss.start() == 0) node.signaling_losses.add_range(from_proto(loss));
    }
    return;
  }
  node.signaling_losses = read_losses(update.capture_losses().signaling());
  node.media_losses = read_losses(update.capture_losses().media());
  node.decryption_losses = read_losses(update.capture_losses().decryption());
  HepCoverageBySender previous = std::exchange(node.hep_coverage, {});
  for (const pb::HepCoverage& sender : update.hep_coverage()) {
    HepCoverage& copies = node.hep_coverage[sender.sender_key()] = std::move(previous[sender.sender_key()]);
    copies.watermark = sender.watermark();
    copies.is_verified = sender.is_verified();
    for (const pb::TimeRange& outage : sender.outages()) copies.outages.add_range(from_proto(outage));
  }
}

const ReportedCoverage& MemberCoverage::find_coverage(const std::string& node) const {
  static const ReportedCoverage kNoCoverage;
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? kNoCoverage : entry->second;
}

void MemberCoverage::expect_node(const std::string& node) {
  if (node != state_.options.node) expected_nodes_[node] = state_.now;
}

void MemberCoverage::request_watermarks() {
  get_local_coverage().hep_coverage = state_.coverage.get_local_hep_coverage();
  if (state_.now % kSliceDuration != kRequestDelay) return;
  std::erase_if(expected_nodes_,
                [&](const auto& entry) { return entry.second + kExpectationTimeout < state_.now; });
  for (const auto& [node, time] : expected_nodes_) {
    if (state_.topology->get_sites().contains(node))
      state_.open_peer_update(node).set_requests_watermark(true);
  }
}

void MemberCoverage::write_losses(pb::PeerUpdate& update) const {
  const ReportedCoverage& local = find_coverage(state_.options.node);
  pb::CaptureLosses& losses = *update.mutable_capture_losses();
  write_ranges(local.signaling_losses, *losses.mutable_signaling());
  write_ranges(local.media_losses, *losses.mutable_media());
  write_ranges(local.decryption_losses, *losses.mutable_decryption());
}

}  // namespace callcap
