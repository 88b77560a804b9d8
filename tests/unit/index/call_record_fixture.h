#pragma once

#include "index/call_table_keys.h"
#include "unit/index/index_fixture.h"

namespace callcap {

// Calls from kCaller through the node "edge" to one or two carriers.
class CallRecordFixture : public IndexFixture {
 protected:
  static constexpr char kCaller[] = "198.18.1.100";
  static constexpr char kEdge[] = "198.18.1.1";
  static constexpr char kFirstCarrier[] = "198.18.1.201";
  static constexpr char kSecondCarrier[] = "198.18.1.202";

  void start_with_edge(int index_node_count = 3, SimulationOptions options = {}) {
    start_cluster(index_node_count, options);
    pb::NodeInfo info;
    info.set_name("edge");
    info.add_addresses()->set_address(kEdge);
    cluster->add_node(info, [](NodeContext& context) {
      context.loop.spawn_task(serve_write_marks(context));
      return std::make_shared<int>();
    });
    cluster->run_for(10 * kSecond);
  }

  static pb::Attempt& add_attempt(pb::Record& state, const std::string& source,
                                  const std::string& destination, TimeRange range, uint32_t status) {
    pb::Attempt& attempt = *state.mutable_leg_state()->add_attempts();
    attempt.set_source(encode_endpoint(*parse_endpoint(source + ":5060")));
    attempt.set_destination(encode_endpoint(*parse_endpoint(destination + ":5060")));
    attempt.set_start(range.start);
    attempt.set_end(range.end);
    attempt.set_final_status(status);
    return attempt;
  }

  // The caller is challenged, the first carrier answers 503, and the second rings after 100 ms. The call is
  // answered after 1 s, and ends after 2 s.
  static pb::Record make_failover_state(const TestLeg& leg) {
    const auto get_time = [&](int milliseconds) { return leg.start + milliseconds * kMillisecond; };
    pb::Record state = leg.make_state("proxy", get_time(1000), get_time(2000));
    add_attempt(state, kCaller, kEdge, {get_time(0), get_time(10)}, 407);
    add_attempt(state, kCaller, kEdge, {get_time(20), get_time(1000)}, 200)
        .set_alerting_delay(380 * kMillisecond);
    add_attempt(state, kEdge, kFirstCarrier, {get_time(30), get_time(290)}, 503);
    add_attempt(state, kEdge, kSecondCarrier, {get_time(300), get_time(1000)}, 200)
        .set_alerting_delay(100 * kMillisecond);
    return state;
  }

  // Returns the Call-IDs.
  std::vector<std::string> publish_failovers(const std::string& prefix, int count,
                                             Duration spacing = 10 * kMillisecond) {
    std::vector<std::string> call_ids;
    for (int index = 0; index < count; ++index) {
      get_publisher("proxy").publish_record(
          make_failover_state(make_leg(call_ids.emplace_back(prefix + std::to_string(index)))));
      cluster->run_for(spacing);
    }
    return call_ids;
  }

  // Reads pages until none remains, and advances the cursor of `query`.
  std::vector<ExportedCall> export_calls(ExportQuery& query) {
    std::vector<ExportedCall> calls;
    if (query.page_size == 0) query.page_size = 100;
    for (bool has_more = true; has_more;) {
      ExportPage page = run_task(get_client().export_calls(query)).value();
      std::ranges::move(page.calls, std::back_inserter(calls));
      query.cursor = page.cursor;
      has_more = page.has_more;
    }
    return calls;
  }

  std::vector<std::string> export_call_ids(ExportQuery& query) {
    std::vector<std::string> call_ids;
    for (const ExportedCall& call : export_calls(query)) call_ids.push_back(call.record.call_ids(0));
    return call_ids;
  }
  std::vector<std::string> export_call_ids(ExportQuery&& query = {}) { return export_call_ids(query); }

  Statistics read_statistics(StatisticsQuery query = {}) {
    if (query.range.end == 0) query.range = {0, round_down(cluster->get_time(), kDay) + kDay};
    if (query.interval == 0) query.interval = 36'500 * kDay;
    return run_task(get_client().read_statistics(query)).value();
  }

  int64_t count_caller_attempts(StatisticsQuery query = {}) {
    query.names = {kCaller};
    int64_t count = 0;
    for (const auto& [key, figures] : read_statistics(query).rollups)
      count += get_sum(figures, Sum::kAttemptCount);
    return count;
  }
};

}  // namespace callcap
