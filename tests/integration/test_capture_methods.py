"""A cluster whose gateways are captured on mirror ports, and in which half of the sniffers use AF_PACKET."""

import json
import signal
import time

import pytest
from assertions import assert_passed

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.processes import run_command
from tools.harness.traffic import get_topology, play_traffic

pytestmark = pytest.mark.live

SCENARIO = {"seed": 71, "concurrent_calls": 100, "duration_seconds": 30, "mean_talk_seconds": 10}
GATEWAYS = ("gw1", "gw2")
SOCKET_NODES = ("proxy2", "relay2", "gw2")


def make_topology():
    """A gateway's interface belongs to NAME-machine, which runs no node. The mirror port has its name."""
    nodes = add_service_nodes(get_topology(SCENARIO))["nodes"]
    for node in list(nodes):
        node["options"] = ["--capture-method=af-packet"] if node["name"] in SOCKET_NODES else []
        if node["name"] in GATEWAYS:
            interfaces = node.pop("interfaces")
            nodes.append({"name": f"{node['name']}-machine", "interfaces": interfaces, "autostart": False})
            node |= {"roles": ["sniffer"], "autostart": False}
            addresses = ",".join(interfaces[0]["addresses"])
            node["options"] += ["--interface=core", f"--mirrored-address={addresses}"]
    return {"nodes": nodes}


def connect_mirror_ports(cluster):
    """Copies both directions of both gateways' links to each gateway's node, as a switch does."""
    hub = cluster.description["hub_namespace"]
    nodes = {node["name"]: node for node in cluster.description["nodes"]}
    for name in GATEWAYS:
        namespace = nodes[name]["namespace"]
        peer = ("peer", "name", "core", "netns", namespace)
        run_command("ip", "-n", hub, "link", "add", name, "up", "type", "veth", *peer)
        run_command("ip", "-n", namespace, "link", "set", "dev", "core", "up")
    actions = " ".join(f"action mirred egress mirror dev {name}" for name in GATEWAYS)
    for name in GATEWAYS:
        machine = nodes[f"{name}-machine"]
        link = machine["interfaces"][0]["peer"]
        run_command("tc", "-n", hub, "qdisc", "add", "dev", link, "clsact")
        for direction in "ingress", "egress":
            rule = f"dev {link} {direction} u32 match u32 0 0 {actions}"
            run_command("tc", "-n", hub, "filter", "add", *rule.split())
        # The generator finds a gateway's interface in this description.
        nodes[name] |= {"namespace": machine["namespace"], "interfaces": machine["interfaces"]}
        cluster.start_node(name)
    cluster.description_file.write_text(json.dumps(cluster.description))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(make_topology(), log_directory=tmp_path_factory.mktemp("logs")) as cluster:
        connect_mirror_ports(cluster)
        yield cluster


def test_status_reports_how_each_node_captures(cluster, browser):
    nodes = json.loads(cluster.get_resource("index1", "/v1/status").body)["nodes"]
    methods = {node["name"]: (node["capture_method"], node["uses_mirror_port"]) for node in nodes}
    assert [methods[name] for name in ("gw1", "gw2", "relay2", "index1")] == [
        ("hook", True), ("af-packet", True), ("af-packet", False), (None, False)]
    assert cluster.run_client("status").stdout.count("af-packet,mirror-port") == 1
    browser.sign_in(f"{cluster.nodes['index1'].url}/#/health", cluster.token)
    assert browser.wait_for_element("tr", "af-packet, mirror port").text.startswith("gw2")


def test_dumps_and_findings_are_exact_across_a_restart_on_the_mirror_port(cluster):
    with play_traffic(cluster, SCENARIO) as playback:
        playback.sleep_until(15)
        cluster.kill_node("gw1")
        cluster.start_node("gw1")
        report = playback.check_calls()
    assert_passed(report)
    assert report["observation_count"] == playback.wait_for_end()["observation_count"]
    assert set(report["gaps"]) <= {"ambiguous"}


def test_restart_with_af_packet_is_an_explicit_gap(cluster):
    with play_traffic(cluster, SCENARIO | {"seed": 72}) as playback:
        playback.sleep_until(15)
        start = time.time()
        cluster.kill_node("relay2", signal.SIGTERM)
        cluster.start_node("relay2")
        report = playback.check_calls("--outage", "relay2", start - 0.25, time.time())
    assert_passed(report)
    assert report["gaps"]["node_down"]["missing_observation_count"] > 0
