#include "checker/cluster_check.h"

#include <fmt/core.h>
#include <httplib.h>
#include <zstd.h>

#include "checker/parallel_check.h"
#include "traffic/live_output.h"

namespace callcap::traffic {
namespace {

constexpr Microseconds kMaxFetchTime = 5 * kSecond;
constexpr Microseconds kSealPollInterval = 500 * kMillisecond;

std::string encode_path_segment(std::string_view text) {
  std::string encoded;
  for (unsigned char byte : text)
    encoded += std::isalnum(byte) ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  return encoded;
}

std::string decompress_frames(std::string_view frames) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::string content;
  std::string block(ZSTD_DStreamOutSize(), 0);
  size_t result = 0;
  for (ZSTD_inBuffer input{frames.data(), frames.size()}; input.pos < input.size && !ZSTD_isError(result);) {
    ZSTD_outBuffer output{block.data(), block.size()};
    result = ZSTD_decompressStream(context.get(), &output, &input);
    content.append(block, 0, output.pos);
  }
  if (result != 0) throw std::runtime_error("the response body is not a sequence of whole zstd frames");
  return content;
}

// Keeps one connection to each API node, and uses one node until it fails.
class ApiClient {
 public:
  ApiClient(const ApiAccess& access, size_t first_url_index) : url_index_(first_url_index) {
    for (const std::string& url : access.urls) {
      httplib::Client& connection = connections_.emplace_back(url);
      connection.set_ca_cert_path(access.ca_file);
      connection.set_bearer_token_auth(access.token);
      connection.set_default_headers({{"Accept-Encoding", "zstd"}, {"Prefer", "final-seal"}});
      connection.set_keep_alive(true);
      connection.set_tcp_nodelay(true);
      connection.set_connection_timeout(std::chrono::seconds(2));
      connection.set_read_timeout(std::chrono::seconds(4));
    }
  }

  // Returns the first response other than status 503. Throws if there is none.
  httplib::Response get_resource(const std::string& path) {
    std::string errors;
    // One more attempt than there are nodes, because a server may have closed an idle connection.
    for (size_t attempt = 0; attempt <= connections_.size(); ++attempt, ++url_index_) {
      httplib::Result result = connections_[url_index_ % connections_.size()].Get(path);
      if (result && result->get_header_value("Content-Encoding") == "zstd")
        result->body = decompress_frames(result->body);
      if (result && result->status != 503) return std::move(*result);
      errors += "; " + (result ? result->body : httplib::to_string(result.error()));
    }
    throw std::runtime_error(fmt::format("GET {} failed{}", path, errors));
  }

 private:
  std::deque<httplib::Client> connections_;
  size_t url_index_;
};

struct Lookup {
  std::string path;
  std::string answer_json;
  bool is_sealed = false;
};

// Polls until the call that really started at `start` has a final state or `deadline` has passed. Both are
// Unix times.
Lookup wait_for_seal(ApiClient& client, const std::string& call_id, Microseconds start, Microseconds deadline,
                     const std::function<bool(const ReportedCall&)>& awaits_revocation) {
  constexpr Microseconds kMaxStartError = kSecond;
  for (;; std::this_thread::sleep_for(std::chrono::microseconds(kSealPollInterval))) {
    const bool is_overdue = get_unix_time() > deadline;
    Lookup lookup;
    const auto look_up = [&](const std::string& key) {
      lookup.path = "/v1/calls/" + encode_path_segment(key);
      lookup.answer_json = client.get_resource(lookup.path).body;
      return parse_reported_call(lookup.answer_json);
    };
    ReportedCall answer = look_up(call_id);
    if (!answer.matches.empty())
      answer = look_up(answer.matches[find_nearest_call(answer.matches, start)].id);
    lookup.is_sealed = answer.state == "sealed";
    // Until this call has started, its Call-ID can name an earlier call.
    const bool is_final =
        lookup.is_sealed ? answer.start > start - kMaxStartError : answer.state == "not_captured";
    if ((is_final && !awaits_revocation(answer)) || is_overdue) return lookup;
  }
}

CheckReport fetch_and_check(const TrafficModel& model, CallIndex index, ApiClient& client,
                            const CheckOptions& options) {
  const CallPlan plan = model.plan_call(index);
  // An outage can hide the link between legs, so that only the first Call-ID names the expected dump.
  const std::string& call_id = plan.call_ids[options.outages.empty() ? index % plan.call_ids.size() : 0];
  const Microseconds scenario_start = model.get_scenario().start_unix_time;
  const auto awaits_revocation = [&](const ReportedCall& answer) {
    return is_excused_early_seal(model, index, answer, options);
  };
  const Microseconds first_time = plan.packets[0].time;
  const Microseconds start = scenario_start + first_time + get_lateness(index, first_time, options).min;
  const Microseconds end = scenario_start + plan.end + get_lateness(index, plan.end, options).max;
  const Lookup lookup = wait_for_seal(client, call_id, start, end + kMaxSealDelay, awaits_revocation);
  if (!lookup.is_sealed) return check_call(model, index, lookup.answer_json, "", options);

  const auto fetch_start = std::chrono::steady_clock::now();
  const httplib::Response dump = client.get_resource(lookup.path + "/pcapng");
  const Microseconds fetch_time =
      (std::chrono::steady_clock::now() - fetch_start) / std::chrono::microseconds(1);
  if (dump.status != 200)
    throw std::runtime_error(
        fmt::format("the dump of a sealed call has status {}: {}", dump.status, dump.body));
  CheckReport report = check_call(model, index, lookup.answer_json, dump.body, options);
  report.fetch_times.push_back(fetch_time);
  if (fetch_time > kMaxFetchTime) {
    report.violations.merge(report_failed_call(model, index, Violation::kFetchFailure,
                                               fmt::format("the fetch took {:.3f} s", to_seconds(fetch_time)))
                                .violations);
  }
  return report;
}

}  // namespace

std::vector<CallIndex> select_calls(const TrafficModel& model, const CallSelection& selection) {
  const std::vector<CallOutline>& outlines = model.get_calls();
  const int node_index = selection.node.empty() ? 0 : model.get_topology().find_node_index(selection.node);
  std::vector<CallIndex> calls;
  for (CallIndex index = 0; index < outlines.size(); ++index) {
    const bool is_on_node =
        selection.node.empty() || std::ranges::count(model.list_call_nodes(index), node_index) > 0;
    const Microseconds end = outlines[index].hangup_time;
    const bool is_in_site =
        selection.site.empty() || std::ranges::all_of(model.list_call_nodes(index), [&](int node) {
          return model.get_topology().get_nodes()[node].site == selection.site;
        });
    if (is_on_node && is_in_site && end >= selection.ended_after && end < selection.ended_before)
      calls.push_back(index);
  }
  if (selection.sample_size > 0 && !calls.empty()) {
    std::ranges::sort(calls, {}, [&](CallIndex index) { return outlines[index].seed; });
    if (selection.zipf_exponent > 0) {
      const ZipfDistribution ranks(calls.size(), selection.zipf_exponent);
      Random random(model.get_scenario().seed);
      std::vector<CallIndex> sample(selection.sample_size);
      for (CallIndex& index : sample) index = calls[ranks.draw_index(random)];
      return sample;
    }
    calls.resize(std::min(calls.size(), selection.sample_size));
  }
  std::ranges::sort(calls, {}, [&](CallIndex index) { return outlines[index].hangup_time; });
  return calls;
}

CheckReport check_cluster(const TrafficModel& model, const std::vector<CallIndex>& calls,
                          const ApiAccess& access, const CheckOptions& options, int client_count) {
  std::deque<ApiClient> clients;
  for (int index = 0; index < client_count; ++index) clients.emplace_back(access, index);
  return check_in_parallel(calls.size(), client_count, [&](size_t task_index, int thread_index) {
    try {
      return fetch_and_check(model, calls[task_index], clients[thread_index], options);
    } catch (const std::exception& error) {
      return report_failed_call(model, calls[task_index], Violation::kFetchFailure, error.what());
    }
  });
}

}  // namespace callcap::traffic
