#pragma once

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"
#include "sniffer/sniffer_role.h"
#include "unit/sniffer/fake_backend.h"
#include "unit/sniffer/fake_rings.h"

namespace callcap::testing {

// What the backend holds of one node's packets. Times are relative to the start of the simulation.
struct CaptureAudit {
  std::vector<Duration> missing_times;
  std::vector<Duration> uncovered_times;  // Of the packets, stored or not, that lie in a gap.
  size_t gap_record_count = 0;
};

// A proxy that sees SIP and a relay that sees only media, with the real engine, and two store nodes as
// mirrors. The test parameter is the seed.
class SnifferClusterTest : public ::testing::TestWithParam<int> {
 protected:
  void start_cluster(SnifferOptions options = {});
  // Schedules one call of 8 s for every second of `duration`.
  void schedule_calls(Duration duration);
  void schedule_call(int index, Timestamp start, Duration duration = 8 * kSecond);

  Duration get_elapsed_time() const { return cluster.get_time() - Scheduler::kStartTime; }
  // Runs for `minimum` plus a random part of a slice, so that the seeds cover all phases of a slice.
  void run_to_random_phase(Duration minimum);
  // Runs until all scheduled packets should be published.
  void finish_traffic();

  SimulatedNode& get_relay() { return cluster.get_node("relay"); }
  // Returns the store node that received the latest writes of the relay's log.
  SimulatedNode& find_relay_mirror();
  // Frees the packets in the rings, as a reboot does.
  void reset_rings(const std::string& node) { rings[node].released_until = cluster.get_time(); }
  pb::NodeStatus get_status(const std::string& node);
  double get_metric(const std::string& node, std::string_view name);
  double get_store_metric_sum(std::string_view name);

  // Fails the test for a packet that is stored twice, was never sent, or is not stored before its coverage.
  CaptureAudit audit_capture(const std::string& node);
  // Expects every packet of both sniffers to be stored, without any gap.
  void expect_complete_capture();

  std::vector<std::string> store_names = {"store1", "store2"};
  std::map<std::string, std::string> store_sites;  // Every other node is in the default site.
  std::map<std::string, FakeRings> rings;
  std::map<std::string, Duration> mirror_write_delays;  // The transfer time of a write, by mirror.
  FakeBackend backend;
  SimulatedCluster cluster{{.seed = static_cast<uint64_t>(GetParam())}};
};

}  // namespace callcap::testing
