#pragma once

#include <variant>

#include "api/http_message.h"

// The syntax of HTTP/1.0 and HTTP/1.1. A head is the start line and the headers, with the empty line.
namespace callcap {

inline constexpr std::string_view kHeadTerminator = "\r\n\r\n";
inline constexpr size_t kMaxRequestHeadSize = size_t{32} << 10;

// What a request determines about the encoding of its response.
struct ResponseFormat {
  bool is_persistent = false;
  bool omits_body = false;
  bool supports_chunks = false;
  bool accepts_zstd = false;
};

struct ParsedRequest {
  HttpRequest request;  // Without client_address. HEAD is replaced by GET.
  ResponseFormat format;
};

// Returns the refusal instead if `head` is malformed, exceeds a size limit or announces a body.
std::variant<ParsedRequest, HttpResponse> parse_request_head(std::string_view head);

// Adds the headers that every response has. The body is chunked if response.write_body is set.
std::string format_response_head(const HttpResponse& response, bool is_persistent);

}  // namespace callcap
