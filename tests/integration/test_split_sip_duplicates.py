"""Runs `callcap split` on a proxy that sends a collector plain duplicates of its SIP, as siptrace can."""

from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, COLLECTOR, SERVER, Dialog, LabelledCapture
from synthetic_call import encode_udp
from test_split_cases import parse_time_us, split_manifests

UDP_PAYLOAD_OFFSET = 28


@pytest.mark.parametrize("status", [200, 486])
def test_duplicates_give_no_gap(status: int, tmp_path: Path) -> None:
    capture, names = LabelledCapture(), ("call-1", "caller-tag", "callee-tag")
    incoming = Dialog(capture, "a", CALLER, SERVER, *names)
    outgoing = Dialog(capture, "a", SERVER, CALLEE, *names, previous_hop=incoming)
    for dialog, delay in (incoming, 0), (outgoing, 0.01):
        dialog.send_invite(delay, (CALLER, 4000))
        dialog.send_message(1 - delay, "INVITE", status, (CALLEE, 4000) if status == 200 else None)
        dialog.send_message(1.02 + delay, "ACK")
        if status == 200:
            dialog.send_message(2 + delay, "INVITE", 0, (CALLER, 4002), number=2)
            dialog.send_message(2.1 - delay, "INVITE", 200, (CALLEE, 4000), number=2)
            dialog.send_bye(3 + delay)
    capture.frames[SERVER] += [
        (time + 0.0001, encode_udp((SERVER, 5060), (COLLECTOR, 9060), frame[UDP_PAYLOAD_OFFSET:]), call)
        for time, frame, call in capture.frames[SERVER]]
    capture.assert_dumps(tmp_path)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "second")
    assert manifest["final_status"] == status
    assert parse_time_us(manifest["end"]) - parse_time_us(manifest["start"]) < 4 * 10**6
