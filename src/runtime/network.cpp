#include "runtime/network.h"

namespace callcap {

void Network::register_handler(std::string method, Handler handler) {
  CALLCAP_CHECK(handlers_.emplace(std::move(method), std::move(handler)).second);
}

Task<StatusOr<Message>> Network::dispatch_request(std::string method, Message request) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) co_return absl::UnavailableError("method " + method + " is not served");
  CO_RETURN_IF_ERROR(authorize_request(method, request));
  co_return co_await handler->second(std::move(request));
}

Status Network::make_timeout_error(Duration timeout) {
  return absl::DeadlineExceededError("no response within " + std::to_string(timeout / kMillisecond) + " ms");
}

}  // namespace callcap
