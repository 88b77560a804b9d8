#include "node/node_roles.h"

#include "api/cluster_metrics.h"
#include "directory/directory_service.h"
#include "index/rpc_methods.h"
#include "index/segment_check.h"
#include "index/write_marks.h"
#include "node/node_alerts.h"
#include "rules/rule_store.h"
#include "sniffer/mirror_role.h"
#include "store/object_readers.h"
#include "store/segment_migrator.h"
#include "store/store_role.h"

namespace callcap {
namespace {

constexpr Duration kConfirmationPollInterval = 50 * kMillisecond;

}  // namespace

NodeRoles::NodeRoles(NodeContext& context, const RoleResources& resources)
    : context_(context),
      access_policy_(context),
      report_process_status_(resources.report_process_status),
      index_client_(make_index_client(context)),
      store_client_(make_store_client(context, *index_client_)) {
  context.network.set_filter(access_policy_);
  context.loop.spawn_task(serve_write_marks(context, resources.credentials));
  serve_object_checks(context);
  context.loop.spawn_task(start_storage_roles(resources));
  if (resources.is_store) start_role(make_mirror_role(context, *store_client_));
  if (resources.packet_source)
    start_role(
        make_sniffer_role(context, resources.sniffer_options, *resources.packet_source, *store_client_));
  register_rpc(context.network, kGetSelectedNodeStatus,
               [this](pb::NodeStatusRequest request) -> Task<StatusOr<pb::NodeStatus>> {
                 if (request.examines_disks() && store_role_)
                   CO_RETURN_IF_ERROR(co_await store_role_->examine_disks());
                 pb::NodeStatus status = get_status();
                 if (!request.omits_help()) co_return status;
                 for (pb::Metric& metric : *status.mutable_metrics()) metric.clear_help();
                 co_return status;
               });
}

void NodeRoles::start_role(std::unique_ptr<Role> role) {
  roles_.emplace_back(std::move(role))->start_serving();
}

// The storage roles order and expire their data by cluster time.
Task<> NodeRoles::wait_for_confirmed_time() {
  while (!context_.clock.is_confirmed()) co_await sleep_for(context_.loop, kConfirmationPollInterval);
}

Task<> NodeRoles::start_index_role(KeyValueStore& index_store, Timestamp* resident_mark) {
  co_await wait_for_confirmed_time();
  start_role(make_index_role(context_, index_store, resident_mark));
  serve_directory(context_, *index_client_);
  register_rpc(context_.network, kCheckSegments, [this](pb::CheckSegmentsRequest request) {
    return check_local_segments(context_, std::move(request));
  });
  serve_cluster_metrics(context_);
  if (context_.recording_rules) serve_rules(context_, *index_client_);
}

Task<> NodeRoles::start_storage_roles(RoleResources resources) {
  co_await wait_for_confirmed_time();
  if (resources.index_store) co_await start_index_role(*resources.index_store, resources.resident_mark);
  if (!resources.is_store) co_return;
  std::unique_ptr<DiskOwningRole> store_role =
      make_store_role(context_, *index_client_, resources.store_options);
  store_role_ = store_role.get();
  start_role(std::move(store_role));
  if (context_.object_store) start_role(make_segment_migrator(context_, *index_client_));
  register_rpc(context_.network, kKeepBlock,
               [this](pb::BlockLocation location) { return store_client_->keep_block(std::move(location)); });
}

pb::NodeStatus NodeRoles::get_status() const {
  pb::NodeStatus status;
  status.set_is_ready(true);
  for (const auto& role : roles_) role->report_status(status);
  context_.clock.report_status(status);
  raise_node_alerts(context_, status);
  access_policy_.report_status(status);
  report_process_status_(status);
  return status;
}

}  // namespace callcap
