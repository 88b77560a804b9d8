#include "index/earliest_end.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

const TestLeg kLeg{"call", kDay};
constexpr Timestamp kAnswerTime = kDay + kSecond;

// Returns the time since the start of kLeg.
std::optional<Duration> find_earliest_duration(const std::vector<pb::Record>& records) {
  std::string values;
  for (const pb::Record& record : records) append_record(values, record);
  const std::optional<EarliestEnd> end = find_earliest_end(values);
  return end ? std::optional(end->time - kLeg.start) : std::nullopt;
}

TEST(EarliestEnd, IsTheEndOfTheFirstStateOrElseTheLastMedia) {
  std::vector records = {kLeg.make_state("proxy"), kLeg.make_state("failed gateway", 0, kAnswerTime - 1),
                         kLeg.make_state("proxy", kAnswerTime)};
  EXPECT_EQ(find_earliest_duration(records), kSecond);
  records.push_back(kLeg.make_fragment("relay", kDay + kMinute));
  EXPECT_EQ(find_earliest_duration(records), kMinute);
  records.push_back(kLeg.make_state("proxy", kAnswerTime, kDay + 20 * kSecond));
  EXPECT_EQ(find_earliest_duration(records), 20 * kSecond);
}

TEST(EarliestEnd, IsUnknownIfTheMediaMayOutlastTheCall) {
  const pb::Record media = kLeg.make_fragment("relay", kDay + kHour);
  EXPECT_EQ(find_earliest_duration({media}), std::nullopt);
  for (const pb::Record& other :
       {kLeg.make_shed("relay"), kLeg.make_state("gateway", kAnswerTime, kDay + kMinute),
        TestLeg{"call", kDay + 5 * kSecond}.make_state("proxy"),
        TestLeg{"call", kDay + kMinute}.make_state("proxy2")}) {
    EXPECT_EQ(find_earliest_duration({kLeg.make_state("proxy", kAnswerTime), other, media}), std::nullopt);
  }
}

class SealFilterTest : public IndexFixture {
 protected:
  // Returns the time of the last media.
  Timestamp publish_media(const TestLeg& leg, Duration duration) {
    for (Duration elapsed = 0; elapsed < duration; elapsed += kSliceDuration) {
      cluster->run_for(kSliceDuration);
      get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
    }
    return cluster->get_time();
  }
  uint64_t get_read_count() { return cluster->get_links().request_counts["index.read_rows"]; }
};

TEST_F(SealFilterTest, SendsNoReadBeforeTheCallCanBeSealed) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + 1));
  const uint64_t initial_count = get_read_count();
  const Timestamp end = publish_media(leg, 90 * kSecond);
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + 1, end));
  cluster->run_for(41 * kSecond);
  EXPECT_EQ(get_read_count(), initial_count);
  cluster->run_for(kMinute);
  EXPECT_LE(get_read_count(), initial_count + 6);  // Coverage and the leg, from three replicas.
  EXPECT_THAT(find_call("call").sealed_at() - end, testing::AllOf(testing::Gt(0), testing::Le(49 * kSecond)));
  const uint64_t count_before_lookup = get_read_count();
  cluster->get_links().request_counts["index.write_rows"] = 0;
  find_call("call");
  EXPECT_EQ(cluster->get_links().request_counts["index.write_rows"], 0);
  EXPECT_EQ(get_read_count(), count_before_lookup + 9);  // The leg, coverage, and the leg again.
}

TEST_F(SealFilterTest, LookupOfASealedRootReadsItsChildOnlyOnce) {
  start_cluster();
  const TestLeg root = make_leg("call");
  const TestLeg child = make_child_leg(root);
  for (const pb::Record& record :
       {root.make_state("proxy", 0, root.start + kSecond), root.make_link(pb::LinkRecord::CHILD, child),
        child.make_link(pb::LinkRecord::PARENT, root), child.make_state("relay", 0, root.start + kSecond)}) {
    get_publisher("proxy").publish_record(record);
  }
  cluster->run_for(2 * kMinute);
  const uint64_t initial_count = get_read_count();
  const pb::Manifest manifest = find_call(root.call_id);
  EXPECT_EQ(get_read_count(), initial_count + 9);  // The root, coverage, and both legs.
  EXPECT_EQ(manifest.legs_size(), 2);
  EXPECT_EQ(manifest.SerializeAsString(), find_call(child.call_id).SerializeAsString());
}

TEST_F(SealFilterTest, SealsOnTheTimeoutWhenTheLegsHaveDifferentReplicas) {
  start_cluster(12);
  std::vector<TestLeg> roots;
  while (roots.size() < 8) {
    const TestLeg& root = roots.emplace_back(make_leg("call" + std::to_string(roots.size())));
    const TestLeg child = make_child_leg(root);
    for (const pb::Record& record :
         {root.make_state("proxy", 0, root.start + kSecond), root.make_link(pb::LinkRecord::CHILD, child),
          child.make_link(pb::LinkRecord::PARENT, root),
          child.make_expectation("proxy", "dead gateway", 0)}) {
      get_publisher("proxy").publish_record(record);
    }
  }
  cluster->run_for(2 * kMinute);
  for (const TestLeg& root : roots) {
    const pb::Manifest manifest = find_call(root.call_id);
    EXPECT_NEAR(manifest.sealed_at() - manifest.end(), 56 * kSecond, kSecond);
  }
}

}  // namespace
}  // namespace callcap
