"""Compares a dump with what the recording rules of its call allow."""

from dataclasses import replace
from typing import Any

from ..calls import Call
from ..dump_checks import RECOVERY_SECONDS, SEAL_DEADLINE, DumpCheck
from ..evidence import CLOCK_TOLERANCE, Evidence, Report
from ..pcapng import Dump
from ..record import Exchange
from ..traffic import Emission, Observation
from ..views import RTP_PAYLOAD_OFFSET

RTP_FRAME_LENGTH = RTP_PAYLOAD_OFFSET + 160
UNKNOWN_RECORDING = "unknown"


def find_recording(evidence: Evidence, call: Call, exchanges: list[Exchange]) -> str:
    """Returns the call's `--record` value. It is unknown if a rule was not confirmed in time."""
    additions = [item for item in exchanges if item.operation == "add_rule"]
    if not additions:
        return call.get_service()
    is_effective = additions[-1].status == 200 and call.start - CLOCK_TOLERANCE > evidence.plan.parse_time(
        evidence.record.read_json(additions[-1])["effective_at"])
    return "headers" if is_effective else UNKNOWN_RECORDING


class RuleDumpCheck(DumpCheck):
    """DumpCheck sees the removed payloads again, and no `not_recorded` gap, which could hide a loss."""

    def __init__(self, evidence: Evidence, report: Report, call: Call, truth: dict[Observation, Emission],
                 dump: Dump, recording: str) -> None:
        originals = {(point, is_outbound, frame[:RTP_PAYLOAD_OFFSET]): (point, is_outbound, frame)
                     for point, is_outbound, frame in truth if len(frame) == RTP_FRAME_LENGTH}
        packets = [(originals.get(observation, observation), time) for observation, time in dump.packets]
        super().__init__(evidence, report, call, truth, replace(dump, packets=packets))
        self._recording = recording
        self._stored = [observation for observation, _ in dump.packets]
        self._excluded = [truth[originals[item]] for item in self._stored if item in originals]
        if recording == "signaling":
            self._excluded += [emission for emission in self.missing if not emission.is_signaling]
            self.missing = [emission for emission in self.missing if emission.is_signaling]

    def check_packets(self) -> None:
        super().check_packets()
        forbidden = [item for item in self._stored if item in self._truth and (
            self._recording == "signaling" and not self._truth[item].is_signaling
            or self._recording == "headers" and len(item[2]) == RTP_FRAME_LENGTH)]
        if forbidden:
            payload_count = sum(len(frame) == RTP_FRAME_LENGTH for _, _, frame in forbidden)
            self._report.add_violation("excluded_packet_stored", f"{len(forbidden)} packets despite "
                                       f"{self._recording}, of which {payload_count} have a payload")

    def check_manifest(self, manifest: Any) -> None:
        if manifest["state"] != "sealed":
            return super().check_manifest(manifest)
        other_gaps = [gap for gap in manifest["gaps"] if gap["reason"] != "not_recorded"]
        super().check_manifest({**manifest, "gaps": other_gaps})
        parse_time = self._evidence.plan.parse_time
        gaps = [(gap["node"], parse_time(gap["start"]), parse_time(gap["end"]))
                for gap in manifest["gaps"] + manifest["possible_gaps"]]
        if silent := [emission for emission in self._excluded if not self._is_in_gap(emission, gaps)]:
            self._report.add_violation("silent_exclusion", f"{len(silent)} packets, such as {min(silent)}")

    def check_final_revision(self, manifest: Any, fetch_time: float) -> None:
        call = self._call
        self._report.counts[f"histories_recording_{self._recording}"] += 1
        if self._recording == "all" and self._excluded:
            self._report.counts["histories_without_payloads_and_rule"] += 1
            if not self._evidence.has_failure(
                    call.get_nodes(), call.start - RECOVERY_SECONDS, call.end + SEAL_DEADLINE):
                self._report.add_violation("needless_exclusion", f"{len(self._excluded)} payloads")
        other_gaps = [gap for gap in manifest["gaps"] if gap["reason"] != "not_recorded"]
        super().check_final_revision({**manifest, "gaps": other_gaps}, fetch_time)
