#include "tls/key_server.h"

#include <fmt/format.h>

#include "fragment/byte_stream.h"

namespace callcap {
namespace {

// The request is a cursor. The response is the next cursor, a sized error message and lines.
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
  std::string lines;
  Status status;
  const Timestamp deadline = loop_.get_monotonic_time() + (is_new ? 0 : kMaxWaitTime);
  // A later request of the reader takes over its files.
  while (reader.cursor == cursor) {
    status = absl::OkStatus();
    for (KeyLogReader& file : reader.files)
      status.Update(file.read_lines([&](std::string_view text) { lines += text; }, kMaxResponseSize));
    if (!lines.empty() || loop_.get_monotonic_time() >= deadline) break;
    co_await sleep_for(loop_, kReadInterval);
  }
  Bytes error;
  ByteWriter(error).write_sized_bytes(as_bytes(get_message(status)));
  co_return Message{.body = encode_cursor(cursor).append(as_text(error)).append(lines)};
}

Task<StatusOr<KeyClient::Keys>> KeyClient::fetch_keys(Network& network) {
  const StatusOr<Message> response = co_await network.send_request(
      address_.endpoint, kReadKeysMethod, {.body = encode_cursor(cursor_), .peer_name = address_.name},
      kRequestTimeout);
  CO_RETURN_IF_ERROR(add_context(response.status(), "cannot read the keys of " + address_.name));
  ByteReader reader(as_bytes(response->body));
  cursor_ = reader.read_fixed<uint64_t>();
  const std::string_view error = as_text(reader.read_sized_bytes());
  const std::string_view lines = as_text(reader.get_remaining());
  co_return Keys{
      std::string(lines), lines.size() >= kMaxResponseSize,
      error.empty() ? absl::OkStatus() : absl::UnavailableError(fmt::format("{}: {}", address_.name, error))};
}

}  // namespace callcap
