// Measures what call records and rollups cost, and export and statistics through the HTTP API.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "api/api_server.h"
#include "base/files.h"
#include "benchmark_cluster.h"
#include "client/api_client.h"
#include "index/call_evaluation.h"
#include "index/call_table.h"
#include "index/row_table.h"
#include "synthetic_call.h"

namespace callcap {
namespace {

constexpr int64_t kCallRate = 1500;
constexpr int kPeerCount = 100;
constexpr int kSipNodeCount = 150;
constexpr int kNodeCount = 400;
// One of 12 index nodes has this many shards. It applies their calls every 5 s.
constexpr size_t kNodeShardCount = 16;
constexpr int64_t kBatchCallCount = 5 * kCallRate * kNodeShardCount / kShardCount;

struct BenchmarkOptions {
  int64_t call_count = 200'000;
  size_t call_shard_count = kNodeShardCount;
  int day_count = 30;
  size_t rollup_shard_count = kNodeShardCount;
  int repetition_count = 5;
};

std::string get_peer_address(uint64_t index) { return fmt::format("198.18.200.{}", index + 1); }
std::string get_node_address(uint64_t index) { return fmt::format("198.18.100.{}", index + 1); }

// Each call has a few busy or many quiet peers, and any proxy and gateway.
void add_attempts(uint64_t call_index, SyntheticCall& call) {
  const auto choose_peer = [&](uint64_t seed) {
    return get_peer_address(std::pow(kPeerCount + 1, std::ldexp(hash_integer(call_index ^ seed), -64)) - 1);
  };
  const std::string proxy = get_node_address(hash_integer(call_index) % kSipNodeCount);
  const std::string gateway = get_node_address(hash_integer(~call_index) % kSipNodeCount);
  const uint64_t root_hash = call.records.front().second.leg().call_id_hash();
  for (auto& [time, record] : call.records) {
    if (!record.has_leg_state()) continue;
    pb::LegRecord& state = *record.mutable_leg_state();
    const uint64_t hash = record.leg().call_id_hash();
    const bool is_from_gateway = record.node() == "gateway";
    pb::Attempt& attempt = *state.add_attempts();
    const auto encode_address = [](const std::string& address) {
      return encode_endpoint({*parse_ip_address(address), 5060});
    };
    attempt.set_source(encode_address(hash == root_hash ? choose_peer(hash)
                                      : is_from_gateway ? gateway
                                                        : proxy));
    attempt.set_destination(encode_address(hash == root_hash ? proxy
                                           : is_from_gateway ? choose_peer(hash)
                                                             : gateway));
    attempt.set_start(state.start());
    attempt.set_end(state.answered_at() != 0 ? state.answered_at() : state.end());
    attempt.set_final_status(state.final_status());
    attempt.set_alerting_delay(hash % kSecond);
  }
}

// The figures of a busy peer or node.
std::string make_rollup_value(uint64_t seed) {
  pb::Figures figures;
  for (const int64_t scale : {1000, 700, 30'000'000, 800, 2'000'000, 700, 30'000, 10})
    figures.add_sums(scale + (seed = hash_integer(seed)) % scale);
  for (const uint32_t code : {200u, 404u, 486u, 487u, 503u, get_finding_code("packet_loss")}) {
    figures.add_codes(code);
    figures.add_code_counts(1 + (seed = hash_integer(seed)) % 200);
  }
  return figures.SerializeAsString();
}

class CallRecordsBenchmark : private BenchmarkCluster {
 public:
  explicit CallRecordsBenchmark(const BenchmarkOptions& options) : options_(options) {
    for (int index = 0; index < kSipNodeCount; ++index)
      topology_->add_address(*parse_ip_address(get_node_address(index)), {fmt::format("node{}", index)});
  }

  void run_phases() {
    {
      const std::unique_ptr<KeyValueStore> store = open_prefill_store();
      store_calls(*store);
      store_rollups(*store);
      finish_prefill(*store);
    }
    start_cluster();
    NodeContext& context = client_node_->get_context();
    const std::unique_ptr<IndexClient> index = make_index_client(context);
    const std::unique_ptr<StoreClient> store = make_store_client(context, *index);
    const NodeCredentials credentials = load_node_credentials(directory_ / "client").value();
    const auto server = start_api_server({{*parse_ip_address("127.0.0.1"), 0},
                                          credentials.files.certificate_file,
                                          credentials.files.key_file,
                                          credentials.admin_token_hash},
                                         context, *index, *store)
                            .value();
    const ApiClient client =
        ApiClient::create_client({{fmt::format("https://127.0.0.1:{}", server->get_port())},
                                  read_text_file(directory_ / "cluster" / "admin.token").value(),
                                  directory_ / "cluster" / "ca.pem"})
            .value();
    for (const char* format : {"ndjson", "csv"}) measure_export(client, format);
    for (const char* dimension : {"peer", "node"})
      measure_statistics(client, {{"by", dimension}, {"interval", "1d"}});
    measure_statistics(client, {{"by", "peer"}, {"interval", "6h"}});
    measure_statistics(client, {{"by", "peer"}, {"interval", "1h"}, {"peer", get_peer_address(0)}});
  }

 private:
  // Stores the calls that one index node gets. Like a running node, it leaves the last minute of them in the
  // feed.
  void store_calls(KeyValueStore& store) {
    RowTable rows(store, 30 * kDay);
    CallTable calls(
        store, [&](const std::string& key) -> StatusOr<std::string> { return rows.read_row(key)->values(); });
    double record_seconds = 0;
    double table_seconds = 0;
    int64_t seal_size = 0;
    size_t next_shard = 0;
    uint64_t seed = 0;
    const Timestamp first_start = now_ - kHour - options_.call_count * 5 * kSecond / kBatchCallCount;
    for (int64_t first_index = 0; first_index < options_.call_count; first_index += kBatchCallCount) {
      const Timestamp seal_time = first_start + first_index * 5 * kSecond / kBatchCallCount + kMinute;
      std::vector<pb::Record> records;
      for (int64_t index = first_index; index < std::min(first_index + kBatchCallCount, options_.call_count);
           ++index) {
        do {
          ++seed;
        } while (get_shard(make_synthetic_root(seed, 0).get_id().call_id_hash) >= options_.call_shard_count);
        SyntheticCall call = make_synthetic_call(seed, first_start + index * 5 * kSecond / kBatchCallCount);
        add_attempts(index, call);
        const EvaluatedCall evaluated = seal_synthetic_call(call, {topology_, seal_time});
        const CallSummary summary = make_call_summary(evaluated.manifest);
        record_seconds -= get_seconds(CLOCK_THREAD_CPUTIME_ID);
        CallRecordVersions versions;
        update_versions({}, make_call_record(evaluated.manifest, summary, *topology_), now_, versions);
        seal_size += versions.begin()->second.SerializeAsString().size();
        record_seconds += get_seconds(CLOCK_THREAD_CPUTIME_ID);
        std::ranges::move(list_seal_records(evaluated), std::back_inserter(records));
        for (auto& [time, record] : call.records) records.push_back(std::move(record));
      }
      const std::vector<pb::Row> batch = group_into_rows(std::move(records));
      table_seconds -= get_seconds(CLOCK_THREAD_CPUTIME_ID);
      for (const pb::Row& row : batch) calls.add_rows(std::array{RowView{row.key(), row.values()}});
      CALLCAP_CHECK(calls.apply_rows().ok());
      // A replica takes one shard each second.
      for (int second = 0; second < 5; ++second)
        CALLCAP_CHECK(calls.roll_up_records(next_shard++ % kShardCount, seal_time - 10 * kSecond).ok());
      table_seconds += get_seconds(CLOCK_THREAD_CPUTIME_ID);
      CALLCAP_CHECK(rows.store_rows(batch, [](const LegId&) { return false; }, now_).ok());
    }
    int64_t table_size = 0;
    CALLCAP_CHECK(store
                      .scan_range(make_prefix_range(make_table_prefix(Table::kCalls)),
                                  [&](std::string_view key, std::string_view value) {
                                    table_size += key.size() + value.size();
                                    return true;
                                  })
                      .ok());
    fmt::print(
        "per call: {:.1f} us at the seal, {:.1f} us on each replica, {} bytes in the seal and {} in the "
        "table, uncompressed\n",
        1e6 * record_seconds / options_.call_count, 1e6 * table_seconds / options_.call_count,
        seal_size / options_.call_count, table_size / options_.call_count);
  }

  // Every peer and node has a rollup in every interval. Only the minutes that the queries read are written.
  void store_rollups(KeyValueStore& store) const {
    for (const size_t shard : list_shards(kAllShards >> (kShardCount - options_.rollup_shard_count))) {
      for (const RollupSeries& series : kRollupSeries) {
        if (series.dimension != Dimension::kPeers && series.dimension != Dimension::kNodes) continue;
        const bool is_peer = series.dimension == Dimension::kPeers;
        const Timestamp end = series.interval == kMinute ? since_ + kHour : now_;
        for (Timestamp time = round_down(since_, series.interval); time < end; time += series.interval) {
          std::vector<Mutation> mutations;
          for (int index = 0; index < (is_peer ? kPeerCount : kNodeCount); ++index) {
            for (const bool is_outbound : {false, true}) {
              if (is_outbound && index >= kSipNodeCount) continue;
              std::string key = make_rollup_key(
                  shard, series,
                  {time, is_peer ? get_peer_address(index) : fmt::format("node{}", index), is_outbound});
              std::string value = make_rollup_value(hash_text(key));
              mutations.push_back({Mutation::Kind::kPut, std::move(key), std::move(value)});
            }
          }
          CALLCAP_CHECK(store.write_batch(mutations).ok());
        }
      }
    }
    std::vector<pb::Row> coverage;
    for (int index = 0; index < kNodeCount; ++index) {
      const std::string node = fmt::format("node{}", index);
      for (int64_t day = since_ / kDay; day <= now_ / kDay; ++day) {
        append_value(
            *coverage.emplace_back(make_row(make_coverage_key(day, node), "")).mutable_values(),
            make_test_coverage(node, {day * kDay, std::min(now_, (day + 1) * kDay)}).SerializeAsString());
      }
    }
    CALLCAP_CHECK(RowTable(store, 30 * kDay).store_rows(coverage, nullptr, now_).ok());
  }

  static ApiResponse request_resource(const ApiClient& client, const char* name,
                                      const QueryParameters& parameters) {
    ApiResponse response = client.send_costly_request(make_request_target({"v1", name}, parameters)).value();
    if (response.status != 200) spdlog::error("{}", response.body);
    CALLCAP_CHECK(response.status == 200);
    return response;
  }

  // Returns the durations in seconds, sorted.
  std::vector<double> time_cold_runs(const std::function<void()>& run) const {
    std::vector<double> durations;
    while (std::ssize(durations) < options_.repetition_count) {
      evict_page_cache();
      const double start = get_seconds();
      run();
      durations.push_back(get_seconds() - start);
    }
    std::ranges::sort(durations);
    return durations;
  }

  void measure_export(const ApiClient& client, const std::string& format) const {
    const double first_cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
    const std::vector<double> durations = time_cold_runs([&] {
      int64_t line_count = 0;
      QueryParameters parameters = {{"format", format}};
      for (bool has_more = true; has_more;) {
        ApiResponse response = request_resource(client, "export", parameters);
        line_count += std::ranges::count(response.body, '\n') - (format == "csv");
        parameters["cursor"] = response.headers["callcap-cursor"];
        has_more = response.headers["callcap-has-more"] == "true";
      }
      CALLCAP_CHECK(line_count == options_.call_count);
    });
    fmt::print(
        "export as {}: {:.0f} calls/s in the median run, {:.0f} in the slowest, {:.0f} us of CPU per call\n",
        format, options_.call_count / durations[durations.size() / 2], options_.call_count / durations.back(),
        1e6 * (get_seconds(CLOCK_PROCESS_CPUTIME_ID) - first_cpu_seconds) / options_.call_count /
            durations.size());
  }

  void measure_statistics(const ApiClient& client, QueryParameters parameters) const {
    const std::string name = make_request_target({"stats"}, parameters);
    parameters["since"] = format_time(since_);
    const double first_cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
    std::string body;
    const std::vector<double> durations =
        time_cold_runs([&] { body = request_resource(client, "stats", parameters).body; });
    const double cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID) - first_cpu_seconds;
    fmt::print("{}: {} rows, {:.3f} s in the median run, {:.3f} s in the slowest, {:.2f} s of CPU\n", name,
               nlohmann::json::parse(body).at("rows").size(), durations[durations.size() / 2],
               durations.back(), cpu_seconds / durations.size());
  }

  BenchmarkOptions options_;
  std::shared_ptr<Topology> topology_ = std::make_shared<Topology>();
  const Timestamp now_ = client_node_->get_time();
  // The worst start for the rollups: it takes 59 minutes and 23 hours to reach a whole day.
  const Timestamp since_ = round_down(now_, kDay) - (options_.day_count - 1) * kDay + kSecond;
};

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  callcap::BenchmarkOptions options;
  CLI::App app(
      "Measures call records, export and statistics. Its data is in $TMPDIR and is removed at the end.");
  app.option_defaults()->always_capture_default();
  app.add_option("--calls", options.call_count, "Calls to store and export")->check(CLI::PositiveNumber);
  app.add_option("--call-shards", options.call_shard_count,
                 "Shards with calls: 16 for the CPU of one of 12 index nodes, and 64 for export pages of the "
                 "usual size")
      ->check(CLI::Range(1, 64));
  app.add_option("--days", options.day_count, "Calendar days with rollups")->check(CLI::Range(1, 30));
  app.add_option("--rollup-shards", options.rollup_shard_count,
                 "Shards with rollups; with 16, each replica reads as much as one of 12 index nodes")
      ->check(CLI::Range(1, 64));
  app.add_option("--repetitions", options.repetition_count, "Runs of each query")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  setlinebuf(stdout);
  callcap::CallRecordsBenchmark(options).run_phases();
}
