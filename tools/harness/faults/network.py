"""Faults of a node's management network and capture interfaces."""

import contextlib
import fcntl
import json
import socket
import struct
import time
from collections.abc import Iterator, Sequence

from tools.harness.cluster import Cluster, JsonObject
from tools.harness.namespaces import enter_namespace
from tools.harness.processes import run_command

SIOCSIFFLAGS = 0x8914
IFF_UP = 1


def run_ip(namespace: str, arguments: str) -> str:
    return run_command("ip", "-netns", namespace, *arguments.split()).stdout


def open_udp_socket(namespace: str) -> socket.socket:
    with enter_namespace(namespace):
        return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)


def get_node_description(cluster: Cluster, node_name: str) -> JsonObject:
    description: JsonObject = cluster.description["nodes"][list(cluster.nodes).index(node_name)]
    return description


def get_peer_name(cluster: Cluster, node_name: str, interface_name: str) -> str:
    """Returns the name of a capture interface's veth peer in the hub namespace."""
    interfaces = get_node_description(cluster, node_name)["interfaces"]
    return next(str(interface["peer"]) for interface in interfaces if interface["name"] == interface_name)


def set_link_state(cluster: Cluster, node_name: str, is_up: bool) -> tuple[float, float]:
    """Connects or disconnects the node's management link. Returns Unix times before and after that."""
    peer_name = get_node_description(cluster, node_name)["management_peer"]
    with open_udp_socket(cluster.description["hub_namespace"]) as control:
        start_time = time.time()
        # It can wait for the kernel's RTNL lock.
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", peer_name.encode(), IFF_UP * is_up))
        return start_time, time.time()


@contextlib.contextmanager
def partition_node(
    cluster: Cluster,
    node_name: str,
    hooks: tuple[str, ...] = ("input", "output"),
    reachable_nodes: Sequence[str] = (),
) -> Iterator[None]:
    """Drops the traffic with etcd and the other nodes at the netfilter `hooks`. Clients still connect."""
    own_side = (node_name, *reachable_nodes)
    peers = [node for node in cluster.description["nodes"] if node["name"] not in own_side]
    addresses = ", ".join(peer["management_address"] for peer in [*peers, cluster.description["etcd"]])
    commands = ["add table ip partition"]
    for hook in hooks:
        field = {"input": "saddr", "output": "daddr"}[hook]
        commands.append(f"add chain ip partition {hook} {{ type filter hook {hook} priority 0; }}")
        commands.append(f"add rule ip partition {hook} ip {field} {{ {addresses} }} drop")
    nft = ("ip", "netns", "exec", cluster.nodes[node_name].namespace, "nft")
    run_command(*nft, "; ".join(commands))
    yield
    run_command(*nft, "delete table ip partition")


@contextlib.contextmanager
def remove_interface(cluster: Cluster, node_name: str, interface_name: str) -> Iterator[None]:
    """Deletes a capture interface. On exit, creates one with the same name and addresses."""
    namespace, hub_namespace = cluster.nodes[node_name].namespace, cluster.description["hub_namespace"]
    peer_name = get_peer_name(cluster, node_name, interface_name)
    addresses = json.loads(run_ip(namespace, f"-json address show dev {interface_name}"))[0]["addr_info"]
    run_ip(namespace, f"link delete dev {interface_name}")
    yield
    # The generator's truth includes the packets that it cannot send while the link is down, so the node must
    # not end its gap before the link is up.
    with cluster.pause_node(node_name):
        run_ip(hub_namespace, f"link add {peer_name} type veth peer {interface_name} netns {namespace}")
        for address in addresses:
            run_ip(namespace, f"address add {address['local']} dev {interface_name}")
        for link_namespace, name in ((hub_namespace, peer_name), (namespace, interface_name)):
            run_ip(link_namespace, f"link set dev {name} addrgenmode none arp off multicast off")
            run_ip(link_namespace, f"link set dev {name} up")


def connect_hosts(*ends: tuple[str, str, str]) -> None:
    """Lets sockets use a veth pair. Each of `ends` has a namespace, an interface and an address in a /24."""
    for namespace, name, address in ends:
        # Without ARP, the kernel sends each frame to the interface's own MAC address.
        run_ip(namespace, f"link set dev {name} address 02:00:00:00:00:02 arp off up")
        run_ip(namespace, f"address add {address}/24 dev {name}")
