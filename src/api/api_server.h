#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "api/stop_assessment.h"
#include "cluster/node_context.h"
#include "index/index_client.h"
#include "oidc/oidc_options.h"
#include "store/store_client.h"

namespace callcap {

struct ApiOptions {
  Endpoint listen_endpoint;  // Port 0 selects a free port.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // Lowercase hexadecimal SHA-256 of the content of admin.token without whitespace.
  std::string admin_token_hash;
  // A connection that has not delivered a whole request in this time is closed.
  Duration request_timeout = 5 * kSecond;
  // Of the connections whose request is not being answered. One more evicts one of them.
  size_t max_waiting_connection_count = 2048;
  // Requests that read packets beyond this many at a time wait in a queue.
  size_t max_download_count = 64;
  // So do those that need more memory than their own allowance plus what is left of the shared size.
  size_t download_memory_allowance = size_t{8} << 20;
  size_t shared_download_memory_size = size_t{1} << 30;
  // Each occupies one of the server's 512 handler threads, and the rest must suffice for other requests.
  size_t max_queued_download_count = 320;
  Duration download_queue_timeout = 10 * kSecond;
  EtcdMembers etcd_members;
  OidcOptions oidc;
};

// The HTTPS API and the web page, on their own threads. The destructor stops them and waits for requests in
// progress, so it must run off the event loop and while the loop still runs.
class ApiServer {
 public:
  virtual ~ApiServer() = default;

  virtual uint16_t get_port() const = 0;
};

// `context`, `index` and `store` must outlive the server.
StatusOr<std::unique_ptr<ApiServer>> start_api_server(ApiOptions options, NodeContext& context,
                                                      IndexClient& index, StoreClient& store);

}  // namespace callcap
