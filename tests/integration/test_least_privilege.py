"""The default topology of `cluster up`, in which only the index nodes serve the API."""

import json

import pytest

from tools.harness.cluster import Cluster
from tools.harness.processes import CALLCAP, run_command

pytestmark = pytest.mark.live


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("least_privilege") / "cluster"
    run_command(CALLCAP, "cluster", "up", "--directory", directory)
    yield Cluster(directory)
    run_command(CALLCAP, "cluster", "down", "--directory", directory)


def test_each_node_has_one_role(cluster):
    nodes = json.loads(cluster.run_client("status", "--json").stdout)["nodes"]
    assert sorted(node["roles"] for node in nodes) == [["index"]] * 3 + [["sniffer"]] * 6 + [["store"]] * 3


@pytest.mark.parametrize("node_name, metric", [
    ("relay1", "sniffer_observations_total"), ("store1", "store_stored_bytes")])
def test_metrics_and_health_checks_need_no_token(cluster, node_name, metric):
    for path, line in [("/healthz", "ok"), ("/readyz", "ready"), ("/metrics", f"callcap_{metric} 0"),
                       ("/metrics", "callcap_ready 1"), ("/metrics", 'callcap_alert{kind="peer_refused"} 0')]:
        response = cluster.get_resource(node_name, path, token="invalid")
        assert response.status == 200 and line in response.body.decode().splitlines()


@pytest.mark.parametrize("path", ["/", "/v1/calls", "/v1/calls/a/pcapng", "/v1/status", "/v1/tokens"])
def test_metrics_address_serves_nothing_else_even_to_the_administrator(cluster, path):
    response = cluster.get_resource("relay1", path)
    assert response.status == 404 and b"--http-listen" in response.body


def test_client_of_the_metrics_address_gets_an_error_and_no_answer_about_the_call(cluster):
    cluster.run_client("show", "a", "--url", cluster.nodes["relay1"].url, exit_codes=(1,))


def test_metrics_are_served_while_the_index_is_down(cluster):
    for name in "index1", "index2", "index3":
        cluster.kill_node(name)
    assert cluster.get_metrics("relay1")["process_memory_bytes"] > 0
