"""Draws the calls of a plan: their times, nodes, features and ports."""

import heapq
import random
from collections import defaultdict
from dataclasses import dataclass

from .plan import Plan

FEATURE_SHARES = {
    "b2bua": 0.5, "failover": 0.25, "nat": 0.3, "early_media": 0.3, "reinvite": 0.2, "rejected": 0.1,
    "silence": 0.1, "stale_sender": 0.05, "relay_ignores_reinvite": 0.3,
}
FAILED_ATTEMPT_SECONDS = 1.0
PORT_REUSE_SECONDS = 0.4
STALE_SENDER_SECONDS = 1.5
SAME_SITE_SHARE = 0.9


@dataclass(frozen=True)
class Call:
    """`answer` is the time of the last gateway's final response, and `end` that of the BYE or rejection."""

    index: int
    key: str
    features: frozenset[str]
    start: float
    answer: float
    end: float
    proxy: str
    relay: str
    gateways: list[str]
    relay_ports: list[int]
    gateway_ports: list[int]
    follows_stale_sender: bool
    standbys: list[str]

    def get_call_ids(self) -> list[str]:
        leg_count = 1 + len(self.gateways) if "b2bua" in self.features else 1
        return [f"{leg_index}{self.key}@example.com" for leg_index in range(leg_count)]

    def get_caller_number(self) -> str:
        return f"+1555{self.index:07}"

    def get_callee_number(self) -> str:
        return f"+1666{self.index:07}"

    def get_account(self) -> str:
        return f"account-{self.index}"

    def get_service(self) -> str:
        return {1: "headers", 2: "signaling"}.get(self.index % 7, "all")

    def get_nodes(self) -> list[str]:
        return [self.proxy, self.relay, *self.standbys, *self.gateways]


class PortPool:
    """Allocates the most recently released port first."""

    def __init__(self) -> None:
        self._free_ports = list(range(60000, 20000, -2))
        self._releases: list[tuple[float, int]] = []

    def allocate_port(self, start: float, end: float) -> int:
        while self._releases and self._releases[0][0] <= start:
            self._free_ports.append(heapq.heappop(self._releases)[1])
        port = self._free_ports.pop()
        heapq.heappush(self._releases, (end + PORT_REUSE_SECONDS, port))
        return port


def draw_arrivals(plan: Plan, generator: random.Random) -> list[tuple[float, str]]:
    """Returns each call's start, with the node that it must cross or an empty string."""
    periods = [(0.0, plan.duration_seconds - 5, plan.call_rate, "")]
    periods += [(fault.start, fault.end, fault.call_rate, fault.node) for fault in plan.faults
                if fault.call_rate]
    return sorted((generator.uniform(start, end), node)
                  for start, end, rate, node in periods for _ in range(round((end - start) * rate)))


def draw_nodes(generator: random.Random, nodes: list[str], preferred_node: str) -> list[str]:
    """Shuffles `nodes`, with `preferred_node` last."""
    return sorted(nodes, key=lambda node: (node == preferred_node, generator.random()))


def draw_candidates(plan: Plan, generator: random.Random, node: str) -> list[list[str]]:
    """Returns the possible proxies, relays and gateways of a call that must cross `node`, if it is set."""
    if not plan.sites_by_node:
        return [plan.proxies, plan.relays, plan.gateways]
    ingress = node or generator.choice(plan.proxies)
    egress = ingress if node or generator.random() < SAME_SITE_SHARE else generator.choice(
        sorted(set(plan.gateways) - set(plan.select_site_nodes(plan.gateways, ingress))))
    return [plan.select_site_nodes(plan.proxies, ingress), plan.select_site_nodes(plan.relays, ingress),
            plan.select_site_nodes(plan.gateways, egress)]


def draw_calls(plan: Plan) -> list[Call]:
    generator = random.Random(plan.seed)
    pools: dict[str, PortPool] = defaultdict(PortPool)
    stale_sender_ends: dict[tuple[str, int], float] = {}
    calls: list[Call] = []
    for start, node in draw_arrivals(plan, generator):
        features = frozenset(name for name, share in FEATURE_SHARES.items() if generator.random() < share)
        proxies, relays, gateways = draw_candidates(plan, generator, node)
        relay = draw_nodes(generator, relays, node)[-1]
        gateways = draw_nodes(generator, gateways, node)[-2 if "failover" in features else -1:]
        answer = start + (len(gateways) - 1) * FAILED_ATTEMPT_SECONDS + generator.uniform(0.7, 2.5)
        talk_seconds = 0.0 if "rejected" in features else 1 + generator.lognormvariate(1.7, 1.0)
        end = min(answer + talk_seconds, plan.duration_seconds)
        relay_ports = [pools[relay].allocate_port(start, end) for _ in range(2)]
        follows_stale_sender = any(start < stale_sender_ends.get((relay, port), 0) for port in relay_ports)
        if "stale_sender" in features:
            stale_sender_ends[relay, relay_ports[0]] = end + STALE_SENDER_SECONDS
        standbys = {move.standby for move in plan.get_address_moves() if move.node == relay
                    and start < move.end and move.start < end + 2 * STALE_SENDER_SECONDS}
        calls.append(Call(
            len(calls), f"{generator.getrandbits(96):024x}", features, start, answer, end,
            draw_nodes(generator, proxies, node)[-1], relay, gateways, relay_ports,
            [pools[gateway].allocate_port(start, end) for gateway in gateways], follows_stale_sender,
            sorted(standbys)))
    return calls
