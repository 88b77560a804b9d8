#include "simulation/generated_rings.h"

#include <algorithm>

#include "protocol/frame.h"

namespace callcap {
namespace {

constexpr size_t kRtpHeaderSize = 12;

// The generator's SIP and relay control messages start with text, and its other datagrams do not.
bool is_signaling(ByteView payload) {
  return std::ranges::all_of(payload.first(std::min(payload.size(), kRtpHeaderSize)),
                             [](uint8_t byte) { return std::isprint(byte) || std::isspace(byte); });
}

}  // namespace

class GeneratedRings::Source : public PacketSource {
 public:
  explicit Source(GeneratedRings& rings)
      : rings_(rings), read_until_(rings.released_until_), read_drop_count_(rings.released_drop_count_) {}

  const std::vector<CaptureInterface>& get_interfaces() const override { return rings_.interfaces_; }
  Timestamp get_start_time() const override { return rings_.released_until_; }

  bool seek_position(std::string_view position) override {
    if (position.size() != sizeof(Position)) return false;
    const auto [generation, time, drop_count] = load_unaligned<Position>(as_bytes(position).data());
    const bool is_available = generation == rings_.generation_ && time >= rings_.released_until_;
    read_until_ = is_available ? time : rings_.released_until_;
    read_drop_count_ = is_available ? drop_count : rings_.released_drop_count_;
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

    PollResult result{.watermark = read_until_};
    read_drops(now, result);
    const Position position{rings_.generation_, read_until_, read_drop_count_};
    result.position.assign(reinterpret_cast<const char*>(&position), sizeof(position));
    for (const Ring ring : {kSignalingRing, kMediaRing}) {
      result.ring_fill = std::max(
          result.ring_fill, static_cast<double>(rings_.packet_counts_[ring]) / kDefaultCapacities[ring]);
    }
    for (const TimeRange& detached : rings_.detached_ranges_) {
      if (!detached.overlaps(range)) continue;
      result.losses.push_back({CaptureLoss::Scope::kDetached,
                               {std::max(detached.start, range.start), std::min(detached.end, range.end)}});
    }
    return result;
  }

  void release_position(std::string_view position) override {
    if (position.empty()) return;
    const auto [generation, time, drop_count] = load_unaligned<Position>(as_bytes(position).data());
    if (generation != rings_.generation_ || time < rings_.released_until_) return;
    rings_.capture_due_packets();
    rings_.released_until_ = time;
    rings_.released_drop_count_ = drop_count;
    for (auto& packets = rings_.packets_; !packets.empty() && packets[0].observation.time < time;
         packets.pop_front())
      --rings_.packet_counts_[packets[0].ring];
  }

  void update_filters(std::span<const FilterUpdate> updates) override {
    rings_.capture_due_packets();
    for (const FilterUpdate& update : updates) {
      for (Filters* filters : {&own_filters_, &rings_.filters_})
        filters->apply_update(update, rings_.scheduler_.get_time());
    }
  }

  bool remove_stale_filters() override {
    rings_.capture_due_packets();
    return std::ranges::any_of(
        std::exchange(rings_.filters_, own_filters_).shed_filters,
        [&](const auto& entry) { return !own_filters_.shed_filters.contains(entry.first); });
  }

 private:
  using Position = std::array<int64_t, 3>;

  // As in the kernel source, a loss lasts until it is read, and a media loss is also one of unmatched UDP.
  void read_drops(Timestamp now, PollResult& result) {
    using enum CaptureLoss::Scope;
    for (std::set<Ring> reported_rings; read_drop_count_ < std::ssize(rings_.drops_); ++read_drop_count_) {
      const auto [ring, time] = rings_.drops_[read_drop_count_];
      ++result.dropped_packet_count;
      if (!reported_rings.insert(ring).second) continue;
      if (ring == kMediaRing) result.losses.push_back({kMedia, {time, now + 1}});
      result.losses.push_back({ring == kSignalingRing ? kSignaling : kUnmatched, {time, now + 1}});
    }
  }

  std::deque<Packet>::iterator find_packet(Timestamp time) {
    return std::ranges::partition_point(rings_.packets_,
                                        [&](const Packet& packet) { return packet.observation.time < time; });
  }

  GeneratedRings& rings_;
  Timestamp read_until_;
  int64_t read_drop_count_;
  Filters own_filters_;
};

GeneratedRings::GeneratedRings(const Scheduler& scheduler, const traffic::TrafficModel& model, int node_index,
                               std::function<bool(Timestamp)> has_addresses)
    : scheduler_(scheduler),
      model_(model),
      stream_(model, {.node_indexes = {node_index}}),
      has_addresses_(std::move(has_addresses)) {
  for (const traffic::CapturePoint& point : model.get_topology().get_points()) {
    if (point.node_index == node_index) interfaces_.push_back({point.interface_name});
  }
}

void GeneratedRings::attach_hook(const SimulatedClocks& clocks) {
  if (clocks_) return;
  capture_due_packets();
  clocks_ = &clocks;
  released_until_ = clocks.to_monotonic_time(scheduler_.get_time());
  ++generation_;
  detach_hook(0);  // Reports the rest of the time for which the interfaces are absent.
}

std::unique_ptr<PacketSource> GeneratedRings::open_source() { return std::make_unique<Source>(*this); }

void GeneratedRings::destroy_rings() {
  clocks_ = nullptr;
  packets_.clear();
  packet_counts_ = {};
  filters_ = {};
  drops_.clear();
  released_drop_count_ = 0;
  detached_ranges_.clear();
}

void GeneratedRings::detach_hook(Duration duration) {
  capture_due_packets();
  attach_time_ = std::max(attach_time_, scheduler_.get_time() + duration);
  if (!clocks_ || attach_time_ == scheduler_.get_time()) return;
  detached_ranges_.push_back(
      {clocks_->to_monotonic_time(scheduler_.get_time()), clocks_->to_monotonic_time(attach_time_)});
}

std::optional<Timestamp> GeneratedRings::find_drop_time(Timestamp start) const {
  const auto time = std::ranges::lower_bound(drop_times_, start);
  return time == drop_times_.end() ? std::nullopt : std::optional(*time);
}

void GeneratedRings::set_capacities(const RingSizes& capacities) {
  capture_due_packets();
  capacities_ = capacities;
}

void GeneratedRings::capture_due_packets() {
  const Timestamp start_time = model_.get_scenario().start_unix_time;
  while (stream_.get_next_time() < scheduler_.get_time() - start_time) {
    const traffic::GeneratedObservation generated = stream_.take_observation();
    const Timestamp time = start_time + generated.time;
    if (!clocks_ || time < attach_time_ || !has_addresses_(time)) continue;
    const traffic::CapturePoint& point = model_.get_topology().get_points()[generated.tap.point_index];
    const Observation observation{.time = clocks_->to_monotonic_time(time),
                                  .interface_index = static_cast<uint16_t>(point.interface_index),
                                  .direction = static_cast<Direction>(generated.tap.direction)};
    std::optional<Ring> ring = classify_packet(as_bytes(generated.frame), observation.direction, time);
    if (!ring) continue;
    if (ring == kMediaRing && packet_counts_[kMediaRing] >= capacities_[kMediaRing] &&
        packet_counts_[kUnmatchedRing] < capacities_[kUnmatchedRing] / 4 * 3) {
      ring = kUnmatchedRing;
    }
    if (packet_counts_[*ring] < capacities_[*ring]) {
      ++packet_counts_[*ring];
      packets_.push_back({observation, std::string(generated.frame), *ring});
    } else {
      drops_.push_back({*ring, observation.time});
      drop_times_.push_back(time);
    }
  }
}

std::optional<GeneratedRings::Ring> GeneratedRings::classify_packet(ByteView frame, Direction direction,
                                                                    Timestamp time) const {
  DecodedPacket packet;
  CALLCAP_CHECK(decode_frame(kLinkTypeEthernet, frame, packet) == DecodeResult::kDecoded);
  const ByteView payload = packet.payload;
  if (!packet.is_udp() || is_signaling(payload)) return kSignalingRing;
  const auto [local, remote] = direction == Direction::kEgress ? std::pair(packet.source, packet.destination)
                                                               : std::pair(packet.destination, packet.source);
  const bool is_rtp = payload.size() >= kRtpHeaderSize && payload[0] >> 6 == 2 && (payload[1] & 0x60) != 0x40;
  if (is_rtp) {
    const auto filter = filters_.shed_filters.find({local, remote, load_be32(&payload[8])});
    if (filter != filters_.shed_filters.end() && time < filter->second.expiry_time &&
        load_be32(&payload[4]) - filter->second.rtp_timestamp < kShedFilterWindow)
      return std::nullopt;
  }
  const auto& captured = filters_.captured_endpoints;
  return captured.contains(local) || captured.contains(remote) ? kMediaRing : kUnmatchedRing;
}

void GeneratedRings::Filters::apply_update(const FilterUpdate& update, Timestamp now) {
  using enum FilterUpdate::Action;
  const std::tuple stream(update.local, update.remote, update.ssrc);
  if (update.action == kCapture) captured_endpoints.insert(update.local);
  if (update.action == kRemoveCapture) captured_endpoints.erase(update.local);
  if (update.action == kShed) shed_filters[stream] = {now + kShedFilterLifetime, update.rtp_timestamp};
  if (update.action == kRemoveShed) shed_filters.erase(stream);
}

}  // namespace callcap
