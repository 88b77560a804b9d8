#pragma once

#include <set>

#include "base/ip_prefix.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Returns the addresses outside `peer` whose media may be that peer's, and is absent from a dump of `peer`.
std::set<IpAddress> list_omitted_media_addresses(const pb::Manifest& manifest, const IpPrefix& peer);

}  // namespace callcap
