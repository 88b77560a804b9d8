"""Nodes that boot with a wrong wall clock, before their link is up."""

import json
import time

import pytest
from assertions import assert_only_needless_gaps, assert_passed
from fault_support import SINGLE_PATH, move_store_roles

from tools.harness.cluster import start_cluster
from tools.harness.faults.machine import WallClock
from tools.harness.faults.network import set_link_state
from tools.harness.faults.promises import parse_time
from tools.harness.faults.run import MAX_LOSS_SECONDS
from tools.harness.processes import wait_until
from tools.harness.traffic import play_traffic

pytestmark = pytest.mark.live

SCENARIO = {**SINGLE_PATH, "concurrent_calls": 20, "mean_talk_seconds": 4, "max_talk_seconds": 6,
            "duration_seconds": 10}
CLOCK_ERROR_SECONDS = {"index1": 32 * 86400, "relay1": 20, "proxy1": -5, "store1": 20, "store2": -5}


def get_status(cluster):
    return json.loads(cluster.get_resource("index3", "/v1/status").body)


def list_alerting_nodes(cluster, kind):
    return {alert["node"] for alert in get_status(cluster)["alerts"] if alert["kind"] == kind}


def test_wrong_clocks_at_boot_delete_nothing_and_leave_later_calls_exact(tmp_path):
    # With this retention, a store looks for expired chunks every 19 s.
    with start_cluster(move_store_roles(SCENARIO), ["--retention=10min"], tmp_path) as cluster:
        clocks = {name: WallClock(cluster, name) for name in CLOCK_ERROR_SECONDS}
        with play_traffic(cluster, {**SCENARIO, "seed": 81}) as earlier_traffic:
            assert_passed(earlier_traffic.check_calls(client_count=2))

        reboot_time = time.time() - MAX_LOSS_SECONDS
        for name, error_seconds in CLOCK_ERROR_SECONDS.items():
            cluster.kill_node(name)
            set_link_state(cluster, name, is_up=False)
            clocks[name].set_offset(error_seconds)
            clocks[name].start_after_reboot()
        time.sleep(3)
        for name in clocks:
            set_link_state(cluster, name, is_up=True)
        wait_until(lambda: all(cluster.is_ready(name) for name in clocks), "the rebooted nodes are ready")
        # The reboots are possible gaps of the calls just before them, and of the next 5 minutes.
        outages = [option for name in clocks for option in ("--outage", name, reboot_time, time.time())]

        with play_traffic(cluster, {**SCENARIO, "seed": 82}) as later_traffic:
            report = later_traffic.check_calls(*outages, client_count=2)
        assert_passed(report)
        assert report["missing_observation_count"] == 0 and report["gaps"] == {}
        report = earlier_traffic.check_calls(*outages, client_count=2)
        assert_passed(report)
        assert report["missing_observation_count"] == 0 and report["gaps"] == {}
        assert parse_time(get_status(cluster)["time"]) < time.time() + 1
        for traffic in earlier_traffic, later_traffic:
            assert_only_needless_gaps(traffic.check_calls(client_count=2))
        for name in clocks:
            assert "restarting the roles" in cluster.nodes[name].log_file.read_text()

        assert list_alerting_nodes(cluster, "wall_clock_wrong") == set(clocks)
        for clock in clocks.values():
            clock.set_offset(0)
        assert list_alerting_nodes(cluster, "wall_clock_wrong") == set()

        assert list_alerting_nodes(cluster, "retention_does_not_fit") == set()
        clocks["index1"].set_offset(800 * 86400)
        assert list_alerting_nodes(cluster, "certificate_expiring") == {"index1"}
