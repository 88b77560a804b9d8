#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/output_file.h"
#include "client/text_format.h"

namespace callcap {
namespace {

struct DownloadOptions {
  std::string call_id;
  std::string output;
  bool waits = false;

  void add_options(CLI::App& command) {
    add_call_id_argument(command, call_id);
    command
        .add_option("-o,--output", output,
                    "Output file, or - for standard output (default: named by the call's id)")
        ->type_name("FILE");
    command.add_flag("--wait", waits, "Wait until the call is sealed");
  }
};

StatusOr<ApiResponse> download_when_sealed(const ApiClient& client, const std::string& target, bool waits,
                                           OutputFile& file) {
  // A call that has just started is not in the index yet.
  constexpr int kMaxNotFoundRetryCount = 5;
  int not_found_count = 0;
  std::string printed_message;
  while (true) {
    ASSIGN_OR_RETURN(ApiResponse response,
                     client.download_body(target, [&](ByteView bytes) { return file.write_bytes(bytes); }));
    const bool should_retry =
        response.status == 409 || (response.status == 404 && not_found_count++ < kMaxNotFoundRetryCount);
    if (!waits || !should_retry || file.get_size() != 0) return response;
    if (const std::string message = get_text(Json::parse(response.body), "message");
        response.status == 409 && message != printed_message) {
      fmt::print(stderr, "Waiting: {}\n", message);
      printed_message = message;
    }
    std::this_thread::sleep_for(
        std::chrono::seconds(std::max(1, std::atoi(response.headers["retry-after"].c_str()))));
  }
}

void print_gaps(const ApiClient& client, ApiResponse& download) {
  if (download.headers["callcap-gap-count"] == "0") return;
  const StatusOr<ApiResponse> response =
      client.download_body(make_call_target(download.headers["callcap-id"]), nullptr);
  const Json manifest = response.ok() ? Json::parse(response->body, nullptr, false) : Json();
  if (get_text(manifest, "revision") != download.headers["callcap-revision"]) {
    fmt::print(stderr, "Gap count: {}. The pcapng section comment lists the gaps.\n",
               make_printable(download.headers["callcap-gap-count"]));
    return;
  }
  for (const Json& gap : manifest.at("gaps")) fmt::print(stderr, "gap: {}\n", describe_gap(gap));
}

StatusOr<int> download_file(const ApiClient& client, const DownloadOptions& options,
                            const std::string& format, const QueryParameters& parameters) {
  ASSIGN_OR_RETURN(const std::unique_ptr<OutputFile> file, OutputFile::open_output(options.output));
  const std::string target = make_call_target(options.call_id, format, parameters);
  ASSIGN_OR_RETURN(ApiResponse response, download_when_sealed(client, target, options.waits, *file));
  if (response.status != 200) return report_refusal(response);
  ASSIGN_OR_RETURN(const std::string path,
                   file->commit_file(make_file_stem(response.headers["callcap-id"]) + '.' + format));
  if (options.output != "-") fmt::print(stderr, "Wrote {} ({})\n", path, format_byte_count(file->get_size()));
  if (response.headers["callcap-content"] == "signaling")
    fmt::print(stderr, "The file holds signaling only.\n");
  print_gaps(client, response);
  return 0;
}

}  // namespace

void add_fetch_command(CommandLine& command_line) {
  struct Options : DownloadOptions {
    std::string format = "pcapng";
    bool deduplicates = false;
    bool is_signaling_only = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("fetch", "Download one call's packets as a capture file");
  options->add_options(command);
  command.add_flag("--deduplicate", options->deduplicates,
                   "Keep one observation per network hop, for RTP analysis");
  command.add_flag("--signaling-only", options->is_signaling_only, "Omit media packets");
  command.add_option("--format", options->format, "File format")
      ->check(CLI::IsMember({"pcapng", "pcap"}))
      ->capture_default_str();
  command.footer(
      "Exit codes: 0 sealed, 1 unavailable or other error, 2 invalid arguments, 3 not yet sealed, 4 not "
      "found,\n"
      "5 not captured, 6 multiple matches.\n\nExample: callcap fetch CALL_ID -o - | wireshark -k -i -");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return download_file(client, *options, options->format,
                         {{"deduplicate", fmt::to_string(options->deduplicates)},
                          {"signaling_only", fmt::to_string(options->is_signaling_only)}});
  });
}

void add_audio_command(CommandLine& command_line) {
  struct Options : DownloadOptions {
    std::string hop;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("audio", "Download one call's G.711 audio as a WAV file");
  options->add_options(command);
  command
      .add_option("--hop", options->hop,
                  "One hop, by its number in `callcap show` (default: caller left, callee right)")
      ->type_name("NUMBER");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return download_file(client, *options, "wav", {{"hop", options->hop}});
  });
}

}  // namespace callcap
