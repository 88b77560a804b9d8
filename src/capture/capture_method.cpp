#include "capture/capture_method.h"

#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include "capture/hook_object.h"
#include "capture/mirror_port.h"
#include "capture/socket_source.h"

namespace callcap {
namespace {

constexpr const char* kFirstHookRelease = "5.14";
// From this release, a hook that does not load indicates a wrong configuration, which a fallback would hide.
constexpr const char* kFirstReleaseWithoutFallback = "6.1";

Status load_unattached_hook() {
  constexpr RingSizes kSizes = {1 << 16, 1 << 16, 1 << 16};
  ASSIGN_OR_RETURN(const HookMaps maps, create_hook_maps(kSizes));
  const uint32_t shard_size = get_media_shard_size(kSizes);
  // The program for ingress on a raw IP interface has all the code of the others.
  return load_hook_program(maps, {.media_element_shift = get_media_element_shift(shard_size),
                                  .media_shard_size = shard_size})
      .status();
}

CaptureChoice make_socket_choice(const std::string& reason) {
  return {CaptureMethod::kPacketSocket,
          "captures with AF_PACKET sockets, so each restart is a gap, because " + reason};
}

}  // namespace

CaptureChoice choose_capture_method(CaptureMethod configured, const std::string& kernel_release,
                                    const std::function<Status()>& probe_hook) {
  if (configured == CaptureMethod::kPacketSocket) return make_socket_choice("--capture-method is af-packet");
  const auto precedes_release = [&](const char* release) {
    return strverscmp(kernel_release.c_str(), release) < 0;
  };
  if (configured == CaptureMethod::kAutomatic && precedes_release(kFirstReleaseWithoutFallback)) {
    if (precedes_release(kFirstHookRelease))
      return make_socket_choice(
          fmt::format("the eBPF hook needs Linux {}, and this is {}", kFirstHookRelease, kernel_release));
    const Status status = probe_hook();
    if (is_capability_error(status))
      return {CaptureMethod::kHook,
              "captures with the eBPF hook if the kernel accepts it, which only root can check"};
    if (!status.ok())
      return make_socket_choice(
          fmt::format("Linux {} rejects the eBPF hook: {}", kernel_release, get_message(status)));
  }
  return {CaptureMethod::kHook, "captures with the eBPF hook"};
}

CaptureChoice choose_capture_method(CaptureMethod configured) {
  utsname names{};
  uname(&names);
  return choose_capture_method(configured, names.release, load_unattached_hook);
}

StatusOr<std::unique_ptr<PacketSource>> open_packet_source(const KernelSourceOptions& options,
                                                           const CaptureChoice& choice) {
  const bool uses_hook = choice.method == CaptureMethod::kHook;
  if (!uses_hook) spdlog::warn("the node {}", choice.description);
  if (std::error_code error; !uses_hook && exists(options.bpf_directory / kSharedStateMapName, error))
    RETURN_IF_ERROR(
        remove_kernel_hooks(options.interface_names, options.bpf_directory, options.network_namespace));
  ASSIGN_OR_RETURN(auto source, uses_hook ? open_kernel_source(options) : open_socket_source(options));
  if (options.mirrored_addresses.empty()) return source;
  return open_mirror_port(std::move(source), options);
}

}  // namespace callcap
