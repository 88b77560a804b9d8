"""An index node is paused for 2 minutes, while the cluster gets floods, a hot shard and invalid requests.

The tests share one run, in order: during the traffic, then after it.
"""

import contextlib
import http.client
import json
import shutil
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode, urlsplit

import pytest
from assertions import assert_only_needless_gaps, assert_passed
from fault_support import (
    SINGLE_PATH,
    assert_only_lossy_faults_leave_gaps,
    assert_promises_hold,
    move_store_roles,
)

from tools.harness.cluster import get_call_path, start_cluster
from tools.harness.faults.network import connect_hosts, get_peer_name, open_udp_socket
from tools.harness.faults.run import BASE_SCENARIO, IS_FULL_SIZE, RELAY_CALL_COUNT, start_fault_run
from tools.harness.processes import CALLCAP, has_exited, run_command, wait_until

pytestmark = pytest.mark.live

SCENARIO = {
    **BASE_SCENARIO,
    **SINGLE_PATH,
    "seed": 46,
    "duration_seconds": 135,
    "udp_flood_rate": 100 * RELAY_CALL_COUNT,
    "options_flood_rate": 10 * RELAY_CALL_COUNT,
}
FAULT_START_SECONDS = 5
FAULT_SECONDS = 120
SHARD_COUNT = 64
HOT_SHARD_FACTOR = 100
HOT_NUMBER = "5550100999"
FLOOD_CLIENT_COUNT = 50 if IS_FULL_SIZE else 4
RPC_PORT = 7100
# The server closes a connection that has not delivered its request after 5 s.
SOCKET_TIMEOUT_SECONDS = 30


def format_sip_message(start_line, method, number, to_parameters=""):
    return (
        f"{start_line}\r\nVia: SIP/2.0/UDP 198.18.250.2;branch=z9hG4bK{number}\r\n"
        f"From: <sip:{HOT_NUMBER}@198.18.250.2>;tag={number}\r\nTo: <sip:1@198.18.250.1>{to_parameters}\r\n"
        f"Call-ID: constant\r\nCSeq: 1 {method}\r\nContent-Length: 0\r\n\r\n"
    ).encode()


def send_hot_calls(run):
    """Sends rejected calls that all have one Call-ID, and thus one shard. Returns their number."""
    cluster = run.cluster
    node_namespace, hub_namespace = cluster.nodes["proxy1"].namespace, cluster.description["hub_namespace"]
    proxy_endpoint, caller_endpoint = ("198.18.250.1", 5060), ("198.18.250.2", 5060)
    peer_name = get_peer_name(cluster, "proxy1", "hot")
    connect_hosts((node_namespace, "hot", proxy_endpoint[0]), (hub_namespace, peer_name, caller_endpoint[0]))
    rate = HOT_SHARD_FACTOR * len(run.calls) / SCENARIO["duration_seconds"] / SHARD_COUNT
    call_count = int(rate * FAULT_SECONDS)
    with open_udp_socket(node_namespace) as proxy, open_udp_socket(hub_namespace) as caller:
        proxy.bind(proxy_endpoint)
        caller.bind(caller_endpoint)
        for number in range(call_count):
            run.playback.sleep_until(FAULT_START_SECONDS + number / rate)
            uri = "sip:1@198.18.250.1 SIP/2.0"
            caller.sendto(format_sip_message(f"INVITE {uri}", "INVITE", number), proxy_endpoint)
            proxy.sendto(format_sip_message("SIP/2.0 486 Busy", "INVITE", number, ";tag=b"), caller_endpoint)
            caller.sendto(format_sip_message(f"ACK {uri}", "ACK", number, ";tag=b"), proxy_endpoint)
    return call_count


def pause_index_node(run):
    with run.record_fault(FAULT_START_SECONDS, "pause", "index1"), run.cluster.pause_node("index1"):
        time.sleep(FAULT_SECONDS)


def send_fetch_flood(run):
    """Fetches sealed calls in a loop, and returns the checker's reports."""
    run.playback.sleep_until(85)
    options = ("--ended-before-seconds", 25, "--zipf-exponent", 1, "--url", run.cluster.nodes["index2"].url)
    options += ("--threads", FLOOD_CLIENT_COUNT, "--sample", 100 * FLOOD_CLIENT_COUNT)
    reports = []
    while run.playback.get_elapsed_seconds() < 105:
        reports.append(run.playback.run_checker(*options))
    return reports


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("floods")
    nodes = move_store_roles(SCENARIO)["nodes"]
    nodes[0]["interfaces"].append({"name": "hot"})
    nodes.append({"name": "foreign", "roles": ["store"], "autostart": False})
    with start_cluster({"nodes": nodes}, log_directory=directory) as cluster:
        with start_fault_run(cluster, SCENARIO, directory) as run:
            yield run


@pytest.fixture(scope="module", autouse=True)
def tasks(run):
    functions = (send_hot_calls, pause_index_node, send_fetch_flood)
    with ThreadPoolExecutor(len(functions)) as executor:
        yield {function: executor.submit(function, run) for function in functions}


@pytest.fixture(scope="module")
def finished_run(run, tasks):
    for task in tasks.values():
        task.result()
    run.check_promises()
    return run


def get_credentials_directory(cluster, node_name):
    return cluster.nodes[node_name].data_directory.with_name("credentials")


@pytest.fixture(scope="module")
def foreign_credentials(run):
    """Gives the node `foreign` a certificate from another CA. It still trusts this cluster's CA."""
    authority = run.cluster.directory / "foreign-authority"
    directory = get_credentials_directory(run.cluster, "foreign")
    options = ("--name", "foreign", "--address", urlsplit(run.cluster.nodes["foreign"].url).hostname)
    run_command(CALLCAP, "init", authority)
    options += ("--roles", "store", "--credentials", authority, "--output-directory", directory)
    run_command(CALLCAP, "issue-certificate", *options)
    shutil.copy(run.cluster.description["ca_file"], directory)
    return directory


def connect_tls(cluster, url, port=None, credentials=None):
    context = ssl.create_default_context(cafile=cluster.description["ca_file"])
    if credentials:
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    target = urlsplit(url)
    connection = socket.create_connection((target.hostname, port or target.port), SOCKET_TIMEOUT_SECONDS)
    return context.wrap_socket(connection, server_hostname=target.hostname)


def exchange_bytes(connection, request):
    """Returns the start of the response, or no bytes if the server closes the connection."""
    with connection, contextlib.suppress(ssl.SSLError, ConnectionError):
        connection.sendall(request)
        return connection.recv(65536)
    return b""


@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer "}, {"Authorization": "Bearer invalid"}])
def test_client_without_valid_token_gets_nothing(run, headers):
    call_path = get_call_path(run.calls[0].call_id)
    paths = (call_path, call_path + "/pcapng", "/v1/calls", "/v1/status", "/v1/audit", "/metrics")
    modifications = [("DELETE", call_path), ("POST", "/v1/nodes/gw1/decommission"), ("POST", "/v1/tokens/a")]
    context = ssl.create_default_context(cafile=run.cluster.description["ca_file"])
    host = urlsplit(run.cluster.nodes["index2"].url).netloc
    for method, path in [("GET", path) for path in paths] + modifications:
        with contextlib.closing(http.client.HTTPSConnection(host, context=context)) as connection:
            connection.request(method, path, headers=headers)
            response = connection.getresponse()
            assert (response.status, set(json.load(response))) == (401, {"error", "message"})


def test_peer_without_valid_certificate_gets_nothing(run, foreign_credentials):
    cluster = run.cluster
    method = b"node.get_status"
    rpc_request = struct.pack("<BBHIIQ", 1, 0, len(method), 0, 0, 1) + method
    etcd_request = b"GET /health HTTP/1.0\r\n\r\n"
    valid_credentials = get_credentials_directory(cluster, "gw1")
    servers = ((cluster.nodes["index2"].url, RPC_PORT, rpc_request), (cluster.etcd.url, None, etcd_request))
    for url, port, request in servers:
        for credentials in (None, foreign_credentials, valid_credentials):
            response = exchange_bytes(connect_tls(cluster, url, port, credentials), request)
            assert (response != b"") == (credentials == valid_credentials)


def test_node_without_valid_certificate_cannot_join(run, foreign_credentials):
    node = run.cluster.nodes["foreign"]
    run.cluster.start_process(node.name)
    wait_until(lambda: has_exited(node.get_pid()) or "etcd" in node.log_file.read_text(), "it has failed")
    status = json.loads(run.cluster.get_resource("index2", "/v1/status").body)
    assert node.name not in [member["name"] for member in status["nodes"]]
    assert not run.cluster.is_ready(node.name)


@pytest.mark.parametrize(
    "request_bytes, expected_status",
    [
        (b"GET /" + b"a" * 10_000 + b" HTTP/1.1\r\n\r\n", b"414"),
        (b"GET / HTTP/1.1\r\n" + b"Name: value\r\n" * 3000 + b"\r\n", b"400"),
        (b"POST /v1/calls HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n", b"413"),
    ],
    ids=["target", "headers", "body"],
)
def test_oversized_request_is_refused(run, request_bytes, expected_status):
    response = exchange_bytes(connect_tls(run.cluster, run.cluster.nodes["index2"].url), request_bytes)
    assert response.split()[:2] == [b"HTTP/1.1", expected_status]


def test_oversized_rpc_frame_is_refused(run):
    credentials = get_credentials_directory(run.cluster, "gw1")
    connection = connect_tls(run.cluster, run.cluster.nodes["index2"].url, RPC_PORT, credentials)
    assert exchange_bytes(connection, struct.pack("<BBHIIQ", 1, 0, 1, 0, 1 << 31, 1) + b"a") == b""


def test_slow_requests_are_closed_and_block_no_other_client(run):
    connections = {connect_tls(run.cluster, run.cluster.nodes["index3"].url) for _ in range(100)}
    start = time.monotonic()
    while connections and time.monotonic() < start + SOCKET_TIMEOUT_SECONDS:
        assert run.cluster.get_resource("index3", "/v1/identity").status == 200
        for connection in list(connections):
            try:
                connection.sendall(b"G")
            except OSError:
                connections.remove(connection)
                connection.close()
        time.sleep(0.2)
    run.figures["slow_request_seconds"] = time.monotonic() - start
    assert not connections


def test_promises_hold(finished_run):
    assert_promises_hold(finished_run)


def test_no_packet_is_lost(finished_run):
    assert_only_lossy_faults_leave_gaps(finished_run)


def test_flood_of_fetches_gets_right_dumps(finished_run, tasks):
    reports = tasks[send_fetch_flood].result()
    finished_run.figures["fetch_flood"] = {
        "fetch_count": sum(report["call_count"] for report in reports),
        "max_seconds": max(report["fetch_seconds"]["max"] for report in reports),
    }
    for report in reports:
        assert report["violations"] == {}


def test_hot_shard_seals_every_call(finished_run, tasks):
    states_by_id = {}
    query = {"from": HOT_NUMBER, "page_size": 1000, "page_token": ""}
    while query["page_token"] is not None:
        page = json.loads(finished_run.cluster.get_resource("index1", "/v1/calls?" + urlencode(query)).body)
        states_by_id |= {call["id"]: call["state"] for call in page["calls"]}
        query["page_token"] = page["next_page_token"]
    finished_run.figures["hot_call_count"] = len(states_by_id)
    assert (len(states_by_id), set(states_by_id.values())) == (tasks[send_hot_calls].result(), {"sealed"})


def test_paused_node_catches_up(finished_run):
    cluster = finished_run.cluster
    wait_until(lambda: cluster.get_metrics("index1")["index_repair_lag_seconds"] < 10, "index1 has caught up")
    expected_digest = finished_run.check_calls("--sample", 100)["dump_digest"]
    # The replacements have no other source than index1.
    loss_time = time.time()
    for node_name in ("index2", "index3"):
        cluster.destroy_node(node_name)
    for node_name in ("index2", "index3"):
        cluster.start_process(node_name)
    # An empty replica counts only once it has compared its rows with both peers.
    wait_until(lambda: cluster.is_ready("index2") and cluster.is_ready("index3"), "both are ready")
    # A record that reached only those two after a seal would be lost, which is a possible gap.
    outages = [option for node_name in ("index2", "index3")
               for option in ("--outage", node_name, loss_time, time.time())]
    report = finished_run.check_calls("--sample", 100, *outages)
    assert_passed(report)
    assert report["dump_digest"] == expected_digest
    assert_only_needless_gaps(finished_run.check_calls("--sample", 100))
