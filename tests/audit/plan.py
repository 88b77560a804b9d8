"""The description of one audit run, from which every machine derives the same calls.

All times in this package are seconds since `Plan.start_unix_seconds`.
"""

import json
import time
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path


@dataclass(frozen=True)
class Fault:
    """An injected fault.

    Kind `overload` also sends `call_rate` additional calls/s through `node`. Kind `address_move` moves the
    addresses and the media of the relay `node` to the relay `standby`.
    """

    node: str
    kind: str
    start: float
    end: float
    call_rate: float = 0.0
    standby: str = ""


@dataclass(frozen=True)
class Plan:
    seed: int
    start_unix_seconds: float
    duration_seconds: float
    call_rate: float
    proxies: list[str]
    relays: list[str]
    gateways: list[str]
    faults: list[Fault]
    sites_by_node: dict[str, str] = field(default_factory=dict)
    # Any of "tls", "headers" and "late_bye", which change the traffic, and the features of tests.audit.local.
    features: list[str] = field(default_factory=list)

    def get_address_moves(self) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind == "address_move"]

    def select_site_nodes(self, nodes: list[str], site_member: str) -> list[str]:
        """Returns those of `nodes` that are in the site of the node `site_member`."""
        return [node for node in nodes if self.sites_by_node.get(node) == self.sites_by_node.get(site_member)]

    def get_sniffers(self) -> list[str]:
        return self.proxies + self.relays + self.gateways

    def get_interfaces(self, node: str) -> list[str]:
        return ["core"] if node in self.gateways else ["access", "core"]

    def get_address(self, node: str, interface: str) -> str:
        return f"198.18.{int(interface == 'core')}.{10 + self.get_sniffers().index(node)}"

    def parse_time(self, text: str) -> float:
        return datetime.fromisoformat(text).timestamp() - self.start_unix_seconds


def read_plan(path: Path) -> Plan:
    fields = json.loads(path.read_text())
    fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
    return Plan(**fields)


class Clock:
    """Monotonic plan time. Its origin is saved, so a restart after a wall clock step does not move it."""

    def __init__(self, plan: Plan, record_directory: Path, name: str) -> None:
        record_directory.mkdir(parents=True, exist_ok=True)
        path = record_directory / f"origin-{name}"
        if not path.exists():
            path.write_text(repr(plan.start_unix_seconds - time.time() + time.monotonic()))
        self._origin = float(path.read_text())

    def get_time(self) -> float:
        return time.monotonic() - self._origin
