#pragma once

#include <map>

#include "capture/kernel_source.h"
#include "cluster/etcd_client.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// The validated settings of `callcap node`. docs/configuration.md describes them.
struct NodeOptions {
  std::string name;
  std::string failure_domain;
  bool is_sniffer = false;
  bool is_store = false;
  bool is_index = false;
  std::filesystem::path credentials_directory;
  std::filesystem::path data_directory;
  std::vector<EtcdUrl> etcd_urls;
  bool is_standalone = false;
  Endpoint rpc_endpoint;
  std::optional<Endpoint> http_endpoint;
  std::optional<Endpoint> hep_endpoint;
  std::map<IpAddress, IpAddress> advertised_addresses;  // From the public to the local address.
  Duration retention = 30 * kDay;
  Duration clock_offset = 0;
  KernelSourceOptions capture;
  SnifferOptions sniffer;
};

}  // namespace callcap
