#pragma once

#include <map>

#include "capture/kernel_source.h"
#include "cluster/etcd_client.h"
#include "object_store/s3_options.h"
#include "oidc/oidc_options.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// The validated settings of `callcap node`. docs/operator/configuration.md describes them.
struct NodeOptions {
  std::string name;
  std::string failure_domain;
  std::string site;
  bool is_sniffer = false;
  bool is_store = false;
  bool is_index = false;
  std::filesystem::path credentials_directory;
  std::filesystem::path data_directory;
  // One per disk. If empty, the chunks are in `data_directory`.
  std::vector<std::filesystem::path> store_directories;
  size_t repair_rate = 0;  // Received bytes per second and disk. 0 selects the default for the node's roles.
  std::vector<EtcdUrl> etcd_urls;
  bool is_standalone = false;
  Endpoint rpc_endpoint;
  std::optional<Endpoint> http_endpoint;
  std::optional<Endpoint> metrics_endpoint;
  std::optional<Endpoint> hep_endpoint;
  std::map<IpAddress, IpAddress> advertised_addresses;  // From the public to the local address.
  Duration retention = 30 * kDay;
  // If not 0, these parts expire before the rest of a call. Payloads take over nine tenths of the disk. Off
  // because it discards data, and each one adds a block to encode and locate. For disks that cannot hold
  // `retention`. See journal/media-retention.md.
  Duration payload_retention = 0;
  Duration rtp_header_retention = 0;
  S3Options object_store;
  Duration object_store_after = kHour;
  OidcOptions oidc;
  Duration clock_offset = 0;
  KernelSourceOptions capture;
  SnifferOptions sniffer;
};

}  // namespace callcap
