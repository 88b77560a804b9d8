"""The inputs and the result that all offline checks share."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

from .plan import Fault, Plan
from .record import Record

# The largest accepted difference between a machine's plan time and cluster time.
CLOCK_TOLERANCE = 0.15
# Faults that excuse neither a gap nor a failed request.
NON_FAILURE_KINDS = ("overload", "clock_step", "address_move")
# Failures after which a node delivers everything that it captured.
LOSSLESS_KINDS = ("kill", "pause", "partition", "one_way_partition", "slow_disk", "disk_full", "old_disk",
                  "empty_disk", "corrupt_disk")


class Evidence:
    def __init__(self, plan: Plan, record: Record) -> None:
        self.plan = plan
        self.record = record
        self.emitter_entries = record.read_logs("emitter")
        self._lateness = {(entry["node"], entry["second"]): float(entry["lateness"])
                          for entry in self.emitter_entries}

    def get_lateness(self, node: str, start: float, end: float) -> float:
        """Returns the longest logged delay of the packets that were due on `node` in this range."""
        return max(self._lateness.get((node, second), 0.0) for second in range(int(start), int(end) + 1))

    def find_faults(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.plan.faults if fault.start <= end and start <= fault.end]

    def find_failures(self, nodes: list[str], start: float, end: float) -> list[Fault]:
        return [fault for fault in self.find_faults(start, end)
                if fault.node in nodes and fault.kind not in NON_FAILURE_KINDS]

    def has_failure(self, nodes: list[str], start: float, end: float) -> bool:
        return bool(self.find_failures(nodes, start, end))


def compute_percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(len(values) * share), len(values) - 1)]


@dataclass
class Report:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    samples: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)

    def add_violation(self, kind: str, message: str) -> None:
        self.violations[kind].append(message)

    def merge_call(self, description: str, other: "Report") -> None:
        """Adds one call's report, with one violation of each kind."""
        for kind, messages in other.violations.items():
            self.add_violation(kind, f"{description}: {messages[0]}")
        for name, values in other.samples.items():
            self.samples[name] += values
        self.counts.update(other.counts)

    def build_summary(self) -> dict[str, Any]:
        return {
            "counts": dict(sorted(self.counts.items())),
            "p50_p99_max": {name: [round(compute_percentile(values, share), 3) for share in (0.5, 0.99, 1)]
                            for name, values in self.samples.items()},
            "violation_counts": {kind: len(messages) for kind, messages in self.violations.items()},
            "violations": self.violations,
        }
