"""Checks the record of a local run, and separates the violations that need several failures at once."""

import multiprocessing
import socket
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..call_checks import CallCheck
from ..calls import Call, draw_calls
from ..client import NO_CALL
from ..dump_checks import RECOVERY_SECONDS, SEAL_DEADLINE, DumpCheck
from ..evidence import CLOCK_TOLERANCE, NON_FAILURE_KINDS, Evidence, Report
from ..pcapng import Dump
from ..plan import Plan
from ..record import Exchange, Record
from ..run_checks import (check_audit_log, check_availability, check_listing, check_signaling_delay,
                          describe_call, read_page_items, split_histories)
from ..traffic import Observation
from .layout import ETCD, IDLE_SNIFFER, OBJECT_STORE, get_role, get_site
from .policy_checks import check_policies
from .record_checks import check_records_and_statistics
from .requests import is_deleted_early
from .rule_checks import RuleDumpCheck, find_recording

# These are promised only while at most one failure domain has failed.
SINGLE_FAILURE_KINDS = ("unavailable", "slow_answer", "late_seal", "unconfirmed_end", "shed_without_overload",
                        "excessive_loss", "unexplained_gap", "unverified_call")
TOLERATED_PREFIX = "tolerated_"
PROVISIONAL_LAG_SECONDS = 13
DOWN_DETECTION_SECONDS = 5
# Operations that belong to the history of each Call-ID.
CALL_OPERATIONS = ("keep", "later_keep", "later_search", "issue", "use_token", "revoke", "hold", "add_rule")
# Makes DumpCheck skip the metadata, which a provisional manifest lacks.
EMPTY_GAP = {"node": "", "reason": "", "start": "2000-01-01T00:00:00Z", "end": "2000-01-01T00:00:00Z"}
UNREACHABLE_KINDS = ("kill", "pause", "power_loss", "destroy")


def has_several_failures(evidence: Evidence, sites: set[str], start: float, end: float) -> bool:
    """Counts the failed nodes of `sites`, and the other sites with a failed index node."""
    faults = [fault for fault in evidence.find_faults(start - RECOVERY_SECONDS, end)
              if fault.kind not in NON_FAILURE_KINDS
              and fault.node not in (ETCD, IDLE_SNIFFER, OBJECT_STORE)
              and (get_site(fault.node) in sites or get_role(fault.node) == "index")]
    return any(len({other.node if get_site(other.node) in sites else get_site(other.node) for other in faults
                    if other.start <= fault.start <= other.end + RECOVERY_SECONDS}) > 1 for fault in faults)


def merge_violations(report: Report, source: Report, is_tolerated: bool, description: str) -> None:
    violations = {TOLERATED_PREFIX * (is_tolerated and kind in SINGLE_FAILURE_KINDS) + kind: messages
                  for kind, messages in source.violations.items()}
    report.merge_call(description, replace(source, violations=violations))


class PersistentCallCheck(CallCheck):
    def run_checks(self) -> Report:
        if not is_deleted_early(self._call):
            super().run_checks()
        if self._report.violations.pop("silent_loss", None):
            self._check_losses("manifest", "dump", "silent_loss")
        self._check_losses("provisional_manifest", "provisional", "provisional_silent_loss")
        self._check_losses("early_manifest", "early_dump", "early_silent_loss")
        self._check_provisional_dumps()
        self._check_early_seals()
        self._check_deletion()
        self._check_keep()
        self._check_token()
        return self._report

    def _create_dump_check(self, report: Report, dump: Dump) -> DumpCheck:
        if "rules" not in self._evidence.plan.features:
            return super()._create_dump_check(report, dump)
        return RuleDumpCheck(self._evidence, report, self._call, self._truth, dump,
                             find_recording(self._evidence, self._call, self._exchanges))

    def _select_successes(self, *operations: str) -> list[Exchange]:
        return [answer for answer in self._select_answers(*operations) if answer.status == 200]

    def _find_start(self, *operations: str) -> float:
        return min((item.start for item in self._exchanges if item.operation in operations), default=1e9)

    def _is_node_named(self, node: str, dump: Dump) -> bool:
        plan = self._evidence.plan
        addresses = [plan.get_address(node, name) for name in plan.get_interfaces(node)]
        return any(socket.inet_aton(address) in (frame[26:30], frame[30:34]) or address.encode() in frame
                   for address in addresses for (_, _, frame), _ in dump.packets)

    def _check_losses(self, manifest_operation: str, dump_operation: str, kind: str) -> None:
        """A possible gap counts only for a node that no packet of the dump names."""
        manifests = {manifest["revision"]: manifest for manifest in
                     map(self._record.read_json, self._select_successes(manifest_operation))}
        for answer in {item.body_digest: item for item in self._select_successes(dump_operation)}.values():
            if not (manifest := manifests.get(answer.headers["Callcap-Revision"])):
                continue
            dump, report = self._read_dump(answer), Report()
            check = self._create_dump_check(report, dump)
            if answer.headers.get("Callcap-Content") == "provisional":
                horizon = answer.start - PROVISIONAL_LAG_SECONDS
                check.missing = [emission for emission in check.missing if emission.time < horizon]
            if complete_until := answer.headers.get("Callcap-Complete-Until"):
                horizon = self._evidence.plan.parse_time(complete_until) - CLOCK_TOLERANCE
                check.missing = [item for item in check.missing if horizon > item.time
                                 + self._evidence.get_lateness(item.node, item.time, item.time)]
            possible_gaps = [gap for gap in manifest.get("possible_gaps", []) if check.missing and gap["node"]
                             in self._call.get_nodes() and not self._is_node_named(gap["node"], dump)]
            self._report.counts[f"{dump_operation}_loss_checks"] += 1
            check.check_manifest({**manifest, "gaps": manifest["gaps"] + possible_gaps or [EMPTY_GAP],
                                  "findings": []})
            for message in report.violations["silent_loss"]:
                self._reject_answer(kind, answer, message)

    def _check_provisional_dumps(self) -> None:
        digests: dict[str, str] = {}
        for answer in self._select_successes("provisional"):
            revision = answer.headers["Callcap-Revision"]
            if digests.setdefault(revision, answer.body_digest) != answer.body_digest:
                self._reject_answer("unstable_revision", answer)
            self._create_dump_check(self._report, self._read_dump(answer)).check_packets()

    def _check_early_seals(self) -> None:
        """An early seal follows the end and lasts, and each later dump has its packets."""
        call, deletion_start = self._call, self._find_start("delete", "delete_kept")
        answers = [item for item in self._select_answers("early_manifest", "early_dump", "dump")
                   if item.end < deletion_start]
        digests: dict[str, str] = {}
        first_seal: Exchange | None = None
        early_dumps: list[tuple[float, set[Observation]]] = []
        for answer in answers:
            if answer.status != 200:
                if first_seal and answer.operation != "dump" and first_seal.end < answer.start:
                    self._reject_answer("early_seal_revoked", answer)
                continue
            if answer.operation == "early_manifest":
                continue
            revision, dump = answer.headers["Callcap-Revision"], self._read_dump(answer)
            if digests.setdefault(revision, answer.body_digest) != answer.body_digest:
                self._reject_answer("unstable_revision", answer)
            check = self._create_dump_check(self._report, dump)
            check.check_packets()
            if any(end < answer.start and packets - check.positions.keys() for end, packets in early_dumps):
                self._reject_answer("dump_shrank", answer, "after an early seal")
            if complete_until := answer.headers.get("Callcap-Complete-Until"):
                early_dumps.append((answer.end, set(check.positions)))
                end = self._evidence.plan.parse_time(complete_until)
                if (not call.end < end < answer.end + CLOCK_TOLERANCE or answer.operation == "dump"
                        or "Complete until" not in dump.comment or answer.start > call.end + SEAL_DEADLINE):
                    self._reject_answer("invalid_early_seal", answer, f"with complete_until {end:.2f}")
                if not first_seal:
                    first_seal = answer
                    self._report.counts["early_seals"] += 1
                    self._report.samples[f"early_dump_seconds_{call.index % 4}"].append(answer.end - call.end)

    def _check_deletion(self) -> None:
        """A Call-ID stays deleted once its deletion was confirmed, or a lookup has shown it."""
        deletion_start = self._find_start("delete")
        found_paths = set()
        deletion_ends: dict[str, float] = {}
        for answer in self._select_answers("manifest", "dump", "delete", "provisional", "early_dump"):
            path = answer.request.split()[1].partition("?")[0].removesuffix("/pcapng")
            if answer.operation == "delete":
                if answer.status == 200:
                    deletion_ends.setdefault(path, answer.end)
            elif answer.status != 404:
                found_paths.add(path)
                if answer.start > deletion_ends.get(path, 1e9):
                    self._reject_answer("deleted_call_returned", answer)
            elif path in found_paths and answer.start > deletion_start:
                deletion_ends.setdefault(path, answer.end)

    def _check_access(self) -> None:
        """Leaves deletions to _check_deletion, which distinguishes the refused ones."""
        super()._check_access()
        self._report.violations.pop("deleted_call_returned", None)

    def _check_keep(self) -> None:
        keeps = self._select_successes("keep", "later_keep")
        keep_start = self._find_start("keep", "later_keep", "hold")
        for answer in self._select_successes("manifest"):
            manifest = self._record.read_json(answer)
            is_kept = any(keep.end < answer.start and keep.request.split("/")[3].replace("%40", "@")
                          in manifest["call_ids"] for keep in keeps)
            if manifest["is_kept"] != is_kept and (is_kept or answer.end < keep_start):
                self._reject_answer("wrong_keep_state", answer)
        for answer in self._select_answers("delete_kept"):
            if keeps and answer.status != 409:
                self._reject_answer("kept_call_deleted", answer)

    def _check_token(self) -> None:
        revocation_end = min((answer.end for answer in self._select_successes("revoke")), default=1e9)
        for answer in self._select_answers("use_token"):
            if answer.start > revocation_end and answer.status != 401:
                self._reject_answer("invalid_token_accepted", answer)
            elif answer.end < self._find_start("revoke") and answer.status != 200:
                self._reject_answer("valid_token_refused", answer)

    def _check_search(self) -> None:
        call_ids = set(self._call.get_call_ids())
        seal_end = min((answer.end for answer in self._lookups if answer.status in (200, 410)), default=1e9)
        deletions = self._select_answers("delete")
        is_deleted = (len({answer.request.partition("?")[0] for answer in deletions}) == len(call_ids)
                      and any(answer.status == 200 for answer in deletions))
        for answer in self._select_answers("search", "search_deleted", "later_search"):
            body = self._record.read_json(answer)
            matches = {match["call_id"] for match in body.get("calls", [])}
            self._report.counts["searches_with_missing_shards" if body.get("missing") else "searches"] += 1
            is_expected = seal_end < answer.start and answer.end < self._find_start("delete", "delete_kept")
            if matches and is_deleted and answer.start > deletions[-1].end:
                self._reject_answer("deleted_call_listed", answer)
            elif not matches <= call_ids or (is_expected and not matches and not body.get("missing")):
                self._reject_answer("wrong_search_result", answer, f"with Call-IDs {sorted(matches)}")


def check_status(evidence: Evidence, answer: Exchange, report: Report) -> None:
    """A stopped node must be `down`, and a node is `down` only near a failure of it or the asked node."""
    status: Any = evidence.record.read_json(answer)
    report.counts["status_answers"] += 1
    for node in status["nodes"]:
        is_stopped = any(fault.node == node["name"] and fault.kind in UNREACHABLE_KINDS and answer.end + 2
                         < fault.end and fault.start + DOWN_DETECTION_SECONDS < answer.start
                         for fault in evidence.plan.faults)
        has_failure = evidence.has_failure(
            [node["name"], answer.node], answer.start - RECOVERY_SECONDS, answer.end)
        if is_stopped and (node["state"] != "down" or status["is_healthy"]) or (
                node["state"] == "down" and not has_failure):
            report.add_violation(
                "wrong_status", f"{node['name']} is {node['state']} on {answer.node} at {answer.start:.1f}")


def check_history(evidence: Evidence, call: Call, exchanges: list[Exchange]) -> Report:
    report, sites = Report(), set(map(get_site, call.get_nodes()))
    if not any(item.operation.endswith("keep") and item.status == 200 for item in exchanges):
        # A call whose keep failed is deleted by the request that a kept one refuses.
        exchanges = [replace(item, operation="delete")
                     if item.operation == "delete_kept" and item.status != 409 else item
                     for item in exchanges]
    erasure_start = min((item.start for item in exchanges if item.operation == "erase"), default=1e9)
    exchanges = [item for item in exchanges if item.end < erasure_start]
    for history in split_histories(evidence, call, exchanges):
        history = [item for item in exchanges if item.operation in CALL_OPERATIONS or item in history]
        result = PersistentCallCheck(evidence, call, history).run_checks()
        if erasure_start < 1e9:
            result.violations.pop("unverified_call", None)
        merge_violations(report, result,
                         has_several_failures(evidence, sites, call.start, call.end + SEAL_DEADLINE),
                         describe_call(call))
    return report


def check_requests(evidence: Evidence, calls: list[Call], exchanges: list[Exchange], report: Report) -> None:
    for exchange in exchanges:
        nodes = [] if exchange.call_index == NO_CALL else calls[exchange.call_index].get_nodes()
        result = Report()
        check_availability(evidence, [exchange], result)
        is_tolerated = bool(result.violations) and (
            has_several_failures(evidence, set(map(get_site, nodes)), exchange.start, exchange.end)
            or any((fault.node, fault.kind) == (OBJECT_STORE, "outage")
                   for fault in evidence.find_faults(exchange.start, exchange.end)))
        merge_violations(report, result, is_tolerated, f"call {exchange.call_index} {nodes}")
        report.counts[f"operation_{exchange.operation}_{exchange.status}"] += 1
        if (exchange.operation, exchange.status) == ("status", 200):
            check_status(evidence, exchange, report)


def check_record(plan: Plan, directory: Path, process_count: int) -> Report:
    evidence, calls = Evidence(plan, Record(directory)), draw_calls(plan)
    exchanges, exchanges_by_call = evidence.record.read_exchanges(), defaultdict(list)
    for exchange in exchanges:
        exchanges_by_call[exchange.call_index].append(exchange)
    report = Report(counts=Counter(calls=len(calls), requests=len(exchanges)))
    with multiprocessing.Pool(process_count) as pool:
        for result in pool.starmap(check_history,
                                   [(evidence, call, exchanges_by_call[call.index]) for call in calls]):
            for kind, messages in result.violations.items():
                report.add_violation(kind, messages[0])
            report.merge_call("", replace(result, violations={}))
    check_requests(evidence, calls, exchanges, report)
    if "policies" in plan.features:
        subjects = [(plan.parse_time(entry["time"]), entry["subject"])
                    for entry in read_page_items(evidence, exchanges, "audit_log", "entries")]
        for call in calls:
            report.merge_call(describe_call(call),
                              check_policies(evidence, call, exchanges_by_call[call.index], subjects))
        check_records_and_statistics(evidence, calls, exchanges, report)
    check_signaling_delay(evidence, report)
    # The audit log is read before the retention has passed.
    check_audit_log(evidence, [item for item in exchanges if item.operation != "expired_dump"], report)
    check_listing(evidence, exchanges, report)
    report.counts.update(f"faults_{fault.kind}" for fault in plan.faults)
    report.samples["emitter_lateness_seconds"] = [entry["lateness"] for entry in evidence.emitter_entries]
    return report
