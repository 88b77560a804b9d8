"""A cluster in three sites, one of which is cut off under load."""

import contextlib
import json
import re
import time

import pytest
from assertions import assert_only_needless_gaps

from tools.harness.cluster import add_service_nodes, get_call_path, start_cluster
from tools.harness.faults.network import partition_node
from tools.harness.processes import wait_until
from tools.harness.traffic import get_topology, list_calls, play_traffic

pytestmark = pytest.mark.live

SCENARIO = {
    "seed": 18,
    "sites": 3,
    "proxies": 3,
    "relays": 3,
    "gateways": 3,
    "concurrent_calls": 60,
    "duration_seconds": 50,
    "mean_talk_seconds": 10,
    "clock_spread_ms": 80,
}
CUT_SECONDS = 30
MAX_PUBLISH_LAG_SECONDS = 15
CUT_NODES = ("index1", "proxy1", "relay1", "gw1")


def sum_metric(cluster, name):
    return sum(cluster.get_metrics(node).get(name, 0) for node in cluster.nodes)


def get_status(cluster):
    return json.loads(cluster.get_resource("index2", "/v1/status").body)


def assert_exact(report):
    assert report["violations"] == {}
    assert report["exact_call_count"] == report["call_count"] > 20


def test_cutting_off_a_site_affects_only_its_own_calls(tmp_path):
    topology = add_service_nodes(get_topology(SCENARIO))
    with (
        start_cluster(topology, log_directory=tmp_path) as cluster,
        play_traffic(cluster, SCENARIO) as playback,
    ):
        rows = re.findall(r"(?m)^(Site \w+|relay\d)", cluster.run_client("status").stdout)
        assert rows == ["Site site1", "relay1", "Site site2", "relay2", "Site site3", "relay3"]
        playback.sleep_until(CUT_SECONDS)
        cross_site_bytes = sum_metric(cluster, "rpc_cross_site_bytes_total")
        assert 0 < cross_site_bytes < 0.05 * sum_metric(cluster, "sniffer_observed_bytes_total")

        # What these nodes have not published is a possible gap of the other sites' calls.
        start = time.time() - MAX_PUBLISH_LAG_SECONDS
        outages = [option for node in CUT_NODES for option in ("--outage", node, start, start + 3600)]
        with contextlib.ExitStack() as partitions:
            for node in CUT_NODES:
                partitions.enter_context(partition_node(cluster, node, reachable_nodes=CUT_NODES))
            for site in ("site2", "site3"):
                url = cluster.nodes["index2"].url
                assert_exact(playback.check_calls("--site", site, "--url", url, *outages))
                assert_only_needless_gaps(playback.check_calls("--site", site, "--url", url))
            calls = [call for call in list_calls(SCENARIO) if "relay1" in call["nodes"]]
            path = get_call_path(min(calls, key=lambda call: call["end_seconds"])["call_ids"][0]) + "/pcapng"
            for node in ("index1", "index2"):
                response = cluster.get_resource(node, path)
                assert (response.status, json.loads(response.body)["state"]) == (503, "unavailable")
            sites = get_status(cluster)["sites"]
            assert [site["ready_node_count"] for site in sites] == [0, 4, 4]
            assert all(site["stores_own_calls"] and not site["has_index_majority"] for site in sites)

        def has_caught_up():
            time.sleep(1)
            return all((node["lag_seconds"] or 0) < 15 for node in get_status(cluster)["nodes"])

        wait_until(has_caught_up, "site1 has published its capture logs", 120)
        # Without the index, a site cannot seal its own calls.
        report = playback.check_calls("--site", "site1")
        assert set(report["violations"]) == {"late_seal"}, report["violations"]
        assert report["gaps"] == {}
