"""The parties of calls with several legs, through `callcap split`."""

import struct
from pathlib import Path

import pytest
from synthetic_call import PCMU_SECTION, Party, SyntheticCall
from test_audio_findings import list_findings

OUTSIDE_HOST, INSIDE_HOST = "198.18.0.2", "198.18.1.2"


def add_leg(call: SyntheticCall, leg: SyntheticCall, answer_seconds: float) -> None:
    call.packets += [(time + answer_seconds, packet) for time, packet in leg.packets]


@pytest.mark.parametrize("replaces_callee", [True, False])
@pytest.mark.parametrize(
    ("outbound_call_id", "outbound_host"), [("call@example.com", OUTSIDE_HOST), ("outbound", INSIDE_HOST)]
)
def test_party_takes_the_side_that_replaces_names(
    outbound_call_id: str, outbound_host: str, replaces_callee: bool, tmp_path: Path
) -> None:
    call = SyntheticCall(16 if replaces_callee else 4.1)
    outbound = SyntheticCall(
        4.1 if replaces_callee else 16,
        call_id=outbound_call_id,
        from_tag="outbound-tag",
        caller_host=outbound_host,
        gateway_host="198.18.2.1",
        port=21000,
        invite_headers=f"X-CID: {call.call_id}\r\n",
    )
    replaced_dialog = (
        f"{outbound_call_id};to-tag=outbound-tag;from-tag=to-outbound-tag"
        if replaces_callee
        else f"{call.call_id};to-tag=to-caller-tag;from-tag=caller-tag"
    )
    new_leg = SyntheticCall(
        12,
        call_id="new",
        from_tag="new-tag",
        caller_host="198.18.3.1",
        port=22000,
        invite_headers=f"Replaces: {replaced_dialog}\r\n",
    )
    new_leg.caller.send_rtp(0, 12)
    add_leg(call, outbound, 0.001)
    add_leg(call, new_leg, 4)
    manifest = call.split_capture(tmp_path, other_hosts=[INSIDE_HOST])
    directions = ["caller_to_callee", "callee_to_caller"]
    assert [hop["direction"] for hop in manifest["media_path"]] == [directions[replaces_callee]]


def test_recording_session_of_a_gateway_does_not_hide_a_silent_caller(tmp_path: Path) -> None:
    call = SyntheticCall(12)
    call.callee.send_rtp(0, 12)
    recording = SyntheticCall(
        12,
        PCMU_SECTION + "\r\na=sendonly",
        PCMU_SECTION + "\r\na=recvonly",
        call_id="recording",
        from_tag="recording-tag",
        caller_host=OUTSIDE_HOST,
        gateway_host="198.18.2.1",
        port=21000,
        invite_headers=f"X-CID: {call.call_id}\r\nRequire: timer, siprec\r\n",
    )
    recording.caller.send_rtp(0, 12)
    add_leg(call, recording, 0.3)
    assert list_findings(call.split_capture(tmp_path)) == [("one_way_audio", "caller_to_callee")]


def relay_audio(sender: Party, output: Party, ssrc: int, start_seconds: int, end_seconds: int) -> None:
    for index in range(start_seconds * 50 + 1, end_seconds * 50):
        packet = struct.pack("!BBHII", 0x80, 0, 999 * ssrc + index, 160 * index, ssrc) + bytes([ssrc]) * 160
        sender.send_datagram(index / 50, packet)
        output.send_datagram(index / 50 + 0.0001, packet)


def test_call_is_healthy_after_its_caller_has_transferred_it(tmp_path: Path) -> None:
    call = SyntheticCall(4.1)
    first, second = (
        SyntheticCall(
            duration,
            call_id=f"leg{number}",
            from_tag=f"tag{number}",
            caller_host=INSIDE_HOST,
            gateway_host=f"198.18.2.{number}",
            port=20000 + 1000 * number,
            invite_headers=f"X-CID: {call.call_id}\r\n",
        )
        for number, duration in ((1, 16), (2, 12))
    )
    add_leg(call, first, 0.001)
    add_leg(call, second, 4)
    first.packets = second.packets = call.packets
    relay_audio(call.caller, first.caller, 1, 0, 4)
    relay_audio(first.callee, call.callee, 2, 0, 4)
    relay_audio(first.callee, second.caller, 2, 4, 16)
    relay_audio(second.callee, first.caller, 3, 4, 16)
    manifest = call.split_capture(tmp_path, other_hosts=[INSIDE_HOST])
    directions = {(hop["ssrc"], hop["direction"]) for hop in manifest["media_path"]}
    assert directions == {(1, "caller_to_callee"), (2, "callee_to_caller"), (3, "caller_to_callee")}
    assert manifest["findings"] == []
