"""Known issues of searches and holds."""

import json
import shutil

import pytest
from synthetic_call import SyntheticCall
from test_page import send_frames

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = [pytest.mark.live,
              pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")]

GATEWAY = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}],
           "options": ["--max-concurrent-calls=1", "--indexed-header=X-Account"]}
INDEX_NODES = ("index1", "index2", "index3")


@pytest.fixture
def cluster():
    with start_cluster(add_dedicated_nodes({"nodes": [GATEWAY]})) as cluster:
        yield cluster


def count_shed_calls(cluster, *options):
    calls = json.loads(cluster.run_client("search", "--json", *options).stdout)["calls"]
    return sum(call["state"] == "not_captured" for call in calls)


def test_search_by_header_lists_a_shed_call(cluster):
    for index in range(2):
        call = SyntheticCall(0, call_id=f"call{index}", port=20000 + 2 * index,
                             invite_headers="X-Account: 7\r\n")
        call.caller.send_rtp(0, 2)
        send_frames(cluster, call.list_frames())
    wait_until(lambda: count_shed_calls(cluster, "--from", "+12025550101") > 0, "a call is shed")
    assert count_shed_calls(cluster, "--header", "X-Account=7") > 0


def restart_index_nodes(cluster, change_directory):
    for name in INDEX_NODES:
        cluster.kill_node(name)
    for name in INDEX_NODES:
        change_directory(cluster.nodes[name].data_directory)
        cluster.start_process(name)
    wait_until(lambda: all(map(cluster.is_ready, INDEX_NODES)), "the index nodes are ready")


def save_snapshot(directory):
    shutil.copytree(directory, directory.with_name("snapshot"))


def restore_snapshot(directory):
    shutil.rmtree(directory)
    directory.with_name("snapshot").rename(directory)


def test_hold_outlasts_earlier_disks_on_all_replicas(cluster):
    restart_index_nodes(cluster, save_snapshot)
    cluster.run_client("keep", "--number", "+12025550101")
    restart_index_nodes(cluster, restore_snapshot)
    wait_until(lambda: cluster.get_resource("index1", "/v1/holds").status == 200, "the index answers")
    assert json.loads(cluster.get_resource("index1", "/v1/holds").body)["holds"]
