#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

// Returns the step in which the proxy receives the final response of the first call, or forwards its
// rejection.
size_t find_outcome_step(const Steps& steps) {
  const size_t answer_step = find_step(steps, "first:INVITE/200");
  return answer_step < steps.size() ? answer_step : find_step(steps, "first:INVITE/486") + 1;
}

// Checks each range of steps for which `is_selected` returns true, with and without the loss of the node's
// state.
void check_outages(OutageScenario scenario,
                   const std::function<bool(const Steps&, size_t, size_t)>& is_selected) {
  const Steps steps = OutageRun(scenario).get_script().get_steps();
  for (size_t first = 0; first < steps.size(); ++first) {
    for (size_t last = first; last < steps.size(); ++last) {
      if (!is_selected(steps, first, last)) continue;
      for (const bool loses_state : {false, true}) {
        scenario.loses_state = loses_state;
        EXPECT_THAT(OutageRun(scenario).find_violations(first, last), IsEmpty())
            << "missed steps " << first << " to " << last << ", " << steps[first].name << " to "
            << steps[last].name << ", loses_state " << loses_state;
      }
    }
  }
}

// Omits the outages of KnownIssueOutageHidesAnOutcomeAndTheNextInvite.
void check_decidable_outages(const OutageScenario& scenario) {
  check_outages(scenario, [&](const Steps& steps, size_t first, size_t last) {
    return scenario.path.callee == kGateway || first > find_outcome_step(steps) ||
           last + scenario.path.has_relay_control < find_step(steps, "second");
  });
}

TEST(MissedSignalingTest, CallAfterACallWithABye) {
  check_decidable_outages({send_call, send_call<kCallee>});
}

TEST(MissedSignalingTest, CallAfterAByeOfTheCallee) {
  check_decidable_outages({send_call<kCallee>, send_call, 5});
}

TEST(MissedSignalingTest, CallAfterACallWithoutABye) {
  check_decidable_outages({send_call_without_bye, send_call, 5});
  check_decidable_outages({send_call_without_bye, send_rejected_call, 50, kToGateway});
}

TEST(MissedSignalingTest, CallAfterARejectedCall) {
  check_decidable_outages({send_rejected_call, send_call});
}

TEST(MissedSignalingTest, RetryAfterAnEarlyUpdateOfTheCaller) {
  check_decidable_outages({send_retried_call<kCaller>, send_rejected_call, 5});
}

TEST(MissedSignalingTest, RetryAfterAnEarlyUpdateOfTheCallee) {
  check_decidable_outages({send_retried_call<kCallee>, send_rejected_call, 5});
}

TEST(MissedSignalingTest, CallAfterAFork) {
  check_decidable_outages({send_forked_call, send_call, 5, kWithAllNodes});
}

TEST(MissedSignalingTest, CallAfterReinvites) {
  check_decidable_outages({send_call_with_reinvites, send_rejected_call, 5});
}

TEST(MissedSignalingTest, RelaySessionBeforeAMissedInvite) {
  check_decidable_outages({send_call, send_rejected_call, 50, kWithRelayControl});
  check_decidable_outages({send_call_without_bye, send_call<kCallee>, 5, kWithRelayControl});
}

TEST(MissedSignalingTest, OutageOfTheGateway) {
  check_decidable_outages({send_call_without_bye, send_call, 5, kWithAllNodes, kGateway});
}

TEST(MissedSignalingTest, LateMessageStaysInItsCall) {
  const auto precedes_late_message = [](const Steps& steps, size_t first, size_t last) {
    return first > find_step(steps, "first:BYE") && last < find_step(steps, "late");
  };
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

// README.md describes these known issues.
TEST(MissedSignalingTest, KnownIssueOutageHidesAnOutcomeAndTheNextInvite) {
  OutageRun run({send_call, send_call, 5});
  const Steps steps = run.get_script().get_steps();
  const auto violations = run.find_violations(find_outcome_step(steps), find_step(steps, "second:ACK"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "foreign");
}

TEST(MissedSignalingTest, KnownIssueOutageHidesAByeAndTheSetupOfACallWithBothTags) {
  OutageRun run({send_call_with_constant_tag, send_call_with_constant_tag, 5});
  const Steps steps = run.get_script().get_steps();
  const auto violations = run.find_violations(find_step(steps, "first:BYE"), find_step(steps, "second:ACK"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "foreign");
}

TEST(MissedSignalingTest, KnownIssueLateReinviteAndAnOutageMixTwoCallsOnARelay) {
  OutageRun run({send_call, send_call, 50, kWithAllNodes, kGateway, false, send_late_reinvite<kCaller>});
  const Steps steps = run.get_script().get_steps();
  const auto violations =
      run.find_violations(find_step(steps, "late:INVITE/200"), find_step(steps, "second"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "foreign");
}

}  // namespace
}  // namespace callcap::testing
