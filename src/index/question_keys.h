#pragma once

namespace callcap {

// Of the catalog entries of the directory. They name calls, so a replica erases them as soon as they expire.
inline constexpr char kQuestionKeyPrefix[] = "question/";

}  // namespace callcap
