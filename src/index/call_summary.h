#pragma once

#include <optional>
#include <set>

#include "base/address.h"
#include "base/time.h"
#include "proto/manifest.pb.h"

namespace callcap {

struct CallSummary {
  std::string id;
  std::string call_id;
  std::string from_number;
  std::string to_number;
  Timestamp start = 0;
  Timestamp end = 0;
  uint32_t final_status = 0;
  pb::Manifest::State state = pb::Manifest::NOT_YET_SEALED;
  std::vector<std::string> nodes;
  std::vector<std::string> finding_kinds;
  std::vector<IpAddress> sip_addresses;  // Of all attempts, in the order of their first use.
  // Of the worst audio hop. Broken audio has the lowest score, 1. Both are absent without audio.
  std::optional<double> mos;
  std::optional<double> loss_percent;
  bool is_kept = false;
  std::set<std::string> codecs;
};

CallSummary make_call_summary(const pb::Manifest& manifest);

}  // namespace callcap
