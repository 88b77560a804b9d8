#include "api/response_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "api/zstd_writer.h"

namespace callcap {
namespace {

constexpr long kWriteBufferSize = 272 << 10;
constexpr size_t kMaxBufferedSize = size_t{512} << 20;

}  // namespace

Status ResponseWriter::send_response(TlsSocket& socket, HttpResponse response, const ResponseFormat& format) {
  socket.start_buffering(kWriteBufferSize);
  if (!response.write_body) return send_message(socket, response, format);
  if (!format.supports_chunks) return send_buffered_response(socket, std::move(response), format);
  if (format.accepts_zstd) compress_body(response);
  return format.omits_body ? send_message(socket, response, format)
                           : send_chunked_response(socket, response, format);
}

// Without chunks, only a length lets the client tell a failure from the end of the body.
Status ResponseWriter::send_buffered_response(TlsSocket& socket, HttpResponse response,
                                              const ResponseFormat& format) {
  const absl::Cleanup release_memory = [&] { buffered_size_ -= response.body.size(); };
  const Status status = std::exchange(response.write_body, nullptr)([&](ByteView bytes) {
    response.body += as_text(bytes);
    const bool is_too_large = (buffered_size_ += bytes.size()) > kMaxBufferedSize;
    return is_too_large ? absl::UnavailableError("the downloads over HTTP/1.0 exceed 512 MiB: use HTTP/1.1")
                        : absl::OkStatus();
  });
  if (!status.ok()) return send_message(socket, make_error_response(status), format);
  return send_message(socket, response, format);
}

Status ResponseWriter::send_message(TlsSocket& socket, const HttpResponse& response,
                                    const ResponseFormat& format) const {
  RETURN_IF_ERROR(socket.write_bytes(format_response_head(response, format.is_persistent), limit_));
  if (!format.omits_body) RETURN_IF_ERROR(socket.write_bytes(response.body, limit_));
  return socket.finish_buffering(limit_);
}

// The head waits for the first chunk, so that an earlier failure is reported with its status and message.
Status ResponseWriter::send_chunked_response(TlsSocket& socket, const HttpResponse& response,
                                             const ResponseFormat& format) const {
  std::string unsent_head = format_response_head(response, format.is_persistent);
  Status socket_status;
  const auto write_chunk = [&](ByteView bytes) {
    const std::string prefix = fmt::format("{}{:x}\r\n", std::exchange(unsent_head, {}), bytes.size());
    for (const std::string_view text : {std::string_view(prefix), as_text(bytes), std::string_view("\r\n")}) {
      if (socket_status.ok()) socket_status = socket.write_bytes(text, limit_);
    }
    return socket_status;
  };
  // An empty chunk ends the body.
  Status status = response.write_body(
      [&](ByteView bytes) { return bytes.empty() ? absl::OkStatus() : write_chunk(bytes); });
  if (status.ok()) status = write_chunk({});
  if (!unsent_head.empty()) return send_message(socket, make_error_response(status), format);
  RETURN_IF_ERROR(socket_status);
  if (!status.ok()) spdlog::warn("download failed: {}", get_message(status));
  // After a failure, the client continues on another node from the bytes that it has received.
  RETURN_IF_ERROR(socket.finish_buffering(limit_));
  return status;
}

void ResponseWriter::compress_body(HttpResponse& response) {
  response.headers["Content-Encoding"] = "zstd";
  response.write_body = [this, write_body = std::move(response.write_body)](const HttpResponse::Sink& sink) {
    ZstdWriter writer(compression_threads_, sink);
    RETURN_IF_ERROR(write_body([&](ByteView bytes) { return writer.write_bytes(bytes); }));
    return writer.finish_body();
  };
}

}  // namespace callcap
