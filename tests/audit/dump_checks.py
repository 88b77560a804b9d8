"""Compares one revision of a call, its manifest and its dump, with the ground truth."""

from collections import defaultdict
from typing import Any

from .calls import Call
from .evidence import CLOCK_TOLERANCE, LOSSLESS_KINDS, Evidence, Report
from .pcapng import Dump
from .traffic import NETWORK_DELAY, Emission, Observation

# A call's window ends 37 s after the call, and its coverage may be unpublished until the seal.
SEAL_DEADLINE = 60
RECOVERY_SECONDS = 10
GAP_EDGE_TOLERANCE = 0.005
MAX_UNSYNCED_SECONDS = 0.25
# A finding needs 2 s, after the re-INVITE's transaction.
MIN_DETECTED_FAULT_SECONDS = 2.5


class DumpCheck:
    def __init__(self, evidence: Evidence, report: Report, call: Call, truth: dict[Observation, Emission],
                 dump: Dump) -> None:
        self._evidence = evidence
        self._report = report
        self._call = call
        self._truth = truth
        self._dump = dump
        self.positions = {observation: index for index, (observation, _) in enumerate(dump.packets)}
        self.missing = sorted(truth[observation] for observation in truth.keys() - self.positions.keys())
        errors = defaultdict(list)
        for observation, unix_time in dump.packets:
            if emission := truth.get(observation):
                errors[emission.node].append(unix_time - evidence.plan.start_unix_seconds - emission.time)
        self._time_error_ranges = {node: (min(values), max(values)) for node, values in errors.items()}
        # The merge moves a node's times by the lateness of the emitter upstream of it.
        self._time_tolerance = CLOCK_TOLERANCE + sum(
            evidence.get_lateness(node, call.start, call.end + 2) for node in call.get_nodes())

    def check_packets(self) -> None:
        if foreign := self.positions.keys() - self._truth.keys():
            point, _, frame = min(foreign)
            self._report.add_violation(
                "foreign_packet", f"{len(foreign)} packets, such as {frame[26:54].hex()} on {point}")
        if duplicate_count := len(self._dump.packets) - len(self.positions):
            self._report.add_violation("duplicate", f"{duplicate_count} repeated observations")
        for node, (low, high) in self._time_error_ranges.items():
            if max(-low, high) > self._time_tolerance:
                self._report.add_violation("wrong_timestamp", f"{node} is off by {low:.3f} to {high:.3f} s")
        self._check_order()

    def _check_order(self) -> None:
        latest_emissions: dict[str, Emission] = {}
        send_positions = {frame: position for (_, is_outbound, frame), position in self.positions.items()
                          if is_outbound}
        previous_time = 0.0
        for position, (observation, unix_time) in enumerate(self._dump.packets):
            if unix_time < previous_time:
                self._report.add_violation("decreasing_time", f"at packet {position}")
            previous_time = unix_time
            if send_positions.get(observation[2], position) > position:
                self._report.add_violation("causal_order", f"packet {position} is received before it is sent")
            if emission := self._truth.get(observation):
                if emission < latest_emissions.get(emission.node, emission):
                    self._report.add_violation("node_order", f"packet {position}, {emission}")
                latest_emissions[emission.node] = emission

    def check_manifest(self, manifest: Any) -> None:
        if manifest["packet_count"] != len(self._dump.packets):
            self._report.add_violation(
                "wrong_packet_count", f"{manifest['packet_count']} for {len(self._dump.packets)} packets")
        actual, expected = manifest["call_ids"], self._call.get_call_ids()
        is_complete = actual[:1] == expected[:1] and sorted(actual) == expected
        if not set(actual) <= set(expected) or not (is_complete or self.missing):
            self._report.add_violation("wrong_legs", f"call_ids is {actual}, expected {expected}")
        if any(gap[key] not in self._dump.comment for gap in manifest["gaps"] for key in ("node", "reason")):
            self._report.add_violation("gap_not_in_file", "the section comment omits a gap")
        self._check_findings(manifest)
        if not manifest["gaps"]:
            self._check_metadata(manifest)
        parse_time = self._evidence.plan.parse_time
        gaps = [(gap["node"], parse_time(gap["start"]), parse_time(gap["end"])) for gap in manifest["gaps"]]
        if silent := [emission for emission in self.missing if not self._is_in_gap(emission, gaps)]:
            self._report.add_violation(
                "silent_loss", f"{len(silent)} packets on {sorted({emission.node for emission in silent})} "
                f"from {silent[0].time:.3f} to {silent[-1].time:.3f} in revision {manifest['revision']}")

    def _check_findings(self, manifest: Any) -> None:
        """A gap may hide a fault of the traffic, but is never evidence of one."""
        call, findings = self._call, manifest["findings"]
        possible_kinds = {"foreign_stream"} if call.follows_stale_sender else set()
        if {"reinvite", "relay_ignores_reinvite"} <= call.features:
            possible_kinds |= {"media_to_wrong_address", "one_way_audio"}
            is_detectable = not manifest["gaps"] and (call.end - call.answer) / 2 > MIN_DETECTED_FAULT_SECONDS
            if is_detectable and all(item["kind"] != "media_to_wrong_address" for item in findings):
                self._report.add_violation("missed_finding", "no media_to_wrong_address after the re-INVITE")
        for finding in findings:
            self._report.counts[f"findings_{finding['kind']}"] += 1
            if finding["kind"] not in possible_kinds:
                self._report.add_violation("false_finding", f"{finding} in revision {manifest['revision']}")

    def _check_metadata(self, manifest: Any) -> None:
        call = self._call
        status, end_reason = (486, "rejected") if "rejected" in call.features else (200, "bye")
        expected = {"from": call.get_caller_number(), "to": call.get_callee_number(), "final_status": status,
                    "end_reason": end_reason}
        wrong_keys = [key for key, value in expected.items() if manifest[key] != value]
        # The BYE reaches the last node one network delay after `call.end`.
        wrong_keys += [key for key, time in (("start", call.start), ("end", call.end + NETWORK_DELAY))
                       if abs(self._evidence.plan.parse_time(manifest[key]) - time) > self._time_tolerance]
        for key in wrong_keys:
            self._report.add_violation("wrong_metadata", f"{key} is {manifest[key]}")

    def _is_in_gap(self, emission: Emission, gaps: list[tuple[str, float, float]]) -> bool:
        """The node's captured packets bound the cluster time that the missing packet would have had."""
        low, high = self._time_error_ranges.get(emission.node, (-CLOCK_TOLERANCE, CLOCK_TOLERANCE))
        lateness = self._evidence.get_lateness(emission.node, emission.time, emission.time)
        earliest = emission.time + low - GAP_EDGE_TOLERANCE
        latest = emission.time + high + lateness + GAP_EDGE_TOLERANCE
        return any(node == emission.node and start <= latest and earliest <= end for node, start, end in gaps)

    def check_final_revision(self, manifest: Any, fetch_time: float) -> None:
        """Counts the call, and rejects gaps that no failure of the call's own nodes explains.

        A lossless failure explains a gap only if its node had not recovered at `fetch_time`.
        """
        call, counts = self._call, self._report.counts
        reasons = {gap["reason"] for gap in manifest["gaps"]}
        counts.update(f"histories_with_gap_{reason}" for reason in reasons)
        counts["histories_complete"] += not self.missing
        counts["histories_without_gaps"] += not reasons
        counts["observations_expected"] += len(self._truth)
        counts["observations_missing"] += len(self.missing)
        failures = self._evidence.find_failures(
            call.get_nodes(), call.start - RECOVERY_SECONDS, call.end + SEAL_DEADLINE)
        if loss_starts := [fault.start for fault in failures
                           if fault.kind not in LOSSLESS_KINDS or fetch_time < fault.end + RECOVERY_SECONDS]:
            self._check_loss_start(min(loss_starts))
            return
        counts["observations_expected_without_failure"] += len(self._truth)
        counts["observations_missing_without_failure"] += len(self.missing)
        if reasons - {"ambiguous"} or (failures and self.missing):
            gaps = sorted({(gap["node"], gap["reason"]) for gap in manifest["gaps"]})
            self._report.add_violation("unexplained_gap", f"{gaps}, {len(self.missing)} packets missing")

    def _check_loss_start(self, failure_start: float) -> None:
        """Applies only after the answer, because a failure during the setup can separate whole legs."""
        if self.missing and self._call.answer < failure_start:
            seconds = failure_start - self.missing[0].time
            self._report.samples["loss_before_failure_seconds"].append(seconds)
            if seconds > MAX_UNSYNCED_SECONDS + CLOCK_TOLERANCE:
                self._report.add_violation(
                    "excessive_loss", f"{self.missing[0]} is missing, {seconds:.2f} s before the failure")
