"""An upgrade in which no node publishes the previous capture logs, as on a standalone node."""

import json
import time

import pytest
from releases import LOG_VERSION_2_RELEASE, find_binary, upgrade_all_nodes

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.traffic import get_topology, play_traffic

pytestmark = pytest.mark.live
SCENARIO = {"seed": 62, "concurrent_calls": 40, "duration_seconds": 50, "mean_talk_seconds": 8}
UPGRADE_SECONDS = 30
MAX_UNPUBLISHED_SECONDS = 15


def test_unpublished_log_of_the_previous_release_gives_gaps():
    binary = find_binary(LOG_VERSION_2_RELEASE)
    with (
        start_cluster(add_service_nodes(get_topology(SCENARIO)), binary=binary) as cluster,
        play_traffic(cluster, SCENARIO) as playback,
    ):
        playback.sleep_until(UPGRADE_SECONDS)
        stop_time = time.time()
        upgrade_all_nodes(cluster)
        ready_time = time.time()

        def check_calls(outage_start):
            sniffers = [name for name, node in cluster.nodes.items() if "sniffer" in node.roles]
            return playback.check_calls(
                *(option for name in sniffers for option in ("--outage", name, outage_start, ready_time))
            )

        # The first revision of a call that ended in a lost log can have a not_yet_published gap.
        report = check_calls(stop_time - MAX_UNPUBLISHED_SECONDS)
        assert report["violations"].keys() <= {"needless_gap"}, json.dumps(report)
        report = check_calls(stop_time - MAX_UNPUBLISHED_SECONDS)
        assert not report["violations"] and report["missing_observation_count"] > 0, json.dumps(report)
        # The lost logs make the gaps start before the nodes stopped.
        report = check_calls(stop_time)
        assert "needless_gap" in report["violations"], json.dumps(report)
