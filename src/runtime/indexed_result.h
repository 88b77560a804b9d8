#pragma once

#include <cstddef>

#include "runtime/task.h"

namespace callcap {

template <typename T>
struct IndexedResult {
  size_t index = 0;
  T result;
};

// Labels the result of `task`, for a TaskGroup whose results arrive in any order.
template <typename T>
Task<IndexedResult<T>> attach_index(size_t index, Task<T> task) {
  co_return IndexedResult<T>{index, co_await task};
}

}  // namespace callcap
