"""Runs `callcap split` on calls that a B2BUA without a sniffer returns to the cluster."""

import json
from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture

B2BUA = CALLEE
OTHER_NUMBERS = {"from_number": "13035550199", "to_number": "2001"}


def send_dialog(dialog: Dialog, start: float, answer_time: float, port: int) -> None:
    dialog.send_invite(start, (dialog.caller, port))
    dialog.send_answer(answer_time, (dialog.callee, port))
    endpoints = (dialog.caller, port), (dialog.callee, port)
    dialog.capture.send_audio(dialog.call, answer_time + 0.1, start + 6, *endpoints)
    dialog.send_bye(start + 6)


@pytest.mark.parametrize("node", [SERVER, RELAY])
@pytest.mark.parametrize("first_answer_time", [0.02, 1.05])
@pytest.mark.parametrize(("host", "numbers"), [(B2BUA, {}), (B2BUA, {"to_number": "2001"}), (CALLER, {})])
@pytest.mark.parametrize("link",
                         [{"invite_headers": "X-CID: a81f03c2d9e4\r\n"}, {"call_id": "a81f03c2d9e4-b2b_1"}])
def test_returned_leg_joins_the_call(link: dict, host: str, numbers: dict, first_answer_time: float,
                                     node: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_dialog(Dialog(capture, "a", SERVER, B2BUA, "a81f03c2d9e4"), 0, first_answer_time, 4000)
    send_dialog(Dialog(capture, "a", host, node, **link, **numbers), 0.1, 1, 4002)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("node", [SERVER, RELAY])
@pytest.mark.parametrize(("host", "start", "numbers", "has_gaps"), [
    (B2BUA, 0.1, OTHER_NUMBERS, True), (CALLER, 0.1, OTHER_NUMBERS, False), (B2BUA, 7, {}, False)])
def test_unconfirmed_call_id_links_nothing(host: str, start: float, numbers: dict, has_gaps: bool, node: str,
                                           tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_dialog(Dialog(capture, "a", SERVER, B2BUA, "a81f03c2d9e4"), 0, 1.05, 4000)
    send_dialog(Dialog(capture, "b", host, node, invite_headers="X-CID: a81f03c2d9e4\r\n", **numbers), start,
                start + 1, 4002)
    capture.assert_dumps(tmp_path, allow_gaps=has_gaps)
    gaps = [json.loads(path.read_text())["gaps"] for path in (tmp_path / "calls").glob("*.json")]
    assert [bool(call_gaps) for call_gaps in gaps] == [has_gaps] * 2


@pytest.mark.parametrize("node", [SERVER, RELAY])
def test_numbers_select_among_calls_with_one_call_id(node: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, (call, numbers) in enumerate([("a", {}), ("b", {"to_number": "2001"})]):
        parent = Dialog(capture, call, SERVER, B2BUA, "a81f03c2d9e4", **numbers)
        send_dialog(parent, index / 100, 1.05, 4000 + 4 * index)
        send_dialog(Dialog(capture, call, B2BUA, node, invite_headers="X-CID: a81f03c2d9e4\r\n", **numbers),
                    0.1 + index / 100, 1, 4002 + 4 * index)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("node", [SERVER, RELAY])
def test_returned_leg_that_is_read_after_the_end_of_its_parent(node: str, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for delay, hosts in (0, (CALLER, node)), (0.005, (node, B2BUA)):
        hop = Dialog(capture, "a", *hosts, "a81f03c2d9e4", "from-tag", "to-tag")
        hop.send_invite(delay, (CALLER, 4000))
        hop.send_answer(1 - delay, (B2BUA, 4000))
        hop.send_bye(6 + delay)
    child = Dialog(capture, "a", B2BUA, SERVER, invite_headers="X-CID: a81f03c2d9e4\r\n", hep_delay=3)
    child.send_invite(4, (B2BUA, 4002))
    child.send_message(5, "INVITE", 486)
    capture.assert_late_dumps(tmp_path, 1)
