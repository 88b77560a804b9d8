#include "store/object_readers.h"

#include <fmt/format.h>

#include "runtime/synchronization.h"
#include "store/segment_object.h"

namespace callcap {
namespace {

constexpr RpcMethod<pb::Segment, pb::Empty> kProbeObject{"migration.probe_object", RpcDelivery::kDeferred};
// Exceeds the attempts of a read from a service that does not answer.
constexpr Duration kProbeTimeout = 20 * kSecond;

}  // namespace

void serve_object_checks(NodeContext& context) {
  register_rpc(context.network, kProbeObject, [&context](pb::Segment segment) -> Task<StatusOr<pb::Empty>> {
    const Status status = co_await probe_object(context, std::move(segment));
    // The service's Unavailable would make the caller suspect this node.
    if (!status.ok()) co_return absl::FailedPreconditionError(status.message());
    co_return pb::Empty();
  });
}

Task<Status> probe_object(NodeContext& context, pb::Segment segment) {
  if (!context.object_store) co_return absl::FailedPreconditionError("--object-store is not set");
  if (!is_segment_migrated(segment)) co_return absl::InvalidArgumentError("the segment has no object_size");
  co_return (co_await context.object_store->read_range(get_object_key(segment), segment.object_size() - 1, 1))
      .status();
}

Task<Status> check_object_readers(NodeContext& context, pb::Segment segment, size_t max_count) {
  std::vector<std::string> readers;
  for (const auto view = context.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    if (!node.is_decommissioned() && !node.lacks_api()) readers.push_back(node.name());
  }
  if (readers.empty()) co_return co_await probe_object(context, segment);
  std::ranges::rotate(readers, readers.begin() + context.loop.generate_random() % readers.size());
  std::erase_if(readers, std::bind_front(&Peers::is_suspected, &context.peers));
  readers.resize(std::min(readers.size(), max_count));
  std::vector<Task<StatusOr<pb::Empty>>> probes;
  probes.reserve(readers.size());
  for (const std::string& reader : readers)
    probes.push_back(context.peers.call_rpc(reader, kProbeObject, segment, kProbeTimeout));
  const std::vector<StatusOr<pb::Empty>> results = co_await wait_for_all(context.loop, std::move(probes));
  for (size_t index = 0; index < results.size(); ++index) {
    if (absl::IsFailedPrecondition(results[index].status()))
      co_return add_context(results[index].status(),
                            fmt::format("node {} cannot read an object", readers[index]));
  }
  if (std::ranges::any_of(results, [](const auto& result) { return result.ok(); }))
    co_return absl::OkStatus();
  co_return absl::UnavailableError("no node with --http-listen confirms that it can read an object");
}

}  // namespace callcap
