"""Compares the generator's Asterisk with recordings of a real one."""

from typing import NamedTuple

import pytest

from tools.harness.processes import REPOSITORY_ROOT, run_command
from tools.harness.traffic import get_topology, run_traffic_command

RECORDING_DIRECTORY = REPOSITORY_ROOT / "tests/data/asterisk-modes"
RECORDED_ADDRESS = "198.18.1.21"


class RtpPacket(NamedTuple):
    source: str
    ssrc: str
    sequence: str
    timestamp: str
    payload_type: str
    payload: str


def read_rows(capture_file, display_filter, *fields):
    options = [option for field in fields for option in ("-e", field)]
    result = run_command("tshark", "-r", capture_file, "-Y", f"{display_filter} and not icmp", "-T", "fields",
                         *options)
    return [line.split("\t") for line in result.stdout.splitlines()]


def describe_forwarding(capture_file, address):
    """Returns how each RTP packet that `address` sends relates to the one received for that millisecond."""
    fields = ("ip.src", "rtp.ssrc", "rtp.seq", "rtp.timestamp", "rtp.p_type", "rtp.payload")
    received, relations = {}, set()
    for packet in map(RtpPacket._make, read_rows(capture_file, "rtp", *fields)):
        if packet.source != address:
            received[int(packet.timestamp) // 8] = packet
            continue
        original = received[int(packet.timestamp) // 8]
        equal_fields = {name for name in ("ssrc", "sequence", "payload_type", "payload")
                        if getattr(packet, name) == getattr(original, name)}
        if "ssrc" in equal_fields:
            assert packet.timestamp == original.timestamp
        else:
            assert int(packet.timestamp) % 8 == 0
        relations.add(frozenset(equal_fields))
    return relations


def describe_legs(capture_file, address):
    """Returns each leg's requests and 200 responses: whether `address` sends it, and whom its SDP names."""
    fields = ("sip.Call-ID", "ip.src", "sip.Method", "sip.CSeq.method", "sdp.connection_info.address")
    legs, host_numbers = {}, {address: 0}
    for call_id, source, method, response_method, host in read_rows(
            capture_file, "(sip.Method or sip.Status-Code == 200)", *fields):
        host_number = host_numbers.setdefault(host, len(host_numbers)) if host else None
        message = (source == address, method or f"200 {response_method}", host_number)
        legs.setdefault(call_id, []).append(message)
    return list(legs.values())


def generate_call(mode, directory):
    """Returns the capture file of Asterisk's interface, and its address."""
    scenario = {"concurrent_calls": 0, "relays": 1,
                "scripted_calls": [{"talk_seconds": 1, "features": [f"asterisk_{mode}"]}]}
    run_traffic_command("generate", scenario, "--output-directory", directory)
    relay = next(node for node in get_topology(scenario)["nodes"] if node["name"] == "relay1")
    return directory / "relay1/core.pcap", relay["interfaces"][1]["addresses"][0]


@pytest.mark.parametrize("mode, expected_equal_fields", [
    ("native_bridge", {"ssrc", "sequence", "payload_type", "payload"}),
    ("core_bridge", {"payload_type", "payload"}),
    ("transcoding", set()),
    ("direct_media", {"payload_type", "payload"}),
])
def test_forwarded_rtp_is_as_recorded(mode, expected_equal_fields, tmp_path):
    recorded = describe_forwarding(RECORDING_DIRECTORY / f"{mode}.pcap", RECORDED_ADDRESS)
    assert recorded == {frozenset(expected_equal_fields)}
    assert describe_forwarding(*generate_call(mode, tmp_path)) == recorded


def test_reinvites_of_direct_media_are_as_recorded(tmp_path):
    recorded = describe_legs(RECORDING_DIRECTORY / "direct_media.pcap", RECORDED_ADDRESS)
    assert len(recorded) == 2
    assert describe_legs(*generate_call("direct_media", tmp_path)) == recorded
