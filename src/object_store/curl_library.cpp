#include "object_store/curl_library.h"

#include <dlfcn.h>
#include <fmt/format.h>

namespace callcap {

StatusOr<const CurlLibrary*> CurlLibrary::load_once() {
  static const StatusOr<CurlLibrary> library = []() -> StatusOr<CurlLibrary> {
    void* handle = dlopen("libcurl.so.4", RTLD_NOW);
    if (!handle)
      return absl::FailedPreconditionError(
          fmt::format("--object-store and --oidc-issuer need libcurl: {}", dlerror()));
    return CurlLibrary(handle);
  }();
  RETURN_IF_ERROR(library.status());
  return &*library;
}

void* CurlLibrary::find_symbol(const char* name) const {
  void* symbol = dlsym(handle_, name);
  CALLCAP_CHECK(symbol != nullptr);
  return symbol;
}

}  // namespace callcap
