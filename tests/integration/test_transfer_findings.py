"""The findings of calls in which a B2BUA changes or adds a party, through `callcap split`."""

import struct
from pathlib import Path

import pytest
from labelled_capture import SERVER, Dialog, Endpoint, LabelledCapture
from synthetic_call import PACKET_SECONDS
from test_audio_findings import list_findings
from test_split_cases import split_manifests

CALLER, CALLEE, TARGET = ((f"198.19.0.{number}", 4000 + 10 * number) for number in (1, 2, 3))


def get_server_endpoint(party: Endpoint) -> Endpoint:
    return SERVER, party[1] + 2000


class B2buaCall:
    def __init__(self, nat_parties: tuple[Endpoint, ...] = ()) -> None:
        self.capture, self.nat_parties = LabelledCapture(), nat_parties

    def get_sdp_endpoint(self, party: Endpoint) -> Endpoint:
        return ("192.168.1.2", party[1] + 100) if party in self.nat_parties else party

    def call_party(self, party: Endpoint, start: float, answer_time: float) -> Dialog:
        dialog = Dialog(self.capture, "a", SERVER, party[0], invite_headers="X-CID: root\r\n")
        dialog.send_invite(start, get_server_endpoint(party))
        dialog.send_answer(answer_time, self.get_sdp_endpoint(party))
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


class BridgedCall(B2buaCall):
    """CALLER and CALLEE talk through a B2BUA until second 13."""

    def __init__(self, nat_parties: tuple[Endpoint, ...] = ()) -> None:
        super().__init__(nat_parties)
        self.incoming = Dialog(self.capture, "a", CALLER[0], SERVER, "root")
        self.incoming.send_invite(0, self.get_sdp_endpoint(CALLER))
        self.incoming.send_answer(1.01, get_server_endpoint(CALLER))
        self.outgoing = self.call_party(CALLEE, 0.02, 1)
        self.connect_parties(1.1, 13, CALLER, CALLEE)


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


@pytest.mark.parametrize("is_forwarded", [True, False])
@pytest.mark.parametrize("is_transcoded", [True, False])
@pytest.mark.parametrize("answer_time", [1, 30])
def test_unforwarded_audio_is_found_after_music_with_the_same_ssrc(
        answer_time: int, is_transcoded: bool, is_forwarded: bool, tmp_path: Path) -> None:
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
            agent_header = b"\x80\x12" + header[2:] if is_transcoded else header
            agent_payload = capture.random.randbytes(20) if is_transcoded else payload
            capture.send_udp("a", time, CALLEE, get_server_endpoint(CALLEE),
                             agent_header + b"2222" + agent_payload)
            if is_forwarded:
                capture.send_udp("a", time + 0.0005, get_server_endpoint(CALLEE), CALLEE,
                                 agent_header + b"4444" + agent_payload[::-1])
        capture.send_udp("a", time + 0.0005, get_server_endpoint(CALLER), CALLER, header + b"3333" + payload)
    for dialog in incoming, outgoing:
        dialog.send_bye(end)
    capture.write_case(tmp_path, allow_gaps=False)
    [manifest] = split_manifests(tmp_path / "input", tmp_path / "calls")
    expected_kinds = [] if is_forwarded else ["one_way_audio", "media_not_forwarded"]
    assert list_findings(manifest) == [(kind, "caller_to_callee") for kind in expected_kinds]


@pytest.mark.parametrize("fault", ["", "silent_target", "silent_transferor", "not_forwarded"])
@pytest.mark.parametrize("outcome", ["transfer", "conference"])
@pytest.mark.parametrize("transferor", [CALLER, CALLEE])
@pytest.mark.parametrize("nat_parties", [(), (TARGET,), (CALLER, CALLEE, TARGET)])
def test_consultation_has_findings(nat_parties: tuple[Endpoint, ...], transferor: Endpoint, outcome: str,
                                   fault: str, tmp_path: Path) -> None:
    call = BridgedCall(nat_parties)
    is_caller = transferor == CALLER
    held_party = CALLEE if is_caller else CALLER
    held, consulting = (call.outgoing, call.incoming) if is_caller else (call.incoming, call.outgoing)
    media = [get_server_endpoint(held_party), call.get_sdp_endpoint(held_party)]
    for time, number, offer, answer in (13, 2, "sendonly", "recvonly"), (30, 3, "sendrecv", "sendrecv"):
        held.send_message(time, "INVITE", 0, media[0], number, not is_caller, f"a={offer}\r\n")
        held.send_message(time + 0.01, "INVITE", 200, media[1], number, not is_caller, f"a={answer}\r\n")
    call.send_stream(13.1, 30, None, held_party)
    target = call.call_party(TARGET, 13.01, 15)
    if fault != "silent_target":
        call.send_stream(15.1, 30, TARGET, transferor)
    if fault != "silent_transferor":
        call.send_stream(15.1, 30, transferor, None if fault == "not_forwarded" else TARGET)
    call.connect_parties(30.1, 60, held_party, TARGET)
    if outcome == "conference":
        call.connect_parties(30.1, 60, transferor, None)
    consulting.send_bye(60 if outcome == "conference" else 30.02)
    findings = call.end_call(tmp_path, 60, held, target)
    expected_kinds = {"": [], "not_forwarded": ["one_way_audio", "media_not_forwarded"]}
    assert [kind for kind, _ in findings] == expected_kinds.get(fault, ["one_way_audio"])
    if outcome == "transfer":
        is_from_caller_side = is_caller == (fault == "silent_target")
        assert {direction for _, direction in findings} <= {
            "caller_to_callee" if is_from_caller_side else "callee_to_caller"}


def test_transferor_that_sends_while_the_target_rings_causes_no_finding(tmp_path: Path) -> None:
    call = BridgedCall()
    target = call.call_party(TARGET, 13.01, 21)
    call.send_stream(13, 21, CALLEE, None)
    call.connect_parties(13, 21, CALLER, None)
    call.outgoing.send_bye(21.05)
    call.connect_parties(21.1, 50, TARGET, CALLER)
    assert call.end_call(tmp_path, 50, call.incoming, target) == []


@pytest.mark.parametrize("course",
                         ["consultation", "silent_target", "conference", "late_bye", "late_bye_with_audio"])
def test_transfer_without_a_signaled_hold(course: str, tmp_path: Path) -> None:
    call = BridgedCall()
    target = call.call_party(TARGET, 13.01, 15)
    if course.startswith("late_bye"):
        call.connect_parties(15.1, 30, CALLER, TARGET)
        if course == "late_bye_with_audio":
            call.send_stream(13, 30, CALLEE, None)
    elif course == "conference":
        for party in CALLER, CALLEE, TARGET:
            call.connect_parties(15.1, 30, party, None)
    else:
        call.connect_parties(13, 30, CALLER, None)
        call.send_stream(15.1, 30, CALLEE, TARGET)
        if course == "consultation":
            call.send_stream(15.1, 30, TARGET, CALLEE)
    call.outgoing.send_bye(30.02)
    call.connect_parties(30.1, 50, CALLER, TARGET)
    expected = [("one_way_audio", "callee_to_caller")] if course == "silent_target" else []
    assert call.end_call(tmp_path, 50, call.incoming, target) == expected


@pytest.mark.parametrize("is_first_silent", [False, True])
def test_click_to_dial_parties_behind_nat_have_their_sides(is_first_silent: bool, tmp_path: Path) -> None:
    call = B2buaCall((CALLEE, TARGET))
    first = Dialog(call.capture, "a", SERVER, CALLEE[0], "root")
    first.send_invite(0, get_server_endpoint(CALLEE))
    first.send_answer(1, call.get_sdp_endpoint(CALLEE))
    second = call.call_party(TARGET, 1.1, 2)
    call.connect_parties(2.1, 4, CALLEE, TARGET)
    call.send_stream(4, 30, *((TARGET, CALLEE) if is_first_silent else (CALLEE, TARGET)))
    assert call.end_call(tmp_path, 30, first, second) == [
        ("one_way_audio", "callee_to_caller" if is_first_silent else "caller_to_callee")]


@pytest.mark.parametrize("is_forwarded", [True, False])
@pytest.mark.parametrize("announcement", ["before", "after"])
def test_announcement_of_a_b2bua_that_keeps_the_call_id(announcement: str, is_forwarded: bool,
                                                        tmp_path: Path) -> None:
    call, start = B2buaCall(), 10 if announcement == "before" else 1
    incoming = Dialog(call.capture, "a", CALLER[0], SERVER)
    outgoing = Dialog(call.capture, "a", SERVER, CALLEE[0], incoming.call_id, incoming.from_tag)
    incoming.send_invite(0, CALLER)
    incoming.send_answer(1.01, get_server_endpoint(CALLER))
    outgoing.send_invite(start - 0.9, get_server_endpoint(CALLEE))
    outgoing.send_answer(start, CALLEE)
    call.send_stream(start + 0.1, start + 10, CALLER, CALLEE if is_forwarded else None)
    call.send_stream(start + 0.1, start + 10, CALLEE, CALLER)
    outgoing.send_bye(start + 10.02, is_from_callee=True)
    call.connect_parties(*((1.1, 10) if announcement == "before" else (11.1, 20)), CALLER, None)
    expected_kinds = [] if is_forwarded else ["one_way_audio", "media_not_forwarded"]
    assert call.end_call(tmp_path, 20.03, incoming) == [(kind, "caller_to_callee") for kind in expected_kinds]
