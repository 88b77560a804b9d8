#pragma once

#include <curl/curl.h>

#include "base/status.h"

namespace callcap {

// The functions of libcurl, which is loaded on demand. Linking it and its dependencies would slow the start
// of every command. See journal/object-store.md.
class CurlLibrary {
 public:
  // The library stays loaded until the process exits. Thread-safe.
  static StatusOr<const CurlLibrary*> load_once();

 private:
  explicit CurlLibrary(void* handle) : handle_(handle) {}
  void* find_symbol(const char* name) const;

  void* handle_;

 public:
#define CALLCAP_CURL_FUNCTION(name) \
  decltype(&::curl_##name) name = reinterpret_cast<decltype(&::curl_##name)>(find_symbol("curl_" #name))
  CALLCAP_CURL_FUNCTION(easy_cleanup);
  CALLCAP_CURL_FUNCTION(easy_escape);
  CALLCAP_CURL_FUNCTION(easy_getinfo);
  CALLCAP_CURL_FUNCTION(easy_header);
  CALLCAP_CURL_FUNCTION(easy_init);
  CALLCAP_CURL_FUNCTION(easy_perform);
  CALLCAP_CURL_FUNCTION(easy_setopt);
  CALLCAP_CURL_FUNCTION(easy_strerror);
  CALLCAP_CURL_FUNCTION(free);
  CALLCAP_CURL_FUNCTION(multi_add_handle);
  CALLCAP_CURL_FUNCTION(multi_cleanup);
  CALLCAP_CURL_FUNCTION(multi_info_read);
  CALLCAP_CURL_FUNCTION(multi_init);
  CALLCAP_CURL_FUNCTION(multi_perform);
  CALLCAP_CURL_FUNCTION(multi_poll);
  CALLCAP_CURL_FUNCTION(multi_remove_handle);
  CALLCAP_CURL_FUNCTION(multi_setopt);
  CALLCAP_CURL_FUNCTION(multi_wakeup);
  CALLCAP_CURL_FUNCTION(slist_append);
  CALLCAP_CURL_FUNCTION(slist_free_all);
#undef CALLCAP_CURL_FUNCTION
};

}  // namespace callcap
