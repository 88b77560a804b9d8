"""Compares the dumps of one call with the ground truth."""

import collections
import json
from dataclasses import dataclass, field

from tests.carrier import findings, frames
from tests.carrier.capture_files import parse_time
from tests.carrier.labels import NO_CALL, UNKNOWN_CALL

MAX_SEAL_DELAY_SECONDS = 60


@dataclass
class Verdict:
    """A violation's kind is a category, a slash, and details that separate different causes."""

    call: int
    violations: dict = field(default_factory=dict)
    counts: collections.Counter = field(default_factory=collections.Counter)
    # The calls whose packets are in this call's dump.
    foreign_calls: set = field(default_factory=set)
    seal_delay_seconds: float = 0
    # Observations of a handover, as (interface, frame): those that the dump lacks outside its gaps, and those
    # of the sender's other calls that it has, or has an `ambiguous` gap for.
    handed_over: set = field(default_factory=set)
    taken_over: set = field(default_factory=set)
    withheld_from_others: set = field(default_factory=set)


def check_handovers(verdicts):
    """Adds a violation for each call with observations of a handover in no dump or gap of either call."""
    taken_over = set().union(*(verdict.taken_over for verdict in verdicts))
    withheld = set().union(*(verdict.withheld_from_others for verdict in verdicts))
    for verdict in verdicts:
        missing = verdict.handed_over - taken_over
        verdict.counts["handover_in_other_gap"] = len(missing & withheld)
        if lost := missing - withheld:
            verdict.counts["silent_loss"] += len(lost)
            verdict.violations["silent_loss/handover"] = f"{len(lost)} on {sorted({key[0] for key in lost})}"
    return verdicts


class CallJudge:
    """A gap covers an observation that is at most `tolerance_seconds` outside it."""

    def __init__(self, recording, call, tolerance_seconds):
        self.recording, self.call, self.tolerance_seconds = recording, call, tolerance_seconds
        self.record, self.verdict = recording.records[call], Verdict(call)
        # The observations of each kind of violation, by flow.
        self.flows = collections.defaultdict(lambda: collections.defaultdict(list))

    def judge_dumps(self, dumps):
        self.verdict.counts = collections.Counter(
            observations=self.recording.count_observations(self.call),
            healthy_calls=findings.has_received_all_audio(self.record),
            calls_with_late_endpoint=findings.has_late_endpoint(self.record),
            audio_faults=findings.has_effective_fault(self.record),
        )
        if len(dumps) != 1:
            self.verdict.violations[f"dump_count/{len(dumps)}"] = str(
                [dump.manifest["call_ids"] for dump in dumps]
            )
        if not dumps:
            return
        dump = max(dumps, key=lambda dump: dump.manifest["packet_count"])
        self.flows.clear()
        self.verdict.taken_over.clear()
        self.check_legs(dump.manifest["call_ids"])
        self.check_packets(dump)
        self.verdict.violations.update(
            findings.find_wrong_findings(self.recording, self.call, dump.manifest["findings"])
        )
        for kind, flows in self.flows.items():
            self.verdict.violations[kind] = "; ".join(
                f"{len(times)} of {flow} at {min(times):.2f}-{max(times):.2f} s"
                for flow, times in flows.items()
            )

    def check_seal(self, dumps, unsealed_file):
        """`unsealed_file` has the cluster's last answer other than "sealed", if there was one."""
        end_time = self.record["end_time"]
        delays = [parse_time(dump.manifest["sealed_at"]) - end_time for dump in dumps]
        answer = json.loads(unsealed_file.read_text()) if unsealed_file.exists() else {"delay_seconds": 0}
        self.verdict.seal_delay_seconds = max([*delays, answer["delay_seconds"]])
        if self.verdict.seal_delay_seconds > MAX_SEAL_DELAY_SECONDS:
            self.verdict.violations[f"late_seal/{self.record['plan']['ending']}"] = f"{delays} s; {answer}"
        if delays and max(delays) < 0:
            self.verdict.violations["early_seal/before_end"] = f"sealed {-max(delays):.1f} s before its end"

    def check_legs(self, call_ids):
        expected = self.recording.call_ids[self.call]
        if set(call_ids) != expected or call_ids[0] != self.record["call_ids"][0]:
            self.verdict.violations["wrong_legs/call_ids"] = f"{call_ids}, expected {sorted(expected)}"

    def check_packets(self, dump):
        missing = collections.defaultdict(list)
        for interface, offset, frame in self.recording.read_frames(self.call):
            missing[interface, frame].append(offset)
        tolerated = {
            (interface, frame): offset
            for interface, offset, frame in self.recording.read_tolerated_frames(self.call)
        }
        missing_segments = set(self.recording.shared_segments[self.call])
        for interface, time_us, frame in dump.read_packets():
            offsets = missing.get((interface, frame))
            if offsets:
                offsets.pop()
            elif offsets is not None:
                self.add_observation("duplicate", interface, time_us / 1e6, frame)
            elif segments := self.find_shared_segments(interface, frame):
                missing_segments -= segments
            elif (interface, frame) in tolerated:
                self.verdict.taken_over.add((interface, frame))
            else:
                self.add_foreign_packet(interface, time_us / 1e6, frame)
        gaps = [
            (
                gap["node"],
                parse_time(gap["start"]) - self.tolerance_seconds,
                parse_time(gap["end"]) + self.tolerance_seconds,
                gap["reason"],
            )
            for gap in dump.manifest["gaps"]
        ]
        self.verdict.counts["calls_with_gaps"] = any(reason != "end_of_input" for *_, reason in gaps)
        ambiguous_gaps = [gap for gap in gaps if gap[-1] == "ambiguous"]
        self.verdict.withheld_from_others = {
            key for key, offset in tolerated.items() if self.find_gap_reason(key[0], offset, ambiguous_gaps)
        }
        for interface, offset in [
            *missing_segments,
            *((key[0], offset) for key, offsets in missing.items() for offset in offsets),
        ]:
            self.add_missing_packet(interface, offset, gaps)

    def find_shared_segments(self, interface, frame):
        """Returns the TCP segments of several calls of which `frame` has only this call's messages."""
        if frame[frames.PROTOCOL_OFFSET] != frames.TCP:
            return set()
        payload = frames.get_tcp_payload(frame)
        return {
            key
            for key, own_bytes in self.recording.shared_segments[self.call].items()
            if key[0] == interface and payload in own_bytes
        }

    def add_foreign_packet(self, interface, unix_time, frame):
        owner = self.recording.find_owner(interface, frame)
        if owner in (None, NO_CALL):
            self.add_observation("foreign_packet", interface, unix_time, frame, "of_no_call")
        elif owner != UNKNOWN_CALL:
            self.verdict.foreign_calls.add(owner)
            phase = get_phase(self.recording.records[owner], unix_time)
            self.add_observation(
                "foreign_packet", interface, unix_time, frame, f"owner_{phase}", f" (call {owner})"
            )

    def find_gap_reason(self, interface, offset, gaps):
        node, unix_time = interface.partition("/")[0], self.recording.files[interface].get_time(offset)
        return next(
            (reason for name, start, end, reason in gaps if name == node and start <= unix_time <= end), None
        )

    def add_missing_packet(self, interface, offset, gaps):
        pcap_file, reason = self.recording.files[interface], self.find_gap_reason(interface, offset, gaps)
        unix_time, frame = pcap_file.get_time(offset), pcap_file.get_frame(offset)
        if reason and self.recording.is_optional(self.call, interface, offset):
            self.verdict.counts["optional_in_gap"] += 1
        elif not reason and self.recording.is_handed_over(self.call, unix_time, frame):
            self.verdict.handed_over.add((interface, frame))
        else:
            self.add_observation("in_gap" if reason else "silent_loss", interface, unix_time, frame, reason)

    def add_observation(self, category, interface, unix_time, frame, detail=None, flow_suffix=""):
        protocol = frames.get_protocol_name(frame)
        kind = f"{category}/" + "-".join(filter(None, (protocol, get_phase(self.record, unix_time), detail)))
        frame = frames.get_quoted_frame(frame) if protocol == "icmp" else frame
        flow = "{} {}:{} > {}:{}".format(interface, *frames.get_source(frame), *frames.get_destination(frame))
        self.flows[kind][flow + flow_suffix].append(unix_time - self.record["start_time"])
        self.verdict.counts[category] += 1


def get_phase(record, unix_time):
    if unix_time < record["start_time"]:
        return "before_start"
    if unix_time > record["end_time"]:
        return "after_end"
    return "answered" if record["answer_time"] and unix_time >= record["answer_time"] else "early"
