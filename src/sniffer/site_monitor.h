#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Tells a partition between sites from a node that is down. When a sniffer of another site does not answer,
// it probes the others of that site. Used on the event loop only, and destroyed after the loop has stopped.
class SiteMonitor {
 public:
  explicit SiteMonitor(NodeContext& context) : context_(context) {}

  // Call it with the result of each request to the sniffer `node`.
  void add_result(const std::string& node, const Status& status);
  // True if no sniffer of some other site has answered the last several requests.
  bool has_unreachable_site() const;

 private:
  struct Site {
    Timestamp next_probe_time = 0;  // Monotonic.
    int failed_probe_count = 0;     // Since the last answer.
    bool is_probing = false;
  };

  Task<> probe_site(std::string name, Site& site);

  NodeContext& context_;
  std::map<std::string, Site> sites_;
};

}  // namespace callcap
