#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "protocol/pasted_text.h"
#include "split/split.h"

namespace callcap {
namespace {

constexpr char kClearLine[] = "\r\033[K";
constexpr std::chrono::milliseconds kProgressInterval(100);

struct ProgressPrinter {
  void operator()(const SplitReport& report) {
    const auto now = std::chrono::steady_clock::now();
    if (now < last_time + kProgressInterval) return;
    last_time = now;
    const std::string share =
        report.total_size == 0 ? "" : fmt::format(" ({}%)", 100 * report.read_size / report.total_size);
    fmt::print(stderr, "{}Read {} packets{}, wrote {} calls", kClearLine, report.read_packet_count, share,
               report.call_count);
  }

  std::chrono::steady_clock::time_point last_time;
};

StatusOr<int> run_split(SplitOptions options) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("callcap"));
  spdlog::set_pattern("%l: %v");
  spdlog::cfg::load_env_levels();
  if (options.input == "-") options.input = "/dev/stdin";
  if (isatty(STDERR_FILENO)) options.report_progress = ProgressPrinter();
  const StatusOr<SplitReport> report = split_capture(options);
  if (options.report_progress) fmt::print(stderr, kClearLine);
  RETURN_IF_ERROR(report.status());

  for (const std::string& warning : report->warnings) fmt::print(stderr, "warning: {}\n", warning);
  const bool is_call_missing = !options.call_id.empty() && report->call_count == 0;
  if (is_call_missing) {
    fmt::print(stderr, "No call in {} packets has the Call-ID {:?}\n", report->read_packet_count,
               options.call_id);
  } else {
    fmt::print("Wrote {} {} ({} with gaps) to {}: {} of {} packets\n", report->call_count,
               report->call_count == 1 ? "call" : "calls", report->incomplete_call_count,
               options.output_directory.string(), report->written_packet_count, report->read_packet_count);
  }
  if (report->has_missing_gaps) {
    return absl::DataLossError(
        "the input showed a loss after calls of that time were written, so they lack its gap; "
        "give the input as a file instead of a pipe");
  }
  if (report->has_unread_input) return absl::DataLossError("part of the input could not be read");
  constexpr int kNotFoundExitCode = 4;
  return is_call_missing ? kNotFoundExitCode : 0;
}

}  // namespace

void add_split_command(CommandLine& command_line) {
  const auto options = std::make_shared<SplitOptions>();
  CLI::App& command =
      command_line.add_command("split", "Split capture files into one pcapng and manifest per call");
  command
      .add_option("input", options->input,
                  "A pcap or pcapng file, plain, gzip or zstd; - for standard input; or a directory of "
                  "<node>/<interface>.pcap with a topology.json")
      ->required();
  command
      .add_option("-o,--output-directory", options->output_directory,
                  "Where to write <id>.pcapng and <id>.json")
      ->required();
  command.add_option("--call-id", options->call_id, "Write only the call that has a leg with this Call-ID")
      ->transform(parse_pasted_call_id)
      ->check([](const std::string& value) { return value.empty() ? "must not be empty" : ""; });
  add_sip_tls_port_option(command, options->sip_tls_ports);
  add_tls_key_log_option(command, options->tls_key_logs);
  command.add_flag(
      "--derive-hep", options->derives_hep_copies,
      "Also write each SIP message that is only inside HEP as a packet; implied by --tls-key-log");
  add_linking_options(command, options->linking);
  // The input may follow these options.
  for (const char* name : {"--link-header", "--parent-header", "--call-id-suffix"})
    command.get_option(name)->allow_extra_args(false);
  command.footer("For rotated files: mergecap -w - trace*.pcap | callcap split - -o calls");
  command_line.set_action(command, [options] { return run_split(*options); });
}

}  // namespace callcap
