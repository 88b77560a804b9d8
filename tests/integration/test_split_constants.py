"""Runs `callcap split` on legs that share a value which may be unique or a constant."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE
from test_split_dialogs import IDENTIFIERS

INCOMING, OUTGOING = (CALLER, SERVER), (SERVER, CALLEE)


def send_rejected_leg(capture: LabelledCapture, call: str, hosts: tuple[str, str], start: float, end: float,
                      **fields: str) -> None:
    dialog = Dialog(capture, call, *hosts, **fields)
    dialog.send_invite(start, (hosts[0], 4000 + 2 * round(100 * start)))
    dialog.send_message(end, "INVITE", 486)


def send_coinciding_calls(capture: LabelledCapture, identifier: str) -> None:
    """Sends two unrelated calls without a common number, whose starts and ends seem to be forwarded."""
    for call, hosts, start, end in ("a", INCOMING, 100, 105.02), ("b", OUTGOING, 100.02, 105):
        send_rejected_leg(capture, call, hosts, start, end, from_number=call, to_number=call,
                          **IDENTIFIERS[identifier])


@pytest.mark.parametrize(("identifier", "interval"), [
    ("guid", 3), ("name", 3), ("tag", 3), ("name", 0.02), pytest.param("guid", 0.02, marks=EXPECTED_FAILURE),
    pytest.param("icid", 3, marks=EXPECTED_FAILURE)])
@pytest.mark.parametrize("other_number", ["from_number", "to_number"])
def test_constant_does_not_link_unrelated_calls_with_a_common_number(
        identifier: str, other_number: str, interval: float, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, hosts, start, end in ("a", INCOMING, 0, 10), ("b", OUTGOING, interval, 7):
        send_rejected_leg(capture, call, hosts, start, end, **{other_number: call}, **IDENTIFIERS[identifier])
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("identifier", ["guid", "name", "tag"])
@pytest.mark.parametrize("earlier_hosts", [INCOMING, OUTGOING])
def test_value_of_an_earlier_call_does_not_link_coinciding_calls(
        identifier: str, earlier_hosts: tuple[str, str], tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "earlier", earlier_hosts, 0, 1, **IDENTIFIERS[identifier])
    send_coinciding_calls(capture, identifier)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@EXPECTED_FAILURE
def test_first_calls_with_a_constant_are_separate_although_they_coincide(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_coinciding_calls(capture, "guid")
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize(("is_constant", "header", "field"), [
    (False, "Session-ID", "to_number"), pytest.param(True, "Session-ID", "to_number", marks=EXPECTED_FAILURE),
    (False, "Cisco-Guid", "from_number"), (True, "Cisco-Guid", "from_number"),
])
def test_one_number_suffices_once_another_call_had_another_value(is_constant: bool, header: str, field: str,
                                                                 tmp_path: Path) -> None:
    capture = LabelledCapture()
    first, second = ({"invite_headers": f"{header}: {capture.make_token()}\r\n"} for _ in range(2))
    send_rejected_leg(capture, "first", INCOMING, 0, 1.01, **first)
    send_rejected_leg(capture, "first", OUTGOING, 0.01, 1, to_number="2001", **first)
    if is_constant:
        send_rejected_leg(capture, "earlier", INCOMING, 5, 6, **{field: "2002"}, **second)
    send_rejected_leg(capture, "a", INCOMING, 10, 20, **second)
    send_rejected_leg(capture, "b" if is_constant else "a", OUTGOING, 13, 17, to_number="2001", **second)
    capture.assert_dumps(tmp_path, allow_gaps=is_constant)


@pytest.mark.parametrize("identifier", ["guid", "tag"])
def test_constant_links_legs_with_a_common_number_and_a_forwarded_end(identifier: str,
                                                                      tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 10), ("c", 200):
        fields = {"from_number": call, **IDENTIFIERS[identifier]}
        send_rejected_leg(capture, call, INCOMING, start, start + 1.01, **fields)
        send_rejected_leg(capture, call, OUTGOING, start + 0.01, start + 1, to_number="2001", **fields)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize(("identifier", "start"),
                         [("icid", 3), ("tag", 0.02), pytest.param("guid", 3, marks=EXPECTED_FAILURE)])
def test_first_unique_value_links_legs_with_one_number_and_no_forwarded_outcome(identifier: str, start: float,
                                                                                tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_rejected_leg(capture, "a", INCOMING, 0, 10, **IDENTIFIERS[identifier])
    send_rejected_leg(capture, "a", OUTGOING, start, 7, to_number="2001", **IDENTIFIERS[identifier])
    capture.assert_dumps(tmp_path)
