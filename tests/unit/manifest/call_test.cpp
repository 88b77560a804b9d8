#include "manifest/call.h"

#include <gtest/gtest.h>

#include "records/links.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

TEST(CallTest, LegWithTheInviteStaysTheRootIfANodeWithoutStateLinksItToAnAlias) {
  const TestLeg original{.call_id = "a", .start = kDay};
  const TestLeg alias{.call_id = "a", .start = kDay + kMinute, .from_tag = "callee"};
  const pb::Record state = original.make_state("proxy", kDay + kSecond);
  const pb::Record receipt = alias.make_receipt("relay", 1);
  const pb::Record link = original.make_link(pb::LinkRecord::PARENT, alias);
  const std::vector<Call> calls = assemble_calls({&state, &receipt, &link});
  ASSERT_EQ(calls.size(), 1u);
  EXPECT_EQ(calls[0].get_root().id, original.get_id());
  EXPECT_FALSE(calls[0].is_start_missed());
}

TEST(CallTest, LegWithTheInviteStaysTheRootIfAnAliasWithReversedTagsStartsAtItsAnswer) {
  const TestLeg original{.call_id = "a", .start = kDay};
  const TestLeg alias{.call_id = "a", .start = kDay + kSecond, .from_tag = "callee"};
  const pb::Record state = original.make_state("gateway", alias.start);
  pb::Record reversal = alias.make_link(pb::LinkRecord::RELATED, original);
  reversal.mutable_link()->set_evidence(std::string(kReversedTagsEvidence));
  const pb::Record receipt = alias.make_receipt("relay", 1);
  const pb::Record link = original.make_link(pb::LinkRecord::PARENT, alias);
  const std::vector<Call> calls = assemble_calls({&state, &reversal, &receipt, &link});
  ASSERT_EQ(calls.size(), 1u);
  EXPECT_EQ(calls[0].get_root().id, original.get_id());
  EXPECT_FALSE(calls[0].is_start_missed());
}

TEST(CallTest, ClockOfTheCalleeDoesNotReverseTheLinkOfANodeThatSawBothInvites) {
  const TestLeg parent{.call_id = "a", .start = kDay};
  const TestLeg child{.call_id = "b", .start = kDay - 300 * kMillisecond};
  const pb::Record parent_state = parent.make_state("proxy");
  pb::Record child_state = child.make_state("gateway");
  child_state.mutable_leg_state()->add_attempts();
  pb::Record link = parent.make_link(pb::LinkRecord::CHILD, child);
  link.mutable_link()->set_evidence("relay_session");
  const std::vector<Call> calls = assemble_calls({&parent_state, &child_state, &link});
  ASSERT_EQ(calls.size(), 1u);
  EXPECT_EQ(calls[0].get_root().id, parent.get_id());
}

}  // namespace
}  // namespace callcap
