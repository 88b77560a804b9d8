#include "store/retention_claim.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "cluster/shared_settings.h"

namespace callcap {
namespace {

constexpr char kInstallationIdPath[] = "cluster/installation-id";
constexpr uint32_t kInstallationIdFormatVersion = 1;

Task<StatusOr<SharedBytes>> read_claim_content(size_t size) { co_return SharedBytes(Bytes(size)); }

}  // namespace

// A new ID only leaves an earlier claim in force. A backup of the index has no part of the ID.
Task<StatusOr<uint64_t>> RetentionClaims::read_installation_id() {
  if (!context_.is_standalone) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    const pb::NodeInfo& first_node =
        *std::ranges::min_element(view->get_nodes(), {}, &pb::NodeInfo::registered_at);
    co_return hash_text(first_node.name(), first_node.registered_at());
  }
  const uint64_t new_id = context_.loop.generate_random();
  co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&]() -> StatusOr<uint64_t> {
    const StatusOr<SharedBytes> content =
        read_checked_file(context_.disk, kInstallationIdPath, kInstallationIdFormatVersion);
    if (content.ok()) return hash_text(as_text(content->get_view()));
    if (!absl::IsNotFound(content.status()) && !absl::IsDataLoss(content.status())) return content.status();
    const std::string text = fmt::to_string(new_id);
    RETURN_IF_ERROR(replace_checked_file(context_.disk, kInstallationIdPath, kInstallationIdFormatVersion,
                                         as_bytes(text)));
    return hash_text(text);
  });
}

Task<StatusOr<RetentionClaims::Claim>> RetentionClaims::update_claims() {
  CO_ASSIGN_OR_RETURN(const uint64_t id, co_await read_installation_id());
  const Duration retention = context_.retention;
  const std::string own_prefix = fmt::format("retention-{:016x}-", id);
  const std::string own_key = own_prefix + fmt::to_string(retention);
  // '.' follows '-'.
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectStore::ObjectInfo> objects,
                      co_await context_.object_store->list_objects({"retention-", "retention."}));
  if (std::ranges::count(objects, own_key, &ObjectStore::ObjectInfo::key) == 0)
    CO_RETURN_IF_ERROR(co_await context_.object_store->write_object(own_key, 1, read_claim_content));
  Claim longest;
  for (const auto& [key, size] : objects) {
    const std::vector<std::string> fields = absl::StrSplit(key, '-');
    Claim claim{key};
    if (key == own_key || fields.size() != 3 || !absl::SimpleAtoi(fields[2], &claim.retention)) continue;
    if (!key.starts_with(own_prefix)) {
      if (claim.retention > longest.retention) longest = std::move(claim);
    } else if (is_longest_retention(retention, *context_.membership.get_view())) {
      CO_RETURN_IF_ERROR(co_await context_.object_store->delete_object(key));
    }
  }
  co_return longest;
}

}  // namespace callcap
