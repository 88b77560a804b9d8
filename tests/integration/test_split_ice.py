"""Runs `callcap split` on ICE paths that bypass the cluster, and on late DTLS and STUN packets."""

import struct

import pytest
from synthetic_call import PCMU_SECTION, SyntheticCall, encode_udp
from test_split_indirect_media import CALLER, GATEWAY, MEDIA_HOST, encode_stun, split_nodes

CLIENT_HELLO = b"\x16\xfe\xfd" + bytes(8) + b"\0\x20\x01" + bytes(31)
BINDING_REQUEST, BINDING_INDICATION = 0x001, 0x011
OUTSIDE_CALLEE = "198.18.0.99"


def make_call(call_id, start, port=20000, caller_port=40000, caller_host=CALLER):
    call = SyntheticCall(
        14, PCMU_SECTION.format(caller_port), PCMU_SECTION, call_id, call_id, GATEWAY, port, caller_host
    )
    return [(start + time, packet) for time, packet in call.packets]


@pytest.mark.parametrize("payload, times", [
    (CLIENT_HELLO, (0.1, 1, 3, 7, 15, 32)),
    (encode_stun(BINDING_INDICATION), (0.1, 12, 32)),
], ids=["dtls", "stun"])
@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("next_call", [
    {"port": 20010, "caller_port": 40010},
    {"caller_port": 40010},
    {"caller_host": "198.18.0.97"},
], ids=["other_port", "same_host", "other_host"])
def test_retransmission_after_a_long_pause_stays_in_its_call(tmp_path, payload, times, is_sent, next_call):
    endpoints = [(CALLER, 40000), (GATEWAY, 20000)][::-1 if is_sent else 1]
    packets = [(time, encode_udp(*endpoints, payload[:-1] + bytes([int(time)]))) for time in times]
    signaling = make_call("a", 0) + make_call("b", 27, **next_call)

    dumps = split_nodes(signaling + packets, {"gw1": GATEWAY}, tmp_path)

    assert dumps["b"].count_packets(packets) == dumps["a"].count_silent_losses("gw1", packets) == 0
    # The next call's own socket can have sent the last packet to a port of its peer.
    if not (is_sent and next_call == {"caller_port": 40010}):
        assert dumps["a"].gaps == dumps["b"].gaps == []


def describe_media(host, port):
    return (f"{PCMU_SECTION.format(port)}\r\nc=IN IP4 {host}\r\na=ice-ufrag:{port}\r\n"
            f"a=candidate:1 1 UDP 2130706431 {host} {port} typ host")


def split_ice_call(directory, duration, callee_host=OUTSIDE_CALLEE, relayed_seconds=0):
    """The relay only adds its candidates. It receives the caller's RTP for `relayed_seconds`."""
    offer, answer = describe_media(CALLER, 40000), describe_media(callee_host, 20000)
    answer += f"\r\na=candidate:2 1 UDP 16777215 {MEDIA_HOST} 30002 typ relay"
    endpoints = (CALLER, 40000), (MEDIA_HOST, 30002)
    packets = SyntheticCall(duration, offer, answer).packets
    packets.append((0.05, encode_udp(*endpoints, encode_stun(BINDING_REQUEST))))
    for index in range(5, 50 * relayed_seconds):
        rtp = struct.pack("!BBHII", 0x80, 0, index, index * 160, 1) + bytes(160)
        packets.append((index / 50, encode_udp(*endpoints, rtp)))
    [dump] = split_nodes(packets, {"proxy1": GATEWAY, "relay1": MEDIA_HOST}, directory).values()
    return dump.manifest


def test_call_on_a_direct_path_has_no_finding(tmp_path):
    assert split_ice_call(tmp_path, 50)["findings"] == []


def test_call_on_a_direct_path_has_no_media_timeout(tmp_path):
    assert split_ice_call(tmp_path, None)["end_reason"] != "media_timeout"


@pytest.mark.parametrize("options", [{"callee_host": MEDIA_HOST}, {"relayed_seconds": 50}])
def test_call_without_a_direct_path_has_its_findings_and_media_timeout(tmp_path, options):
    assert split_ice_call(tmp_path / "bye", 50, **options)["findings"] != []
    assert split_ice_call(tmp_path / "no_bye", None, **options)["end_reason"] == "media_timeout"
