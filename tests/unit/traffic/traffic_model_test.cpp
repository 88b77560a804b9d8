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

TEST(TrafficModelTest, OnlyTheCarrierMixHasDigitalSilence) {
  for (const std::string mix : {"first", "carrier"}) {
    const TrafficModel model(
        parse_scenario(R"({"concurrent_calls": 100, "duration_seconds": 10, "base_mix": ")" + mix + "\"}"));
    const std::string silence(kSamplesPerPacket, '\xff');
    bool has_silence = false;
    for (ObservationStream stream(model); stream.get_next_time() != kNever;)
      has_silence |= stream.take_observation().frame.ends_with(silence);
    EXPECT_EQ(has_silence, mix == "carrier");
  }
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

TEST(TrafficModelTest, TestScenariosHaveEachFeature) {
  Scenario other = parse_scenario(read_file("tools/scenarios/b2buas_and_failures.json"));
  for (const Feature feature : {Feature::kAsteriskUnlinked, Feature::kNoRecordRoute, Feature::kOutsideParent,
                                Feature::kTransfer, Feature::kTransferViaOtherProxy})
    other.mix[static_cast<size_t>(feature)] = 0.5;
  FeatureSet features;
  for (const Scenario& scenario : {make_scenario_with_all_features(200), other}) {
    for (const CallOutline& call : schedule_calls(scenario)) features.insert(call.features);
  }
  EXPECT_EQ(features.get_names().size(), kFeatureCount);
}

TEST(TrafficModelTest, EverySeedFitsTenThousandCallsOnOneRelay) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const std::vector<CallOutline> calls = schedule_calls({.seed = seed,
                                                           .relay_count = 1,
                                                           .gateway_count = 1,
                                                           .concurrent_calls = 10'000,
                                                           .duration = 60 * kSecond});
    std::map<uint16_t, Microseconds> release_times;
    for (const CallOutline& call : calls)
      ASSERT_LE(std::exchange(release_times[call.relay_core_port], call.release_time), call.start);
    EXPECT_GT(release_times.size(), 10'000);
  }
}

TEST(TrafficModelTest, DialerMixHasShortAttemptsThatMostlyFail) {
  const std::vector<CallOutline> calls = schedule_calls(
      parse_scenario(R"({"base_mix": "dialer", "concurrent_calls": 500, "duration_seconds": 1000})"));
  double failed_count = 0;
  double total_seconds = 0;
  for (const CallOutline& call : calls) {
    failed_count += call.features.contains_any(kUnansweredFeatures);
    total_seconds += to_seconds(call.hangup_time - call.start);
  }
  EXPECT_NEAR(failed_count / calls.size(), 0.7, 0.02);
  EXPECT_NEAR(total_seconds / calls.size(), 10, 1);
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
    scenario.mix[static_cast<size_t>(Feature::kContinuingSender)] = 0;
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

TEST(TrafficModelTest, FailedAndBridgedCallsEndBeforeTheirPortsAreReleased) {
  Scenario scenario = parse_scenario(read_file("tools/scenarios/b2buas_and_failures.json"));
  scenario.concurrent_calls = 200;
  const TrafficModel model(scenario);
  for (CallIndex index = 0; index < model.get_calls().size(); ++index) {
    const Microseconds release_time = model.get_calls()[index].release_time;
    const CallPlan plan = model.plan_call(index);
    ASSERT_LE(plan.end, release_time) << "call " << index;
    for (const MediaFlow& flow : plan.flows)
      ASSERT_LE(flow.get_arrival_time(flow.end_index - 1, flow.path.size() - 1), release_time)
          << "call " << index;
  }
}

TEST(TrafficModelTest, RelayForwardsStaleMediaOnThePortsOfTheNextCall) {
  const TrafficModel model(make_scenario_with_all_features(300));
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

CallPlan plan_scripted_call(FeatureSet features) {
  return TrafficModel({.concurrent_calls = 0, .scripted_calls = {{.features = features}}}).plan_call(0);
}

MediaFlow find_first_caller_flow(const CallPlan& plan) {
  return *std::ranges::find_if(plan.flows, [](const MediaFlow& flow) {
    return flow.source.kind == MediaKind::kAudio && flow.path[0].hop.source.point_index == kNotCaptured;
  });
}

int count_packets_with_text(const CallPlan& plan, const std::string& text) {
  return std::ranges::count_if(plan.packets, [&](const PlannedPacket& packet) {
    return packet.frame.find(text) != std::string::npos;
  });
}

TEST(TrafficModelTest, RejectedCallHasTheStatusOfItsFeature) {
  for (const std::string status : {"404", "408", "480", "503"}) {
    const CallPlan plan = plan_scripted_call({parse_feature("rejected_" + status)});
    // Only the proxy sends a 408.
    EXPECT_EQ(count_packets_with_text(plan, "SIP/2.0 " + status), status == "408" ? 1 : 3) << status;
    EXPECT_EQ(count_packets_with_text(plan, "7:command6:delete"), 2) << status;
    EXPECT_EQ(count_packets_with_text(plan, "SIP/2.0 200"), 0) << status;
  }
}

TEST(TrafficModelTest, CancelledCallHasEarlyMediaWithoutAnswerSdp) {
  const CallPlan plan = plan_scripted_call({Feature::kUnannouncedEarlyMedia, Feature::kCancelled});
  ASSERT_FALSE(plan.flows.empty());
  EXPECT_EQ(plan.flows[0].path.size(), 2);
  EXPECT_GT(plan.flows[0].end_index, 25);
  EXPECT_EQ(count_packets_with_text(plan, "7:command6:answer"), 0);
}

TEST(TrafficModelTest, UndisclosedRelayPortIsOnlyInTheDeleteReply) {
  const CallPlan plan =
      plan_scripted_call({Feature::kFailover, Feature::kUndisclosedRelayPort, Feature::kDeleteStatistics});
  const std::string port = std::to_string(find_first_caller_flow(plan).path.at(1).hop.source.port);
  EXPECT_EQ(count_packets_with_text(plan, "m=audio " + port), 0);
  EXPECT_EQ(count_packets_with_text(plan, "10:local porti" + port), 2);
}

TEST(TrafficModelTest, SenderContinuesItsSequenceNumbersIntoItsNextCall) {
  const TrafficModel model(make_scenario_with_all_features(200));
  int call_count = 0;
  for (CallIndex index = 0; index < model.get_calls().size(); ++index) {
    const CallIndex previous = model.get_calls()[index].previous_call_of_sender;
    if (previous == kNoCall) continue;
    ++call_count;
    const MediaFlow first = find_first_caller_flow(model.plan_call(index));
    std::vector<MediaFlow> flows = model.plan_call(previous).flows;
    std::erase_if(flows, [&](const MediaFlow& flow) {
      return flow.source.kind != MediaKind::kAudio || flow.source.ssrc != first.source.ssrc;
    });
    ASSERT_FALSE(flows.empty()) << "call " << index;
    const MediaFlow& last = flows.back();
    EXPECT_EQ(last.path[0].hop.source, first.path[0].hop.source);
    EXPECT_EQ(static_cast<uint16_t>(last.source.first_sequence + last.end_index - last.skipped_count),
              first.source.first_sequence);
    EXPECT_LT(last.source.get_send_time(last.end_index - 1), first.source.get_send_time(0));
  }
  EXPECT_GT(call_count, 10);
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

TEST(TrafficModelTest, CarrierAudioDoesNotLoop) {
  constexpr size_t kClipCount = 10;
  const CarrierAudio& audio = SpeechSynthesizer::get_shared(Scenario().speech_directory).get_carrier_audio();
  const CarrierAudio::Playback playback{.offset = 12'345};
  std::set<std::string> clips;
  for (size_t clip = 0; clip < kClipCount; ++clip) {
    std::string g711(kClipSize, 0);
    audio.write_g711(playback, clip * kClipSize, /*is_a_law=*/false, g711);
    std::string g729;
    std::string amr;
    for (size_t sample = clip * kClipSize; sample < (clip + 1) * kClipSize; sample += kSamplesPerPacket) {
      g729 += audio.get_g729_payload(playback, sample / kSamplesPerPacket);
      amr += audio.get_amr_payload(playback, sample / kSamplesPerPacket);
    }
    clips.insert({g711, g729, amr});
  }
  EXPECT_EQ(clips.size(), 3 * kClipCount);
}

}  // namespace
}  // namespace callcap::traffic
