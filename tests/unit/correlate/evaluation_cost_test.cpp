// These tests count the work for undecided streams, in units of Evaluation::cost.

#include <gtest/gtest.h>

#include "correlate/attributor.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class EvaluationCostTest : public ::testing::Test {
 protected:
  EvaluationCostTest() {
    state.find_dialog_end = [](const LegId&, Timestamp time) { return time; };
  }

  static Endpoint make_port(int index) { return make_endpoint(kRelay, 10000 + 2 * index); }
  static Endpoint make_peer(int index) { return make_endpoint(kCarrier, 10000 + 2 * index); }

  // Adds received RTP that starts at present and lasts `duration`.
  StreamId add_stream(const Endpoint& local, const Endpoint& peer, Duration duration = kTickInterval) {
    Stream& stream = state.streams.add_stream(
        {.source = peer, .destination = local, .ssrc = ++last_number, .direction = Direction::kIngress},
        state.now);
    stream.is_received = true;
    stream.last_time = state.now + duration;
    stream.ranges.push_back({.start = state.now});
    state.streams.queue_stream(stream);
    return stream.id;
  }

  void add_binding(const Endpoint& local, const Endpoint& peer, const TimeRange& range) {
    const LegId leg = {++last_number, 1};
    attributor.add_binding({.id = last_number,
                            .call = {leg, leg, range.start, range.start},
                            .local = local,
                            .local_rtcp = local,
                            .peer = peer,
                            .peer_rtcp = peer,
                            .range = range,
                            .call_start = range.start});
  }

  // Returns the cost of the ticks until `seconds`.
  uint64_t run_until(double seconds) {
    const uint64_t start_cost = state.evaluation_cost;
    while (state.now < get_time(seconds)) {
      state.now += kTickInterval;
      attributor.evaluate_ranges();
    }
    return state.evaluation_cost - start_cost;
  }

  const std::vector<StreamRange>& get_ranges(StreamId id) { return state.streams.find_stream(id)->ranges; }
  bool has_owner(StreamId id) { return get_ranges(id).front().verdict.is_attributed(); }

  EngineState state{
      .options = {.node = "relay"}, .topology = std::make_shared<Topology>(), .now = get_time(0)};
  FilterManager filters{state};
  StreamReporter reporter{state};
  DiscardHistory discards;
  Attributor attributor{state, filters, reporter, discards};
  uint32_t last_number = 0;
};

TEST_F(EvaluationCostTest, UnchangedRangeIsNotEvaluatedEverySecond) {
  const StreamId stream = add_stream(make_port(0), make_peer(0));
  const uint64_t evaluation_cost = run_until(1);
  ASSERT_GT(evaluation_cost, 0);
  EXPECT_LE(run_until(50), 6 * evaluation_cost);
  add_binding(make_port(0), make_peer(0), {get_time(-0.1), get_time(1)});
  run_until(50.1);
  EXPECT_TRUE(has_owner(stream));
}

TEST_F(EvaluationCostTest, LaterCallsOnAPortDoNotEvaluateItsOldRangesAgain) {
  add_stream(make_port(0), make_peer(0));
  const uint64_t evaluation_cost = run_until(1);
  run_until(20);
  uint64_t cost = 0;
  for (int second = 20; second < 40; ++second) {
    add_binding(make_port(0), make_peer(second), {state.now, state.now + kSecond / 2});
    cost += run_until(second + 1);
  }
  EXPECT_LE(cost, 2 * evaluation_cost);
}

TEST_F(EvaluationCostTest, CallsOnASharedPortAddNoRangesToStreamsOfOtherParties) {
  std::vector<StreamId> streams;
  for (int index = 0; index < 100; ++index)
    streams.push_back(add_stream(make_port(0), make_peer(index), kMinute));
  for (int second = 20; second < 40; ++second) {
    run_until(second);
    add_binding(make_port(0), make_peer(100 + second), {state.now, kMaxTimestamp});
  }
  for (const StreamId stream : streams) EXPECT_EQ(get_ranges(stream).size(), 1);
}

TEST_F(EvaluationCostTest, BacklogOfBindingsIsAppliedWithinTheBudgetAndAfterNewStreams) {
  constexpr int kStreamCount = 20'000;
  // Both budgets of a tick, the last evaluation of each, and that of the new stream.
  constexpr uint64_t kMaxCostPerTick = 201'000;
  std::vector<StreamId> streams;
  for (int index = 0; index < kStreamCount; ++index)
    streams.push_back(add_stream(make_port(index), make_peer(index)));
  run_until(29.3);
  add_binding(make_port(kStreamCount), make_peer(kStreamCount), {state.now, kMaxTimestamp});
  const StreamId new_stream = add_stream(make_port(kStreamCount), make_peer(kStreamCount), kMinute);
  run_until(30);

  for (int index = 0; index < kStreamCount; ++index)
    add_binding(make_port(index), make_peer(index), {get_time(-0.1), get_time(1)});
  for (const double time : {30.1, 30.2, 30.3}) EXPECT_LE(run_until(time), kMaxCostPerTick);
  EXPECT_TRUE(has_owner(new_stream));
  EXPECT_FALSE(has_owner(streams.back()));
  run_until(35);
  EXPECT_TRUE(std::ranges::all_of(streams, [&](StreamId stream) { return has_owner(stream); }));
}

TEST_F(EvaluationCostTest, PortHasRoomForTheStreamsOfAllItsCalls) {
  const Endpoint server = make_peer(0);
  const StreamKey key = {.source = server, .destination = make_port(0)};
  for (size_t index = 0; index < StreamTable::kMaxStreamsPerEndpoint; ++index)
    add_stream(make_port(index / 4), server);
  EXPECT_FALSE(state.streams.has_capacity(key, 100, state.bindings));
  for (size_t index = 0; index < StreamTable::kMaxStreamsPerEndpoint / 4; ++index)
    add_binding(make_port(index), server, {state.now, kMaxTimestamp});
  EXPECT_TRUE(state.streams.has_capacity(key, 100, state.bindings));
}

}  // namespace
}  // namespace callcap::testing
