#include "findings/findings.h"

namespace callcap {

void add_findings(pb::Manifest& manifest) {
  manifest.clear_findings();
  for (const pb::Record& record : manifest.events()) {
    if (record.event().kind() == "relay_flag") continue;
    pb::Finding& finding = *manifest.add_findings();
    finding.set_kind(record.event().kind());
    finding.set_message(record.event().message());
    finding.set_node(record.node());
    *finding.mutable_range() = record.event().range();
  }
}

}  // namespace callcap
