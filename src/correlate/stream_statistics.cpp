#include "correlate/stream_statistics.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "protocol/payload_format.h"
#include "protocol/text.h"
#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap {
namespace {

constexpr size_t kMaxInterruptionCount = 16;
constexpr size_t kMaxPayloadUseCount = 8;
// A packet that is delayed by more packets than this does not continue its stream.
constexpr uint32_t kMissingBitCount = 64;
// An interruption is listed if it lasts this long or skips this many sequence numbers.
constexpr Duration kMinListedDuration = 2 * kSecond;
constexpr uint32_t kMinListedSkippedCount = 5;

}  // namespace

uint16_t get_tick_duration(uint32_t clock_rate) {
  return static_cast<uint16_t>(256 * kSecond / std::max(clock_rate, 8000U));
}

uint32_t RtpStatistics::add_interruption(TimeRange range, Duration media_duration, uint32_t skipped_count) {
  const Duration duration = range.end - range.start;
  // Lost packets advance both clocks too, but each by at most the longest usual packetization time.
  constexpr Duration kMaxPacketTime = 60 * kMillisecond;
  if (std::min(duration, media_duration) >= kMinPauseDuration + skipped_count * kMaxPacketTime &&
      duration < kMinListedDuration) {
    last_pause_time_ = range.start;
  }
  if (duration < kMinListedDuration && skipped_count < kMinListedSkippedCount) {
    windows_.add_loss(range.end, static_cast<int32_t>(skipped_count));
    return skipped_count;
  }
  interruptions_.push_back({range, skipped_count});
  if (interruptions_.size() <= kMaxInterruptionCount) return 0;
  const auto shortest = std::ranges::min_element(
      interruptions_, {}, [](const Interruption& item) { return item.range.end - item.range.start; });
  const auto lost_count = static_cast<uint32_t>(shortest->skipped_count);
  windows_.add_loss(shortest->range.end, static_cast<int32_t>(lost_count));
  interruptions_.erase(shortest);
  return lost_count;
}

void RtpStatistics::add_missing_packets(uint16_t sequence_number, uint32_t skipped_count) {
  const uint16_t shift = sequence_number - std::exchange(missing_end_, sequence_number);
  missing_bits_ = shift < kMissingBitCount ? missing_bits_ << shift : 0;
  missing_bits_ |= skipped_count < kMissingBitCount ? (uint64_t{1} << skipped_count) - 1 : UINT64_MAX;
}

bool RtpStatistics::remove_missing_packet(uint16_t sequence_number) {
  const uint16_t index = missing_end_ - 1 - sequence_number;
  const uint64_t bit = index < kMissingBitCount ? uint64_t{1} << index : 0;
  const bool is_missing = (std::exchange(missing_bits_, missing_bits_ & ~bit) & bit) != 0;
  if (is_missing) windows_.add_loss(0, -1);
  return is_missing;
}

void RtpStatistics::end_payload_run(uint8_t payload_type, uint32_t packet_count, Timestamp time) {
  auto use = std::ranges::find(payload_uses_, payload_type, &PayloadUse::payload_type);
  if (use == payload_uses_.end()) {
    if (payload_uses_.size() == kMaxPayloadUseCount)
      payload_uses_.erase(std::ranges::min_element(payload_uses_, {}, &PayloadUse::packet_count));
    use = payload_uses_.insert(payload_uses_.end(), {.payload_type = payload_type});
  }
  use->packet_count += packet_count - std::exchange(counted_packet_count_, packet_count);
  use->repeated_timestamp_count += std::exchange(repeated_timestamp_count_, 0);
  use->last_time = time;
}

uint16_t RtpStatistics::measure_tick_duration(Timestamp time, uint32_t rtp_timestamp,
                                              uint16_t tick_duration) {
  static constexpr std::array<uint32_t, 7> kClockRates = {8000, 16000, 24000, 32000, 44100, 48000, 90000};
  // Jitter must not be able to change a correct rate, so the measured one has to differ by a wide margin.
  constexpr double kMinRateError = 0.4;
  constexpr double kRateTolerance = 0.03;
  const Duration elapsed = time - clock_time_;
  if (elapsed < kSecond) return tick_duration;
  const double rate = static_cast<double>(rtp_timestamp - clock_timestamp_) * kSecond / elapsed;
  clock_time_ = time;
  clock_timestamp_ = rtp_timestamp;
  if (std::abs(rate * tick_duration / (256 * kSecond) - 1) < kMinRateError) return tick_duration;
  const auto match = std::ranges::find_if(
      kClockRates, [&](uint32_t standard) { return std::abs(rate / standard - 1) < kRateTolerance; });
  return match == kClockRates.end() ? tick_duration : get_tick_duration(*match);
}

void RtpStatistics::fill_record(std::string_view rtp_maps, bool is_sent, int64_t lost_count,
                                pb::StreamRecord& record) const {
  const TimeRange range = from_proto(record.range());
  for (const auto& [interruption_range, skipped_count] : interruptions_) {
    if (!range.contains(interruption_range.start) || !range.contains(interruption_range.end)) continue;
    pb::StreamRecord::Interruption& interruption = *record.add_interruptions();
    *interruption.mutable_range() = to_proto(interruption_range);
    interruption.set_skipped_count(skipped_count);
    lost_count += skipped_count;
  }
  record.set_lost_packet_count(std::max<int64_t>(0, lost_count));
  if (record.media_type().empty()) windows_.fill_record(record);
  bool suppresses_silence = last_pause_time_ >= range.start;
  const bool has_later_pause = last_pause_time_ > range.start ||
                               (!interruptions_.empty() && interruptions_.back().range.start > range.start);
  bool ends_with_event = false;
  std::tuple<bool, bool, bool, uint32_t> best_rank;
  std::set<std::string> codecs;
  for (const PayloadUse& use : payload_uses_) {
    PayloadFormat format = find_payload_format(rtp_maps, use.payload_type, is_sent);
    // Redundancy (RFC 2198) can carry audio or DTMF events. Only the packets of an event share a timestamp.
    if (text::equals_ignoring_case(format.codec, "red") &&
        2 * use.repeated_timestamp_count > use.packet_count)
      format.codec = "telephone-event";
    const bool is_in_range = use.last_time >= range.start;
    suppresses_silence |=
        format.is_comfort_noise() && (use.last_time > range.start || use.last_time >= range.end - 1);
    // Comfort noise at the start of a stream says nothing about its later pauses.
    if (format.is_comfort_noise()) {
      record.set_ends_in_talkspurt(
          TimeRange{range.start + has_later_pause, range.end - 1}.contains(use.last_time));
    }
    if (format.is_event() && is_in_range)
      record.set_event_packet_count(record.event_packet_count() + use.packet_count);
    ends_with_event |= format.is_event() && use.last_time >= range.end - 1;
    // Comfort noise, unlike events, shows that the sender's audio works.
    const std::tuple rank(is_in_range, !format.is_comfort_noise() && !format.is_event(), !format.is_event(),
                          use.packet_count);
    if (is_in_range && std::get<1>(rank) && !format.codec.empty()) codecs.emplace(format.codec);
    if (rank <= best_rank) continue;
    best_rank = rank;
    record.set_payload_type(use.payload_type);
    record.set_codec(std::string(format.codec));
  }
  codecs.erase(record.codec());
  record.mutable_other_codecs()->Add(codecs.begin(), codecs.end());
  if (ends_with_event) record.clear_ends_in_talkspurt();
  record.set_suppresses_silence(suppresses_silence);
}

void RtcpStatistics::add_reports(const RtcpReports& reports, Timestamp time) {
  if (reports.report_count == 0) return;
  const RtcpReportBlock& block = reports.block_count == 0 ? last_block_ : reports.last_block;
  ++stalled_report_count_;
  if (block.ssrc != last_block_.ssrc || block.highest_sequence != last_block_.highest_sequence) {
    add_loss_interval(block, time);
    reception_time_ = time;
    stalled_report_count_ = 0;
  }
  last_block_ = block;
  if (reports.sent_packet_count > sent_packet_count_) {
    sent_packet_count_ = reports.sent_packet_count;
    sending_time_ = last_time_;
  }
  last_time_ = time;
}

void RtcpStatistics::add_loss_interval(const RtcpReportBlock& block, Timestamp time) {
  constexpr size_t kMaxIntervalCount = 64;
  const bool is_first = block.ssrc != last_block_.ssrc || reception_time_ == 0;
  // A receiver starts to count with its first packet, about one interval before its first report.
  const LossInterval interval = {{is_first ? time - kQualityWindowDuration : reception_time_, time},
                                 block.cumulative_lost - (is_first ? 0 : last_block_.cumulative_lost)};
  // A receiver that alternates between senders has no first report for each, and one that restarts its count
  // states more loss than packets.
  if (interval.lost_count <= 0 || (is_first && reception_time_ != 0) ||
      (!is_first && interval.lost_count > int64_t{block.highest_sequence} - last_block_.highest_sequence))
    return;
  if (loss_intervals_.size() == kMaxIntervalCount) {
    // The two adjacent intervals with the least loss become one, which keeps the total.
    const auto count_pair = [](const LossInterval& first) {
      return first.lost_count + (&first + 1)->lost_count;
    };
    const auto first =
        std::ranges::min_element(loss_intervals_.begin(), loss_intervals_.end() - 1, {}, count_pair);
    *first = {{first->range.start, first[1].range.end}, count_pair(*first)};
    loss_intervals_.erase(first + 1);
  }
  loss_intervals_.push_back(interval);
}

void RtcpStatistics::fill_summary(TimeRange range, pb::RtcpSummary& summary) const {
  for (const auto& [interval_range, lost_count] : loss_intervals_) {
    if (!range.contains(interval_range.end)) continue;
    pb::RtcpSummary::LossInterval& interval = *summary.add_loss_intervals();
    interval.set_offset_milliseconds((interval_range.end - range.start) / kMillisecond);
    interval.set_duration_milliseconds((interval_range.end - interval_range.start) / kMillisecond);
    interval.set_lost_count(lost_count);
  }
  summary.set_cumulative_lost(last_block_.cumulative_lost);
  summary.set_jitter(last_block_.jitter);
  summary.set_reported_ssrc(last_block_.ssrc);
  summary.set_reception_time(reception_time_);
  summary.set_stalled_report_count(stalled_report_count_);
  summary.set_sending_time(sending_time_);
}

}  // namespace callcap
