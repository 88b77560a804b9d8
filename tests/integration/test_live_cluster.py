"""One cluster under load. The tests share it and run in order: during the traffic, then after it."""

import json
from urllib.parse import quote

import pytest
from assertions import assert_passed

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import CORE_COUNT
from tools.harness.traffic import get_topology, list_calls, play_traffic

pytestmark = pytest.mark.live

SCENARIO = {
    "seed": 2,
    "concurrent_calls": 2000 if CORE_COUNT >= 16 else 50 * CORE_COUNT,
    "duration_seconds": 120 if CORE_COUNT >= 16 else 30,
    "clock_spread_ms": 80,
    "scripted_calls": [{"talk_seconds": 25, "features": ["b2bua_suffix", "failover"]}],
}
SAMPLE_OPTIONS = ("--sample", 300)


@pytest.fixture(scope="module")
def playback(tmp_path_factory):
    topology = add_service_nodes(get_topology(SCENARIO))
    with start_cluster(topology, log_directory=tmp_path_factory.mktemp("logs")) as cluster:
        with play_traffic(cluster, SCENARIO) as playback:
            yield playback


@pytest.fixture(scope="module")
def call_ids():
    return next(call["call_ids"] for call in list_calls(SCENARIO) if call["is_scripted"])


def test_call_in_progress_is_not_yet_sealed(playback, call_ids, tmp_path):
    playback.sleep_until(15)
    response = playback.cluster.get_resource("index1", f"/v1/calls/{quote(call_ids[0])}/pcapng")
    assert response.status == 409
    assert json.loads(response.body)["state"] == "not_yet_sealed"
    assert int(response.headers["Retry-After"]) > 0
    result = playback.cluster.run_client("fetch", call_ids[0], "-o", tmp_path / "dump", exit_codes=(3,))
    assert "not yet sealed" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_unknown_call_is_not_found(playback):
    response = playback.cluster.get_resource("index2", "/v1/calls/unknown")
    assert (response.status, json.loads(response.body)["state"]) == (404, "not_found")


def test_invalid_token_is_refused(playback, call_ids):
    assert playback.cluster.get_resource("index3", f"/v1/calls/{quote(call_ids[0])}", "invalid").status == 401


def test_every_call_is_right_and_sealed_in_time(playback, tmp_path):
    assert playback.wait_for_end()["failed_send_count"] == 0
    report = playback.check_calls("--failure-directory", tmp_path)
    assert_passed(report)
    assert report["observation_count"] == playback.wait_for_end()["observation_count"]


def test_every_leg_and_api_node_gives_the_same_dump(playback, call_ids, tmp_path):
    playback.cluster.run_client("fetch", call_ids[0], "--wait", "-o", tmp_path / "dump")
    for call_id, node_name in zip(call_ids, ("index1", "index2", "index3"), strict=True):
        response = playback.cluster.get_resource(node_name, f"/v1/calls/{quote(call_id)}/pcapng")
        assert response.body == (tmp_path / "dump").read_bytes()


@pytest.fixture(scope="module")
def sample_digest(playback):
    return playback.check_calls(*SAMPLE_OPTIONS)["dump_digest"]


def test_dumps_are_identical_while_any_one_node_is_down(playback, sample_digest):
    for node_name in playback.cluster.nodes:
        playback.cluster.kill_node(node_name)
        report = playback.check_calls(*SAMPLE_OPTIONS)
        playback.cluster.start_node(node_name)
        assert report["dump_digest"] == sample_digest, f"without {node_name}: {json.dumps(report, indent=1)}"


@pytest.mark.parametrize("node_name", ["relay1", "index1"])
def test_dumps_are_identical_after_a_disk_is_lost(playback, sample_digest, node_name):
    playback.cluster.destroy_node(node_name)
    reports = [playback.check_calls(*SAMPLE_OPTIONS)]
    playback.cluster.start_node(node_name)
    reports.append(playback.check_calls(*SAMPLE_OPTIONS))
    for report in reports:
        assert_passed(report)
        assert report["dump_digest"] == sample_digest
