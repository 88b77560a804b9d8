#pragma once

#include <fmt/format.h>

namespace callcap {

// Of the catalog entries of the directory. They name calls, so a replica erases them as soon as they expire.
inline constexpr char kQuestionKeyPrefix[] = "question/";

inline std::string make_question_prefix(int64_t slice) {
  return fmt::format("{}{:016x}/", kQuestionKeyPrefix, slice);
}

}  // namespace callcap
