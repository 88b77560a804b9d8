#include "cli/command_line.h"

#include <fmt/core.h>

namespace callcap {
namespace {

// fmt::print throws if a write fails.
StatusOr<int> run_action(const CommandLine::Action& action) {
  try {
    return action();
  } catch (const std::system_error& error) {
    return absl::UnavailableError(error.what());
  }
}

}  // namespace

void print_error(const Status& error) {
  std::fputs(fmt::format("callcap: {}\n", get_message(error)).c_str(), stderr);
}

CommandLine::CommandLine()
    : root_("Per-call VoIP capture: one Call-ID, one pcapng with every leg and all media.", "callcap") {
  root_.set_version_flag("--version", "callcap " CALLCAP_VERSION);
  root_.require_subcommand(0, 1);
}

bool CommandLine::has_command(const std::string& name) const {
  return !root_.get_subcommands([&](const CLI::App* command) { return command->get_name() == name; }).empty();
}

void CommandLine::set_action(CLI::App& command, Action action) {
  command.callback([this, action = std::move(action)] {
    if (!selected_action_) selected_action_ = action;
  });
}

int CommandLine::run_command(int argument_count, char** arguments) {
  try {
    root_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    // CLI11 reads the Call-ID "-h1" as the options -h and -1.
    const auto is_help_option = [](std::string_view argument) {
      return argument == "-h" || argument == "--help";
    };
    if (error.get_name() == "CallForHelp" &&
        std::none_of(arguments, arguments + argument_count, is_help_option)) {
      print_error(absl::InvalidArgumentError("unknown option: put -- before a Call-ID that starts with -"));
      return kUsageExitCode;
    }
    return root_.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  if (!selected_action_) {
    fmt::print(stderr, "{}", root_.help());
    return kUsageExitCode;
  }
  const StatusOr<int> exit_code = run_action(selected_action_);
  if (!exit_code.ok()) print_error(exit_code.status());
  return exit_code.value_or(1);
}

}  // namespace callcap
