#include "runtime/network.h"

#include "base/byte_chain.h"

namespace callcap {
namespace {

// For a request that did not pass through a connection.
void concatenate_attachments(Message& request) {
  std::vector<SharedBytes> pieces = std::exchange(request.attachments, {});
  auto piece = pieces.begin();
  for (const uint32_t piece_count : std::exchange(request.piece_counts, {})) {
    ByteChain attachment;
    for (uint32_t index = 0; index < piece_count; ++index) attachment.append_piece(std::move(*piece++));
    request.attachments.push_back(attachment.concatenate_pieces());
  }
}

}  // namespace

void Network::register_handler(std::string method, Handler handler) {
  CALLCAP_CHECK(handlers_.emplace(std::move(method), std::move(handler)).second);
}

Task<StatusOr<Message>> Network::dispatch_request(std::string method, Message request) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) co_return absl::UnavailableError("method " + method + " is not served");
  if (!request.piece_counts.empty()) concatenate_attachments(request);
  co_return co_await handler->second(std::move(request));
}

Status Network::make_timeout_error(Duration timeout) {
  return absl::DeadlineExceededError("no response within " + std::to_string(timeout / kMillisecond) + " ms");
}

}  // namespace callcap
