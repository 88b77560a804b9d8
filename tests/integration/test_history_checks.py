"""Shows by falsified answers that the live fault tests' checks of early and revoked seals can fail."""

import struct
from pathlib import Path

import pytest

from tools.harness.cluster import JsonObject
from tools.harness.faults.history import Call, Exchange
from tools.harness.faults.promises import ENHANCED_PACKET_BLOCK, Fault, HistoryChecker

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
    exchange = Exchange(CALL, "index1", 180, 181, "sealed", answer, is_revocable=True)

    assert [violation.kind for violation in checker.find_violations([], [exchange])] == expected_kinds


@pytest.mark.parametrize("is_revocable, state, packet_count, expected_kinds", [
    (True, "not_yet_sealed", 2, []),
    (True, "not_yet_sealed", 1, ["shrunk_dump"]),
    (True, "not_captured", 2, ["state_regression", "state_regression"]),
    (False, "not_yet_sealed", 2, ["state_regression"]),
])
def test_only_an_unconfirmed_seal_is_revoked_and_without_a_loss_of_packets(
    tmp_path: Path, is_revocable: bool, state: str, packet_count: int, expected_kinds: list[str]
) -> None:
    for revision, count in ("a", 2), ("b", packet_count):
        (tmp_path / revision).write_bytes(count * struct.pack("<II12xI12x", ENHANCED_PACKET_BLOCK, 36, 4))
    checker = HistoryChecker([Fault("partition", "relay1", 110, 190, False)], 0,
                             lambda exchange: tmp_path / exchange.revision)
    exchanges = [
        Exchange(CALL, "index1", 201, 202, "sealed", revision="a", dump_digest="a",
                 is_revocable=is_revocable),
        Exchange(CALL, "index1", 205, 206, state, {"message": "not yet sealed"}),
        Exchange(CALL, "index1", 250, 251, "sealed", revision="b", dump_digest="b"),
    ]

    assert [violation.kind for violation in checker.find_violations([], exchanges)] == expected_kinds


def test_early_seal_must_be_unconfirmed() -> None:
    checker = HistoryChecker([Fault("destroyed", "relay1", 110, 190, True)], 0, lambda _: Path())
    exchange = Exchange(CALL, "index1", 180, 181, "sealed", {"end_reason": "capture_lost", "gaps": GAPS})

    assert [violation.kind for violation in checker.find_violations([], [exchange])] == ["early_seal"]


def test_call_with_a_bye_and_no_fault_is_confirmed_and_not_revoked() -> None:
    checker = HistoryChecker([], 0, lambda _: Path())
    exchanges = [Exchange(CALL, "index1", 245, 246, "sealed", {"end_reason": "bye"}, is_revocable=True),
                 Exchange(CALL, "index1", 250, 251, "not_yet_sealed", {"message": "not yet sealed"})]

    kinds = [violation.kind for violation in checker.find_violations([], exchanges)]
    assert kinds == ["unconfirmed_end", "state_regression"]


def make_early_answer(time: float, state: str = "sealed", is_accepted: bool = True) -> Exchange:
    return Exchange(CALL, "index1", time, time + 1, state, {"message": "not yet sealed"},
                    accepts_early_seal=is_accepted, is_early=state == "sealed")


@pytest.mark.parametrize("exchanges, expected_kinds", [
    ([make_early_answer(204), make_early_answer(210, "not_yet_sealed", is_accepted=False)], []),
    ([make_early_answer(204), make_early_answer(210, "not_yet_sealed")], ["state_regression"]),
    ([make_early_answer(204, is_accepted=False)], ["invalid_answer"]),
    ([make_early_answer(261)], ["late_seal"]),
    ([Exchange(CALL, "index1", 245, 246, "sealed"), make_early_answer(250)], ["state_regression"]),
])
def test_early_revision_is_given_on_request_and_until_the_final_seal(
    exchanges: list[Exchange], expected_kinds: list[str]
) -> None:
    checker = HistoryChecker([Fault("partition", "relay1", 110, 190, False)], 0, lambda _: Path())

    assert [violation.kind for violation in checker.find_violations([], exchanges)] == expected_kinds
