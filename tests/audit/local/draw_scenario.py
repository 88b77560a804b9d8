"""Prints a scenario with random faults that overlap in time."""

import argparse
import json
import random

from .layout import ETCD, IDLE_SNIFFER, OBJECT_STORE, get_role, get_site, list_nodes

DURATION_SECONDS = 150
LAST_FAULT_SECONDS = 200
RECOVERY_SECONDS = 5
KINDS = ("kill", "pause", "partition", "one_way_partition", "power_loss", "power_loss", "disk_full",
         "slow_disk", "boot_with_wrong_clock", "clock_step", "old_disk", "boot_with_old_disk", "empty_disk",
         "corrupt_disk", "destroy")
CLOCK_KINDS = ("boot_with_wrong_clock", "clock_step")
DESTRUCTIVE_KINDS = ("old_disk", "boot_with_old_disk", "empty_disk", "corrupt_disk", "destroy",
                     "failed_store_disk")


def find_budget(node: str, kind: str) -> str:
    """Names the redundancy that a fault uses up. Two faults with one budget may lose data or the time."""
    if kind in DESTRUCTIVE_KINDS and get_role(node) in ("index", "store"):
        return "index disks" if get_role(node) == "index" else f"store disks of {get_site(node)}"
    return "index clocks" if kind in CLOCK_KINDS and get_role(node) == "index" else ""


def draw_faults(generator: random.Random, fault_count: int,
                features: list[str]) -> list[tuple[str, str, float, float]]:
    nodes = [node for role in ("proxy", "relay", "gw", "index", "index") for node in list_nodes(role, 3)]
    nodes += list_nodes("store", 9)
    faults = [("destroy", IDLE_SNIFFER, 3.0, 9999.0), ("kill", ETCD, 60.0, 140.0)]
    if "object_store" in features:
        faults += [("failed_uploads", OBJECT_STORE, 70.0, 110.0), ("outage", OBJECT_STORE, 150.0, 165.0)]
    if "storage_servers" in features:
        faults.append(("failed_store_disk", "store2", 50.0, 80.0))
    used_budgets = {find_budget(node, kind) for kind, node, _, _ in faults} - {""}
    while len(faults) < fault_count:
        node, kind = generator.choice(nodes), generator.choice(KINDS)
        start = round(generator.uniform(10, LAST_FAULT_SECONDS - 5), 1)
        end = round(min(start + generator.choice((4, 8, 15, 30, 65)), LAST_FAULT_SECONDS), 1)
        budget = find_budget(node, kind)
        if budget not in used_budgets and not any(
                other_node == node and start < other_end + RECOVERY_SECONDS
                and other_start < end + RECOVERY_SECONDS for _, other_node, other_start, other_end in faults):
            faults.append((kind, node, start, end))
            used_budgets |= {budget} - {""}
    return sorted(faults, key=lambda fault: fault[2])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.local.draw_scenario", description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--fault-count", type=int, default=30)
    parser.add_argument("--call-rate", type=float, default=10)
    parser.add_argument("--features", nargs="*", default=[])
    arguments = parser.parse_args()
    print(json.dumps({"seed": arguments.seed, "duration_seconds": DURATION_SECONDS,
                      "call_rate": arguments.call_rate, "end_seconds": LAST_FAULT_SECONDS + 30,
                      "features": arguments.features,
                      "faults": draw_faults(random.Random(arguments.seed), arguments.fault_count,
                                            arguments.features)}))


if __name__ == "__main__":
    main()
