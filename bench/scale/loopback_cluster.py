"""A cluster of scale_node processes that share one address, in the network namespace of this process."""

import contextlib
import ctypes
import json
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from subprocess import Popen

from tools.harness.cluster import JsonObject
from tools.harness.evidence import create_evidence_directory
from tools.harness.processes import (
    BUILD_DIRECTORY,
    CALLCAP,
    Argument,
    HarnessError,
    run_command,
    start_command,
    wait_until,
)

SCALE_NODE = BUILD_DIRECTORY / "scale_node"
ADDRESS = "198.19.0.1"
ETCD_URL = f"https://{ADDRESS}:2379"
API_ENDPOINT = f"{ADDRESS}:7443"
FIRST_RPC_PORT = 10_000
SPEECH_DIRECTORY = Path("/usr/share/asterisk/sounds")
AUTOGROUP_SCRIPT = 'nice > /proc/self/autogroup; exec "$@"'
CLONE_NEWNET = 0x40000000


class LoopbackCluster:
    def __init__(self, directory: Path, log_directory: Path, stack: contextlib.ExitStack) -> None:
        self.processes: dict[str, Popen[str]] = {}
        self._directory = directory
        self._credentials = directory / "credentials"
        self._log_directory = log_directory
        self._stack = stack

    def _start_process(self, name: str, *command: Argument, niceness: int = 0) -> None:
        log_file = self._log_directory / f"{name}.log"
        # As in `callcap cluster`, each process has its own session, and so its own share of the CPUs. The
        # niceness of this process affects that share only through the session's autogroup.
        launcher = ("nice", f"-n{niceness}", "setsid", "sh", "-c", AUTOGROUP_SCRIPT, "sh")
        process = start_command(*launcher, *command, log_file=log_file)
        self.processes[name] = self._stack.enter_context(process)

    def _issue_certificate(self, name: str) -> Path:
        directory = self._directory / f"{name}-credentials"
        options = (f"--name={name}", f"--address={ADDRESS}", f"--output-directory={directory}")
        roles = "--roles=sniffer,store,index,api"
        run_command(CALLCAP, "issue-certificate", f"--credentials={self._credentials}", roles, *options)
        return directory

    def start_etcd(self) -> None:
        run_command(CALLCAP, "init", self._credentials)
        credentials = self._issue_certificate("etcd")
        self._start_process(
            "etcd",
            "env",
            "GOMAXPROCS=2",  # With more threads, each handoff between goroutines waits for a busy CPU.
            "etcd",
            f"--data-dir={self._directory}/etcd",
            f"--listen-client-urls={ETCD_URL}",
            f"--advertise-client-urls={ETCD_URL}",
            "--client-cert-auth",
            f"--trusted-ca-file={credentials}/ca.pem",
            f"--cert-file={credentials}/cert.pem",
            f"--key-file={credentials}/key.pem",
        )

    def start_node(self, name: str, scenario: JsonObject, *options: str, niceness: int = 0) -> None:
        self._start_process(
            name,
            SCALE_NODE,
            "node",
            f"--name={name}",
            f"--failure-domain={name}",
            f"--credentials={self._issue_certificate(name)}",
            f"--data-directory={self._directory / name}",
            f"--etcd={ETCD_URL}",
            f"--listen={ADDRESS}:{FIRST_RPC_PORT + len(self.processes)}",
            f"--scenario={json.dumps(scenario)}",
            f"--start-file={self._directory}/start",
            *options,
            niceness=niceness,
        )

    def get_client_environment(self) -> dict[str, str]:
        return {
            "CALLCAP_URL": f"https://{API_ENDPOINT}",
            "CALLCAP_TOKEN": (self._credentials / "admin.token").read_text().strip(),
            "CALLCAP_CA_FILE": f"{self._credentials}/ca.pem",
        }

    def get_nodes(self) -> list[JsonObject]:
        """Returns the nodes of `callcap status`, or none if the command fails."""
        environment = self.get_client_environment()
        result = run_command(CALLCAP, "status", "--json", exit_codes=(0, 1), environment=environment)
        nodes: list[JsonObject] = json.loads(result.stdout or "{}").get("nodes", [])
        return nodes

    def is_ready(self) -> bool:
        """Returns whether every node is ready, and has on average as many connections as peers."""
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise HarnessError(f"{name} exited:\n{(self._log_directory / f'{name}.log').read_text()}")
        node_count = len(self.processes) - 1
        time.sleep(max(1, node_count / 200))  # A status costs one request per node.
        nodes = [node for node in self.get_nodes() if node["state"] == "ready"]
        connection_count = sum(node["metrics"]["rpc_connections"] for node in nodes)
        print(f"{len(nodes)} nodes are ready, with {connection_count:.0f} connections", flush=True)
        return len(nodes) == node_count and connection_count >= node_count * (node_count - 1)

    def start_traffic(self) -> float:
        """Returns the monotonic time at which the scenario starts."""
        start_seconds = time.monotonic() + 1
        temporary_file = self._directory / "start.tmp"
        temporary_file.write_text(str(round(start_seconds * 1e6)))
        temporary_file.rename(self._directory / "start")
        return start_seconds


def enter_new_network_namespace() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise HarnessError("cannot create a network namespace")
    run_command("ip", "link", "set", "dev", "lo", "up")
    run_command("ip", "address", "add", ADDRESS, "dev", "lo")


def copy_speech_sample(directory: Path) -> str:
    """Returns a speech directory with one prompt per speaker, because every node loads its own copy."""
    for prompt in SPEECH_DIRECTORY.glob("*/agent-pass.wav"):
        (directory / prompt.parent.name).mkdir(parents=True)
        shutil.copy(prompt, directory / prompt.parent.name)
    return str(directory)


@contextlib.contextmanager
def start_loopback_cluster(
    directory: Path,
    log_directory: Path | None,
    scenario: JsonObject,
    index_count: int,
    store_count: int,
    options_by_sniffer: Mapping[str, Sequence[str]],
    sniffer_niceness: int = 0,
) -> Iterator[LoopbackCluster]:
    if not SCALE_NODE.exists():
        raise HarnessError(f"{SCALE_NODE} does not exist: run `ninja -C build scale_node`")
    with contextlib.ExitStack() as stack:
        log_directory = log_directory or create_evidence_directory("cluster") or directory
        cluster = LoopbackCluster(directory, log_directory, stack)
        try:
            cluster.start_etcd()
            cluster.start_node("index1", scenario, "--roles=index", f"--http-listen={API_ENDPOINT}")
            for number in range(2, index_count + 1):
                cluster.start_node(f"index{number}", scenario, "--roles=index")
            wait_until(cluster.is_ready, "the index nodes are ready")
            for number in range(1, store_count + 1):
                cluster.start_node(f"store{number}", scenario, "--roles=store")
            for name, options in options_by_sniffer.items():
                cluster.start_node(name, scenario, "--interface=lo", *options, niceness=sniffer_niceness)
            wait_until(cluster.is_ready, "all nodes are ready", timeout_seconds=600)
            yield cluster
        finally:
            for process in cluster.processes.values():
                process.kill()
