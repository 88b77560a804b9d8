#include "rules/rule_set.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

using Kind = RecordingSelector::Kind;

constexpr Timestamp kStart = 1000 * kSecond;

class RuleSetTest : public testing::Test {
 protected:
  pb::Rule make_rule(const char* number, pb::Rule::Recording recording) {
    pb::Rule rule;
    rule.set_id(++rule_count);
    rule.set_created_at(kStart - kMinute);
    rule.set_number(number);
    rule.set_recording(recording);
    return rule;
  }

  RecordingDecision decide_recording() const {
    return rules.decide_recording(evidence, {kStart, kStart + kSecond});
  }

  uint64_t rule_count = 0;
  RuleSet rules;
  RecordingEvidence evidence{.selectors = {{Kind::kNumber, "02079460000", 0, kStart}},
                             .is_confirmed = true,
                             .call_start = {kStart, kStart}};
};

TEST_F(RuleSetTest, RuleThatRecordsLeastApplies) {
  rules.add_rule(make_rule("+442079460000", pb::Rule::HEADERS));
  rules.add_rule(make_rule("+12129460000", pb::Rule::SIGNALING));
  EXPECT_EQ(decide_recording().rule_id, 1u);
  rules.add_rule(make_rule("020 7946 0000", pb::Rule::ALL));
  rules.add_rule(make_rule("02079460000", pb::Rule::SIGNALING));
  EXPECT_EQ(decide_recording().recording, pb::Rule::SIGNALING);
  EXPECT_FALSE(decide_recording().is_uncertain);
}

TEST_F(RuleSetTest, RuleSelectsNoInternationalNumberThatItsOwnEndsWith) {
  rules.add_rule(make_rule("+13235550100", pb::Rule::HEADERS));
  evidence.selectors = {{Kind::kNumber, "3235550100", /*key=*/1, kStart}};
  EXPECT_EQ(decide_recording().recording, pb::Rule::ALL);
  evidence.selectors[0].key = 0;
  EXPECT_EQ(decide_recording().recording, pb::Rule::HEADERS);
}

TEST_F(RuleSetTest, RemovedRuleAppliesToTheCallsThatStartedBefore) {
  const pb::Rule rule = make_rule("+442079460000", pb::Rule::HEADERS);
  pb::Rule removal = rule;
  removal.set_removed_at(kStart + 1);
  EXPECT_TRUE(rules.add_rule(removal));
  EXPECT_FALSE(rules.add_rule(rule));
  EXPECT_EQ(decide_recording().recording, pb::Rule::HEADERS);
  evidence.selectors[0].time = kStart + 1;
  EXPECT_EQ(decide_recording().recording, pb::Rule::ALL);
}

TEST_F(RuleSetTest, UnconfirmedCallLosesItsPayloadsOnlyIfARuleCouldExcludeThem) {
  evidence.is_confirmed = false;
  rules.add_rule(make_rule("5550100", pb::Rule::ALL));
  pb::Rule later = make_rule("5550101", pb::Rule::HEADERS);
  later.set_created_at(kStart);
  rules.add_rule(later);
  pb::Rule removed = make_rule("5550102", pb::Rule::HEADERS);
  removed.set_removed_at(kStart);
  rules.add_rule(removed);
  EXPECT_EQ(decide_recording().recording, pb::Rule::ALL);
  rules.add_rule(make_rule("5550103", pb::Rule::SIGNALING));
  EXPECT_EQ(decide_recording().recording, pb::Rule::HEADERS);
  EXPECT_TRUE(decide_recording().is_uncertain);
}

TEST_F(RuleSetTest, CallWhosePauseMayBeMissedLosesItsPayloads) {
  pb::Rule rule = make_rule("+442079460000", pb::Rule::ALL);
  rule.set_pause_dtmf("*7");
  rule.set_resume_dtmf("*8");
  rules.add_rule(rule);
  EXPECT_EQ(decide_recording().recording, pb::Rule::ALL);
  const RecordingEvidence original = evidence;
  evidence.is_encrypted = true;
  EXPECT_TRUE(decide_recording().is_uncertain);
  (evidence = original).sip_commands.known_until = kStart;
  EXPECT_TRUE(decide_recording().is_uncertain);
  (evidence = original).rtp_commands.known_until = kStart;
  EXPECT_TRUE(decide_recording().is_uncertain);
  (evidence = original).selectors[0].stale_since = rule.created_at();
  EXPECT_TRUE(decide_recording().is_uncertain);
}

class PauseRangeTest : public RuleSetTest {
 protected:
  PauseRangeTest() {
    pb::Rule rule = make_rule("+442079460000", pb::Rule::ALL);
    rule.set_pause_dtmf("*7");
    rule.set_resume_dtmf("*8");
    rules.add_rule(rule);
  }

  RecordingSelector& add_command(std::string_view digits, Timestamp time) {
    return evidence.selectors.emplace_back(
        RecordingSelector{Kind::kCommand, "", make_dtmf_key(digits), time});
  }
  std::vector<TimeRange> list_pauses() const { return decide_recording().pauses.get_ranges(); }
};

TEST_F(PauseRangeTest, LossCountsAsAPauseUntilAResumeCommandAfterIt) {
  evidence.rtp_commands.losses = {{10 * kSecond, 20 * kSecond}};
  add_command("*8", 15 * kSecond);
  add_command("*8", 30 * kSecond);
  EXPECT_THAT(list_pauses(), testing::ElementsAre(TimeRange{10 * kSecond, 30 * kSecond}));
}

TEST_F(PauseRangeTest, CommandOfAnUndecidedStreamOnlyPauses) {
  add_command("*7", 10 * kSecond).is_uncertain = true;
  add_command("*8", 20 * kSecond).is_uncertain = true;
  EXPECT_THAT(list_pauses(), testing::ElementsAre(TimeRange{10 * kSecond, kMaxTimestamp}));
}

TEST_F(PauseRangeTest, PauseLastsUntilTheLastHopHasTheResumeCommand) {
  add_command("*7", 10 * kSecond);
  for (const int second : {20, 21, 25}) add_command("*8", second * kSecond);
  EXPECT_THAT(list_pauses(), testing::ElementsAre(TimeRange{10 * kSecond, 21 * kSecond}));
}

TEST_F(RuleSetTest, StaleFilterPassesEverySelector) {
  rules.add_rule(make_rule("5550100", pb::Rule::HEADERS));
  SelectorFilter filter = rules.make_filter();
  EXPECT_TRUE(filter.may_match({Kind::kNumber, "12025550100"}));
  EXPECT_FALSE(filter.may_match(evidence.selectors[0]));
  filter.stale_since = kStart;
  EXPECT_TRUE(filter.may_match(evidence.selectors[0]));
}

TEST(DtmfMatchTest, StateHoldsNoDigitOfACardNumber) {
  const std::vector<std::string> sequences = {"*7", "**8"};
  std::string digits;
  std::vector<std::string> matches;
  for (const char digit : std::string("*74111***8")) {
    std::ranges::copy(match_dtmf_digit(digits, digit, sequences), std::back_inserter(matches));
    EXPECT_THAT(digits, testing::AnyOf("", "*", "**"));
  }
  EXPECT_EQ(matches, sequences);
}

}  // namespace
}  // namespace callcap
