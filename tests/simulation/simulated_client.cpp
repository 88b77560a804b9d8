#include "simulation/simulated_client.h"

#include "api/call_lookup.h"
#include "api/call_reader.h"
#include "api/call_retention.h"
#include "api/early_seal_lookup.h"
#include "dump/dump_writer.h"

namespace callcap {
namespace {

constexpr Duration kRequestTimeout = 30 * kSecond;

Task<StatusOr<LookupAnswer>> handle_lookup(NodeContext& context, NodeRoles& roles, std::string identifier) {
  CO_ASSIGN_OR_RETURN(CallLookupResult lookup, co_await look_up_call(roles.get_index_client(), identifier));
  if (!lookup.manifests.empty()) co_return LookupAnswer{std::move(lookup.manifests)};
  co_return LookupAnswer{.not_found_json = report_not_found(context, identifier, lookup).body};
}

template <bool kIsUrgent>
Task<StatusOr<pb::Manifest>> handle_early_seal(NodeContext& context, NodeRoles& roles,
                                               pb::Manifest manifest) {
  co_return co_await request_early_seal(context, roles.get_index_client(), std::move(manifest), kIsUrgent);
}

Task<StatusOr<std::string>> handle_fetch(NodeContext& context, NodeRoles& roles, pb::Manifest manifest) {
  std::string dump;
  DumpWriter writer(manifest, {}, [&](ByteView bytes) {
    dump.append(as_text(bytes));
    return absl::OkStatus();
  });
  for (CallReader reader(context.loop, roles.get_store_client(), manifest); !reader.is_finished();) {
    CO_ASSIGN_OR_RETURN(std::vector<Fragment> fragments, co_await reader.read_next_slice());
    CO_RETURN_IF_ERROR(writer.add_slice(std::move(fragments)));
  }
  CO_RETURN_IF_ERROR(writer.finish_dump());
  co_return dump;
}

Task<Status> handle_keep(NodeContext& context, NodeRoles& roles, pb::Manifest manifest) {
  return copy_and_keep_call(context, roles.get_index_client(), roles.get_store_client(), std::move(manifest));
}

Task<StatusOr<DeletionRemainder>> handle_deletion(NodeContext& /*context*/, NodeRoles& roles,
                                                  pb::Manifest manifest) {
  CO_ASSIGN_OR_RETURN(DeletionRemainder remainder,
                      co_await find_deletion_remainder(roles.get_index_client(), manifest));
  CO_RETURN_IF_ERROR(co_await roles.get_index_client().delete_call(std::move(manifest)));
  co_return remainder;
}

template <typename Result>
Task<> deliver_result(Task<Result> request, Future<Result> result) {
  result.set_value(co_await request);
}

}  // namespace

template <typename Result, typename Argument>
Task<Result> SimulatedClient::run_request(Task<Result> (*handle_request)(NodeContext&, NodeRoles&, Argument),
                                          Argument argument) {
  NodeRoles* roles = system_.find_roles(node_);
  if (!roles || system_.get_node(node_).is_paused())
    co_return absl::UnavailableError(node_ + " does not run");
  NodeContext& context = system_.get_node(node_).get_context();
  const Future<Result> result(system_.get_control_loop());
  context.loop.spawn_task(deliver_result(handle_request(context, *roles, std::move(argument)), result));
  if (!co_await result.wait_until_ready(kRequestTimeout))
    co_return absl::DeadlineExceededError(node_ + " did not answer");
  co_return std::move(result.get_value());
}

Task<StatusOr<LookupAnswer>> SimulatedClient::look_up_call(std::string identifier) {
  return run_request(handle_lookup, std::move(identifier));
}

Task<StatusOr<pb::Manifest>> SimulatedClient::request_early_seal(pb::Manifest manifest, bool is_urgent) {
  return run_request(is_urgent ? handle_early_seal<true> : handle_early_seal<false>, std::move(manifest));
}

Task<StatusOr<std::string>> SimulatedClient::fetch_dump(pb::Manifest manifest) {
  return run_request(handle_fetch, std::move(manifest));
}

Task<Status> SimulatedClient::keep_call(pb::Manifest manifest) {
  return run_request(handle_keep, std::move(manifest));
}

Task<StatusOr<DeletionRemainder>> SimulatedClient::delete_call(pb::Manifest manifest) {
  return run_request(handle_deletion, std::move(manifest));
}

}  // namespace callcap
