"""The findings of calls in which a B2BUA changes or adds a party, through `callcap split`."""

import struct
from pathlib import Path

import pytest
from labelled_capture import SERVER, Dialog, Endpoint, LabelledCapture
from synthetic_call import PACKET_SECONDS
from test_audio_findings import list_findings
from test_split_cases import EXPECTED_FAILURE, split_manifests

CALLER, CALLEE, TARGET = ((f"198.19.0.{number}", 4000 + 10 * number) for number in (1, 2, 3))


def get_server_endpoint(party: Endpoint) -> Endpoint:
    return SERVER, party[1] + 2000


class BridgedCall:
    """CALLER and CALLEE talk through a B2BUA until second 13."""

    def __init__(self) -> None:
        self.capture = LabelledCapture()
        self.incoming = Dialog(self.capture, "a", CALLER[0], SERVER, "root")
        self.incoming.send_invite(0, CALLER)
        self.incoming.send_answer(1.01, get_server_endpoint(CALLER))
        self.outgoing = self.call_party(CALLEE, 0.02, 1)
        self.connect_parties(1.1, 13, CALLER, CALLEE)

    def call_party(self, party: Endpoint, start: float, answer_time: float) -> Dialog:
        dialog = Dialog(self.capture, "a", SERVER, party[0], invite_headers="X-CID: root\r\n")
        dialog.send_invite(start, get_server_endpoint(party))
        dialog.send_answer(answer_time, party)
        return dialog

    def send_stream(self, start: float, end: float, sender: Endpoint | None,
                    receiver: Endpoint | None) -> None:
        """None is the B2BUA itself."""
        hops = [(sender, get_server_endpoint(sender))] if sender else []
        hops += [(get_server_endpoint(receiver), receiver)] if receiver else []
        ssrc, number = (self.capture.random.getrandbits(count) for count in (32, 15))
        for index in range(round((end - start) / PACKET_SECONDS)):
            data = struct.pack("!BBHII", 0x80, 0, number + index, 160 * index, ssrc)
            data += self.capture.random.randbytes(20)
            for hop_index, hop in enumerate(hops):
                self.capture.send_udp("a", start + index * PACKET_SECONDS + hop_index / 2000, *hop, data)

    def connect_parties(self, start: float, end: float, first: Endpoint, second: Endpoint | None) -> None:
        self.send_stream(start, end, first, second)
        self.send_stream(start, end, second, first)

    def end_call(self, directory: Path, time: float, *dialogs: Dialog) -> list[tuple[str, str]]:
        """Returns the findings."""
        for dialog in dialogs:
            dialog.send_bye(time)
        self.capture.write_case(directory, allow_gaps=False)
        [manifest] = split_manifests(directory / "input", directory / "calls")
        return list_findings(manifest)


@pytest.mark.parametrize("is_forwarded", [True, False])
@pytest.mark.parametrize(("transferor_end", "has_ringback"), [(21.05, True), (13.02, False)])
def test_party_without_hold_awaits_a_ringing_target(transferor_end: float, has_ringback: bool,
                                                    is_forwarded: bool, tmp_path: Path) -> None:
    call = BridgedCall()
    target = call.call_party(TARGET, 13.01, 21)
    call.send_stream(13, 21, CALLER, None)
    if has_ringback:
        call.send_stream(13, 21, None, CALLER)
    call.outgoing.send_bye(transferor_end)
    call.send_stream(21.1, 50, TARGET, CALLER)
    call.send_stream(21.1, 50, CALLER, TARGET if is_forwarded else None)
    expected_kinds = [] if is_forwarded else ["one_way_audio", "media_not_forwarded"]
    assert call.end_call(tmp_path, 50, call.incoming, target) == [
        (kind, "caller_to_callee") for kind in expected_kinds]


def test_silent_target_that_replaces_the_caller_is_no_recorder(tmp_path: Path) -> None:
    call = BridgedCall()
    target = call.call_party(TARGET, 9, 11)
    call.incoming.send_bye(13.02)
    call.send_stream(13.05, 30, CALLEE, TARGET)
    assert call.end_call(tmp_path, 30, call.outgoing, target) == [("one_way_audio", "caller_to_callee")]


@pytest.mark.parametrize("answer_time", [1, pytest.param(30, marks=EXPECTED_FAILURE)])
def test_unforwarded_audio_is_found_after_music_with_the_same_ssrc(answer_time: int, tmp_path: Path) -> None:
    capture, end = LabelledCapture(), answer_time + 20
    incoming = Dialog(capture, "a", CALLER[0], SERVER, "root")
    outgoing = Dialog(capture, "a", SERVER, CALLEE[0], invite_headers="X-CID: root\r\n")
    incoming.send_invite(0, CALLER)
    incoming.send_answer(0.1, get_server_endpoint(CALLER))
    outgoing.send_invite(answer_time - 0.7, get_server_endpoint(CALLEE))
    outgoing.send_answer(answer_time - 0.05, CALLEE)
    for index in range(10, round(end / PACKET_SECONDS)):
        time, header = index * PACKET_SECONDS, struct.pack("!BBHI", 0x80, 0, index, 160 * index)
        payload = capture.random.randbytes(20)
        capture.send_udp("a", time, CALLER, get_server_endpoint(CALLER), header + b"1111" + payload[::-1])
        if time >= answer_time:
            capture.send_udp("a", time, CALLEE, get_server_endpoint(CALLEE), header + b"2222" + payload)
        capture.send_udp("a", time + 0.0005, get_server_endpoint(CALLER), CALLER, header + b"3333" + payload)
    for dialog in incoming, outgoing:
        dialog.send_bye(end)
    capture.write_case(tmp_path, allow_gaps=False)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    assert ("media_not_forwarded", "caller_to_callee") in list_findings(manifest)
