#pragma once

#include "base/status.h"
#include "cluster/cluster_view.h"

namespace callcap {

// Converts "NAME=VALUE" or "NAME: VALUE" to SearchQuery::header. Fails if no sniffer indexes NAME.
StatusOr<std::string> parse_header_query(const std::string& text, const ClusterView& view);

}  // namespace callcap
