"""Runs `callcap split` on compressed, corrupt and lossy capture files."""

import json
import random
import struct
import subprocess
from collections import Counter

import pytest
from capture_files import encode_pcap, read_pcap
from test_real_stack import read_dumps, run_split, split_calls
from test_split_cases import parse_time_us

from tools.harness.processes import CALLCAP_TRAFFIC

# The first calls are written long before the end of the file is read.
SCENARIO = {"seed": 5, "concurrent_calls": 2, "duration_seconds": 150, "mean_talk_seconds": 4}


@pytest.fixture(scope="module")
def capture_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "capture.pcap"
    subprocess.run([CALLCAP_TRAFFIC, "generate", json.dumps(SCENARIO), "--output-file", path], check=True)
    return path


@pytest.fixture(scope="module")
def complete_dumps(capture_path):
    return split_calls(capture_path, capture_path.parent / "calls")


def count_silent_losses(complete_dumps, dumps):
    count = 0
    for call_id, (manifest, packets) in dumps.items():
        [complete] = [dump for dump in complete_dumps.values() if call_id in dump.manifest["call_ids"]]
        assert not Counter(packets) - Counter(complete.packets)
        gaps = [(parse_time_us(gap["start"]), parse_time_us(gap["end"])) for gap in manifest["gaps"]]
        count += sum(not any(start <= packet.time <= end for start, end in gaps)
                     for packet in set(complete.packets) - set(packets))
    return count


def encode_pcapng_with_drops(packets):
    def encode_block(block_type, body):
        body += bytes(-len(body) % 4)
        return struct.pack("<2I", block_type, len(body) + 12) + body + struct.pack("<I", len(body) + 12)

    return b"".join([
        encode_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)),
        encode_block(1, struct.pack("<2I", 1, 0)),
        *(encode_block(6, struct.pack("<5I", 0, *divmod(time, 2**32), len(frame), len(frame)) + frame)
          for _, time, frame in packets),
        encode_block(5, struct.pack("<3I2HQ", 0, 0, 0, 5, 8, 17))])


def test_zstd_gives_the_same_dumps(capture_path, complete_dumps, tmp_path):
    content = capture_path.read_bytes()
    frames = b"".join(subprocess.check_output(["zstd"], input=part) for part in (content[:99], content[99:]))
    assert split_calls("-", tmp_path / "whole", input=frames) == complete_dumps

    result = run_split("-", tmp_path / "half", input=frames[:len(frames) // 2])
    assert result.returncode == 0 and b"the zstd stream is truncated" in result.stderr
    assert count_silent_losses(complete_dumps, read_dumps(tmp_path / "half")) == 0


def test_concatenated_pcap_files_give_the_same_dumps(capture_path, complete_dumps, tmp_path):
    packets = list(read_pcap(capture_path))
    content = encode_pcap(packets[:5000]) + encode_pcap(packets[5000:])
    assert split_calls("-", tmp_path, input=content) == complete_dumps


@pytest.mark.parametrize("replacement", [b"", bytes(4096)], ids=["removed", "zeroed"])
@pytest.mark.parametrize("seed", range(8))
def test_packets_after_a_corrupt_block_are_in_gaps(replacement, seed, capture_path, complete_dumps, tmp_path):
    content = capture_path.read_bytes()
    offset = random.Random(seed).randrange(100 * 4096, len(content) // 2, 4096)
    source = tmp_path / "corrupt.pcap"
    source.write_bytes(content[:offset] + replacement + content[offset + 4096:])

    assert run_split(source, tmp_path).returncode == 1

    dumps = read_dumps(tmp_path)
    assert count_silent_losses(complete_dumps, dumps) == 0
    assert "damaged_input" in {gap["reason"] for dump in dumps.values() for gap in dump.manifest["gaps"]}


@pytest.mark.parametrize("snapshot_length", [400, 600])
def test_media_behind_truncated_sip_is_in_gaps(snapshot_length, capture_path, complete_dumps, tmp_path):
    def truncate_dump(dump):
        return dump._replace(packets=[packet._replace(frame=packet.frame[:snapshot_length])
                                      for packet in dump.packets])

    source = tmp_path / "truncated.pcap"
    subprocess.run(["editcap", "-F", "pcap", "-s", str(snapshot_length), capture_path, source], check=True)
    assert run_split(source, tmp_path).returncode == 0
    dumps = read_dumps(tmp_path)
    assert len(dumps) >= len(complete_dumps)
    assert count_silent_losses({key: truncate_dump(dump) for key, dump in complete_dumps.items()}, dumps) == 0


def test_drops_in_the_last_block_give_every_call_a_gap(capture_path, complete_dumps, tmp_path):
    source = tmp_path / "drops.pcapng"
    source.write_bytes(encode_pcapng_with_drops(read_pcap(capture_path)))

    result = run_split(source, tmp_path)

    assert result.returncode == 0 and b"dropped 17 packets" in result.stderr
    dumps = read_dumps(tmp_path)
    assert dumps.keys() == complete_dumps.keys()
    for call_id, (manifest, packets) in dumps.items():
        assert packets == complete_dumps[call_id].packets
        [gap] = [gap for gap in manifest["gaps"] if gap["reason"] == "capture_overflow"]
        assert parse_time_us(gap["start"]) <= packets[0].time <= packets[-1].time <= parse_time_us(gap["end"])


def test_drops_at_the_end_of_a_pipe_are_an_error(capture_path, tmp_path):
    result = run_split("-", tmp_path, input=encode_pcapng_with_drops(read_pcap(capture_path)))
    assert result.returncode == 1 and b"give the input as a file" in result.stderr


@pytest.mark.parametrize("dump_index", [0, -1])
def test_dump_that_cannot_be_written_fails_the_command(capture_path, complete_dumps, tmp_path, dump_index):
    name = sorted((capture_path.parent / "calls").glob("*.pcapng"))[dump_index].name
    (tmp_path / name).mkdir()
    result = run_split(capture_path, tmp_path, text=True)
    assert result.returncode == 1 and f"cannot create {tmp_path / name}" in result.stderr
    assert not (tmp_path / name).with_suffix(".json").exists()
