#include "dialog/dialog_state.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace callcap::dialog {
namespace {

// One hop from an outside caller to this node.
class DialogStateTest : public testing::Test {
 protected:
  // `status` is 0 for a request.
  DialogChange apply_message(std::string_view method, int status, std::string_view branch,
                             bool has_tag = true) {
    const std::string text = fmt::format(
        "{}\r\nVia: SIP/2.0/UDP caller;branch={}\r\nFrom: <sip:a@b>;tag=a\r\nTo: <sip:c@d>{}\r\n"
        "Call-ID: call\r\nCSeq: 1 {}\r\nContent-Length: 0\r\n\r\n",
        status == 0 ? fmt::format("{} sip:c@d SIP/2.0", method) : fmt::format("SIP/2.0 {} Reason", status),
        branch, has_tag ? ";tag=c" : "", method);
    const SipMessage message = parse_sip_message(text).value();
    const SessionDescription no_sdp;
    now += kSecond;
    const DialogChange change = state.apply_event({.message = message,
                                                   .description = no_sdp,
                                                   .early_session = no_sdp,
                                                   .hop = {{.host = 7}, {.host = kLocalHost}},
                                                   .tag_hash = has_tag ? 1U : 0U,
                                                   .time = now,
                                                   .expects_all_messages = true});
    state.update_end(now, now, /*is_held_open=*/false);
    return change;
  }

  DialogStateTest() { apply_message("INVITE", 0, "invite", /*has_tag=*/false); }

  DialogState state;
  Timestamp now = 0;
};

TEST_F(DialogStateTest, AnsweredDialogEndsWithItsBye) {
  EXPECT_TRUE(apply_message("INVITE", 200, "invite").changes_record);
  EXPECT_FALSE(apply_message("ACK", 0, "ack").implies_missing_message);
  EXPECT_EQ(state.get_end(), 0);
  apply_message("BYE", 0, "bye");
  EXPECT_EQ(state.get_answer_time(), 2 * kSecond);
  EXPECT_EQ(state.get_end(), now);
  EXPECT_EQ(state.get_end_reason(), EndReason::kBye);
}

TEST_F(DialogStateTest, AckWithoutAResponseIsTheAnswerAndLacksItUntilItArrives) {
  EXPECT_TRUE(apply_message("ACK", 0, "ack").implies_missing_message);
  EXPECT_EQ(state.get_answer_time(), now);
  EXPECT_TRUE(state.lacks_messages());
  apply_message("INVITE", 200, "invite");
  EXPECT_FALSE(state.lacks_messages());
}

TEST_F(DialogStateTest, AckWithTheBranchOfItsInviteIsNoAnswer) {
  EXPECT_TRUE(apply_message("ACK", 0, "invite").implies_missing_message);
  EXPECT_EQ(state.get_answer_time(), 0);
}

TEST_F(DialogStateTest, AttemptWithoutAResponseTimesOutOnce) {
  EXPECT_FALSE(state.expire_attempt(now + kTransactionTimeout - 1));
  EXPECT_TRUE(state.expire_attempt(now + kTransactionTimeout));
  EXPECT_FALSE(state.expire_attempt(now + kTransactionTimeout));
  EXPECT_TRUE(state.update_end(now + kTransactionTimeout, now, /*is_held_open=*/false));
  EXPECT_EQ(state.get_end(), now);
}

}  // namespace
}  // namespace callcap::dialog
