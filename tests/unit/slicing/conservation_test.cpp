#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "slicing/slice_cutter.h"

namespace callcap {
namespace {

// Has one stream without an owner, unless the test removes it.
class SingleStream : public StreamOwners {
 public:
  const StreamHistory* find_stream(StreamId /*id*/) const override {
    ++read_count;
    return is_removed ? nullptr : &stream;
  }
  void set_pinned(StreamId /*id*/, bool /*is_pinned*/) override {}
  void mark_released(StreamId /*id*/, const TimeRange& /*range*/) override {}
  std::vector<ChangedRange> take_changed_ranges() override { return std::exchange(changed_ranges, {}); }
  const std::string* find_remote_owner(const IpAddress& /*address*/, Timestamp /*time*/) const override {
    return nullptr;
  }

  StreamHistory stream{.id = {0, 1}, .ranges = {{.state = StreamRange::State::kFinal}}, .last_time = kSecond};
  bool is_removed = false;
  std::vector<ChangedRange> changed_ranges;
  mutable size_t read_count = 0;
};

TEST(Conservation, DetectsPacketsWhoseStreamWasRemovedEarly) {
  for (const bool is_removed : {false, true}) {
    SingleStream owners;
    owners.is_removed = is_removed;
    BufferPool pool;
    PacketLedger ledger;
    LogEncoder log(pool);
    const uint32_t track = log.add_track({}, {}, owners.stream.id);
    for (const Timestamp time : {1, 2, 3}) log.append_verbatim(track, time, Bytes(60));
    ledger.add_packets(0, 3);

    SliceCutter cutter({.interfaces = {{"eth0"}}}, owners, ledger, pool);
    cutter.add_slice(log.finish_slice(0));
    cutter.cut_all_slices(kSliceDuration);

    const std::vector<PacketLedger::Imbalance> imbalances = ledger.close_slices(1);
    ASSERT_EQ(imbalances.size(), is_removed ? 1 : 0);
    EXPECT_EQ(is_removed ? imbalances[0].packet_count : cutter.take_output().discarded_packet_count, 3);
  }
}

TEST(Conservation, AlternatingOwnersWithOneLegIdGetOneTrackEach) {
  const LegId leg = {1, 1};
  const CallReference first = {.leg = leg, .root = leg, .time = 1};
  const CallReference redirected = {.leg = leg, .root = leg, .time = 5, .reuse_time = 3};
  const CandidateFacts facts = {Lineage::kOwner};
  SingleStream owners;
  owners.stream.ranges.clear();
  BufferPool pool;
  LogEncoder log(pool);
  const uint32_t track = log.add_track({}, {}, owners.stream.id);
  for (const auto& [time, call] : {std::pair(10, first), {20, redirected}, {30, first}}) {
    const Decision decision =
        decide_owner({.source = SourceKind::kSamePackets, .candidates = {{.facts = facts, .call = call}}});
    owners.stream.ranges.push_back({.start = time,
                                    .previous_packet_time = time - 10,
                                    .state = StreamRange::State::kFinal,
                                    .verdict = {decision.owner.value(), Evidence::kForwardedCopy}});
    log.append_verbatim(track, time, Bytes(60));
  }

  PacketLedger ledger;
  SliceCutter cutter({.interfaces = {{"eth0"}}}, owners, ledger, pool);
  cutter.add_slice(log.finish_slice(0));
  cutter.cut_all_slices(kSliceDuration);

  const SlicingOutput output = cutter.take_output();
  ASSERT_EQ(output.fragments.size(), 1);
  const auto& counts = output.fragments[0].record.fragment().track_packet_counts();
  EXPECT_EQ(std::vector<int>(counts.begin(), counts.end()), (std::vector{2, 1}));
}

TEST(DeferredTracksTest, StoredTrackIsReadOnlyWhenItsVerdictChanges) {
  const LegId leg = {1, 1};
  SingleStream owners;
  StreamRange& range = owners.stream.ranges.front();
  range.state = StreamRange::State::kProvisional;
  range.verdict = {Verdict::Kind::kAmbiguous, {leg}};
  BufferPool pool;
  LogEncoder log(pool);
  log.append_verbatim(log.add_track({}, {}, owners.stream.id), 10, Bytes(60));
  PacketLedger ledger;
  SliceCutter cutter({.interfaces = {{"eth0"}}}, owners, ledger, pool);
  cutter.add_slice(log.finish_slice(0));
  Timestamp now = kSliceDuration;
  const auto run_until = [&](Timestamp end) {
    for (; now < end; now += kSecond) cutter.cut_due_slices(now, 1 << 30);
    return cutter.take_output();
  };
  ASSERT_EQ(run_until(kMinute).fragments.size(), 1);

  owners.read_count = 0;
  run_until(4 * kMinute);
  EXPECT_EQ(owners.read_count, 0);

  const Decision decision = decide_owner(
      {.source = SourceKind::kSamePackets, .candidates = {{.facts = {Lineage::kOwner}, .call = {leg, leg}}}});
  range.verdict = {decision.owner.value(), Evidence::kForwardedCopy};
  range.state = StreamRange::State::kFinal;
  owners.changed_ranges = {{owners.stream.id, {0, kSecond}}};
  EXPECT_TRUE(std::ranges::any_of(run_until(now + kSecond).records,
                                  [](const pb::Record& record) { return record.gap().claims_withheld(); }));
  EXPECT_EQ(cutter.get_deferred_byte_count(), 0);
}

// Expected to fail: a known issue.
TEST(Conservation, AmbiguousRangeWithoutPacketsGivesNoGap) {
  const LegId leg = {1, 1};
  const Decision decision = decide_owner(
      {.source = SourceKind::kSamePackets, .candidates = {{.facts = {Lineage::kOwner}, .call = {leg, leg}}}});
  const Verdict owned = {decision.owner.value(), Evidence::kForwardedCopy};
  Verdict ambiguous;
  ambiguous.candidates = {leg};
  SingleStream owners;
  owners.stream.ranges.clear();
  for (const auto& [time, verdict] : {std::pair(10, owned), {20, ambiguous}, {30, owned}}) {
    owners.stream.ranges.push_back({.start = time,
                                    .previous_packet_time = time - 1,
                                    .state = StreamRange::State::kFinal,
                                    .verdict = verdict});
  }
  BufferPool pool;
  LogEncoder log(pool);
  const uint32_t track = log.add_track({}, {}, owners.stream.id);
  for (const Timestamp time : {10, 30}) log.append_verbatim(track, time, Bytes(60));

  PacketLedger ledger;
  SliceCutter cutter({.interfaces = {{"eth0"}}}, owners, ledger, pool);
  cutter.add_slice(log.finish_slice(0));
  cutter.cut_all_slices(kSliceDuration);

  const SlicingOutput output = cutter.take_output();
  ASSERT_EQ(output.fragments.size(), 1);
  EXPECT_EQ(output.fragments[0].record.fragment().track_packet_counts(0), 2);
  const auto gap_count = std::ranges::count_if(output.records, &pb::Record::has_gap);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gap_count, 0), "gap_count");
}

TEST(Conservation, ReportsSurplusOnceAndOnlyForClosedSlices) {
  PacketLedger ledger;
  ledger.add_packets(1, 2);
  ledger.add_outcome(1, PacketOutcome::kStored, 3);
  ledger.add_packets(2, 5);
  const std::vector<PacketLedger::Imbalance> imbalances = ledger.close_slices(2);
  ASSERT_EQ(imbalances.size(), 1);
  EXPECT_EQ(imbalances[0].slice, 1);
  EXPECT_EQ(imbalances[0].packet_count, 1);

  ledger.add_packets(1, 1);
  ledger.add_outcome(2, PacketOutcome::kWithheld, 5);
  EXPECT_TRUE(ledger.close_slices(3).empty());
}

}  // namespace
}  // namespace callcap
