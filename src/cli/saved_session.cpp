#include "cli/saved_session.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/files.h"

namespace callcap {
namespace {

// The file has the token, and then one URL per line.
StatusOr<std::filesystem::path> get_session_path() {
  if (const char* directory = std::getenv("XDG_CONFIG_HOME"); directory && *directory)
    return std::filesystem::path(directory) / "callcap/session";
  if (const char* home = std::getenv("HOME"); home && *home)
    return std::filesystem::path(home) / ".config/callcap/session";
  return absl::FailedPreconditionError("neither XDG_CONFIG_HOME nor HOME is set");
}

}  // namespace

Status save_session(const std::vector<std::string>& urls, const std::string& token) {
  ASSIGN_OR_RETURN(const std::filesystem::path path, get_session_path());
  RETURN_IF_ERROR(make_directories(path.parent_path()));
  return write_text_file(path, token + "\n" + absl::StrJoin(urls, "\n") + "\n");
}

std::string load_session_token(const std::vector<std::string>& urls) {
  const std::vector<std::string> lines =
      absl::StrSplit(read_text_file(get_session_path().value_or("")).value_or(""), '\n');
  const auto is_saved = [&](const std::string& url) { return std::ranges::count(lines, url) > 0; };
  return std::ranges::all_of(urls, is_saved) ? lines.front() : "";
}

}  // namespace callcap
