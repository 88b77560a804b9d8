"""Follows calls through the expiry of their payloads and then of their RTP headers, on a live cluster."""

import json

import pytest
from capture_files import read_pcapng
from synthetic_call import SyntheticCall
from test_page import capture_frames, open_sealed_call

from tools.harness.processes import wait_until

NODE_OPTIONS = ["--payload-retention=80s", "--rtp-header-retention=115s"]
CALL_IDS = ["expiring", "kept_complete", "kept_headers", "kept_signaling", "deleted"]
RTP_HEADER_END = 54
SIP_PACKET_COUNT = 5

pytestmark = pytest.mark.live


def list_frames():
    frames = []
    for index, call_id in enumerate(CALL_IDS):
        call = SyntheticCall(8, call_id=call_id, port=20000 + 2 * index)
        call.caller.ssrc += 2 * index
        call.caller.send_rtp(0, 8)
        frames += call.list_frames()
    return sorted(frames, key=lambda frame: frame.time)


def get_manifest(cluster, call_id):
    return json.loads(cluster.get_resource("index1", f"/v1/calls/{call_id}").body)


def list_gap_reasons(cluster, call_id):
    return [gap["reason"] for gap in get_manifest(cluster, call_id)["gaps"]]


def wait_for_expiry(cluster, call_ids, reason):
    """The slices of a call expire one by one, so the gap grows until it reaches the call's end."""

    def has_expired(call_id):
        manifest = get_manifest(cluster, call_id)
        gaps = [(gap["reason"], gap["end"] >= manifest["end"]) for gap in manifest["gaps"]]
        return gaps == [(reason, True)]

    wait_until(lambda: all(map(has_expired, call_ids)), f"the calls have the gap {reason}", 60)


def fetch_frames(cluster, call_id):
    path = cluster.directory / "call.pcapng"
    messages = cluster.run_client("fetch", call_id, "--wait", "-o", path).stderr
    for reason in list_gap_reasons(cluster, call_id):
        assert reason in messages and reason.encode() in path.read_bytes()
    return [frame for _, _, frame in read_pcapng(path)]


def count_limited_chunks(cluster):
    return sum(len(list(node.data_directory.rglob("*-*-*-*.chunk"))) for node in cluster.nodes.values())


def is_rtp(frame):
    return frame[42] == 0x80


@pytest.fixture
def cluster():
    with capture_frames(list_frames(), NODE_OPTIONS) as cluster:
        yield cluster


def test_parts_of_a_call_expire_in_turn(cluster, browser):
    complete = {call_id: fetch_frames(cluster, call_id) for call_id in CALL_IDS}
    original = get_manifest(cluster, "expiring")
    assert original["gaps"] == [] and original["findings"] and count_limited_chunks(cluster) > 0
    cluster.run_client("keep", "kept_complete")

    def list_headers(call_id):
        return [frame[:RTP_HEADER_END] if is_rtp(frame) else frame for frame in complete[call_id]]

    wait_for_expiry(cluster, ["expiring", "kept_headers"], "payload_expired")
    cluster.run_client("keep", "kept_headers")
    assert fetch_frames(cluster, "expiring") == list_headers("expiring")
    open_sealed_call(cluster, browser, "kept_headers")
    browser.wait_for_element("td", "signaling and RTP headers remain")
    browser.wait_for_element("button", "Play audio").click()
    browser.wait_for_element("[role=alert]", "past their retention")
    browser.wait_for_element("button", "List DTMF").click()
    browser.wait_for_element(".notice", "expired media payloads")
    browser.wait_for_element(".notice", "Digits may be missing")
    digit_list = cluster.run_client("dtmf", "kept_headers").stdout
    assert "expired media payloads" in digit_list and "Digits may be missing" in digit_list
    browser.get(f"{cluster.description['urls'][0]}/#/health")
    browser.wait_for_element(".tiles", "RTP headers")
    assert "payloads 0.000926 days" in cluster.run_client("status").stdout

    wait_for_expiry(cluster, ["expiring", "kept_signaling"], "media_expired")
    wait_until(lambda: count_limited_chunks(cluster) == 0, "the media's chunks are deleted", 90)
    cluster.run_client("keep", "kept_signaling")
    for call_id in "expiring", "kept_signaling":
        signaling = [frame for frame in complete[call_id] if not is_rtp(frame)]
        assert fetch_frames(cluster, call_id) == signaling
    expired = get_manifest(cluster, "expiring")
    assert expired["packet_count"] == SIP_PACKET_COUNT and expired["revision"] != original["revision"]
    assert (expired["findings"], expired["streams"]) == (original["findings"], original["streams"])
    assert fetch_frames(cluster, "kept_complete") == complete["kept_complete"]
    assert fetch_frames(cluster, "kept_headers") == list_headers("kept_headers")
    kept_reasons = [list_gap_reasons(cluster, call_id) for call_id in CALL_IDS[1:4]]
    assert kept_reasons == [[], ["payload_expired"], ["media_expired"]]
    cluster.run_client("delete", "deleted")
    cluster.run_client("show", "deleted", exit_codes=[4])
    assert json.loads(cluster.run_client("status", "--json").stdout)["is_healthy"]
