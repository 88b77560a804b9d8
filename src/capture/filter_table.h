#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>

#include "base/media_filter.h"
#include "capture/bpf/abi.h"

namespace callcap {

// Writes the per-call filters of the hook. A shed stream whose bucket is full is still copied.
class FilterTable {
 public:
  // `state` must outlive the object.
  explicit FilterTable(hook::SharedState& state);

  // Takes at most hook::kMaxSipTlsPortCount ports.
  void set_sip_tls_ports(std::span<const uint16_t> ports);
  void set_excluded_tcp_ports(std::span<const uint16_t> ports);
  // Call it after this release's program is attached.
  void set_hep_endpoint(const Endpoint& endpoint, uint64_t now_ns);
  // Unless `addresses` is empty, the hook skips most RTP between other addresses.
  void set_mirrored_addresses(const std::set<IpAddress>& addresses);
  void apply_updates(std::span<const FilterUpdate> updates, uint64_t now_ns);
  // Removes the filters that this object did not install.
  bool remove_stale_filters();

 private:
  struct ShedFilter {
    Endpoint local;
    uint64_t expiry_ns = 0;
  };

  // Sets MediaShard::accepts_unfiltered_rtp.
  void update_shard_flags();
  uint64_t hash_stream(const FilterUpdate& update) const;
  void add_shed_filter(const FilterUpdate& update, uint64_t now_ns);
  void remove_shed_filter(uint64_t stream_hash);
  void remove_expired_shed_filters(uint64_t now_ns);
  void add_flag_reference(const Endpoint& endpoint, uint32_t flag);
  void remove_flag_reference(const Endpoint& endpoint, uint32_t flag);

  hook::SharedState& state_;
  absl::flat_hash_set<Endpoint> captured_endpoints_;
  absl::flat_hash_map<uint64_t, ShedFilter> shed_filters_;  // By stream hash.
  // The number of filters that need each bit of SharedState::filter_entries.
  absl::flat_hash_map<uint32_t, uint32_t> bit_reference_counts_;
  uint64_t next_expiry_scan_ns_ = 0;
  bool has_stale_shed_filters_ = false;  // Those of an earlier process.
  bool has_mirrored_addresses_ = false;
};

}  // namespace callcap
