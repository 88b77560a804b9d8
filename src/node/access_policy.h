#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Limits each node to the requests that its name and its certified and registered roles need, and isolates
// this node while its time is unconfirmed. Used on the event loop only.
class AccessPolicy : public RequestFilter {
 public:
  explicit AccessPolicy(NodeContext& context) : context_(context) {}

  bool may_send_request(std::string_view method) const override;
  Status authorize_request(std::string_view method, const Message& request) override;
  RoleMask get_destination_roles(std::string_view method) const override;

  void report_status(pb::NodeStatus& status) const;

 private:
  NodeContext& context_;
  RecentEvents refusals_;
  Status last_refusal_;
};

}  // namespace callcap
