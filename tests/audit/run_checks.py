"""The offline step: checks every call, and the promises about the run as a whole."""

import multiprocessing
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any
from urllib.parse import quote

from .call_checks import INDEXING_SECONDS, CallCheck, describe_exchange
from .calls import Call, draw_calls
from .dump_checks import RECOVERY_SECONDS
from .evidence import Evidence, Report, compute_percentile
from .plan import Plan
from .record import Exchange, Record

FETCH_DEADLINE = 5
MAX_ADDED_MICROSECONDS = 500
MAX_WITHHELD_SHARE = 0.001
AUDIT_ACTIONS = {"manifest": "show", "search": "search", "search_deleted": "search", "keep": "keep",
                 "delete": "delete", "create_token": "create_token", "revoke_token": "revoke_token"}


def check_availability(evidence: Evidence, exchanges: list[Exchange], report: Report) -> None:
    """Each single request to a node that has not failed must be answered in time, without a retry."""
    for exchange in exchanges:
        report.counts[f"requests_status_{exchange.status}"] += 1
        if evidence.has_failure([exchange.node], exchange.start - RECOVERY_SECONDS, exchange.end):
            report.counts["requests_to_failed_nodes"] += 1
        elif exchange.status == 0 or exchange.status >= 500:
            body = evidence.record.read_body(exchange)
            report.add_violation("unavailable", f"{describe_exchange(exchange)} {body[:300]!r}")
        else:
            if exchange.end - exchange.start >= FETCH_DEADLINE:
                report.add_violation("slow_answer", describe_exchange(exchange))
            if (exchange.operation, exchange.status) == ("dump", 200):
                report.samples["fetch_seconds"].append(exchange.end - exchange.start)


def check_signaling_delay(evidence: Evidence, report: Report) -> None:
    """A round trip passes the hook twice, so each pass may add half a millisecond at the 99th percentile."""
    for fault in (fault for fault in evidence.plan.faults if fault.kind == "overload"):
        pairs = [pair for entry in evidence.emitter_entries for pair in entry["send_microseconds"]
                 if entry["node"] == fault.node and fault.start <= entry["second"] <= fault.end]
        if pairs:
            captured, control = (compute_percentile(list(values), 0.99) for values in zip(*pairs))
            report.samples["overloaded_sip_send_microseconds"] += [pair[0] for pair in pairs]
            report.samples["control_sip_send_microseconds"] += [pair[1] for pair in pairs]
            if captured - control > MAX_ADDED_MICROSECONDS:
                report.add_violation("signaling_slowed", f"{fault}: p99 {captured} us, control {control} us")


def read_page_items(evidence: Evidence, exchanges: list[Exchange], operation: str, key: str) -> list[Any]:
    return [item for exchange in exchanges if (exchange.operation, exchange.status) == (operation, 200)
            for item in evidence.record.read_json(exchange)[key]]


def check_audit_log(evidence: Evidence, exchanges: list[Exchange], report: Report) -> None:
    """Each node must have logged at least as many downloads of each call, and other actions, as it served."""
    entries = {str(entry): entry for entry in read_page_items(evidence, exchanges, "audit_log", "entries")}
    logged = Counter((entry["node"], entry["subject"]) for entry in entries.values()
                     if entry["action"].startswith("fetch"))
    served = Counter((exchange.node, exchange.headers["Callcap-Id"]) for exchange in exchanges
                     if exchange.request.endswith("/pcapng") and exchange.status == 200)
    for node, call_id in served - logged:
        report.add_violation("download_not_logged", f"{call_id} on {node}")
    actions = Counter((exchange.node, AUDIT_ACTIONS[exchange.operation]) for exchange in exchanges
                      if exchange.operation in AUDIT_ACTIONS and exchange.status == 200)
    actions -= Counter((entry["node"], entry["action"]) for entry in entries.values())
    for (node, action), count in actions.items():
        report.add_violation("action_not_logged", f"{count} times {action} on {node}")


def check_listing(evidence: Evidence, exchanges: list[Exchange], report: Report) -> None:
    """The pages of an unfiltered search must have each sealed call once, newest first."""
    matches = read_page_items(evidence, exchanges, "listing", "calls")
    starts = [match["start"] for match in matches]
    if starts != sorted(starts, reverse=True):
        report.add_violation("wrong_listing", "the calls are not ordered by descending start")
    last_answers = {exchange.request: exchange for exchange in exchanges
                    if exchange.operation == "manifest" and exchange.status not in (0, 503)}
    expected = Counter({evidence.record.read_json(answer)["id"] for answer in last_answers.values()
                        if answer.status == 200})
    listed = Counter(match["id"] for match in matches if match["state"] != "not_captured")
    for call_id in (expected - listed) + (listed - expected):
        report.add_violation(
            "wrong_listing", f"{call_id} is listed {listed[call_id]} times, expected {expected[call_id]}")


def split_histories(evidence: Evidence, call: Call, exchanges: list[Exchange]) -> list[list[Exchange]]:
    """All Call-IDs must name one dump, unless the proxy that links the legs failed during the setup.

    Each Call-ID then has its own history, whose dumps must still account for the whole call.
    """
    if not evidence.has_failure([call.proxy], call.start - RECOVERY_SECONDS, call.answer + INDEXING_SECONDS):
        return [exchanges]
    return [[exchange for exchange in exchanges if quote(call_id) in exchange.request
             or exchange.operation in ("search", "search_deleted", "delete")]
            for call_id in call.get_call_ids()]


def check_calls(evidence: Evidence, histories: list[tuple[Call, list[Exchange]]]) -> list[Report]:
    return [CallCheck(evidence, call, exchanges).run_checks() for call, exchanges in histories]


def describe_call(call: Call) -> str:
    return (f"call {call.index} ({call.start:.2f} to {call.end:.2f}, "
            f"{' '.join(call.get_nodes() + sorted(call.features))})")


def check_run(plan: Plan, record_directory: Path, process_count: int) -> Report:
    evidence = Evidence(plan, Record(record_directory))
    exchanges = evidence.record.read_exchanges()
    exchanges_by_call = defaultdict(list)
    for exchange in exchanges:
        exchanges_by_call[exchange.call_index].append(exchange)
    calls = draw_calls(plan)
    histories = [(call, history) for call in calls
                 for history in split_histories(evidence, call, exchanges_by_call[call.index])]
    with multiprocessing.Pool(process_count) as pool:
        results = pool.starmap(
            check_calls, [(evidence, histories[index::process_count]) for index in range(process_count)])
    report = Report(counts=Counter(calls=len(calls), histories=len(histories), requests=len(exchanges)))
    for index, (call, _) in enumerate(histories):
        report.merge_call(describe_call(call), results[index % process_count][index // process_count])
    check_availability(evidence, exchanges, report)
    check_signaling_delay(evidence, report)
    check_audit_log(evidence, exchanges, report)
    check_listing(evidence, exchanges, report)
    missing_count = report.counts["observations_missing_without_failure"]
    if missing_count > MAX_WITHHELD_SHARE * report.counts["observations_expected_without_failure"]:
        report.add_violation("excessive_gaps", f"{missing_count} observations are missing without a failure")
    for entry in evidence.emitter_entries:
        report.samples["emitter_lateness_seconds"].append(entry["lateness"])
    return report
