#include "correlate/fax_statistics.h"

namespace callcap {

int32_t FaxStatistics::add_packet(ByteView payload, Timestamp time) {
  // Over 500 pages. Entries in the middle are then dropped, so that the end of the fax is known.
  constexpr size_t kMaxSignalCount = 2048;
  constexpr int kWindowSize = 64, kMaxLostCount = 1000;
  // Senders repeat a packet within milliseconds, and a later fax on the same ports numbers its packets from
  // 0.
  constexpr Duration kMaxReorderingDelay = kSecond;
  const std::optional<UdptlPacket> packet = parse_udptl_packet(payload);
  if (!packet) return 0;
  int distance = static_cast<int16_t>(packet->sequence_number - last_sequence_number_);
  const bool is_recent = time - std::exchange(last_time_, time) <= kMaxReorderingDelay;
  if (received_bits_ == 0 || distance <= -kWindowSize || distance > kMaxLostCount ||
      (distance < 0 && !is_recent)) {
    decoder_ = {};
    received_bits_ = UINT64_MAX;
    distance = 1;
  } else if (distance <= 0) {
    const uint64_t bit = uint64_t{1} << -distance;
    return (std::exchange(received_bits_, received_bits_ | bit) & bit) == 0 ? -1 : 0;
  }
  received_bits_ = (distance < kWindowSize ? received_bits_ << distance : 0) | 1;
  last_sequence_number_ = packet->sequence_number;

  if (distance > std::ssize(packet->ifp_packets)) decoder_.discard_frame();
  for (size_t index = std::min<size_t>(distance, packet->ifp_packets.size()); index-- > 0;) {
    for (const FaxSignal signal : decoder_.add_packet(packet->ifp_packets[index])) {
      if (signals_.size() == kMaxSignalCount) signals_.erase(signals_.begin() + kMaxSignalCount / 2);
      signals_.push_back({time, signal});
    }
  }
  return distance - 1;
}

void FaxStatistics::fill_summary(TimeRange range, pb::FaxSummary& summary) const {
  for (const auto& [time, signal] : signals_) {
    if (!range.contains(time)) continue;
    summary.mutable_signals()->push_back(static_cast<char>(signal));
    summary.add_offset_milliseconds((time - range.start) / kMillisecond);
  }
}

}  // namespace callcap
