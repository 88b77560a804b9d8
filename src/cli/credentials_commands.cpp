#include <fmt/core.h>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "cluster/credential_files.h"
#include "cluster/credentials.h"

namespace callcap {
namespace {

struct CertificateArguments {
  std::string credentials_directory;
  std::string name;
  std::vector<std::string> addresses;
  std::vector<std::string> host_names;
  std::vector<std::string> roles = {"sniffer"};
  std::string output_directory;
  bool is_issuer = false;
};

Status write_certificate(const CertificateArguments& arguments) {
  std::vector<IpAddress> addresses;
  for (const std::string& text : arguments.addresses) {
    const std::optional<IpAddress> address = parse_ip_address(text);
    if (!address)
      return absl::InvalidArgumentError("--address '" + text +
                                        "' is not an IP address; use --host-name for a DNS name");
    addresses.push_back(*address);
  }
  ASSIGN_OR_RETURN(const RoleMask roles, parse_roles(arguments.roles));
  if (roles == 0) return absl::InvalidArgumentError("--roles is empty");
  RETURN_IF_ERROR(issue_certificate(arguments.credentials_directory, arguments.name, addresses,
                                    arguments.host_names, arguments.output_directory, roles));
  if (!arguments.is_issuer) return absl::OkStatus();
  return copy_ca_key(arguments.credentials_directory, arguments.output_directory);
}

}  // namespace

void add_init_command(CommandLine& command_line) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = command_line.add_command("init", "Create a cluster's credentials");
  command.add_option("DIR", *directory, "Directory for the credentials")->required();
  command_line.set_action(command, [directory]() -> StatusOr<int> {
    RETURN_IF_ERROR(create_cluster_credentials(*directory));
    fmt::print("Clients need {0}/ca.pem and {0}/admin.token. Keep the other files private.\n", *directory);
    return 0;
  });
}

void add_issue_certificate_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CertificateArguments>();
  CLI::App& command =
      command_line.add_command("issue-certificate", "Create the credentials of one node or etcd member");
  command
      .add_option("--credentials", arguments->credentials_directory, "Directory that `callcap init` created")
      ->type_name("DIR")
      ->required();
  command.add_option("--name", arguments->name, "Name of the node")->type_name("NAME")->required();
  command.add_option("--address", arguments->addresses, "Address at which clients reach the node")
      ->type_name("IP")
      ->delimiter(',')
      ->required();
  command.add_option("--host-name", arguments->host_names, "DNS name at which clients reach the node")
      ->type_name("HOST")
      ->delimiter(',');
  add_list_option(command, "--roles", arguments->roles, "ROLE",
                  "Any of sniffer, store, index and api, which permits --http-listen (default: sniffer)");
  command
      .add_option("--output-directory", arguments->output_directory,
                  "Directory for ca.pem, cert.pem and key.pem")
      ->type_name("DIR")
      ->required();
  command.add_flag("--issuer", arguments->is_issuer,
                   "Also write the CA key, with which an index node enrols machines and renews certificates");
  command_line.set_action(command, [arguments] { return to_exit_code(write_certificate(*arguments)); });
}

}  // namespace callcap
