"""Runs `callcap split` on TLS hops whose HEP copies are incomplete, or reach only one of two nodes."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, ON_TIME_SECONDS, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE, split_manifests

DIALOG_MESSAGES = ("ACK", 0), ("BYE", 0), ("BYE", 200)


def list_gap_reasons(capture: LabelledCapture, directory: Path) -> list[set[str]]:
    capture.write_case(directory, allow_gaps=True)
    return [{gap["reason"] for gap in manifest["gaps"]}
            for manifest in split_manifests(directory / "input", directory / "calls")]


def get_delay_reasons(delay: float) -> set[str]:
    return {"late_copy"} if delay > ON_TIME_SECONDS else set()


def send_call(incoming: Dialog, outgoing: Dialog) -> None:
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(0.01, (CALLER, 4002))
    outgoing.send_message(1, "INVITE", 200, (CALLEE, 4000))
    incoming.send_answer(1.01, (CALLEE, 4002))
    outgoing.send_message(1.04, "ACK")
    for time, dialog, status in (5, incoming, 0), (5.01, outgoing, 0), (5.02, outgoing, 200):
        dialog.send_message(time, "BYE", status, number=2)
    incoming.send_message(5.03, "BYE", 200, number=2)


@pytest.mark.parametrize("delay", [0.001, 3, 20])
@pytest.mark.parametrize(("is_caller_encrypted", "omitted"), [
    (True, ()), (True, DIALOG_MESSAGES), (True, (("INVITE", 0),)), (True, (("INVITE", 200),)),
    *((True, (message,)) for message in DIALOG_MESSAGES),
    (False, ()), (False, DIALOG_MESSAGES), (False, (("INVITE", 200),)), (False, (("BYE", 0),))], ids=str)
def test_message_without_a_copy_gives_a_gap(is_caller_encrypted: bool, omitted: tuple, delay: float,
                                            tmp_path: Path) -> None:
    capture, names = LabelledCapture(), ("call-1", "caller-tag", "callee-tag")
    incoming = Dialog(capture, "a", CALLER, SERVER, *names)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, *names, previous_hop=incoming, cseq_offset=1)
    encrypted = incoming if is_caller_encrypted else outgoing
    encrypted.hep_delay, encrypted.omitted_messages = delay, omitted
    send_call(incoming, outgoing)
    [reasons] = list_gap_reasons(capture, tmp_path)
    assert reasons & {"encrypted", "start_of_input"} if omitted else reasons == get_delay_reasons(delay)


@pytest.mark.parametrize("delay", [0.001, 3])
@pytest.mark.parametrize("hosts", [(SERVER, RELAY, CALLEE), (CALLER, RELAY, SERVER)])
@pytest.mark.parametrize(("named_call_id", "expected_reasons"),
                         [("parent-1", {"ambiguous"}), ("other-1", set())])
def test_both_legs_of_a_b2bua_without_copies_have_gaps(named_call_id: str, expected_reasons: set[str],
                                                       hosts: tuple, delay: float, tmp_path: Path) -> None:
    """The B2BUA runs on RELAY, and only SERVER has copies of the TLS between them."""
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", *hosts[:2], "parent-1")
    outgoing = Dialog(capture, "a", *hosts[1:], invite_headers=f"X-CID: {named_call_id}\r\n")
    (incoming if hosts[0] == SERVER else outgoing).hep_delay = delay
    send_call(incoming, outgoing)
    reasons = sorted(list_gap_reasons(capture, tmp_path), key=len)
    assert reasons == [expected_reasons, expected_reasons | get_delay_reasons(delay)]


@EXPECTED_FAILURE
def test_legs_of_a_b2bua_without_copies_are_one_call(tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_call(Dialog(capture, "a", SERVER, RELAY, "parent-1", hep_delay=0.001),
              Dialog(capture, "a", RELAY, CALLEE, invite_headers="X-CID: parent-1\r\n"))
    assert len(list_gap_reasons(capture, tmp_path)) == 1


@pytest.mark.parametrize("status", [0, 486])
def test_local_answer_after_a_failed_attempt_gives_no_gap(status: int, tmp_path: Path) -> None:
    capture = LabelledCapture()
    incoming = Dialog(capture, "a", CALLER, SERVER, "call-1", "caller-tag", hep_delay=0)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, "call-1", "caller-tag")
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_message(0.01, "INVITE")
    outgoing.send_message(0.5, "INVITE", status)
    incoming.send_answer(1, (SERVER, 6000))
    incoming.send_bye(3)
    assert list_gap_reasons(capture, tmp_path) == [set()]


def test_constant_in_a_tls_leg_gives_forwarded_calls_no_gap(tmp_path: Path) -> None:
    capture, header = LabelledCapture(), "X-CID: trunk-0042\r\n"
    send_call(Dialog(capture, "a", CALLER, RELAY, "call-1", invite_headers=header),
              Dialog(capture, "a", RELAY, CALLEE, "call-1-b2b_1", invite_headers=header))
    other = Dialog(capture, "b", RELAY, SERVER, to_number="2001", invite_headers=header, hep_delay=0)
    other.send_invite(2, (CALLER, 4010))
    other.send_message(3, "INVITE", 486)
    assert list_gap_reasons(capture, tmp_path) == [set(), set()]


def test_transaction_without_any_copy_gives_a_gap(tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLER, SERVER, hep_delay=0, omitted_messages=(("INFO", 0), ("INFO", 200)),
                    has_tls_records=True)
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_answer(1, (SERVER, 6000))
    for status in 0, 200:
        dialog.send_message(2, "INFO", status, number=2)
    dialog.send_bye(3)
    assert list_gap_reasons(capture, tmp_path) == [{"encrypted"}]


def list_possible_gaps(capture: LabelledCapture, directory: Path) -> list[list[tuple[str, str]]]:
    """Asserts that no call has a gap."""
    capture.write_case(directory, allow_gaps=True)
    manifests = split_manifests(directory / "input", directory / "calls")
    assert not any(manifest["gaps"] for manifest in manifests)
    return [[(gap["node"], gap["reason"]) for gap in manifest["possible_gaps"]] for manifest in manifests]


@pytest.mark.parametrize("tls_port", [5061, 5081])
def test_copies_of_a_port_whose_records_are_not_read_may_be_incomplete(tls_port: int, tmp_path: Path) -> None:
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLER, SERVER, hep_delay=0, has_tls_records=True, tls_port=tls_port)
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_answer(1, (SERVER, 6000))
    dialog.send_bye(3)
    assert list_possible_gaps(capture, tmp_path) == [[("server", "encrypted")] * (tls_port != 5061)]


@pytest.mark.parametrize("uses_hep", [False, True])
@pytest.mark.parametrize(("start", "is_in_setup"), [(0.02, True), (3, False)])
def test_unread_records_during_the_setup_may_be_a_parallel_attempt(start: float, is_in_setup: bool,
                                                                   uses_hep: bool, tmp_path: Path) -> None:
    capture, names = LabelledCapture(), ("call-1", "caller-tag", "callee-tag")
    incoming = Dialog(capture, "a", CALLER, SERVER, *names, hep_delay=0 if uses_hep else None,
                      has_tls_records=True)
    send_call(incoming, Dialog(capture, "a", SERVER, CALLEE, *names, previous_hop=incoming))
    attempt = Dialog(capture, "a", SERVER, "198.19.0.4", *names, uses_tls=True, has_tls_records=True)
    attempt.send_invite(start, (CALLER, 4002))
    attempt.send_message(start + 0.5, "INVITE", 486)
    assert list_possible_gaps(capture, tmp_path) == [[("server", "encrypted")] * is_in_setup]
