#include <gmock/gmock.h>

#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

// The engine of one node takes time, and its rings hold 0.8 s.
class SlowEngineTest : public SnifferClusterTest {
 protected:
  static constexpr Duration kRingCapacity = 800 * kMillisecond;

  // `get_poll_time` gives the duration of a poll. Each of the two jobs of a checkpoint takes
  // `checkpoint_time`.
  void slow_down_engine(const std::string& node, std::function<Duration()> get_poll_time,
                        Duration checkpoint_time) {
    FakeRings& node_rings = rings[node];
    node_rings.capacity = kRingCapacity;
    node_rings.max_fill = 0;
    static_cast<SimulatedLoop&>(cluster.get_node(node).get_context().loop)
        .set_cpu_time(WorkerPool::kCapture,
                      [=, this, &node_rings, poll_count = node_rings.engine_poll_count]() mutable {
                        if (std::exchange(poll_count, node_rings.engine_poll_count) != poll_count)
                          return get_poll_time();
                        ++checkpoint_job_count;
                        return checkpoint_time;
                      });
  }

  void start_with_slow_checkpoints(const std::string& node) {
    start_cluster();
    schedule_calls(70 * kSecond);
    cluster.run_for(kSecond);
    slow_down_engine(node, [] { return kMillisecond; }, kSecond);
  }

  // Removes the packets of the calls with a shed record from `rings`, and returns the number of those calls.
  size_t remove_shed_calls() {
    std::set<uint64_t> shed_calls;
    for (const FakeBackend::Item& item : backend.items) {
      const auto* record = std::get_if<pb::Record>(&item);
      if (record && record->has_shed()) shed_calls.insert(record->leg().call_id_hash());
    }
    std::erase_if(backend.items, [&](const FakeBackend::Item& item) {
      const auto* record = std::get_if<pb::Record>(&item);
      return record && shed_calls.contains(record->leg().call_id_hash());
    });
    for (auto& [node, node_rings] : rings)
      std::erase_if(node_rings.packets,
                    [&](const auto& entry) { return shed_calls.contains(entry.second.call_id_hash); });
    return shed_calls.size();
  }

  int checkpoint_job_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowEngineTest, ::testing::Range(1, 5));

TEST_P(SlowEngineTest, CheckpointsThatOutlastTheRingsLoseAndShedNothing) {
  const std::string node = GetParam() % 2 == 0 ? "proxy" : "relay";
  start_with_slow_checkpoints(node);
  finish_traffic();
  EXPECT_GE(checkpoint_job_count, 4);
  EXPECT_LT(rings[node].max_fill, 1);
  EXPECT_EQ(get_metric(node, "sniffer_shed_calls_total"), 0);
  EXPECT_FALSE(cluster.get_node(node).get_disk().get_file_sizes().contains("ring-spill"));
  expect_complete_capture();
}

TEST_P(SlowEngineTest, KillDuringOrAfterACheckpointLosesNoMovedPacket) {
  start_with_slow_checkpoints("relay");
  ASSERT_TRUE(cluster.run_until([&] { return checkpoint_job_count > 0; }, kMinute));
  cluster.run_for(GetParam() * 505 * kMillisecond);
  ASSERT_LT(cluster.get_time() - rings["relay"].released_until, kRingCapacity);
  get_relay().kill_process();
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
}

// The parameters are the overloaded node and the multiple of its capacity.
TEST_P(SlowEngineTest, SaturatedEngineShedsWholeCallsAndCompletesTheOthers) {
  const std::string node = GetParam() % 2 == 0 ? "proxy" : "relay";
  const int load_factor = GetParam() <= 2 ? 2 : 10;
  // A poll reads up to 150 ms, so the engine keeps up with 8 concurrent calls, which is one per second.
  constexpr Duration kTimePerCall = 150 * kMillisecond / 8;
  constexpr int kTrafficSeconds = 60;
  start_cluster();
  const int call_count = kTrafficSeconds * load_factor;
  for (int index = 1; index <= call_count; ++index)
    schedule_call(index, Scheduler::kStartTime + 2 * kSecond + index * kSecond / load_factor);
  cluster.run_for(kSecond);
  slow_down_engine(
      node,
      [&] {
        const double active_call_count = get_metric(node, "sniffer_active_calls");
        return std::min<Duration>(active_call_count * kTimePerCall, kRingCapacity * 3 / 10);
      },
      0);
  finish_traffic();
  EXPECT_LT(rings[node].max_fill, 1);
  EXPECT_THAT(remove_shed_calls(),
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(call_count - kTrafficSeconds / 2)));
  expect_complete_capture();
}

}  // namespace
}  // namespace callcap::testing
