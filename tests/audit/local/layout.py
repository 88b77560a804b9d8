"""The least-privilege layout in three sites. The number in a node's name determines its site."""

import json
from pathlib import Path

from ..plan import Fault, Plan

SITE_COUNT = 3
# A registered sniffer that carries no call.
IDLE_SNIFFER = "standby1"
ETCD = "etcd"
OBJECT_STORE = "s3"
# Applies with the feature "object_store". Segments close after an eighth of it, and then move.
RETENTION_SECONDS = 480


def get_site(node: str) -> str:
    return f"site{1 + (int(node.removeprefix(get_role(node))) - 1) % SITE_COUNT}"


def get_role(node: str) -> str:
    return node.rstrip("0123456789")


def list_nodes(role: str, count: int) -> list[str]:
    return [f"{role}{number}" for number in range(1, count + 1)]


class Scenario:
    """A scenario file. A fault's `target` is a node, a site, a role, `etcd` or `s3`, or a list."""

    def __init__(self, path: Path) -> None:
        self._fields = fields = json.loads(path.read_text())
        self.sniffers = [list_nodes(role, SITE_COUNT) for role in ("proxy", "relay", "gw")]
        self.indexes = list_nodes("index", fields.get("index_count", 3))
        self.nodes = [*sum(self.sniffers, []), IDLE_SNIFFER, *self.indexes,
                      *list_nodes("store", fields.get("store_count", 9))]
        self.options_by_node: dict[str, list[str]] = fields.get("options", {})
        self.end_seconds: float = fields["end_seconds"]
        self.features: list[str] = fields.get("features", [])

    def _select_nodes(self, target: str) -> list[str]:
        names = target.split(",")
        return [name for name in names if name in (ETCD, OBJECT_STORE)] + [
            node for node in self.nodes if {node, get_role(node), get_site(node)} & set(names)]

    def build_plan(self, start_unix_seconds: float) -> Plan:
        fields = self._fields
        faults = [Fault(node, kind, *values) for kind, target, *values in fields["faults"]
                  for node in self._select_nodes(target)]
        proxies, relays, gateways = self.sniffers
        return Plan(fields["seed"], start_unix_seconds, fields["duration_seconds"], fields["call_rate"],
                    proxies, relays, gateways, faults,
                    {node: get_site(node) for node in proxies + relays + gateways}, self.features)
