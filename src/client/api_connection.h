#pragma once

#include "client/api_client.h"
#include "runtime/tls_socket.h"

namespace callcap {

struct NodeAddress {
  std::string url;  // In the form https://HOST[:PORT].
  std::string host;
  int port = 0;
};

StatusOr<NodeAddress> parse_node_url(std::string url);

// PEM files. An empty `ca_file` selects the system's certificate authorities, and an empty `certificate_file`
// sends no client certificate.
struct ClientTlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct ClientRequest {
  std::string method;
  std::string target;
  std::string token;  // Empty for none.
  std::chrono::seconds read_timeout;
  // Takes the body after decompression, and returns false to end the request with Aborted. If it is null, the
  // body is stored in the response.
  std::function<bool(std::string_view)> consume_body;
  std::string preferences;  // The header Prefer, unless empty.
};

// A persistent HTTPS connection to one node, which opens with its first request. One thread uses it at a
// time.
class ApiConnection {
 public:
  ApiConnection(NodeAddress address, ClientTlsFiles files);

  // Sets the status and headers of `response` before it passes on the body. Blocks SIGPIPE on the calling
  // thread.
  Status send_request(const ClientRequest& request, ApiResponse& response);

  const std::string& get_url() const { return address_.url; }
  // False once the node may have closed the connection for being idle.
  bool is_reusable() const;
  // Makes the current and all later requests fail when they next wait. Thread-safe.
  void cancel_requests();

 private:
  StatusOr<FileDescriptor> connect_socket() const;
  Status open_connection();
  Status receive_response(const ClientRequest& request, ApiResponse& response);

  const NodeAddress address_;
  const ClientTlsFiles files_;
  const FileDescriptor stop_event_;
  std::unique_ptr<TlsSocket> socket_;
  std::chrono::steady_clock::time_point last_response_time_;
};

}  // namespace callcap
