"""A voice network under a local cluster. Callers are on 198.18.0.0/24 and gateways on 198.18.1.0/24."""

import shutil
from pathlib import Path

from voice_stack.hosts import Host, create_host

from tools.harness.cluster import add_dedicated_nodes, start_cluster

SUBNETS = {"access": "198.18.0", "core": "198.18.1"}
# The host number, the networks and the clock offset in milliseconds of each machine that runs a sniffer.
SNIFFERS = {
    "proxy1": (11, ("access", "core"), 40),
    "relay1": (21, ("access", "core"), -40),
    "relay2": (22, ("access", "core"), 25),
    "gw1": (31, ("core",), 10),
    "gw2": (32, ("core",), -30),
    "collector": (41, ("core",), -15),
}
NODE_OPTIONS = {"proxy1": ["--interface=lo"],
                "collector": ["--hep-listen=198.18.1.41:9060", "--hep-sender=198.18.1.12"]}
CALLER_ADDRESSES = {"customer": "198.18.0.101", "private": "198.19.0.10"}
# relay2 has ports for only two calls.
RELAY_MAX_PORTS = {"relay1": 30999, "relay2": 30003}


def get_address(name, network):
    return f"{SUBNETS[network]}.{SNIFFERS[name][0]}"


def make_topology():
    return add_dedicated_nodes({"nodes": [
        {"name": name, "clock_offset_ms": offset_ms, "options": NODE_OPTIONS.get(name, []),
         "interfaces": [{"name": network, "addresses": [get_address(name, network)]} for network in networks]}
        for name, (_, networks, offset_ms) in SNIFFERS.items()]})


def start_kamailio(host, config_name, environment=(), **definitions):
    """`environment` has assignments of variables."""
    for name in "common.cfg", config_name:
        shutil.copy(Path(__file__).parent / name, host.directory)
    host.run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=proxy",
                     "-keyout", host.directory / "key.pem", "-out", host.directory / "certificate.pem")
    process = host.start_command(
        "kamailio", "env", *environment, "kamailio", "-DD", "-E", "-f", host.directory / config_name,
        "-w", ".", "-Y", ".", *(f"-A{name}={value}" for name, value in definitions.items()))
    host.wait_for_port(5061)
    return process


class Fabric:
    """proxy1's node sniffs its HEP on `lo`. proxy2 runs no node, and `collector` receives its HEP."""

    def __init__(self, stack, directory):
        self.cluster = stack.enter_context(
            start_cluster(make_topology(), ["--media-ring-size=16MiB"], log_directory=directory))
        self.hub = Host(stack, self.cluster.description["hub_namespace"], directory / "hub")
        self.hosts = {name: Host(stack, self.cluster.nodes[name].namespace, directory / name)
                      for name in SNIFFERS}
        for name in "proxy2", "customer", "router", "private":
            self.hosts[name] = create_host(stack, directory / name)
        self.connect_sniffers()
        self.connect_other_hosts()
        self.start_servers()

    def connect_sniffers(self):
        self.hub.run_ip_commands(*(f"link add {network} up type bridge" for network in SUBNETS))
        for node in self.cluster.description["nodes"]:
            for interface in node["interfaces"]:
                host, network = self.hosts[node["name"]], interface["name"]
                self.hub.run_ip_commands(f"link set {interface['peer']} master {network}")
                host.run_ip_commands(f"link set {network} arp on",
                                     f"route add {SUBNETS[network]}.0/24 dev {network}")
                host.start_tcpdump(network)
        self.hosts["proxy1"].start_tcpdump("lo")

    def connect_other_hosts(self):
        router, private = self.hosts["router"], self.hosts["private"]
        for network, subnet in SUBNETS.items():
            self.hosts["proxy2"].join_bridge(self.hub, network, f"{subnet}.12")
        self.hosts["customer"].join_bridge(self.hub, "access", CALLER_ADDRESSES["customer"])
        router.join_bridge(self.hub, "access", "198.18.0.201")
        router.run_ip_commands("link add inside up type bridge", "address add 198.19.0.1/24 dev inside")
        router.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        router.run_command("nft", "table ip nat { chain postrouting { type nat hook postrouting priority 100;"
                                  "oifname access masquerade random; }; }")
        private.join_bridge(router, "inside", CALLER_ADDRESSES["private"])
        private.run_ip_commands("route add 198.18.0.0/24 via 198.19.0.1")

    def start_servers(self):
        for name, max_port in RELAY_MAX_PORTS.items():
            self.hosts[name].start_command(
                "rtpengine", "rtpengine", "--config-file=none", "--table=-1", "--foreground", "--log-stderr",
                "--num-threads=1", "--delete-delay=0", "--port-min=30000", f"--port-max={max_port}",
                f"--listen-ng={get_address(name, 'core')}:2223",
                *(f"--interface={network}/{get_address(name, network)}" for network in SUBNETS))
            self.hosts[name].wait_for_port(2223)
        for name, number, collector in ("proxy1", 11, "proxy1"), ("proxy2", 12, "collector"):
            start_kamailio(self.hosts[name], "proxy.cfg", ACCESS_ADDRESS=f"198.18.0.{number}",
                           CORE_ADDRESS=f"198.18.1.{number}",
                           HEP_URI=f'"sip:{get_address(collector, "core")}:9060"')
        start_kamailio(self.hosts["customer"], "trunk.cfg")
