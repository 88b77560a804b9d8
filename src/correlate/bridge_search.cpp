#include "correlate/bridge_search.h"

#include <absl/container/flat_hash_set.h>

#include "linking/media_copy.h"

namespace callcap {
namespace {

constexpr size_t kStreamsPerTick = 2000;
constexpr int64_t kMaxSearchIntervalTicks = 10;
constexpr uint32_t kMinPacketCount = 3;
// From the arrival of a packet to its copy.
constexpr Duration kMaxForwardingDelay = 100 * kMillisecond;
constexpr uint32_t kFrameMilliseconds = 10;  // Every frame lasts a multiple of this.
constexpr int64_t kMaxClockRate = 48'000;
constexpr uint32_t kMinRandomSsrc = 1 << 16;
// More inputs with one timestamp identify none.
constexpr size_t kMaxInputCount = 16;

// Both directions between two endpoints. The first is that of the host.
using Flow = std::pair<Endpoint, Endpoint>;

struct Copy {
  const Stream* input = nullptr;
  linking::MediaCopy facts;
};

uint32_t get_timestamp(const Stream& stream) { return static_cast<uint32_t>(stream.last_prefix); }

// In ticks per millisecond. Any other rate counts as 8, at which an unchanged timestamp still matches.
uint32_t get_rate(const Stream& stream) {
  for (const uint32_t rate : {16, 48}) {
    if (stream.tick_duration == get_tick_duration(rate * 1000)) return rate;
  }
  return 8;
}

// Asterisk keeps a timestamp in whole milliseconds, also when it transcodes to another `rate`.
uint32_t convert_timestamp(const Stream& input, uint32_t rate) {
  return get_rate(input) == rate ? get_timestamp(input) : get_timestamp(input) / get_rate(input) * rate;
}

uint32_t get_max_lead(const Stream& output) { return kMaxForwardingDelay / kMillisecond * get_rate(output); }

// All addresses of this node are one host. On a mirror port, each address is a host.
IpAddress get_host(const Stream& stream, const Endpoint& endpoint) {
  return stream.is_received && stream.is_sent ? endpoint.address : IpAddress{};
}

class BridgeSearch {
 public:
  BridgeSearch(const EngineState& state, const CopyDetector& copies) : state_(state), copies_(copies) {}

  std::vector<MediaBridge> find_bridges() {
    list_streams();
    for (const Stream* output : outputs_) match_output(*output);
    absl::flat_hash_map<Flow, size_t> partner_counts;
    for (const auto& [flows, copy] : matches_)
      partner_counts[flows.first] += matches_.contains({flows.second, flows.first});
    std::vector<MediaBridge> bridges;
    for (const auto& [flows, forward] : matches_) {
      const auto backward = matches_.find({flows.second, flows.first});
      if (flows.second < flows.first || backward == matches_.end()) continue;
      const bool has_one_partner = partner_counts[flows.first] == 1 && partner_counts[flows.second] == 1;
      if (const std::optional<MediaBridge> bridge = make_bridge(forward, backward->second, has_one_partner))
        bridges.push_back(*bridge);
    }
    add_one_way_bridges(bridges);
    return bridges;
  }

 private:
  struct Input {
    IpAddress host;
    uint32_t rate = 0;  // That of `timestamp`. An input has an entry for the rate of each output.
    uint32_t timestamp = 0;
    uint32_t index = 0;

    auto operator<=>(const Input&) const = default;
  };

  bool is_running(const Stream& stream) const {
    return stream.last_time + kMaxForwardingDelay > state_.now && stream.key.kind == StreamKind::kRtp &&
           stream.counters.packet_count >= kMinPacketCount;
  }

  void list_streams() {
    std::vector<const Stream*> inputs;
    absl::flat_hash_set<uint32_t> rates;
    for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
      const Stream& stream = state_.streams.get_slot(index);
      if (!is_running(stream)) continue;
      if (stream.is_received) inputs.push_back(&stream);
      if (!stream.is_sent) continue;
      outputs_.push_back(&stream);
      rates.insert(get_rate(stream));
    }
    for (const Stream* input : inputs) {
      for (const uint32_t rate : rates) {
        inputs_.push_back({get_host(*input, input->key.destination), rate, convert_timestamp(*input, rate),
                           input->id.index});
      }
    }
    std::ranges::sort(inputs_);
  }

  // Finds the inputs whose timestamps or payloads `output` has.
  void match_output(const Stream& output) {
    const IpAddress host = get_host(output, output.key.source);
    const uint32_t rate = get_rate(output);
    const auto first = std::ranges::lower_bound(inputs_, Input{host, rate, get_timestamp(output)});
    for (const Input& entry : std::span(first, std::min<size_t>(inputs_.end() - first, kMaxInputCount))) {
      if (entry.host != host || entry.rate != rate ||
          entry.timestamp - get_timestamp(output) > get_max_lead(output))
        break;
      add_match(state_.streams.get_slot(entry.index), output);
    }
    if (output.origin_index == kNoIndex) return;
    const Stream& origin = state_.streams.get_slot(output.origin_index);
    if (is_running(origin) && origin.is_received && get_host(origin, origin.key.destination) == host)
      add_match(origin, output);
  }

  void add_match(const Stream& input, const Stream& output) {
    const Flow input_flow = {input.key.destination, input.key.source};
    const Flow output_flow = {output.key.source, output.key.destination};
    if (input_flow.first == output_flow.first) return;
    const uint32_t rate = get_rate(output);
    const uint32_t lead = convert_timestamp(input, rate) - get_timestamp(output);
    const bool has_timestamp = lead <= get_max_lead(output) && lead / rate % kFrameMilliseconds == 0 &&
                               (lead >= rate || output.last_time >= input.last_time);
    const uint32_t min_random_timestamp = (state_.now - input.first_time + kMinute) / kSecond * kMaxClockRate;
    const linking::MediaCopy facts = {
        .has_random_ssrc =
            has_timestamp && input.key.ssrc == output.key.ssrc && input.key.ssrc >= kMinRandomSsrc,
        .has_random_timestamp = has_timestamp && get_timestamp(input) >= min_random_timestamp,
        .has_payloads = has_copied_payloads(input, output)};
    if (has_timestamp || facts.has_payloads) matches_.insert({{input_flow, output_flow}, {&input, facts}});
  }

  static bool has_copied_payloads(const Stream& input, const Stream& output) {
    const StreamCounters& start = output.ranges.back().start_counters;
    const uint32_t copy_count = output.counters.forwarded_packet_count - start.forwarded_packet_count;
    return output.origin_index == input.id.index && copy_count >= kMinPacketCount &&
           2 * copy_count > output.counters.packet_count - start.packet_count;
  }

  // Returns the latest packet of `input` if its payload differs from the previous ones, or else null.
  const CopyDetector::Packet* find_varying_packet(const Stream& input) const {
    const CopyDetector::Packet* packet = copies_.find_stream_packet(input.id.index, input.recent_position);
    if (!packet || packet->fingerprint.payload_hash == 0) return nullptr;
    return copies_.find_in_stream(packet->fingerprint, input.id.index, packet->previous_in_stream) ? nullptr
                                                                                                   : packet;
  }

  // False if the inputs are silent, are tones, or play one recording.
  bool have_varying_payloads(const Stream& first, const Stream& second) const {
    const auto differs = [&](const Stream& input, const Stream& other) {
      const CopyDetector::Packet* packet = find_varying_packet(input);
      return packet && !copies_.find_in_stream(packet->fingerprint, other.id.index, other.recent_position);
    };
    return differs(first, second) && differs(second, first);
  }

  // True if the host of `input` receives or has received its SSRC on another port too, as in a load test.
  bool has_shared_ssrc(const Stream& input) {
    if (ports_by_ssrc_.empty()) {
      for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
        const Stream& stream = state_.streams.get_slot(index);
        if (!stream.is_received || stream.key.kind != StreamKind::kRtp) continue;
        ports_by_ssrc_[{get_host(stream, stream.key.destination), stream.key.ssrc}].insert(
            stream.key.destination);
      }
    }
    return ports_by_ssrc_.at({get_host(input, input.key.destination), input.key.ssrc}).size() > 1;
  }

  // Returns null unless the SIP on this node gives the port of `input` to one call, whose party sends
  // `input`.
  const CallReference* find_port_holder(const Stream& input) const {
    const CallReference* holder = nullptr;
    const CallReference* other = nullptr;
    for (const MediaBinding* binding : state_.bindings.find_bindings(input.key.destination)) {
      if (!binding->sender.empty() || binding->range.end != kMaxTimestamp) continue;
      if (other && !other->is_same_call(binding->call)) return nullptr;
      other = &binding->call;
      if (binding->is_peer_host(input.key.source.address) ||
          input.ranges.back().verdict.is_attributed_to(binding->call))
        holder = other;
    }
    return holder;
  }

  // Returns the call of the only binding that the SIP on this node has for `flow`, or null.
  const CallReference* find_flow_holder(const Flow& flow) const {
    const CallReference* holder = nullptr;
    for (const MediaBinding* binding : state_.bindings.find_bindings(flow.first)) {
      if (!binding->sender.empty() || binding->range.end != kMaxTimestamp) continue;
      if (holder && !holder->is_same_call(binding->call)) return nullptr;
      holder = &binding->call;
    }
    return holder;
  }

  void add_one_way_bridges(std::vector<MediaBridge>& bridges) const {
    absl::flat_hash_map<Flow, size_t> output_counts;
    for (const auto& [flows, copy] : matches_) ++output_counts[flows.first];
    for (const auto& [flows, copy] : matches_) {
      const bool is_copy = copy.facts.has_random_ssrc || copy.facts.has_random_timestamp ||
                           (copy.facts.has_payloads && find_varying_packet(*copy.input));
      if (!is_copy) continue;
      const CallReference* sender = find_port_holder(*copy.input);
      const CallReference* receiver = find_flow_holder(flows.second);
      if (sender && receiver && !sender->is_same_call(*receiver))
        bridges.push_back({.legs = {sender->leg, receiver->leg},
                           .is_one_way = true,
                           .has_further_copies = output_counts[flows.first] > 1});
    }
  }

  std::optional<MediaBridge> make_bridge(const Copy& forward, const Copy& backward, bool has_one_partner) {
    const Stream& first = *forward.input;
    const Stream& second = *backward.input;
    const CallReference* first_call = find_port_holder(first);
    const CallReference* second_call = find_port_holder(second);
    if (!first_call || !second_call || first_call->is_same_call(*second_call)) return std::nullopt;
    linking::BridgeEvidence evidence{forward.facts, backward.facts};
    // Two inputs with equal values, as from an echo or from one clock, do not show a direction.
    const bool has_one_clock =
        std::abs(int64_t{get_timestamp_delta(first.last_prefix, second.last_prefix)}) < kMaxClockRate;
    for (linking::MediaCopy* copy : {&evidence.forward, &evidence.backward}) {
      copy->has_random_ssrc &= first.key.ssrc != second.key.ssrc;
      copy->has_random_timestamp &= !has_one_clock;
    }
    evidence.has_varying_payloads = have_varying_payloads(first, second);
    evidence.is_unique = has_one_partner && !has_shared_ssrc(first) && !has_shared_ssrc(second);
    const std::optional<linking::Basis> basis = linking::decide_bridge_basis(evidence);
    if (!basis) return std::nullopt;
    return MediaBridge{{first_call->leg, second_call->leg}, *basis};
  }

  const EngineState& state_;
  const CopyDetector& copies_;
  std::vector<Input> inputs_;
  std::vector<const Stream*> outputs_;
  std::map<std::pair<Flow, Flow>, Copy> matches_;  // By the flows of the input and the output.
  absl::flat_hash_map<std::pair<IpAddress, uint32_t>, absl::flat_hash_set<Endpoint>> ports_by_ssrc_;
};

}  // namespace

bool is_bridge_search_due(const EngineState& state) {
  const int64_t interval =
      std::min<int64_t>(1 + state.streams.get_stream_count() / kStreamsPerTick, kMaxSearchIntervalTicks);
  return state.now / kTickInterval % interval == 0;
}

std::vector<MediaBridge> find_media_bridges(const EngineState& state, const CopyDetector& copies) {
  return BridgeSearch(state, copies).find_bridges();
}

}  // namespace callcap
