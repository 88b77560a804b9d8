#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "cluster/credential_files.h"
#include "cluster/credentials.h"
#include "cluster/join_token.h"
#include "store/retention_tiers.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> items = absl::StrSplit(text, ',', absl::SkipWhitespace());
  for (std::string& item : items) absl::StripAsciiWhitespace(&item);
  return items;
}

std::shared_ptr<const ClusterView> get_view(ApiBackend& backend) {
  return backend.run_on_loop(
      [&]() -> Task<std::shared_ptr<const ClusterView>> { co_return backend.node.membership.get_view(); });
}

StatusOr<CertificateAuthority> load_authority(ApiBackend& backend) {
  if (backend.node.is_standalone) return absl::InvalidArgumentError("no node can join a standalone node");
  StatusOr<CertificateAuthority> authority = load_issuer_authority(backend.options.key_file.parent_path());
  if (authority.ok()) return authority;
  return absl::InvalidArgumentError(
      fmt::format("{}: {}", backend.node.name, get_message(authority.status())));
}

Status check_name_is_usable(const ClusterView& view, const std::string& name) {
  const pb::NodeInfo* node = view.find_node(name);
  if (!node || !node->is_decommissioned()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the name {} is decommissioned and cannot be used again", name));
}

// Returns the options of `callcap node` that follow from the grant and the cluster. The ports are this
// node's.
Json make_node_settings(const ApiBackend& backend, const ClusterView& view, const pb::JoinGrant& grant,
                        const IpAddress& address) {
  const NodeContext& node = backend.node;
  const uint16_t rpc_port = decode_endpoint(view.find_node(node.name)->rpc_endpoint()).port;
  Json settings = {{"name", grant.name()}, {"listen", format_endpoint({address, rpc_port})}};
  for (const std::string& role : grant.roles()) {
    if (role != "api") settings["roles"].push_back(role);
  }
  settings[std::ranges::count(grant.roles(), "api") > 0 ? "http-listen" : "metrics-listen"] =
      format_endpoint({address, backend.options.listen_endpoint.port});
  for (const EtcdUrl& url : backend.options.etcd_members.urls) settings["etcd"].push_back(url.text);
  const Duration retention = node.retention;
  settings["retention"] = fmt::format("{}s", retention / kSecond);
  for (const auto& [name, value] : {std::pair("rtp-header-retention", get_rtp_header_retention(node)),
                                    std::pair("payload-retention", get_payload_retention(node))}) {
    if (value < retention) settings[name] = fmt::format("{}s", value / kSecond);
  }
  return settings;
}

}  // namespace

ApiResult issue_join_token(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  // Any other token is a row of the catalog, which every index or API node can write.
  if (request.token.name() != kClusterAdminName)
    return absl::PermissionDeniedError("only the cluster's admin.token may create a join token");
  ASSIGN_OR_RETURN(const uint32_t seconds,
                   request.http.get_integer("validity_seconds", 1, kMaxJoinTokenValidity / kSecond,
                                            kDefaultJoinTokenValidity / kSecond));
  pb::JoinGrant grant;
  grant.set_id(generate_token().substr(0, 16));
  grant.set_name(request.argument);
  for (const std::string& role : split_list(request.http.get_parameter("roles"))) grant.add_roles(role);
  if (grant.roles().empty()) grant.add_roles("sniffer");
  for (const std::string& text : split_list(request.http.get_parameter("addresses")))
    grant.add_addresses(text);
  grant.set_expires_at(backend.node.clock.get_time() + seconds * kSecond);
  RETURN_IF_ERROR(validate_join_grant(grant));
  RETURN_IF_ERROR(check_name_is_usable(*get_view(backend), grant.name()));
  ASSIGN_OR_RETURN(const CertificateAuthority authority, load_authority(backend));
  RETURN_IF_ERROR(request.write_audit_entry(
      "create_join_token",
      fmt::format("{} roles={} id={}", grant.name(), fmt::join(grant.roles(), ","), grant.id())));
  return make_json_response(
      {{"token", create_join_token(authority, grant)}, {"expires_at", format_time(grant.expires_at())}});
}

ApiResult join_node(ApiBackend& backend, const HttpRequest& http, const std::string& token) {
  ASSIGN_OR_RETURN(const CertificateAuthority authority, load_authority(backend));
  ASSIGN_OR_RETURN(const pb::JoinGrant grant,
                   verify_join_token(authority, token, backend.node.clock.get_time()));
  ASSIGN_OR_RETURN(const Key key, decode_public_key(http.get_parameter("public_key")));
  const std::shared_ptr<const ClusterView> view = get_view(backend);
  RETURN_IF_ERROR(check_name_is_usable(*view, grant.name()));
  const StatusOr<std::string> secrets = read_cluster_secrets(backend.options.key_file.parent_path());
  RETURN_IF_ERROR(to_unavailable(secrets.status()));
  const Status claim =
      backend.run_on_loop([&] { return claim_join_token(backend.index, grant, encode_public_key(*key)); });
  ApiRequest request{backend, http};
  request.token.set_name("join-token " + grant.id());
  if (absl::IsUnauthenticated(claim)) request.write_audit_entry("join_refused", grant.name()).IgnoreError();
  RETURN_IF_ERROR(claim);
  RETURN_IF_ERROR(request.write_audit_entry("join", grant.name()));

  CertificateSubject subject{.name = grant.name(), .roles = get_granted_roles(grant)};
  for (const std::string& address : grant.addresses())
    subject.addresses.push_back(*parse_ip_address(address));
  if (subject.addresses.empty()) subject.addresses.push_back(*parse_ip_address(http.client_address));
  ASSIGN_OR_RETURN(const std::string certificate, authority.issue_certificate(subject, *key));
  return make_json_response(
      {{"certificate", certificate},
       {"ca_certificates", authority.get_trusted_certificates()},
       {"cluster_secrets", *secrets},
       {"settings", make_node_settings(backend, *view, grant, subject.addresses.front())}});
}

}  // namespace callcap
