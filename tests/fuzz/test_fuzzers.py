"""Runs each fuzzer with a fixed seed and a fixed number of inputs, starting from recorded traffic."""

import struct
import subprocess
from pathlib import Path

import pytest

from tests.integration.capture_files import encode_pcap, read_pcap

ROOT = Path(__file__).resolve().parents[2]
FUZZER_NAMES = sorted(path.stem for path in Path(__file__).parent.glob("*/*_fuzzer.cpp"))
IP_OFFSET = 14
UDP_PAYLOAD_OFFSET = 42
SEQUENCE_LENGTH = 20
RUN_COUNT = 50_000
# These take up to 0.1 s for one input.
REDUCED_RUN_COUNTS = {"block_fuzzer": 1000, "dump_fuzzer": 3000, "engine_fuzzer": 200,
                      "findings_fuzzer": 3000, "g711_fuzzer": 5000, "key_masker_fuzzer": 3000,
                      "log_batch_fuzzer": 3000, "stripe_fuzzer": 5000, "tracker_fuzzer": 2000,
                      "tls_decryptor_fuzzer": 2000}


def read_recordings():
    return [list(read_pcap(path))[:SEQUENCE_LENGTH]
            for path in sorted((ROOT / "tests/data/real-stack").glob("*/*/*.pcap"))]


def encode_packet_sequence(packets):
    """Returns the format of packet_sequence.h."""
    return b"".join(struct.pack(">BH", 3, len(frame) - IP_OFFSET) + frame[IP_OFFSET:]
                    for _, _, frame in packets)


def encode_tls_steps(payloads):
    """Returns the format of tls_decryptor_fuzzer.cpp, with two hellos and a record for each payload."""
    hellos = [bytes([22, 3, 3, 0, 41, kind, 0, 0, 37, 3, 3, *[1] * 32, 0, 0x13, 1]) for kind in (1, 2)]
    steps = [(1, hellos[0]), (0, hellos[1]), *((2, payload + b"\x17") for payload in payloads)]
    return b"".join(struct.pack("<3BhH", options, 0x10, 1, 0, len(data)) + data for options, data in steps)


def list_initial_inputs(name):
    recordings = read_recordings()
    frames = [packet.frame for packets in recordings for packet in packets]
    payloads = [frame[UDP_PAYLOAD_OFFSET:] for frame in frames]
    sequences = [encode_packet_sequence(packets) for packets in recordings]
    descriptions = [payload[payload.index(b"v=0\r\n"):] for payload in payloads if b"v=0\r\n" in payload]
    return {
        "block_fuzzer": [path.read_bytes() for path in sorted(ROOT.glob("tests/data/block_v*.bin"))],
        "capture_format_fuzzer": [encode_pcap(packets[:3]) for packets in recordings],
        "frame_fuzzer": [b"\x00\x01" + frame for frame in frames],
        "http_request_fuzzer": [b"GET /v1/calls/a%40b?to=%2B1+2&worst HTTP/1.1\r\nContent-Length: 0\r\n"
                                b"Accept-Encoding: br, zstd;q=0.5\r\nConnection: close\r\n\r\n"],
        "mgcp_fuzzer": [b"CRCX 1 ds/1@gw.example MGCP 1.0\r\nC: 1a\r\n\r\n" + descriptions[0], b"200 1 OK"],
        "reassembly_fuzzer": sequences,
        "rtpproxy_fuzzer": [b"Uc0,8 call 198.18.0.1 4000 a;1 b;1", b"D call a b", b"4000 198.18.0.1\n"],
        "sdp_fuzzer": descriptions,
        "time_expression_fuzzer": [b"2027-01-15T08:00:00.5Z", b"2027-01-15 08:00", b"yesterday", b"90m"],
        "tls_decryptor_fuzzer": [encode_tls_steps(payloads[index:index + 4])
                                 for index in range(0, len(payloads), 20)],
        "tls_record_fuzzer": [bytes([23] * 40 + [check_index, 0]) for check_index in range(3)],
        "tracker_fuzzer": sequences,
    }.get(name, payloads[::1 if name not in REDUCED_RUN_COUNTS else 20])


@pytest.mark.parametrize("name", FUZZER_NAMES)
def test_fuzzer_finds_no_fault(name, tmp_path):
    corpus_directory = tmp_path / "corpus"
    corpus_directory.mkdir()
    for index, content in enumerate(list_initial_inputs(name)):
        (corpus_directory / str(index)).write_bytes(content)
    command = [ROOT / "build-fuzz" / name, "-seed=1", f"-runs={REDUCED_RUN_COUNTS.get(name, RUN_COUNT)}",
               "-reload=0", corpus_directory]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, errors="replace")
    assert process.returncode == 0, process.stderr[-6000:]


@pytest.mark.parametrize("path", sorted(ROOT.glob("tests/data/fuzz/*/*.bin")), ids=lambda path: path.stem)
def test_input_of_fixed_fault_passes(path, tmp_path):
    command = [ROOT / "build-fuzz" / path.parent.name, path]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, errors="replace")
    assert process.returncode == 0, process.stderr[-6000:]
