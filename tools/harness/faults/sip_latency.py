"""Measures the SIP round-trip time through a node with SIPp, with and without capture."""

import contextlib
import statistics
from collections.abc import Iterator
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.faults.network import connect_hosts, get_peer_name, run_ip
from tools.harness.processes import HarnessError, run_command, start_command, wait_until

CALLS_PER_SECOND = 100
SIPP_TIMEOUT_SECONDS = 180


class SipLink:
    """A veth pair from a SIPp client in the hub namespace to a SIPp server in a node's namespace."""

    def __init__(self, cluster: Cluster, node_name: str, names: tuple[str, str], subnet: str) -> None:
        self._interface_name, self._peer_name = names
        self._node_namespace = cluster.nodes[node_name].namespace
        self._hub_namespace = cluster.description["hub_namespace"]
        self._server_address, self._client_address = f"{subnet}.1", f"{subnet}.2"
        self._capture_file = cluster.directory / f"{self._interface_name}.pcap"
        connect_hosts(
            (self._node_namespace, self._interface_name, self._server_address),
            (self._hub_namespace, self._peer_name, self._client_address),
        )

    @contextlib.contextmanager
    def make_calls(self, call_count: int, log_directory: Path) -> Iterator[None]:
        """Makes the calls in the background. On exit, waits until all have succeeded."""
        in_node = ("ip", "netns", "exec", self._node_namespace)
        in_hub = ("ip", "netns", "exec", self._hub_namespace)
        # By default, SIPp aborts a call at an INVITE that was retransmitted while it lacked CPU.
        sipp = ("sipp", "-nostdin", "-ci", "127.0.0.1", "-p", 5060, "-m", call_count, "-bind_local",
                "-default_behaviors", "all,-abortunexp", "-sn")
        tcpdump = ("tcpdump", "-Z", "root", "-U", "--immediate-mode", "-s", 1500, "-i", self._peer_name)
        server_log, capture_log, client_log = (
            log_directory / f"{self._interface_name}-{name}.log" for name in ("uas", "tcpdump", "uac")
        )
        with (
            start_command(*in_node, *sipp, "uas", "-i", self._server_address, log_file=server_log),
            start_command(*in_hub, *tcpdump, "-w", self._capture_file, log_file=capture_log),
        ):
            wait_until(lambda: "listening on" in capture_log.read_text(), "tcpdump listens")
            list_sockets = (*in_node, "ss", "-Hlun", "src", f"{self._server_address}:5060")
            wait_until(lambda: run_command(*list_sockets).stdout != "", "SIPp listens")
            options = ("-i", self._client_address, "-r", CALLS_PER_SECOND, self._server_address)
            with start_command(*in_hub, *sipp, "uac", *options, log_file=client_log) as client:
                yield
                if client.wait(SIPP_TIMEOUT_SECONDS) != 0:
                    raise HarnessError(f"SIPp exited with {client.returncode}: see {client_log}")

    def summarize_round_trips(self) -> dict[str, float]:
        """Returns percentiles of the time from each INVITE and BYE to its first response."""
        fields = ("-Tfields", "-esip.Call-ID", "-esip.CSeq.method", "-esip.Method", "-eframe.time_relative")
        output = run_command("tshark", "-n", "-r", self._capture_file, "-Y", "sip", *fields).stdout
        request_times: dict[tuple[str, str], float] = {}
        round_trips_ms: dict[tuple[str, str], float] = {}
        for line in output.splitlines():
            call_id, transaction_method, request_method, seconds = line.split("\t")
            key = (call_id, transaction_method)
            if request_method:
                request_times.setdefault(key, float(seconds))
            elif key in request_times:
                round_trips_ms.setdefault(key, 1000 * (float(seconds) - request_times[key]))
        percentiles = statistics.quantiles(round_trips_ms.values(), n=100)
        return {"count": len(round_trips_ms), "p50_ms": percentiles[49], "p99_ms": percentiles[98]}


def create_sip_links(cluster: Cluster, node_name: str, interface_name: str) -> tuple[SipLink, SipLink]:
    """Returns a link on the node's capture interface `interface_name`, and an equal one with no capture."""
    namespace = cluster.nodes[node_name].namespace
    run_ip(cluster.description["hub_namespace"], f"link add plain type veth peer plain netns {namespace}")
    captured_names = (interface_name, get_peer_name(cluster, node_name, interface_name))
    return (
        SipLink(cluster, node_name, captured_names, "198.18.250"),
        SipLink(cluster, node_name, ("plain", "plain"), "198.18.251"),
    )
