#include "simulation/generated_rings.h"

#include <algorithm>

namespace callcap {

class GeneratedRings::Source : public PacketSource {
 public:
  explicit Source(GeneratedRings& rings) : rings_(rings), read_until_(rings.released_until_) {}

  const std::vector<CaptureInterface>& get_interfaces() const override { return rings_.interfaces_; }
  Timestamp get_start_time() const override { return rings_.released_until_; }

  bool seek_position(std::string_view position) override {
    if (position.size() != sizeof(Position)) return false;
    const auto [generation, time] = load_unaligned<Position>(as_bytes(position).data());
    const bool is_available = generation == rings_.generation_ && time >= rings_.released_until_;
    read_until_ = is_available ? time : rings_.released_until_;
    return is_available;
  }

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    rings_.capture_due_packets();
    const Timestamp now = rings_.clocks_->to_monotonic_time(rings_.scheduler_.get_time());
    const TimeRange range{read_until_, std::clamp(until, read_until_, now)};
    std::vector<Observation> observations;
    for (auto packet = find_packet(range.start), end = find_packet(range.end); packet != end; ++packet) {
      observations.emplace_back(packet->observation).frame = as_bytes(packet->frame);
    }
    if (!observations.empty()) consumer(observations);
    read_until_ = range.end;

    const auto position =
        std::bit_cast<std::array<char, sizeof(Position)>>(Position{rings_.generation_, read_until_});
    PollResult result{.watermark = read_until_, .position = {position.begin(), position.end()}};
    for (const TimeRange& detached : rings_.detached_ranges_) {
      if (!detached.overlaps(range)) continue;
      result.losses.push_back({CaptureLoss::Scope::kDetached,
                               {std::max(detached.start, range.start), std::min(detached.end, range.end)}});
    }
    return result;
  }

  void release_position(std::string_view position) override {
    if (position.empty()) return;
    const auto [generation, time] = load_unaligned<Position>(as_bytes(position).data());
    if (generation != rings_.generation_) return;
    rings_.released_until_ = std::max(rings_.released_until_, time);
    rings_.packets_.erase(rings_.packets_.begin(), find_packet(time));
  }

  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  void remove_stale_filters() override {}

 private:
  using Position = std::array<int64_t, 2>;

  std::deque<Packet>::iterator find_packet(Timestamp time) {
    return std::ranges::partition_point(rings_.packets_,
                                        [&](const Packet& packet) { return packet.observation.time < time; });
  }

  GeneratedRings& rings_;
  Timestamp read_until_;
};

GeneratedRings::GeneratedRings(const Scheduler& scheduler, const traffic::TrafficModel& model, int node_index)
    : scheduler_(scheduler), model_(model), stream_(model, {.node_indexes = {node_index}}) {
  for (const traffic::CapturePoint& point : model.get_topology().get_points()) {
    if (point.node_index == node_index) interfaces_.push_back({point.interface_name});
  }
}

std::unique_ptr<PacketSource> GeneratedRings::open_source(const SimulatedClocks& clocks) {
  if (!clocks_) {
    clocks_ = &clocks;
    attach_time_ = scheduler_.get_time();
    released_until_ = clocks.to_monotonic_time(attach_time_);
    ++generation_;
  }
  return std::make_unique<Source>(*this);
}

void GeneratedRings::destroy_rings() {
  clocks_ = nullptr;
  packets_.clear();
  detached_ranges_.clear();
}

void GeneratedRings::detach_hook(Duration duration) {
  capture_due_packets();
  attach_time_ = scheduler_.get_time() + duration;
  detached_ranges_.push_back(
      {clocks_->to_monotonic_time(scheduler_.get_time()), clocks_->to_monotonic_time(attach_time_)});
}

void GeneratedRings::capture_due_packets() {
  const Timestamp start_time = model_.get_scenario().start_unix_time;
  while (stream_.get_next_time() < scheduler_.get_time() - start_time) {
    const traffic::GeneratedObservation generated = stream_.take_observation();
    if (start_time + generated.time < attach_time_) continue;
    const traffic::CapturePoint& point = model_.get_topology().get_points()[generated.tap.point_index];
    packets_.push_back({{.time = clocks_->to_monotonic_time(start_time + generated.time),
                         .interface_index = static_cast<uint16_t>(point.interface_index),
                         .direction = static_cast<Direction>(generated.tap.direction)},
                        std::string(generated.frame)});
  }
}

}  // namespace callcap
