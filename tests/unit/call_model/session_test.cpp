#include "call_model/session.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

using enum Reuse;
using Command = CommandEvidence::Command;
using Session = CommandEvidence::Session;
using Dialog = CommandEvidence::Dialog;

constexpr Timestamp kStart = kDay;

TEST(SessionTest, OfferAfterAPauseIsUndecidedAndAFailoverIsNot) {
  for (const Session session : {Session::kOpen, Session::kDeleted}) {
    for (const Dialog dialog : {Dialog::kUnknown, Dialog::kOpen}) {
      EXPECT_EQ(decide_reuse({Command::kFirstOffer, session, dialog, /*follows_pause=*/true}), kUndecided);
      EXPECT_EQ(decide_reuse({Command::kFirstOffer, session, dialog, /*follows_pause=*/false}), kSameCall);
    }
  }
}

TEST(SessionTest, OnlyAnOfferOrANewCalleeFollowsTheEndOfACall) {
  EXPECT_EQ(decide_reuse({Command::kFirstOffer, Session::kNone, Dialog::kEnded}), kOtherCall);
  EXPECT_EQ(decide_reuse({Command::kUnknownCallee, Session::kNone, Dialog::kEnded}), kOtherCall);
  EXPECT_EQ(decide_reuse({Command::kOther, Session::kNone, Dialog::kEnded}), kSameCall);
}

TEST(SessionTest, SessionNeedsALaterMessageOrAKnownTag) {
  std::array<Instance, 1> call = {
      {{.has_invite = true, .start = kStart, .answer_time = kStart, .last_time = kStart}}};
  call[0].tag_hashes = {1};
  SessionStart session{.time = kStart + kSecond, .previous_start = kStart};
  EXPECT_EQ(decide_reuse(call, session), kUndecided);
  call[0].end = kStart;
  EXPECT_EQ(decide_reuse(call, session), kOtherCall);
  session.tag_hash = 1;
  EXPECT_EQ(decide_reuse(call, session), kSameCall);
  session.tag_hash = 2;
  call[0].last_time = call[0].end = session.time;
  EXPECT_EQ(decide_reuse(call, session), kSameCall);
}

}  // namespace
}  // namespace callcap
