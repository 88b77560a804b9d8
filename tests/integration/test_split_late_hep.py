"""Runs `callcap split` on calls whose HEP copies are captured later than their other packets."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp
from test_split_cases import EXPECTED_FAILURE

CALL_SECONDS = 5


def send_call(incoming: Dialog, outgoing: Dialog, start: int, media_host: str, has_bye: bool = True) -> None:
    capture, call, end = incoming.capture, incoming.call, start + CALL_SECONDS
    media = [(host, port + 10 * start)
             for host, port in ((CALLER, 4000), (media_host, 6000), (media_host, 6002), (CALLEE, 4000))]
    incoming.send_invite(start, media[0])
    outgoing.send_invite(start + 0.01, media[2])
    outgoing.send_answer(start + 1, media[3])
    incoming.send_answer(start + 1.01, media[1])
    capture.send_audio(call, start + 1.1, end, *media)
    if has_bye:
        incoming.send_bye(end)
        outgoing.send_bye(end + 0.02)
    if media_host == RELAY:
        names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
        offer = {"command": "offer", "sdp": format_sdp(media[0])}
        answer = {"command": "answer", "sdp": format_sdp(media[3]), "to-tag": incoming.to_tag}
        capture.send_ng(call, start + 0.005, offer | names, media[2])
        capture.send_ng(call, start + 1.005, answer | names, media[1])
        capture.send_ng(call, end + 0.005, {"command": "delete"} | names)


@pytest.mark.parametrize("from_tag", ["", "constant-tag"])
@pytest.mark.parametrize(("delay", "pause", "has_bye"), [(2, 1, True), (20, 25, True), (28, 60, True),
                                                         (2, 60, False), (28, 60, False)])
def test_late_copies_keep_calls_with_one_call_id_apart(delay: int, pause: int, has_bye: bool, from_tag: str,
                                                       tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", CALL_SECONDS + pause):
        incoming = Dialog(capture, call, CALLER, SERVER, "constant-id", from_tag, hep_delay=delay)
        outgoing = Dialog(capture, call, SERVER, CALLEE, invite_headers="X-CID: constant-id\r\n")
        send_call(incoming, outgoing, start, SERVER, has_bye or call == "b")
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("delays", [(20, None), (None, 20)])
def test_call_that_ends_before_its_copies_arrive_is_linked(delays: tuple, tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER, "parent-1", hep_delay=delays[0])
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers="X-CID: parent-1\r\n", hep_delay=delays[1])
    send_call(incoming, outgoing, 0, SERVER)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize(("delay", "clock_offset"), [(0.001, 0), (0.001, -2), (2, 0)])
@pytest.mark.parametrize("end", [10, 50])
def test_leg_that_follows_an_announcement_is_linked(delay: float, clock_offset: int, end: int,
                                                    tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER, hep_delay=delay, hep_clock_offset=clock_offset)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n")
    media = (CALLER, 4000), (SERVER, 6000), (SERVER, 6002), (CALLEE, 4000)
    incoming.send_invite(0, media[0])
    incoming.send_answer(0.1, media[1])
    capture.send_audio("a", 0.2, 6, *media[:2])
    outgoing.send_invite(5, media[2])
    outgoing.send_answer(6, media[3])
    capture.send_audio("a", 6.1, end, *media)
    incoming.send_bye(end)
    outgoing.send_bye(end + 0.02)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("has_plain_hop", [True, False])
@pytest.mark.parametrize(("delay", "pause"),
                         [(0.05, 1), (2, 1), (20, 25), pytest.param(20, 1, marks=EXPECTED_FAILURE)])
def test_offer_before_the_copy_of_its_invite_starts_the_next_call(
        delay: float, pause: int, has_plain_hop: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", CALL_SECONDS + pause):
        names = "constant-id", "constant-tag", capture.make_token()
        incoming = Dialog(capture, call, CALLER, SERVER, *names, hep_delay=delay)
        outgoing = Dialog(capture, call, SERVER, CALLEE, *names, hep_delay=None if has_plain_hop else delay)
        send_call(incoming, outgoing, start, RELAY)
    capture.assert_dumps(tmp_path)
