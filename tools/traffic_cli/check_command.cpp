#include <fmt/core.h>

#include <atomic>
#include <csignal>

#include "checker/cluster_check.h"
#include "checker/directory_check.h"
#include "traffic/files.h"
#include "traffic_cli/commands.h"

namespace callcap::traffic {
namespace {

constexpr int kInvalidRunExitCode = 3;
// A larger allowance for every packet would hide losses and late seals, and confuse calls with one Call-ID.
constexpr Microseconds kMaxUnloggedLateness = kSecond;

struct Arguments {
  std::string dump_directory;
  std::string history_directory;
  std::string failure_directory;
  std::vector<std::string> send_log_files;
  ApiAccess access;
  CallSelection selection;
  CheckOptions options;
  std::vector<std::tuple<std::string, double, double>> outages;
  int thread_count = 4;
};

void save_failure(const std::string& directory, CallIndex index, std::string_view answer_json,
                  std::string_view pcapng) {
  constexpr int kMaxSavedCallCount = 20;
  static std::atomic<int> saved_call_count = 0;
  if (directory.empty() || saved_call_count++ >= kMaxSavedCallCount) return;
  create_file(fmt::format("{}/call{}.json", directory, index)) << answer_json << std::flush;
  create_file(fmt::format("{}/call{}.pcapng", directory, index)) << pcapng << std::flush;
}

CheckReport check_source(const TrafficModel& model, const Arguments& arguments) {
  if (!arguments.dump_directory.empty())
    return check_dump_directory(model, arguments.dump_directory, arguments.options, arguments.thread_count);
  if (!arguments.history_directory.empty())
    return check_history_directory(model, arguments.history_directory, arguments.options,
                                   arguments.thread_count);
  if (arguments.access.urls.empty())
    throw CLI::RequiredError("--dump-directory, --history-directory or --url");
  return check_cluster(model, select_calls(model, arguments.selection), arguments.access, arguments.options,
                       arguments.thread_count);
}

void run_check(const TrafficModel& model, Arguments& arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  arguments.options.on_violation = std::bind_front(save_failure, arguments.failure_directory);
  arguments.options.accepts_early_seal = !arguments.history_directory.empty();
  for (const auto& [node, start, end] : arguments.outages)
    arguments.options.outages.push_back({node, from_seconds(start), from_seconds(end)});
  CheckOptions& options = arguments.options;
  if (!arguments.send_log_files.empty()) options.max_lateness = 0;
  for (const std::string& file : arguments.send_log_files) {
    const SendLog& log =
        options.send_logs.emplace_back(read_file(file), model.get_scenario().start_unix_time);
    options.max_lateness = std::max(options.max_lateness, log.get_max_lateness());
  }
  CheckReport report = check_source(model, arguments);
  if (options.send_logs.empty() && options.max_lateness > kMaxUnloggedLateness) {
    report.invalid_reason =
        fmt::format("--max-lateness-ms is {}, and values above {} need --send-log",
                    options.max_lateness / kMillisecond, kMaxUnloggedLateness / kMillisecond);
  }
  fmt::print("{}\n", report.format_json());
  if (!report.invalid_reason.empty()) throw CLI::RuntimeError(kInvalidRunExitCode);
  if (!report.has_passed()) throw CLI::RuntimeError(1);
}

void add_time_option(CLI::App& command, const std::string& name, Microseconds unit, Microseconds& time,
                     const std::string& description) {
  command.add_option_function<double>(
      name, [unit, &time](double value) { time = std::llround(value * unit); }, description);
}

}  // namespace

void add_check_command(CLI::App& application) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_scenario_command(application, "check", "Compare dumps with the ground truth",
                                           [=](const TrafficModel& model) { run_check(model, *arguments); });
  command.add_option("--threads", arguments->thread_count, "Threads, each with its own HTTPS client")
      ->check(CLI::Range(1, 1000));
  add_time_option(command, "--clock-tolerance-ms", kMillisecond, arguments->options.clock_tolerance,
                  "Allowed timestamp error beyond half the clock spread");

  command.add_option("--failure-directory", arguments->failure_directory,
                     "Save the first wrong dumps and their manifests here");

  command.option_defaults()->group("Output of callcap split");
  command.add_option("--dump-directory", arguments->dump_directory)->check(CLI::ExistingDirectory);
  command.add_flag("--single-file", arguments->options.is_single_file,
                   "The input came from generate --output-file");

  command.option_defaults()->group("Live cluster");
  command
      .add_option("--history-directory", arguments->history_directory,
                  "Check recorded answers instead of fetching")
      ->check(CLI::ExistingDirectory);
  command.add_option("--url", arguments->access.urls)->envname("CALLCAP_URL")->delimiter(',');
  command.add_option("--token", arguments->access.token)->envname("CALLCAP_TOKEN");
  command.add_option("--ca-file", arguments->access.ca_file)->envname("CALLCAP_CA_FILE");
  command.add_option("--node", arguments->selection.node, "Check only the calls of this node");
  command.add_option("--site", arguments->selection.site, "Check only the calls that stay inside this site");
  add_time_option(command, "--ended-after-seconds", kSecond, arguments->selection.ended_after,
                  "Check only the calls that end at or after this scenario time");
  add_time_option(command, "--ended-before-seconds", kSecond, arguments->selection.ended_before,
                  "Check only the calls that end before this scenario time");
  command.add_option("--sample", arguments->selection.sample_size, "Check this many random calls");
  command
      .add_option("--zipf-exponent", arguments->selection.zipf_exponent,
                  "Draw the sample from a Zipf distribution")
      ->needs("--sample");
  add_time_option(command, "--max-lateness-ms", kMillisecond, arguments->options.max_lateness,
                  "Without --send-log: the value that play printed");
  command.add_option("--send-log", arguments->send_log_files, "The real send times that each play recorded")
      ->envname("CALLCAP_SEND_LOG");
  command.add_option("--outage", arguments->outages, "An injected outage: NODE START END, in Unix seconds");
}

}  // namespace callcap::traffic
