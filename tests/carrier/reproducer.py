"""Saves a failing call, with the calls that can have caused the failure, as a small recording."""

import collections
import itertools
import json
import shutil

from tests.carrier import findings, frames
from tests.carrier.evaluation import judge_split_output
from tests.carrier.recording import Recording

# A call is a neighbor of another if it uses one of its addresses within this time.
NEIGHBOR_SECONDS = (3, 40)
# The capture extends this far around the calls, so that each stream's start and each timeout is observed.
PADDING_SECONDS = 60
ALL_FINDING_KINDS = set().union(
    *findings.EXPECTED_KINDS.values(),
    findings.FOREIGN_STREAM_KINDS,
    ("media_to_wrong_address", "relay_error", "wrong_latch"),
)


def format_ranges(numbers):
    runs = [
        [number for _, number in run]
        for _, run in itertools.groupby(enumerate(sorted(numbers)), lambda item: item[1] - item[0])
    ]
    return ",".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


class ReproducerWriter:
    def __init__(self, recording, verdicts):
        self.recording, self.verdicts = recording, {verdict.call: verdict for verdict in verdicts}
        self.addresses = {}

    def get_media_addresses(self, call):
        if call not in self.addresses:
            sample = [
                self.recording.files[interface].get_frame(offset)
                for interface, offsets in self.recording.offsets[call].items()
                for offset in offsets[::11]
            ]
            self.addresses[call] = {
                address
                for frame in sample
                if frames.get_protocol_name(frame) == "rtp"
                for address in (frames.get_source(frame), frames.get_destination(frame))
            }
        return self.addresses[call]

    def find_neighbors(self, call, margin_seconds):
        record = self.recording.records[call]
        return {
            index
            for index, other in self.recording.records.items()
            if other["start_time"] - margin_seconds < record["end_time"]
            and record["start_time"] < other["end_time"] + margin_seconds
            and self.get_media_addresses(index) & self.get_media_addresses(call)
        }

    def add_calls_of_shared_segments(self, calls):
        segments_by_call = self.recording.shared_segments
        segments = {segment for call in calls for segment in segments_by_call[call]}
        others = {call for call, keys in segments_by_call.items() if segments & keys.keys()} - calls
        return self.add_calls_of_shared_segments(calls | others) if others else sorted(calls)

    def save_reproducer(self, call, directory):
        """Adds neighbors until `callcap split` shows all categories of the call's violations."""
        recording, verdict = self.recording, self.verdicts[call]
        calls = {
            call,
            *verdict.foreign_calls,
            *(other.call for other in self.verdicts.values() if call in other.foreign_calls),
        }
        for margin_seconds in (None, *NEIGHBOR_SECONDS):
            calls |= self.find_neighbors(call, margin_seconds) if margin_seconds else set()
            calls |= {
                index + step
                for index in calls
                for step in (-1, 1)
                if recording.get_handover(max(index, index + step))
            }
            self.write_case(self.add_calls_of_shared_segments(calls), directory)
            violations = next(
                other for other in judge_split_output(Recording(directory)) if other.call == call
            ).violations
            (directory / "labels.pickle").unlink()
            if {kind.partition("/")[0] for kind in violations} >= {
                kind.partition("/")[0] for kind in verdict.violations
            }:
                break
        sections = {"Got in the whole run": verdict.violations, "Got from split on this input": violations}
        (directory / "README.md").write_text(
            f"# Call {call}\n\nRecorded from Kamailio and rtpengine. Times are from the call's start, "
            f"{recording.records[call]['start_time']:.3f}. Call-IDs: {sorted(recording.call_ids[call])}\n\n"
            f"Plan: `{json.dumps(recording.records[call]['plan'])}`\n"
            + "".join(
                f"\n## {title}\n\n" + "".join(f"- {kind}: {text}\n" for kind, text in items.items())
                for title, items in sections.items()
            )
        )

    def write_case(self, calls, directory):
        recording, frame_numbers = self.recording, {}
        unix_seconds = (
            int(min(recording.records[call]["start_time"] for call in calls)) - PADDING_SECONDS,
            int(max(recording.records[call]["end_time"] for call in calls)) + PADDING_SECONDS,
        )
        for interface, pcap_file in recording.files.items():
            offsets = sorted(
                {offset for call in calls for offset in recording.offsets[call].get(interface, ())}
                | {
                    offset
                    for call in calls
                    for name, offset in recording.shared_segments[call]
                    if name == interface
                }
            )
            # tcpdump can write the packets of different CPUs out of order.
            offsets.sort(key=pcap_file.get_time)
            pcap_file.write_records(directory / "input" / f"{interface}.pcap", offsets, unix_seconds)
            frame_numbers.update({(interface, offset): number for number, offset in enumerate(offsets, 2)})
        shutil.copy(recording.directory / "input/topology.json", directory / "input")
        (directory / "calls.jsonl").write_text(
            "".join(json.dumps(recording.records[call]) + "\n" for call in calls)
        )
        allows_gaps = any(
            recording.records[call]["plan"]["ending"] == "no_bye" or recording.get_handover(call)
            for call in calls
        )
        (directory / "expected.json").write_text(
            json.dumps(
                {
                    "options": [],
                    "allow_gaps": allows_gaps,
                    "allow_merge": False,
                    "calls": [self.describe_expected_call(call, frame_numbers) for call in calls],
                },
                indent=2,
            )
        )

    def describe_expected_call(self, call, frame_numbers):
        recording, record = self.recording, self.recording.records[call]
        required, optional = collections.defaultdict(list), collections.defaultdict(list)
        for interface, offset, *_ in *recording.read_frames(call), *recording.shared_segments[call]:
            numbers = optional if recording.is_optional(call, interface, offset) else required
            numbers[f"{interface}.pcap"].append(frame_numbers[interface, offset])
        for interface, offset, _ in recording.read_tolerated_frames(call):
            if (interface, offset) in frame_numbers:
                optional[f"{interface}.pcap"].append(frame_numbers[interface, offset])
        has_fault, is_healthy = findings.has_effective_fault(record), findings.has_received_all_audio(record)
        return {
            "name": str(call),
            "call_ids": sorted(recording.call_ids[call]),
            "packets": {name: format_ranges(numbers) for name, numbers in required.items()},
            "optional_packets": {name: format_ranges(numbers) for name, numbers in optional.items()},
            "findings": sorted(findings.EXPECTED_KINDS[record["plan"]["fault"]]) if has_fault else [],
            "optional_findings": sorted(
                findings.FOREIGN_STREAM_KINDS | {"relay_error", "wrong_latch"}
                if is_healthy
                else ALL_FINDING_KINDS
            ),
        }


def save_reproducers(recording, verdicts, output_directory, count_per_kind, selected_calls=()):
    """Saves `selected_calls` and the smallest `count_per_kind` calls of each kind, each in call-<index>/."""
    calls_by_kind = collections.defaultdict(list)
    for verdict in sorted(
        verdicts, key=lambda verdict: (len(verdict.violations), verdict.counts["observations"])
    ):
        for kind in verdict.violations:
            calls_by_kind[kind].append(verdict.call)
    writer = ReproducerWriter(recording, verdicts)
    for call in {
        *selected_calls,
        *(call for calls in calls_by_kind.values() for call in calls[:count_per_kind]),
    }:
        writer.save_reproducer(call, output_directory / f"call-{call}")
