#include "runtime/reloading_tls_context.h"

namespace callcap {
namespace {

std::string get_certificate_name(const TlsContext& context) {
  return get_common_name(*SSL_CTX_get0_certificate(context.get()));
}

}  // namespace

StatusOr<ReloadingTlsContext> ReloadingTlsContext::load_context(std::vector<std::filesystem::path> files,
                                                                Factory factory) {
  ReloadingTlsContext result;
  result.files_ = std::move(files);
  result.file_times_ = result.read_file_times();
  ASSIGN_OR_RETURN(result.context_, factory());
  result.factory_ = std::move(factory);
  return result;
}

ReloadingTlsContext::FileTimes ReloadingTlsContext::read_file_times() const {
  FileTimes times;
  std::error_code error;
  for (const std::filesystem::path& file : files_) times.push_back(last_write_time(file, error));
  return times;
}

SSL_CTX& ReloadingTlsContext::get_context() {
  FileTimes times = read_file_times();
  if (times == file_times_) return *context_;
  if (StatusOr<TlsContext> context = factory_();
      context.ok() && get_certificate_name(*context) == get_certificate_name(context_)) {
    context_ = *std::move(context);
    file_times_ = std::move(times);
  }
  return *context_;
}

}  // namespace callcap
