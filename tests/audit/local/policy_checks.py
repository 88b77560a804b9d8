"""Checks holds, erasures, withheld payloads and the expiry of one call."""

import re

from ..call_checks import describe_exchange
from ..calls import Call
from ..evidence import Evidence, Report
from ..pcapng import read_dump
from ..record import Exchange
from ..views import read_observations
from .rule_checks import RTP_FRAME_LENGTH


def select_answers(exchanges: list[Exchange], operation: str, status: int | None = None) -> list[Exchange]:
    return [item for item in exchanges if item.operation == operation
            and item.status not in (0, 503) and status in (None, item.status)]


def find_last_answer(call: Call, exchanges: list[Exchange], operation: str) -> Exchange | None:
    """Considers only the originator's Call-ID."""
    return next((item for item in reversed(select_answers(exchanges, operation))
                 if f"/0{call.key}" in item.request), None)


def check_hold(evidence: Evidence, call: Call, exchanges: list[Exchange], report: Report) -> None:
    if not select_answers(exchanges, "hold", 200):
        return
    report.counts["holds"] += 1
    for answer in select_answers(exchanges, "delete_held", 200):
        report.add_violation("held_call_deleted", describe_exchange(answer))
    manifest = find_last_answer(call, exchanges, "manifest")
    if manifest and manifest.status == 200 and not evidence.record.read_json(manifest).get("is_held"):
        report.add_violation("hold_not_applied", describe_exchange(manifest))


def check_erasure(evidence: Evidence, exchanges: list[Exchange], audit_subjects: list[tuple[float, str]],
                  report: Report) -> None:
    """An erasure that waits for a sniffer must still have erased the call when the sweep reads it."""
    for request in select_answers(exchanges, "erase", 200):
        end = min((item.end for item in select_answers(exchanges, "erasure_state", 200)
                   if evidence.record.read_json(item)["state"] == "finished"), default=None)
        report.counts["erasures_unfinished" if end is None else "erasures_finished"] += 1
        lookups = select_answers(exchanges, "manifest") + select_answers(exchanges, "erased_manifest")
        last_answers = {item.request: item for item in select_answers(exchanges, "manifest")}.values()
        for answer in [*last_answers, *(item for item in lookups if end is not None and item.start > end)]:
            if answer.status != 404:
                report.add_violation("erased_call_returned", describe_exchange(answer))
        number = evidence.record.read_json(request)["number"].removeprefix("+")
        if end is not None and any(time < request.end and number in re.sub(r"\D", "", subject)
                                   for time, subject in audit_subjects):
            report.add_violation("erased_number_in_audit_log", number)


def check_withheld_payloads(evidence: Evidence, exchanges: list[Exchange], report: Report) -> None:
    """While any rule excludes something, withheld packets have no payload."""
    for answer in select_answers(exchanges, "withheld", 200):
        packets = read_dump(evidence.record.read_body(answer)).packets
        report.counts["withheld_packets"] += len(packets)
        if any(len(frame) == RTP_FRAME_LENGTH for (_, _, frame), _ in packets):
            report.add_violation("withheld_payload_stored", describe_exchange(answer))


def check_expiry(evidence: Evidence, call: Call, exchanges: list[Exchange], report: Report) -> None:
    manifest, dump, answer = (find_last_answer(call, exchanges, operation)
                              for operation in ("manifest", "dump", "expired_dump"))
    if not answer or not manifest:
        return
    if dump and manifest.status == 200 and evidence.record.read_json(manifest)["is_kept"]:
        report.counts["kept_calls_after_retention"] += 1
        if answer.status != 200 or (read_observations(evidence.record.read_body(answer))
                                    != read_observations(evidence.record.read_body(dump))):
            report.add_violation("kept_call_expired", describe_exchange(answer))
    elif answer.status != 404:
        report.add_violation("expired_call_returned", describe_exchange(answer))


def check_policies(evidence: Evidence, call: Call, exchanges: list[Exchange],
                   audit_subjects: list[tuple[float, str]]) -> Report:
    report = Report()
    check_hold(evidence, call, exchanges, report)
    check_erasure(evidence, exchanges, audit_subjects, report)
    check_withheld_payloads(evidence, exchanges, report)
    check_expiry(evidence, call, exchanges, report)
    return report
