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
def test_retransmission_after_a_long_pause_enters_no_other_call(tmp_path, payload, times, is_sent, next_call):
    endpoints = [(CALLER, 40000), (GATEWAY, 20000)][::-1 if is_sent else 1]
    packets = [(time, encode_udp(*endpoints, payload[:-1] + bytes([int(time)]))) for time in times]
    signaling = make_call("a", 0) + make_call("b", 27, **next_call)

    dumps = split_nodes(signaling + packets, {"gw1": GATEWAY}, tmp_path)

    assert dumps["b"].count_packets(packets) == dumps["a"].count_silent_losses("gw1", packets) == 0
    # On the next call's port, the last packet can also begin that call's handshake.
    has_reused_port = "port" not in next_call
    assert dumps["a"].count_packets(packets) == len(packets) - has_reused_port
    assert bool(dumps["a"].gaps) == bool(dumps["b"].gaps) == has_reused_port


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


def test_short_relayed_call_has_its_media_timeout(tmp_path):
    assert split_ice_call(tmp_path, None, relayed_seconds=10)["end_reason"] == "media_timeout"


@pytest.mark.parametrize("options", [{"callee_host": MEDIA_HOST}, {"relayed_seconds": 50}])
def test_call_without_a_direct_path_has_its_findings_and_media_timeout(tmp_path, options):
    assert split_ice_call(tmp_path / "bye", 50, **options)["findings"] != []
    assert split_ice_call(tmp_path / "no_bye", None, **options)["end_reason"] == "media_timeout"


@pytest.mark.parametrize("start", [16, 34])
def test_handshake_from_the_previous_socket_enters_no_earlier_call(tmp_path, start):
    """A NAT gives the second call, which has no RTP, the source port of the first."""
    first = SyntheticCall(14, call_id="a", from_tag="a")
    first.caller.send_datagram(0.1, CLIENT_HELLO)
    first.caller.send_rtp(0.2, 14)
    second = SyntheticCall(14, PCMU_SECTION + "\r\nc=IN IP4 198.19.0.7", PCMU_SECTION, "b", "b",
                           caller_host="198.18.0.97")
    handshake = [(start + 0.1, encode_udp((CALLER, 40000), (GATEWAY, 20000), CLIENT_HELLO[:-1] + b"b"))]
    packets = first.packets + [(start + time, packet) for time, packet in second.packets] + handshake

    dumps = split_nodes(packets, {"gw1": GATEWAY}, tmp_path)

    assert dumps["a"].count_packets(handshake) == dumps["b"].count_silent_losses("gw1", handshake) == 0
