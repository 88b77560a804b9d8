#include "cluster/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/tls_groups.h"

namespace callcap {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::seconds kRequestTimeout{3};
// Long, because etcd would still do the work of an abandoned read, and again for its repetition.
constexpr std::chrono::seconds kRangeTimeout{30};
// A silent watch is replaced after a random time in this range, because its member may have failed without
// closing it. With a constant, all nodes would reconnect at the same time after the last change.
constexpr int kMinWatchTimeoutSeconds = 25;
constexpr int kMaxWatchTimeoutSeconds = 55;

// The JSON API omits fields that have their default value.
const Json& get_field(const Json& object, const char* name) {
  static const Json kNull;
  const auto field = object.find(name);
  return field == object.end() ? kNull : *field;
}

int64_t decode_integer(const Json& value) {
  int64_t integer = 0;
  return value.is_string() && absl::SimpleAtoi(value.get<std::string>(), &integer) ? integer : 0;
}

std::string decode_bytes(const Json& value) {
  std::string bytes;
  if (value.is_string()) absl::Base64Unescape(value.get<std::string>(), &bytes);
  return bytes;
}

EtcdEntry decode_entry(const Json& entry) {
  return {decode_bytes(get_field(entry, "key")), decode_bytes(get_field(entry, "value")),
          decode_integer(get_field(entry, "mod_revision"))};
}

int64_t get_store_revision(const Json& response) {
  return decode_integer(get_field(get_field(response, "header"), "revision"));
}

Json make_prefix_range(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(end)}};
}

// Returns false if the watch cannot continue from `revision`, after a compaction or a restore from an old
// disk.
bool report_changes(const Json& result, int64_t& revision, const EtcdClient::ChangeHandler& on_change) {
  if (get_field(result, "canceled") == true || get_store_revision(result) < revision) return false;
  std::vector<EtcdEntry> entries;
  for (const Json& event : get_field(result, "events")) {
    EtcdEntry& entry = entries.emplace_back(decode_entry(get_field(event, "kv")));
    revision = entry.revision;
    if (get_field(event, "type") == "DELETE") entry.revision = 0;
  }
  return entries.empty() || on_change(std::move(entries), false);
}

}  // namespace

StatusOr<EtcdUrl> parse_etcd_url(std::string_view text) {
  const std::regex pattern(R"(\s*(https://(?:[\w.-]+|\[[0-9a-fA-F:]+\]):(\d{1,5}))/?\s*)");
  std::cmatch match;
  if (!std::regex_match(text.begin(), text.end(), match, pattern) || std::stoi(match[2]) > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("etcd URL '{}' must have the form https://HOST:PORT", text));
  }
  return EtcdUrl{match[1], static_cast<uint16_t>(std::stoi(match[2]))};
}

std::shared_ptr<httplib::Client> EtcdClient::create_connection(const EtcdUrl& url) const {
  auto connection = std::make_shared<httplib::Client>(url.text, files_.certificate_file, files_.key_file);
  if (connection->is_valid()) SSL_CTX_set1_groups_list(connection->ssl_context(), kTlsGroups);
  connection->set_ca_cert_path(files_.ca_file);
  connection->enable_server_certificate_verification(true);
  connection->set_tcp_nodelay(true);
  connection->set_connection_timeout(kRequestTimeout);
  connection->set_read_timeout(kRequestTimeout);
  connection->set_write_timeout(kRequestTimeout);
  return connection;
}

std::shared_ptr<httplib::Client> EtcdClient::create_watch_connection(const EtcdUrl& url,
                                                                     std::chrono::seconds read_timeout) {
  const auto connection = create_connection(url);
  connection->set_read_timeout(read_timeout);
  const std::lock_guard lock(mutex_);
  return watch_connection_ = connection;
}

StatusOr<std::string> EtcdClient::post_request(const std::string& path, const std::string& body,
                                               bool starts_watch) {
  std::string error;
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt, ++url_index_) {
    const EtcdUrl& url = urls_[url_index_ % urls_.size()];
    const auto connection =
        starts_watch ? create_watch_connection(url, kRangeTimeout) : create_connection(url);
    const httplib::Result result = connection->Post(path, body, "application/json");
    if (result && result->status == 200) return result->body;
    error = fmt::format("etcd at {}: {}", url.text,
                        result ? result->body : httplib::to_string(result.error()) + " error");
  }
  return absl::UnavailableError(error);
}

StatusOr<int64_t> EtcdClient::compare_and_put(const EtcdEntry& entry) {
  const std::string key = absl::Base64Escape(entry.key);
  Json transaction;
  transaction["compare"][0] = {
      {"key", key}, {"target", "MOD"}, {"mod_revision", std::to_string(entry.revision)}};
  transaction["success"][0]["request_put"] = {{"key", key}, {"value", absl::Base64Escape(entry.value)}};
  ASSIGN_OR_RETURN(const std::string body,
                   post_request("/v3/kv/txn", transaction.dump(), /*starts_watch=*/false));
  const Json response = Json::parse(body, nullptr, false);
  if (get_field(response, "succeeded") != true)
    return absl::AbortedError(entry.key + " was modified concurrently");
  return get_store_revision(response);
}

Status EtcdClient::watch_prefix(const std::string& prefix, const ChangeHandler& on_change) {
  ASSIGN_OR_RETURN(const std::string body,
                   post_request("/v3/kv/range", make_prefix_range(prefix).dump(), /*starts_watch=*/true));
  const Json response = Json::parse(body, nullptr, false);
  int64_t revision = get_store_revision(response);
  if (revision == 0) return absl::UnavailableError("etcd's range response has no revision");
  std::vector<EtcdEntry> entries;
  for (const Json& entry : get_field(response, "kvs")) entries.push_back(decode_entry(entry));
  if (!on_change(std::move(entries), true)) return absl::OkStatus();
  while (true) RETURN_IF_ERROR(stream_changes(prefix, revision, on_change));
}

// Reports the changes after `revision` and advances it. Returns OK if the stream timed out.
Status EtcdClient::stream_changes(const std::string& prefix, int64_t& revision,
                                  const ChangeHandler& on_change) {
  const EtcdUrl& url = urls_[url_index_ % urls_.size()];
  std::random_device random;
  const std::chrono::seconds timeout(
      std::uniform_int_distribution(kMinWatchTimeoutSeconds, kMaxWatchTimeoutSeconds)(random));
  const auto connection = create_watch_connection(url, timeout);
  Json body = {{"create_request", make_prefix_range(prefix)}};
  body["create_request"]["start_revision"] = std::to_string(revision + 1);
  httplib::Request request;
  request.method = "POST";
  request.path = "/v3/watch";
  // A member that is partitioned from the leader then ends the watch, instead of staying silent.
  request.set_header("Grpc-Metadata-hasleader", "true");
  request.body = body.dump();
  std::string input;
  std::optional<std::chrono::steady_clock::time_point> last_input_time;
  request.content_receiver = [&](const char* data, size_t size, uint64_t /*offset*/,
                                 uint64_t /*total_size*/) {
    last_input_time = std::chrono::steady_clock::now();
    input.append(data, size);
    for (size_t line_end = 0; (line_end = input.find('\n')) != std::string::npos;
         input.erase(0, line_end + 1)) {
      const Json line = Json::parse(input.substr(0, line_end), nullptr, false);
      if (!report_changes(get_field(line, "result"), revision, on_change)) return false;
    }
    return true;
  };
  connection->send(request);
  if (last_input_time && std::chrono::steady_clock::now() - *last_input_time >= timeout)
    return absl::OkStatus();
  return absl::UnavailableError("etcd at " + url.text + " ended the watch");
}

void EtcdClient::cancel_watch() {
  const std::lock_guard lock(mutex_);
  if (watch_connection_) watch_connection_->stop();
}

}  // namespace callcap
