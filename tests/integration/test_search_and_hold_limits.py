"""Known issues of searches."""

import json

import pytest
from synthetic_call import SyntheticCall
from test_page import send_frames

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import wait_until

pytestmark = [pytest.mark.live,
              pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")]

GATEWAY = {"name": "gw1", "interfaces": [{"name": "core", "addresses": ["198.18.0.2"]}],
           "options": ["--max-concurrent-calls=1", "--indexed-header=X-Account"]}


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
