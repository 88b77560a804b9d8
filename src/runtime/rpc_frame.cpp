#include "runtime/rpc_frame.h"

#include <fmt/core.h>

namespace callcap {
namespace {

constexpr uint8_t kRpcVersion = 1;
// Consecutive attachments share a buffer of up to this size, which saves allocations, and lets the TLS
// records that span them be decrypted without a copy.
constexpr size_t kMaxSharedBufferSize = size_t{256} << 10;

struct [[gnu::packed]] FrameHeader {
  uint8_t version;
  uint8_t status_code;
  uint16_t method_size;
  uint32_t attachment_count;
  uint32_t body_size;
  uint64_t request_id;
};

Status check_message_size(uint64_t size) {
  if (size <= kMaxMessageSize) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("RPC message of {} bytes exceeds the limit of {}", size, kMaxMessageSize));
}

}  // namespace

StatusOr<std::vector<SharedBytes>> encode_rpc_frame(RpcFrame frame) {
  Message& message = frame.message;
  if (message.piece_counts.empty()) message.piece_counts.assign(message.attachments.size(), 1);
  const size_t metadata_size =
      message.piece_counts.size() * sizeof(uint32_t) + frame.method.size() + message.body.size();
  size_t total_size = metadata_size;
  for (const SharedBytes& attachment : message.attachments) total_size += attachment.size();
  RETURN_IF_ERROR(check_message_size(total_size));

  const Buffer prefix(sizeof(FrameHeader) + metadata_size);
  store_unaligned(prefix.data(), FrameHeader{kRpcVersion, static_cast<uint8_t>(frame.status_code),
                                             static_cast<uint16_t>(frame.method.size()),
                                             static_cast<uint32_t>(message.piece_counts.size()),
                                             static_cast<uint32_t>(message.body.size()), frame.request_id});
  uint8_t* output = prefix.data() + sizeof(FrameHeader);
  auto piece = message.attachments.begin();
  for (const uint32_t piece_count : message.piece_counts) {
    uint32_t attachment_size = 0;
    for (uint32_t index = 0; index < piece_count; ++index) attachment_size += piece++->size();
    store_unaligned(output, attachment_size);
    output += sizeof(uint32_t);
  }
  std::memcpy(output, frame.method.data(), frame.method.size());
  std::memcpy(output + frame.method.size(), message.body.data(), message.body.size());

  std::vector<SharedBytes> pieces = {prefix.share_prefix(prefix.size())};
  for (SharedBytes& attachment : message.attachments) {
    if (!attachment.empty()) pieces.push_back(std::move(attachment));
  }
  return pieces;
}

StatusOr<std::optional<RpcFrame>> RpcFrameDecoder::commit_input(size_t size) {
  for (filled_size_ += size; filled_size_ == buffer_.size(); filled_size_ = 0) {
    if (section_ == Section::kHeader) {
      RETURN_IF_ERROR(parse_header());
      continue;
    }
    std::vector<SharedBytes>& attachments = frame_.message.attachments;
    if (section_ == Section::kMetadata) {
      RETURN_IF_ERROR(parse_metadata());
    } else {
      const SharedBytes bytes = buffer_.share_prefix(buffer_.size());
      for (size_t offset = 0; attachments.size() < buffered_attachment_end_;
           offset += attachments.back().size())
        attachments.push_back(bytes.get_subrange(offset, attachment_sizes_[attachments.size()]));
      unfinished_attachment_size_ -= buffer_.size();
    }
    if (attachments.size() == attachment_sizes_.size()) {
      expect_header();
      return std::exchange(frame_, {});
    }
    expect_attachments();
  }
  return std::nullopt;
}

void RpcFrameDecoder::expect_attachments() {
  size_t& end = buffered_attachment_end_ = frame_.message.attachments.size();
  size_t size = attachment_sizes_[end++];
  while (end < attachment_sizes_.size() && size + attachment_sizes_[end] <= kMaxSharedBufferSize)
    size += attachment_sizes_[end++];
  buffer_ = Buffer(size);
}

void RpcFrameDecoder::expect_header() {
  section_ = Section::kHeader;
  if (!header_buffer_.data()) header_buffer_ = Buffer(sizeof(FrameHeader));
  buffer_ = header_buffer_;
  filled_size_ = 0;
}

Status RpcFrameDecoder::parse_header() {
  const auto header = load_unaligned<FrameHeader>(buffer_.data());
  if (header.version != kRpcVersion) {
    return absl::InvalidArgumentError(
        fmt::format("RPC version is {}, expected {}", header.version, kRpcVersion));
  }
  const uint64_t metadata_size =
      uint64_t{header.attachment_count} * sizeof(uint32_t) + header.method_size + header.body_size;
  RETURN_IF_ERROR(check_message_size(metadata_size));
  frame_.request_id = header.request_id;
  frame_.status_code = static_cast<absl::StatusCode>(header.status_code);
  method_size_ = header.method_size;
  attachment_sizes_.resize(header.attachment_count);
  section_ = Section::kMetadata;
  buffer_ = Buffer(metadata_size);
  return absl::OkStatus();
}

Status RpcFrameDecoder::parse_metadata() {
  ByteView input = buffer_.get_view();
  uint64_t total_size = input.size();
  for (uint32_t& attachment_size : attachment_sizes_) {
    attachment_size = load_unaligned<uint32_t>(input.data());
    total_size += attachment_size;
    input = input.subspan(sizeof(uint32_t));
  }
  frame_.method = as_text(input.first(method_size_));
  frame_.message.body = as_text(input.subspan(method_size_));
  frame_.message.attachments.reserve(attachment_sizes_.size());
  section_ = Section::kAttachment;
  unfinished_attachment_size_ = total_size - buffer_.size();
  return check_message_size(total_size);
}

}  // namespace callcap
