#include <gtest/gtest.h>

#include "manifest/call.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

// A B2BUA sees an INVITE, has a loss until second 4, and sees a dialog with other identifiers at second 10.
TEST(LegSplittingTest, ChildThatFollowsALossIsOfTheNextInstance) {
  constexpr Timestamp kStart = kDay;
  for (const Duration link_delay : {10 * kMillisecond, 5 * kSecond}) {
    const TestLeg first{"parent", kStart};
    const TestLeg second{"parent", kStart + 10 * kSecond};
    const TestLeg child{"child", kStart + link_delay};
    std::vector records = {first.make_state("proxy"),
                           second.make_state("proxy", second.start, second.start + kSecond),
                           child.make_state("proxy", second.start, second.start + kSecond)};
    for (pb::Record& record : records) record.mutable_leg_state()->set_is_instance(true);
    records[0].set_time(child.start);
    records[1].mutable_leg_state()->set_is_start_missed(true);
    records[1].mutable_leg_state()->set_signaling_loss_end(kStart + 4 * kSecond);
    records.push_back(child.make_link(pb::LinkRecord::PARENT, first));
    records.push_back(first.make_link(pb::LinkRecord::CHILD, child));
    std::vector<const pb::Record*> pointers;
    for (const pb::Record& record : records) pointers.push_back(&record);

    std::vector<size_t> leg_counts;
    for (const Call& call : assemble_calls(pointers)) leg_counts.push_back(call.legs.size());
    // A child that spans the loss shows that both instances are one call.
    EXPECT_EQ(leg_counts, (link_delay < kSecond ? std::vector<size_t>{2} : std::vector<size_t>{1, 2}));
  }
}

}  // namespace
}  // namespace callcap
