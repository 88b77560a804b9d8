#include "manifest/named_parents.h"

#include <gtest/gtest.h>

#include "records/links.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp kStart = 1'800'000'000 * kSecond;

// The parent fails after 1 s.
size_t count_links(Duration child_delay, bool has_parent_link = false) {
  const TestLeg parent{"parent", kStart};
  const TestLeg child{"child", kStart + child_delay};
  const pb::Record parent_state = parent.make_state("proxy", 0, kStart + kSecond);
  const pb::Record child_state = child.make_state("proxy");
  const pb::Record parent_link = child.make_link(pb::LinkRecord::PARENT, parent);
  pb::Record header = child.make_link(pb::LinkRecord::RELATED, parent);
  header.set_time(child.start);
  header.mutable_link()->set_evidence(kNamedParentEvidence);
  header.mutable_link()->mutable_other()->clear_tag_hash();
  std::vector<const pb::Record*> records = {&parent_state, &child_state, &header};
  if (has_parent_link) records.push_back(&parent_link);
  return make_named_parent_links(records).size();
}

TEST(NamedParentTest, LateFailoverIsRelatedInBothRows) { EXPECT_EQ(count_links(2 * kMinute), 2u); }

TEST(NamedParentTest, LegThatASnifferHasLinkedIsNotRelated) {
  EXPECT_EQ(count_links(kSecond, /*has_parent_link=*/true), 0u);
}

TEST(NamedParentTest, CallThatEndedLongBeforeOrBeganLaterIsNotRelated) {
  EXPECT_EQ(count_links(6 * kMinute), 0u);
  EXPECT_EQ(count_links(-kSecond), 0u);
}

}  // namespace
}  // namespace callcap
