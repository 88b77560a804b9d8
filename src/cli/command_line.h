#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

#include "base/status.h"

namespace callcap {

inline constexpr int kUsageExitCode = 2;

// Writes to standard error, and ignores a failure to do so.
void print_error(const Status& error);

// The program's commands. A command declares its options on a CLI11 subcommand and sets its action.
class CommandLine {
 public:
  // Returns the exit code. An error is printed to standard error and gives exit code 1.
  using Action = std::function<StatusOr<int>()>;

  CommandLine();

  CLI::App& add_command(const std::string& name, const std::string& description) {
    return *root_.add_subcommand(name, description);
  }
  bool has_command(const std::string& name) const;
  // Runs `action` after parsing, if the arguments select `command`. Options must live in state that it
  // captures.
  void set_action(CLI::App& command, Action action);
  const CLI::App& get_root() const { return root_; }

  // Returns the exit code, which is 2 for invalid arguments.
  int run_command(int argument_count, char** arguments);

 private:
  CLI::App root_;
  Action selected_action_;
};

inline StatusOr<int> to_exit_code(const Status& status) { return status.ok() ? StatusOr<int>(0) : status; }

}  // namespace callcap
