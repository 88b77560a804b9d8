#include "capture/hook_object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <memory>

#include "base/hash.h"

namespace callcap {
namespace {

alignas(8) constexpr uint8_t kHookObject[] = {
#include "hook.bpf.inc"
};

constexpr const char* kCapabilityMessage =
    "permission denied; capture needs root, or CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON";
constexpr const char* kBufferArrayName = "ring_buffers";
constexpr std::array kObjectMapNames = {
    kBufferArrayName,   "signaling_flows", "flow_probes", "verdict_cache", kRingNames[hook::kMediaRing],
    kSharedStateMapName};

using BpfObject = std::unique_ptr<bpf_object, decltype(&bpf_object__close)>;

int log_libbpf_message(libbpf_print_level level, const char* format, va_list arguments) {
  char* message = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&message, format, arguments) < 0) return 0;
  spdlog::debug("{}", message);
  free(message);
  return 0;
}

StatusOr<BpfObject> open_object() {
  redirect_libbpf_log();
  bpf_object_open_opts options{};
  options.sz = sizeof(options);
  options.object_name = "callcap";
  BpfObject object(bpf_object__open_mem(kHookObject, sizeof(kHookObject), &options), bpf_object__close);
  if (!object) return make_system_error(errno, "cannot open the embedded BPF object");
  return object;
}

StatusOr<FileDescriptor> duplicate_descriptor(int descriptor) {
  FileDescriptor copy(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!copy.is_valid()) return make_system_error(errno, "cannot duplicate a BPF file descriptor");
  return copy;
}

Status add_ring_buffers(const RingSizes& ring_sizes, HookMaps& maps) {
  for (uint32_t index = 0; index < hook::kMediaRing; ++index) {
    const std::string name = kRingNames[index];
    const auto size = static_cast<uint32_t>(ring_sizes[index]);
    const int buffer = bpf_map_create(BPF_MAP_TYPE_RINGBUF, name.c_str(), 0, 0, size, nullptr);
    if (buffer < 0) return make_bpf_error(-buffer, "cannot create BPF map " + name);
    maps[name] = FileDescriptor(buffer);
    // An array of maps has no batch update before Linux 5.19.
    const int result = bpf_map_update_elem(maps.at(kBufferArrayName).get(), &index, &buffer, BPF_ANY);
    if (result < 0) return make_bpf_error(-result, "cannot register BPF map " + name);
  }
  return absl::OkStatus();
}

}  // namespace

void redirect_libbpf_log() {
  [[maybe_unused]] static const libbpf_print_fn_t previous = libbpf_set_print(log_libbpf_message);
}

Status make_bpf_error(int error_number, std::string_view context) {
  if (error_number != EPERM) return make_system_error(error_number, context);
  return absl::PermissionDeniedError(fmt::format("{}: {}", context, kCapabilityMessage));
}

bool is_capability_error(const Status& status) { return get_message(status).ends_with(kCapabilityMessage); }

Status check_resource_error(int result) {
  if (result != -EMFILE && result != -ENFILE && result != -ENOMEM && result != -ENOBUFS)
    return absl::OkStatus();
  return make_system_error(-result, "cannot query the capture hook");
}

uint64_t get_hook_object_hash() { return hash_bytes(kHookObject); }

std::vector<std::string> list_hook_map_names() {
  std::vector<std::string> names(kObjectMapNames.begin(), kObjectMapNames.end());
  names.insert(names.end(), kRingNames.begin(), kRingNames.begin() + hook::kMediaRing);
  return names;
}

StatusOr<HookMaps> create_hook_maps(const RingSizes& ring_sizes) {
  ASSIGN_OR_RETURN(const BpfObject object, open_object());
  bpf_program__set_autoload(bpf_object__next_program(object.get(), nullptr), false);
  bpf_map* media_ring = bpf_object__find_map_by_name(object.get(), kRingNames[hook::kMediaRing]);
  const uint8_t element_shift = get_media_element_shift(get_media_shard_size(ring_sizes));
  bpf_map__set_value_size(media_ring, (1 << element_shift) + hook::kElementOverhead);
  bpf_map__set_max_entries(media_ring, ring_sizes[hook::kMediaRing] >> element_shift);
  if (const int result = bpf_object__load(object.get()); result < 0) {
    return make_bpf_error(-result, "cannot create the BPF maps (needs Linux 5.14 with CONFIG_BPF_SYSCALL)");
  }
  HookMaps maps;
  for (const char* name : kObjectMapNames) {
    ASSIGN_OR_RETURN(maps[name], duplicate_descriptor(bpf_object__find_map_fd_by_name(object.get(), name)));
  }
  RETURN_IF_ERROR(add_ring_buffers(ring_sizes, maps));
  return maps;
}

StatusOr<FileDescriptor> load_hook_program(const HookMaps& maps, const hook::ProgramConstants& constants) {
  ASSIGN_OR_RETURN(const BpfObject object, open_object());
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object.get()) {
    const int result = bpf_map__is_internal(map)
                           ? bpf_map__set_initial_value(map, &constants, sizeof(constants))
                           : bpf_map__reuse_fd(map, maps.at(bpf_map__name(map)).get());
    if (result < 0) return make_bpf_error(-result, fmt::format("cannot bind BPF map {}", bpf_map__name(map)));
  }
  if (const int result = bpf_object__load(object.get()); result < 0) {
    return make_bpf_error(-result,
                          "cannot load the BPF program (needs Linux 5.14 and CAP_PERFMON; the debug log "
                          "has the verifier's output)");
  }
  return duplicate_descriptor(bpf_program__fd(bpf_object__next_program(object.get(), nullptr)));
}

}  // namespace callcap
