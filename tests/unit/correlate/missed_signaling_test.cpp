#include <gmock/gmock.h>

#include <random>

#include "manifest/merged_calls.h"
#include "unit/correlate/outage_run.h"

// Two consecutive calls with one Call-ID and From tag, and an outage over each range of their SIP messages.
namespace callcap::testing {
namespace {

using enum CallScript::Party;
using ::testing::IsEmpty;

void send_call_without_bye(CallScript& script) {
  const CallScript::Transaction invite = script.send_invite();
  script.send_response(invite, 180);
  script.complete_invite(invite, 200);
}

template <CallScript::Party kEndingParty = kCaller>
void send_call(CallScript& script) {
  send_call_without_bye(script);
  script.send_transaction("BYE", kEndingParty);
}

void send_rejected_call(CallScript& script) { script.complete_invite(script.send_invite(), 486); }

template <CallScript::Party kUpdatingParty>
void send_retried_call(CallScript& script) {
  const CallScript::Transaction invite = script.send_invite();
  script.send_response(invite, 183);
  script.send_transaction("UPDATE", kUpdatingParty);
  script.complete_invite(invite, 503);
  script.set_callee_tag("retry" + invite.branch);
  script.complete_invite(script.send_invite(), 200);
  script.send_transaction("BYE");
}

void send_forked_call(CallScript& script) {
  const CallScript::Transaction invite = script.send_invite();
  script.send_response(invite, 183);
  script.set_callee_tag("fork" + invite.branch);
  script.complete_invite(invite, 200);
  script.send_transaction("BYE");
}

void send_call_with_reinvites(CallScript& script) {
  script.complete_invite(script.send_invite(), 200);
  script.send_transaction("INVITE", kCallee);
  script.send_transaction("INVITE");
  script.send_transaction("BYE");
}

void send_call_with_constant_tag(CallScript& script) {
  script.set_callee_tag("constant");
  send_call(script);
}

void repeat_ack(CallScript& script) { script.send_ack(script.get_last_invite()); }
void repeat_answer(CallScript& script) { script.send_response(script.get_last_invite(), 200); }

template <CallScript::Party kRequester>
void send_late_reinvite(CallScript& script) {
  const CallScript::Transaction invite = script.send_request("INVITE", kRequester);
  script.send_response(invite, 481);
  script.send_ack(invite, /*is_answered=*/false);
}

template <CallScript::Party kRequester>
void send_accepted_late_reinvite(CallScript& script) {
  const CallScript::Transaction invite = script.send_request("INVITE", kRequester);
  script.send_response(invite, 200);
  script.send_ack(invite);
}

constexpr ScriptPath kToGateway = {kGateway};
constexpr ScriptPath kWithRelayControl = {kCarrier, true};
constexpr ScriptPath kWithAllNodes = {kGateway, true};

using Steps = std::vector<CallScript::Step>;

size_t find_step(const Steps& steps, std::string_view prefix) {
  return std::ranges::find_if(steps, [&](const auto& step) { return step.name.starts_with(prefix); }) -
         steps.begin();
}

// Checks each range of steps for which `is_selected` returns true, with and without the loss of the node's
// state.
void check_outages(OutageScenario scenario,
                   const std::function<bool(const Steps&, size_t, size_t)>& is_selected,
                   const std::set<std::string>& allowed_violations = {}) {
  const Steps steps = OutageRun(scenario).get_script().get_steps();
  for (size_t first = 0; first < steps.size(); ++first) {
    for (size_t last = first; last < steps.size(); ++last) {
      if (!is_selected(steps, first, last)) continue;
      for (const bool loses_state : {false, true}) {
        scenario.loses_state = loses_state;
        EXPECT_THAT(OutageRun(scenario).find_violations(first, last),
                    ::testing::IsSubsetOf(allowed_violations))
            << "missed steps " << first << " to " << last << ", " << steps[first].name << " to "
            << steps[last].name << ", loses_state " << loses_state;
      }
    }
  }
}

void check_all_outages(const OutageScenario& scenario) {
  check_outages(scenario, [](const Steps&, size_t, size_t) { return true; });
}

TEST(MissedSignalingTest, CallAfterACallWithABye) { check_all_outages({send_call, send_call<kCallee>}); }

TEST(MissedSignalingTest, CallAfterAByeOfTheCallee) { check_all_outages({send_call<kCallee>, send_call, 5}); }

TEST(MissedSignalingTest, CallAfterACallWithoutABye) {
  check_all_outages({send_call_without_bye, send_call, 5});
  check_all_outages({send_call_without_bye, send_rejected_call, 50, kToGateway});
}

TEST(MissedSignalingTest, CallAfterARejectedCall) { check_all_outages({send_rejected_call, send_call}); }

TEST(MissedSignalingTest, RetryAfterAnEarlyUpdateOfTheCaller) {
  check_all_outages({send_retried_call<kCaller>, send_rejected_call, 5});
}

TEST(MissedSignalingTest, RetryAfterAnEarlyUpdateOfTheCallee) {
  check_all_outages({send_retried_call<kCallee>, send_rejected_call, 5});
}

TEST(MissedSignalingTest, CallAfterAFork) {
  check_all_outages({send_forked_call, send_call, 5, kWithAllNodes});
}

TEST(MissedSignalingTest, CallAfterReinvites) {
  check_all_outages({send_call_with_reinvites, send_rejected_call, 5});
}

TEST(MissedSignalingTest, RelaySessionBeforeAMissedInvite) {
  check_all_outages({send_call, send_rejected_call, 50, kWithRelayControl});
  check_all_outages({send_call_without_bye, send_call<kCallee>, 5, kWithRelayControl});
}

TEST(MissedSignalingTest, OutageOfTheGateway) {
  check_all_outages({send_call_without_bye, send_call, 5, kWithAllNodes, kGateway});
}

bool precedes_late_message(const Steps& steps, size_t first, size_t last) {
  return first > find_step(steps, "first:BYE") && last < find_step(steps, "late");
}

// The messages equal those of a call that repeats both tags, and whose setup the outage hides.
TEST(MissedSignalingTest, AcceptedLateReinviteIsAtMostARelatedCall) {
  for (const CallFlow flow : {send_accepted_late_reinvite<kCaller>, send_accepted_late_reinvite<kCallee>}) {
    for (const ScriptPath& path : {ScriptPath{}, kWithRelayControl, kWithAllNodes}) {
      for (const double pause_seconds : {5, 50})
        check_outages({send_call, send_call, pause_seconds, path, kProxy, false, flow}, precedes_late_message,
                      {"split"});
    }
  }
}

TEST(MissedSignalingTest, QuickRedialAfterACallWithABye) { check_all_outages({send_call, send_call, 5}); }

TEST(MissedSignalingTest, LateMessageStaysInItsCall) {
  for (const CallFlow flow :
       {repeat_ack, repeat_answer, send_late_reinvite<kCaller>, send_late_reinvite<kCallee>}) {
    for (const ScriptPath& path : {ScriptPath{}, kWithRelayControl, kWithAllNodes}) {
      for (const double pause_seconds : {5, 50})
        check_outages({send_call, send_call, pause_seconds, path, kProxy, false, flow},
                      precedes_late_message);
    }
  }
}

TEST(MissedSignalingTest, CallThatRepeatsBothTagsHasOtherBranches) {
  check_outages({send_call_with_constant_tag, send_call_with_constant_tag, 50},
                [](const Steps& steps, size_t first, size_t last) {
                  return first >= find_step(steps, "first:BYE/200") && last >= find_step(steps, "second");
                });
}

// The second call has another callee, so no removal of messages leaves the messages of a retry.
TEST(MissedSignalingTest, RemovingAnyMessagesMergesNoCalls) {
  constexpr std::array<CallFlow, 8> kFlows = {
      send_call,          send_call<kCallee>,         send_call_without_bye,
      send_rejected_call, send_retried_call<kCaller>, send_retried_call<kCallee>,
      send_forked_call,   send_call_with_reinvites};
  constexpr std::array kPaths = {ScriptPath{}, kToGateway, kWithRelayControl, kWithAllNodes};
  for (uint32_t seed = 1; seed <= 400; ++seed) {
    std::mt19937 random(seed);
    const auto draw = [&](const auto& values) { return values[random() % values.size()]; };
    OutageScenario scenario{draw(kFlows), draw(kFlows), draw(std::array{5.0, 20.0, 50.0}), draw(kPaths)};
    scenario.loses_state = random() % 2 == 0;
    scenario.second_callee = "201";
    OutageRun run(scenario);
    std::vector<std::pair<size_t, size_t>> missed_ranges;
    const size_t step_count = run.get_script().get_steps().size();
    for (size_t first = random() % 8; first < step_count;
         first = missed_ranges.back().second + 2 + random() % 8)
      missed_ranges.emplace_back(first, std::min(first + random() % 10, step_count - 1));
    EXPECT_THAT(run.find_violations(missed_ranges),
                ::testing::Each(::testing::Not(::testing::AnyOf("foreign", "erased", "silent_loss"))))
        << "seed " << seed << ", missed steps " << ::testing::PrintToString(missed_ranges);
  }
}

// One call that spans the outage has the same messages.
TEST(MissedSignalingTest, ManifestStatesThatAnOutageCanHideAByeAndTheSetupOfACallWithBothTags) {
  for (const bool loses_state : {false, true}) {
    OutageRun run({send_call_with_constant_tag, send_call_with_constant_tag, 5, {}, kProxy, loses_state});
    const Steps steps = run.get_script().get_steps();
    EXPECT_THAT(run.find_violations(find_step(steps, "first:BYE"), find_step(steps, "second:ACK")),
                ::testing::ElementsAre("foreign"));
  }
}

TEST(MissedSignalingTest, MediaThatSpansAnOutageShowsOneCall) {
  for (const bool has_continuous_media : {false, true}) {
    pb::Record state;
    state.mutable_leg_state()->set_answered_at(kDay);
    std::array<pb::Record, 2> streams;
    callcap::Call call{{{.records = {&state, &streams[0], &streams[1]}}}};
    for (const uint32_t ssrc : {0, 1}) {
      pb::StreamRecord& stream = *streams[ssrc].mutable_stream();
      stream.set_protocol("rtp");
      stream.set_ssrc(ssrc);
      stream.mutable_range()->set_start(kDay);
      stream.mutable_range()->set_end(kDay + (has_continuous_media || ssrc == 0 ? kMinute : 20 * kSecond));
    }
    pb::Manifest manifest;
    manifest.add_gaps()->set_message(kHiddenRedialMessage);
    manifest.mutable_gaps(0)->mutable_range()->set_start(kDay + 10 * kSecond);
    EXPECT_EQ(may_include_other_call(call, manifest, kDay + kMinute), !has_continuous_media);
  }
}

TEST(MissedSignalingTest, OutageOfTheGatewayInALateReinvite) {
  for (const double pause_seconds : {5, 50}) {
    check_outages(
        {send_call, send_call, pause_seconds, kWithAllNodes, kGateway, false, send_late_reinvite<kCaller>},
        [](const Steps& steps, size_t first, size_t) { return first >= find_step(steps, "late"); });
  }
}

TEST(MissedSignalingTest, AcceptedLateReinviteMixesNoCallsOnARelay) {
  OutageRun run(
      {send_call, send_call, 50, kWithAllNodes, kGateway, false, send_accepted_late_reinvite<kCaller>});
  const Steps steps = run.get_script().get_steps();
  EXPECT_THAT(run.find_violations(find_step(steps, "late:INVITE/200"), find_step(steps, "second")),
              IsEmpty());
}

}  // namespace
}  // namespace callcap::testing
