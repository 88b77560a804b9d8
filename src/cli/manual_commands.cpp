// Commands that describe the other commands: the man page and shell completion.

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "cli/command_line.h"
#include "cli/commands.h"

namespace callcap {
namespace {

using CommandVisitor = void (*)(const CLI::App& command, const std::string& path);

void visit_commands(const CLI::App& command, const std::string& path, CommandVisitor visit) {
  visit(command, path);
  for (const CLI::App* subcommand : command.get_subcommands(nullptr))
    visit_commands(*subcommand, path + " " + subcommand->get_name(), visit);
}

std::string escape_roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}});
}

void print_manual_section(const CLI::App& command, const std::string& path) {
  if (!command.get_parent()) return;
  fmt::print(".SS {}\n{}.\n", escape_roff(path), escape_roff(command.get_description()));
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr()) continue;
    const std::string value =
        option->nonpositional() && option->get_items_expected_max() > 0 ? option->get_type_name() : "";
    const std::string default_value =
        option->get_default_str().empty() ? "" : " Default: " + option->get_default_str() + ".";
    fmt::print(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}\n",
               escape_roff(option->get_name(false, true).empty() ? option->get_name(true)
                                                                 : option->get_name(false, true)),
               escape_roff(value), escape_roff(option->get_description() + "." + default_value));
  }
}

void print_manual(const CLI::App& root) {
  fmt::print(
      ".TH CALLCAP 1\n.SH NAME\ncallcap \\- per-call VoIP capture\n.SH SYNOPSIS\n.B callcap\n.I "
      "COMMAND\n[\\fIOPTION\\fR]...\n"
      ".SH DESCRIPTION\n{}\n.SH COMMANDS\n",
      root.get_description());
  visit_commands(root, root.get_name(), print_manual_section);
  fmt::print(
      ".SH EXIT STATUS\n0 success, 1 error or unavailable, 2 invalid arguments, 3 not yet sealed, 4 not "
      "found, 5 not captured, 6 multiple matches.\n"
      ".SH ENVIRONMENT\nClient commands read CALLCAP_URL, CALLCAP_TOKEN, CALLCAP_CA_FILE and "
      "CALLCAP_FINAL_SEAL. A node reads "
      "SPDLOG_LEVEL.\n"
      ".SH FILES\n/etc/callcap/callcap.toml configures the service. /usr/share/doc/callcap has the "
      "manual.\n");
}

void print_completion_entry(const CLI::App& command, const std::string& path) {
  std::string words;
  for (const CLI::App* subcommand : command.get_subcommands(nullptr)) words += subcommand->get_name() + " ";
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) words += "--" + name + " ";
  }
  fmt::print("    '{}') echo '{}' ;;\n", path, words);
}

void print_completion(const CLI::App& root) {
  std::puts("_callcap_get_words() {\n  case $1 in");
  visit_commands(root, root.get_name(), print_completion_entry);
  std::puts(R"script(  esac
}
_callcap_complete() {
  local command=callcap word
  for word in "${COMP_WORDS[@]:1:$COMP_CWORD-1}"; do
    [[ -n $(_callcap_get_words "$command $word") ]] && command+=" $word"
  done
  COMPREPLY=($(compgen -W "$(_callcap_get_words "$command")" -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _callcap_complete callcap)script");
}

}  // namespace

void add_manual_commands(CommandLine& command_line) {
  const auto add_printer = [&](const char* name, const char* description, void (*print)(const CLI::App&)) {
    command_line.set_action(command_line.add_command(name, description), [&command_line, print] {
      print(command_line.get_root());
      return 0;
    });
  };
  add_printer("completion", "Print the completion script for bash", print_completion);
  add_printer("manual", "Print the man page", print_manual);
}

}  // namespace callcap
