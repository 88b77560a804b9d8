#include "simulation/simulation.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "manifest/timeouts.h"
#include "simulation/fault_injector.h"
#include "simulation/history_checker.h"

namespace callcap {
namespace {

using Phase = CallHistory::Phase;

// A healthy cluster has delivered all late data within this time.
constexpr Duration kSettlingTime = 30 * kSecond;

// Counts the nodes' messages as paths, and prints those of `printed_level` or above with virtual time.
class LogSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  LogSink(const SimulatedSystem& system, RunReport& report, spdlog::level::level_enum printed_level)
      : system_(system), report_(report), printed_level_(printed_level) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    if (message.level >= spdlog::level::info && !text.starts_with("simulation:")) report_.count_message(text);
    if (message.level >= printed_level_)
      fmt::print(stderr, "{:.3f} {}\n", system_.get_traffic_seconds(), text);
  }
  void flush_() override {}

  const SimulatedSystem& system_;
  RunReport& report_;
  const spdlog::level::level_enum printed_level_;
};

class Simulation {
 public:
  explicit Simulation(const Plan& plan) : system_(plan) {
    spdlog::default_logger()->sinks() = {std::make_shared<LogSink>(system_, report_, spdlog::get_level())};
    spdlog::set_level(std::min(spdlog::get_level(), spdlog::level::info));
  }
  ~Simulation() {
    system_.stop_processes();
    spdlog::default_logger()->sinks().clear();
  }

  nlohmann::ordered_json run_simulation(const SequentialFaults& sequential_faults) {
    system_.run_for(SimulatedSystem::kTrafficStartTime - system_.get_time());
    if (const std::optional<std::string> problem = system_.find_problem()) {
      report_.check_status(make_violation("no_start", *problem));
    } else {
      system_.run_task(run_faults(sequential_faults));
      if (!history_.has_recovery_failed()) system_.run_task(check_final_dumps());
    }
    return make_result();
  }

 private:
  Task<> run_faults(SequentialFaults sequential_faults) {
    co_await injector_.run_faults(system_.get_plan().faults);
    for (int count = 0; count < sequential_faults.count; ++count) {
      co_await history_.wait_for_recovery();
      co_await injector_.run_random_fault(sequential_faults.targets_sniffers);
    }
    co_await wait_until_settled();
    co_await checker_.wait_for_calls();
    co_await checker_.stop_polling();
  }

  Task<> wait_until_settled() {
    co_await history_.wait_for_recovery();
    co_await sleep_for(system_.get_control_loop(), kSettlingTime);
  }

  Task<bool> has_pending_calls() {
    co_await checker_.check_pending_calls();
    co_return std::ranges::any_of(checker_.get_calls(), &CallHistory::is_pending);
  }

  // A call whose end no node saw is sealed after a timeout, through which a blackout skips.
  Task<> wait_for_call_timeouts() {
    if (!co_await has_pending_calls()) co_return;
    co_await sleep_for(system_.get_control_loop(), traffic::kMaxSealDelay);
    if (!co_await has_pending_calls()) co_return;
    report_.count_path("call timeout after the faults");
    const Fault blackout{.kind = FaultKind::kBlackout,
                         .start = system_.get_time() - SimulatedSystem::kTrafficStartTime,
                         .duration = kInactivityTimeout};
    co_await injector_.run_faults(std::vector{blackout});
    co_await wait_until_settled();
    co_await sleep_for(system_.get_control_loop(), traffic::kMaxSealDelay);
  }

  // A call whose end was missed can be sealed before its nodes have published the tail of its reported end.
  Task<> wait_for_last_revisions() {
    Timestamp last_end = 0;
    for (const CallHistory& call : checker_.get_calls())
      last_end = std::max(last_end, call.get_reported_end());
    const Duration elapsed = std::max<Duration>(0, system_.get_time() - last_end);
    if (elapsed < traffic::kMaxSealDelay)
      co_await sleep_for(system_.get_control_loop(), traffic::kMaxSealDelay - elapsed);
  }

  Task<> check_final_dumps() {
    co_await wait_for_call_timeouts();
    co_await wait_for_last_revisions();
    co_await checker_.check_all_calls(Phase::kRecovered);
    co_await injector_.destroy_random_domain();
    co_await checker_.check_all_calls(Phase::kDestroyed);
    if (!system_.get_plan().failure_domains.empty()) co_return;
    co_await injector_.destroy_random_domain();
    const bool has_lost_quorum = co_await injector_.restore_index_quorums();
    co_await checker_.check_all_calls(has_lost_quorum ? Phase::kReplicasDestroyed : Phase::kDestroyed);
  }

  nlohmann::ordered_json make_result() {
    traffic::CheckReport total;
    for (const CallHistory& call : checker_.get_calls()) total.merge_report(call.get_final_report());
    std::vector<std::string> effects;
    for (const CallHistory& call : checker_.get_calls()) {
      if (!call.is_touched() && !call.get_effect().empty()) effects.push_back(call.get_effect());
    }
    return {{"seed", system_.get_plan().seed},
            {"faults", injector_.get_descriptions()},
            {"violations", report_.get_violations()},
            {"call_count", total.call_count},
            {"exact_call_count", total.exact_call_count},
            {"shed_call_count", std::ranges::count_if(checker_.get_calls(), &CallHistory::is_shed)},
            {"touched_call_count", std::ranges::count_if(checker_.get_calls(), &CallHistory::is_touched)},
            {"effects_on_untouched_calls", effects},
            {"observation_count", total.observation_count},
            {"withheld_observation_count", total.withheld_observation_count},
            {"dump_digest", total.dump_digest},
            {"random_state", system_.generate_random()},
            {"path_counts", report_.get_path_counts()}};
  }

  RunReport report_;
  SimulatedSystem system_;
  FaultHistory history_{system_, report_};
  FaultInjector injector_{system_, history_, report_};
  HistoryChecker checker_{system_, history_, report_};
};

}  // namespace

nlohmann::ordered_json run_simulation(const Plan& plan, const SequentialFaults& sequential_faults) {
  return Simulation(plan).run_simulation(sequential_faults);
}

}  // namespace callcap
