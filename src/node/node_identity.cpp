#include "node/node_identity.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "cluster/directory_owner.h"
#include "cluster/synchronized_clock.h"

namespace callcap {
namespace {

// Releases up to 0.3.0 wrote only the first.
constexpr const char* kIdentityPaths[] = {kIdentityPath, "cluster/identity-copy"};
constexpr Duration kProbeTimeout = 2 * kSecond;

}  // namespace

StatusOr<bool> check_identity(Disk& disk, const NodeOptions& options, uint64_t cluster_id) {
  const std::string identity = format_directory_owner(options.name, cluster_id);
  const std::string directory = "--data-directory " + options.data_directory.string();
  bool is_used = false;
  for (const char* path : kIdentityPaths) {
    const StatusOr<SharedBytes> stored = read_checked_file(disk, path, kIdentityFormatVersion);
    if (absl::IsNotFound(stored.status())) continue;
    is_used = true;
    if (absl::IsDataLoss(stored.status()) && !is_unknown_version(stored.status())) {
      spdlog::warn("{}: {}", directory, get_message(stored.status()));
      continue;
    }
    RETURN_IF_ERROR(add_context(stored.status(), directory));
    if (as_text(stored->get_view()) == identity) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to {}, but --name and --credentials are those of {}", directory,
                    as_text(stored->get_view()), identity));
  }
  return is_used;
}

// One copy suffices, so that a node can start on a full disk.
Status save_identity(Disk& disk, const NodeOptions& options, uint64_t cluster_id) {
  const std::string identity = format_directory_owner(options.name, cluster_id);
  Status status;
  bool has_copy = false;
  for (const char* path : kIdentityPaths) {
    status = read_checked_file(disk, path, kIdentityFormatVersion).status();
    if (!status.ok()) status = replace_checked_file(disk, path, kIdentityFormatVersion, as_bytes(identity));
    has_copy |= status.ok();
  }
  return has_copy ? absl::OkStatus() : status;
}

Task<Status> check_name_is_free(Network& network, pb::NodeInfo previous, Endpoint local_endpoint) {
  if (previous.is_decommissioned()) {
    co_return absl::FailedPreconditionError(fmt::format(
        "--name {} is decommissioned and cannot be used again; give the node a new name", previous.name()));
  }
  const Endpoint endpoint = decode_endpoint(previous.rpc_endpoint());
  if (previous.name().empty() || endpoint == local_endpoint) co_return absl::OkStatus();
  const auto answer = co_await call_rpc(network, endpoint, kProbeClock, {}, kProbeTimeout, previous.name());
  if (!answer.ok()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      fmt::format("a node with --name {} is running at {}; stop it, or give this node another name",
                  previous.name(), format_endpoint(endpoint)));
}

}  // namespace callcap
