"""A B2BUA that keeps the Call-ID and From tag on both sides, and answers that follow a timeout."""

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture

OTHER_CALLEE = "198.19.0.4"
ACCESS_PATH = (CALLER, 4000), (SERVER, 20000)


def make_dialog(capture, caller, callee, **options):
    contact = f"Contact: <sip:user@{caller}>\r\n"
    return Dialog(capture, "call", caller, callee, "call-id", "from-tag", invite_headers=contact, **options)


def send_next_callee(capture, incoming, start):
    """Calls OTHER_CALLEE at `start`, and ends both sides after its audio."""
    outgoing = make_dialog(capture, SERVER, OTHER_CALLEE)
    outgoing.send_invite(start, (SERVER, 20004))
    outgoing.send_answer(start + 1, (OTHER_CALLEE, 6000))
    capture.send_audio("call", start + 1.1, start + 4, *ACCESS_PATH, (SERVER, 20004), (OTHER_CALLEE, 6000))
    incoming.send_bye(start + 4.1)
    outgoing.send_bye(start + 4.11)


@pytest.mark.parametrize("is_caller_answered", [True, False])
def test_bye_of_the_first_callee_does_not_end_the_callers_side(tmp_path, is_caller_answered):
    capture = LabelledCapture()
    incoming = make_dialog(capture, CALLER, SERVER)
    outgoing = make_dialog(capture, SERVER, CALLEE, to_tag=incoming.to_tag if is_caller_answered else "")
    incoming.send_invite(0, ACCESS_PATH[0])
    outgoing.send_invite(0.01, (SERVER, 20002))
    outgoing.send_answer(0.3, (CALLEE, 6000))
    if is_caller_answered:
        incoming.send_answer(0.31, ACCESS_PATH[1])
    else:
        incoming.send_message(0.31, "INVITE", 183, ACCESS_PATH[1])
        incoming.send_answer(6.21, ACCESS_PATH[1])
    capture.send_audio("call", 0.4, 5, *ACCESS_PATH, (SERVER, 20002), (CALLEE, 6000))
    outgoing.send_bye(5.02, is_from_callee=True)
    send_next_callee(capture, incoming, 5.2)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("cause", ["early_bye", "rejected_cancel", "no_response", "other_answer"])
def test_late_answer_has_the_offer_of_its_attempt(tmp_path, cause):
    capture = LabelledCapture()
    dialog, fork = (make_dialog(capture, SERVER, CALLEE) for _ in range(2))
    fork.branch = dialog.branch
    dialog.send_message(0, "INVITE", media=(SERVER, 20000))
    if cause != "no_response":
        dialog.send_message(0.2, "INVITE", 180)
    if cause == "rejected_cancel":
        dialog.send_message(1, "CANCEL")
        dialog.send_message(1.02, "CANCEL", 481)
    elif cause == "early_bye":
        fork.send_message(0.3, "INVITE", 180)
        fork.send_bye(1)
    elif cause == "other_answer":
        fork.send_answer(30, (CALLEE, 6002))
        fork.send_bye(30.1)
    dialog.send_answer(36, (CALLEE, 6000))
    # The hops outside the cluster delay the server's stream, so that the callee's starts first.
    outside_hops = [(CALLER, 1), (OTHER_CALLEE, 1)] * 80
    capture.send_audio("call", 36.04, 40, (CALLEE, 6000), (SERVER, 20000), *outside_hops)
    dialog.send_bye(40.1)
    capture.assert_dumps(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/spiral-after-answer.md")
def test_call_that_returns_from_another_address_has_one_dump(tmp_path):
    capture = LabelledCapture()
    first, second = make_dialog(capture, SERVER, CALLEE), make_dialog(capture, OTHER_CALLEE, SERVER)
    for dialog, start in (first, 0), (second, 36):
        dialog.send_invite(start, (dialog.caller, 20000 + start))
        dialog.send_answer(start + 1, (dialog.callee, 30000 + start))
        dialog.send_bye(45)
    capture.assert_dumps(tmp_path)
