#include "traffic/traffic_model.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "traffic/files.h"
#include "traffic/observation_stream.h"

namespace callcap::traffic {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

using ObservationKey = std::tuple<Microseconds, int, PacketDirection, size_t>;

Scenario make_scenario_with_all_features(int concurrent_calls) {
  Scenario scenario = parse_scenario(read_file("tools/scenarios/all_features.json"));
  scenario.concurrent_calls = concurrent_calls;
  return scenario;
}

std::multiset<ObservationKey> collect_observations(const TrafficModel& model,
                                                   StreamSelection selection = {}) {
  std::multiset<ObservationKey> keys;
  Microseconds previous_time = 0;
  for (ObservationStream stream(model, std::move(selection)); stream.get_next_time() != kNever;) {
    const GeneratedObservation observation = stream.take_observation();
    EXPECT_LE(std::exchange(previous_time, observation.time), observation.time);
    keys.emplace(observation.time, observation.tap.point_index, observation.tap.direction,
                 std::hash<std::string_view>()(observation.frame));
  }
  return keys;
}

TEST(ScenarioTest, NamesTheInvalidKey) {
  const auto expect_rejection = [](const char* text, const char* message) {
    EXPECT_THAT([&] { parse_scenario(text); }, ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  expect_rejection(R"({"relay": 2})", "unknown scenario key \"relay\"");
  expect_rejection(R"({"relays": 0})", "relays is 0");
  expect_rejection(R"({"mix": {"nat": 2}})", "nat is 2");
  expect_rejection(R"({"scripted_calls": [{"features": ["fork"]}]})", "unknown feature \"fork\"");
}

TEST(TrafficModelTest, SeedDeterminesTraffic) {
  Scenario scenario = make_scenario_with_all_features(3);
  const auto observations = collect_observations(TrafficModel(scenario));
  EXPECT_TRUE(observations == collect_observations(TrafficModel(scenario)));
  ++scenario.seed;
  EXPECT_FALSE(observations == collect_observations(TrafficModel(scenario)));
}

TEST(TrafficModelTest, NodesAndShardsPartitionTheObservations) {
  const TrafficModel model(make_scenario_with_all_features(10));
  std::multiset<ObservationKey> merged;
  for (int node = 0; node < std::ssize(model.get_topology().get_nodes()); ++node) {
    for (int shard = 0; shard < 3; ++shard) merged.merge(collect_observations(model, {{node}, shard, 3}));
  }
  EXPECT_GT(merged.size(), 50'000);
  EXPECT_TRUE(merged == collect_observations(model));
}

TEST(TrafficModelTest, ScenarioWithAllFeaturesHasEachFeature) {
  const TrafficModel model(make_scenario_with_all_features(200));
  FeatureSet features;
  for (const CallOutline& call : model.get_calls()) features.insert(call.features);
  EXPECT_EQ(features.get_names().size(), kFeatureCount);
}

TEST(TrafficModelTest, ConcurrencyIsLevelAfterTheRamp) {
  const std::vector<CallOutline> calls =
      schedule_calls({.concurrent_calls = 2000, .duration = 200 * kSecond});
  for (Microseconds time = 4 * kSecond; time < 200 * kSecond; time += 15 * kSecond) {
    const auto is_active = [&](const CallOutline& call) {
      return call.start <= time && time < call.hangup_time;
    };
    EXPECT_NEAR(std::ranges::count_if(calls, is_active), 2000, 200) << "at " << time;
  }
}

TEST(TrafficModelTest, PortsAreReusedQuicklyButNeverShared) {
  for (Microseconds hop_delay : {Microseconds{200}, 20 * kMillisecond}) {
    Scenario scenario = make_scenario_with_all_features(200);
    scenario.hop_delay = hop_delay;
    scenario.mix[static_cast<size_t>(Feature::kStaleSender)] = 0;
    const TrafficModel model(scenario);
    int quick_reuse_count = 0;
    for (CallIndex index = 0; index < model.get_calls().size(); ++index) {
      const CallOutline& call = model.get_calls()[index];
      const CallPlan plan = model.plan_call(index);
      ASSERT_LE(plan.end, call.release_time) << "call " << index;
      for (const MediaFlow& flow : plan.flows) {
        ASSERT_LE(flow.get_arrival_time(flow.end_index - 1, flow.path.size() - 1), call.release_time)
            << "call " << index;
      }
      if (call.next_port_user == kNoCall) continue;
      const Microseconds idle_time = model.get_calls()[call.next_port_user].start - call.release_time;
      ASSERT_GE(idle_time, kMinPortIdleTime);
      quick_reuse_count += idle_time < kSecond;
    }
    EXPECT_GT(quick_reuse_count, 200);
  }
}

TEST(TrafficModelTest, RelayForwardsStaleMediaOnThePortsOfTheNextCall) {
  const TrafficModel model(make_scenario_with_all_features(100));
  int forwarded_flow_count = 0;
  for (CallIndex index = 0; index < model.get_calls().size(); ++index) {
    const CallOutline& call = model.get_calls()[index];
    for (const MediaFlow& flow : model.plan_call(index).flows) {
      if (flow.path.size() == 1 || flow.source.get_send_time(flow.first_index) < call.release_time) continue;
      ++forwarded_flow_count;
      EXPECT_EQ(flow.path[1].hop.source.port / 4,
                model.get_calls().at(call.next_port_user).relay_core_port / 4);
    }
  }
  EXPECT_GT(forwarded_flow_count, 10);
}

TEST(TrafficModelTest, NoAudioPayloadRepeats) {
  constexpr size_t kG711FrameSize = 214;
  const TrafficModel model({.relay_count = 1, .concurrent_calls = 30, .duration = 10 * kSecond});
  std::set<std::string> payloads;
  for (ObservationStream stream(model, {{model.get_topology().find_node_index("relay1")}});
       stream.get_next_time() != kNever;) {
    const GeneratedObservation observation = stream.take_observation();
    if (observation.tap.direction != PacketDirection::kIngress || observation.frame.size() != kG711FrameSize)
      continue;
    ASSERT_TRUE(payloads.emplace(observation.frame.substr(kG711FrameSize - kSamplesPerPacket)).second);
  }
  EXPECT_GT(payloads.size(), 10'000);
}

}  // namespace
}  // namespace callcap::traffic
