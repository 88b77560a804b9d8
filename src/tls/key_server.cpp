#include "tls/key_server.h"

#include <fmt/format.h>

#include "fragment/byte_stream.h"

namespace callcap {
namespace {

// The request is a cursor. The response is the next cursor and lines.
constexpr char kReadKeysMethod[] = "tls.read_keys";
constexpr size_t kMaxResponseSize = 4 << 20;
constexpr Duration kReadInterval = 10 * kMillisecond;
constexpr Duration kMaxWaitTime = kSecond;
constexpr Duration kRequestTimeout = 3 * kSecond;

std::string encode_cursor(uint64_t cursor) {
  return std::string(as_text(std::bit_cast<std::array<uint8_t, sizeof cursor>>(cursor)));
}

uint64_t decode_cursor(std::string_view body) { return ByteReader(as_bytes(body)).read_fixed<uint64_t>(); }

}  // namespace

KeyServer::KeyServer(EventLoop& loop, std::vector<std::filesystem::path> key_logs,
                     const std::set<std::string>& reader_names)
    : loop_(loop), key_logs_(std::move(key_logs)) {
  for (const std::string& name : reader_names) readers_[name];
}

void KeyServer::start_serving(Network& network) {
  network.register_handler(kReadKeysMethod, std::bind_front(&KeyServer::serve_keys, this));
}

Task<StatusOr<Message>> KeyServer::serve_keys(Message request) {
  const auto entry = readers_.find(request.peer_name);
  if (entry == readers_.end())
    co_return absl::PermissionDeniedError(fmt::format("{:?} is not in --sniffer", request.peer_name));
  Reader& reader = entry->second;
  const bool is_new = reader.cursor == 0 || decode_cursor(request.body) != reader.cursor;
  if (is_new) reader.files = std::vector<KeyLogReader>(key_logs_.begin(), key_logs_.end());
  const uint64_t cursor = reader.cursor = loop_.generate_random() | 1;
  std::string body = encode_cursor(cursor);
  const Timestamp deadline = loop_.get_monotonic_time() + (is_new ? 0 : kMaxWaitTime);
  // A later request of the reader takes over its files.
  while (reader.cursor == cursor) {
    Status status;
    for (KeyLogReader& file : reader.files)
      status.Update(file.read_lines([&](std::string_view lines) { body += lines; }, kMaxResponseSize));
    if (body.size() > sizeof cursor) break;
    if (loop_.get_monotonic_time() >= deadline) {
      CO_RETURN_IF_ERROR(status);
      break;
    }
    co_await sleep_for(loop_, kReadInterval);
  }
  co_return Message{.body = std::move(body)};
}

Task<StatusOr<KeyClient::Keys>> KeyClient::fetch_keys(Network& network) {
  const StatusOr<Message> response = co_await network.send_request(
      address_.endpoint, kReadKeysMethod, {.body = encode_cursor(cursor_), .peer_name = address_.name},
      kRequestTimeout);
  CO_RETURN_IF_ERROR(add_context(response.status(), "cannot read the keys of " + address_.name));
  const std::string& body = response->body;
  cursor_ = decode_cursor(body);
  co_return Keys{body.substr(std::min(sizeof cursor_, body.size())), body.size() >= kMaxResponseSize};
}

}  // namespace callcap
