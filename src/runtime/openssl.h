#pragma once

#include <memory>

#include "base/status.h"

namespace callcap {

template <auto kFreeFunction>
struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    kFreeFunction(object);
  }
};

template <typename T, auto kFreeFunction>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFreeFunction>>;

// Returns the first reason in this thread's OpenSSL error queue, or `fallback`, and clears the queue.
std::string take_openssl_error(std::string_view fallback = "unknown OpenSSL error");

// Returns OK if `is_success`, and otherwise InvalidArgument with "<context>: <OpenSSL's reason>".
Status check_openssl(bool is_success, std::string_view context);

}  // namespace callcap
