#pragma once

#include <cstddef>

// Compiles a function once per instruction set, and selects one when the program is loaded. Its loops are
// vectorized for that instruction set, and so are those of the functions that are inlined into it. The
// selection runs before ThreadSanitizer is initialized, which would crash.
#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
#define CALLCAP_MULTIVERSIONED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define CALLCAP_MULTIVERSIONED
#endif

#define CALLCAP_ALWAYS_INLINE __attribute__((always_inline)) inline

namespace callcap::codec {

template <typename T, size_t kCount>
using Vector [[gnu::vector_size(kCount * sizeof(T))]] = T;

}  // namespace callcap::codec
