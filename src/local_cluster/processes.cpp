#include "local_cluster/processes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace callcap {
namespace {

// The calling process must have one thread.
StatusOr<pid_t> spawn_process(std::vector<std::string> arguments, const std::string& network_namespace,
                              const FileDescriptor& input, const FileDescriptor& output) {
  const pid_t pid = fork();
  if (pid < 0) return make_system_error(errno, "cannot start " + arguments[0]);
  if (pid > 0) return pid;

  setsid();
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  if (network_namespace.empty() ||
      setns(open(get_namespace_path(network_namespace).c_str(), O_RDONLY), CLONE_NEWNET) == 0) {
    closefrom(STDERR_FILENO + 1);
    std::vector<char*> pointers;
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    execvp(pointers[0], pointers.data());
  }
  std::perror(("cannot start " + arguments[0]).c_str());
  _exit(127);
}

// Returns nothing if the process has exited, also if another program has its PID now.
std::optional<pid_t> find_running_pid(const LocalProcess& process) {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(read_text_file(process.get_pid_file()).value_or(""), &pid)) return std::nullopt;
  const std::string command = read_text_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
  if (command.find(process.get_data_directory()) == std::string::npos) return std::nullopt;
  return pid;
}

}  // namespace

std::filesystem::path get_namespace_path(const std::string& name) { return "/run/netns/" + name; }

Status run_ip_commands(const std::string& network_namespace, const std::string& commands) {
  const FileDescriptor input(memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const auto get_path = [](const FileDescriptor& file) {
    return fmt::format("/proc/self/fd/{}", file.get());
  };
  RETURN_IF_ERROR(write_text_file(get_path(input), commands));
  ASSIGN_OR_RETURN(const pid_t pid, spawn_process({"ip", "-batch", "-"}, network_namespace, input, output));
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) == pid && wait_status == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string message, read_text_file(get_path(output)));
  return add_context(absl::InternalError(absl::StripAsciiWhitespace(message)), "iproute2 failed");
}

Status start_process(const LocalProcess& process) {
  const FileDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log(
      open(process.get_log_file().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log.is_valid()) return make_system_error(errno, "cannot open " + process.get_log_file().string());
  ASSIGN_OR_RETURN(const pid_t pid, spawn_process(process.arguments, process.network_namespace, input, log));
  RETURN_IF_ERROR(write_text_file(process.get_pid_file(), fmt::format("{}\n", pid)));
  // The child has this program's command line until it has executed its own.
  while (!is_process_running(process) && waitpid(pid, nullptr, WNOHANG) == 0) usleep(1000);
  return absl::OkStatus();
}

bool is_process_running(const LocalProcess& process) { return find_running_pid(process).has_value(); }

void kill_processes(std::span<const LocalProcess> processes) {
  std::vector<pid_t> pids;
  for (const LocalProcess& process : processes) {
    if (const std::optional<pid_t> pid = find_running_pid(process); pid && kill(*pid, SIGKILL) == 0)
      pids.push_back(*pid);
  }
  for (const pid_t pid : pids) {
    const FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
    pollfd exit_event{.fd = handle.get(), .events = POLLIN};
    if (handle.is_valid()) poll(&exit_event, 1, /*timeout=*/30'000);
  }
}

}  // namespace callcap
