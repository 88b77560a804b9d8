"""Checks the history of all answers about one call."""

from typing import Any

from .calls import Call
from .dump_checks import RECOVERY_SECONDS, SEAL_DEADLINE, DumpCheck
from .evidence import CLOCK_TOLERANCE, Evidence, Report
from .pcapng import Dump, read_dump
from .record import Exchange
from .traffic import compute_truth
from .views import COMPLETE_VIEW_CHECKS, VIEW_CHECKS

OTHER_CALL_ERROR = "call_may_include_other_call"
STATES = {200: "sealed", 404: "not_found", 409: "not_yet_sealed", 410: "not_captured"}
INDEXING_SECONDS = 5
# Additional calls keep a node overloaded until they end.
OVERLOAD_DECAY_SECONDS = 30
MODIFICATIONS = ("keep", "create_token", "revoke_token")


def describe_exchange(exchange: Exchange) -> str:
    return (f"{exchange.operation} on {exchange.node} from {exchange.start:.2f} to {exchange.end:.2f} "
            f"gave {exchange.status or exchange.error}")


class CallCheck:
    def __init__(self, evidence: Evidence, call: Call, exchanges: list[Exchange]) -> None:
        self._evidence = evidence
        self._record = evidence.record
        self._call = call
        self._report = Report()
        self._truth = compute_truth(evidence.plan, call)
        self._exchanges = exchanges
        self._answers = [exchange for exchange in exchanges if exchange.status not in (0, 503)]
        deletion_start = min((exchange.start for exchange in exchanges if exchange.operation == "delete"),
                             default=float("inf"))
        self._lookups = [answer for answer in self._select_answers("manifest", "dump")
                         if answer.end < deletion_start]

    def run_checks(self) -> Report:
        if not self._lookups or self._lookups[-1].start < self._call.end + SEAL_DEADLINE:
            self._report.add_violation("unverified_call", "no answer after the seal deadline")
            return self._report
        self._report.counts[f"histories_{STATES.get(self._lookups[-1].status)}"] += 1
        self._check_states()
        self._check_revisions()
        self._check_views()
        self._check_access()
        self._check_modifications()
        self._check_deletion_refusals()
        self._check_search()
        return self._report

    def _select_answers(self, *operations: str) -> list[Exchange]:
        return [answer for answer in self._answers if answer.operation in operations]

    def _reject_answer(self, kind: str, answer: Exchange, detail: object = "") -> None:
        self._report.add_violation(kind, f"{describe_exchange(answer)} {detail}")

    def _check_states(self) -> None:
        """The requests of one call are sequential, so `_lookups` is in causal order."""
        checks = {200: self._check_sealed, 404: self._check_not_found, 409: self._check_unsealed,
                  410: self._check_shed}
        previous_status = 404
        has_final_seal = False
        call = self._call
        has_failure = self._evidence.has_failure(
            call.get_nodes(), call.start - RECOVERY_SECONDS, call.end + SEAL_DEADLINE)
        for answer in self._lookups:
            if answer.status not in STATES:
                self._reject_answer("invalid_answer", answer)
                continue
            is_revocable = answer.status == 200 and self._is_seal_revocable(answer)
            if is_revocable and not has_failure and "rejected" not in call.features:
                self._reject_answer("unconfirmed_end", answer)
            has_final_seal |= answer.status == 200 and not is_revocable
            is_revocation = ((previous_status, answer.status) == (200, 409)
                             and has_failure and not has_final_seal)
            if (answer.status != previous_status and not is_revocation
                    and (previous_status in (200, 410) or answer.status == 404)):
                self._reject_answer("state_regression", answer, f"after {previous_status}")
            previous_status = answer.status
            if (answer.operation, answer.status) != ("dump", 200):
                body = self._record.read_json(answer)
                if body.get("state") == STATES[answer.status]:
                    checks[answer.status](answer, body)
                else:
                    self._reject_answer("invalid_answer", answer, f"with state {body.get('state')}")

    def _is_seal_revocable(self, answer: Exchange) -> bool:
        if answer.operation == "dump":
            return answer.headers.get("Callcap-End-Confirmed") == "false"
        return self._record.read_json(answer).get("is_end_confirmed") is False

    def _check_sealed(self, answer: Exchange, manifest: Any) -> None:
        if answer.end < self._call.end:
            self._reject_answer("sealed_in_progress", answer)
        if self._report.samples.get("seal_delay_seconds"):
            return
        delay = self._evidence.plan.parse_time(manifest["sealed_at"]) - self._call.end
        self._report.samples["seal_delay_seconds"].append(delay)
        if delay > SEAL_DEADLINE + CLOCK_TOLERANCE:
            self._reject_answer("late_seal", answer, f"with sealed_at {delay:.1f} s after the end")

    def _check_unsealed(self, answer: Exchange, body: Any) -> None:
        if "not yet sealed" not in body["message"] or "Retry-After" not in answer.headers:
            self._reject_answer("invalid_answer", answer, "without 'not yet sealed' or Retry-After")
        if answer.start > self._call.end + SEAL_DEADLINE + CLOCK_TOLERANCE:
            self._reject_answer("late_seal", answer)

    def _check_not_found(self, answer: Exchange, body: Any) -> None:
        call, parse_time = self._call, self._evidence.plan.parse_time
        if answer.start < call.start + INDEXING_SECONDS:
            self._report.counts["answers_not_found_before_indexing"] += 1
        elif not self._evidence.has_failure(
                [call.proxy], call.start - RECOVERY_SECONDS, call.start + INDEXING_SECONDS):
            self._reject_answer("wrong_not_found", answer)
        elif not any(outage["node"] == call.proxy
                     and parse_time(outage["start"]) <= call.answer + CLOCK_TOLERANCE
                     and call.start - CLOCK_TOLERANCE <= parse_time(outage["end"])
                     for outage in body["outages"]):
            self._reject_answer("outage_not_named", answer)

    def _check_shed(self, answer: Exchange, body: Any) -> None:
        call = self._call
        faults = self._evidence.find_faults(call.start - OVERLOAD_DECAY_SECONDS, call.answer)
        if body.get("node") not in call.get_nodes() or not body.get("reason") or not body.get("time"):
            self._reject_answer("invalid_answer", answer, "without the node, time and reason of the shedding")
        elif not any(fault.kind == "overload" or (fault.kind, fault.node) == ("disk_full", body["node"])
                     for fault in faults):
            self._reject_answer("shed_without_overload", answer, f"for {body['reason']} on {body['node']}")

    def _read_dump(self, answer: Exchange) -> Dump:
        try:
            return read_dump(self._record.read_body(answer))
        except ValueError as error:
            self._reject_answer("malformed_dump", answer, error)
            return Dump()

    def _create_dump_check(self, report: Report, dump: Dump) -> DumpCheck:
        return DumpCheck(self._evidence, report, self._call, self._truth, dump)

    def _check_revisions(self) -> None:
        sealed = [answer for answer in self._lookups if answer.status == 200]
        manifests = [self._record.read_json(answer) for answer in sealed if answer.operation == "manifest"]
        manifests_by_revision = {manifest["revision"]: manifest for manifest in manifests}
        digests_by_revision: dict[str, str] = {}
        check, manifest, previous_version = None, None, None
        for answer in (answer for answer in sealed if answer.operation == "dump"):
            revision = answer.headers["Callcap-Revision"]
            if (revision, answer.body_digest) == previous_version:
                continue
            previous_version = revision, answer.body_digest
            if digests_by_revision.setdefault(revision, answer.body_digest) != answer.body_digest:
                self._reject_answer("unstable_revision", answer, f"with other bytes for revision {revision}")
            previous_check = check
            check = self._create_dump_check(self._report, self._read_dump(answer))
            check.check_packets()
            if previous_check and (lost := previous_check.positions.keys() - check.positions.keys()):
                self._reject_answer("dump_shrank", answer, f"without {len(lost)} earlier packets")
            if manifest := manifests_by_revision.get(revision):
                check.check_manifest(manifest)
                self._check_headers(answer, manifest)
            self._report.counts["revisions" if manifest else "revisions_without_manifest"] += 1
        if check and manifest:
            check.check_final_revision(manifest, sealed[-1].start)
        elif sealed:
            self._report.add_violation("unverified_call", "no manifest and dump of the last revision")

    def _check_headers(self, answer: Exchange, manifest: Any) -> None:
        expected = {"Callcap-Id": manifest["id"], "Callcap-Gap-Count": str(len(manifest["gaps"]))}
        if not expected.items() <= answer.headers.items():
            self._reject_answer("invalid_answer", answer, f"without the headers {expected}")

    def _check_views(self) -> None:
        """Compares each other representation with the dump that has its revision."""
        dumps = {answer.headers["Callcap-Revision"]: answer for answer in self._select_answers("dump")
                 if answer.status == 200}
        checks = VIEW_CHECKS | COMPLETE_VIEW_CHECKS
        for answer in self._select_answers(*checks):
            dump_answer = dumps.get(answer.headers.get("Callcap-Revision", ""))
            if answer.operation in COMPLETE_VIEW_CHECKS:
                if not (dump_answer := self._find_complete_dump(answer.start)):
                    continue
            if answer.status != 200:
                self._reject_answer("wrong_view", answer)
            elif dump_answer:
                self._report.counts["views"] += 1
                if not checks[answer.operation](*map(self._record.read_body, (answer, dump_answer))):
                    self._reject_answer("wrong_view", answer)

    def _find_complete_dump(self, time: float) -> Exchange | None:
        """Returns a dump without gaps from before `time`. No later revision can have other packets."""
        return next((answer for answer in self._select_answers("dump")
                     if answer.end <= time and answer.headers.get("Callcap-Gap-Count") == "0"), None)

    def _check_modifications(self) -> None:
        """Only a retry may be refused, because an attempt without an answer can have taken effect."""
        first_attempts = {exchange.operation: exchange for exchange in reversed(self._exchanges)}
        for answer in self._select_answers(*MODIFICATIONS):
            if answer.status != 200 and answer is first_attempts[answer.operation]:
                self._reject_answer("modification_refused", answer)

    def _check_access(self) -> None:
        for answer in self._select_answers("invalid_token"):
            if answer.status != 401:
                self._reject_answer("invalid_token_accepted", answer)
        signaling = {observation for observation, emission in self._truth.items() if emission.is_signaling}
        for answer in self._select_answers("signaling_dump"):
            if answer.status in (401, 403):
                self._reject_answer("valid_token_refused", answer)
            elif answer.status == 200 and not dict(self._read_dump(answer).packets).keys() <= signaling:
                self._reject_answer("scope_exceeded", answer)
        for answer in self._select_answers("out_of_scope"):
            if answer.status != 403:
                self._reject_answer("scope_exceeded", answer)
        deletion_end = max((answer.end for answer in self._select_answers("delete")), default=float("inf"))
        for answer in self._select_answers("manifest", "dump"):
            if answer.start > deletion_end and answer.status != 404:
                self._reject_answer("deleted_call_returned", answer)

    def _check_deletion_refusals(self) -> None:
        call = self._call
        if self._evidence.has_failure(
                call.get_nodes(), call.start - RECOVERY_SECONDS, call.end + SEAL_DEADLINE):
            return
        for answer in self._select_answers("delete"):
            if answer.status == 409 and self._record.read_json(answer).get("error") == OTHER_CALL_ERROR:
                self._reject_answer("unexplained_refusal", answer)

    def _check_search(self) -> None:
        for answer in self._select_answers("search_deleted"):
            if self._record.read_json(answer).get("calls") != []:
                self._reject_answer("deleted_call_returned", answer)
        for answer in self._select_answers("search"):
            matches = self._record.read_json(answer).get("calls", [])
            call_ids = {match["call_id"] for match in matches}
            if not call_ids or not call_ids <= set(self._call.get_call_ids()):
                self._reject_answer("wrong_search_result", answer, f"with Call-IDs {sorted(call_ids)}")
