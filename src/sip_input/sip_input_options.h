#pragma once

#include <vector>

#include "base/ip_prefix.h"

namespace callcap {

struct SipInputOptions {
  std::vector<IpPrefix> hep_senders;    // The hosts outside the cluster whose HEP is read.
  std::vector<uint16_t> sip_tls_ports;  // Besides 5061.

  void serialize(auto& archive) { archive(hep_senders, sip_tls_ports); }
};

struct SipInputStatistics {
  // The HEP copies that were read, and those that legs await because they name an unknown parent.
  uint64_t expected_copy_count = 0;
  uint64_t late_copy_count = 0;
  uint64_t missing_copy_count = 0;  // Of TLS records of a HEP sender.
  uint64_t unlisted_hep_packet_count = 0;
};

}  // namespace callcap
