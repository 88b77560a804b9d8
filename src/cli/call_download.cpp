#include "cli/call_download.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "cli/client_command.h"
#include "client/output_file.h"
#include "client/text_format.h"

namespace callcap {
namespace {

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
  const bool has_possible_gap = std::atoi(download.headers["callcap-possible-gap-count"].c_str()) > 0;
  if (download.headers["callcap-gap-count"] == "0" && !has_possible_gap) return;
  const StatusOr<ApiResponse> response =
      client.download_body(make_call_target(download.headers["callcap-id"]), nullptr);
  const Json manifest = response.ok() ? Json::parse(response->body, nullptr, false) : Json();
  if (get_text(manifest, "revision") != download.headers["callcap-revision"] ||
      download.headers.contains("callcap-related-count")) {
    fmt::print(stderr, "Gap count: {}. The pcapng section comment lists the gaps.\n",
               make_printable(download.headers["callcap-gap-count"]));
    if (has_possible_gap) {
      fmt::print(stderr, "Possible gap count: {}. `callcap show` lists them.\n",
                 make_printable(download.headers["callcap-possible-gap-count"]));
    }
    return;
  }
  for (const Json& gap : manifest.at("gaps")) fmt::print(stderr, "gap: {}\n", describe_gap(gap));
  for (const Json& gap : manifest.value("possible_gaps", Json::array()))
    fmt::print(stderr, "possible gap: {}\n", describe_gap(gap));
}

// Commits `file` or reports the refusal, and returns the exit code.
StatusOr<int> finish_download(const ApiClient& client, const DownloadOptions& options,
                              const std::string& format, ApiResponse& response, OutputFile& file) {
  if (response.status != 200) return report_refusal(response);
  const std::string content = response.headers["callcap-content"];
  const bool is_partial = content.starts_with("partial");
  const bool is_provisional = content.ends_with("provisional");
  const bool has_related = response.headers.contains("callcap-related-count");
  const bool is_marked = is_partial || is_provisional || has_related;
  ASSIGN_OR_RETURN(const std::string path, file.commit_file(make_file_stem(response.headers["callcap-id"]) +
                                                            (is_marked ? '.' + content : "") + '.' + format));
  if (options.output != "-") fmt::print(stderr, "Wrote {} ({})\n", path, format_byte_count(file.get_size()));
  if (response.headers.contains("callcap-signaling-only"))
    fmt::print(stderr, "The file holds signaling only.\n");
  if (is_partial) fmt::print(stderr, "The file is partial.\n");
  if (const std::string addresses = response.headers["callcap-omitted-media"]; !addresses.empty()) {
    fmt::print(stderr,
               "The media from or to {} is missing. If it is the peer's, give a prefix that includes it.\n",
               make_printable(addresses));
  }
  if (is_provisional) fmt::print(stderr, "The file is provisional: the call is not yet sealed.\n");
  if (const std::string time = response.headers["callcap-complete-until"]; !time.empty())
    fmt::print(stderr, "The file is complete until {}. Later packets give a new revision.\n",
               make_printable(time));
  if (has_related) {
    fmt::print(stderr, "The file is not the dump of one call. Related calls in it: {}. Omitted: {}.\n",
               make_printable(response.headers["callcap-related-count"]),
               make_printable(response.headers["callcap-omitted-related-count"]));
  }
  if (content == "withheld")
    fmt::print(stderr,
               "The file is not the dump. It holds withheld packets, which may belong to other calls.\n");
  if (const std::string codecs = response.headers["callcap-omitted-codecs"]; !codecs.empty())
    fmt::print(stderr, "The file has silence for audio that cannot be decoded: {}.\n",
               make_printable(codecs));
  print_gaps(client, response);
  return 0;
}

}  // namespace

void ContentOptions::add_options(CLI::App& command) {
  command.add_flag("--deduplicate", deduplicates, "Keep one observation per network hop, for RTP analysis");
  command.add_flag("--signaling-only", is_signaling_only, "Omit media packets");
  command.add_flag("--no-payload", omits_payload, "Omit audio, DTMF digits and keys, and keep RTP headers");
  command.add_option("--format", format, "File format")
      ->check(CLI::IsMember({"pcapng", "pcap"}))
      ->capture_default_str();
}

QueryParameters ContentOptions::make_parameters() const {
  return {
      {"deduplicate", fmt::to_string(deduplicates)},    {"signaling_only", fmt::to_string(is_signaling_only)},
      {"no_payload", fmt::to_string(omits_payload)},    {"peer", peer},
      {"with_related", includes_related ? "true" : ""}, {"provisional", fmt::to_string(is_provisional)}};
}

StatusOr<int> download_file(const ApiClient& client, const DownloadOptions& options,
                            const std::string& format, const QueryParameters& parameters) {
  ASSIGN_OR_RETURN(const std::unique_ptr<OutputFile> file, OutputFile::open_output(options.output));
  const std::string target = make_call_target(options.call_id, format, parameters);
  ASSIGN_OR_RETURN(ApiResponse response,
                   download_when_sealed(options.waits ? client.add_preference("early-seal") : client, target,
                                        options.waits, *file));
  return finish_download(client, options, format, response, *file);
}

StatusOr<int> download_calls(const ApiClient& client, const Json& calls, const std::string& output_directory,
                             const ContentOptions& content) {
  if (std::error_code error; !std::filesystem::create_directories(output_directory, error) && error)
    return absl::InvalidArgumentError(
        fmt::format("cannot create directory {}: {}", output_directory, error.message()));
  const QueryParameters parameters = content.make_parameters();
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;  // Guards standard error and the next two variables.
  size_t finished_count = 0;
  StatusOr<int> overall_result = 0;

  const auto download_call = [&](const ApiClient& own_client, const Json& call) -> StatusOr<int> {
    const DownloadOptions options{call.at("id"), output_directory};
    ASSIGN_OR_RETURN(const std::unique_ptr<OutputFile> file, OutputFile::open_output(options.output));
    const std::string target = make_call_target(options.call_id, content.format, parameters);
    ASSIGN_OR_RETURN(ApiResponse response, download_when_sealed(own_client, target, options.waits, *file));
    const std::lock_guard lock(mutex);
    fmt::print(stderr, "[{}/{}] {}", ++finished_count, calls.size(),
               response.status == 200 ? "" : get_text(call, "id") + ": ");
    return finish_download(own_client, options, content.format, response, *file);
  };
  const auto download_remaining_calls = [&](const ApiClient& own_client) {
    for (size_t index = next_index++; index < calls.size(); index = next_index++) {
      const StatusOr<int> result =
          run_with_json_errors([&] { return download_call(own_client, calls[index]); });
      if (!result.ok()) next_index = calls.size();
      const std::lock_guard lock(mutex);
      if (overall_result.ok() && result.value_or(1) != 0) overall_result = result;
    }
  };
  std::vector<std::thread> threads(std::min(OutputFile::kMaxOpenCount, calls.size()));
  for (size_t index = 0; index < threads.size(); ++index)
    threads[index] = std::thread(download_remaining_calls, client.clone_client(index));
  for (std::thread& thread : threads) thread.join();
  return overall_result;
}

}  // namespace callcap
