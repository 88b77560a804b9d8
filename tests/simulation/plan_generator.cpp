#include "simulation/plan_generator.h"

#include <fmt/format.h>

#include "base/time_units.h"
#include "checker/call_checker.h"

namespace callcap {
namespace {

using enum FaultKind;

// The product's long timeouts and periods, each with the share of the plans that outlast it. An
// hour of virtual time costs as much as a whole plan without one.
constexpr std::pair<Duration, double> kLongTimeouts[] = {{5 * kMinute, 0.08},  {10 * kMinute, 0.07},
                                                         {30 * kMinute, 0.02}, {kHour, 0.04},
                                                         {4 * kHour, 0.02},    {kDay, 0.001}};
constexpr Duration kMaxOrdinaryDuration = 3 * kMinute;
constexpr Duration kMaxDuration = 40 * kDay;
constexpr int kMaxCallCount = 48;
constexpr int kBurstCallCount = 500;
constexpr int kSeedsPerSitePlan = 11;
constexpr int kSiteCount = 3;
// Each of these features takes random numbers, so another count would change the plan of every seed.
constexpr size_t kVariedFeatureCount = static_cast<size_t>(traffic::Feature::kSrtpReencrypted) + 1;

constexpr FaultKind kLongFaultKinds[] = {kKill,
                                         kPause,
                                         kPowerLoss,
                                         kPowerLoss,
                                         kEmptyDisk,
                                         kOldDisk,
                                         kFullDisk,
                                         kSmallDisk,
                                         kPartition,
                                         kPartition,
                                         kBlockedInput,
                                         kBlockedOutput,
                                         kPartialPartition,
                                         kRecreatedInterfaces,
                                         kClockStep,
                                         kWrongClockAtBoot};

// Under these, the other nodes retry so little that a day takes a few minutes.
constexpr FaultKind kIdleFaultKinds[] = {kKill, kPowerLoss, kOldDisk, kPartition};

bool is_one_of(FaultKind kind, std::initializer_list<FaultKind> kinds) {
  return std::ranges::count(kinds, kind) > 0;
}

class PlanGenerator {
 public:
  explicit PlanGenerator(uint64_t seed) : random_(traffic::mix_seed(seed, 1)), plan_{.seed = seed} {}

  Plan draw_plan() {
    draw_cluster();
    draw_limits();
    draw_faults();
    draw_calls();
    draw_call_burst();
    return plan_;
  }

 private:
  int64_t draw_log_uniform(int64_t low, int64_t high) {
    return std::llround(random_.draw_log_uniform(low, high));
  }

  auto draw_element(const auto& elements) { return elements[random_.draw_integer(0, std::size(elements))]; }

  bool has_sites() const { return plan_.seed % kSeedsPerSitePlan == 0; }

  void draw_cluster() {
    nlohmann::json& scenario = plan_.scenario;
    for (const char* role : {"proxies", "relays", "gateways"})
      scenario[role] = random_.draw_boolean(0.3) ? 1 : 2;
    scenario["capture_gateways"] = random_.draw_boolean(0.9);
    for (const char* node : {"relay1", "gw1"}) {
      if (random_.draw_boolean(0.08)) scenario["uncaptured_nodes"].push_back(node);
    }
    scenario["clock_spread_ms"] = 80;
    if (random_.draw_boolean(0.3)) {
      plan_.link_delay = std::min(draw_log_uniform(2 * kMillisecond, 150 * kMillisecond), 100 * kMillisecond);
      if (random_.draw_boolean(0.5)) scenario["hop_delay_ms"] = plan_.link_delay / kMillisecond;
    }
    if (has_sites()) {
      for (const char* key : {"sites", "proxies", "relays", "gateways"}) scenario[key] = kSiteCount;
      scenario["same_site_share"] = 0.7;
      scenario["capture_gateways"] = true;
      plan_.link_delay = random_.draw_integer(5 * kMillisecond, 50 * kMillisecond);
    }
    const traffic::Topology topology(traffic::parse_scenario(scenario.dump()));
    for (const traffic::CapturePoint& point : topology.get_points()) {
      if (point.interface_index == 0) sniffers_.push_back(topology.get_nodes()[point.node_index].name);
    }
    plan_.index_node_count = random_.draw_integer(3, 6);
    for (int number = 1; number <= plan_.index_node_count; ++number)
      index_nodes_.push_back(fmt::format("index{}", number));
    nodes_ = index_nodes_;
    nodes_.insert(nodes_.end(), sniffers_.begin(), sniffers_.end());
    if (has_sites()) {
      for (const std::string& node : nodes_)
        plan_.sites[node] = fmt::format("site{}", (node.back() - '1') % kSiteCount + 1);
    } else if (random_.draw_boolean(0.5)) {
      draw_failure_domains();
    }
    if (random_.draw_boolean(0.15)) plan_.retention = draw_log_uniform(10 * kMinute, 2 * kHour);
    if (random_.draw_boolean(0.5)) plan_.modified_call_share = 0.15;
  }

  // No domain has half of the index nodes, whose majority defines cluster time.
  void draw_failure_domains() {
    const int domain_count = random_.draw_integer(plan_.index_node_count == 4 ? 4 : 3, 7);
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      const int domain = index < std::max(plan_.index_node_count, domain_count)
                             ? index % domain_count
                             : random_.draw_integer(0, domain_count);
      plan_.failure_domains[nodes_[index]] = fmt::format("domain{}", domain + 1);
    }
  }

  void draw_limits() {
    if (random_.draw_boolean(0.8)) return;
    for (const std::string& sniffer : sniffers_) {
      const SnifferLimits choices[] = {
          {.max_concurrent_calls = static_cast<uint64_t>(random_.draw_integer(1, 6))},
          {.max_observation_rate = static_cast<uint64_t>(draw_log_uniform(50, 1000))},
          {.memory_budget = static_cast<uint64_t>(draw_log_uniform(256 << 10, 8 << 20))},
          {.disk_budget = static_cast<uint64_t>(draw_log_uniform(1 << 20, 32 << 20))}};
      if (random_.draw_boolean(0.5)) plan_.limits[sniffer] = draw_element(choices);
    }
  }

  // Each plan has its own subset of the kinds, so that rare combinations and repetitions occur.
  std::vector<FaultKind> draw_fault_kinds() {
    std::vector<FaultKind> kinds = {
        draw_element(std::array{kKill, kPowerLoss, kPartition, kWrongClockAtBoot})};
    for (int count = random_.draw_integer(1, 8); count > 0; --count)
      kinds.push_back(static_cast<FaultKind>(random_.draw_integer(0, static_cast<int>(kBlackout))));
    return kinds;
  }

  void draw_faults() {
    const std::vector<FaultKind> kinds = draw_fault_kinds();
    const double overlap_share = draw_element(std::array{0.0, 0.5, 0.9});
    correlated_share_ = draw_element(std::array{0.0, 0.3, 0.8});
    std::vector<Fault>& faults = plan_.faults;
    for (int count = random_.draw_integer(1, 6); count > 0; --count) {
      const Duration min_duration = random_.draw_boolean(0.25) ? kMillisecond : 2 * kSecond;
      faults.push_back(draw_fault(draw_element(kinds), min_duration, kMaxOrdinaryDuration));
    }
    const auto insert_fault = [&](const Fault& fault) {
      faults.insert(faults.begin() + random_.draw_integer(0, faults.size() + 1), fault);
    };
    if (const Duration timeout = draw_long_timeout(); timeout > 0)
      insert_fault(draw_fault(timeout < kDay ? draw_element(kLongFaultKinds) : draw_element(kIdleFaultKinds),
                              timeout - 10 * kSecond, timeout + std::min(timeout, 8 * kMinute)));
    if (random_.draw_boolean(0.1))
      insert_fault({.kind = kBlackout,
                    .duration = draw_log_uniform(draw_element(std::array{5 * kMinute, kDay}), kMaxDuration)});

    Duration start = random_.draw_integer(kSecond, 70 * kSecond);
    Duration latest_end = 0;
    for (Fault& fault : faults) {
      fault.start = start;
      latest_end = std::max(latest_end, start + fault.duration);
      if (fault.kind == kBlackout) {
        extend_faults(fault);
        for (const Fault& other : faults) latest_end = std::max(latest_end, other.start + other.duration);
        start += fault.duration + draw_log_uniform(kMillisecond, kMinute);
      } else if (random_.draw_boolean(overlap_share)) {
        const Duration offset = draw_log_uniform(kMillisecond, 20 * kSecond);
        start +=
            draw_element(std::array{offset, random_.draw_integer(0, fault.duration),
                                    std::max<Duration>(fault.duration - offset, 0), fault.duration + offset});
      } else {
        start = latest_end + random_.draw_integer(10 * kSecond, kMinute);
      }
    }
  }

  // The faults that are in progress at the start of `blackout` last through it.
  void extend_faults(const Fault& blackout) {
    for (Fault& fault : std::span(plan_.faults.data(), &blackout - plan_.faults.data())) {
      if (fault.start + fault.duration > blackout.start &&
          !is_one_of(fault.kind, {kRollingRestart, kRepeatedKill}))
        fault.duration += blackout.duration;
    }
  }

  // Returns 0 for a plan without a long fault.
  Duration draw_long_timeout() {
    double fraction = random_.draw_fraction();
    for (const auto& [timeout, share] : kLongTimeouts) {
      if (fraction < share) return timeout;
      fraction -= share;
    }
    return 0;
  }

  Fault draw_fault(FaultKind kind, Duration min_duration, Duration max_duration) {
    Fault fault{
        .kind = kind, .nodes = draw_nodes(kind), .duration = draw_log_uniform(min_duration, max_duration)};
    if (is_one_of(kind, {kClockStep, kWrongClockAtBoot})) {
      const Duration max_error = draw_element(std::array{kMinute, kMaxDuration, 400 * kDay});
      fault.clock_error = draw_log_uniform(max_error > kMaxDuration ? kDay : 50 * kMillisecond, max_error);
      if (random_.draw_boolean(0.5)) fault.clock_error = -fault.clock_error;
    }
    if (kind == kWrongClockAtBoot && random_.draw_boolean(0.8))
      fault.link_up_delay = random_.draw_integer(0, 8 * kSecond);
    return fault;
  }

  // Returns one node, a failure domain, a role or all nodes. Disks lose data and clocks are wrong in at most
  // one failure domain.
  std::vector<std::string> draw_nodes(FaultKind kind) {
    if (kind == kEtcdOutage) return {};
    if (is_one_of(kind, {kDecommissioning, kDestructionAndDecommissioning}))
      return {draw_element(index_nodes_)};
    std::vector<std::string> nodes =
        is_one_of(kind, {kRecreatedInterfaces, kRingOverflow, kUdpFlood, kAddressMove}) ? sniffers_ : nodes_;
    const std::string chosen = draw_element(nodes);
    if (has_sites() &&
        is_one_of(kind, {kKill, kPause, kPowerLoss, kPartition, kBlockedInput, kBlockedOutput}) &&
        random_.draw_boolean(0.8)) {
      std::erase_if(nodes,
                    [&](const std::string& node) { return plan_.get_site(node) != plan_.get_site(chosen); });
      return nodes;
    }
    if (is_one_of(kind, {kRollingRestart, kAddedNodeAndKill, kAddressMove}) ||
        !random_.draw_boolean(correlated_share_))
      return {chosen};
    const bool is_confined =
        is_one_of(kind, {kEmptyDisk, kOldDisk, kCorruptDisk, kClockStep, kWrongClockAtBoot});
    if (is_confined || (!plan_.failure_domains.empty() && random_.draw_boolean(0.6))) {
      std::erase_if(nodes, [&](const std::string& node) {
        return plan_.get_failure_domain(node) != plan_.get_failure_domain(chosen);
      });
    } else if (random_.draw_boolean(0.5)) {
      std::erase_if(nodes, [&](const std::string& node) { return node[0] != chosen[0]; });
    }
    return nodes;
  }

  traffic::FeatureMix draw_mix() {
    traffic::FeatureMix mix = traffic::get_default_mix();
    const double changed_share = draw_element(std::array{0.0, 0.1, 0.5});
    for (double& share : std::span(mix).first(kVariedFeatureCount)) {
      if (random_.draw_boolean(changed_share)) share = draw_element(std::array{0.0, 0.1, 0.1, 0.3, 0.9});
    }
    if (random_.draw_boolean(0.5)) mix[static_cast<size_t>(traffic::Feature::kFastPortReuse)] = 1;
    return mix;
  }

  // Calls start near the start or the end of a fault, so that the time between costs little.
  void draw_calls() {
    const traffic::FeatureMix mix = draw_mix();
    const auto long_fault = std::ranges::find_if(plan_.faults, [](const Fault& fault) {
      return fault.duration > kMaxOrdinaryDuration && fault.duration < 5 * kHour;
    });
    const bool has_long_call = long_fault != plan_.faults.end() && random_.draw_boolean(0.2);
    if (has_long_call)
      add_call(long_fault->start - random_.draw_integer(-5 * kSecond, 20 * kSecond),
               long_fault->duration + random_.draw_integer(-kMinute, kMinute), mix);
    const int packet_rate_divisor = has_long_call ? 10 : draw_element(std::array{1, 1, 2, 5});
    plan_.scenario["packet_rate_divisor"] = packet_rate_divisor;
    plan_.scenario["concurrent_calls"] = 0;
    const Duration max_talk_time = packet_rate_divisor * 30 * kSecond;
    for (int count = random_.draw_integer(kMaxCallCount / 2, kMaxCallCount + 1); count > 0; --count) {
      const Fault fault = draw_element(plan_.faults);
      const Duration spread = draw_element(std::array{3 * kSecond, 15 * kSecond, 15 * kSecond, 70 * kSecond});
      const Duration edge = fault.start + (random_.draw_boolean(0.5) ? fault.duration : 0);
      const Duration start = edge + random_.draw_integer(-spread, std::min(spread, 10 * kSecond));
      add_call(start, draw_log_uniform(kSecond, max_talk_time), mix);
    }
  }

  // Rejected calls that fill the smallest leg table.
  void draw_call_burst() {
    const auto has_small_tables = [](const auto& entry) { return entry.second.memory_budget > 0; };
    if (std::ranges::none_of(plan_.limits, has_small_tables) || random_.draw_boolean(0.8)) return;
    traffic::FeatureMix mix = {};
    mix[static_cast<size_t>(traffic::Feature::kRejected)] = 1;
    const Duration start = draw_element(plan_.faults).start;
    for (int count = 0; count < kBurstCallCount; ++count)
      add_call(start - random_.draw_integer(0, 20 * kSecond), 0, mix);
  }

  void add_call(Duration start, Duration talk_time, const traffic::FeatureMix& mix) {
    plan_.scenario["scripted_calls"].push_back(
        {{"start_seconds", to_seconds(std::abs(start))},
         {"talk_seconds", to_seconds(talk_time)},
         {"features", traffic::draw_features(mix, random_).get_names()}});
  }

  traffic::Random random_;
  Plan plan_;
  std::vector<std::string> sniffers_;
  std::vector<std::string> index_nodes_;
  std::vector<std::string> nodes_;
  double correlated_share_ = 0;  // Of the faults that have more than one node.
};

}  // namespace

Plan draw_plan(uint64_t seed) { return PlanGenerator(seed).draw_plan(); }

void draw_overload_limits(Plan& plan) {
  constexpr int kObservationRatePerCall = 200;
  traffic::Random random(traffic::mix_seed(plan.seed, 2));
  const traffic::Scenario scenario = traffic::parse_scenario(plan.scenario.dump());
  for (const traffic::Topology topology(scenario); const traffic::Node& node : topology.get_nodes()) {
    const uint64_t call_count = random.draw_integer(std::max(1, scenario.concurrent_calls / 10),
                                                    std::max(1, scenario.concurrent_calls / 2) + 1);
    if (random.draw_boolean(0.5)) continue;
    plan.limits[node.name] =
        random.draw_boolean(0.5)
            ? SnifferLimits{.max_concurrent_calls = call_count}
            : SnifferLimits{.max_observation_rate = call_count * kObservationRatePerCall};
  }
}

}  // namespace callcap
