"""Runs `callcap split` on recordings of real SIP stacks, and compares every frame with its label."""

import gzip
import json
import os
import shutil
import statistics
import subprocess
from collections import Counter, defaultdict, namedtuple
from datetime import datetime, timedelta

import pytest
from capture_files import encode_pcap, read_pcap, read_pcapng

from tools.harness.processes import CALLCAP, REPOSITORY_ROOT

DATA_DIRECTORY = REPOSITORY_ROOT / "tests/data/real-stack"
SCENARIOS = sorted(path.parent.name for path in DATA_DIRECTORY.glob("*/expected.json"))
# Frames that hold no plaintext of a call. A dump may omit them.
OPTIONAL_CATEGORIES = {"tcp_control", "tls_control", "tls_sip"}

Dump = namedtuple("Dump", "manifest packets")


def run_split(source, output_directory, *arguments, **options):
    command = [CALLCAP, "split", source, "--output-directory", output_directory, *arguments]
    return subprocess.run(command, capture_output=True, timeout=120, **options)


def read_dumps(directory):
    dumps = {}
    for path in directory.glob("*.json"):
        manifest = json.loads(path.read_text())
        packets = list(read_pcapng(path.with_suffix(".pcapng")))
        assert (manifest["id"], manifest["state"]) == (path.stem, "sealed")
        assert manifest["packet_count"] == len(packets)
        assert manifest["call_ids"][0] not in dumps
        dumps[manifest["call_ids"][0]] = Dump(manifest, packets)
    return dumps


def split_calls(source, output_directory, *arguments, **options):
    result = run_split(source, output_directory, *arguments, **options)
    assert (result.returncode, result.stderr) == (0, b"")
    return read_dumps(output_directory)


class Recording:
    def __init__(self, scenario):
        self.directory = DATA_DIRECTORY / scenario
        labels = json.loads((self.directory / "expected.json").read_text())
        self.files = {name: list(read_pcap(self.directory / name)) for name in labels["frame_counts"]}
        self.packets = sorted(sum(self.files.values(), []), key=lambda packet: packet.time)
        self.call_ids = {call["name"]: call["call_ids"] for call in labels["calls"]}
        self.required = {call["name"]: self.select_packets(call) for call in labels["calls"]}
        self.optional = defaultdict(list)
        self.shared_segments = defaultdict(list)
        for group in labels["debatable"]:
            category = group["category"]
            table = self.optional if category in OPTIONAL_CATEGORIES else self.required
            if category == "shared_tcp_segment":
                table = self.shared_segments
            for call in [group["origin_call"]] if "origin_call" in group else group["candidate_calls"]:
                table[call] += self.select_packets(group)

    def select_packets(self, group):
        return [packet for name, ranges in group["frames"].items() for first, last in ranges
                for packet in self.files[name][first - 1:last]]

    def write_copy(self, directory, transform_packets):
        shutil.copytree(self.directory, directory)
        for name, packets in self.files.items():
            (directory / name).write_bytes(encode_pcap(transform_packets(name.split("/")[0], packets)))
        return directory

    def find_differences(self, dumps, get_key):
        """Returns one line for each way in which a dump differs from the labels."""
        assert sorted(dumps) == sorted(call_ids[0] for call_ids in self.call_ids.values())
        frame_numbers = {get_key(packet): f"{name}#{index + 1}"
                         for name, packets in self.files.items() for index, packet in enumerate(packets)}
        differences = []
        for call, call_ids in self.call_ids.items():
            manifest, packets = dumps[call_ids[0]]
            actual, required = Counter(map(get_key, packets)), Counter(map(get_key, self.required[call]))
            # A segment that two calls share is re-framed, so it equals no captured frame.
            reframed = Counter(key for key in actual.elements() if key not in frame_numbers)
            foreign = actual - required - reframed - Counter(map(get_key, self.optional[call]))
            for kind, keys in ("missing", required - actual), ("foreign", foreign):
                if keys:
                    examples = [frame_numbers[key] for key in keys][:6]
                    differences.append(f"{call}: {keys.total()} {kind}, such as {examples}")
            if reframed.total() != len(self.shared_segments[call]):
                differences.append(f"{call}: {reframed.total()} re-framed segments")
            content = b"".join(packet.frame for packet in packets)
            found_ids = [text for text in sum(self.call_ids.values(), []) if text.encode() in content]
            if not sorted(call_ids) == sorted(found_ids) == sorted(manifest["call_ids"]):
                differences.append(f"{call}: Call-IDs {manifest['call_ids']}, and {found_ids} in its packets")
            differences += [f"{call}: gap {gap}" for gap in manifest["gaps"]]
        return differences


def get_interface_and_frame(packet):
    return packet.interface, packet.frame


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_call_is_exact(scenario, tmp_path):
    recording = Recording(scenario)
    assert recording.find_differences(split_calls(recording.directory, tmp_path), lambda packet: packet) == []


@pytest.mark.parametrize("offsets_ms", [(0, 80, 25, 55), (80, 0, 80, 3)])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_call_is_exact_with_shifted_clocks(scenario, offsets_ms, tmp_path):
    recording = Recording(scenario)
    offsets = dict(zip(["proxy1", "relay1", "gw1", "gw2"], offsets_ms))
    source = recording.write_copy(tmp_path / "input", lambda node, packets: [
        packet._replace(time=packet.time + 1000 * offsets[node]) for packet in packets])
    dumps = split_calls(source, tmp_path / "output")
    assert recording.find_differences(dumps, get_interface_and_frame) == []

    true_times = defaultdict(list)
    for packet in recording.packets:
        true_times[get_interface_and_frame(packet)].append(packet.time)
    errors = [packet.time - times.pop(0) for dump in dumps.values() for packet in dump.packets
              if (times := true_times[get_interface_and_frame(packet)])]
    assert max(errors) - min(errors) < 100


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_call_is_exact_in_one_merged_file(scenario, tmp_path):
    recording = Recording(scenario)
    dumps = split_calls("-", tmp_path, input=gzip.compress(encode_pcap(recording.packets), compresslevel=1))
    assert recording.find_differences(dumps, lambda packet: (packet.time, packet.frame)) == []


def test_call_id_of_any_leg_selects_one_call(tmp_path):
    recording = Recording("d2-masked-call-id-no-header")
    root_id, masked_id = recording.call_ids["call2"]
    expected = split_calls(recording.directory, tmp_path / "all")[root_id]
    dumps = split_calls(recording.directory, tmp_path / "one", "--call-id", f" Call-ID: {masked_id}\r\n")
    assert dumps == {root_id: expected}

    result = run_split(recording.directory, tmp_path / "none", "--call-id", "unknown")
    assert result.returncode == 4 and b'"unknown"' in result.stderr
    assert list((tmp_path / "none").iterdir()) == []


def find_silent_losses(recording, call, dump):
    def is_in_gap(packet):
        time = (datetime(1970, 1, 1) + timedelta(microseconds=packet.time)).strftime("%FT%T.%fZ")
        node = packet.interface.split("/")[0]
        return any(gap["node"] == node and gap["start"] <= time <= gap["end"]
                   for gap in dump.manifest["gaps"])

    missing = set(recording.required[call]) - set(dump.packets)
    assert missing, "the input should lack packets of the call"
    return [(packet.interface, packet.time) for packet in missing if not is_in_gap(packet)]


@pytest.mark.parametrize("cut_nodes", [{"proxy1", "relay1", "gw1", "gw2"}, {"relay1"}],
                         ids=["all", "relay"])
@pytest.mark.parametrize("reason", ["start_of_input", "end_of_input"])
def test_call_that_is_cut_off_has_gap(reason, cut_nodes, tmp_path):
    recording = Recording("d1-masked-call-id-x-cid")
    middle = statistics.median_low(packet.time for packet in recording.required["call1"])
    source = recording.write_copy(tmp_path / "input", lambda node, packets: [
        packet for packet in packets
        if node not in cut_nodes or (packet.time < middle) == (reason == "end_of_input")])
    dumps = split_calls(source, tmp_path / "output")
    dump = dumps[recording.call_ids["call1"][0]]
    assert reason in [gap["reason"] for gap in dump.manifest["gaps"]]
    assert set(dump.packets) <= set(recording.required["call1"])
    assert find_silent_losses(recording, "call1", dump) == []


@pytest.mark.parametrize("kept_size, message", [(50_001, b"is truncated"), (0, b"is empty")])
def test_damaged_file_gives_calls_with_gaps_and_warning(kept_size, message, tmp_path):
    recording = Recording("d1-masked-call-id-x-cid")
    source = shutil.copytree(recording.directory, tmp_path / "input")
    os.truncate(source / "relay1/access.pcap", kept_size)
    result = run_split(source, tmp_path / "output")
    assert result.returncode == 0 and b"relay1/access.pcap" in result.stderr and message in result.stderr
    dumps = read_dumps(tmp_path / "output")
    for call, call_ids in recording.call_ids.items():
        assert find_silent_losses(recording, call, dumps[call_ids[0]]) == []


def test_input_that_is_no_capture_is_refused(tmp_path):
    result = run_split(DATA_DIRECTORY / "README.md", tmp_path)
    assert result.returncode == 1 and b"README.md: not a pcap or pcapng file" in result.stderr


@pytest.mark.parametrize("option, value", [("--call-id", " "), ("--parent-header", "X-Parent:")])
def test_invalid_option_value_is_refused(option, value, tmp_path):
    result = run_split(DATA_DIRECTORY / SCENARIOS[0], tmp_path, option, value)
    assert result.returncode == 2 and option.encode() in result.stderr


def test_directory_without_topology_names_the_command_for_rotated_files(tmp_path):
    result = run_split(tmp_path, tmp_path / "output")
    assert result.returncode == 1 and b"topology.json" in result.stderr and b"mergecap" in result.stderr


def test_snapshot_length_gives_warning(tmp_path):
    content = bytearray(encode_pcap(Recording(SCENARIOS[0]).packets[:2]))
    content[36:40] = (9000).to_bytes(4, "little")  # The first packet's original length.
    result = run_split("-", tmp_path, input=content)
    assert result.returncode == 0 and b"snapshot length truncated 1 packets" in result.stderr
