#pragma once

#include <functional>

#include "checker/check_report.h"
#include "checker/manifest_reader.h"
#include "traffic/send_log.h"
#include "traffic/traffic_model.h"

namespace callcap::traffic {

inline constexpr Microseconds kMaxSealDelay = 60 * kSecond;
inline constexpr char kStandbySuffix[] = "-standby";

struct CheckOptions {
  // The dumps come from write_capture_file, which has no node names or directions.
  bool is_single_file = false;
  bool checks_seal_delay = true;
  bool accepts_early_seal = false;  // Otherwise an early revision is an invalid answer.
  // An `ambiguous` gap must hide a packet of this call or of another. A node's delay can break that.
  bool checks_ambiguous_gaps = false;
  // How much later than planned the generator may have sent any packet.
  Microseconds max_lateness = 0;
  // If not empty, one for each generator. They bound each packet's lateness, up to `max_lateness`.
  std::vector<SendLog> send_logs;
  // The allowed error of a corrected timestamp, in addition to half the scenario's clock spread.
  Microseconds clock_tolerance = 10 * kMillisecond;
  // Injected outages. The gaps that they explain (docs/development/testing.md) are neither needless nor part
  // of the gap share.
  std::vector<NodeWindow> outages;
  // The times at which a node's addresses were on the machine that has its name and kStandbySuffix.
  std::vector<NodeWindow> standby_windows;
  // If set, receives the answer of each call that has a violation, on the thread that checks it.
  std::function<void(CallIndex, std::string_view answer_json, std::string_view pcapng)> on_violation;
};

// Returns the bounds of the lateness with which a node observed the call's packet of `planned_time`.
Lateness get_lateness(CallIndex index, Microseconds planned_time, const CheckOptions& options);
// Returns the machine that has the addresses of the scenario's `node` at `unix_time`.
std::string get_machine_name(const std::string& node, Microseconds unix_time,
                             const std::vector<NodeWindow>& standby_windows);
// True if `machine` is one of the nodes that may observe the call, or its standby.
bool is_call_machine(const TrafficModel& model, CallIndex index, std::string_view machine);
// True if a node observed an INVITE with the call's first Call-ID outside all outages.
bool has_capturable_invite(const TrafficModel& model, CallIndex index, const CheckOptions& options);
// True if the not_found `answer` lists an outage with the call's first observation.
bool lists_hiding_outage(const TrafficModel& model, CallIndex index, const ReportedCall& answer,
                         const CheckOptions& options);

// Compares the product's answer for one call with the ground truth. `answer_json` is the manifest or the JSON
// of another state, in which case `pcapng` is ignored. Thread-safe. Malformed answers are violations, not
// exceptions.
CheckReport check_call(const TrafficModel& model, CallIndex index, std::string_view answer_json,
                       std::string_view pcapng, const CheckOptions& options = {});

// Returns the report of a call that could not be checked.
CheckReport report_failed_call(const TrafficModel& model, CallIndex index, Violation violation,
                               std::string_view detail);

// True if an outage of one of the call's machines explains that `answer` was sealed, with an unconfirmed end,
// before the call ended. A later seal replaces it.
bool is_excused_early_seal(const TrafficModel& model, CallIndex index, const ReportedCall& answer,
                           const CheckOptions& options);

}  // namespace callcap::traffic
