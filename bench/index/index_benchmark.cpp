// Measures three prefilled index replicas in one process while they ingest and seal calls.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "benchmark_cluster.h"
#include "index/index_client.h"
#include "index/publisher.h"
#include "index/row_store.h"
#include "synthetic_call.h"

namespace callcap {
namespace {

constexpr Duration kPrefillDuration = 29 * kDay;

struct BenchmarkOptions {
  uint64_t prefill_call_count = 200'000;
  uint64_t call_rate = 1500;
  int warmup_seconds = 180;
  int phase_seconds = 30;
  std::set<std::string> phases = {"ingestion", "queries", "restarts", "copy"};
};

// Returns the number of read system calls of all query threads, which read only table files.
uint64_t count_table_reads() {
  uint64_t total_count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    if (std::ifstream(thread.path() / "comm") >> name; name != "query") continue;
    std::ifstream counters(thread.path() / "io");
    for (uint64_t count = 0; counters >> name >> count;) total_count += name == "syscr:" ? count : 0;
  }
  return total_count;
}

class IndexBenchmark : private BenchmarkCluster {
 public:
  explicit IndexBenchmark(const BenchmarkOptions& options) : options_(options) {}

  void run_phases() {
    prefill_tables();
    start_cluster();
    const std::jthread ingestion([this](const std::stop_token& stop) { publish_calls(stop); });
    sleep_seconds(options_.warmup_seconds);
    if (options_.phases.contains("ingestion")) measure_ingestion();
    if (options_.phases.contains("queries")) measure_queries();
    if (options_.phases.contains("restarts")) {
      measure_restart(0);
      measure_restart(2 * options_.phase_seconds);
    }
    if (options_.phases.contains("copy")) measure_empty_restart();
  }

 private:
  void store_calls(RowTable& table, uint64_t first_index, uint64_t end_index, Timestamp first_start) const {
    std::vector<pb::Record> records;
    Timestamp start = 0;
    for (uint64_t index = first_index; index < std::min(end_index, options_.prefill_call_count); ++index) {
      start = first_start + kPrefillDuration / options_.prefill_call_count * index;
      SyntheticCall call = make_synthetic_call(index, start);
      std::ranges::move(list_seal_records(seal_synthetic_call(call)), std::back_inserter(records));
      for (auto& [time, record] : call.records) records.push_back(std::move(record));
    }
    CALLCAP_CHECK(
        table.store_rows(
                 group_into_rows(std::move(records)), [](const LegId&) { return false; }, start)
            .ok());
  }

  void prefill_tables() {
    constexpr uint64_t kBatchCallCount = 512;
    const double start_seconds = get_seconds();
    const std::unique_ptr<KeyValueStore> store = open_prefill_store();
    const Timestamp first_start = client_node_->get_time() - kPrefillDuration - kHour;
    std::atomic<uint64_t> next_index = 0;
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < 6; ++thread) {
      threads.emplace_back([&] {
        RowTable table(*store, 30 * kDay);
        for (uint64_t index = 0;
             (index = next_index.fetch_add(kBatchCallCount)) < options_.prefill_call_count;) {
          store_calls(table, index, index + kBatchCallCount, first_start);
        }
      });
    }
    threads.clear();
    finish_prefill(*store);
    fmt::print("prefill: {} calls in {:.0f} s, {} bytes per call\n", options_.prefill_call_count,
               get_seconds() - start_seconds, store->get_disk_size() / options_.prefill_call_count);
  }

  void publish_calls(const std::stop_token& stop) {
    std::unique_ptr<Publisher> publisher;
    publisher_node_->run_on_loop([&] { publisher = make_publisher(publisher_node_->get_context()); });
    constexpr Duration kStep = 100 * kMillisecond;
    std::map<int64_t, std::vector<pb::Record>> records_by_step;
    const Timestamp first_start = publisher_node_->get_time();
    uint64_t call_count = 0;
    for (int64_t step = first_start / kStep; !stop.stop_requested(); ++step) {
      const Timestamp time = (step + 1) * kStep;
      sleep_seconds(static_cast<double>(time - publisher_node_->get_time()) / kSecond);
      for (Timestamp start = 0; (start = first_start + call_count * kSecond / options_.call_rate) < time;
           ++call_count) {
        for (auto& [publish_time, record] :
             make_synthetic_call(options_.prefill_call_count + call_count, start).records) {
          records_by_step[publish_time / kStep].push_back(std::move(record));
        }
      }
      publisher_node_->run_on_loop([&] {
        for (pb::Record& record : records_by_step[step]) publisher->publish_record(std::move(record));
        if (step % (kSliceDuration / kStep) != 0) return;
        for (const char* node : kSyntheticSniffers) {
          publisher->publish_coverage(
              make_test_coverage(node, {first_start - kMinute, step * kStep - kSliceDuration}));
        }
      });
      record_count_ += records_by_step.extract(step).mapped().size();
      generator_cpu_seconds_ = get_seconds(CLOCK_THREAD_CPUTIME_ID);
    }
    publisher_node_->run_on_loop([&] { publisher.reset(); });
  }

  static double get_metric(BenchmarkNode& node, std::string_view name) {
    const pb::NodeStatus status = node.get_status();
    const auto metric = std::ranges::find(status.metrics(), name, &pb::Metric::name);
    return metric == status.metrics().end() ? 0 : metric->value();
  }

  double get_largest_metric(std::string_view name) const {
    double value = 0;
    for (const auto& node : index_nodes_) value = std::max(value, get_metric(*node, name));
    return value;
  }

  void measure_ingestion() const {
    const auto get_cpu_seconds = [this] {
      return get_seconds(CLOCK_PROCESS_CPUTIME_ID) - generator_cpu_seconds_;
    };
    const double first_cpu_seconds = get_cpu_seconds();
    const uint64_t first_record_count = record_count_;
    sleep_seconds(options_.phase_seconds);
    fmt::print(
        "ingestion: {} calls/s, {} records/s, {:.2f} cores for the publisher and 3 replicas, {:.0f} MB "
        "buffered, "
        "longest seal delay {:.1f} s\n",
        options_.call_rate, (record_count_ - first_record_count) / options_.phase_seconds,
        (get_cpu_seconds() - first_cpu_seconds) / options_.phase_seconds,
        get_largest_metric("index_buffered_bytes") / 1e6, get_largest_metric("index_seal_delay_seconds"));
  }

  void measure_latency(std::string_view name, const std::function<void(const TestLeg&)>& query) const {
    std::vector<double> milliseconds;
    const uint64_t first_read_count = count_table_reads();
    for (const double end = get_seconds() + options_.phase_seconds; get_seconds() < end;) {
      const TestLeg leg =
          make_synthetic_root(hash_text(name, milliseconds.size()) % options_.prefill_call_count, 0);
      evict_page_cache();
      const double start = get_seconds();
      query(leg);
      milliseconds.push_back(1000 * (get_seconds() - start));
    }
    std::ranges::sort(milliseconds);
    fmt::print("{}: {} queries, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms, {:.1f} reads per replica\n",
               name, milliseconds.size(), milliseconds[milliseconds.size() / 2],
               milliseconds[milliseconds.size() * 99 / 100], milliseconds.back(),
               static_cast<double>(count_table_reads() - first_read_count) / milliseconds.size() /
                   kIndexNodes.size());
  }

  void measure_queries() const {
    const std::unique_ptr<IndexClient> client = make_index_client(client_node_->get_context());
    const auto search_number = [&](const std::string& number) {
      CALLCAP_CHECK(
          !client_node_->run_task(client->search_calls({.to_number = number})).value().calls.empty());
    };
    measure_latency("cold lookup", [&](const TestLeg& leg) {
      CALLCAP_CHECK(client_node_->run_task(client->find_calls(leg.call_id)).value().at(0).packet_count() > 0);
    });
    measure_latency("cold number search", [&](const TestLeg& leg) { search_number(leg.to_number); });
    measure_latency("cold prefix search",
                    [&](const TestLeg& leg) { search_number(leg.to_number.substr(0, 5) + "*"); });
  }

  // Runs `during_outage` while the last index node is stopped. Returns the time of its start.
  double restart_node(const std::function<void()>& during_outage) {
    std::unique_ptr<BenchmarkNode>& node = index_nodes_.back();
    const pb::NodeInfo info = node->get_info();
    node.reset();
    evict_page_cache();
    during_outage();
    const double start = get_seconds();
    node = std::make_unique<BenchmarkNode>(directory_ / info.name(), true,
                                           decode_endpoint(info.rpc_endpoint()).port);
    node->start_node(cluster_nodes_);
    return start;
  }

  void measure_empty_restart() {
    const double start =
        restart_node([this] { std::filesystem::remove_all(directory_ / kIndexNodes.back() / "index"); });
    const double first_cpu_seconds = get_seconds(CLOCK_PROCESS_CPUTIME_ID);
    double buffered_size = 0;
    BenchmarkNode& node = *index_nodes_.back();
    for (int step = 1; !node.get_status().is_ready(); ++step) {
      sleep_seconds(0.1);
      buffered_size = std::max(buffered_size, get_metric(node, "index_buffered_bytes"));
      if (step % 100 != 0) continue;
      fmt::print("copying: {:.0f} rows, {:.0f} MB through the journal, {:.0f} shards remain\n",
                 get_metric(node, "index_repaired_rows_total"),
                 get_metric(node, "index_written_bytes_total") / 1e6,
                 get_metric(node, "index_catching_up_shards"));
    }
    const double seconds = get_seconds() - start;
    fmt::print(
        "empty disk: caught up in {:.1f} s, {:.0f} prefilled calls/s, {:.1f} cores for all nodes, {:.0f} "
        "rows copied, "
        "at most {:.0f} MB buffered, longest seal delay {:.1f} s\n",
        seconds, options_.prefill_call_count / seconds,
        (get_seconds(CLOCK_PROCESS_CPUTIME_ID) - first_cpu_seconds) / seconds,
        get_metric(*index_nodes_.back(), "index_repaired_rows_total"), buffered_size / 1e6,
        get_largest_metric("index_seal_delay_seconds"));
  }

  void measure_restart(int outage_seconds) {
    const double start = restart_node([&] { sleep_seconds(outage_seconds); });
    wait_until_ready(*index_nodes_.back());
    fmt::print(
        "restart after {} s: caught up in {:.1f} s, {:.0f} rows repaired, longest seal delay {:.1f} s\n",
        outage_seconds, get_seconds() - start, get_largest_metric("index_repaired_rows_total"),
        get_largest_metric("index_seal_delay_seconds"));
  }

  BenchmarkOptions options_;
  std::atomic<uint64_t> record_count_ = 0;
  std::atomic<double> generator_cpu_seconds_ = 0;
};

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  callcap::BenchmarkOptions options;
  CLI::App app("Measures the index. Its data is in $TMPDIR and is removed at the end.");
  app.option_defaults()->always_capture_default();
  app.add_option("--prefill-calls", options.prefill_call_count, "Calls stored over 29 days")
      ->check(CLI::PositiveNumber);
  app.add_option("--call-rate", options.call_rate, "New calls per second")->check(CLI::PositiveNumber);
  app.add_option("--warmup-seconds", options.warmup_seconds, "Ingestion before the first measurement");
  app.add_option("--phase-seconds", options.phase_seconds, "Duration of each measurement")
      ->check(CLI::PositiveNumber);
  app.add_option("--phases", options.phases, "The measurements to make")
      ->check(CLI::IsMember(std::set(options.phases)));
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  setlinebuf(stdout);
  callcap::IndexBenchmark(options).run_phases();
}
