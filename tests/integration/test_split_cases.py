"""Runs `callcap split` on tests/data/split-cases and tests/data/recordings."""

import json
from collections import Counter, defaultdict, namedtuple
from datetime import datetime
from pathlib import Path

import pytest
from capture_files import encode_pcap, read_pcap, read_pcapng
from test_real_stack import run_split

from tests.known_issues import KNOWN_ISSUE, check_violations
from tools.harness.processes import REPOSITORY_ROOT

CASE_DIRECTORY = REPOSITORY_ROOT / "tests/data/split-cases"
RECORDING_DIRECTORY = REPOSITORY_ROOT / "tests/data/recordings"
# The first difference that each open bug causes.
OPEN_BUGS = {
    "equal-tags-callee-bye": r"call a: 1 unexpected gaps, such as \['incomplete_message'",
    "fax-fec-lost-packet": r"call a: 1 wrong findings, such as \['fax_failed'",
    "fax-without-answer-is-no-failure": r"call a: 1 missed findings, such as \['fax_failed'",
    "fax-without-indicators": r"call a: 1 wrong findings, such as \['fax_failed'",
    "freeswitch-drops-and-renumbers": r"call a: 1 missed findings, such as \['packet_loss'",
    "freeswitch-socket-wakeup-gap": r"call a: 1 unexpected gaps, such as \['ambiguous'",
    "icmp-at-start-extends-outage": r"call a: 1 wrong findings, such as \['one_way_audio'",
    "last-rtcp-of-first-leg": r"call a: 1 unexpected gaps, such as \['ambiguous'",
    "opensips-b2bua-audio-directions": r"call a: 2 wrong findings, such as \['media_not_forwarded'",
    "rtcp-first-report-after-20-s": r"call a: 1 missed findings, such as \['packet_loss'",
    "rtcp-two-report-blocks": r"call a: 1 wrong findings, such as \['one_way_audio'",
    "rtpproxy-version-probe-gap": r"call a: 2 unexpected gaps, such as \['incomplete_message'",
    "tls13-handshake-in-many-records": r"call a: 1 unexpected gaps, such as \['encrypted'",
    "unreachable-recorder-one-way-audio": r"call a: 1 wrong findings, such as \['one_way_audio'",
}
EXPECTED_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
CASES = [pytest.param(name, marks=[KNOWN_ISSUE] if name in OPEN_BUGS else [])
         for name in sorted(str(path.parent.relative_to(CASE_DIRECTORY))
                            for path in CASE_DIRECTORY.rglob("expected.json"))]
SINGLE_FILE_NAME = "capture.pcap"
GAP_TOLERANCE_US = 1000

FrameId = namedtuple("FrameId", "file_name number")
ExpectedCall = namedtuple("ExpectedCall", "name call_ids packets optional_packets findings optional_findings")
LabelledDump = namedtuple("LabelledDump", "manifest frame_ids reframed_frames unknown_packet_count")


def parse_time_us(text):
    return round(datetime.fromisoformat(text).timestamp() * 10**6)


def parse_frame_ranges(ranges_by_file):
    """Expands {"capture.pcap": "1-3,7"} to frame identifiers."""
    for file_name, ranges in ranges_by_file.items():
        for item in ranges.split(","):
            first, _, last = item.partition("-")
            yield from (FrameId(file_name, number) for number in range(int(first), int(last or first) + 1))


def merge_expected_calls(entries):
    def collect_values(field, parse=iter):
        return {value for entry in entries for value in parse(entry[field])}

    return ExpectedCall("+".join(entry["name"] for entry in entries), collect_values("call_ids"),
                        collect_values("packets", parse_frame_ranges),
                        collect_values("optional_packets", parse_frame_ranges),
                        collect_values("findings"), collect_values("optional_findings"))


def get_finding_kinds(manifest):
    return {finding["kind"] for finding in manifest["findings"]}


def split_manifests(source, output_directory, *arguments):
    result = run_split(source, output_directory, *arguments)
    assert result.returncode == 0, result.stderr
    return [json.loads(path.read_text()) for path in sorted(output_directory.glob("*.json"))]


class LabelledInput:
    def __init__(self, directory):
        self.has_topology = (directory / "input").is_dir()
        self.path = directory / ("input" if self.has_topology else f"{SINGLE_FILE_NAME}.gz")
        self.packets = {}
        self.ids_by_frame = defaultdict(list)
        self.ids_by_time = defaultdict(list)
        for path in sorted(self.path.glob("*/*.pcap.gz")) if self.has_topology else [self.path]:
            for number, packet in enumerate(read_pcap(path), 1):
                frame_id = FrameId(self.get_file_name(packet), number)
                self.packets[frame_id] = packet
                self.ids_by_frame[frame_id.file_name, packet.frame].append(frame_id)
                self.ids_by_time[frame_id.file_name, packet.time].append(frame_id)

    def get_file_name(self, packet):
        return f"{packet.interface}.pcap" if self.has_topology else SINGLE_FILE_NAME

    def label_dump(self, manifest, output_directory):
        """Maps each packet to an input frame: by equal bytes, or by equal timestamp if it was re-framed."""
        frame_ids, reframed_frames, unknown_packet_count = {}, [], 0
        for packet in read_pcapng(output_directory / f"{manifest['id']}.pcapng"):
            file_name = self.get_file_name(packet)
            candidates = self.ids_by_frame[file_name, packet.frame]
            if not candidates:
                candidates = self.ids_by_time[file_name, packet.time]
                reframed_frames.append(packet.frame)
            distances = [(abs(self.packets[frame_id].time - packet.time), frame_id)
                         for frame_id in candidates if frame_id not in frame_ids]
            if distances:
                frame_ids[min(distances)[1]] = None
            else:
                unknown_packet_count += 1
        return LabelledDump(manifest, list(frame_ids), reframed_frames, unknown_packet_count)

    def is_inside_gap(self, frame_id, gaps):
        node = frame_id.file_name.removesuffix(".pcap").split("/")[0]
        time = self.packets[frame_id].time
        return any(parse_time_us(gap["start"]) - GAP_TOLERANCE_US <= time
                   <= parse_time_us(gap["end"]) + GAP_TOLERANCE_US for gap in gaps if gap["node"] == node)

    def find_differences(self, call, dump, other_call_ids, allow_gaps):
        """Returns one line for each way in which `dump` differs from `call`."""
        manifest, frame_ids = dump.manifest, set(dump.frame_ids)
        kinds = get_finding_kinds(manifest)
        differences = {
            "missing legs": call.call_ids - set(manifest["call_ids"]),
            "legs of other calls": other_call_ids & set(manifest["call_ids"]),
            "foreign packets": frame_ids - call.packets - call.optional_packets,
            "foreign Call-IDs": [call_id for frame in dump.reframed_frames
                                 for call_id in other_call_ids if call_id.encode() in frame],
            "packets missing without a gap": [frame_id for frame_id in call.packets - frame_ids
                                              if not self.is_inside_gap(frame_id, manifest["gaps"])],
            "unexpected gaps": [] if allow_gaps else [gap["reason"] for gap in manifest["gaps"]],
            "missed findings": call.findings - kinds,
            "wrong findings": kinds - call.findings - call.optional_findings,
        }
        lines = [f"{len(values)} {kind}, such as {sorted(values)[:3]}"
                 for kind, values in differences.items() if values]
        if dump.unknown_packet_count:
            lines.append(f"{dump.unknown_packet_count} packets that are not in the input")
        if sorted(dump.frame_ids, key=lambda frame_id: frame_id.file_name) != sorted(dump.frame_ids):
            lines.append("the packets of an input file are out of order")
        return [f"call {call.name}: {line}" for line in lines]


def find_differences_of_parts(labelled_input, calls, dumps, allow_gaps):
    """Compares calls that may have several dumps, each with gaps and another in `related_calls`."""
    all_call_ids = {call_id for call in calls for call_id in call.call_ids}
    dump_counts = Counter(call_id for dump in dumps for call_id in set(dump.manifest["call_ids"]))
    differences = [f"{dump_counts[call_id]} dumps have {call_id}, expected 1" for call_id in all_call_ids
                   if dump_counts[call_id] != 1]
    differences += [f"the dump of {dump.manifest['call_ids']} is of no call" for dump in dumps
                    if all_call_ids.isdisjoint(dump.manifest["call_ids"])]
    for call in calls:
        parts = [dump for dump in dumps if call.call_ids.intersection(dump.manifest["call_ids"])]
        if missing_packets := call.packets.difference(*(dump.frame_ids for dump in parts)):
            differences.append(f"call {call.name}: {len(missing_packets)} packets are in no part")
        for dump in parts:
            part = call._replace(call_ids=call.call_ids.intersection(dump.manifest["call_ids"]))
            related_ids = {related["call_id"] for related in dump.manifest["related_calls"]}
            differences += labelled_input.find_differences(part, dump, all_call_ids - call.call_ids,
                                                           allow_gaps or bool(related_ids))
            if len(parts) > 1 and not related_ids & (call.call_ids - part.call_ids):
                differences.append(f"call {call.name}: the dump of {part.call_ids} lists no other part")
    return differences


def assert_dumps_match_labels(case_directory: Path, output_directory: Path, **overrides) -> None:
    """`overrides` replace fields of expected.json."""
    expected = json.loads((case_directory / "expected.json").read_text()) | overrides
    labelled_input = LabelledInput(case_directory)
    dumps = [labelled_input.label_dump(manifest, output_directory)
             for manifest in split_manifests(labelled_input.path, output_directory, *expected["options"])]
    is_merged = expected["allow_merge"] and len(dumps) == 1
    calls = [merge_expected_calls(entries)
             for entries in ([expected["calls"]] if is_merged else [[entry] for entry in expected["calls"]])]
    if expected.get("allow_split"):
        differences = find_differences_of_parts(labelled_input, calls, dumps, expected["allow_gaps"])
        assert not differences, "\n".join(differences)
        return
    all_call_ids = {call_id for call in calls for call_id in call.call_ids}

    differences = [] if len(dumps) == len(calls) else [f"{len(dumps)} dumps, expected {len(calls)}"]
    for call in calls:
        candidates = [dump for dump in dumps if call.call_ids & set(dump.manifest["call_ids"])]
        if not candidates:
            differences.append(f"call {call.name}: no dump")
            continue
        overlaps = [len(call.packets.intersection(dump.frame_ids)) for dump in candidates]
        dump = candidates[overlaps.index(max(overlaps))]
        differences += labelled_input.find_differences(call, dump, all_call_ids - call.call_ids,
                                                       expected["allow_gaps"])
        missing_count = len(call.packets.difference(dump.frame_ids))
        if missing_count > expected.get("max_missing_packets", {}).get(call.name, missing_count):
            differences.append(f"call {call.name}: {missing_count} packets are missing")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("case", CASES)
def test_dumps_match_labels(case, tmp_path, monkeypatch):
    monkeypatch.chdir(CASE_DIRECTORY / case)  # The options can name files of the case.
    try:
        assert_dumps_match_labels(CASE_DIRECTORY / case, tmp_path)
    except AssertionError as error:
        if case not in OPEN_BUGS or "foreign" in str(error):
            raise
        check_violations([str(error)], OPEN_BUGS[case])
    if "--link-header" in json.loads((CASE_DIRECTORY / case / "expected.json").read_text())["options"]:
        assert_dumps_match_labels(CASE_DIRECTORY / case, tmp_path / "parts", options=[], allow_split=True)


@pytest.mark.parametrize(("recording", "expected_packet_counts"), [
    ("callee-bye-duplicate-call", [437]),
    ("duplicate-address-two-sites", [1625, 1625]),
    ("ng-play-media-missing", [2540]),
    ("relay-floating-ip", [3407]),
])
def test_recording_is_complete(recording, expected_packet_counts, tmp_path):
    manifests = split_manifests(RECORDING_DIRECTORY / recording, tmp_path)
    assert [manifest["packet_count"] for manifest in manifests] == expected_packet_counts


def test_turn_recording_has_a_gap_on_the_client(tmp_path):
    [manifest] = split_manifests(RECORDING_DIRECTORY / "turn-media-missing", tmp_path)
    [gap] = [gap for gap in manifest["gaps"] if gap["node"] == "gw1"]
    assert (gap["reason"], manifest["findings"]) == ("undecoded_traffic", [])
    # All SIP, relay commands and media of relay1. The other 624 packets of the call are in gaps.
    assert manifest["packet_count"] == 1243
    for packet in read_pcap(RECORDING_DIRECTORY / "turn-media-missing/gw1/eth0.pcap.gz"):
        assert parse_time_us(gap["start"]) <= packet.time + GAP_TOLERANCE_US <= parse_time_us(gap["end"])


@EXPECTED_FAILURE
def test_turn_recording_has_the_media_of_the_client(tmp_path):
    [manifest] = split_manifests(RECORDING_DIRECTORY / "turn-media-missing", tmp_path)
    assert manifest["packet_count"] == 1243 + 624


@pytest.mark.parametrize(("recording", "expected_kinds"), [
    ("mid-call-one-way-audio", {"one_way_audio"}),
    ("mirror-port-false-no-audio", set()),
])
def test_recording_has_expected_findings(recording, expected_kinds, tmp_path):
    [manifest] = split_manifests(RECORDING_DIRECTORY / recording, tmp_path)
    assert get_finding_kinds(manifest) == expected_kinds


def test_manifest_has_numbers_of_request_uri_and_asserted_identity(tmp_path):
    [manifest] = split_manifests(RECORDING_DIRECTORY / "search-request-uri-and-pai", tmp_path)
    assert "442000005190" in json.dumps(manifest)
    assert "13125557777" in json.dumps(manifest)


def test_unacknowledged_answer_ends_at_ack_timeout(tmp_path):
    packets = list(read_pcap(RECORDING_DIRECTORY / "unacknowledged-answer/edge1.pcap.gz"))
    arp_frame = bytes(12) + b"\x08\x06" + bytes(28)
    last_packet = packets[-1]._replace(time=packets[-1].time + 17 * 60 * 10**6, frame=arp_frame)
    source = tmp_path / "capture.pcap"
    source.write_bytes(encode_pcap([*packets, last_packet]))

    [manifest] = split_manifests(source, tmp_path / "calls")

    assert manifest["gaps"] == []
    assert parse_time_us(manifest["end"]) <= packets[-1].time + 33 * 10**6
