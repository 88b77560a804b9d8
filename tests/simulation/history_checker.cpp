#include "simulation/history_checker.h"

namespace callcap {

HistoryChecker::HistoryChecker(SimulatedSystem& system, const FaultHistory& faults, RunReport& report)
    : system_(system), fault_edges_{0, kMaxTimestamp} {
  for (const Fault& fault : system.get_plan().faults) {
    const Timestamp start = SimulatedSystem::kTrafficStartTime + fault.start;
    fault_edges_.insert({start, start + fault.duration});
  }
  for (traffic::CallIndex index = 0; index < system.get_model().get_calls().size(); ++index) {
    CallHistory& call = calls_.emplace_back(system, faults, report, index);
    for (traffic::CallIndex earlier = 0; earlier < index; ++earlier) call.note_call_id_reuse(calls_[earlier]);
    system.get_control_loop().spawn_task(poll_call(call));
  }
}

Task<> HistoryChecker::wait_for_calls() {
  Timestamp end = 0;
  for (const CallHistory& call : calls_) end = std::max(end, call.get_range().end);
  return sleep_for(system_.get_control_loop(), end + traffic::kMaxSealDelay - system_.get_time());
}

Task<> HistoryChecker::stop_polling() {
  is_polling_ = false;
  const bool has_stopped =
      co_await system_.poll_until([this] { return pending_poll_count_ == 0; }, 5 * kMinute);
  CALLCAP_CHECK(has_stopped);
}

Task<> HistoryChecker::check_all_calls(CallHistory::Phase phase) {
  for (CallHistory& call : calls_) co_await call.check_call({system_, SimulatedSystem::kClientName}, phase);
}

Task<> HistoryChecker::check_pending_calls() {
  for (CallHistory& call : calls_) {
    if (!call.is_sealed())
      co_await call.check_call({system_, SimulatedSystem::kClientName}, CallHistory::Phase::kFaults);
  }
}

// The interval grows with the time since the call's start or deadline and the last start or end of a fault.
Duration HistoryChecker::draw_poll_interval(const CallHistory& call) {
  const Timestamp now = system_.get_time();
  const auto next_edge = fault_edges_.upper_bound(now);
  const Timestamp deadline = call.get_range().end + traffic::kMaxSealDelay;
  const Timestamp last_event =
      std::max(*std::prev(next_edge), now < deadline ? call.get_range().start + 2 * kMinute : deadline);
  const Duration idle_time = system_.get_plan().faults.empty() ? 0 : now - last_event;
  const Duration interval =
      system_.generate_uniform(kSecond, std::max(idle_time, (call.is_sealed() ? 30 : 15) * kSecond));
  const Duration normal_interval =
      std::min(interval, *next_edge - now + system_.generate_uniform(0, 20 * kSecond));
  const Duration until_end = call.get_range().end - now;
  if (!system_.get_plan().requests_early_seals || call.has_early_seal() || until_end < -12 * kSecond)
    return normal_interval;
  return std::min(normal_interval, std::max(until_end, 250 * kMillisecond));
}

SimulatedClient HistoryChecker::choose_client() {
  std::vector<SimulatedNode*> nodes = system_.list_members();
  std::erase_if(nodes, [](const SimulatedNode* node) { return node->get_info().lacks_api(); });
  const size_t index = system_.generate_random() % (2 * nodes.size());
  return {system_, index < nodes.size() ? nodes[index]->get_info().name() : SimulatedSystem::kClientName};
}

Task<> HistoryChecker::poll_call(CallHistory& call) {
  EventLoop& loop = system_.get_control_loop();
  const double share = system_.get_plan().modified_call_share;
  const double fraction = system_.generate_uniform(0, 999) / 1000.0;
  co_await sleep_for(loop, call.get_range().start - system_.get_time());
  while (true) {
    // One lookup falls on the deadline for sealing.
    const Duration until_deadline = call.get_range().end + traffic::kMaxSealDelay - system_.get_time();
    const Duration interval = draw_poll_interval(call);
    const bool is_near_deadline = until_deadline > 0 && until_deadline < interval + 5 * kSecond;
    co_await sleep_for(loop, is_near_deadline ? until_deadline : interval);
    if (!is_polling_) break;
    ++pending_poll_count_;
    const SimulatedClient client =
        is_near_deadline ? SimulatedClient(system_, SimulatedSystem::kClientName) : choose_client();
    co_await call.check_call(client, CallHistory::Phase::kFaults);
    if (fraction < 2 * share && system_.generate_random() % 3 == 0)
      co_await (fraction < share ? call.delete_call(client) : call.keep_call(client));
    --pending_poll_count_;
  }
}

}  // namespace callcap
