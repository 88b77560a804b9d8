"""A call with a clean end is sealed at a lookup, long before its window has passed."""

import json
import time

import pytest
from assertions import read_fields
from synthetic_call import SyntheticCall
from test_page import capture_frames, send_frames

from tools.harness.cluster import get_call_path
from tools.harness.processes import CALLCAP, run_command, wait_until

pytestmark = pytest.mark.live

CALL_IDS = ("fetched", "revised", "deleted", "shown", "first", "unclean")


def list_frames(*call_ids):
    frames = []
    for call_id in call_ids:
        index = CALL_IDS.index(call_id)
        call = SyntheticCall(2, call_id=call_id, from_tag=f"tag{index}", port=20000 + 2 * index)
        for party in call.caller, call.callee:
            party.ssrc += 2 * index
            party.send_rtp(0, 2)
        frames += call.list_frames()
    return sorted(frames, key=lambda frame: frame.time)


def run_client(cluster, *arguments):
    """Unlike that of the harness, this client accepts an early seal."""
    environment = cluster.client_environment | {"CALLCAP_FINAL_SEAL": "0"}
    return run_command(CALLCAP, *arguments, environment=environment)


def get_manifest(cluster, call_id):
    return json.loads(cluster.get_resource("index2", get_call_path(call_id), preference="").body)


@pytest.fixture(scope="module")
def cluster():
    with capture_frames(list_frames("first")) as cluster:
        # A call that starts before its sniffer has the recording rules is not sealed early.
        wait_until(lambda: get_manifest(cluster, "first").get("end"), "the first call has ended")
        time.sleep(3)
        send_frames(cluster, list_frames("fetched", "revised"))
        yield cluster


@pytest.fixture(scope="module")
def early_files(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("early")
    for call_id in CALL_IDS[:2]:
        result = run_client(cluster, "fetch", call_id, "--wait", "-o", directory / call_id)
        assert "The file is complete until" in result.stderr
    last_message = [frame for frame in list_frames("revised") if b"SIP/2.0" in frame[2]][-1]
    send_frames(cluster, [last_message])
    return {call_id: directory / call_id for call_id in CALL_IDS[:2]}


def test_early_revision_has_every_packet_and_says_until_when(cluster, early_files):
    manifest = get_manifest(cluster, "fetched")
    assert (manifest["state"], manifest["final_sealed_at"], manifest["gaps"]) == ("sealed", None, [])
    assert manifest["end"] < manifest["complete_until"] < manifest["sealed_at"]
    assert (len(manifest["media_path"]), manifest["findings"]) == (2, [])
    assert len(read_fields(early_files["fetched"], "frame.number")) == len(list_frames("fetched"))
    assert f"Complete until: {manifest['complete_until']}\n".encode() in early_files["fetched"].read_bytes()
    assert f"Complete until {manifest['complete_until']}" in run_client(cluster, "show", "fetched").stdout
    assert cluster.get_resource("index1", get_call_path("fetched")).status == 409


def test_page_shows_the_early_seal_and_then_the_final_one(cluster, browser):
    send_frames(cluster, list_frames("deleted", "shown"))
    browser.sign_in(f"{cluster.description['urls'][0]}/#/provisional/shown", cluster.token)
    browser.wait_for_element(".early-seal", "Complete until")
    assert browser.select_elements("main header .badge")[0].text.lower() == "sealed"
    assert not browser.select_elements("input[name=include_kept]")

    run_client(cluster, "fetch", "deleted", "--wait", "-o", "/dev/null")
    assert "deleted" in run_client(cluster, "delete", "deleted").stdout
    assert get_manifest(cluster, "deleted")["state"] == "not_found"
    browser.wait_for_element("button", "Delete call")
    assert not browser.select_elements(".early-seal")


@pytest.mark.parametrize("call_id, later_packet_count", [("fetched", 0), ("revised", 1)])
def test_only_a_later_packet_changes_the_file(cluster, early_files, tmp_path, call_id, later_packet_count):
    final_file = tmp_path / "final.pcapng"
    cluster.run_client("fetch", call_id, "--wait", "-o", final_file)
    assert (final_file.read_bytes() == early_files[call_id].read_bytes()) == (later_packet_count == 0)
    manifest = get_manifest(cluster, call_id)
    assert manifest["packet_count"] == len(list_frames(call_id)) + later_packet_count
    assert manifest["sealed_at"] < manifest["final_sealed_at"]


def test_call_record_has_the_revision_of_an_early_seal(cluster, early_files):
    cluster.run_client("fetch", "fetched", "--wait", "-o", "/dev/null")

    def list_revisions():
        records = map(json.loads, cluster.run_client("export").stdout.splitlines())
        return [record["revision"] for record in records if record["call_ids"] == ["fetched"]]

    wait_until(list_revisions, "the call is exported")
    assert list_revisions() == [get_manifest(cluster, "fetched")["revision"]]


def test_waiting_client_repeats_its_request_soon_after_an_end_that_is_not_yet_clean(cluster):
    frames = list_frames("unclean")
    frames.remove([frame for frame in frames if b"SIP/2.0" in frame[2]][-1])
    send_frames(cluster, frames)
    wait_until(lambda: get_manifest(cluster, "unclean").get("end"), "the call has ended")
    response = cluster.get_resource("index1", get_call_path("unclean"), preference="early-seal")
    assert (response.status, response.headers["Retry-After"]) == (409, "1")
