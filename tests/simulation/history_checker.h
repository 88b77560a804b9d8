#pragma once

#include "checker/call_checker.h"
#include "simulation/fault_injector.h"

namespace callcap {

// A client that looks up and fetches every call throughout a run, and checks the answers against the promises
// and the generator's truth.
class HistoryChecker {
 public:
  // Starts polling on the client node, whose roles must run.
  HistoryChecker(SimulatedSystem& system, const traffic::TrafficModel& model, const FaultInjector& faults);

  // The time by which every call must be sealed.
  Timestamp get_seal_deadline() const;
  // Fetches every call. Only outages may have left gaps, so late data must have been delivered.
  void check_final_dumps();
  // Returns once no lookup is in progress.
  void stop_polling();

  void add_violation(std::string description);
  // Adds a violation unless `status` is OK.
  void check_status(const Status& status);
  size_t count_shed_calls() const { return std::ranges::count_if(calls_, &CallHistory::is_shed); }
  const std::vector<std::string>& get_violations() const { return violations_; }
  // Of the last check_final_dumps.
  const traffic::CheckReport& get_report() const { return report_; }
  // The observations that are inside gaps of calls without an outage.
  uint64_t get_withheld_count() const { return withheld_count_; }

 private:
  struct CallHistory {
    traffic::CallIndex index = 0;
    std::string call_id;
    TimeRange range;
    Timestamp reuse_time = kMaxTimestamp;  // The start of the next call with the same Call-ID.
    std::optional<pb::Manifest> sealed_manifest;
    std::map<std::string, uint64_t> dump_hashes;  // By revision.
    bool is_reuse = false;                        // An earlier call has the Call-ID.
    bool is_found = false;
    bool is_shed = false;
    bool has_failed = false;
  };

  Task<> poll_call(CallHistory& call);
  // Reports only the first violation of a call.
  void fail_call(CallHistory& call, const Status& status);
  Task<Status> check_answer(CallHistory& call, bool is_final);
  Status check_unsealed_answer(const CallHistory& call, const pb::Manifest* manifest, Timestamp request_time,
                               bool is_final) const;
  Status check_dump(CallHistory& call, const pb::Manifest& manifest, const std::string& dump, bool is_final);
  Task<StatusOr<std::string>> fetch_dump(const pb::Manifest& manifest);
  Timestamp get_seal_deadline(const CallHistory& call) const;
  bool is_affected(const CallHistory& call, const std::vector<traffic::NodeWindow>& windows) const;

  SimulatedSystem& system_;
  const traffic::TrafficModel& model_;
  const FaultInjector& faults_;
  SimulatedNode& client_;
  NodeRoles& roles_;
  std::deque<CallHistory> calls_;
  bool is_polling_ = true;
  int pending_poll_count_ = 0;
  std::vector<std::string> violations_;
  traffic::CheckReport report_;
  uint64_t withheld_count_ = 0;
};

}  // namespace callcap
