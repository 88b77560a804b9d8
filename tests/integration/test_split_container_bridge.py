"""Runs `callcap split` on a relay in a container, whose host captures both sides of its NAT."""

import gzip
import json
import socket

import pytest
from capture_files import encode_pcap, read_pcap
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import assert_dumps_match_labels
from test_split_late_hep import send_call

BRIDGE_MAC, CONTAINER_MAC = b"\2\0\0\0\0\1", b"\2\0\0\0\0\2"
CONTAINER_ADDRESS = socket.inet_aton("198.19.20.2")
SOURCE_OFFSET, DESTINATION_OFFSET, PORT_OFFSET = 26, 30, 34


def translate_packet(packet, port_increment):
    """Returns `packet` of the relay's public interface as it crosses the bridge."""
    frame = bytearray(packet.frame)
    is_sent = frame[SOURCE_OFFSET:SOURCE_OFFSET + 4] == socket.inet_aton(RELAY)
    address, port = (SOURCE_OFFSET, PORT_OFFSET) if is_sent else (DESTINATION_OFFSET, PORT_OFFSET + 2)
    frame[:12] = BRIDGE_MAC + CONTAINER_MAC if is_sent else CONTAINER_MAC + BRIDGE_MAC
    frame[address:address + 4] = CONTAINER_ADDRESS
    frame[port:port + 2] = (int.from_bytes(frame[port:port + 2]) + port_increment).to_bytes(2)
    return packet._replace(time=packet.time + (-20 if is_sent else 20), frame=bytes(frame))


def add_bridge(directory, port_increment):
    packets = [translate_packet(packet, port_increment)
               for packet in read_pcap(directory / "input/relay/eth0.pcap.gz")]
    (directory / "input/relay/docker0.pcap.gz").write_bytes(gzip.compress(encode_pcap(packets)))
    topology = json.loads((directory / "input/topology.json").read_text())
    [relay] = [node for node in topology["nodes"] if node["name"] == "relay"]
    relay["interfaces"].append({"name": "docker0", "addresses": ["198.19.20.1"], "mac": BRIDGE_MAC.hex(":")})
    (directory / "input/topology.json").write_text(json.dumps(topology))
    expected = json.loads((directory / "expected.json").read_text())
    for call in expected["calls"]:
        call["packets"]["relay/docker0.pcap"] = call["packets"]["relay/eth0.pcap"]
    (directory / "expected.json").write_text(json.dumps(expected))


@pytest.mark.parametrize("port_increment", [0, 1000])
def test_calls_have_their_packets_on_both_sides_of_the_nat(port_increment, tmp_path):
    capture = LabelledCapture()
    for call, start in ("a", 0), ("b", 2):
        names = [capture.make_token() for _ in range(3)]
        send_call(Dialog(capture, call, CALLER, SERVER, *names),
                  Dialog(capture, call, SERVER, CALLEE, *names), start, RELAY)
        # The relay sends reports of its own.
        relay_port, callee_port = 6002 + 10 * start, 4000 + 10 * start
        report = b"\x81\xca\0\2" + capture.random.randbytes(4) + bytes(4)
        for time in start + 2.0071, start + 4.0071:
            capture.send_udp(call, time, (RELAY, relay_port + 1), (CALLEE, callee_port + 1), report)
    capture.write_case(tmp_path, allow_gaps=False)
    add_bridge(tmp_path, port_increment)
    assert_dumps_match_labels(tmp_path, tmp_path / "calls")
