#include "node/node_roles.h"

#include "sniffer/mirror_role.h"
#include "store/store_role.h"

namespace callcap {

NodeRoles::NodeRoles(NodeContext& context, const RoleResources& resources)
    : report_process_status_(resources.report_process_status),
      index_client_(make_index_client(context)),
      store_client_(make_store_client(context, *index_client_)) {
  if (resources.index_store) roles_.push_back(make_index_role(context, *resources.index_store));
  if (resources.is_store) {
    roles_.push_back(make_store_role(context, *index_client_));
    roles_.push_back(make_mirror_role(context, *store_client_));
  }
  if (resources.packet_source)
    roles_.push_back(
        make_sniffer_role(context, resources.sniffer_options, *resources.packet_source, *store_client_));
  for (const auto& role : roles_) role->start_serving();
  register_rpc(context.network, kGetNodeStatus,
               [this](pb::Empty /*request*/) -> Task<StatusOr<pb::NodeStatus>> { co_return get_status(); });
}

pb::NodeStatus NodeRoles::get_status() const {
  pb::NodeStatus status;
  status.set_is_ready(true);
  for (const auto& role : roles_) role->report_status(status);
  report_process_status_(status);
  return status;
}

}  // namespace callcap
