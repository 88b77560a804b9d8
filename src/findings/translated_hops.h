#pragma once

#include <vector>

#include "findings/stream_records.h"

namespace callcap {

// Joins the halves of each hop whose sender and receiver see different addresses because of a NAT.
void join_translated_hops(std::vector<pb::MediaHop>& hops);

}  // namespace callcap
