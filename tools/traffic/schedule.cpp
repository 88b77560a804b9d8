#include "traffic/schedule.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <queue>
#include <stdexcept>

#include "traffic/topology.h"

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr int kCustomerCount = 4000;
constexpr double kCustomerZipfExponent = 0.8;
constexpr int kPrivateHostCount = 4;
constexpr int kPortsPerCall = 4;
constexpr int kPortBlockCount = 10'600;
// A pool takes these only while all of its other ports are in use. They end below the ports of floods.
constexpr int kFirstReservePort = 6004;
constexpr int kReserveBlockCount = 3499;
constexpr uint16_t kSippMediaPort = 6000;
constexpr double kTalkTimeSigma = 1.1;  // Of the log-normal distribution.
constexpr Microseconds kMediaTimeout = 60 * kSecond;
constexpr Microseconds kAckTimeout = 32 * kSecond;
constexpr Microseconds kMaxRedialDelay = 3 * kSecond;
constexpr size_t kMaxRedialSearchCount = 1000;

// The media ports of one address. Allocations must be in order of call start.
class PortPool {
 public:
  struct Lease {
    Microseconds release_time = 0;
    uint16_t port = 0;
    CallIndex call_index = kNoCall;

    auto operator<=>(const Lease&) const = default;
  };

  // Returns the previous lease of the allocated port.
  Lease allocate_port(const CallOutline& call, CallIndex call_index, bool prefers_recent) {
    while (!active_.empty() && active_.top().release_time + kMinPortIdleTime <= call.start) {
      idle_.push_back(active_.top());
      active_.pop();
    }
    Lease previous;
    if (prefers_recent && !idle_.empty()) {
      previous = idle_.back();
      idle_.pop_back();
    } else if (used_block_count_ < kPortBlockCount) {
      previous.port = kFirstMediaPort + kPortsPerCall * used_block_count_++;
    } else if (!idle_.empty()) {
      previous = idle_.front();
      idle_.pop_front();
    } else if (used_block_count_ < kPortBlockCount + kReserveBlockCount) {
      previous.port = kFirstReservePort + kPortsPerCall * (used_block_count_++ - kPortBlockCount);
    } else {
      throw std::invalid_argument(
          fmt::format("more than {} concurrent calls on one address: add nodes or reduce concurrent_calls",
                      kPortBlockCount + kReserveBlockCount));
    }
    active_.push({call.release_time, previous.port, call_index});
    return previous;
  }

 private:
  std::priority_queue<Lease, std::vector<Lease>, std::greater<>> active_;
  std::deque<Lease> idle_;
  int used_block_count_ = 0;
};

void allocate_ports(std::vector<CallOutline>& calls) {
  std::map<int, PortPool> customer_pools;
  std::map<int, PortPool> access_pools;
  std::map<int, PortPool> core_pools;
  for (size_t index = 0; index < calls.size(); ++index) {
    CallOutline& call = calls[index];
    const auto allocate_port = [&](PortPool& pool) {
      return pool.allocate_port(call, index, call.has_feature(kFastPortReuse));
    };
    call.caller_port = customer_pools[call.customer_index].allocate_port(call, index, false).port;
    call.gateway_ports[0] =
        call.has_feature(kSippEcho) ? kSippMediaPort : allocate_port(core_pools[call.gateways[0]]).port;
    if (call.features.contains_any({kFailover, kParallelFork})) {
      call.gateway_ports[1] = allocate_port(core_pools[call.gateways[1]]).port;
    }
    if (call.has_feature(kDirectMedia)) continue;
    call.relay_core_port = allocate_port(core_pools[call.relay]).port;
    if (call.has_asterisk()) {
      call.relay_access_port = allocate_port(core_pools[call.relay]).port;
      continue;
    }
    const PortPool::Lease previous = allocate_port(access_pools[call.relay]);
    call.relay_access_port = previous.port;
    call.previous_port_user = previous.call_index;
    if (previous.call_index != kNoCall) calls[previous.call_index].next_port_user = index;
  }
}

// Gives each kReusedCallId call the customer and Call-ID of a recent call that has ended.
void reuse_call_ids(std::vector<CallOutline>& calls) {
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    if (!call->has_feature(kReusedCallId)) continue;
    const auto earlier =
        std::find_if(std::make_reverse_iterator(call), calls.rend(),
                     [&](const CallOutline& other) { return other.release_time < call->start; });
    const auto has_same_call_id = [&](const CallOutline& other) {
      return other.call_id_seed == earlier->call_id_seed;
    };
    if (earlier == calls.rend() || std::any_of(earlier.base(), call, has_same_call_id)) {
      call->features.erase({kReusedCallId});
      continue;
    }
    call->call_id_seed = earlier->call_id_seed;
    call->customer_index = earlier->customer_index;
  }
}

bool can_share_sender(const CallOutline& call) {
  return !call.features.contains_any(
             {kReusedCallId, kIdenticalRtp, kEqualSsrc, kSrtp, kDtlsSrtp, kSrtpForwarded}) &&
         !call.has_asterisk() && !call.features.contains_any(kRewritingFeatures) &&
         !call.features.contains_any(kFaultFeatures);
}

bool can_continue_sender(const CallOutline& earlier, const CallOutline& call) {
  return earlier.release_time < call.start && call.start - earlier.release_time < kMaxRedialDelay &&
         earlier.next_call_of_sender == kNoCall && can_share_sender(earlier) && can_share_sender(call) &&
         !earlier.features.contains_any(kChangeFeatures) &&
         !earlier.features.contains_any(
             {kContinuingSender, kStaleSender, kMissingBye, kRejected, kCancelled, kCancelRace}) &&
         earlier.features.is_equal_in({kNat, kIpv6, kPcma, kG729, kAmr}, call.features);
}

// Gives each kContinuingSender call the caller of a call that has just ended.
void link_continuing_senders(std::vector<CallOutline>& calls) {
  for (size_t index = 0; index < calls.size(); ++index) {
    CallOutline& call = calls[index];
    if (!call.has_feature(kContinuingSender)) continue;
    const auto end = calls.begin() + index;
    const auto earlier =
        std::find_if(end - std::min(index, kMaxRedialSearchCount), end,
                     [&](const CallOutline& other) { return can_continue_sender(other, call); });
    if (earlier == end) {
      call.features.erase({kContinuingSender});
      continue;
    }
    earlier->next_call_of_sender = index;
    call.previous_call_of_sender = earlier - calls.begin();
    call.customer_index = earlier->customer_index;
    call.private_host_index = earlier->private_host_index;
  }
}

// A continuing sender keeps its port. It also sends between its calls if their relay ports differ, because
// only then does each packet have a defined call.
void share_sender_ports(std::vector<CallOutline>& calls) {
  for (CallOutline& call : calls) {
    if (call.next_call_of_sender == kNoCall) continue;
    CallOutline& next = calls[call.next_call_of_sender];
    next.caller_port = call.caller_port;
    if (call.relay_access_port != next.relay_access_port) call.features.insert({kStaleSender});
  }
}

// Removes the features whose effect no node can observe.
void erase_unobservable_features(const Topology& topology, CallOutline& call) {
  const auto is_captured = [&](int node_index) {
    return topology.get_nodes()[node_index].core.point_index != kNotCaptured;
  };
  const bool has_relay = !call.has_feature(kDirectMedia);
  if (has_relay && !is_captured(call.relay)) call.features.erase(kFaultFeatures);
  if (!is_captured(call.relay)) {
    call.features.erase(kAsteriskFeatures);
    call.features.erase({kAsteriskUnlinked});
  }
  if (is_captured(call.gateways[0])) return;
  call.features.erase({kFaultLostBetweenNodes});
  if (has_relay && is_captured(call.relay)) return;
  call.features.erase(kFaultFeatures);
  call.features.erase({kMissingBye});
}

class CallSampler {
 public:
  explicit CallSampler(const Scenario& scenario)
      : scenario_(scenario),
        topology_(scenario),
        random_(mix_seed(scenario.seed, 0)),
        customers_(kCustomerCount, kCustomerZipfExponent),
        proxies_(scenario.proxy_count, scenario.zipf_exponent),
        relays_(scenario.relay_count, scenario.zipf_exponent),
        gateways_(scenario.gateway_count, scenario.zipf_exponent) {}

  std::vector<CallOutline> draw_calls() {
    std::vector<CallOutline> calls;
    for (const ScriptedCall& scripted : scenario_.scripted_calls) {
      calls.push_back(draw_call(scripted, kNever));
      calls.back().is_scripted = true;
    }
    if (scenario_.concurrent_calls == 0) return calls;
    for (int count = 0; count < scenario_.concurrent_calls; ++count) calls.push_back(draw_initial_call());
    const double mean_interval = estimate_mean_call_duration() / scenario_.concurrent_calls;
    for (double start = scenario_.ramp_time; start < scenario_.duration;
         start += mean_interval * random_.draw_exponential()) {
      const ScriptedCall script = draw_script(std::llround(start));
      calls.push_back(draw_call(script, draw_hangup_deadline()));
    }
    return calls;
  }

 private:
  // `log_bias` is added to the mean of the logarithm.
  Microseconds draw_talk_time(double log_bias) {
    const double exponent = log_bias + kTalkTimeSigma * (random_.draw_normal() - kTalkTimeSigma / 2);
    return std::min<Microseconds>(std::llround(scenario_.mean_talk_time * std::exp(exponent)),
                                  scenario_.max_talk_time);
  }

  Microseconds draw_hangup_deadline() {
    return scenario_.duration + random_.draw_integer(0, scenario_.drain_time + 1);
  }

  ScriptedCall draw_script(Microseconds start) {
    return {start, draw_talk_time(0), draw_features(scenario_.mix, random_)};
  }

  // An initial call lasts for the remaining time of a call that is in progress in the steady state: a uniform
  // fraction of a length-biased duration. Concurrency is therefore level from the end of the ramp.
  CallOutline draw_initial_call() {
    ScriptedCall script = draw_script(random_.draw_integer(0, scenario_.ramp_time + 1));
    script.talk_time = random_.draw_integer(0, draw_talk_time(kTalkTimeSigma * kTalkTimeSigma) + 1);
    script.features.erase({kRejected, kCancelled, kCancelRace});
    script.features.erase(kRejectionStatusFeatures);
    return draw_call(script, draw_hangup_deadline());
  }

  double estimate_mean_call_duration() {
    constexpr int kSampleCount = 10'000;
    double total = 0;
    for (int count = 0; count < kSampleCount; ++count) total += draw_call(draw_script(0), kNever).hangup_time;
    return total / kSampleCount;
  }

  CallOutline draw_call(const ScriptedCall& script, Microseconds hangup_deadline) {
    CallOutline call;
    call.seed = random_.draw_bits();
    call.call_id_seed = random_.draw_bits();
    call.features = resolve_conflicts(script.features, scenario_.proxy_count);
    call.start = script.start;
    draw_nodes(call);
    erase_unobservable_features(topology_, call);
    draw_times(call, script.talk_time, hangup_deadline);
    return call;
  }

  int draw_other_index(int index, int count) {
    return count == 1 ? index : (index + random_.draw_integer(1, count)) % count;
  }

  void draw_nodes(CallOutline& call) {
    call.customer_index = customers_.draw_index(random_);
    call.private_host_index = call.seed % kPrivateHostCount;
    call.edge_proxy = call.second_proxy = proxies_.draw_index(random_);
    if (call.features.contains_any({kSecondProxy, kTransferViaOtherProxy}))
      call.second_proxy = draw_other_index(call.edge_proxy, scenario_.proxy_count);
    call.relay = scenario_.proxy_count + relays_.draw_index(random_);
    const int first_gateway = scenario_.proxy_count + scenario_.relay_count;
    const int gateway = gateways_.draw_index(random_);
    call.gateways.fill(first_gateway + gateway);
    if (call.features.contains_any({kFailover, kParallelFork})) {
      call.gateways[1] = first_gateway + draw_other_index(gateway, scenario_.gateway_count);
    }
    if (scenario_.site_count > 1) draw_sites(call);
  }

  // Replaces each node but the edge proxy by one of the same role and similar load in the drawn site.
  void draw_sites(CallOutline& call) {
    const int site_count = scenario_.site_count;
    const auto move_to_site = [&](uint16_t& node, int first_node, int node_count, int site) {
      const int index = (node - first_node) / site_count * site_count + site;
      node = first_node + (index < node_count ? index : index - site_count);
    };
    const int caller_site = call.edge_proxy % site_count;
    const int callee_site = random_.draw_boolean(scenario_.same_site_share)
                                ? caller_site
                                : draw_other_index(caller_site, site_count);
    if (call.has_feature(kSecondProxy))
      move_to_site(call.second_proxy, 0, scenario_.proxy_count, callee_site);
    if (call.second_proxy == call.edge_proxy)
      call.features = resolve_conflicts(call.features, /*proxy_count=*/1);
    move_to_site(call.relay, scenario_.proxy_count, scenario_.relay_count, caller_site);
    for (uint16_t& gateway : call.gateways)
      move_to_site(gateway, scenario_.proxy_count + scenario_.relay_count, scenario_.gateway_count,
                   callee_site);
  }

  Microseconds draw_ring_time(const CallOutline& call) {
    if (call.has_feature(kRejected408)) return kProxyResponseTimeout;
    if (call.has_feature(kRejected503)) return random_.draw_integer(200 * kMillisecond, 1500 * kMillisecond);
    return random_.draw_integer(kSecond, scenario_.max_ring_time);
  }

  void draw_times(CallOutline& call, Microseconds talk_time, Microseconds hangup_deadline) {
    call.access_delay = random_.draw_integer(2 * kMillisecond, 25 * kMillisecond);
    // An upper bound for a request and its response on the longest route, with relay control.
    const Microseconds round_trip = 2 * call.access_delay + 10 * scenario_.hop_delay + 10 * kMillisecond;
    call.setup_end = call.start + 4 * round_trip + draw_ring_time(call);
    if (call.has_feature(kFailover)) call.setup_end += 2 * round_trip + 2 * kSecond;

    const bool needs_long_talk =
        call.features.contains_any(kFaultFeatures) || call.features.contains_any(kChangeFeatures);
    talk_time = std::max(std::min(talk_time, hangup_deadline - call.setup_end),
                         needs_long_talk ? 6 * kSecond : kSecond);
    if (call.has_feature(kFaultAudioStops)) talk_time = std::max(talk_time, 16 * kSecond);
    if (call.has_feature(kLostAck)) talk_time = std::min(talk_time, kAckTimeout);
    if (call.has_feature(kCancelRace)) talk_time = round_trip;
    if (call.features.contains_any(kUnansweredFeatures)) talk_time = 0;
    call.hangup_time = call.setup_end + talk_time;
    call.release_time = call.hangup_time + (call.has_feature(kMissingBye) ? kMediaTimeout : 2 * round_trip);
  }

  const Scenario& scenario_;
  Topology topology_;
  Random random_;
  ZipfDistribution customers_;
  ZipfDistribution proxies_;
  ZipfDistribution relays_;
  ZipfDistribution gateways_;
};

}  // namespace

std::vector<CallOutline> schedule_calls(const Scenario& scenario) {
  std::vector<CallOutline> calls = CallSampler(scenario).draw_calls();
  std::sort(calls.begin(), calls.end(), [](const CallOutline& left, const CallOutline& right) {
    return std::tie(left.start, left.seed) < std::tie(right.start, right.seed);
  });
  link_continuing_senders(calls);
  reuse_call_ids(calls);
  allocate_ports(calls);
  share_sender_ports(calls);
  return calls;
}

}  // namespace callcap::traffic
