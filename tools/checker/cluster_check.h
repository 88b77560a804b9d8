#pragma once

#include "checker/call_checker.h"

namespace callcap::traffic {

struct ApiAccess {
  std::vector<std::string> urls;
  std::string token;
  std::string ca_file;
};

struct CallSelection {
  std::string node;  // If not empty, only the calls that this node carries.
  std::string site;  // If not empty, selects only the calls whose nodes are all in this site.
  Microseconds ended_after = 0;
  Microseconds ended_before = kNever;
  size_t sample_size = 0;  // 0 selects every call.
  // With 0 a sample has distinct calls. Otherwise it is drawn with replacement from a Zipf distribution.
  double zipf_exponent = 0;
};

// Returns the selected calls. All but a Zipf sample are in the order in which they end.
std::vector<CallIndex> select_calls(const TrafficModel& model, const CallSelection& selection);

// Fetches and checks `calls` with `client_count` concurrent HTTPS clients, each call by the Call-ID of one of
// its legs. Waits for a call to be sealed until its deadline. A client that gets no answer or status 503
// tries the other URLs, and that time counts as fetch time.
CheckReport check_cluster(const TrafficModel& model, const std::vector<CallIndex>& calls,
                          const ApiAccess& access, const CheckOptions& options, int client_count);

}  // namespace callcap::traffic
