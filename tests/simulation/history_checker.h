#pragma once

#include "simulation/call_history.h"

namespace callcap {

// Looks up, fetches, keeps and deletes the calls on random nodes throughout a run, and checks the answers.
class HistoryChecker {
 public:
  // Starts polling.
  HistoryChecker(SimulatedSystem& system, const FaultHistory& faults, RunReport& report);

  // Returns once every call has ended at least kMaxSealDelay ago.
  Task<> wait_for_calls();
  // Returns once no request is in progress.
  Task<> stop_polling();
  // These check on the client node, and require that polling has stopped.
  Task<> check_all_calls(CallHistory::Phase phase);
  Task<> check_pending_calls();

  const std::deque<CallHistory>& get_calls() const { return calls_; }

 private:
  Task<> poll_call(CallHistory& call);
  Duration draw_poll_interval(const CallHistory& call);
  SimulatedClient choose_client();

  SimulatedSystem& system_;
  std::deque<CallHistory> calls_;
  std::set<Timestamp> fault_edges_;  // The starts and ends of the planned faults.
  bool is_polling_ = true;
  int pending_poll_count_ = 0;
};

}  // namespace callcap
