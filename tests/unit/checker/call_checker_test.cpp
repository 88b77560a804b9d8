#include "checker/call_checker.h"

#include <absl/time/time.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "traffic/observation_stream.h"

namespace callcap::traffic {
namespace {

using enum Violation;
using nlohmann::json;

struct Packet {
  Tap tap;
  Microseconds time = 0;
  std::string frame;
};

std::string encode_words(std::initializer_list<uint64_t> words) {
  std::string bytes;
  for (uint64_t word : words) bytes.append(reinterpret_cast<const char*>(&word), 4);
  return bytes;
}

std::string add_padding(const std::string& bytes) { return bytes + std::string(-bytes.size() % 4, 0); }

std::string encode_block(uint32_t type, const std::string& body) {
  return encode_words({type, body.size() + 12}) + body + encode_words({body.size() + 12});
}

// Starts with the right dump and manifest of call 0, which each test then damages.
class CallCheckerTest : public testing::Test {
 protected:
  CallCheckerTest() {
    for (ObservationStream stream(model_); stream.get_next_time() != kNever;) {
      const GeneratedObservation observation = stream.take_observation();
      (observation.call_index == 0 ? packets_ : foreign_packets_)
          .push_back({observation.tap, observation.time, std::string(observation.frame)});
    }
    manifest_ = {{"state", "sealed"},
                 {"id", "call0"},
                 {"call_ids", plan_.call_ids},
                 {"start", format_time(0)},
                 {"sealed_at", format_time(plan_.end + 45 * kSecond)},
                 {"gaps", json::array()},
                 {"findings", json::array()}};
  }

  Microseconds to_unix_time(Microseconds time) const { return model_.get_scenario().start_unix_time + time; }

  std::string format_time(Microseconds time) const {
    return absl::FormatTime(absl::FromUnixMicros(to_unix_time(time)), absl::UTCTimeZone());
  }

  std::string encode_dump() const {
    std::string file = encode_block(0x0a0d0d0a, encode_words({0x1a2b3c4d, 1, UINT32_MAX, UINT32_MAX}));
    for (size_t index = 0; index < model_.get_topology().get_points().size(); ++index) {
      const std::string name = model_.get_topology().get_point_name(index);
      file += encode_block(1, encode_words({1, 0, 2 | name.size() << 16}) + add_padding(name));
    }
    for (const Packet& packet : packets_) {
      const uint64_t time = to_unix_time(packet.time);
      file += encode_block(6, encode_words({static_cast<uint64_t>(packet.tap.point_index), time >> 32, time,
                                            packet.frame.size(), packet.frame.size()}) +
                                  add_padding(packet.frame) +
                                  encode_words({2 | 4 << 16, static_cast<uint64_t>(packet.tap.direction)}));
    }
    return file;
  }

  CheckReport check_dump() {
    manifest_.emplace("packet_count", packets_.size());
    return check_call(model_, 0, manifest_.dump(), encode_dump(), options_);
  }

  void expect_only_violation(Violation violation, uint64_t count = 1) {
    const CheckReport report = check_dump();
    EXPECT_FALSE(report.has_passed());
    EXPECT_EQ(report.violations.size(), 1) << report.format_json();
    EXPECT_EQ(report.get_violation_count(violation), count) << report.format_json();
  }

  size_t remove_packets(std::string_view node, Microseconds start, Microseconds end) {
    return std::erase_if(packets_, [&](const Packet& packet) {
      return model_.get_topology().get_point_node(packet.tap.point_index).name == node &&
             start <= packet.time && packet.time <= end;
    });
  }

  void add_gap(std::string_view node, Microseconds start, Microseconds end,
               std::string_view reason = "node_down", std::string_view message = "") {
    manifest_["gaps"].push_back({{"node", node},
                                 {"start", format_time(start)},
                                 {"end", format_time(end)},
                                 {"reason", reason},
                                 {"message", message}});
  }

  void add_outage(const std::string& node, Microseconds start, Microseconds end) {
    options_.outages.push_back({node, to_unix_time(start), to_unix_time(end)});
  }

  const TrafficModel model_{
      {.proxy_count = 1,
       .relay_count = 1,
       .gateway_count = 1,
       .concurrent_calls = 0,
       .scripted_calls = {{.features = {Feature::kB2buaXCid, Feature::kFaultSilentGateway}},
                          {.start = kSecond}}}};
  const CallPlan plan_ = model_.plan_call(0);
  std::vector<Packet> packets_;
  std::vector<Packet> foreign_packets_;
  json manifest_;
  CheckOptions options_;
};

TEST_F(CallCheckerTest, PassesExactDump) {
  const CheckReport report = check_dump();
  EXPECT_TRUE(report.has_passed()) << report.format_json();
  EXPECT_EQ(report.exact_call_count, 1);
  EXPECT_EQ(report.observation_count, packets_.size());
  EXPECT_THAT(report.seal_delays, testing::ElementsAre(45 * kSecond));
}

class EarlyRevisionCheckerTest : public CallCheckerTest {
 protected:
  EarlyRevisionCheckerTest() {
    options_.accepts_early_seal = true;
    manifest_["final_sealed_at"] = nullptr;
    manifest_["complete_until"] = format_time(last_time_ + 2 * kSecond);
    manifest_["sealed_at"] = format_time(last_time_ + 3 * kSecond);
  }

  const Microseconds last_time_ = packets_.back().time;
};

TEST_F(EarlyRevisionCheckerTest, PassesItOnlyWhereItIsAccepted) {
  EXPECT_EQ(check_dump().exact_call_count, 1);
  options_.accepts_early_seal = false;
  expect_only_violation(kInvalidAnswer);
}

TEST_F(EarlyRevisionCheckerTest, FindsTheLossOfTheLastPacket) {
  packets_.pop_back();
  expect_only_violation(kSilentLoss);
}

TEST_F(EarlyRevisionCheckerTest, FindsCompleteUntilBeforeTheEndOfTheSilence) {
  manifest_["complete_until"] = format_time(last_time_ + kSecond);
  expect_only_violation(kInvalidAnswer);
}

TEST_F(EarlyRevisionCheckerTest, FindsCompleteUntilAfterTheSeal) {
  manifest_["complete_until"] = format_time(last_time_ + 4 * kSecond);
  expect_only_violation(kInvalidAnswer);
}

TEST_F(CallCheckerTest, FindsForeignPacket) {
  packets_.push_back(foreign_packets_[100]);
  expect_only_violation(kForeignPacket);
}

TEST_F(CallCheckerTest, FindsAlteredByte) {
  packets_[100].frame.back() ^= 1;
  const CheckReport report = check_dump();
  EXPECT_EQ(report.get_violation_count(kForeignPacket), 1);
  EXPECT_EQ(report.get_violation_count(kSilentLoss), 1);
}

TEST_F(CallCheckerTest, FindsDuplicate) {
  packets_.push_back(packets_[100]);
  expect_only_violation(kDuplicate);
}

TEST_F(CallCheckerTest, FindsPacketReceivedBeforeItWasSent) {
  const auto received = std::find_if(packets_.begin() + 100, packets_.end(),
                                     [](const Packet& packet) { return packet.tap.is_second_on_hop; });
  std::iter_swap(received, received - 1);
  expect_only_violation(kCausalOrder);
}

TEST_F(CallCheckerTest, FindsResponseBeforeRequest) {
  std::swap(packets_[0], packets_[1]);
  expect_only_violation(kCausalOrder);
}

TEST_F(CallCheckerTest, FindsWrongDirection) {
  packets_[0].tap.direction = PacketDirection::kEgress;
  expect_only_violation(kWrongDirection);
}

TEST_F(CallCheckerTest, FindsWrongTimestampUnlessGeneratorWasLate) {
  packets_.back().time += kSecond;
  expect_only_violation(kWrongTimestamp);
  options_.max_lateness = kSecond;
  EXPECT_TRUE(check_dump().has_passed());
}

// The generator stalls for 3 s at 5 s, and then sends the overdue packets at once.
class StalledGeneratorTest : public CallCheckerTest {
 protected:
  static constexpr Microseconds kStallStart = 5 * kSecond;
  static constexpr Microseconds kStallEnd = 8 * kSecond;

  void play_until(Microseconds end) {
    SendRecorder recorder;
    for (Packet& packet : packets_) {
      const Microseconds lateness =
          packet.time >= kStallStart && packet.time < kStallEnd ? kStallEnd - packet.time : 0;
      if (packet.time < end) recorder.record_send(packet.time, {lateness, lateness});
      packet.time += lateness;
    }
    if (end == kNever) recorder.record_send(kNever, {});
    std::ostringstream text;
    write_send_log_header(to_unix_time(0), 1, text);
    recorder.write_ranges(0, text);
    options_.max_lateness = options_.send_logs.emplace_back(text.str(), to_unix_time(0)).get_max_lateness();
  }

  void expect_violation_only_with_send_log(Violation violation, uint64_t count = 1) {
    expect_only_violation(violation, count);
    options_.send_logs.clear();
    EXPECT_EQ(check_dump().get_violation_count(violation), 0);
  }
};

TEST_F(StalledGeneratorTest, PassesExactDump) {
  play_until(kNever);
  EXPECT_TRUE(check_dump().has_passed()) << check_dump().format_json();
}

TEST_F(StalledGeneratorTest, FindsWrongTimestampOfPunctualPacket) {
  play_until(kNever);
  packets_.back().time += kSecond;
  expect_violation_only_with_send_log(kWrongTimestamp);
}

TEST_F(StalledGeneratorTest, FindsSilentLossShortlyBeforeAGap) {
  play_until(kNever);
  remove_packets("relay1", 4 * kSecond, 4500 * kMillisecond);
  add_gap("relay1", 4 * kSecond, 4500 * kMillisecond);
  expect_violation_only_with_send_log(kSilentLoss,
                                      remove_packets("relay1", 3 * kSecond, 3500 * kMillisecond));
}

TEST_F(StalledGeneratorTest, GapAtThePlannedTimeCoversNoLatePacket) {
  play_until(kNever);
  const size_t removed_count = remove_packets("relay1", kStallEnd, kStallEnd);
  add_gap("relay1", kStallStart, kStallEnd - 200 * kMillisecond);
  EXPECT_EQ(check_dump().get_violation_count(kSilentLoss), removed_count);
  options_.send_logs.clear();
  EXPECT_LT(check_dump().get_violation_count(kSilentLoss), removed_count / 4);
}

TEST_F(StalledGeneratorTest, FindsLateSealOfPunctualEnd) {
  play_until(kNever);
  manifest_["sealed_at"] = format_time(plan_.end + 61 * kSecond);
  expect_violation_only_with_send_log(kLateSeal);
}

TEST_F(StalledGeneratorTest, IncompleteSendLogIsInvalid) {
  play_until(kStallEnd);
  const json report = json::parse(check_dump().format_json());
  EXPECT_EQ(report["verdict"], "invalid");
  EXPECT_EQ(report["passed"], false);
}

TEST(SendLogTest, BoundsEachThreadAndEqualPlannedTimes) {
  const SendLog log("7 2\n0 0 10 0 1\n1 0 90 5 6\n0 10 20 40 41\n0 30 90 2 3\n0 95 99 50", 7);
  const auto get_bounds = [&](CallIndex index, Microseconds time) {
    return std::vector{log.get_lateness(index, time).min, log.get_lateness(index, time).max};
  };
  EXPECT_THAT(get_bounds(2, 9), testing::ElementsAre(0, 1));
  EXPECT_THAT(get_bounds(2, 10), testing::ElementsAre(0, 41));
  EXPECT_THAT(get_bounds(2, 20), testing::ElementsAre(40, 41));
  EXPECT_THAT(get_bounds(3, 20), testing::ElementsAre(5, 6));
  EXPECT_FALSE(log.contains_time(2, 95));
  EXPECT_THROW(SendLog("7 2\n", 8), std::invalid_argument);
}

TEST_F(CallCheckerTest, FindsSilentLoss) {
  expect_only_violation(kSilentLoss, remove_packets("relay1", 6 * kSecond, 7 * kSecond));
}

TEST_F(CallCheckerTest, GapCoversOnlyItsNodeAndTimeRange) {
  remove_packets("gw1", 6 * kSecond, 7 * kSecond);
  add_gap("gw1", 6 * kSecond, 7 * kSecond);
  expect_only_violation(kSilentLoss, remove_packets("relay1", 6 * kSecond, 7 * kSecond) +
                                         remove_packets("gw1", 7100 * kMillisecond, 8 * kSecond));
}

// The dump has only the caller's INVITE on proxy1, which names no other node. gw1 has no gap.
class PossibleGapCheckTest : public CallCheckerTest {
 protected:
  PossibleGapCheckTest() : all_packets_(packets_) {
    gateway_packet_count_ = remove_packets("gw1", 0, plan_.end);
    packets_.resize(1);
    for (const char* node : {"proxy1", "relay1", "gw1"}) add_outage(node, 0, plan_.end);
    add_gap("gw1", 0, plan_.end);
    manifest_["end"] = format_time(plan_.end);
    manifest_["possible_gaps"] = std::exchange(manifest_["gaps"], json::array());
    for (const char* node : {"proxy1", "relay1"}) add_gap(node, 0, plan_.end);
  }

  // Restores the first packet of `node` that satisfies `predicate`.
  void restore_packet(std::string_view node, const std::function<bool(const std::string&)>& predicate) {
    const auto packet = std::ranges::find_if(all_packets_, [&](const Packet& candidate) {
      return model_.get_topology().get_point_node(candidate.tap.point_index).name == node &&
             predicate(candidate.frame);
    });
    ASSERT_NE(packet, all_packets_.end());
    packets_.push_back(*packet);
  }

  const std::vector<Packet> all_packets_;
  const Host gateway_ = model_.get_topology().get_nodes().back().core.host;
  size_t gateway_packet_count_ = 0;
};

TEST_F(PossibleGapCheckTest, ExcusesThePacketsOfAnUnnamedNodeInItsOutage) {
  EXPECT_TRUE(check_dump().violations.empty()) << check_dump().format_json();
  manifest_["possible_gaps"].clear();
  expect_only_violation(kSilentLoss, gateway_packet_count_);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingWithoutAnOutage) {
  options_.outages.pop_back();
  expect_only_violation(kSilentLoss, gateway_packet_count_);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOnANodeThatAWithheldPacketNames) {
  options_.outages.erase(options_.outages.begin(), options_.outages.end() - 1);
  EXPECT_EQ(check_dump().get_violation_count(kSilentLoss), gateway_packet_count_);
}

TEST_F(CallCheckerTest, PossibleGapExcusesAStandbyMachineOnlyIfItCapturedNothingAndALongMoveHasAGap) {
  const Microseconds move_time = plan_.end / 2;
  options_.standby_windows = {{"relay1", to_unix_time(move_time), kNever}};
  const size_t lost_count = remove_packets("relay1", move_time, kNever);
  add_outage("relay1-standby", move_time, plan_.end + 40 * kSecond);
  add_gap("relay1-standby", move_time, plan_.end + 40 * kSecond);
  manifest_["end"] = format_time(plan_.end);
  manifest_["possible_gaps"] = std::exchange(manifest_["gaps"], json::array());
  expect_only_violation(kSilentLoss, lost_count);
  add_gap("gw1", move_time, plan_.end, "address_moved");
  expect_only_violation(kSilentLoss, lost_count);
  add_gap("relay1", move_time, plan_.end, "address_moved");
  EXPECT_TRUE(check_dump().violations.empty()) << check_dump().format_json();
  options_.outages.back().start += kSecond;
  expect_only_violation(kSilentLoss, lost_count);
}

TEST_F(CallCheckerTest, TruncatedPossibleGapMayPrecedeTheOutageOfItsNode) {
  const Microseconds list_end = plan_.end + 40 * kSecond;
  manifest_["end"] = format_time(plan_.end);
  add_outage("other", list_end + kSecond, list_end + 9 * kSecond);
  for (const auto& [node, end, violation_count] :
       {std::tuple("other", list_end, 0), {"other", list_end - 1, 1}, {"gw1", list_end, 1}}) {
    add_gap(node, list_end - kSecond / 10, end);
    manifest_["possible_gaps"] = std::exchange(manifest_["gaps"], json::array());
    EXPECT_EQ(check_dump().get_violation_count(kNeedlessGap), violation_count) << node << " " << end;
  }
}

TEST_F(CallCheckerTest, PossibleRowLossNeedsOutagesOfTwoIndexNodesAtOnce) {
  manifest_["end"] = format_time(plan_.end);
  add_gap("gw1", 0, plan_.end, "index_rows_lost");
  manifest_["possible_gaps"] = std::exchange(manifest_["gaps"], json::array());
  add_outage("index1", 600 * kSecond, 610 * kSecond);
  add_outage("index2", 620 * kSecond, 630 * kSecond);
  add_outage("store1", 600 * kSecond, 630 * kSecond);
  expect_only_violation(kNeedlessGap, 1);
  add_outage("index3", 605 * kSecond, 615 * kSecond);
  EXPECT_TRUE(check_dump().violations.empty()) << check_dump().format_json();
}

TEST_F(PossibleGapCheckTest, EntryWithoutAFaultIsNeedless) {
  json& gap = manifest_["possible_gaps"].emplace_back(json(manifest_["possible_gaps"][0]));
  gap["start"] = format_time(-20 * kSecond);
  gap["end"] = format_time(-10 * kSecond);
  expect_only_violation(kNeedlessGap);
}

TEST_F(PossibleGapCheckTest, RepeatedEntryIsNeedless) {
  manifest_["possible_gaps"].push_back(json(manifest_["possible_gaps"][0]));
  expect_only_violation(kNeedlessGap);
}

TEST_F(PossibleGapCheckTest, EntryBeyondTheWindowOfTheCallIsNeedless) {
  json& gap = manifest_["possible_gaps"][0];
  gap["start"] = format_time(-300 * kSecond);
  gap["end"] = format_time(plan_.end + 40 * kSecond);
  EXPECT_TRUE(check_dump().violations.empty());
  gap["end"] = format_time(plan_.end + 41 * kSecond);
  expect_only_violation(kNeedlessGap);
  gap["start"] = format_time(-301 * kSecond);
  gap["end"] = format_time(plan_.end);
  expect_only_violation(kNeedlessGap);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOnAnotherNode) {
  manifest_["possible_gaps"][0]["node"] = "relay1";
  expect_only_violation(kSilentLoss, gateway_packet_count_);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOutsideItsRange) {
  manifest_["possible_gaps"][0]["end"] = format_time(6 * kSecond);
  EXPECT_GT(check_dump().get_violation_count(kSilentLoss), 0u);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOnANodeWithAPacketInTheDump) {
  restore_packet("gw1", [](const std::string& /*frame*/) { return true; });
  expect_only_violation(kSilentLoss, gateway_packet_count_ - 1);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOnANodeWhoseAddressIsInAMessage) {
  restore_packet("proxy1", [&](const std::string& frame) {
    return frame.find(format_host(gateway_, false)) != std::string::npos;
  });
  expect_only_violation(kSilentLoss, gateway_packet_count_);
}

TEST_F(PossibleGapCheckTest, ExcusesNothingOnANodeThatExchangedMediaWithAnother) {
  std::string address;
  append_integer(address, gateway_, 4);
  restore_packet("relay1",
                 [&](const std::string& frame) { return frame.find(address) != std::string::npos; });
  expect_only_violation(kSilentLoss, gateway_packet_count_);
}

TEST_F(CallCheckerTest, LimitsGapShareOutsideOutages) {
  const size_t removed_count = remove_packets("relay1", 6 * kSecond, 7 * kSecond);
  add_gap("relay1", 6 * kSecond, 7 * kSecond);
  const CheckReport report = check_dump();
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(report.gap_observation_count, removed_count);
  EXPECT_FALSE(report.has_passed());
  add_outage("relay1", 6 * kSecond, 7 * kSecond);
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, FindsNeedlessGap) {
  add_gap("relay1", 6 * kSecond, 7 * kSecond);
  add_outage("relay1", 9 * kSecond, 10 * kSecond);
  expect_only_violation(kNeedlessGap);
}

TEST_F(CallCheckerTest, DowntimeOfAnotherNodeNeedsItsOutageAndAnEnclosingGap) {
  add_outage("proxy1", kSecond, 2 * kSecond);
  add_outage("other", 6 * kSecond, 7 * kSecond);
  add_gap("other", 6 * kSecond, 7 * kSecond);
  manifest_["gaps"][0]["reason"] = "node_down";
  expect_only_violation(kNeedlessGap);
  add_gap("other", kSecond, 20 * kSecond, "signaling_outage", "proxy1 missed signaling");
  EXPECT_TRUE(check_dump().has_passed());
  add_gap("other", 6 * kSecond, 8 * kSecond);
  manifest_["gaps"][2]["reason"] = "node_down";
  expect_only_violation(kNeedlessGap);
}

TEST_F(CallCheckerTest, FindsMissingLeg) {
  manifest_["call_ids"].erase(1);
  expect_only_violation(kWrongLegs);
}

TEST_F(CallCheckerTest, OutageExplainsOnlyAmbiguousGapsThatStartNearIt) {
  add_outage("proxy1", 0, 100 * kMillisecond);
  const Microseconds start = 10'500 * kMillisecond;
  const size_t removed_count = remove_packets("relay1", start, 11 * kSecond);
  add_gap("relay1", start, 11 * kSecond);
  manifest_["gaps"][0]["reason"] = "ambiguous";
  EXPECT_FALSE(check_dump().has_passed());
  EXPECT_EQ(check_dump().withheld_observation_count, removed_count);
  add_outage("proxy1", 0, kSecond);
  EXPECT_TRUE(check_dump().has_passed());
  EXPECT_EQ(check_dump().withheld_observation_count, 0);
}

TEST_F(CallCheckerTest, LostStateExplainsAmbiguousGapsOnlyWhileItLasts) {
  add_outage("proxy1", 0, 100 * kMillisecond);
  const Microseconds start = 10'500 * kMillisecond;
  remove_packets("relay1", start, 11 * kSecond);
  add_gap("relay1", start, 11 * kSecond);
  add_gap("proxy1", 100 * kMillisecond, 10 * kSecond);
  manifest_["gaps"][0]["reason"] = "ambiguous";
  manifest_["gaps"][1]["reason"] = "state_lost";
  EXPECT_FALSE(check_dump().has_passed());
  add_gap("proxy1", 11 * kSecond, 12 * kSecond);
  manifest_["gaps"][2]["reason"] = "state_lost";
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, OutageExplainsOnlyContiguousPiecesOfABindingGap) {
  add_outage("relay1", 9 * kSecond, 10 * kSecond);
  const char* message = "other did not receive the call's media address from relay1";
  add_gap("other", 6 * kSecond, 7 * kSecond, "binding_not_delivered", message);
  add_gap("other", 8 * kSecond, 10 * kSecond, "binding_not_delivered", message);
  expect_only_violation(kNeedlessGap);
  add_gap("other", 7 * kSecond, 8 * kSecond);
  manifest_["gaps"][2]["reason"] = "ambiguous";
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, LegThatOutageHidesNeedsGapOnItsOwnNode) {
  manifest_["call_ids"].erase(1);
  remove_packets("proxy1", 0, 5 * kSecond);
  add_gap("proxy1", 0, 5 * kSecond);
  const size_t hidden_count = remove_packets("gw1", 0, kNever);
  add_outage("proxy1", 0, 5 * kSecond);
  expect_only_violation(kSilentLoss, hidden_count);
  add_gap("gw1", 0, plan_.end + 40 * kSecond, "signaling_outage", "proxy1 missed signaling");
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, OutageExplainsNoCaptureLossOfAnotherNode) {
  add_outage("proxy1", 6 * kSecond, 7 * kSecond);
  add_gap("relay1", 6 * kSecond, 7 * kSecond);
  expect_only_violation(kNeedlessGap);
  const size_t removed_count = remove_packets("relay1", 6 * kSecond, 7 * kSecond);
  manifest_.erase("packet_count");
  EXPECT_FALSE(check_dump().has_passed());
  EXPECT_EQ(check_dump().withheld_observation_count, removed_count);
}

TEST_F(CallCheckerTest, OutageExplainsNoCaptureLossLongAfterIt) {
  add_outage("relay1", 5 * kSecond, 6 * kSecond);
  add_gap("relay1", 5 * kSecond, 11 * kSecond);
  const size_t removed_count = remove_packets("relay1", 9 * kSecond, 11 * kSecond);
  EXPECT_FALSE(check_dump().has_passed());
  EXPECT_EQ(check_dump().withheld_observation_count, removed_count);
  add_outage("relay1", 6 * kSecond, 11 * kSecond);
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, SignalingOutageNeedsAnOutageOfTheNodeThatItNames) {
  add_outage("gw1", 6 * kSecond, 7 * kSecond);
  add_gap("relay1", 6 * kSecond, 7 * kSecond, "signaling_outage", "proxy1 missed signaling");
  expect_only_violation(kNeedlessGap);
  add_outage("proxy1", 6 * kSecond, 7 * kSecond);
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, LostByeExplainsNoMissingLeg) {
  manifest_["call_ids"].erase(1);
  ASSERT_GT(remove_packets("proxy1", plan_.end - kSecond, kNever), 0);
  add_gap("proxy1", plan_.end - kSecond, plan_.end + kSecond);
  add_outage("proxy1", plan_.end - kSecond, plan_.end + kSecond);
  expect_only_violation(kWrongLegs);
}

TEST_F(CallCheckerTest, AmbiguousGapNeedsAPacketOfSomeCallOnItsAddresses) {
  const auto describe_media = [](const std::vector<Packet>& packets) {
    const auto packet =
        std::ranges::find_if(packets, [](const Packet& other) { return other.time > 6 * kSecond; });
    return describe_frame(packet->frame);
  };
  options_.checks_ambiguous_gaps = true;
  add_gap("other", 6 * kSecond, 7 * kSecond, "ambiguous", describe_media(packets_));
  expect_only_violation(kNeedlessGap);
  manifest_["gaps"][0]["message"] = describe_media(foreign_packets_);
  EXPECT_TRUE(check_dump().has_passed());
}

TEST_F(CallCheckerTest, MissingCallNeedsReportedOutageOfEverySipNode) {
  add_gap("proxy1", 0, 5 * kSecond);
  manifest_ = {{"state", "not_found"}, {"outages", manifest_["gaps"]}};
  expect_only_violation(kMissingCall);
  add_outage("proxy1", 0, 5 * kSecond);
  EXPECT_TRUE(check_dump().has_passed());
  // Without a B2BUA, the gateway sees the first Call-ID too.
  Scenario scenario = model_.get_scenario();
  scenario.scripted_calls[0].features = {};
  const TrafficModel proxied(scenario);
  EXPECT_EQ(check_call(proxied, 0, manifest_.dump(), "", options_).get_violation_count(kMissingCall), 1u);
  add_outage("gw1", 0, 5 * kSecond);
  EXPECT_TRUE(check_call(proxied, 0, manifest_.dump(), "", options_).has_passed());
  manifest_["outages"].clear();
  expect_only_violation(kMissingCall);
  manifest_["outage_count"] = 101;
  expect_only_violation(kMissingCall);
}

TEST_F(CallCheckerTest, FindsLateSeal) {
  manifest_["sealed_at"] = format_time(plan_.end + 61 * kSecond);
  expect_only_violation(kLateSeal);
}

TEST_F(CallCheckerTest, FindsUnconfirmedEndOfACallWithAByeAndNoOutage) {
  manifest_["is_end_confirmed"] = false;
  expect_only_violation(kInvalidAnswer);
}

TEST_F(CallCheckerTest, EarlySealNeedsAnOutageAGapAndAnUnconfirmedUnknownEnd) {
  const std::string node = model_.get_topology().get_nodes()[*model_.list_call_nodes(0).begin()].name;
  const NodeWindow outage{node, to_unix_time(0), to_unix_time(plan_.end)};
  const ReportedCall early{.sealed_at = to_unix_time(plan_.end - 1),
                           .end_reason = "capture_lost",
                           .is_end_confirmed = false,
                           .gaps = {{outage}}};
  EXPECT_TRUE(is_excused_early_seal(model_, 0, early, {.outages = {outage}}));
  EXPECT_FALSE(is_excused_early_seal(model_, 0, early, {.outages = {{"other", outage.start, outage.end}}}));
  std::vector<ReportedCall> falsified(4, early);
  falsified[0].sealed_at = to_unix_time(plan_.end);
  falsified[1].end_reason = "media_timeout";
  falsified[2].is_end_confirmed = true;
  falsified[3].gaps.clear();
  for (const ReportedCall& answer : falsified)
    EXPECT_FALSE(is_excused_early_seal(model_, 0, answer, {.outages = {outage}}));
}

TEST_F(CallCheckerTest, ClassifiesOtherStates) {
  const std::map<std::string, Violation> expected = {{"not_captured", kShedCall},
                                                     {"not_found", kMissingCall},
                                                     {"not_yet_sealed", kLateSeal},
                                                     {"unavailable", kFetchFailure}};
  for (const auto& [state, violation] : expected) {
    manifest_ = {{"state", state}};
    expect_only_violation(violation);
  }
}

TEST_F(CallCheckerTest, FindsWrongPacketCount) {
  manifest_["packet_count"] = 1;
  expect_only_violation(kInvalidAnswer);
}

TEST_F(CallCheckerTest, FindsTruncatedDump) {
  manifest_["packet_count"] = packets_.size();
  std::string dump = encode_dump();
  dump.pop_back();
  EXPECT_EQ(check_call(model_, 0, manifest_.dump(), dump).get_violation_count(kInvalidAnswer), 1);
}

TEST_F(CallCheckerTest, ScoresFindings) {
  EXPECT_EQ(check_dump().findings["one_way_audio"].false_negative_count, 1);
  manifest_["findings"].push_back({{"kind", "one_way_audio"}, {"direction", "caller_to_callee"}});
  EXPECT_EQ(check_dump().findings["one_way_audio"].false_positive_count, 1);
  manifest_["findings"][0]["direction"] = "callee_to_caller";
  const FindingScore score = check_dump().findings["one_way_audio"];
  EXPECT_EQ(score.true_positive_count, 1);
  EXPECT_EQ(score.false_positive_count + score.false_negative_count, 0);
}

TEST(CheckReportTest, EmptyReportDoesNotPass) { EXPECT_FALSE(CheckReport().has_passed()); }

}  // namespace
}  // namespace callcap::traffic
