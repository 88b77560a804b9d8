#pragma once

#include <functional>

#include "runtime/tls_handshake.h"

namespace callcap {

// A TLS context that follows changes of its files, so that a new certificate needs no restart. Established
// connections are not affected. One thread uses it at a time.
class ReloadingTlsContext {
 public:
  using Factory = std::function<StatusOr<TlsContext>()>;

  static StatusOr<ReloadingTlsContext> load_context(std::vector<std::filesystem::path> files,
                                                    Factory factory);

  // Keeps the previous context while the files do not load, or are those of another name.
  SSL_CTX& get_context();

 private:
  using FileTimes = std::vector<std::filesystem::file_time_type>;

  FileTimes read_file_times() const;

  std::vector<std::filesystem::path> files_;
  Factory factory_;
  FileTimes file_times_;
  TlsContext context_;
};

}  // namespace callcap
