#include "findings/stream_quality.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>

#include "findings/direct_media.h"
#include "findings/leg_graph.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/quality_windows.h"

namespace callcap {
namespace {

// Equipment impairment and packet loss robustness factors of the E-model.
struct CodecRating {
  const char* name_prefix;
  double impairment;
  double loss_robustness;
};

// The last entry matches every name.
constexpr CodecRating kCodecRatings[] = {{"G729", 11, 19}, {"G723", 15, 16.1}, {"", 0, 25.1}};

// Bounds the packets of `stream` that gaps on its node can hide, from the stream's mean packet rate.
uint64_t estimate_uncaptured_count(const pb::Manifest& manifest, const pb::Record& record) {
  // Silence suppression lowers the mean rate, and jitter moves packets across the boundaries of a gap.
  constexpr double kMinPacketRate = 50.0 / kSecond;
  constexpr double kRateMargin = 1.1;
  constexpr uint64_t kBoundaryPacketCount = 2;

  const pb::StreamRecord& stream = record.stream();
  const TimeRange range = from_proto(stream.range());
  RangeSet gaps = RangeSet(range) & get_gap_times(manifest, record.node());
  // A record ends where its stream is withheld, so such a gap in its active times is another stream's. That
  // stream can consist of this one's late packets.
  const auto may_hide_packets = [&](const pb::ManifestGap& gap) {
    return gap.node() == record.node() && (!has_reason(gap, GapReason::kAmbiguous) ||
                                           std::ranges::count(gap.shared_ssrcs(), stream.ssrc()) != 0);
  };
  if (std::ranges::none_of(manifest.gaps(), may_hide_packets)) gaps.remove_ranges(get_active_times(stream));
  const Duration gap_duration = get_total_duration(gaps);
  if (gap_duration == 0) return 0;
  const double mean_rate = static_cast<double>(count_distinct_packets(stream) + stream.lost_packet_count()) /
                           static_cast<double>(range.end - range.start);
  return std::llround(std::max(mean_rate, kMinPacketRate) * kRateMargin * gap_duration) +
         gaps.get_ranges().size() * kBoundaryPacketCount;
}

// True if `other` can hold the sequence numbers that `record` lacks, because its sender or route changed for
// a time.
bool is_same_sequence(const pb::Record& record, const pb::Record& other) {
  const pb::StreamRecord& left = record.stream();
  const pb::StreamRecord& right = other.stream();
  return &record != &other && left.ssrc() == right.ssrc() && right.protocol() == "rtp" &&
         (record.node() == other.node() || is_handover(record, other)) &&
         left.direction() == right.direction() &&
         (left.source() == right.source() || left.destination() == right.destination() ||
          (left.direction() != 0 && left.sender() == right.sender()));
}

// True if `other` is another SSRC between the same ports. Some senders number all their SSRCs with one
// counter.
bool is_same_socket_pair(const pb::Record& record, const pb::Record& other) {
  const pb::StreamRecord& left = record.stream();
  const pb::StreamRecord& right = other.stream();
  return left.ssrc() != right.ssrc() && right.protocol() == "rtp" && record.node() == other.node() &&
         left.interface() == right.interface() && left.direction() == right.direction() &&
         left.source() == right.source() && left.destination() == right.destination() &&
         left.media_type() == right.media_type();
}

// Estimates the packets of the runs of `stream` that start and end within `range`.
int64_t count_enclosed_packets(const pb::StreamRecord& stream, TimeRange range) {
  const RangeSet times = get_active_times(stream);
  Duration duration = 0;
  for (const TimeRange& run : times.get_ranges()) {
    if (range.start <= run.start && run.end <= range.end + 1) duration += run.end - run.start;
  }
  return std::llround(static_cast<double>(stream.packet_count()) * duration /
                      std::max<Duration>(1, get_total_duration(times)));
}

// Counts the DTMF events that have an SSRC of their own and sequence numbers of `record`.
int64_t count_shared_sequence_events(const pb::Manifest& manifest, const pb::Record& record) {
  int64_t count = 0;
  for (const pb::Record& other : manifest.streams()) {
    if (!is_same_socket_pair(record, other) || !is_event_codec(other.stream().codec())) continue;
    const Timestamp start = other.stream().range().start();
    const auto has_event = [&](const pb::StreamRecord::Interruption& interruption) {
      return interruption.skipped_count() > 0 && from_proto(interruption.range()).contains(start);
    };
    if (from_proto(record.stream().range()).contains(start) &&
        (other.stream().lost_packet_count() > other.stream().packet_count() / 2 ||
         std::ranges::any_of(record.stream().interruptions(), has_event)))
      count += other.stream().packet_count();
  }
  return count;
}

// A B2BUA that converts DTMF events to SIP INFO, or a relay that blocks them, can skip their sequence
// numbers.
int64_t count_removed_events(const pb::Manifest& manifest, const pb::Record& record) {
  if (record.stream().event_packet_count() != 0) return 0;
  uint32_t count = 0;
  std::optional<LegGraph> graph;
  for (const pb::Record& other : manifest.streams()) {
    if (other.stream().event_packet_count() <= count || is_same_socket_pair(record, other) ||
        !from_proto(other.stream().range()).overlaps(from_proto(record.stream().range())))
      continue;
    if (!graph) graph.emplace(manifest);
    if (graph->get_call_sender(other) == graph->get_call_sender(record))
      count = other.stream().event_packet_count();
  }
  return count;
}

// Counts the packets of other records that fill `interruption`, also if they arrive just after it.
int64_t count_packets_within(const pb::Manifest& manifest, const pb::Record& record,
                             const pb::StreamRecord::Interruption& interruption) {
  constexpr Duration kMaxReorderingDelay = 100 * kMillisecond;
  int64_t count = 0;
  for (const pb::Record& other : manifest.streams()) {
    TimeRange range = from_proto(interruption.range());
    if (other.stream().packet_count() <= interruption.skipped_count()) range.end += kMaxReorderingDelay;
    if (is_same_sequence(record, other) && range.contains(other.stream().range().start()))
      count += other.stream().packet_count();
    if (is_same_socket_pair(record, other) && !is_event_codec(other.stream().codec()))
      count += count_enclosed_packets(other.stream(), from_proto(interruption.range()));
  }
  return count;
}

using Interruptions = std::vector<pb::StreamRecord::Interruption>;

// Returns the time between the previous record of the same stream and `record`, unless a gap can explain it.
std::optional<pb::StreamRecord::Interruption> find_preceding_interruption(const pb::Manifest& manifest,
                                                                          const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  if (!stream.has_first_sequence_number()) return std::nullopt;
  const pb::StreamRecord* previous = nullptr;
  for (const pb::Record& other_record : manifest.streams()) {
    const pb::StreamRecord& other = other_record.stream();
    if (other_record.node() == record.node() && is_same_sequence(record, other_record) &&
        other.interface() == stream.interface() && other.range().start() < stream.range().start() &&
        (!previous || other.range().end() > previous->range().end()))
      previous = &other;
  }
  if (!previous || !previous->has_last_sequence_number() || previous->source() != stream.source() ||
      previous->destination() != stream.destination())
    return std::nullopt;
  const TimeRange range = {previous->range().end() - 1, stream.range().start()};
  if (range.is_empty() || !get_gap_times(manifest, record.node()).get_intersection(range).is_empty())
    return std::nullopt;
  pb::StreamRecord::Interruption interruption;
  *interruption.mutable_range() = to_proto(range);
  interruption.set_skipped_count(
      static_cast<uint16_t>(stream.first_sequence_number() - previous->last_sequence_number() - 1));
  return interruption;
}

// Returns the sequence numbers that the `interruptions` of `record` skip although no audio was lost. Adds the
// others to `windows`.
int64_t count_harmless_skips(const pb::Manifest& manifest, const pb::Record& record,
                             const Interruptions& interruptions, QualityWindows& windows) {
  // A sender follows an answer or a hold within this time.
  constexpr Duration kReactionTime = kSecond;
  const pb::StreamRecord& stream = record.stream();
  if (interruptions.empty()) return 0;
  RangeSet expected_times = get_talk_times(manifest);
  for (const pb::Record& other : manifest.streams()) {
    if (is_same_sequence(record, other)) expected_times.remove_ranges(get_active_times(other.stream()));
  }
  const Duration packet_time = std::clamp<Duration>(
      get_total_duration(get_active_times(stream)) / stream.packet_count(), 1, 20 * kMillisecond);
  int64_t count = 0;
  for (const pb::StreamRecord::Interruption& interruption : interruptions) {
    const TimeRange range = from_proto(interruption.range());
    const Duration duration = range.end - range.start;
    const Duration excused = get_total_duration(expected_times.get_complement(range));
    const int64_t skipped_count = interruption.skipped_count();
    // The sender cannot have sent that many packets in this time.
    const bool is_renumbering = skipped_count > 2 * duration / packet_time + 2;
    if (is_renumbering || is_between_media_changes(manifest, range) ||
        (excused > packet_time && duration - excused < kReactionTime)) {
      count += skipped_count;
    } else {
      const int64_t harmless_count =
          std::clamp(count_packets_within(manifest, record, interruption),
                     skipped_count * excused / std::max<Duration>(duration, 1), skipped_count);
      count += harmless_count;
      add_window_loss(range, skipped_count - harmless_count, windows);
    }
  }
  return count;
}

// Packets with an unrelated timestamp or another port form a stream of their own, and leave holes in the
// original.
int64_t count_separated_packets(const pb::Manifest& manifest, const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  int64_t count = 0;
  for (const pb::Record& other_record : manifest.streams()) {
    const pb::StreamRecord& other = other_record.stream();
    if (other_record.node() != record.node() || !is_same_sequence(record, other_record) ||
        other.interface() != stream.interface())
      continue;
    const RangeSet times = get_active_times(other);
    count += other.packet_count() * get_total_duration(times & get_active_times(stream)) /
             std::max<Duration>(1, get_total_duration(times));
  }
  return count;
}

// Two nodes do not share a capture path.
bool is_lossy_on_another_node(const pb::Manifest& manifest, const pb::Record& record) {
  return std::ranges::any_of(manifest.streams(), [&](const pb::Record& other) {
    return other.node() != record.node() && other.stream().ssrc() == record.stream().ssrc() &&
           2 * other.stream().lost_packet_count() > record.stream().lost_packet_count();
  });
}

// A receiver can count the packets of a stream that restarts with the same SSRC as duplicates, which cancel
// its losses.
bool may_have_restarted(const pb::Manifest& manifest, const pb::Record& record) {
  constexpr Duration kMaxClockError = 200 * kMillisecond;
  const pb::StreamRecord& stream = record.stream();
  return std::ranges::any_of(manifest.streams(), [&](const pb::Record& other) {
    const pb::StreamRecord& earlier = other.stream();
    return other.node() != record.node() && earlier.protocol() == "rtp" && earlier.ssrc() == stream.ssrc() &&
           earlier.destination() == stream.destination() &&
           earlier.range().start() < stream.range().start() - kMaxClockError &&
           earlier.range().end() < stream.range().start() + kMaxClockError;
  });
}

// Returns the share of `lost_count` that the receiver's RTCP does not refute. The rest is missing only in the
// capture, as when a mirror port drops packets.
double get_confirmed_share(const pb::Manifest& manifest, const pb::StreamRecord& stream, int64_t lost_count) {
  const pb::RtcpSummary* report = nullptr;
  for (const pb::Record& record : manifest.streams()) {
    const pb::RtcpSummary& rtcp = record.stream().rtcp();
    if (rtcp.reported_ssrc() == stream.ssrc() && rtcp.reception_time() < record.stream().range().end() &&
        is_rtcp_between(record.stream(), stream.destination(), stream.source()) &&
        rtcp.reception_time() > (report ? report->reception_time() : stream.range().start())) {
      report = &rtcp;
    }
  }
  if (!report) return 1;
  int64_t later_count = 0;
  for (const pb::StreamRecord::Interruption& interruption : stream.interruptions()) {
    if (interruption.range().end() > report->reception_time() - kSecond / 2)
      later_count += interruption.skipped_count();
  }
  const RangeSet active_times = get_active_times(stream);
  const double covered_share =
      static_cast<double>(get_total_duration(active_times.get_intersection({0, report->reception_time()}))) /
      std::max<Duration>(1, get_total_duration(active_times));
  if (covered_share < 0.5) return 1;
  const double share = (std::max(0, report->cumulative_lost()) / covered_share + later_count) / lost_count;
  return share < 0.25 ? share : 1;
}

QualityWindows decode_windows(const pb::StreamRecord& stream) {
  // A receiver conceals a delay up to the depth of its jitter buffer.
  constexpr Duration kJitterBufferDepth = 100 * kMillisecond;
  const pb::StreamRecord::Windows& lists = stream.windows();
  QualityWindows windows;
  Timestamp start = get_window_start(stream.range().start());
  for (int index = 0; index < lists.offsets_size(); ++index) {
    const auto get_value = [&](const auto& list) -> int64_t { return index < list.size() ? list[index] : 0; };
    pb::QualityWindow& window = windows[start += lists.offsets(index) * kQualityWindowDuration];
    window.set_lost_count(get_value(lists.lost_counts()));
    window.set_late_duration(get_value(lists.stall_milliseconds()) * kMillisecond -
                             get_value(lists.stall_counts()) * kJitterBufferDepth);
    window.set_jitter(get_value(lists.jitter_milliseconds()) * kMillisecond);
  }
  return windows;
}

// Nothing is known about a window that overlaps a gap.
void remove_unknown_windows(const pb::Manifest& manifest, const pb::Record& record, QualityWindows& windows) {
  if (windows.empty()) return;
  const RangeSet gaps = get_gap_times(manifest, record.node());
  std::erase_if(windows, [&](const auto& entry) {
    return !gaps.get_intersection({entry.first, entry.first + kQualityWindowDuration}).is_empty();
  });
}

}  // namespace

double estimate_mos(std::string_view codec, double loss_ratio, Duration jitter) {
  const CodecRating& rating = *std::ranges::find_if(kCodecRatings, [&](const CodecRating& candidate) {
    return absl::StartsWithIgnoreCase(std::string(codec), candidate.name_prefix);
  });
  const double loss_percent = 100 * loss_ratio;
  const double loss_impairment =
      rating.impairment + (95 - rating.impairment) * loss_percent / (loss_percent + rating.loss_robustness);
  // One packet time, and a jitter buffer of four times the jitter.
  const double delay_ms = 20 + 4.0 * jitter / kMillisecond;
  const double delay_impairment = 0.024 * delay_ms + 0.11 * std::max(0.0, delay_ms - 177.3);
  const double factor = std::clamp(93.2 - delay_impairment - loss_impairment, 0.0, 100.0);
  return std::max(1.0, 1 + 0.035 * factor + 7e-6 * factor * (factor - 60) * (100 - factor));
}

StreamQuality get_stream_quality(const pb::Manifest& manifest, const pb::Record& stream) {
  const pb::StreamRecord& statistics = stream.stream();
  StreamQuality quality;
  if (statistics.protocol() != "rtp" || statistics.packet_count() == 0) return quality;
  if (!is_event_codec(statistics.codec())) quality.windows = decode_windows(statistics);
  Interruptions interruptions(statistics.interruptions().begin(), statistics.interruptions().end());
  uint64_t missing_count = statistics.lost_packet_count();
  if (const auto interruption = find_preceding_interruption(manifest, stream))
    missing_count += interruptions.emplace_back(*interruption).skipped_count();
  if (is_event_codec(statistics.codec())) missing_count = 0;
  const int64_t lost_count =
      missing_count == 0
          ? 0
          : static_cast<int64_t>(missing_count - estimate_uncaptured_count(manifest, stream)) -
                count_harmless_skips(manifest, stream, interruptions, quality.windows) -
                count_separated_packets(manifest, stream) - count_shared_sequence_events(manifest, stream) -
                count_removed_events(manifest, stream);
  if (lost_count > 0) {
    const double share = is_lossy_on_another_node(manifest, stream) || may_have_restarted(manifest, stream)
                             ? 1
                             : get_confirmed_share(manifest, statistics, lost_count);
    quality.network_lost_count = std::llround(lost_count * share);
  }
  remove_unknown_windows(manifest, stream, quality.windows);
  quality.loss_ratio = static_cast<double>(quality.network_lost_count) /
                       static_cast<double>(count_distinct_packets(statistics) + quality.network_lost_count);
  quality.jitter = statistics.jitter();
  quality.mos = estimate_mos(statistics.codec(), quality.loss_ratio, quality.jitter);
  return quality;
}

}  // namespace callcap
