"""The machines and addresses of the carrier's network."""

from dataclasses import dataclass

SUBNETS = {"access": "198.18.0", "core": "198.18.1", "cloud": "198.18.2"}
# The host number and the networks of each machine. Its default route is on the first network.
SNIFFERS = {
    "proxy1": (11, ("access", "core")),
    "proxy2": (12, ("access", "core")),
    "proxy3": (13, ("core",)),
    "relay1": (21, ("access", "core")),
    "relay2": (22, ("cloud",)),
    "relay3": (23, ("core",)),
    "relay4": (24, ("core",)),
    "gw1": (31, ("core",)),
    "gw2": (32, ("core",)),
    "gw3": (33, ("core",)),
}
OTHER_MACHINES = {
    "redis": (41, ("core",)),
    "customer": (101, ("access",)),
    "terminator": (111, ("access",)),
    "nat1": (201, ("access",)),
    "nat2": (202, ("access",)),
}
MACHINES = SNIFFERS | OTHER_MACHINES
PROXIES = ("proxy1", "proxy2", "proxy3")
GATEWAYS = ("gw1", "gw2", "gw3")
# relay2 is behind a one-to-one NAT. keepalived moves the floating address between relay3 and relay4.
ADVERTISED_ADDRESS, FLOATING_ADDRESS = "198.18.3.22", "198.18.1.20"
PRIVATE_ADDRESS = "198.19.0.10"
NG_PORT, FIRST_RELAY_PORT = 2223, 30000
RELAY_TIMEOUT_SECONDS = 10

# The first of the endpoints' media ports, by the fault that nftables applies to packets for these ports.
FIRST_MEDIA_PORTS = {
    None: 10000,
    "dropped_in_network": 12000,
    "network_loss": 14000,
    "not_forwarded": 16000,
    "port_unreachable": 18000,
}
MEDIA_PORT_COUNT = 2000


def get_networks(machine):
    return MACHINES[machine][1]


def get_address(machine, preferred_network=None):
    number, networks = MACHINES[machine]
    return f"{SUBNETS[preferred_network if preferred_network in networks else networks[0]]}.{number}"


@dataclass(frozen=True)
class Endpoint:
    """A machine with user agents. `port_order` selects among its free media ports."""

    network: str
    sip_address: str
    media_address: str
    public_address: str
    port_order: str


ENDPOINTS = {
    "gw1": Endpoint("core", *[get_address("gw1")] * 3, "least_recent"),
    "gw2": Endpoint("core", *[get_address("gw2")] * 3, "most_recent"),
    "gw3": Endpoint("core", *[get_address("gw3")] * 3, "lowest"),
    "customer": Endpoint("access", *[get_address("customer")] * 3, "least_recent"),
    "terminator": Endpoint(
        "access", get_address("terminator"), "198.18.0.112", get_address("terminator"), "least_recent"
    ),
    "private1": Endpoint("access", PRIVATE_ADDRESS, PRIVATE_ADDRESS, get_address("nat1"), "lowest"),
    "private2": Endpoint("access", PRIVATE_ADDRESS, PRIVATE_ADDRESS, get_address("nat2"), "lowest"),
}
NAT_ROUTERS = {"private1": "nat1", "private2": "nat2"}
# The number of the Kamailio relay set that each relay address belongs to.
RELAY_SETS = {
    get_address("relay1", "access"): 1,
    get_address("relay1", "core"): 1,
    get_address("relay2"): 2,
    ADVERTISED_ADDRESS: 2,
    FLOATING_ADDRESS: 3,
}


def describe_interface(machine, network):
    address = get_address(machine, network)
    interface = {
        "name": network,
        "addresses": [address],
        "mac": "02:00:" + bytes(map(int, address.split("."))).hex(":"),
    }
    return interface | ({"advertised_address": ADVERTISED_ADDRESS} if machine == "relay2" else {})


def describe_sniffers():
    return [
        {"name": name, "interfaces": [describe_interface(name, network) for network in networks]}
        for name, (_, networks) in SNIFFERS.items()
    ]


def make_split_topology():
    """Returns the topology.json of a recording, which lists the floating address on its first owner."""
    nodes = {node["name"]: node for node in describe_sniffers()}
    nodes["relay3"]["interfaces"][0]["addresses"].append(FLOATING_ADDRESS)
    return {"nodes": list(nodes.values())}
