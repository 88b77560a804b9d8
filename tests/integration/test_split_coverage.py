"""Runs `callcap split` on capture files that end early, and on a call that outlasts its timeout."""

import json
from pathlib import Path

import pytest
from capture_files import Packet, encode_pcap
from synthetic_call import PCMU_SECTION, START_SECONDS, SyntheticCall, encode_udp
from test_split_cases import parse_time_us, split_manifests

GATEWAY, RELAY_CORE, RELAY_ACCESS = "198.18.0.2", "198.18.0.21", "198.18.1.21"
CALL_SECONDS, STOP_SECONDS = 10, 3


def write_file(path: Path, packets: list[tuple[float, bytes]]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_pcap(
        Packet("", round((START_SECONDS + time) * 1e6), b"\2" * 12 + b"\x08\0" + data)
        for time, data in sorted(packets)))


def make_unrelated_packets(host: str) -> list[tuple[float, bytes]]:
    return [(time, encode_udp((host, 9), ("198.18.9.9", 9), bytes(8))) for time in range(-10, 100)]


def split_directory(directory: Path) -> dict:
    interfaces = {"gw1": {"eth0": GATEWAY}, "relay1": {"core": RELAY_CORE, "access": RELAY_ACCESS}}
    (directory / "topology.json").write_text(json.dumps({"nodes": [
        {"name": node, "interfaces": [{"name": name, "addresses": [host]} for name, host in hosts.items()]}
        for node, hosts in interfaces.items()]}))
    [manifest] = split_manifests(directory, directory / "calls")
    return manifest


def assert_relay_gap(manifest: dict) -> None:
    ranges = [[parse_time_us(gap[field]) / 1e6 - START_SECONDS for field in ("start", "end")]
              for gap in manifest["gaps"] if gap["node"] == "relay1"]
    assert any(start <= STOP_SECONDS and end >= CALL_SECONDS for start, end in ranges), manifest["gaps"]


@pytest.mark.parametrize("evidence", ["control", "no_packet"])
def test_stopped_relay_without_media_peers_has_a_gap(evidence: str, tmp_path: Path) -> None:
    call = SyntheticCall(CALL_SECONDS, answer=f"{PCMU_SECTION}\r\nc=IN IP4 {RELAY_CORE}", call_id="a")
    if evidence == "control":
        command = b"1 d7:command6:delete7:call-id1:a8:from-tag10:caller-tage"
        call.packets.append((CALL_SECONDS, encode_udp((GATEWAY, 33000), (RELAY_CORE, 2223), command)))
    write_file(tmp_path / "gw1/eth0.pcap", call.packets + make_unrelated_packets(GATEWAY))
    for name, host in ("core", RELAY_CORE), ("access", RELAY_ACCESS):
        write_file(tmp_path / f"relay1/{name}.pcap", make_unrelated_packets(host)[:evidence == "control"])
    assert_relay_gap(split_directory(tmp_path))


@pytest.mark.parametrize("is_rotated", [False, True])
def test_interface_file_that_ends_early(is_rotated: bool, tmp_path: Path) -> None:
    call = SyntheticCall(CALL_SECONDS, offer=f"{PCMU_SECTION}\r\nc=IN IP4 {RELAY_CORE}", answer=PCMU_SECTION)
    signaling_count = len(call.packets)
    call.caller.host = RELAY_CORE
    for party in call.caller, call.callee:
        party.send_rtp(0, CALL_SECONDS)
    media = call.packets[signaling_count:]
    write_file(tmp_path / "gw1/eth0.pcap", call.packets + make_unrelated_packets(GATEWAY))
    write_file(tmp_path / "relay1/access.pcap", make_unrelated_packets(RELAY_ACCESS))
    write_file(tmp_path / "relay1/core.pcap", [packet for packet in media if packet[0] < STOP_SECONDS])
    if is_rotated:
        write_file(tmp_path / "relay1/core.pcap1", [packet for packet in media if packet[0] >= STOP_SECONDS])

    manifest = split_directory(tmp_path)

    assert manifest["findings"] == []
    if is_rotated:
        assert (manifest["packet_count"], manifest["gaps"]) == (len(call.packets) + len(media), [])
    else:
        assert_relay_gap(manifest)


@pytest.mark.parametrize("content", [None, b"", encode_pcap([])], ids=["missing", "empty", "header"])
def test_lost_rotated_file_gives_a_gap(content: bytes | None, tmp_path: Path) -> None:
    call = SyntheticCall(CALL_SECONDS, answer=f"{PCMU_SECTION}\r\nc=IN IP4 {RELAY_CORE}")
    write_file(tmp_path / "gw1/eth0.pcap", call.packets + make_unrelated_packets(GATEWAY))
    write_file(tmp_path / "relay1/access.pcap", make_unrelated_packets(RELAY_ACCESS))
    write_file(tmp_path / "relay1/core.pcap", make_unrelated_packets(RELAY_CORE)[:12])
    write_file(tmp_path / "relay1/core.pcap2", make_unrelated_packets(RELAY_CORE)[30:])
    if content is not None:
        (tmp_path / "relay1/core.pcap1").write_bytes(content)
    assert_relay_gap(split_directory(tmp_path))


def test_bye_after_five_idle_hours_is_in_its_call(tmp_path: Path) -> None:
    call = SyntheticCall(5 * 3600)
    write_file(tmp_path / "capture.pcap", call.packets)
    manifests = split_manifests(tmp_path / "capture.pcap", tmp_path / "calls")
    assert [manifest["packet_count"] for manifest in manifests] == [len(call.packets)]
