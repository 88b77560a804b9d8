"""A B2BUA that keeps the Call-ID and From tag on both sides, and answers that follow a timeout."""

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from synthetic_call import START_SECONDS
from test_split_cases import EXPECTED_FAILURE, parse_time_us, split_manifests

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


@pytest.mark.parametrize(("is_caller_answered", "next_start"),
                         [(True, 5.2), (False, 5.2), (True, 9), (True, 100)])
def test_bye_of_the_first_callee_does_not_end_the_callers_side(tmp_path, is_caller_answered, next_start):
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
    send_next_callee(capture, incoming, next_start)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("course", ["silent_pause", "rejected_info", "no_bye"])
def test_announcement_long_after_the_bye_of_the_callee_is_in_the_dump(tmp_path, course):
    capture = LabelledCapture()
    incoming = make_dialog(capture, CALLER, SERVER)
    outgoing = make_dialog(capture, SERVER, CALLEE, to_tag=incoming.to_tag)
    incoming.send_invite(0, ACCESS_PATH[0])
    outgoing.send_invite(0.01, (SERVER, 20002))
    outgoing.send_answer(0.3, (CALLEE, 6000))
    incoming.send_answer(0.31, ACCESS_PATH[1])
    capture.send_audio("call", 0.4, 5, *ACCESS_PATH, (SERVER, 20002), (CALLEE, 6000))
    outgoing.send_bye(5.02, is_from_callee=True)
    if course == "rejected_info":
        incoming.send_message(6, "INFO", number=2)
        incoming.send_message(6.01, "INFO", 481, number=2)
    capture.send_audio("call", 9, 70, *ACCESS_PATH)
    if course != "no_bye":
        incoming.send_bye(70.1)
    capture.assert_dumps(tmp_path)


def get_end(capture, directory):
    """Returns the end reason of the only call, and its end in whole seconds."""
    capture.write_case(directory, allow_gaps=False)
    [manifest] = split_manifests(directory / "input", directory / "calls")
    return manifest["end_reason"], manifest["end"] and parse_time_us(manifest["end"]) // 10**6 - START_SECONDS


@pytest.mark.parametrize("is_from_callee", [True, False])
def test_bye_that_is_not_forwarded_ends_the_call(tmp_path, is_from_callee):
    capture = LabelledCapture()
    incoming = make_dialog(capture, CALLER, SERVER)
    outgoing = make_dialog(capture, SERVER, CALLEE, to_tag=incoming.to_tag)
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(0.01, (CALLER, 4000))
    outgoing.send_answer(0.3, (CALLEE, 6000))
    incoming.send_answer(0.31, (CALLEE, 6000))
    (outgoing if is_from_callee else incoming).send_bye(5, is_from_callee)

    assert get_end(capture, tmp_path) == ("bye", 5)


@pytest.mark.parametrize("cause",
                         ["rejected_info", "rejected_invite", "late_rejected_invite", "unresponsive_fork"])
def test_bye_that_is_not_forwarded_ends_the_call_despite_other_messages(tmp_path, cause):
    capture = LabelledCapture()
    incoming = make_dialog(capture, CALLER, SERVER)
    outgoing = make_dialog(capture, SERVER, CALLEE, to_tag=incoming.to_tag)
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(0.01, (CALLER, 4000))
    outgoing.send_answer(0.3, (CALLEE, 6000))
    incoming.send_answer(0.31, (CALLEE, 6000))
    outgoing.send_bye(5, is_from_callee=True)
    if cause == "unresponsive_fork":
        make_dialog(capture, SERVER, OTHER_CALLEE).send_message(0.02, "INVITE", media=(CALLER, 4000))
    else:
        time = 15 if cause == "late_rejected_invite" else 5.5
        method, media = ("INFO", None) if cause == "rejected_info" else ("INVITE", (CALLER, 4000))
        incoming.send_message(time, method, media=media, number=2)
        incoming.send_message(time + 0.01, method, 481, number=2)

    # The caller's side lasts until the 481.
    assert get_end(capture, tmp_path) == ("bye", 15 if cause == "late_rejected_invite" else 5)


def test_rejected_cancel_without_a_final_response_ends_the_call(tmp_path):
    capture = LabelledCapture()
    dialog = make_dialog(capture, SERVER, CALLEE)
    dialog.send_invite(0, (SERVER, 20000))
    dialog.send_message(4, "CANCEL")
    dialog.send_message(4.02, "CANCEL", 481)

    assert get_end(capture, tmp_path) == ("no_response", 4)


def test_quick_redial_after_a_call_without_a_bye_is_another_call(tmp_path):
    capture = LabelledCapture()
    for call, start in ("first", 0), ("second", 9):
        dialog = Dialog(capture, call, CALLER, SERVER, "call-id", "from-tag", cseq_offset=start)
        path = (CALLER, 4000 + 2 * start), (SERVER, 20000 + 2 * start)
        dialog.send_invite(start, path[0])
        dialog.send_answer(start + 1, path[1])
        capture.send_audio(call, start + 1.1, start + 6, *path)
    dialog.send_bye(15.1)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@EXPECTED_FAILURE
def test_ignored_late_answer_withholds_no_audio_of_the_next_call(tmp_path):
    capture = LabelledCapture()
    dialog, fork = (make_dialog(capture, SERVER, CALLEE) for _ in range(2))
    fork.branch = dialog.branch
    dialog.send_invite(0, (SERVER, 20000))
    dialog.send_answer(1, (CALLEE, 6000))
    dialog.send_bye(2)
    fork.send_message(5.2, "INVITE", 200, (CALLEE, 6002))
    following = Dialog(capture, "next", CALLER, SERVER)
    following.send_invite(4, ("192.168.1.2", 4000))
    following.send_answer(5, (SERVER, 20000))
    capture.send_audio("next", 5.3, 12, (OTHER_CALLEE, 41000), (SERVER, 20000))
    following.send_bye(12.1)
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


def test_call_that_returns_from_another_address_has_one_dump(tmp_path):
    capture = LabelledCapture()
    first, second = make_dialog(capture, SERVER, CALLEE), make_dialog(capture, OTHER_CALLEE, SERVER)
    for dialog, start in (first, 0), (second, 36):
        dialog.send_invite(start, (dialog.caller, 20000 + start))
        dialog.send_answer(start + 1, (dialog.callee, 30000 + start))
        path = (dialog.caller, 20000 + start), (dialog.callee, 30000 + start)
        capture.send_audio("call", start + 1.1, 45, *path)
        dialog.send_bye(45)
    capture.assert_dumps(tmp_path)
