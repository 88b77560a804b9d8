#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/roles.h"
#include "base/status.h"
#include "base/time.h"
#include "runtime/task.h"

namespace callcap {

inline constexpr size_t kMaxMessageSize = size_t{256} << 20;

// Waking a thread costs more than handling a small message. A deferred message waits, for up to 0.11 s, until
// its receiver wakes for another reason.
enum class RpcDelivery { kImmediate, kDeferredResponse, kDeferred };

// A request or response. Attachments carry bulk data without copies. Received attachments may share
// an allocation. A single one is aligned as by Buffer.
struct Message {
  std::string body;
  std::vector<SharedBytes> attachments;
  RpcDelivery delivery = RpcDelivery::kImmediate;  // Set by the sender of a request.
  // If a request has any, a connection concatenates this many attachments each. The handler of a request that
  // passed through no connection gets the pieces and their counts.
  std::vector<uint32_t> piece_counts;
  // Of a request. The sender sets the name that the destination must prove, if any, and the handler gets the
  // name that the sender proved.
  std::string peer_name;
  RoleMask required_roles = 0;        // Of a request. The destination's certificate must have all of them.
  RoleMask sender_roles = kAllRoles;  // Of a request from another node: those in its certificate.
};

// Decides which requests a node sends and serves.
class RequestFilter {
 public:
  virtual ~RequestFilter() = default;

  virtual bool may_send_request(std::string_view method) const = 0;
  virtual Status authorize_request(std::string_view method, const Message& request) = 0;
  // Returns the Message::required_roles of `method`.
  virtual RoleMask get_destination_roles(std::string_view method) const = 0;
};

// Request and response RPC between nodes, over mutual TLS. Used on the event loop only.
//
// Requests may be handled in any order. A failed request may or may not have been handled, so handlers must
// be idempotent. Transport errors are Unavailable and DeadlineExceeded; a handler's error reaches the caller
// as is. A method is named "<service>.<operation>". Requests with attachments use one connection per service,
// so bulk data never delays a small request or another service. Deferred requests of up to 1 MiB share one.
class Network {
 public:
  using Handler = std::function<Task<StatusOr<Message>>(Message request)>;

  virtual ~Network() = default;

  virtual Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                               Duration timeout) = 0;

  // `handler` lives as long as the network, so it may be a capturing coroutine lambda.
  void register_handler(std::string method, Handler handler);

  // Returns Unavailable if `method` has no handler, as while a node starts.
  Task<StatusOr<Message>> dispatch_request(std::string method, Message request);

  // Without a filter, every request is permitted. `filter` must be valid while the loop runs.
  void set_filter(RequestFilter& filter) { filter_ = &filter; }
  bool may_send_request(std::string_view method) const {
    return !filter_ || filter_->may_send_request(method);
  }
  RoleMask get_destination_roles(std::string_view method) const {
    return filter_ ? filter_->get_destination_roles(method) : 0;
  }
  // Part of dispatch_request.
  Status authorize_request(std::string_view method, const Message& request) {
    return filter_ ? filter_->authorize_request(method, request) : absl::OkStatus();
  }

 protected:
  static Status make_timeout_error(Duration timeout);

 private:
  std::map<std::string, Handler> handlers_;
  RequestFilter* filter_ = nullptr;
};

// A protobuf message with attachments.
template <typename Body>
struct WithAttachments {
  Body body;
  std::vector<SharedBytes> attachments;
  std::vector<uint32_t> piece_counts;  // See Message.
};

// A typed method. Request and Response are protobuf messages, optionally inside WithAttachments.
template <typename Request, typename Response>
struct RpcMethod {
  const char* name;
  RpcDelivery delivery = RpcDelivery::kImmediate;
};

namespace internal {

template <typename Body>
Message encode_message(const Body& body) {
  return {body.SerializeAsString(), {}};
}
template <typename Body>
Message encode_message(const WithAttachments<Body>& value) {
  return {.body = value.body.SerializeAsString(),
          .attachments = value.attachments,
          .piece_counts = value.piece_counts};
}
template <typename Request, typename Response>
Message encode_request(RpcMethod<Request, Response> method, const Request& request) {
  Message message = encode_message(request);
  message.delivery = method.delivery;
  return message;
}
template <typename Body>
bool decode_message(Message& message, Body& body) {
  return body.ParseFromString(message.body);
}
template <typename Body>
bool decode_message(Message& message, WithAttachments<Body>& value) {
  value.attachments = std::move(message.attachments);
  value.piece_counts = std::move(message.piece_counts);
  return value.body.ParseFromString(message.body);
}

template <typename Response>
Task<StatusOr<Response>> decode_response(Task<StatusOr<Message>> pending) {
  CO_ASSIGN_OR_RETURN(Message message, co_await pending);
  Response response;
  if (!decode_message(message, response)) co_return absl::DataLossError("malformed RPC response");
  co_return response;
}

}  // namespace internal

// Serializes `request` before it returns, so the task owns its arguments. See Message for `peer_name`.
template <typename Request, typename Response>
Task<StatusOr<Response>> call_rpc(Network& network, const Endpoint& destination,
                                  RpcMethod<Request, Response> method,
                                  const std::type_identity_t<Request>& request, Duration timeout,
                                  std::string peer_name = "") {
  Message message = internal::encode_request(method, request);
  message.peer_name = std::move(peer_name);
  return internal::decode_response<Response>(
      network.send_request(destination, method.name, std::move(message), timeout));
}

// `handler` has the signature Task<StatusOr<Response>>(Request).
template <typename Request, typename Response, typename Handler>
void register_rpc(Network& network, RpcMethod<Request, Response> method, Handler handler) {
  network.register_handler(
      method.name, [handler = std::move(handler)](Message message) -> Task<StatusOr<Message>> {
        Request request;
        if (!internal::decode_message(message, request))
          co_return absl::InvalidArgumentError("malformed RPC request");
        CO_ASSIGN_OR_RETURN(const Response response, co_await handler(std::move(request)));
        co_return internal::encode_message(response);
      });
}

}  // namespace callcap
