"""Shows by falsified answers that the live fault tests' check of an early seal can fail."""

from pathlib import Path

import pytest

from tools.harness.cluster import JsonObject
from tools.harness.faults.history import Call, Exchange
from tools.harness.faults.promises import Fault, HistoryChecker

CALL = Call(0, "call", start=100, end=200, nodes=("proxy1", "relay1"))
GAPS = [{"node": "relay1", "reason": "node_down"}]


@pytest.mark.parametrize("failed_node, answer, expected_kinds", [
    ("relay1", {"end_reason": "capture_lost", "gaps": GAPS}, []),
    ("relay1", {"end_reason": "capture_lost", "gaps": []}, ["early_seal"]),
    ("relay1", {"end_reason": "media_timeout", "gaps": GAPS}, ["early_seal"]),
    ("relay2", {"end_reason": "capture_lost", "gaps": GAPS}, ["early_seal"]),
])
def test_early_seal_needs_a_fault_a_gap_and_an_unknown_end(
    failed_node: str, answer: JsonObject, expected_kinds: list[str]
) -> None:
    checker = HistoryChecker([Fault("destroyed", failed_node, 110, 190, True)], 0, lambda _: Path())
    exchange = Exchange(CALL, "index1", 180, 181, "sealed", answer)

    assert [violation.kind for violation in checker.find_violations([], [exchange])] == expected_kinds
