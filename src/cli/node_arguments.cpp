#include "cli/node_arguments.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "capture/bpf/abi.h"
#include "cli/config_file.h"
#include "cli/object_store_options.h"
#include "cli/oidc_options.h"
#include "cli/option_types.h"
#include "cluster/credentials.h"
#include "node/machine.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Admits about as many calls as one capture thread can carry.
constexpr uint64_t kMaxDefaultMemoryBudget = uint64_t{16} << 30;

StatusOr<Endpoint> parse_listen_endpoint(std::string_view option, const std::string& text) {
  if (const std::optional<Endpoint> endpoint = parse_endpoint(text)) return *endpoint;
  return absl::InvalidArgumentError(fmt::format(
      "{} '{}' must have the form IP:PORT, such as 198.18.0.1:7100 or [2001:db8::1]:7100", option, text));
}

// Other nodes could not parse a message with such a value.
Status check_utf8(std::string_view option, const std::string& value) {
  const std::string escaped = escape_invalid_utf8(value);
  if (escaped == value) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} '{}' must be UTF-8", option, escaped));
}

Status check_retention_order(const NodeOptions& options) {
  std::pair limit("--retention", options.retention);
  for (const auto& option : {std::pair("--rtp-header-retention", options.rtp_header_retention),
                             std::pair("--payload-retention", options.payload_retention)}) {
    if (option.second > limit.second) {
      return absl::InvalidArgumentError(fmt::format("{} of {} s exceeds {} of {} s", option.first,
                                                    option.second / kSecond, limit.first,
                                                    limit.second / kSecond));
    }
    if (option.second != 0) limit = option;
  }
  return absl::OkStatus();
}

}  // namespace

NodeArguments::NodeArguments(CLI::App& command) : command_(command) {
  add_node_options();
  command_.option_defaults()->group("Capture options");
  add_capture_options();
  command_.option_defaults()->group("Budgets, beyond which a sniffer sheds new calls");
  add_budget_options();
  add_object_store_options(command_, options_);
  add_oidc_options(command_, options_.oidc, oidc_groups_);
}

void NodeArguments::add_node_options() {
  command_
      .add_option("--config,CONFIG", config_file_,
                  "TOML file with any of these options; the command line overrides it")
      ->type_name("FILE")
      ->configurable(false);
  command_.add_option("--name", options_.name, "Unique name of the node")->type_name("NAME");
  add_list_option(command_, "--roles", roles_, "ROLE", "Any of sniffer, store and index");
  command_
      .add_option("--credentials", options_.credentials_directory,
                  "Output directory of `callcap issue-certificate`")
      ->type_name("DIR");
  command_.add_option("--data-directory", options_.data_directory, "Directory for the node's data")
      ->type_name("DIR");
  command_
      .add_option("--store-directory", options_.store_directories,
                  "Directory for the chunks on one disk; repeat it for each (default: --data-directory)")
      ->type_name("DIR")
      ->allow_extra_args(false);
  add_size_option(command_, "--repair-rate", options_.repair_rate,
                  "Bytes per second that each disk may receive to rebuild chunks (default: 32MiB in all, or "
                  "192MiB per --store-directory without the sniffer role)")
      ->default_str("");
  add_list_option(command_, "--etcd", etcd_urls_, "URL", "Client URLs of the etcd members");
  command_.add_flag("--standalone", options_.is_standalone,
                    "Run as the only node, without etcd or redundancy");
  command_.add_option("--listen", rpc_endpoint_, "Address at which the other nodes reach this node")
      ->type_name("IP:PORT");
  command_.add_option("--http-listen", http_endpoint_, "Address of the HTTPS API, web page and metrics")
      ->type_name("IP:PORT");
  command_
      .add_option("--metrics-listen", metrics_endpoint_,
                  "Address of only the HTTPS metrics and health checks, which gives no access to calls")
      ->type_name("IP:PORT");
  command_
      .add_option("--failure-domain", options_.failure_domain,
                  "Nodes that can fail together share it (default: the host name)")
      ->type_name("NAME");
  command_.add_option("--site", options_.site, "The node's data centre (default: one site for all nodes)")
      ->type_name("NAME");
  add_duration_option(command_, "--retention", options_.retention, kMinute, 36500 * kDay,
                      "Age at which calls expire; the same on all nodes");
  add_duration_option(command_, "--rtp-header-retention", options_.rtp_header_retention, kMinute,
                      36500 * kDay,
                      "Age at which media packets expire and only signaling stays (default: --retention)")
      ->default_str("");
  add_duration_option(command_, "--payload-retention", options_.payload_retention, kMinute, 36500 * kDay,
                      "Age at which audio and other media payloads expire (default: --rtp-header-retention)")
      ->default_str("");
  command_.add_option("--test-clock-offset-ms", clock_offset_ms_, "Shift every clock that the node reads")
      ->type_name("N")
      ->check(make_pattern_validator(R"([-+]?\d{1,12})", "an integer of at most 12 digits"));
}

void NodeArguments::add_capture_options() {
  KernelSourceOptions& capture = options_.capture;
  add_list_option(command_, "--interface", capture.interface_names, "NAME",
                  "Interface to capture; the node owns its addresses");
  command_
      .add_option("--interface-namespace", capture.network_namespace,
                  "Network namespace of the interfaces, such as /run/netns/voice; needs CAP_SYS_ADMIN")
      ->type_name("FILE");
  add_list_option(command_, "--mirrored-address", mirrored_addresses_, "IP",
                  "Address of the machine to capture, if the interfaces are mirror ports");
  command_
      .add_option("--capture-method", capture_method_,
                  "hook, af-packet, or auto for the hook where the kernel can load it (default: auto)")
      ->type_name("METHOD")
      ->check(make_pattern_validator("auto|hook|af-packet", "auto, hook or af-packet"));
  command_.add_flag("--allow-xdp", capture.allows_xdp,
                    "Report no loss for an XDP program, because it passes all packets of calls");
  add_list_option(command_, "--advertised-address", advertised_addresses_, "PUBLIC_IP=LOCAL_IP",
                  "Address that SDP gives for a local address behind NAT");
  command_
      .add_option("--hep-listen", hep_endpoint_,
                  "Address on a captured interface at which to receive HEP over UDP and TCP")
      ->type_name("IP:PORT");
  add_list_option(command_, "--hep-sender", hep_senders_, "IP[/LENGTH]",
                  "Host or network outside the cluster whose HEP is read");
  add_sip_tls_port_option(command_, options_.sniffer.input.sip_tls_ports);
  add_tls_key_log_option(command_, options_.sniffer.tls_key_logs);
  add_list_option(command_, "--tls-key-server", tls_key_servers_, "NAME=IP:PORT",
                  "Certificate name and address of serve-tls-keys on a mirrored machine");
  command_
      .add_option("--bpf-directory", capture.bpf_directory,
                  "Directory for the pinned rings (default: /sys/fs/bpf/callcap/NAME)")
      ->type_name("DIR");
  add_size_option(command_, "--signaling-ring-size", capture.signaling_ring_size,
                  "Ring for SIP and relay control; a power of two");
  add_size_option(command_, "--media-ring-size", capture.media_ring_size,
                  "Ring for the media of known calls; a power of two");
  add_size_option(command_, "--unmatched-ring-size", capture.unmatched_ring_size,
                  "Ring for all other traffic; a power of two");
  add_duration_option(command_, "--batch-interval", options_.sniffer.batch_interval, kMillisecond, kSecond,
                      "Interval at which the capture log is synced and mirrored");
  add_linking_options(command_, options_.sniffer.linking);
}

void NodeArguments::add_budget_options() {
  SnifferOptions& sniffer = options_.sniffer;
  const CLI::Validator positive =
      make_pattern_validator(R"((?=[0.]*[1-9])\d*\.?\d+(e\+?\d\d?)?)", "a positive number such as 3.5");
  command_.add_option("--cpu-budget", sniffer.cpu_budget, "CPU cores for the process")
      ->type_name("CORES")
      ->check(positive);
  sniffer.memory_budget = std::clamp(get_memory_share(), sniffer.memory_budget, kMaxDefaultMemoryBudget);
  add_size_option(command_, "--memory-budget", sniffer.memory_budget,
                  "Packets held in memory, without the rings (default: a quarter of the machine's memory, "
                  "from 8GiB to 16GiB)")
      ->default_str("");
  add_size_option(command_, "--disk-budget", sniffer.disk_budget, "Capture log on the local disk");
  command_.add_option("--max-concurrent-calls", sniffer.max_concurrent_calls, "Calls captured at one time")
      ->type_name("N")
      ->check(make_pattern_validator(R"([1-9]\d{0,11})", "a positive integer"));
  command_
      .add_option("--max-observation-rate", sniffer.max_observation_rate, "Observations captured per second")
      ->type_name("N")
      ->check(positive);
}

StatusOr<NodeOptions> NodeArguments::resolve_options() {
  if (!config_file_.empty()) RETURN_IF_ERROR(apply_config_file(command_, config_file_));
  RETURN_IF_ERROR(check_required_options());
  RETURN_IF_ERROR(check_node_name(options_.name));
  RETURN_IF_ERROR(check_retention_order(options_));
  RETURN_IF_ERROR(resolve_roles());
  RETURN_IF_ERROR(resolve_addresses());
  RETURN_IF_ERROR(resolve_capture());
  RETURN_IF_ERROR(resolve_object_store_options(options_));
  RETURN_IF_ERROR(resolve_oidc_options(options_.oidc, oidc_groups_));
  if (options_.failure_domain.empty()) options_.failure_domain = get_host_name();
  for (const auto& [option, value] :
       {std::pair("--failure-domain", options_.failure_domain), std::pair("--site", options_.site)})
    RETURN_IF_ERROR(check_utf8(option, value));
  for (const std::string& name : options_.capture.interface_names)
    RETURN_IF_ERROR(check_utf8("--interface", name));
  options_.clock_offset = clock_offset_ms_ * kMillisecond;
  return options_;
}

StatusOr<KernelSourceOptions> NodeArguments::resolve_hook_options() {
  if (!config_file_.empty()) RETURN_IF_ERROR(apply_config_file(command_, config_file_));
  if (options_.capture.bpf_directory.empty())
    RETURN_IF_ERROR(add_context(check_node_name(options_.name), "set --config, --name or --bpf-directory"));
  options_.capture.bpf_directory = get_bpf_directory();
  return options_.capture;
}

std::filesystem::path NodeArguments::get_bpf_directory() const {
  if (!options_.capture.bpf_directory.empty()) return options_.capture.bpf_directory;
  std::string name = options_.name;
  std::ranges::replace(name, '.', '+');  // Names in a BPF filesystem cannot contain '.'.
  return "/sys/fs/bpf/callcap/" + name;
}

Status NodeArguments::check_required_options() const {
  for (const char* name : {"--name", "--roles", "--credentials", "--data-directory", "--listen"}) {
    if (command_.count(name) == 0)
      return absl::InvalidArgumentError(
          fmt::format("{} is required, on the command line or in the --config file", name));
  }
  if (options_.is_standalone != etcd_urls_.empty())
    return absl::InvalidArgumentError("set exactly one of --etcd and --standalone");
  return absl::OkStatus();
}

Status NodeArguments::resolve_roles() {
  const std::map<std::string, bool*> flags = {
      {"sniffer", &options_.is_sniffer}, {"store", &options_.is_store}, {"index", &options_.is_index}};
  for (const std::string& role : roles_) {
    if (!flags.contains(role))
      return absl::InvalidArgumentError("--roles has '" + role + "'; the roles are sniffer, store and index");
    *flags.at(role) = true;
  }
  if (options_.is_standalone && !(options_.is_store && options_.is_index)) {
    return absl::InvalidArgumentError(
        "--standalone needs the store and index roles; use --roles sniffer,store,index");
  }
  return absl::OkStatus();
}

Status NodeArguments::resolve_addresses() {
  ASSIGN_OR_RETURN(options_.rpc_endpoint, parse_listen_endpoint("--listen", rpc_endpoint_));
  if (!options_.is_standalone && options_.rpc_endpoint.address.is_unspecified()) {
    return absl::InvalidArgumentError("--listen '" + rpc_endpoint_ +
                                      "' must name the address at which the other nodes reach this node");
  }
  if (!http_endpoint_.empty()) {
    ASSIGN_OR_RETURN(options_.http_endpoint, parse_listen_endpoint("--http-listen", http_endpoint_));
    if (options_.http_endpoint == options_.rpc_endpoint && options_.rpc_endpoint.port != 0)
      return absl::InvalidArgumentError("--http-listen '" + http_endpoint_ +
                                        "' needs another port than --listen");
  }
  if (!metrics_endpoint_.empty()) {
    ASSIGN_OR_RETURN(const Endpoint endpoint, parse_listen_endpoint("--metrics-listen", metrics_endpoint_));
    if (endpoint.port != 0 && (endpoint == options_.rpc_endpoint || endpoint == options_.http_endpoint))
      return absl::InvalidArgumentError("--metrics-listen '" + metrics_endpoint_ +
                                        "' needs another port than --listen and --http-listen");
    options_.metrics_endpoint = endpoint;
  }
  for (const std::string& url : etcd_urls_) {
    ASSIGN_OR_RETURN(options_.etcd_urls.emplace_back(), parse_etcd_url(url));
  }
  return absl::OkStatus();
}

Status NodeArguments::resolve_capture() {
  KernelSourceOptions& capture = options_.capture;
  if (options_.is_sniffer == capture.interface_names.empty()) {
    return absl::InvalidArgumentError(options_.is_sniffer ? "the sniffer role needs at least one --interface"
                                                          : "--interface needs the sniffer role in --roles");
  }
  if (const size_t count = options_.sniffer.input.sip_tls_ports.size(); count > hook::kMaxSipTlsPortCount) {
    return absl::InvalidArgumentError(
        fmt::format("--sip-tls-port has {} ports, and the limit is {}", count, +hook::kMaxSipTlsPortCount));
  }
  for (const std::string& text : hep_senders_) {
    const StatusOr<IpPrefix> prefix = parse_ip_prefix(text);
    RETURN_IF_ERROR(add_context(prefix.status(), "--hep-sender"));
    options_.sniffer.input.hep_senders.push_back(*prefix);
  }
  for (const std::string& text : tls_key_servers_) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
    const std::optional<Endpoint> endpoint = parse_endpoint(parts.second);
    if (parts.first.empty() || !endpoint)
      return absl::InvalidArgumentError("--tls-key-server '" + text + "' must have the form NAME=IP:PORT");
    options_.sniffer.tls_key_servers.push_back({parts.first, *endpoint});
  }
  if (options_.sniffer.decrypts_tls() && !options_.is_sniffer)
    return absl::InvalidArgumentError("--tls-key-log and --tls-key-server need the sniffer role in --roles");
  if (!hep_endpoint_.empty()) {
    if (!options_.is_sniffer)
      return absl::InvalidArgumentError("--hep-listen needs the sniffer role in --roles");
    ASSIGN_OR_RETURN(options_.hep_endpoint, parse_listen_endpoint("--hep-listen", hep_endpoint_));
  }
  for (const std::string& text : advertised_addresses_) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
    const std::optional<IpAddress> public_address = parse_ip_address(parts.first);
    const std::optional<IpAddress> local_address = parse_ip_address(parts.second);
    if (!public_address || !local_address)
      return absl::InvalidArgumentError("--advertised-address '" + text +
                                        "' must have the form PUBLIC_IP=LOCAL_IP");
    options_.advertised_addresses[*public_address] = *local_address;
  }
  for (const std::string& text : mirrored_addresses_) {
    const std::optional<IpAddress> address = parse_ip_address(text);
    if (!address) return absl::InvalidArgumentError("--mirrored-address '" + text + "' is not an IP address");
    if (!options_.is_sniffer)
      return absl::InvalidArgumentError("--mirrored-address needs the sniffer role in --roles");
    if (options_.hep_endpoint) {
      return absl::InvalidArgumentError(
          "--hep-listen needs an address of this machine, so it cannot be combined with --mirrored-address");
    }
    capture.mirrored_addresses.insert(*address);
  }
  if (capture_method_ == "hook") capture.method = CaptureMethod::kHook;
  if (capture_method_ == "af-packet") capture.method = CaptureMethod::kPacketSocket;
  capture.bpf_directory = get_bpf_directory();
  return absl::OkStatus();
}

}  // namespace callcap
