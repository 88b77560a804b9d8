#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/packet_source.h"
#include "cluster/node_context.h"
#include "signaling/link_options.h"
#include "sip_input/sip_input_options.h"
#include "sniffer/publisher_factory.h"
#include "store/store_client.h"
#include "tls/key_server_address.h"

namespace callcap {

// docs/design/overload.md describes how the budgets control admission.
struct SnifferOptions {
  // Cores that the whole process may use. Without it, only a saturated capture thread limits admission.
  std::optional<double> cpu_budget;
  // Bytes of packets held in memory, not counting the rings.
  uint64_t memory_budget = uint64_t{8} << 30;
  // Bytes of capture log on the local disk.
  uint64_t disk_budget = uint64_t{64} << 30;
  std::optional<uint64_t> max_concurrent_calls;
  // Observations per second.
  std::optional<double> max_observation_rate;
  // The group commit interval of the capture log, which bounds the loss when the machine is destroyed.
  Duration batch_interval = 100 * kMillisecond;
  // A batch or checkpoint of this many bytes is encoded in the background. That costs more CPU time.
  size_t min_background_size = size_t{4} << 20;
  LinkOptions linking;
  SipInputOptions input;
  // Returns the CPU time that the process has used. Required if cpu_budget is set.
  std::function<Duration()> get_process_cpu_time;
  // Monotonic. Rings that start at or after it are new. By default, the start of the role.
  std::optional<Timestamp> process_start_time;
  std::vector<std::filesystem::path> tls_key_logs;
  std::vector<KeyServerAddress> tls_key_servers;

  bool decrypts_tls() const { return !tls_key_logs.empty() || !tls_key_servers.empty(); }
  // A packet stays in the rings for this long, because a server logs a key after the first record with it has
  // arrived.
  Duration get_read_delay() const { return decrypts_tls() ? 100 * kMillisecond : 0; }
};

// Captures from `source`, logs, stores and publishes. `source` and `store` must outlive the role.
std::unique_ptr<Role> make_sniffer_role(NodeContext& context, SnifferOptions options, PacketSource& source,
                                        StoreClient& store,
                                        PublisherFactory publisher_factory = make_publisher);

}  // namespace callcap
