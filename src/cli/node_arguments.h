#pragma once

#include "cli/command_line.h"
#include "node/node_options.h"

namespace callcap {

// The options of a node, from the command line and the --config file.
class NodeArguments {
 public:
  // Declares the options on `command`, which then refers to this object.
  explicit NodeArguments(CLI::App& command);
  NodeArguments(const NodeArguments&) = delete;

  // Call it after the command line is parsed.
  StatusOr<NodeOptions> resolve_options();
  // As above, but requires only what locates the node's kernel hooks.
  StatusOr<KernelSourceOptions> resolve_hook_options();

 private:
  void add_node_options();
  void add_capture_options();
  void add_budget_options();
  Status check_required_options() const;
  Status resolve_roles();
  Status resolve_addresses();
  Status resolve_capture();
  std::filesystem::path get_bpf_directory() const;

  CLI::App& command_;
  NodeOptions options_;
  std::string config_file_;
  std::vector<std::string> roles_;
  std::vector<std::string> oidc_groups_;
  std::vector<std::string> etcd_urls_;
  std::string rpc_endpoint_;
  std::string http_endpoint_;
  std::string metrics_endpoint_;
  std::string hep_endpoint_;
  std::vector<std::string> hep_senders_;
  std::vector<std::string> tls_key_servers_;
  std::string capture_method_;
  std::vector<std::string> mirrored_addresses_;
  std::vector<std::string> advertised_addresses_;
  int64_t clock_offset_ms_ = 0;
};

}  // namespace callcap
