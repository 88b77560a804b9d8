#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/packet_source.h"
#include "simulator/scheduler.h"

namespace callcap::testing {

struct ScheduledPacket {
  Bytes frame;
  Direction direction = Direction::kIngress;
  Timestamp call_start = 0;
  uint64_t call_id_hash = 0;
};

// The kernel state of one machine, which outlives its processes. Times are true time.
struct FakeRings {
  std::multimap<Timestamp, ScheduledPacket> packets;  // Past and future.
  std::vector<TimeRange> outages;                     // In which the hook is detached.
  std::optional<Timestamp> first_unmatched_drop;      // The next poll reports a loss from this time.
  std::set<Endpoint> capture_filters;
  Duration capacity = kHour;  // Only for PollResult::ring_fill: no packet is dropped.
  double max_fill = 0;
  Timestamp released_until = Scheduler::kStartTime;
  uint64_t engine_poll_count = 0;  // Each calls update_filters, unlike a poll that only moves packets.
  std::function<void()> on_poll;
  std::function<void()> on_filter_update;
};

// One process's reader of FakeRings. A position is a true time.
class FakePacketSource : public PacketSource {
 public:
  FakePacketSource(const Scheduler& scheduler, FakeRings& rings, Timestamp boot_time)
      : scheduler_(scheduler), rings_(rings), boot_time_(boot_time), position_(rings.released_until) {}

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  Timestamp get_start_time() const override { return position_ - boot_time_; }

  bool seek_position(std::string_view position) override {
    if (position.empty() || parse_position(position) < rings_.released_until) return false;
    position_ = parse_position(position);
    return true;
  }

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    if (rings_.on_poll) rings_.on_poll();
    const TimeRange range{position_, std::max(position_, until + boot_time_)};
    std::vector<Observation> observations;
    for (auto entry = rings_.packets.lower_bound(range.start); entry != rings_.packets.lower_bound(range.end);
         ++entry) {
      const auto& [time, packet] = *entry;
      if (std::ranges::any_of(rings_.outages, [&](const TimeRange& outage) { return outage.contains(time); }))
        continue;
      observations.push_back(
          {.time = time - boot_time_, .frame = packet.frame, .direction = packet.direction});
    }
    if (!observations.empty()) consumer(observations);
    position_ = range.end;
    PollResult result{.watermark = position_ - boot_time_, .position = std::to_string(position_)};
    result.ring_fill = static_cast<double>(scheduler_.get_time() - rings_.released_until) / rings_.capacity;
    rings_.max_fill = std::max(rings_.max_fill, result.ring_fill);
    for (const TimeRange& outage : rings_.outages) {
      if (!range.contains(outage.start)) continue;
      result.losses.push_back(
          {CaptureLoss::Scope::kDetached, {outage.start - boot_time_, outage.end - boot_time_}});
    }
    result.dropped_packet_count = rings_.first_unmatched_drop.has_value();
    if (const auto start = std::exchange(rings_.first_unmatched_drop, std::nullopt))
      result.losses.push_back(
          {CaptureLoss::Scope::kUnmatched, {*start - boot_time_, scheduler_.get_time() - boot_time_}});
    return result;
  }

  void release_position(std::string_view position) override {
    rings_.released_until = std::max(rings_.released_until, parse_position(position));
  }

  void update_filters(std::span<const FilterUpdate> updates) override {
    ++rings_.engine_poll_count;
    if (!updates.empty() && rings_.on_filter_update) rings_.on_filter_update();
    for (const FilterUpdate& update : updates) {
      for (std::set<Endpoint>* filters : {&own_filters_, &rings_.capture_filters}) {
        if (update.action == FilterUpdate::Action::kCapture) filters->insert(update.local);
        if (update.action == FilterUpdate::Action::kRemoveCapture) filters->erase(update.local);
      }
    }
  }
  bool remove_stale_filters() override {
    rings_.capture_filters = own_filters_;
    return false;
  }

 private:
  static Timestamp parse_position(std::string_view position) { return std::stoll(std::string(position)); }

  const Scheduler& scheduler_;
  FakeRings& rings_;
  const Timestamp boot_time_;
  const std::vector<CaptureInterface> interfaces_ = {{"eth0"}};
  Timestamp position_;
  std::set<Endpoint> own_filters_;
};

}  // namespace callcap::testing
