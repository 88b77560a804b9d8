"""A local cluster that `callcap cluster up` runs in network namespaces."""

import argparse
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from typing import Any

from tools.harness.evidence import create_evidence_directory
from tools.harness.processes import CALLCAP, Argument, has_exited, run_command, wait_until

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Node:
    name: str
    roles: list[str]
    namespace: str
    url: str
    data_directory: Path
    pid_file: Path
    log_file: Path
    interface_names: list[str]

    def get_pid(self) -> int:
        return int(self.pid_file.read_text().split()[0])


@dataclass(frozen=True)
class Response:
    status: int
    headers: Message
    body: bytes


def get_call_path(call_id: str) -> str:
    return "/v1/calls/" + urllib.parse.quote(call_id, safe="")


def parse_node(node: JsonObject) -> Node:
    return Node(
        name=node["name"],
        roles=node["roles"],
        namespace=node["namespace"],
        url=node["url"],
        data_directory=Path(node["data_directory"]),
        pid_file=Path(node["pid_file"]),
        log_file=Path(node["log_file"]),
        interface_names=[interface["name"] for interface in node["interfaces"]],
    )


class Cluster:
    """A running cluster. `description` is its cluster.json."""

    def __init__(self, directory: Path, binary: Path = CALLCAP) -> None:
        self.directory = directory
        self.binary = binary
        self.description_file = directory / "cluster.json"
        self.description: JsonObject = json.loads(self.description_file.read_text())
        self.nodes = {node["name"]: parse_node(node) for node in self.description["nodes"]}
        self.etcd = parse_node(self.description["etcd"])
        self.token = Path(self.description["token_file"]).read_text().strip()
        self.client_environment = {
            "CALLCAP_URL": ",".join(self.description["urls"]),
            "CALLCAP_TOKEN": self.token,
            "CALLCAP_CA_FILE": self.description["ca_file"],
            "CALLCAP_FINAL_SEAL": "1",
        }
        self._tls_context = ssl.create_default_context(cafile=self.description["ca_file"])

    def run_client(
        self, *arguments: Argument, exit_codes: Container[int] = (0,)
    ) -> subprocess.CompletedProcess[str]:
        return run_command(CALLCAP, *arguments, exit_codes=exit_codes, environment=self.client_environment)

    def get_resource(
        self, node_name: str, path: str, token: str | None = None, preference: str = "final-seal"
    ) -> Response:
        """Sends a GET request to one node. By default it has the admin token and accepts no early seal."""
        headers = {"Authorization": f"Bearer {token or self.token}", "Prefer": preference}
        request = urllib.request.Request(self.nodes[node_name].url + path, headers=headers)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._tls_context)
        )
        try:
            with opener.open(request, timeout=30) as response:
                return Response(response.status, response.headers, response.read())
        except urllib.error.HTTPError as error:
            return Response(error.code, error.headers, error.read())

    def get_metrics(self, node_name: str) -> dict[str, float]:
        """Returns a node's metrics, without the prefix `callcap_`."""
        text = self.get_resource(node_name, "/metrics").body.decode()
        return {name: float(value) for name, value in re.findall(r"(?m)^callcap_(\S+) (\S+)$", text)}

    def is_ready(self, node_name: str) -> bool:
        try:
            return self.get_resource(node_name, "/readyz").status == 200
        except OSError:
            return False

    def kill_node(self, node_name: str, signal_number: int = signal.SIGKILL) -> None:
        """Ends a node, or etcd, and waits until it has exited."""
        pid = (self.etcd if node_name == self.etcd.name else self.nodes[node_name]).get_pid()
        os.kill(pid, signal_number)
        wait_until(lambda: has_exited(pid), f"{node_name} has exited")

    @contextlib.contextmanager
    def pause_node(self, node_name: str) -> Iterator[None]:
        pid = self.nodes[node_name].get_pid()
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def destroy_node(self, node_name: str) -> None:
        """Kills a node and deletes its data."""
        self.kill_node(node_name)
        shutil.rmtree(self.nodes[node_name].data_directory)

    def start_process(self, name: str, environment: Mapping[str, str] | None = None) -> None:
        """Starts a stopped node, or etcd."""
        run_command(
            self.binary, "cluster", "start-node", name, "--directory", self.directory, environment=environment
        )

    def start_node(self, node_name: str, environment: Mapping[str, str] | None = None) -> None:
        """Starts a stopped node and waits until it is ready."""
        self.start_process(node_name, environment)
        wait_until(lambda: self.is_ready(node_name), f"{node_name} is ready")


def make_numbered_nodes(prefix: str, count: int, roles: Sequence[str]) -> list[JsonObject]:
    return [{"name": f"{prefix}{number + 1}", "roles": list(roles)} for number in range(count)]


def join_nodes(sniffers: list[JsonObject], service_nodes: list[JsonObject]) -> JsonObject:
    """Returns a topology, in which `service_nodes` are dealt in turn to the sites of `sniffers`."""
    sites = sorted({node["site"] for node in sniffers if "site" in node})
    for node, site in zip(service_nodes, itertools.cycle(sites)):
        node["site"] = site
    return {"nodes": sniffers + service_nodes}


def add_dedicated_nodes(topology: JsonObject, index_count: int = 3, store_count: int = 3) -> JsonObject:
    """Returns the least-privilege layout: each node has one role, and only index nodes serve the API."""
    sniffers = [{**node, "roles": ["sniffer"]} for node in topology["nodes"]]
    indexes = make_numbered_nodes("index", index_count, ["index"])
    return join_nodes(sniffers, indexes + make_numbered_nodes("store", store_count, ["store"]))


def add_service_nodes(topology: JsonObject, index_count: int = 3, store_count: int = 0) -> JsonObject:
    """Returns the combined layout: index nodes, and sniffers without `roles`, store and serve the API."""
    sniffers = [
        node if "roles" in node else {**node, "roles": ["sniffer", "store"], "api": True}
        for node in topology["nodes"]
    ]
    indexes = make_numbered_nodes("index", index_count, ["index", "store"])
    return join_nodes(sniffers, indexes + make_numbered_nodes("store", store_count, ["store"]))


def add_layout_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--combined", action="store_true", help="give the sniffers the store role, in place of store nodes"
    )


@contextlib.contextmanager
def defer_interrupts() -> Iterator[None]:
    """Blocks termination signals, also in child processes, so that cleanup finishes."""
    previous = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM, signal.SIGHUP})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous)


@contextlib.contextmanager
def start_cluster(
    topology: JsonObject,
    node_options: Sequence[str] = (),
    log_directory: Path | None = None,
    binary: Path = CALLCAP,
) -> Iterator[Cluster]:
    """Runs a cluster in a temporary directory. On exit, copies its logs to `log_directory` and removes it."""
    nodes = [{**node, "options": [*node.get("options", []), *node_options]} for node in topology["nodes"]]
    with tempfile.TemporaryDirectory(prefix="callcap-") as parent:
        topology_file = Path(parent) / "topology.json"
        topology_file.write_text(json.dumps({"nodes": nodes}))
        directory = Path(parent) / "cluster"
        try:
            run_command(binary, "cluster", "up", "--directory", directory, "--topology", topology_file)
            yield Cluster(directory, binary)
        finally:
            with defer_interrupts():
                stop_cluster(directory, log_directory or create_evidence_directory("cluster"))


def stop_cluster(directory: Path, log_directory: Path | None) -> None:
    if not (directory / "cluster.json").exists():
        return
    try:
        for node in Cluster(directory).nodes.values():
            if log_directory and node.log_file.exists():
                shutil.copy(node.log_file, log_directory / f"{node.name}.log")
        for send_log in directory.glob("send-log-*.txt"):
            if log_directory:
                shutil.copy(send_log, log_directory)
    finally:
        run_command(CALLCAP, "cluster", "down", "--directory", directory)
