"""Runs `callcap split` on legs that share an identifier but no number, and on a CSeq that restarts."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture
from link_assertions import HEADERS, IDENTIFIERS, assert_declared_links, list_manifests
from test_split_cases import split_manifests

MEDIA = (CALLER, 4000), (SERVER, 6000), (SERVER, 6002), (CALLEE, 4000)


def make_dialog(capture: LabelledCapture, call: str, identifier: str, is_incoming: bool) -> Dialog:
    hosts, number = ((CALLER, SERVER), "442079460000") if is_incoming else ((SERVER, CALLEE), "2001")
    return Dialog(capture, call, *hosts, from_number="anonymous", to_number=number, **IDENTIFIERS[identifier])


@pytest.mark.parametrize(("identifier", "routing_time"), [("icid", 0.01), ("header", 2)])
@pytest.mark.parametrize("course", ["plain", "slow_answer", "announcement", "failover", "busy", "cancel"])
def test_declared_header_links_legs_without_a_common_number(
        identifier: str, routing_time: float, course: str, tmp_path: Path) -> None:
    capture, time = LabelledCapture(), routing_time
    incoming, outgoing = (make_dialog(capture, "a", identifier, value) for value in (True, False))
    incoming.send_invite(0, MEDIA[0])
    if course == "failover":
        attempt = make_dialog(capture, "a", identifier, False)
        attempt.send_invite(time, (SERVER, 6004))
        attempt.send_message(time + 0.99, "INVITE", 503)
        time += 1
    outgoing.send_invite(time, MEDIA[2])
    time += 2
    if course == "busy":
        outgoing.send_message(time, "INVITE", 486)
        incoming.send_message(time + 0.01, "INVITE", 486)
    elif course == "cancel":
        for dialog, delay in (incoming, 0.001), (outgoing, 0.03):
            dialog.send_message(time + delay, "CANCEL")
            dialog.send_message(time + 10 * delay, "INVITE", 487)
    else:
        outgoing.send_answer(time, MEDIA[3])
        answer_times = {"announcement": 0.005, "slow_answer": time + 0.3}
        incoming.send_answer(answer_times.get(course, time + 0.01), MEDIA[1])
        capture.send_audio("a", time + 0.4, time + 10, *MEDIA)
        outgoing.send_bye(time + 10, is_from_callee=True)
        incoming.send_bye(time + 10.02, is_from_callee=True)
    assert_declared_links(capture, tmp_path, HEADERS[identifier])


@pytest.mark.parametrize(("status", "second_start"),
                         [(302, 0.012), (302, 1.01), (407, 0.012), (407, 1.01), (486, 0.012), (0, 2)])
@pytest.mark.parametrize("final_status", [302, 486])
def test_abandoned_attempt_joins_the_call(status: int, second_start: float, final_status: int,
                                          tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming, first, second = (make_dialog(capture, "a", "icid", value) for value in (True, False, False))
    incoming.send_invite(0, MEDIA[0])
    first.send_message(0.01, "INVITE", media=(SERVER, 6004))
    if status:
        first.send_message(1, "INVITE", status)
    second.send_invite(second_start, MEDIA[2])
    second.send_message(4, "INVITE", final_status)
    incoming.send_message(4.01, "INVITE", final_status)
    assert_declared_links(capture, tmp_path, HEADERS["icid"])


@pytest.mark.parametrize(("status", "second_start"), [(302, 4.01), (407, 3.002), (486, 3.002)])
def test_abandoned_attempt_after_a_menu_joins_the_call(status: int, second_start: float,
                                                       tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming, first, second = (make_dialog(capture, "a", "icid", value) for value in (True, False, False))
    first.send_invite(3, (SERVER, 6004))
    first.send_message(4, "INVITE", status)
    for dialog, start, end, media in (incoming, 0, 9, MEDIA[:2]), (second, second_start, 9.02, MEDIA[2:]):
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 2, media[1])
        capture.send_audio("a", start + 2.055, 9, *media)
        dialog.send_bye(end)
    assert_declared_links(capture, tmp_path, HEADERS["icid"])


@pytest.mark.parametrize("is_callee_update", [False, True])
@pytest.mark.parametrize("direction", ["inactive", "sendonly"])
def test_repeated_answer_does_not_restore_its_direction(direction: str, is_callee_update: bool,
                                                        tmp_path: Path) -> None:
    capture, lines = LabelledCapture(), f"a={direction}\r\n"
    dialog = Dialog(capture, "a", CALLER, SERVER)
    dialog.send_invite(0, MEDIA[0])
    dialog.send_message(0.5, "INVITE", 183, MEDIA[1], sdp_lines=lines)
    dialog.send_message(1, "UPDATE", 0, MEDIA[is_callee_update], 2, is_callee_update)
    dialog.send_message(1.02, "UPDATE", 200, MEDIA[not is_callee_update], 2, is_callee_update)
    dialog.send_message(2, "INVITE", 200, MEDIA[1], sdp_lines=lines)
    dialog.send_message(2.02, "ACK")
    dialog.send_bye(20)
    capture.write_case(tmp_path, allow_gaps=False)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert {finding["kind"] for finding in manifest["findings"]} == {"no_audio"}


def test_late_link_keeps_the_order_of_simultaneous_packets(tmp_path: Path) -> None:
    test_declared_header_links_legs_without_a_common_number("tag", 2, "announcement", tmp_path)


def test_from_tag_links_a_leg_that_follows_an_announcement(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for is_incoming, start, end, media in (True, 0, 14.02, MEDIA[:2]), (False, 2.003, 14, MEDIA[2:]):
        dialog = make_dialog(capture, "a", "tag", is_incoming)
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 0.005, media[1])
        capture.send_audio("a", start + 0.05, 14, *media)
        dialog.send_bye(end, is_from_callee=True)
    assert_declared_links(capture, tmp_path, HEADERS["tag"])


@pytest.mark.parametrize("prefix", ["", "sbc1-"])
@pytest.mark.parametrize(("to_number", "end", "expected_reasons"), [
    ("442079460000", 10.02, [set()]), ("442079460000", 7, [set()]), ("2001", 10.02, [{"ambiguous"}] * 2),
    ("2001", 7, [{"ambiguous"}] * 2), ("2001", 100, [set()] * 2)])
def test_from_tag_of_an_answered_call_needs_both_numbers(prefix: str, to_number: str, end: float,
                                                         expected_reasons: list, tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, from_tag=prefix + incoming.from_tag, to_number=to_number)
    for dialog, start, stop, media in (incoming, 0, 10, MEDIA[:2]), (outgoing, 3, end, MEDIA[2:]):
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 1, media[1])
        capture.send_audio("a", start + 1.05, stop, *media)
        dialog.send_bye(stop)
    manifests = list_manifests(capture, tmp_path)
    assert [{gap["reason"] for gap in manifest["gaps"]} for manifest in manifests] == expected_reasons


def test_new_from_tag_after_an_unacknowledged_challenge_continues_the_call(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for start, status in (0, 407), (0.1, 486):
        dialog = Dialog(capture, "a", CALLER, SERVER, "one-id")
        dialog.send_invite(start, MEDIA[0])
        dialog.send_message(start + 0.05, "INVITE", status)
    capture.assert_dumps(tmp_path)


CREDENTIALS = 'Proxy-Authorization: Digest username="alice", nonce="1f2e3d4c"\r\n'


@pytest.mark.parametrize("hosts", [(CALLER, SERVER), (SERVER, CALLEE), (SERVER, RELAY)])
@pytest.mark.parametrize(("statuses", "pause", "headers"),
                         [([407], 0.05, ""), ([401, 407], 20, CREDENTIALS), ([422, 302], 0.05, "")])
@pytest.mark.parametrize("final_status", [200, 486])
def test_new_from_tag_after_a_challenge_continues_the_call(
        hosts: tuple[str, str], statuses: list[int], pause: float, headers: str, final_status: int,
        tmp_path: Path) -> None:
    capture, media = LabelledCapture(), [(host, 4000) for host in hosts]
    for index, status in enumerate([*statuses, final_status]):
        start = index * (pause + 0.05)
        dialog = Dialog(capture, "a", *hosts, "one-id", invite_headers=headers if index else "")
        dialog.send_invite(start, media[0])
        if status == 200:
            dialog.send_answer(start + 1, media[1])
            capture.send_audio("a", start + 1.05, start + 50, *media)
            dialog.send_bye(start + 50)
        else:
            dialog.send_message(start + 0.05, "INVITE", status)
            dialog.send_message(start + 0.06, "ACK")
    capture.assert_dumps(tmp_path)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "second")
    assert manifest["final_status"] == final_status


@pytest.mark.parametrize(("status", "pause", "differences"), [
    (486, 0.05, {}), (407, 2, {"invite_headers": ""}), (407, 35, {}), (407, 0.05, {"to_number": "2001"}),
    (407, 0.05, {"caller": CALLEE})])
def test_other_call_with_the_call_id_of_a_challenge_is_separate(status: int, pause: float, differences: dict,
                                                                tmp_path: Path) -> None:
    capture = LabelledCapture()
    fields = {"caller": CALLER, "callee": SERVER, "call_id": "one-id", "invite_headers": CREDENTIALS}
    for dialog, start in (Dialog(capture, "a", **fields), 0), (Dialog(capture, "b", **fields | differences),
                                                               0.05 + pause):
        dialog.send_invite(start, (dialog.caller, 4000))
        dialog.send_message(start + 0.05, "INVITE", status)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("identifier", ["guid", "name", "tag"])
@pytest.mark.parametrize("interval", [0.02, 0.3, 3])
def test_constant_does_not_link_unrelated_calls(identifier: str, interval: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start, media in ("a", 0, MEDIA[:2]), ("b", interval, MEDIA[2:]):
        dialog = make_dialog(capture, call, identifier, call == "a")
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 1, media[1])
        capture.send_audio(call, start + 1.05, start + 6, *media)
        dialog.send_bye(start + 6)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("is_callee_transaction", [False, True])
@pytest.mark.parametrize("number", [2, 10])
def test_reinvite_with_a_used_cseq_moves_the_media(number: int, is_callee_transaction: bool,
                                                   tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLER, SERVER)
    first_media, second_media = MEDIA[:2], ((CALLER, 4010), (SERVER, 6010))
    dialog.send_invite(0, first_media[0])
    dialog.send_answer(1, first_media[1])
    # The last transaction is a retransmission of the first.
    for time, dialog.branch, cseq, media in ((2, "x", 10, first_media), (4, "y", number, second_media),
                                             (5, "x", 10, first_media)):
        offer, answer = media[::-1] if is_callee_transaction else media
        dialog.send_message(time, "INVITE", 0, offer, cseq, is_callee_transaction)
        dialog.send_message(time + 0.02, "INVITE", 200, answer, cseq, is_callee_transaction)
    capture.send_audio("a", 1.05, 4, *first_media)
    capture.send_audio("a", 4.05, 10, *second_media)
    dialog.send_bye(10)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("rejected_count", [1, 3])
@pytest.mark.parametrize(("delay", "last_start"), [(0, 3), (0, 45), (2, 5), (30, 45)])
def test_legs_that_name_a_rejected_first_leg_are_one_call(rejected_count: int, delay: int, last_start: int,
                                                          tmp_path: Path) -> None:
    capture, header = LabelledCapture(), "X-CID: first-1\r\n"
    for index in range(rejected_count):
        fields = {"invite_headers": header} if index else {"call_id": "first-1"}
        rejected = Dialog(capture, "a", SERVER, CALLEE, **fields)
        rejected.send_invite(0.1 * index, (SERVER, 6004))
        rejected.send_message(0.1 * index + 0.05, "INVITE", 503)
    for start, media in (0.1 * rejected_count + delay, MEDIA[1::-1]), (last_start + 0.003, MEDIA[2:]):
        dialog = Dialog(capture, "a", SERVER, media[1][0], invite_headers=header)
        dialog.send_invite(start, media[0])
        dialog.send_answer(start + 1, media[1])
        capture.send_audio("a", start + 1.05, 50, *media)
        dialog.send_bye(50)
    capture.assert_dumps(tmp_path)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "second")
    assert manifest["final_status"] == 200
