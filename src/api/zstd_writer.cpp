#include "api/zstd_writer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <zstd.h>

namespace callcap {
namespace {

constexpr size_t kFrameInputSize = size_t{512} << 10;
constexpr size_t kMaxPendingFrameCount = 4;

using CompressionContext = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

// The copies of a packet are close together, so a hash table that fits the L1 cache finds them.
CompressionContext create_compression_context() {
  CompressionContext context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 10);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, 17);
  return context;
}

SharedBytes compress_frame(ByteView input) {
  thread_local const CompressionContext context = create_compression_context();
  const Buffer output(ZSTD_compressBound(input.size()));
  const size_t size = ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  CALLCAP_CHECK(!ZSTD_isError(size));
  return output.share_prefix(size);
}

}  // namespace

bool accepts_zstd(const std::string& accept_encoding) {
  std::string codings = absl::AsciiStrToLower(accept_encoding);
  std::erase_if(codings, absl::ascii_isspace);
  for (absl::string_view coding : absl::StrSplit(codings, ',')) {
    if (coding == "zstd") return true;
    if (double weight = 0; absl::ConsumePrefix(&coding, "zstd;q="))
      return absl::SimpleAtod(coding, &weight) && weight > 0;
  }
  return false;
}

Status ZstdWriter::write_bytes(ByteView bytes) {
  if (!input_.empty() && input_.size() + bytes.size() > kFrameInputSize) {
    std::promise<SharedBytes> frame;
    frames_.push_back(frame.get_future());
    threads_.post_job([input = std::exchange(input_, {}), frame = std::move(frame)]() mutable {
      frame.set_value(compress_frame(input));
    });
    RETURN_IF_ERROR(send_frames(kMaxPendingFrameCount));
  }
  input_.reserve(kFrameInputSize);
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  return absl::OkStatus();
}

Status ZstdWriter::finish_body() {
  const SharedBytes last_frame = compress_frame(input_);
  RETURN_IF_ERROR(send_frames(0));
  return sink_(last_frame.get_view());
}

Status ZstdWriter::send_frames(size_t max_pending_count) {
  while (!frames_.empty() &&
         (frames_.size() > max_pending_count ||
          frames_.front().wait_for(std::chrono::seconds(0)) == std::future_status::ready)) {
    const SharedBytes frame = frames_.front().get();
    frames_.pop_front();
    RETURN_IF_ERROR(sink_(frame.get_view()));
  }
  return absl::OkStatus();
}

}  // namespace callcap
