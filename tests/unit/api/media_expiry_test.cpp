#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/hash.h"
#include "dump/reduced_fragment.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

class MediaExpiryTest : public ApiTest {
 protected:
  // Three slices on three nodes. Payloads expire after an hour, and RTP headers after two.
  MediaExpiryTest() {
    TestCall call;
    call.verbatim_host = 3;
    call.send_packet(1, 2, 0, "INVITE");
    call.send_relayed_audio(3 * kSliceDuration);
    call.manifest.set_packet_count(6002);
    slices = call.finish_fragments();
    run_on_loop([&] {
      std::map<int64_t, pb::BlockLocation> locations;
      for (const auto& [slice, fragments] : slices) locations[slice] = store_tiers(fragments);
      for (pb::Record& record : *call.manifest.mutable_fragments())
        *record.mutable_fragment()->mutable_location() = locations.at(record.fragment().slice());
      index.calls.push_back(call.manifest);
    });
  }

  pb::BlockLocation store_tiers(const std::vector<Fragment>& fragments) {
    pb::BlockLocation first = store.add_block(SharedBytes(encode_block(fragments)));
    pb::BlockLocation* last = &first;
    for (const auto content : {pb::BlockLocation::RTP_HEADERS, pb::BlockLocation::SIGNALING}) {
      last->set_retention_seconds(3600 * content);
      last = last->mutable_successor();
      const std::vector<Fragment> reduced = reduce_fragments(fragments, content);
      if (!reduced.empty()) *last = store.add_block(SharedBytes(encode_block(reduced)));
      last->set_content(content);
    }
    return first;
  }

  std::vector<std::string> fetch_frames(const std::string& resource = "pcapng") const {
    const ApiResponse response = send_request("GET", "/v1/calls/call1/" + resource);
    EXPECT_EQ(response.status, 200) << response.body;
    std::vector<std::string> frames;
    for (const DumpedPacket& packet : parse_pcapng(response.body).packets) frames.push_back(packet.frame);
    return frames;
  }

  std::vector<std::string> list_gap_reasons(const std::string& node) const {
    const Json manifest = request_json("/v1/calls/call1");
    std::vector<std::string> reasons;
    for (const Json& gap : manifest["gaps"]) {
      if (gap["node"] == node) reasons.push_back(gap["reason"]);
    }
    return reasons;
  }

  std::map<int64_t, std::vector<Fragment>> slices;
};

// Gives `record` the block without payloads, as a rule does.
void reduce_record(pb::Record& record, pb::NotRecorded::Cause cause) {
  pb::FragmentRecord& fragment = *record.mutable_fragment();
  *fragment.mutable_location() = pb::BlockLocation(fragment.location().successor());
  fragment.mutable_not_recorded()->set_cause(cause);
  fragment.mutable_not_recorded()->set_content(pb::BlockLocation::RTP_HEADERS);
}

// The reduced block has the fragments of the other nodes too, as after their first emission.
TEST_F(MediaExpiryTest, DoubtOfOneNodeLeavesThePayloadsOfTheOthers) {
  const std::vector<std::string> complete = fetch_frames();
  const std::vector<std::string> reduced = fetch_frames("pcapng?no_payload=true");
  const std::vector<DumpedPacket> packets =
      parse_pcapng(send_request("GET", "/v1/calls/call1/pcapng").body).packets;
  run_on_loop([&] {
    // A reader takes the blocks in the order of their locations, so the reduced ones come first here.
    for (pb::Record& record : *index.calls[0].mutable_fragments()) {
      if (record.node() == "node3") {
        reduce_record(record, pb::NotRecorded::DOUBT);
      } else {
        *record.mutable_fragment()->mutable_location() =
            store.add_block(SharedBytes(encode_block(slices.at(record.fragment().slice()))));
      }
    }
  });
  std::vector<std::string> expected;
  for (size_t index = 0; index < packets.size(); ++index)
    expected.push_back((packets[index].interface.starts_with("node3") ? reduced : complete)[index]);
  EXPECT_TRUE(fetch_frames() == expected);
  EXPECT_THAT(list_gap_reasons("node3"), testing::ElementsAre("not_recorded"));
  EXPECT_THAT(list_gap_reasons("node2"), testing::IsEmpty());
}

TEST_F(MediaExpiryTest, RuleOfARelatedCallLeavesThePayloads) {
  const std::vector<std::string> complete = fetch_frames();
  run_on_loop([&] {
    pb::Manifest related = index.calls[0];
    related.set_id("call2");
    related.mutable_legs(0)->mutable_state()->set_call_id("related");
    pb::LinkRecord& link = *index.calls[0].add_related_calls();
    link.set_other_call_id("related");
    *link.mutable_other() = related.legs(0).id();
    const auto is_related = [](const pb::Record& record) { return record.node() == "node3"; };
    auto& own_records = *index.calls[0].mutable_fragments();
    own_records.erase(std::remove_if(own_records.begin(), own_records.end(), is_related), own_records.end());
    auto& records = *related.mutable_fragments();
    records.erase(std::remove_if(records.begin(), records.end(), std::not_fn(is_related)), records.end());
    for (pb::Record& record : records) reduce_record(record, pb::NotRecorded::RULE);
    index.calls.push_back(related);
  });
  const std::vector<std::string> own = fetch_frames();
  const std::vector<std::string> merged = fetch_frames("pcapng?with_related=true");
  ASSERT_EQ(merged.size(), complete.size());
  const std::set<std::string> merged_frames(merged.begin(), merged.end());
  EXPECT_TRUE(
      std::ranges::all_of(own, [&](const std::string& frame) { return merged_frames.contains(frame); }));
  EXPECT_TRUE(merged != complete);
}

TEST_F(MediaExpiryTest, ExpiredPayloadsGiveTheFramesOfNoPayload) {
  const std::vector<std::string> expected = fetch_frames("pcapng?no_payload=true");
  EXPECT_NE(fetch_frames(), expected);
  EXPECT_EQ(request_json("/v1/calls/call1")["revision"],
            fmt::format("{:016x}", hash_text("r1", kDumpFormatVersion)));
  clock.time += kMinute;
  EXPECT_EQ(fetch_frames(), expected);
  EXPECT_THAT(list_gap_reasons("node3"), testing::ElementsAre("payload_expired"));
  EXPECT_THAT(request_json("/v1/calls/call1/wav", 400)["message"].get<std::string>(),
              HasSubstr("past their retention"));
  EXPECT_EQ(request_json("/v1/calls/call1/dtmf")["has_expired_payloads"], true);
  EXPECT_EQ(request_json("/v1/calls/call1/dtmf")["gap_count"],
            request_json("/v1/calls/call1")["gaps"].size());
}

TEST_F(MediaExpiryTest, EachExpiredSliceChangesTheRevisionAndTheDump) {
  std::set<std::string> revisions;
  std::set<std::vector<std::string>> dumps;
  for (const Duration retention : {kHour, 2 * kHour}) {
    for (int slice_count = 0; slice_count <= 4; ++slice_count) {
      clock.time = kCallStart + retention + slice_count * kSliceDuration;
      const Json manifest = request_json("/v1/calls/call1");
      const std::vector<std::string> frames = fetch_frames();
      EXPECT_EQ(manifest["packet_count"], frames.size());
      EXPECT_EQ(revisions.insert(manifest["revision"].get<std::string>()).second,
                dumps.insert(frames).second);
    }
  }
  EXPECT_EQ(revisions.size(), 7);
  EXPECT_THAT(fetch_frames(), testing::ElementsAre(HasSubstr("INVITE"), HasSubstr("INVITE")));
  EXPECT_THAT(list_gap_reasons("node3"), testing::ElementsAre("media_expired"));
}

TEST_F(MediaExpiryTest, WithheldPacketsExpireToo) {
  const std::vector<std::string> expected = fetch_frames("pcapng?no_payload=true");
  run_on_loop([&] {
    const auto& fragments = index.calls[0].fragments();
    index.withheld_fragments.assign(fragments.begin(), fragments.end());
  });
  clock.time += kMinute;
  EXPECT_EQ(fetch_frames("withheld.pcapng"), expected);
}

TEST(ReducedFragmentTest, HoldsNeitherPayloadsNorTheirChecksums) {
  TestCall call;
  call.verbatim_host = 2;
  Bytes frame = make_udp_frame(1, 2, make_rtp_payload(1, 0, 'A'));
  call.observe_frame(1, Direction::kEgress, 0, frame);
  frame[40] = frame[41] = 'A';
  call.observe_frame(2, Direction::kIngress, 0, frame);
  std::vector<Fragment> fragments = call.finish_fragments().begin()->second;
  fragments[0].tracks[0].packets[0].udp_checksum = 0x4141;
  const std::vector<Fragment> reduced = reduce_fragments(fragments, pb::BlockLocation::RTP_HEADERS);
  ASSERT_EQ(reduced.size(), 2);
  for (const Fragment& fragment : reduced) {
    EXPECT_EQ(std::ranges::count(fragment.payloads.get_view(), 'A'), 0);
    EXPECT_EQ(fragment.tracks[0].packets[0].udp_checksum, 0);
  }
  EXPECT_TRUE(absl::IsDataLoss(restore_frame_sizes(fragments[0])));
}

}  // namespace
}  // namespace callcap::test
