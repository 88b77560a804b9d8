#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <tuple>

#include "base/media_filter.h"
#include "capture/bpf/abi.h"

namespace callcap {

// Writes the per-call filters of the hook. When the shed map is full, further streams are copied.
class FilterTable {
 public:
  // `state` and the descriptor must outlive the object.
  FilterTable(hook::SharedState& state, int shed_map_descriptor)
      : state_(state), shed_map_descriptor_(shed_map_descriptor) {}

  void set_excluded_tcp_ports(std::span<const uint16_t> ports);
  void apply_updates(std::span<const FilterUpdate> updates, uint64_t now_ns);
  // Removes the filters that this object did not install.
  void remove_stale_filters();

 private:
  using ShedStream = std::tuple<Endpoint, Endpoint, uint32_t>;  // Local, remote and SSRC.

  void add_shed_filter(const ShedStream& stream, uint64_t now_ns);
  void remove_shed_filter(const ShedStream& stream);
  void remove_expired_shed_filters(uint64_t now_ns);
  void add_flag_reference(const Endpoint& endpoint, uint32_t flag);
  void remove_flag_reference(const Endpoint& endpoint, uint32_t flag);

  hook::SharedState& state_;
  int shed_map_descriptor_;
  absl::flat_hash_set<Endpoint> captured_endpoints_;
  absl::flat_hash_map<ShedStream, uint64_t> shed_expiries_ns_;
  // The number of filters that need each bit of SharedState::filter_entries.
  absl::flat_hash_map<uint32_t, uint32_t> bit_reference_counts_;
  uint64_t next_expiry_scan_ns_ = 0;
};

}  // namespace callcap
