"""A search while some index shards have no quorum."""

import json

import pytest

from tools.harness.cluster import make_numbered_nodes, start_cluster

pytestmark = pytest.mark.live


@pytest.fixture
def cluster():
    nodes = make_numbered_nodes("index", 6, ["index", "store"])
    with start_cluster({"nodes": [{**node, "api": True} for node in nodes]}) as cluster:
        yield cluster


def test_search_names_the_missing_shards_in_the_api_the_command_and_the_page(cluster, browser):
    assert "missing" not in json.loads(cluster.run_client("search", "--json").stdout)
    for name in "index5", "index6":
        cluster.kill_node(name)
    # Each request writes an audit entry, whose shard is random.
    for _ in range(30):
        response = cluster.get_resource("index1", "/v1/calls")
        assert response.status == 200, response.body
    missing = json.loads(response.body)["missing"]
    assert 0 < len(missing["shards"]) < 64
    assert "index5" in missing["message"] and "index6" in missing["message"]

    assert json.loads(cluster.run_client("search", "--json", exit_codes=[1]).stdout)["missing"]["shards"]
    errors = cluster.run_client("search", exit_codes=[1]).stderr
    assert "the results are incomplete" in errors and "No calls match" not in errors

    browser.sign_in(cluster.description["urls"][0], cluster.token)
    browser.wait_for_element(".notice.warning", "the results are incomplete")
    browser.wait_for_element(".empty", "in the rest of the index")
