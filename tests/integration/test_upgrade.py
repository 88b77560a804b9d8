"""A rolling upgrade under load, from the binary that CALLCAP_PREVIOUS_BINARY names."""

import json
import os
import time
from pathlib import Path

import pytest

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import CALLCAP
from tools.harness.traffic import get_topology, play_traffic, run_traffic_command

PREVIOUS_BINARY = os.environ.get("CALLCAP_PREVIOUS_BINARY")
SCENARIO = {"seed": 61, "concurrent_calls": 200, "duration_seconds": 125, "mean_talk_seconds": 15}
EARLY_CALLS_END = 10


def hash_early_dumps(playback):
    options = ("--ended-before-seconds", EARLY_CALLS_END, "--max-lateness-ms", 1000)
    environment = playback.cluster.client_environment
    report = run_traffic_command("check", playback.scenario, *options, environment=environment)
    assert report["exact_call_count"] == report["call_count"] > 20, json.dumps(report)
    return report["dump_digest"]


@pytest.mark.skipif(not PREVIOUS_BINARY, reason="CALLCAP_PREVIOUS_BINARY is not set")
def test_rolling_upgrade_keeps_stored_dumps_and_captures_calls():
    topology = add_service_nodes(get_topology(SCENARIO))
    with (
        start_cluster(topology, binary=Path(PREVIOUS_BINARY)) as cluster,
        play_traffic(cluster, SCENARIO) as playback,
    ):
        playback.sleep_until(EARLY_CALLS_END)
        previous_digest = hash_early_dumps(playback)
        cluster.binary = CALLCAP
        outages = []
        for name, node in cluster.nodes.items():
            start = time.time()
            cluster.kill_node(name)
            cluster.start_node(name)
            assert Path(f"/proc/{node.get_pid()}/exe").samefile(CALLCAP)
            if node.interface_names:
                outages += ["--outage", name, start - 0.25, time.time()]
            time.sleep(5)
        report = playback.check_calls(*outages)
        assert report["passed"], json.dumps(report)
        assert hash_early_dumps(playback) == previous_digest
