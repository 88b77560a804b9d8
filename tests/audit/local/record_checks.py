"""Checks the call records and the statistics against the manifests and the ground truth."""

import json
from collections import Counter
from typing import Any

from ..calls import Call
from ..evidence import CLOCK_TOLERANCE, Evidence, Report
from ..record import Exchange
from .policy_checks import select_answers
from .policy_requests import STATISTICS_INTERVAL_SECONDS as INTERVAL

MANIFEST_FIELDS = ("call_ids", "from", "to", "start", "end", "final_status", "end_reason")
DELETING_OPERATIONS = ("delete", "delete_kept", "delete_held", "erase")


def read_records(evidence: Evidence, exchanges: list[Exchange], operation: str) -> list[Any]:
    return [json.loads(line) for answer in select_answers(exchanges, operation, 200)
            for line in evidence.record.read_body(answer).splitlines()]


def check_records(records: list[Any], manifests: dict[str, Any], deleted_call_ids: set[str], kind: str,
                  report: Report) -> None:
    """Applies `records` as the manual says. Only those of `deleted_call_ids` may lack a manifest."""
    records_by_id: dict[str, Any] = {}
    for record in records:
        for replaced_id in record["replaced_ids"]:
            records_by_id.pop(replaced_id, None)
        records_by_id[record["id"]] = record
    for call_id, manifest in manifests.items():
        if not (record := records_by_id.pop(call_id, None)):
            report.add_violation(kind, f"no record of {call_id} from {manifest['from']}")
        elif record["revision"] != manifest["revision"] and all(
                gap["reason"] != "not_recorded" for gap in manifest["gaps"]):
            report.add_violation(f"{kind}_revision", f"{call_id} from {manifest['from']}")
        if wrong_fields := [name for name in MANIFEST_FIELDS if record and record[name] != manifest[name]]:
            report.add_violation(kind, f"{call_id} from {manifest['from']} has other {wrong_fields}")
    for record in records_by_id.values():
        if record["state"] == "sealed" and not deleted_call_ids & set(record["call_ids"]):
            report.add_violation(kind, f"{record['id']} from {record['from']} is no call")


def check_attempts(calls: list[Call], records: list[Any], report: Report) -> None:
    calls_by_id = {call.get_call_ids()[0]: call for call in calls}
    for record in records:
        if record["state"] == "sealed" and not record["gap_count"] and (
                call := calls_by_id.get(record["call_ids"][0])):
            status = 486 if "rejected" in call.features else 200
            expected = [(call.proxy, status), *((gateway, 503) for gateway in call.gateways[:-1]),
                        (call.gateways[-1], status)]
            actual = [(item["destination_node"], item["final_status"]) for item in record["attempts"]]
            if Counter(actual) != Counter(expected):
                report.add_violation("wrong_export", f"call {call.index} has the attempts {actual}")


def get_interval(evidence: Evidence, plan_time: float) -> int:
    return int((evidence.plan.start_unix_seconds + plan_time) // INTERVAL)


def count_reported_attempts(evidence: Evidence, statistics: Any) -> Counter[tuple[int, str, str]]:
    """Counts the inbound attempts by interval, node or peer, and status."""
    return Counter({(get_interval(evidence, evidence.plan.parse_time(row["start"]) + 1),
                     row[statistics["by"]], status): count
                    for row in statistics["rows"] if row["direction"] == "inbound"
                    for status, count in row["statuses"].items()})


def check_final_statistics(evidence: Evidence, statistics: Any, records: list[Any], report: Report) -> None:
    expected: Counter[tuple[int, str, str]] = Counter()
    for record in records:
        for attempt in record.get("attempts", []):
            peer = None if attempt["source_node"] else attempt["source"].partition(":")[0]
            if name := attempt["destination_node"] if statistics["by"] == "node" else peer:
                interval = get_interval(evidence, evidence.plan.parse_time(record["start"]))
                expected[interval, name, str(attempt["final_status"] or "none")] += 1
    actual = count_reported_attempts(evidence, statistics)
    for key in (expected - actual) + (actual - expected):
        report.add_violation("wrong_statistics", f"{key} has {actual[key]}, and the records {expected[key]}")


def check_complete_intervals(evidence: Evidence, answer: Exchange, calls: list[Call],
                             deleted_indexes: set[int], report: Report) -> None:
    """An interval that is not `incomplete` counts each attempt once, apart from those of deleted calls."""
    statistics, parse_time = evidence.record.read_json(answer), evidence.plan.parse_time
    minimums: Counter[tuple[int, str]] = Counter()
    maximums: Counter[tuple[int, str]] = Counter()
    for call in calls:
        tolerance = CLOCK_TOLERANCE + evidence.get_lateness(call.proxy, call.start, call.start)
        intervals = {get_interval(evidence, call.start + offset) for offset in (-CLOCK_TOLERANCE, tolerance)}
        keys = [(interval, node) for interval in intervals for node in (call.proxy, *call.gateways)]
        maximums.update(keys)
        if len(intervals) == 1 and call.index not in deleted_indexes and call.start < answer.start:
            minimums.update(keys)
    actual = Counter(key[:2] for key in count_reported_attempts(evidence, statistics).elements())
    incomplete = {interval for item in statistics["incomplete"] for interval in range(
        get_interval(evidence, parse_time(item["start"]) + 0.001),
        get_interval(evidence, parse_time(item["end"]) - 0.001) + 1)}
    for key in maximums | actual:
        if key[0] not in incomplete:
            report.counts["complete_statistics_rows"] += minimums[key] > 0
            if not minimums[key] <= actual[key] <= maximums[key]:
                start = key[0] * INTERVAL - evidence.plan.start_unix_seconds
                report.add_violation(
                    "wrong_complete_interval", f"{key[1]} from {start:.1f} has {actual[key]} attempts on "
                    f"{answer.node} at {answer.start:.1f}, expected {minimums[key]} to {maximums[key]}")


def check_records_and_statistics(evidence: Evidence, calls: list[Call], exchanges: list[Exchange],
                                 report: Report) -> None:
    last_answers = {item.request: item for item in select_answers(exchanges, "manifest")}.values()
    manifests = {manifest["id"]: manifest for manifest in (
        evidence.record.read_json(item) for item in last_answers if item.status == 200)}
    deleted_indexes = {item.call_index for item in exchanges
                       if item.operation in DELETING_OPERATIONS and item.status != 409}
    deleted_call_ids = {call_id for index in deleted_indexes for call_id in calls[index].get_call_ids()}
    followed, records = (read_records(evidence, exchanges, name) for name in ("export_follow", "export"))
    report.counts.update(followed_records=len(followed), exported_records=len(records))
    check_records(followed, manifests, deleted_call_ids, "wrong_followed_export", report)
    check_records(records, manifests, set(), "wrong_export", report)
    check_attempts(calls, records, report)
    for answer in select_answers(exchanges, "final_statistics"):
        check_final_statistics(evidence, evidence.record.read_json(answer), records, report)
    for answer in select_answers(exchanges, "statistics"):
        check_complete_intervals(evidence, answer, calls, deleted_indexes, report)
