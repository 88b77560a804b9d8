"""Builds the carrier's network under a local cluster, and starts its servers."""

import json
import random
import re
import shutil
import signal
import wave
from pathlib import Path

from tests.carrier import topology
from tests.carrier.topology import FLOATING_ADDRESS, NG_PORT, SNIFFERS, SUBNETS, get_address, get_networks
from tests.integration.voice_stack.hosts import Host, create_host
from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import HarnessError, wait_until

MAX_CLOCK_OFFSET_MS = 40
STANDBY_PAIR = ("relay3", "relay4")
KEEPALIVED_CONFIG = """
vrrp_track_file preference {{
    file {directory}/preference
}}
vrrp_instance relay {{
    version 3
    interface core
    virtual_router_id 20
    priority {priority}
    advert_int 0.3
    unicast_peer {{
        {peer_address}
    }}
    virtual_ipaddress {{
        {floating_address}/32
    }}
    track_file {{
        preference weight 1
    }}
}}
"""


def match_fault_ports(fault):
    first_port = topology.FIRST_MEDIA_PORTS[fault]
    return f"udp dport {first_port}-{first_port + topology.MEDIA_PORT_COUNT - 1}"


def add_rules(host, chain_type, hook, *rules, family="ip"):
    name = re.sub(r"\W", "_", f"{chain_type} {hook}")
    host.run_command(
        "nft",
        f"table {family} carrier {{ chain {name} {{ type {chain_type} hook {hook} "
        f"priority 0; {'; '.join(rules)}; }}; }}",
    )


def set_ipv4_option(host, name, value):
    host.run_command("sh", "-c", f"echo {value} > /proc/sys/net/ipv4/{name}")


class Network:
    """`seed` selects the servers' options, and `call_rate` scales the relays' port ranges."""

    def __init__(self, stack, log_directory, seed, call_rate):
        self.random, self.call_rate = random.Random(f"network {seed}"), call_rate
        nodes = [
            node | {"clock_offset_ms": self.random.randint(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS)}
            for node in topology.describe_sniffers()
        ]
        self.cluster = stack.enter_context(
            start_cluster(add_dedicated_nodes({"nodes": nodes}), log_directory=log_directory)
        )
        self.hub = Host(stack, self.cluster.description["hub_namespace"], log_directory / "hub")
        self.hosts = {
            name: Host(stack, self.cluster.nodes[name].namespace, log_directory / name) for name in SNIFFERS
        }
        for name in "router", *topology.OTHER_MACHINES, *topology.NAT_ROUTERS:
            self.hosts[name] = create_host(stack, log_directory / name)
        self.recorders, self.failover_count = {}, 0
        self.connect_machines()
        self.configure_nat()
        self.configure_faults()
        self.start_standby_pair()
        self.start_relay(
            "relay1",
            get_address("relay1", "core"),
            *(f"--interface={name}/{get_address('relay1', name)}" for name in ("access", "core")),
        )
        self.start_relay(
            "relay2",
            get_address("relay2"),
            f"--interface={get_address('relay2')}!{topology.ADVERTISED_ADDRESS}",
        )
        self.start_proxies()

    def connect_machines(self):
        self.hub.run_ip_commands(*(f"link add {network} up type bridge" for network in SUBNETS))
        for network, subnet in SUBNETS.items():
            self.hosts["router"].join_bridge(self.hub, network, f"{subnet}.1")
        set_ipv4_option(self.hosts["router"], "ip_forward", 1)
        for node in self.cluster.description["nodes"]:
            for interface in node["interfaces"]:
                network = interface["name"]
                self.hub.run_ip_commands(f"link set {interface['peer']} master {network}")
                self.hosts[node["name"]].run_ip_commands(
                    f"link set {network} arp on multicast on",
                    f"route add {SUBNETS[network]}.0/24 dev {network}",
                )
        for name in topology.OTHER_MACHINES:
            self.hosts[name].join_bridge(self.hub, get_networks(name)[0], get_address(name))
        for name in topology.MACHINES:
            self.hosts[name].run_ip_commands(
                f"route add 198.18.0.0/15 via {SUBNETS[get_networks(name)[0]]}.1"
            )
        self.hosts["terminator"].run_ip_commands(
            f"address add {topology.ENDPOINTS['terminator'].media_address}/24 dev access"
        )

    def configure_nat(self):
        """nat1 preserves source ports, and nat2 does not. Both forward the SIP ports."""
        router, relay_address = self.hosts["router"], get_address("relay2")
        add_rules(router, "nat", "prerouting", f"ip daddr {topology.ADVERTISED_ADDRESS} dnat {relay_address}")
        add_rules(
            router,
            "nat",
            "postrouting",
            f"ip saddr {relay_address} udp sport != {NG_PORT} snat {topology.ADVERTISED_ADDRESS}",
        )
        for (name, nat_name), option in zip(topology.NAT_ROUTERS.items(), ("", "to :40000-60000 random")):
            nat = self.hosts[nat_name]
            nat.run_ip_commands("link add inside up type bridge", "address add 198.19.0.1/24 dev inside")
            set_ipv4_option(nat, "ip_forward", 1)
            add_rules(
                nat, "nat", "prerouting", f"iifname access th dport 5060-5099 dnat {topology.PRIVATE_ADDRESS}"
            )
            add_rules(
                nat,
                "nat",
                "postrouting",
                f"oifname access udp sport > 5099 masquerade {option}",
                "oifname access masquerade",
            )
            add_rules(nat, "filter", "input", "iifname access drop")
            self.hosts[name].join_bridge(nat, "inside", topology.PRIVATE_ADDRESS)
            self.hosts[name].run_ip_commands("route add 198.18.0.0/16 via 198.19.0.1")

    def configure_faults(self):
        for node in self.cluster.description["nodes"]:
            if not node["name"].startswith("relay"):
                continue
            add_rules(
                self.hosts[node["name"]], "filter", "output", f"{match_fault_ports('not_forwarded')} drop"
            )
            for interface in node["interfaces"]:
                add_rules(
                    self.hub,
                    "filter",
                    f'ingress device "{interface["peer"]}"',
                    f"{match_fault_ports('dropped_in_network')} drop",
                    f"{match_fault_ports('network_loss')} numgen random mod 100 < 12 drop",
                    family="netdev",
                )
        for name in topology.ENDPOINTS:
            add_rules(self.hosts[name], "filter", "input", f"{match_fault_ports('port_unreachable')} reject")
        for name in "gw1", "customer":
            set_ipv4_option(self.hosts[name], "icmp_ratemask", 0)

    def start_relay(self, name, control_address, *options, port_count=None):
        host = self.hosts[name]
        with wave.open(str(host.directory / "announcement.wav"), "wb") as announcement:
            announcement.setparams((1, 2, 8000, 0, "NONE", ""))
            announcement.writeframes(random.Random(0).randbytes(12800))
        last_port = topology.FIRST_RELAY_PORT + (port_count or self.draw_port_count()) - 1
        host.start_command(
            "rtpengine",
            "rtpengine",
            "--config-file=none",
            "--table=-1",
            "--foreground",
            "--log-stderr",
            "--log-level=3",
            "--num-threads=2",
            f"--delete-delay={self.random.choice((0, 0, 0, 1))}",
            f"--timeout={topology.RELAY_TIMEOUT_SECONDS}",
            "--silent-timeout=20",
            "--offer-timeout=20",
            f"--port-min={topology.FIRST_RELAY_PORT}",
            f"--port-max={last_port}",
            f"--endpoint-learning={self.random.choice(('delayed', 'delayed', 'heuristic'))}",
            f"--listen-ng={control_address}:{NG_PORT}",
            *options,
        )
        host.wait_for_port(NG_PORT)

    def draw_port_count(self):
        """Returns about twice the ports that a relay needs, so that it reuses each within seconds."""
        return 2 * round(20 + self.call_rate * self.random.uniform(7, 11))

    def start_standby_pair(self):
        redis = f"{get_address('redis')}:6379"
        self.hosts["redis"].start_command(
            "redis",
            "redis-server",
            "--bind",
            get_address("redis"),
            "--save",
            "",
            "--protected-mode",
            "no",
            "--notify-keyspace-events",
            "KEA",
        )
        self.hosts["redis"].wait_for_port(6379)
        # After a failover, the new relay keeps some ended sessions until their timeout.
        port_count = 2 * self.draw_port_count()
        for index, name in enumerate(STANDBY_PAIR):
            host = self.hosts[name]
            set_ipv4_option(host, "ip_nonlocal_bind", 1)
            self.start_relay(
                name,
                FLOATING_ADDRESS,
                f"--interface={FLOATING_ADDRESS}",
                "--active-switchover",
                f"--redis={redis}/{1 + index}",
                f"--subscribe-keyspace={2 - index}",
                port_count=port_count,
            )
            (host.directory / "preference").write_text("0\n")
            (host.directory / "keepalived.conf").write_text(
                KEEPALIVED_CONFIG.format(
                    directory=host.directory,
                    priority=110 - 10 * index,
                    floating_address=FLOATING_ADDRESS,
                    peer_address=get_address(STANDBY_PAIR[1 - index]),
                )
            )
            host.start_command(
                "keepalived",
                "keepalived",
                "--dont-fork",
                "--log-console",
                "--no-syslog",
                "--vrrp",
                *(
                    f"--{option}={host.directory}/keepalived.{suffix}"
                    for option, suffix in (("use-file", "conf"), ("pid", "pid"), ("vrrp_pid", "vrrp.pid"))
                ),
            )
        wait_until(
            lambda: FLOATING_ADDRESS in self.hosts["relay3"].run_command("ip", "address").stdout,
            "relay3 has the floating address",
            60,
        )

    def move_floating_address(self):
        self.failover_count += 1
        (self.hosts["relay4"].directory / "preference").write_text(f"{self.failover_count % 2 * 50}\n")

    def start_proxies(self):
        options = {"proxy1": ["WITH_MANAGE"], "proxy2": [], "proxy3": ["WITH_VIA_BRANCH"]}
        options[self.random.choice(topology.PROXIES)] += self.random.choice(
            (["WITH_TOPOLOGY_HIDING"], ["WITH_TOPOLOGY_HIDING", "WITH_PARENT_HEADER"])
        )
        options[self.random.choice(topology.PROXIES)].append('RESPONSE_DELAY_US="40000"')
        for name, definitions in options.items():
            definitions += [
                f'ROUTE_HEADER="X-Route-{name}"',
                f"RESPONSE_TIMEOUT_MS={self.random.choice((2000, 3000, 5000))}",
                *(
                    f"{network.upper()}_ADDRESS={get_address(name, network)}"
                    for network in get_networks(name)
                ),
            ]
            self.hosts[name].start_command(
                "kamailio",
                "kamailio",
                "-DD",
                "-E",
                "-m",
                128,
                "-f",
                Path(__file__).with_name("proxy.cfg"),
                "-w",
                ".",
                "-Y",
                ".",
                *(f"-A{definition}" for definition in definitions),
            )
            self.hosts[name].wait_for_port(5060)

    def start_recording(self):
        self.recorders = {
            (name, network): self.hosts[name].start_tcpdump(network, is_buffered=True)
            for name in SNIFFERS
            for network in get_networks(name)
        }

    def save_recording(self, input_directory):
        """Stops tcpdump, and makes `input_directory` an input for `callcap split`."""
        for (name, network), process in self.recorders.items():
            process.send_signal(signal.SIGTERM)
            process.wait()
            log = self.hosts[name].read_log(f"tcpdump-{network}")
            if "\n0 packets dropped by kernel" not in log:
                raise HarnessError(f"tcpdump's record of {name}/{network} is incomplete:\n{log}")
            (input_directory / name).mkdir(parents=True, exist_ok=True)
            shutil.move(self.hosts[name].directory / f"{network}.pcap", input_directory / name)
        (input_directory / "topology.json").write_text(json.dumps(topology.make_split_topology(), indent=2))
