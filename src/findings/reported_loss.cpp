#include "findings/reported_loss.h"

#include <cmath>

#include "findings/media_path.h"
#include "findings/quality_windows.h"
#include "records/conversions.h"

namespace callcap {

pb::HopObservation get_reported_part(const pb::MediaHop& hop) {
  pb::HopObservation part = get_last_observation(hop);
  const RangeSet times = get_active_times(part);
  const RangeSet reported_times = times.get_intersection({0, hop.receiver_rtcp().reception_time()});
  if (reported_times.is_empty()) return part;
  const double share = static_cast<double>(get_total_duration(reported_times)) / get_total_duration(times);
  part.set_packet_count(std::llround(share * part.packet_count()));
  part.set_network_lost_count(std::llround(share * part.network_lost_count()));
  part.clear_ranges();
  for (const TimeRange& range : reported_times.get_ranges()) *part.add_ranges() = to_proto(range);
  return part;
}

void add_reported_loss(const pb::Manifest& manifest, const pb::Record& report, pb::MediaHop& hop) {
  // A report can be in transit, and a sender follows an answer or a hold, within this time.
  constexpr Duration kTolerance = kSecond;
  const pb::RtcpSummary& rtcp = report.stream().rtcp();
  // What a node receives is known better than its reports state.
  if (rtcp.loss_intervals().empty() || (hop.has_received() && !hop.received().is_tapped())) return;
  const pb::HopObservation& last = get_last_observation(hop);
  // The receiver counts each sequence number that the node misses too, also if it is no loss. Those between
  // two records are unknown.
  uint64_t missing_count = 0;
  RangeSet counted_times;
  bool is_reported_sender = false;
  bool continues_other_hop = false;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    continues_other_hop |= stream.protocol() == "rtp" && stream.ssrc() == hop.ssrc() &&
                           get_address(stream.destination()) == get_address(hop.destination()) &&
                           (stream.source() != hop.source() || stream.destination() != hop.destination()) &&
                           stream.range().start() + kTolerance < hop.range().start();
    if (stream.protocol() != "rtp" || stream.source() != hop.source() ||
        stream.destination() != hop.destination())
      continue;
    is_reported_sender |= stream.ssrc() == rtcp.reported_ssrc();
    if (stream.ssrc() != hop.ssrc() || !includes_node(last.node(), record.node()) ||
        stream.interface() != last.interface())
      continue;
    missing_count += stream.lost_packet_count();
    counted_times.add_range(from_proto(stream.range()));
  }
  if (!is_reported_sender) return;
  counted_times = (counted_times & get_talk_times(manifest)) - get_gap_times(manifest, last.node());

  QualityWindows windows;
  uint64_t reported_count = 0;
  for (const pb::RtcpSummary::LossInterval& interval : rtcp.loss_intervals()) {
    const TimeRange range = get_loss_range(report.stream().range().start(), interval);
    // The first report counts from the receiver's first packet, and the start of its interval is only
    // assumed.
    const bool is_first = range.start < report.stream().range().start();
    if (is_first && continues_other_hop) continue;
    const TimeRange known_range = {is_first ? std::max(range.start, hop.range().start()) : range.start,
                                   std::min(range.end, hop.range().end() + kTolerance)};
    const Duration duration = known_range.end - known_range.start;
    const RangeSet times = counted_times.get_intersection(known_range);
    if (known_range.end != range.end || times.get_ranges().size() != 1 ||
        duration - get_total_duration(times) > kTolerance ||
        interval.lost_count() > duration / get_packet_time(hop, last))
      continue;
    reported_count += interval.lost_count();
    add_window_loss(known_range, interval.lost_count(), windows);
  }
  if (reported_count <= missing_count) return;
  pb::HopObservation& reported = *hop.mutable_reported() = get_reported_part(hop);
  const uint64_t added_count = std::min(reported_count - missing_count, reported.packet_count());
  for (auto& [start, window] : windows)
    window.set_lost_count(window.lost_count() * added_count / reported_count);
  reported.set_packet_count(reported.packet_count() - added_count);
  reported.set_network_lost_count(reported.network_lost_count() + added_count);
  merge_windows(windows, reported);
}

}  // namespace callcap
