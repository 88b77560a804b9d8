"""A live B2BUA that leaves no link in its SIP."""

import json
import socket

import pytest
from capture_files import read_pcapng
from synthetic_call import SyntheticCall
from test_page import capture_frames, open_sealed_call
from test_page_workflows import wait_for_file

B2BUA, CALLEE = "198.18.0.2", "198.18.0.50"

pytestmark = pytest.mark.live


def make_legs(name, start, port, forwards_media):
    incoming = SyntheticCall(3, call_id=f"{name}-in", from_tag=f"{name}1", port=port)
    outgoing = SyntheticCall(3, call_id=f"{name}-out", from_tag=f"{name}2", port=port + 2, caller_host=B2BUA,
                             gateway_host=CALLEE)
    for leg in (incoming, outgoing) if forwards_media else ():
        for party, timestamp in (leg.caller, 2**30), (leg.callee, 2**31):
            party.timestamp_offset = timestamp
            party.send_rtp(0.1, 2.9)
    for leg in incoming, outgoing:
        leg.packets = [(start + time + 0.002 * (packet[12:16] == socket.inet_aton(B2BUA)), packet)
                       for time, packet in leg.packets]
    return incoming, outgoing


BRIDGED_LEGS, SILENT_LEGS = make_legs("bridged", 0, 20000, True), make_legs("silent", 4, 20010, False)


@pytest.fixture(scope="module")
def cluster():
    frames = [frame for leg in BRIDGED_LEGS + SILENT_LEGS for frame in leg.list_frames()]
    with capture_frames(sorted(frames, key=lambda frame: frame.time)) as cluster:
        yield cluster


def fetch_call(cluster, call_id, path, *options):
    """Returns the manifest and the number of packets in the file."""
    cluster.run_client("fetch", call_id, "--wait", "-o", path, *options)
    return json.loads(cluster.run_client("show", call_id, "--json").stdout), len(list(read_pcapng(path)))


def count_packets(legs):
    return sum(len(leg.packets) for leg in legs)


def test_copied_timestamps_link_the_legs(cluster, tmp_path):
    manifest, packet_count = fetch_call(cluster, "bridged-out", tmp_path / "dump")
    assert [leg.get("evidence") for leg in manifest["legs"]][1:] == ["copied_media"]
    assert (manifest["gaps"], manifest["related_calls"]) == ([], [])
    assert packet_count == count_packets(BRIDGED_LEGS)


def test_command_and_page_write_related_legs_into_one_file(cluster, browser, tmp_path):
    manifest, packet_count = fetch_call(cluster, "silent-in", tmp_path / "file", "--with-related")
    assert [call["call_id"] for call in manifest["related_calls"]] == ["silent-out"]
    assert {gap["reason"] for gap in manifest["gaps"]} == {"ambiguous"}
    assert packet_count == count_packets(SILENT_LEGS)

    open_sealed_call(cluster, browser, "silent-in")
    browser.wait_for_element("button", "Download with related calls").click()
    path = wait_for_file(browser, tmp_path, "*.related.pcapng")
    assert path.read_bytes() == (tmp_path / "file").read_bytes()
