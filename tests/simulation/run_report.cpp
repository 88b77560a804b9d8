#include "simulation/run_report.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace callcap {

void RunReport::check_status(const Status& status) {
  if (status.ok()) return;
  spdlog::error("simulation: violation: {}", get_message(status));
  violations_.push_back(get_message(status));
}

void RunReport::count_message(std::string_view message) {
  constexpr std::string_view kDiscardText = "discarding the unpublished file of ";
  if (const size_t position = message.find(kDiscardText); position != std::string_view::npos) {
    const std::string_view rest = message.substr(position + kDiscardText.size());
    discarding_nodes_.emplace(rest.substr(0, rest.find(' ')));
  }
  std::vector<std::string> words = absl::StrSplit(std::string(message.substr(0, message.find(": "))), ' ');
  std::ranges::replace_if(
      words, [](const std::string& word) { return word.find_first_of("0123456789") != std::string::npos; },
      "_");
  count_path(fmt::format("log: {}", fmt::join(words, " ")));
}

}  // namespace callcap
