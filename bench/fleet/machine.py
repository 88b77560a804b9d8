"""Sets up one machine of the fleet."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from tools.harness.cluster import JsonObject, add_dedicated_nodes
from tools.harness.processes import CALLCAP, Argument, run_command
from tools.harness.traffic import get_topology

NODE_NAMESPACE = "callcap-fleet-node"
HUB_NAMESPACE = "callcap-fleet-hub"
ETCD_PORT = 2379
RPC_PORT = 7100
HTTP_PORT = 7443


def list_nodes(scenario: JsonObject, index_count: int, store_count: int) -> list[JsonObject]:
    """Returns each machine's node, by site: index and store nodes, then each role's busiest sniffer first.

    If `store_count` is 0, the sniffers have the store role.
    """
    nodes = add_dedicated_nodes(get_topology(scenario), index_count, store_count)["nodes"]
    for node in nodes:
        if not store_count and "interfaces" in node:
            node["roles"].append("store")
    return sorted(nodes, key=lambda node: (node.get("site", ""), "interfaces" in node))


@dataclass(frozen=True)
class Machine:
    node: JsonObject
    address: str
    directory: Path
    log_directory: Path

    def start_process(self, name: str, *command: Argument) -> None:
        """Starts `command` in the background and writes <name>.log and <name>.pid."""
        with (self.log_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen([str(argument) for argument in command], stdout=log, stderr=log)
        (self.log_directory / f"{name}.pid").write_text(str(process.pid))

    def issue_certificate(self, cluster_credentials: Path) -> None:
        run_command(
            CALLCAP,
            "issue-certificate",
            f"--credentials={cluster_credentials}",
            f"--name={self.node['name']}",
            f"--address={self.address}",
            "--roles=sniffer,store,index,api",
            f"--output-directory={self.directory}/credentials",
        )

    def start_etcd(self) -> None:
        url = f"https://{self.address}:{ETCD_PORT}"
        self.start_process(
            "etcd",
            "etcd",
            f"--data-dir={self.directory}/etcd",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            "--client-cert-auth",
            f"--trusted-ca-file={self.directory}/credentials/ca.pem",
            f"--cert-file={self.directory}/credentials/cert.pem",
            f"--key-file={self.directory}/credentials/key.pem",
        )

    def create_interfaces(self) -> None:
        """Creates the node's veth pairs unless they exist, and describes them for `callcap-traffic play`."""
        pairs = [{**interface, "peer": interface["name"]} for interface in self.node["interfaces"]]
        node = {**self.node, "namespace": NODE_NAMESPACE, "interfaces": pairs}
        (self.directory / "cluster.json").write_text(
            json.dumps({"hub_namespace": HUB_NAMESPACE, "nodes": [node]})
        )
        if Path("/run/netns", NODE_NAMESPACE).exists():
            return
        for namespace in (NODE_NAMESPACE, HUB_NAMESPACE):
            run_command("ip", "netns", "add", namespace)
        for pair in pairs:
            name = pair["name"]
            commands = [
                f"-n {HUB_NAMESPACE} link add name {name} type veth peer name {name} netns {NODE_NAMESPACE}"
            ]
            for namespace in (NODE_NAMESPACE, HUB_NAMESPACE):
                commands.append(f"-n {namespace} link set dev {name} addrgenmode none arp off multicast off")
                commands.append(f"-n {namespace} link set dev {name} up")
            commands += [
                f"-n {NODE_NAMESPACE} address add {address} dev {name}" for address in pair["addresses"]
            ]
            for command in commands:
                run_command("ip", *command.split())

    def start_node(self, etcd_address: str, extra_options: list[str]) -> None:
        listen_option = "--http-listen" if "index" in self.node["roles"] else "--metrics-listen"
        options = [f"--roles={','.join(self.node['roles'])}", f"{listen_option}={self.address}:{HTTP_PORT}"]
        if "interfaces" in self.node:
            self.create_interfaces()
            if not Path("/sys/fs/bpf").is_mount():
                run_command("mount", "-t", "bpf", "bpf", "/sys/fs/bpf")
            options += [
                f"--interface-namespace=/run/netns/{NODE_NAMESPACE}",
                f"--test-clock-offset-ms={round(self.node['clock_offset_ms'])}",
                *(f"--interface={interface['name']}" for interface in self.node["interfaces"]),
            ]
        if "site" in self.node:
            options.append(f"--site={self.node['site']}")
        self.start_process(
            "node",
            CALLCAP,
            "node",
            f"--name={self.node['name']}",
            f"--failure-domain={self.node['name']}",
            f"--credentials={self.directory}/credentials",
            f"--data-directory={self.directory}/data",
            f"--etcd=https://{etcd_address}:{ETCD_PORT}",
            f"--listen={self.address}:{RPC_PORT}",
            *options,
            *extra_options,
        )
