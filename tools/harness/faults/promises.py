"""Checks a recorded history against the promises in docs/design/guarantees.md."""

import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from tools.harness.cluster import JsonObject
from tools.harness.faults.history import Call, Exchange, Operation

MAX_SEAL_SECONDS = 60
MAX_FETCH_SECONDS = 5
# A call is in the index this long after its start.
MAX_INDEX_LAG_SECONDS = 10
# An outage that ends this soon before a call may have taken an earlier transmission of its INVITE.
INVITE_RETRY_SECONDS = 2
CLOCK_TOLERANCE_SECONDS = 0.1
ENHANCED_PACKET_BLOCK = 6


@dataclass(frozen=True)
class Fault:
    """Times are Unix seconds. Only a fault that `loses_packets` may leave a permanent gap."""

    name: str
    node_name: str
    start: float
    end: float
    loses_packets: bool

    def affects_call(self, call: Call, lateness_seconds: float) -> bool:
        start, end = call.start - INVITE_RETRY_SECONDS, call.end + lateness_seconds + MAX_SEAL_SECONDS
        return self.end >= start and self.start <= end and self.node_name in call.nodes


@dataclass(frozen=True)
class Violation:
    kind: str
    detail: str


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def count_frames(dump_file: Path) -> Counter[bytes]:
    dump = dump_file.read_bytes()
    frames: Counter[bytes] = Counter()
    offset = 0
    while offset < len(dump):
        block_type, block_size = struct.unpack_from("<II", dump, offset)
        if block_type == ENHANCED_PACKET_BLOCK:
            (frame_size,) = struct.unpack_from("<I", dump, offset + 20)
            frames.update(struct.unpack_from(f"{frame_size}s", dump, offset + 28))
        offset += block_size
    return frames


def make_violation(kind: str, exchange: Exchange) -> Violation:
    request = f"{exchange.node_name} from {exchange.start:.3f} to {exchange.end:.3f}"
    return Violation(kind, f"{exchange.call}: {request}: {exchange.state}: {exchange.answer.get('message')}")


@dataclass(frozen=True)
class HistoryChecker:
    """`lateness_seconds` is how much later than planned the generator may have sent a packet."""

    faults: list[Fault]
    lateness_seconds: float
    get_dump_file: Callable[[Exchange], Path]

    def find_violations(self, operations: list[Operation], exchanges: list[Exchange]) -> Iterator[Violation]:
        for operation in operations:
            if operation.result.state == "unavailable":
                yield make_violation("unavailable", operation.result)
            elif operation.result.end - operation.start > MAX_FETCH_SECONDS:
                yield make_violation("slow_answer", operation.result)
        exchanges_by_call = defaultdict(list)
        for exchange in exchanges:
            if exchange.state != "unavailable":
                exchanges_by_call[exchange.call].append(exchange)
        for call_exchanges in exchanges_by_call.values():
            for exchange in call_exchanges:
                kinds = {self._check_answer(exchange)}
                kinds.update(self._compare_answers(other, exchange) for other in call_exchanges)
                yield from (make_violation(kind, exchange) for kind in kinds if kind)

    def _is_affected(self, call: Call) -> bool:
        return any(fault.affects_call(call, self.lateness_seconds) for fault in self.faults)

    def _check_answer(self, exchange: Exchange) -> str | None:
        call = exchange.call
        is_affected = self._is_affected(call)
        request_time = exchange.start - self.lateness_seconds
        if exchange.state == "not_yet_sealed":
            if "not yet sealed" not in exchange.answer["message"]:
                return "invalid_answer"
            return "late_seal" if request_time > call.end + MAX_SEAL_SECONDS else None
        if exchange.state == "not_found":
            is_explained = any(self._may_hide_call(outage, call) for outage in exchange.answer["outages"])
            max_lag = MAX_INDEX_LAG_SECONDS if is_explained else CLOCK_TOLERANCE_SECONDS
            is_overdue = request_time > call.start + max_lag
            return "wrong_not_found" if is_overdue and not (is_affected and is_explained) else None
        if exchange.is_early and not exchange.accepts_early_seal:
            return "invalid_answer"
        if exchange.is_early and request_time > call.end + MAX_SEAL_SECONDS:
            return "late_seal"
        if exchange.state == "sealed" and exchange.end < call.end:
            # A download has no manifest.
            answer = exchange.answer
            has_unknown_end = not answer or (answer["end_reason"] == "capture_lost" and answer["gaps"])
            return None if is_affected and has_unknown_end and exchange.is_revocable else "early_seal"
        if exchange.is_revocable and exchange.answer.get("end_reason") == "bye" and not is_affected:
            return "unconfirmed_end"
        return "invalid_answer" if exchange.state == "multiple_matches" else None

    def _may_hide_call(self, outage: JsonObject, call: Call) -> bool:
        # An outage has no start if the node has never published coverage.
        start = parse_time(outage["start"]) if outage["start"] else 0
        start -= self.lateness_seconds + CLOCK_TOLERANCE_SECONDS
        end = parse_time(outage["end"]) + CLOCK_TOLERANCE_SECONDS
        return outage["node"] in call.nodes and start <= call.start <= end

    def _compare_answers(self, first: Exchange, second: Exchange) -> str | None:
        is_final = first.state == "sealed" and not (first.is_early or first.is_revocable)
        if is_final and first.end < second.start and second.is_early:
            return "state_regression"
        are_dumps = first.dump_digest and second.dump_digest
        if are_dumps and first.revision == second.revision:
            return "changed_dump" if first.dump_digest != second.dump_digest else None
        if first.end >= second.start or first.state == "not_found":
            return None
        if first.is_early and second.state == "not_yet_sealed" and not second.accepts_early_seal:
            return None
        if (first.state, second.state) == ("sealed", "not_yet_sealed") and first.is_revocable:
            return None if self._is_affected(first.call) else "state_regression"
        if second.state == "not_found" or first.state not in ("not_yet_sealed", second.state):
            return "state_regression"
        if are_dumps and count_frames(self.get_dump_file(first)) - count_frames(self.get_dump_file(second)):
            return "shrunk_dump"
        return None
