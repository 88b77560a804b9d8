"""A floating address, a duplicate address and withheld packets on a live cluster."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from capture_files import read_pcapng
from test_clients import open_packet_socket

from tests.audit.frames import Dialog, RtpSource, UdpFramer
from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.faults.network import get_peer_name, partition_node, run_ip
from tools.harness.processes import wait_until

pytestmark = pytest.mark.live

ADDRESSES = {"proxy1": "198.18.0.1", "proxy2": "198.18.0.2", "relay1": "198.18.0.11", "relay2": "198.18.0.12",
             "relay3": "198.18.0.13"}
FLOATING_ADDRESS = "198.18.0.50"
DUPLICATE_ADDRESS = "198.18.0.51"
CALLER = "198.18.200.1"
SIP_PACKET_COUNT = 5
PACKETS_PER_SECOND = 100


class ScriptedCall:
    def __init__(self, cluster, call_id, proxy_name, relay_endpoint):
        self.cluster, self.proxy_name, self.relay_endpoint = cluster, proxy_name, relay_endpoint
        self.caller_endpoint = (CALLER, relay_endpoint[1] + 1000)
        self.dialog = Dialog(call_id, call_id, "callee", "+101", "+102", (CALLER,), ADDRESSES[proxy_name])
        self.rtp_count = 0

    def send_packet(self, node_name, is_outbound, remote, local, payload):
        framer = UdpFramer(local, remote) if is_outbound else UdpFramer(remote, local)
        self.cluster.sockets[node_name, is_outbound].send(framer.build_frame(self.rtp_count, payload))

    def send_sip(self, method, sequence, status, media=None):
        self.send_packet(self.proxy_name, status != 0, (CALLER, 5060), (ADDRESSES[self.proxy_name], 5060),
                         self.dialog.build_message(method, sequence, status, media))

    def send_setup(self):
        self.send_sip("INVITE", 1, 0, self.caller_endpoint)
        self.send_sip("INVITE", 1, 200, self.relay_endpoint)
        self.send_sip("ACK", 1, 0)

    def send_media(self, node_name, seconds):
        start = time.monotonic()
        for index in range(50 * seconds):
            time.sleep(max(0, start + (index + 1) / 50 - time.monotonic()))
            self.rtp_count += 1
            for is_outbound in (False, True):
                payload = RtpSource(self.relay_endpoint[1] + is_outbound, 1, False).build_rtp(self.rtp_count)
                self.send_packet(node_name, is_outbound, self.caller_endpoint, self.relay_endpoint, payload)

    def send_bye(self):
        self.send_sip("BYE", 2, 0)
        self.send_sip("BYE", 2, 200)


def run_floating_call(cluster):
    call = ScriptedCall(cluster, "floating", "proxy1", (FLOATING_ADDRESS, 30000))
    call.send_setup()
    call.send_media("relay1", 5)
    run_ip(cluster.nodes["relay1"].namespace, f"address delete {FLOATING_ADDRESS}/32 dev core")
    run_ip(cluster.nodes["relay2"].namespace, f"address add {FLOATING_ADDRESS}/32 dev core")
    call.send_media("relay2", 10)
    call.send_bye()


def run_duplicate_call(cluster, node_name, port):
    call = ScriptedCall(cluster, f"duplicate-{node_name}", "proxy1", (DUPLICATE_ADDRESS, port))
    call.send_setup()
    call.send_media(node_name, 5)
    call.send_bye()


def run_undecidable_calls(cluster):
    endpoint = (ADDRESSES["relay1"], 30010)
    calls = [ScriptedCall(cluster, name, "proxy1", endpoint) for name in ("first", "second")]
    for call in calls:
        call.send_setup()
    time.sleep(1)
    calls[0].send_media("relay1", 3)
    for call in calls:
        call.send_bye()


def run_partitioned_call(cluster):
    earlier_call = ScriptedCall(cluster, "earlier", "proxy2", (ADDRESSES["relay3"], 30020))
    earlier_call.send_setup()
    earlier_call.send_media("relay3", 2)
    earlier_call.send_bye()
    with partition_node(cluster, "proxy2"):
        call = ScriptedCall(cluster, "partitioned", "proxy2", (ADDRESSES["relay3"], 30030))
        call.send_setup()
        call.send_media("relay3", 10)
        call.send_bye()
        time.sleep(35)  # The relay stores undecided packets 25 s after their slice.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    extra_addresses = {"relay1": [FLOATING_ADDRESS, DUPLICATE_ADDRESS], "relay2": [DUPLICATE_ADDRESS]}
    nodes = [{"name": name,
              "interfaces": [{"name": "core", "addresses": [address, *extra_addresses.get(name, [])]}]}
             for name, address in ADDRESSES.items()]
    log_directory = tmp_path_factory.mktemp("accounting")
    with start_cluster(add_dedicated_nodes({"nodes": nodes}), log_directory=log_directory) as cluster:
        cluster.sockets = {}
        for name in ADDRESSES:
            cluster.sockets[name, True] = open_packet_socket(cluster.nodes[name].namespace, "core")
            cluster.sockets[name, False] = open_packet_socket(cluster.description["hub_namespace"],
                                                              get_peer_name(cluster, name, "core"))
        with ThreadPoolExecutor(5) as pool:
            futures = [pool.submit(run, cluster)
                       for run in (run_floating_call, run_undecidable_calls, run_partitioned_call)]
            futures += [pool.submit(run_duplicate_call, cluster, *relay)
                        for relay in (("relay1", 30002), ("relay2", 30004))]
        for future in futures:
            future.result()
        for packet_socket in cluster.sockets.values():
            packet_socket.close()
        yield cluster


def count_fetched_packets(cluster, path, call_id, *options):
    cluster.run_client("fetch", call_id, "--wait", "-o", path, *options)
    return len(list(read_pcapng(path)))


@pytest.mark.parametrize(("call_id", "seconds"), [
    ("floating", 15), ("duplicate-relay1", 5), ("duplicate-relay2", 5), ("partitioned", 10)])
def test_dump_is_complete(cluster, call_id, seconds, tmp_path):
    def has_no_gap():
        result = cluster.run_client("show", call_id, "--json", exit_codes=(0, 3, 4))
        return result.returncode == 0 and json.loads(result.stdout)["gaps"] == []

    wait_until(has_no_gap, f"call {call_id} is sealed without gaps")
    expected_count = SIP_PACKET_COUNT + seconds * PACKETS_PER_SECOND
    assert count_fetched_packets(cluster, tmp_path / "dump", call_id) == expected_count
    assert count_fetched_packets(cluster, tmp_path / "withheld", call_id, "--withheld") == 0


def test_withheld_packets_are_fetched_separately_for_each_candidate_that_is_not_deleted(cluster, tmp_path):
    for call_id in ("first", "second"):
        assert count_fetched_packets(cluster, tmp_path / "dump", call_id) == SIP_PACKET_COUNT
        withheld_count = count_fetched_packets(cluster, tmp_path / "withheld", call_id, "--withheld")
        assert withheld_count == 3 * PACKETS_PER_SECOND
    cluster.run_client("delete", "first")
    cluster.run_client("fetch", "first", "--withheld", "-o", tmp_path / "deleted", exit_codes=(4,))
    withheld_count = count_fetched_packets(cluster, tmp_path / "withheld", "second", "--withheld")
    assert withheld_count == 3 * PACKETS_PER_SECOND


def test_every_packet_is_accounted_for(cluster):
    for name in ADDRESSES:
        assert cluster.get_metrics(name)["sniffer_unaccounted_packets_total"] == 0
