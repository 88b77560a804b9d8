#include <gtest/gtest.h>

#include "manifest/manifest.h"
#include "records/hop_key.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp get_time(int64_t seconds) { return (1'800'000'000 + seconds) * kSecond; }

// The call lasts 30 s. The node "other" is down from second 10 to 20.
class AbsentSignalingTest : public testing::Test {
 protected:
  AbsentSignalingTest() {
    for (const char* node : {"proxy", "gateway"}) {
      records.push_back(leg.make_state(node, get_time(2), get_time(30)));
      add_coverage_entry(coverage, make_test_coverage(node, {get_time(-1000), get_time(1000)}));
    }
    add_coverage_entry(coverage, make_test_coverage("other", {get_time(-1000), get_time(10)}));
    add_coverage_entry(coverage, make_test_coverage("other", {get_time(20), get_time(1000)}));
  }

  // One message from the proxy to the gateway, as `node` captured it.
  pb::FragmentRecord& add_message(const std::string& node, int second) {
    pb::FragmentRecord& fragment =
        *records.emplace_back(leg.make_fragment(node, get_time(second), 1)).mutable_fragment();
    fragment.clear_last_media_offset();
    fragment.add_hop_keys(
        make_hop_key(*parse_ip_address("198.18.0.3"), *parse_ip_address("198.18.0.2"), node == "proxy"));
    fragment.add_hop_byte_counts(500);
    return fragment;
  }

  bool has_gap_on_other() const {
    std::vector<const pb::Record*> pointers;
    for (const pb::Record& record : records) pointers.push_back(&record);
    const Call call = assemble_calls(pointers).at(0);
    const pb::Manifest manifest = build_manifest(call, find_call_end(call, coverage), coverage, get_time(75));
    return std::ranges::any_of(manifest.gaps(), [](const pb::ManifestGap& gap) {
      return gap.node() == "other" && from_proto(gap.range()).contains(get_time(15));
    });
  }

  const TestLeg leg{"a@host", get_time(0)};
  std::vector<pb::Record> records;
  CoverageTable coverage;
};

TEST_F(AbsentSignalingTest, LostSipInsideADialogGivesGap) {
  add_message("proxy", 1);
  add_message("gateway", 1);
  add_message("gateway", 15);
  EXPECT_TRUE(has_gap_on_other());
  add_message("proxy", 14);
  EXPECT_FALSE(has_gap_on_other());
  add_message("gateway", 15).set_is_kept(true);
  EXPECT_FALSE(has_gap_on_other());
}

TEST_F(AbsentSignalingTest, SipFromOutsideTheClusterGivesNoGap) {
  add_message("gateway", 15);
  EXPECT_FALSE(has_gap_on_other());
}

TEST_F(AbsentSignalingTest, SipThatItsReceiverLacksGivesGapOnlyOnAnotherOwner) {
  add_message("proxy", 1);
  add_message("gateway", 1);
  add_message("proxy", 15);
  EXPECT_FALSE(has_gap_on_other());
  records.emplace_back(leg.make_expectation("proxy", "other", 0))
      .mutable_expectation()
      ->add_alternative_nodes("gateway");
  EXPECT_TRUE(has_gap_on_other());
  add_message("gateway", 15);
  EXPECT_FALSE(has_gap_on_other());
}

}  // namespace
}  // namespace callcap
