"""Runs `callcap split` on media whose addresses need more than the plain offer and answer of one hop."""

import struct
from pathlib import Path

import labelled_capture
import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE
from test_split_ice import BINDING_REQUEST
from test_split_indirect_media import encode_stun


def encode_receiver_report(ssrc: int, time: float) -> bytes:
    return struct.pack("!BBH7I", 0x81, 201, 7, ssrc, 1, 0, round(time * 50), 0, 0, 0)


@pytest.mark.parametrize("attribute", ["a=rtcp-mux", "a=rtcp:6051", "a=rtcp:9 IN IP4 0.0.0.0"])
@pytest.mark.parametrize("is_received", [True, False])
@pytest.mark.parametrize(("remote_port", "allow_gaps"),
                         [(4001, True), (50123, True), pytest.param(4001, False, marks=EXPECTED_FAILURE)])
def test_rtcp_with_its_own_ssrc_on_the_default_port(attribute: str, is_received: bool, remote_port: int,
                                                    allow_gaps: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    for start, call in (0, "a"), (30, "b"):
        dialog = Dialog(capture, call, CALLER, SERVER, offer_lines="a=rtcp-mux\r\n")
        dialog.send_invite(start, (CALLER, 4000))
        dialog.send_message(start + 1, "INVITE", 200, (SERVER, 6000), sdp_lines=f"{attribute}\r\n")
        dialog.send_message(start + 1.02, "ACK")
        capture.send_audio(call, start + 1.1, start + 12, (CALLER, 4000), (SERVER, 6000))
        ends = (CALLER, remote_port), (SERVER, 6001)
        for time in 3, 8:
            report = encode_receiver_report(ord(call), time)
            capture.send_udp(call, start + time, *ends[::1 if is_received else -1], report)
        dialog.send_bye(start + 12)
    capture.assert_dumps(tmp_path, allow_gaps)


def test_early_rtcp_stays_out_of_the_call_on_the_ports_below(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for call, offset, start, answer_time in ("a", 0, 0, 1), ("b", 1, 2, 8):
        endpoints = (CALLER, 4000 + offset), (SERVER, 6000 + offset)
        dialog = Dialog(capture, call, CALLER, SERVER, offer_lines="a=rtcp-mux\r\n")
        dialog.send_invite(start, endpoints[0])
        dialog.send_message(answer_time, "INVITE", 200, endpoints[1], sdp_lines="a=rtcp-mux\r\n")
        dialog.send_message(answer_time + 0.02, "ACK")
        capture.send_audio(call, answer_time + 0.1, 14, *endpoints)
        dialog.send_bye(14)
    for time in 3, 4:
        capture.send_udp("", time, *endpoints, encode_receiver_report(0x1234, time))
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize(("old_text", "new_text", "has_gap"), [
    ("\r\n", "\r", False), ("\r\n", "\n", False), ("\r\nc=", "\rc=", False), ("\nc=", "\ni=", True)])
def test_malformed_sdp(old_text: str, new_text: str, has_gap: bool, tmp_path: Path,
                       monkeypatch: pytest.MonkeyPatch) -> None:
    format_sdp = labelled_capture.format_sdp
    monkeypatch.setattr(labelled_capture, "format_sdp",
                        lambda media: format_sdp(media).replace(old_text, new_text))
    capture = LabelledCapture()
    dialog = Dialog(capture, "a", CALLER, SERVER)
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_answer(1, (SERVER, 6000))
    capture.send_audio("a", 1.1, 5, (CALLER, 4000), (SERVER, 6000))
    dialog.send_bye(5)
    capture.assert_dumps(tmp_path, allow_gaps=has_gap)


def test_dtls_of_a_party_on_the_turn_port_gives_no_gap(tmp_path: Path) -> None:
    capture, endpoints = LabelledCapture(), ((CALLER, 5349), (RELAY, 6000))
    dialog = Dialog(capture, "a", CALLER, SERVER)
    dialog.send_invite(0, endpoints[0])
    dialog.send_answer(1, endpoints[1])
    capture.send_audio("a", 1.1, 10, *endpoints)
    for index in range(100):
        record = b"\x17\xfe\xfd" + struct.pack("!QH", index, 100) + capture.random.randbytes(100)
        capture.send_udp("a", 2 + index / 50, *endpoints, record)
    dialog.send_bye(10)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("is_from_callee", [False, True])
@pytest.mark.parametrize("form", ["offer", "late_offer", "update", "retransmission"])
def test_spiral_between_two_hosts_moves_its_ports(form: str, is_from_callee: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    hops = [Dialog(capture, "a", *hosts, call_id="spiral", from_tag="from", to_tag="to")
            for hosts in [(CALLER, SERVER), (SERVER, CALLER)] * 2]
    hosts = CALLER, SERVER, SERVER, CALLER, CALLER, SERVER, SERVER, CALLEE
    first, second = ([(host, port + 2 * index) for index, host in enumerate(hosts)] for port in (4000, 5000))
    for index, hop in enumerate(hops):
        hop.send_invite(index / 100, first[2 * index])
        hop.send_message(1 - index / 100, "INVITE", 200, first[2 * index + 1])
        hop.send_message(1.02 + index / 100, "ACK")
        hop.send_bye(10.1 + index / 100)
    capture.send_audio("a", 1.1, 5, *first)
    step, method = -1 if is_from_callee else 1, "UPDATE" if form == "update" else "INVITE"
    options = {"number": 2, "is_callee_transaction": is_from_callee}
    for index, hop in enumerate(hops[::step]):
        offer, answer = second[::step][2 * index:2 * index + 2]
        for time in (5, 5.005, 5.045) if form == "retransmission" else (5,):
            media = None if form == "late_offer" else offer
            hop.send_message(time + index / 100, method, 0, media, **options)
        hop.send_message(5.1 - index / 100, method, 200, answer, **options)
        if method == "INVITE":
            hop.branch += "ack"
            hop.send_message(5.11 + index / 100, "ACK", 0, offer if form == "late_offer" else None, **options)
    capture.send_audio("a", 5.2, 10, *second)
    capture.assert_dumps(tmp_path)


def send_answered_call(capture: LabelledCapture) -> None:
    dialog = Dialog(capture, "call", CALLER, SERVER)
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_answer(1, (SERVER, 6000))
    capture.send_audio("call", 1.1, 8, (CALLER, 4000), (SERVER, 6000))
    dialog.send_bye(8)


@pytest.mark.parametrize("allow_gaps", [True, pytest.param(False, marks=EXPECTED_FAILURE)])
def test_first_rtcp_with_its_own_ssrc_follows_the_call(allow_gaps: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_answered_call(capture)
    capture.send_udp("call", 9.5, (SERVER, 6001), (CALLER, 4001), encode_receiver_report(7, 9.5))
    capture.assert_dumps(tmp_path, allow_gaps)


@pytest.mark.parametrize("allow_gaps", [True, pytest.param(False, marks=EXPECTED_FAILURE)])
def test_stun_goes_to_a_host_that_is_no_party(allow_gaps: bool, tmp_path: Path) -> None:
    capture = LabelledCapture()
    send_answered_call(capture)
    capture.send_udp("call", 5, (SERVER, 6000), (CALLEE, 3478), encode_stun(BINDING_REQUEST))
    capture.assert_dumps(tmp_path, allow_gaps)
