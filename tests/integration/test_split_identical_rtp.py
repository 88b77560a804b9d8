"""Concurrent calls whose RTP is identical, as when a load generator plays one recording in every call."""

import random
import struct

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from synthetic_call import PACKET_SECONDS

RECORDING = [
    struct.pack("!BBHII", 0x80, 0, 5000 + index, 160 * index, 0xDEE0EE8F) + random.Random(index).randbytes(40)
    for index in range(100)
]


def add_call(capture, number, start, is_linked, callee_behavior, has_shared_port, caller_sdp_host):
    """Adds a call through a B2BUA that forwards RTP unchanged. Each unlinked leg counts as a call."""
    names = [f"call{number}"] * 2 if is_linked else [f"incoming{number}", f"outgoing{number}"]
    caller, callee = (CALLER, 20000 + 4 * number), (CALLEE, 17000 + (0 if has_shared_port else 4 * number))
    access, core = (SERVER, 10000 + 4 * number), (SERVER, 12000 + 4 * number)
    incoming = Dialog(capture, names[0], CALLER, SERVER, from_number=f"12025550{number:03}", to_number="2000")
    headers = f"X-CID: {incoming.call_id}\r\n" if is_linked else ""
    outgoing = Dialog(capture, names[1], SERVER, CALLEE, from_number=f"13125550{number:03}")
    outgoing.invite_headers = headers
    incoming.send_invite(start, (caller_sdp_host, caller[1]))
    outgoing.send_invite(start + 0.004, core)
    outgoing.send_answer(start + 0.01, callee)
    incoming.send_answer(start + 0.012, access)
    hops = [(names[0], caller, access), (names[1], core, callee)]
    if callee_behavior != "silent":
        hops += [(names[1], callee, core), (names[0], access, caller)]
    # A callee that plays the recording too starts before the caller.
    if callee_behavior == "plays":
        hops = hops[2:] + hops[:2]
    for index, packet in enumerate(RECORDING):
        for hop_index, (name, *ends) in enumerate(hops):
            capture.send_udp(name, start + 0.015 + index * PACKET_SECONDS + hop_index * 0.0004, *ends, packet)
    incoming.send_bye(start + 2.02)
    outgoing.send_bye(start + 2.022)


@pytest.mark.parametrize("is_single_file", [False, True])
@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("has_shared_port", [False, True])
@pytest.mark.parametrize("callee_behavior", ["echoes", "plays", "silent"])
@pytest.mark.parametrize(
    ("interval", "caller_sdp_host"), [(0.0001, CALLER), (0.013, CALLER), (0.1, CALLER), (0.07, "192.168.1.2")]
)
def test_each_dump_has_only_its_own_hops(
    tmp_path, is_single_file, is_linked, has_shared_port, callee_behavior, interval, caller_sdp_host
):
    capture = LabelledCapture()
    for number in range(12):
        start = number * interval
        add_call(capture, number, start, is_linked, callee_behavior, has_shared_port, caller_sdp_host)
    capture.optional_findings = ["one_way_audio"] if callee_behavior == "silent" else []
    capture.assert_dumps(tmp_path, is_single_file=is_single_file)
