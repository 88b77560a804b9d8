"""Checks the HTTP status, exit code and fields of every call state, as an outside script sees them."""

import json
import re
from urllib.parse import quote

import pytest

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import wait_until
from tools.harness.traffic import get_topology, list_calls, play_traffic

pytestmark = pytest.mark.live

TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d+Z")
SCENARIO = {
    "proxies": 1,
    "relays": 1,
    "gateways": 1,
    "concurrent_calls": 0,
    "duration_seconds": 40,
    "scripted_calls": [
        {"start_seconds": 0, "talk_seconds": 6, "features": ["b2bua_x_cid", "fault_silent_gateway"]},
        {"start_seconds": 2, "talk_seconds": 1},
        {"start_seconds": 14, "talk_seconds": 1},
        {"start_seconds": 24, "talk_seconds": 1, "features": ["reused_call_id"]},
    ],
}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(add_service_nodes(get_topology(SCENARIO)), ["--max-concurrent-calls", "1"]) as cluster:
        with play_traffic(cluster, SCENARIO):
            yield cluster


@pytest.fixture(scope="module")
def call_ids():
    return [call["call_ids"] for call in list_calls(SCENARIO)]


def get_call(cluster, call_id, suffix=""):
    return cluster.get_resource("index1", f"/v1/calls/{quote(call_id, safe='')}{suffix}")


def check_state(cluster, call_id, state, status, exit_code):
    """Waits for `status`, checks both call requests and both commands, and returns the answer."""
    wait_until(lambda: get_call(cluster, call_id).status == status, f"{call_id} is {state}")
    for suffix in ("", "/pcapng"):
        response = get_call(cluster, call_id, suffix)
        answer = json.loads(response.body)
        assert (response.status, answer["state"]) == (status, state)
        assert answer["message"]
    assert cluster.run_client("fetch", call_id, "-o", "-", exit_codes=[exit_code]).stdout == ""
    shown = cluster.run_client("show", call_id, "--json", exit_codes=[exit_code])
    assert json.loads(shown.stdout)["state"] == state
    return answer


def test_not_yet_sealed(cluster, call_ids):
    assert "not yet sealed" in check_state(cluster, call_ids[0][0], "not_yet_sealed", 409, 3)["message"]
    assert int(get_call(cluster, call_ids[0][0]).headers["Retry-After"]) >= 1


def test_not_found(cluster):
    answer = check_state(cluster, "a/b?c#d+e%41", "not_found", 404, 4)
    assert "a/b?c#d+e%41" in answer["message"]
    assert TIME_PATTERN.fullmatch(answer["retention_horizon"])
    assert isinstance(answer["outages"], list)


def test_not_captured(cluster, call_ids):
    answer = check_state(cluster, call_ids[1][0], "not_captured", 410, 5)
    assert answer["node"] in cluster.nodes and answer["reason"] and TIME_PATTERN.fullmatch(answer["time"])


def test_multiple_matches(cluster, call_ids):
    first, second = check_state(cluster, call_ids[3][0], "multiple_matches", 300, 6)["calls"]
    assert first["id"] != second["id"]
    assert first["from"] and first["to"] and TIME_PATTERN.fullmatch(first["start"])


def test_sealed(cluster, call_ids, tmp_path):
    cluster.run_client("fetch", call_ids[0][1], "--wait", "-o", tmp_path / "call.pcapng")
    manifest = json.loads(get_call(cluster, call_ids[0][1]).body)
    assert get_call(cluster, manifest["id"], "/pcapng").body == (tmp_path / "call.pcapng").read_bytes()
    assert re.fullmatch(r"[\w.-]+", manifest["id"]) and manifest["revision"] and manifest["packet_count"] > 0
    assert (manifest["state"], manifest["call_ids"], manifest["gaps"]) == ("sealed", call_ids[0], [])
    assert all(TIME_PATTERN.fullmatch(manifest[key]) for key in ("start", "end", "sealed_at"))
    for key in ("legs", "streams", "related_calls", "clock_offsets"):
        assert isinstance(manifest[key], list)
    assert manifest["findings"][0]["kind"] == "one_way_audio" and manifest["findings"][0]["message"]

    filters = {"from": manifest["from"], "to": manifest["to"], "since": manifest["start"]}
    filters["until"] = manifest["end"]
    query = "&".join(f"{key}={quote(value)}" for key, value in filters.items())
    assert manifest["id"] in cluster.get_resource("index1", f"/v1/calls?{query}").body.decode()
    options = [item for key, value in filters.items() for item in (f"--{key}", value)]
    found = cluster.run_client("search", *options, "--finding", "one_way_audio", "--json")
    assert manifest["id"] in found.stdout


def test_only_health_checks_need_no_token(cluster):
    for path in ("/v1/status", "/metrics", "/v1/calls", "/v1/calls/a", "/v1/calls/a/pcapng"):
        assert cluster.get_resource("index1", path, token="invalid").status == 401
    for path in ("/healthz", "/readyz", "/"):
        assert cluster.get_resource("index1", path, token="invalid").status == 200


def test_unavailable(cluster):
    for name in ("index2", "index3"):
        cluster.kill_node(name)
    message = check_state(cluster, "unknown", "unavailable", 503, 1)["message"]
    assert "index2" in message and "index3" in message
