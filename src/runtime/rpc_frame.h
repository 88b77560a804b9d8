#pragma once

#include <optional>

#include "runtime/network.h"

namespace callcap {

// One request or response on a connection. docs/formats/rpc.md has the layout.
struct RpcFrame {
  uint64_t request_id = 0;
  std::string method;  // Empty in a response.
  // If not OK, the body of `message` is the error message.
  absl::StatusCode status_code = absl::StatusCode::kOk;
  Message message;
};

// Returns the pieces to send in order, or InvalidArgument if the frame exceeds kMaxMessageSize.
StatusOr<std::vector<SharedBytes>> encode_rpc_frame(RpcFrame frame);

// Decodes a byte stream, which the caller writes directly to its final location.
class RpcFrameDecoder {
 public:
  RpcFrameDecoder() { expect_header(); }

  // The destination of the next input bytes. Never empty.
  MutableByteView get_input_buffer() const { return buffer_.get_view().subspan(filled_size_); }
  // Reports that `size` bytes were written to the input buffer. Returns the frame that they complete, if any.
  StatusOr<std::optional<RpcFrame>> commit_input(size_t size);
  // The number of bytes that the attachments of the partial frame still lack, or 0 before their start.
  size_t get_missing_attachment_size() const {
    return section_ == Section::kAttachment ? unfinished_attachment_size_ - filled_size_ : 0;
  }
  bool has_partial_frame() const { return section_ != Section::kHeader || filled_size_ > 0; }

 private:
  enum class Section { kHeader, kMetadata, kAttachment };

  void expect_header();
  void expect_attachments();
  Status parse_header();
  Status parse_metadata();

  Section section_ = Section::kHeader;
  Buffer header_buffer_;
  Buffer buffer_;
  size_t filled_size_ = 0;
  RpcFrame frame_;
  size_t method_size_ = 0;
  std::vector<uint32_t> attachment_sizes_;
  size_t unfinished_attachment_size_ = 0;
  size_t buffered_attachment_end_ = 0;  // The index after that of the last attachment in `buffer_`.
};

}  // namespace callcap
