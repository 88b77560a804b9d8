#pragma once

#include "checker/call_checker.h"
#include "simulation/announced_parts.h"
#include "simulation/fault_history.h"
#include "simulation/simulated_client.h"

namespace callcap {

// Checks each answer about one call against the generator's truth, the earlier answers and the promises. Its
// requests run one at a time.
class CallHistory {
 public:
  enum class Phase : uint8_t {
    kFaults,     // Late data may still be missing.
    kRecovered,  // Only outages may have left gaps.
    kDestroyed,  // Machines were destroyed since the previous check, which must have changed nothing.
    // The same, but two replicas of a shard were among them, so the index cannot know that a call is absent.
    kReplicasDestroyed,
  };

  CallHistory(SimulatedSystem& system, const FaultHistory& faults, RunReport& report,
              traffic::CallIndex index);

  // Call it for each earlier call.
  void note_call_id_reuse(CallHistory& earlier);
  // Looks the call up on the node of `client`, and fetches it. Reports only the call's first violation.
  Task<> check_call(SimulatedClient client, Phase phase);
  // These have no effect unless the call is sealed.
  Task<> delete_call(SimulatedClient client);
  Task<> keep_call(SimulatedClient client);

  const TimeRange& get_range() const { return range_; }
  // The time by which the call must be sealed, given the faults so far.
  Timestamp get_seal_deadline() const;
  bool have_all_nodes_failed(Timestamp time) const;
  bool is_sealed() const { return sealed_manifest_ && !is_revoked_; }
  bool has_early_seal() const { return early_manifest_.has_value(); }
  Timestamp get_reported_end() const { return sealed_manifest_ ? sealed_manifest_->end() : 0; }
  // True if one of the call's own nodes has had a fault between its start and its deadline for sealing.
  bool is_touched() const { return is_affected(faults_.get_node_faults()); }
  // Describes the first gap, late seal or failed request, even an excused one. Empty if there was none.
  const std::string& get_effect() const { return effect_; }
  bool is_shed() const { return is_shed_; }
  // True if the last answer was "not yet sealed".
  bool is_pending() const { return is_pending_ && !has_failed_; }
  // Of the check in Phase::kRecovered.
  const traffic::CheckReport& get_final_report() const { return final_report_; }

 private:
  enum class Progress : uint8_t { kNone, kRequested, kConfirmed };
  struct Request {
    SimulatedClient client;
    Phase phase;
    Timestamp start;
  };

  Task<Status> check_answer(Request request);
  Task<Status> check_sealed_answer(Request request, pb::Manifest manifest);
  Task<Status> check_early_seal(Request request, pb::Manifest manifest);
  Status compare_with_early_dump(const pb::Manifest& manifest, const std::string& dump);
  Status update_packet_hashes(const std::string& dump);
  Task<Status> check_other_legs(Request request, const pb::Manifest* manifest);
  Task<Status> delete_remaining_part(Request request, pb::Manifest manifest);
  bool has_uncertain_owner(const pb::Manifest& manifest) const;
  Task<Status> identify_owners(Request request, const std::vector<pb::Manifest>& manifests);
  bool is_other_call(const pb::Manifest& manifest) const;
  const pb::Manifest* select_manifest(const std::vector<pb::Manifest>& manifests) const;
  Status check_failure(const Request& request, std::string_view kind, const Status& error);
  Status check_not_found(const Request& request, const std::string& answer_json);
  Status check_unsealed_answer(const Request& request, const pb::Manifest& manifest);
  Status check_dump(const Request& request, const pb::Manifest& manifest, const std::string& dump);
  traffic::CheckOptions make_check_options(const std::vector<traffic::NodeWindow>& outages) const;
  bool is_affected(const std::vector<traffic::NodeWindow>& windows) const;
  void note_effect(std::string_view effect);
  std::string describe_call() const;
  bool is_partly_deleted(const pb::Manifest& manifest) const;
  bool is_past_retention() const;
  bool may_have_expired() const;
  Timestamp find_silence_time(int node_index) const;

  SimulatedSystem& system_;
  const traffic::TrafficModel& model_;
  const FaultHistory& faults_;
  RunReport& report_;
  const traffic::CallIndex index_;
  std::vector<std::string> call_ids_;
  std::set<std::string> sites_;
  std::string callee_number_;
  TimeRange range_;
  Timestamp reuse_time_ = kMaxTimestamp;         // The start of the next call with the same Call-ID.
  bool is_reuse_ = false;                        // An earlier call has the Call-ID.
  std::vector<traffic::CallIndex> other_calls_;  // With the same Call-ID.
  std::map<std::string, bool>
      is_other_call_by_revision_;  // For the manifests that identify_owners has fetched.

  std::optional<pb::Manifest> sealed_manifest_;  // The last one, also after its revocation.
  std::optional<pb::Manifest> early_manifest_;   // The last one that was fetched.
  uint64_t early_dump_hash_ = 0;
  bool is_revoked_ = false;
  bool was_confirmed_ = false;
  std::map<std::string, uint64_t> dump_hashes_;  // By revision.
  std::vector<uint64_t> packet_hashes_;          // Of the last dump, sorted.
  Progress deletion_ = Progress::kNone;
  AnnouncedParts announced_parts_;
  Progress keeping_ = Progress::kNone;
  std::optional<Timestamp> first_found_time_;
  bool was_found_ = false;           // Also in a manifest with an uncertain owner.
  Timestamp last_pending_time_ = 0;  // The start of the last lookup that answered "not yet sealed".
  bool is_pending_ = false;
  bool is_shed_ = false;
  bool has_failed_ = false;
  std::string effect_;
  traffic::CheckReport final_report_;
};

}  // namespace callcap
