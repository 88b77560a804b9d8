#pragma once

#include <httplib.h>

#include "base/file_descriptor.h"
#include "client/api_client.h"

namespace callcap {

struct NodeAddress {
  std::string url;  // In the form https://HOST[:PORT].
  std::string host;
  int port = 0;
};

StatusOr<NodeAddress> parse_node_url(std::string url);

// A persistent HTTPS connection to one node, which opens with its first request. One thread uses it at a
// time.
class ApiConnection final : public httplib::SSLClient {
 public:
  ApiConnection(const NodeAddress& address, const ClientOptions& options);

  const std::string& get_url() const { return url_; }
  // False once the node may have closed the connection for being idle.
  bool is_reusable() const;
  // Makes the current and all later requests fail. Thread-safe.
  void cancel_requests();

 private:
  bool process_socket(const Socket& socket, std::function<bool(httplib::Stream&)> callback) override;

  std::string url_;
  std::chrono::steady_clock::time_point last_response_time_;
  std::mutex cancellation_mutex_;  // Guards the remaining members.
  FileDescriptor socket_copy_;
  bool is_cancelled_ = false;
};

}  // namespace callcap
