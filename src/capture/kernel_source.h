#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/packet_source.h"
#include "base/status.h"

namespace callcap {

enum class CaptureMethod : uint8_t { kAutomatic, kHook, kPacketSocket };

struct KernelSourceOptions {
  std::vector<std::string> interface_names;
  // If not empty, the interfaces are mirror ports, and the node captures the machine with these addresses.
  std::set<IpAddress> mirrored_addresses;
  CaptureMethod method = CaptureMethod::kAutomatic;
  // True if the XDP programs of the interfaces are known to pass every packet of a call to the kernel.
  bool allows_xdp = false;
  // The network namespace of the interfaces. Empty for that of the calling threads.
  std::filesystem::path network_namespace;
  // A directory on a bpffs, created if necessary, that holds this node's rings between processes.
  std::filesystem::path bpf_directory;
  // In bytes, each a power of two from 64 KiB to 2 GiB. A G.711 observation takes 240 bytes. Changing a size
  // discards the pinned rings.
  size_t signaling_ring_size = size_t{32} << 20;
  size_t media_ring_size = size_t{256} << 20;
  size_t unmatched_ring_size = size_t{64} << 20;
  // The ports of callcap's own RPC, HTTP and etcd traffic. TCP to or from them is neither scanned nor copied,
  // unless a segment starts with a SIP request: a SIP client can choose any source port.
  std::vector<uint16_t> excluded_tcp_ports;
  std::vector<uint16_t> sip_tls_ports;  // See SipInputOptions.
  // The endpoint of this process's HEP listener, which must be open already.
  std::optional<Endpoint> hep_endpoint;
  // True if the node has run before, so that its interfaces may have carried traffic that no rings record.
  bool has_earlier_process = false;
  // Added to every CLOCK_MONOTONIC time that the source reports.
  Duration clock_offset = 0;
  // If false, new attachments are tc filters, as on kernels before 6.6. Tests use it to cover both kinds.
  bool allows_tcx = true;
};

// Checks the ring sizes and the interfaces, as open_kernel_source does, without its capabilities.
Status validate_kernel_source_options(const KernelSourceOptions& options);

// Attaches the tc hook to the interfaces, or atomically replaces the hook of an earlier process and continues
// with its rings. The hook stays attached after the source is destroyed.
// Needs CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON.
StatusOr<std::unique_ptr<PacketSource>> open_kernel_source(const KernelSourceOptions& options);

// Detaches the hooks that belong to `bpf_directory`, from `interface_names` and from every interface recorded
// in the directory, and frees the rings. Succeeds if there are none. Fails while a source uses the directory.
Status remove_kernel_hooks(const std::vector<std::string>& interface_names,
                           const std::filesystem::path& bpf_directory,
                           const std::filesystem::path& network_namespace = {});

}  // namespace callcap
