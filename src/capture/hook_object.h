#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "capture/bpf/abi.h"

namespace callcap {

inline constexpr std::array<const char*, hook::kRingCount> kRingNames = {"signaling_ring", "unmatched_ring",
                                                                         "media_ring"};
inline constexpr const char* kSharedStateMapName = "shared_state";

// The maps of the hook, by name.
using HookMaps = std::map<std::string, FileDescriptor>;
using RingSizes = std::array<size_t, hook::kRingCount>;

// `buffer_index` is below hook::kBufferCount.
inline size_t get_ring_of_buffer(size_t buffer_index) {
  return std::min<size_t>(buffer_index, hook::kMediaRing);
}

inline uint32_t get_media_shard_size(const RingSizes& ring_sizes) {
  return ring_sizes[hook::kMediaRing] / hook::kMediaShardCount;
}

inline uint8_t get_media_element_shift(size_t shard_size) {
  return std::min<int>(std::countr_zero(shard_size), hook::kMaxElementShift);
}

std::vector<std::string> list_hook_map_names();

// Creates the ring buffers and the maps that the embedded BPF object defines.
StatusOr<HookMaps> create_hook_maps(const RingSizes& ring_sizes);

// Identifies the embedded BPF object, so that an unchanged program is not verified again.
uint64_t get_hook_object_hash();

// Loads the embedded program for one interface and direction, bound to `maps`.
StatusOr<FileDescriptor> load_hook_program(const HookMaps& maps, const hook::ProgramConstants& constants);

// Like make_system_error, but names the required capabilities if `error_number` is EPERM.
Status make_bpf_error(int error_number, std::string_view context);

// True for the result of make_bpf_error for EPERM. The verifier rejects a program with EACCES.
bool is_capability_error(const Status& status);
// Returns ResourceExhausted if a libbpf `result` means a lack of descriptors or memory, and otherwise OK.
Status check_resource_error(int result);

// libbpf rejects options whose padding is not zero.
template <typename Options>
Options make_libbpf_options() {
  Options options;
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  return options;
}

// Sends libbpf's warnings, which include expected netlink errors, to the debug log.
void redirect_libbpf_log();

}  // namespace callcap
