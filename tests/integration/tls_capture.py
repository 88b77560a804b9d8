"""Builds a capture in which OpenSSL has encrypted every SIP hop of a LabelledCapture."""

import contextlib
import json
import math
import socket
import ssl
import struct
from collections import namedtuple

from capture_files import read_all_pcapng_packets
from labelled_capture import COLLECTOR, NODE_NAMES, SERVER, LabelledCapture, encode_hep
from synthetic_call import START_SECONDS, encode_ip, encode_udp
from test_split_cases import parse_time_us

from tools.harness.processes import CALLCAP, run_command

SEGMENT_SIZE = 300

Message = namedtuple("Message", "time source destination text call")


def create_certificate(directory):
    """Returns the path of a file with a self-signed certificate and its key."""
    path = directory / "certificate.pem"
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", "/CN=test", "-keyout", path, "-out", path)
    return path


def create_contexts(certificate, version=ssl.TLSVersion.TLSv1_3):
    """Returns the contexts of a client and a server."""
    client, server = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    server.load_cert_chain(certificate)
    client.maximum_version = server.maximum_version = version
    return client, server


def decode_derived_packet(frame):
    """Returns the source, the destination and the payload of IPv4 with TCP or UDP."""
    hosts = socket.inet_ntoa(frame[12:16]), socket.inet_ntoa(frame[16:20])
    header_size = 40 if frame[9] == socket.IPPROTO_TCP else 28
    return *zip(hosts, struct.unpack_from("!2H", frame, 20)), frame[header_size:]


def is_in_gap(manifest, time_us):
    return any(parse_time_us(gap["start"]) <= time_us <= parse_time_us(gap["end"])
               for gap in manifest["gaps"])


def encode_websocket_frame(payload, is_masked):
    mask = b"\x12\x34\x56\x78" if is_masked else bytes(4)
    masked = bytes(byte ^ mask[index % 4] for index, byte in enumerate(payload))
    return struct.pack("!BBH", 0x81, 126 | is_masked << 7, len(payload)) + mask * is_masked + masked


class Connection:
    """The first of `ends` is the client."""

    def __init__(self, frames, contexts, ends, time):
        self.frames, self.ends, self.positions = frames, ends, [1000, 2000]
        self.inputs, self.outputs = ([ssl.MemoryBIO(), ssl.MemoryBIO()] for _ in range(2))
        self.sides = [contexts[side].wrap_bio(self.inputs[side], self.outputs[side], server_side=side == 1)
                      for side in (0, 1)]
        for index, side in enumerate([0, 1] * 3):
            with contextlib.suppress(ssl.SSLWantReadError):
                self.sides[side].do_handshake()
            self.send_records(side, time + index / 1000)

    def add_segment(self, side, time, payload):
        source, destination = self.ends[side], self.ends[1 - side]
        header = struct.pack("!HHIIBBHI", source[1], destination[1], self.positions[side],
                             self.positions[1 - side], 0x50, 0x18, 65535, 0)
        packet = encode_ip(source[0], destination[0], socket.IPPROTO_TCP, header + payload)
        self.frames.append((time, packet, ""))
        self.positions[side] += len(payload)

    def send_records(self, side, time, is_lost=False):
        data = self.outputs[side].read()
        self.inputs[1 - side].write(data)
        for offset in range(0, len(data), SEGMENT_SIZE):
            self.add_segment(side, time, data[offset:offset + SEGMENT_SIZE])
            if is_lost:
                self.frames.pop()
        self.add_segment(1 - side, time + 0.00001, b"")

    def send_text(self, side, time, text, is_lost=False):
        self.sides[side].write(text)
        self.send_records(side, time, is_lost)


class TlsCapture(LabelledCapture):
    """All calls between the server and one host share a connection. Only the server captures SIP."""

    def __init__(self, directory, port=5061):
        super().__init__()
        self.directory, self.port, self.messages = directory, port, []
        self.key_log = directory / "keys"

    def send_udp(self, call, time, source, destination, data):
        if source[1] != 5060:
            return super().send_udp(call, time, source, destination, data)
        ends = [(host, self.port if host == SERVER else 40000) for host, _ in (source, destination)]
        self.messages.append(Message(time, *ends, data.replace(b"SIP/2.0/UDP", b"SIP/2.0/TLS"), call))

    def encrypt_messages(self, version=ssl.TLSVersion.TLSv1_3, is_lost=lambda message: False,
                         uses_websocket=False, rekey_time=math.inf):
        """From `rekey_time` on, the hosts use new connections, whose keys are not logged."""
        certificate = create_certificate(self.directory)
        contexts, handshake_time = create_contexts(certificate, version), -5
        contexts[1].keylog_filename = self.key_log
        connections = {}
        for message in sorted(self.messages):
            if handshake_time < rekey_time <= message.time:
                contexts, handshake_time = create_contexts(certificate, version), rekey_time
                connections = {}
            side = int(message.source[0] == SERVER)
            ends = (message.destination, message.source) if side else (message.source, message.destination)
            if ends not in connections:
                connections[ends] = Connection(self.frames[SERVER], contexts, ends, handshake_time)
                if uses_websocket:
                    connections[ends].send_text(0, -4, b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n")
                    connections[ends].send_text(1, -3, b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
            text = encode_websocket_frame(message.text, not side) if uses_websocket else message.text
            connections[ends].send_text(side, message.time, text, is_lost(message))

    def add_hep_copies(self):
        for time, source, destination, text, call in self.messages:
            time += -0.0001 if source[0] == SERVER else 0.0001
            data = encode_udp((SERVER, 9999), (COLLECTOR, 9060), encode_hep(source, destination, text, time))
            self.frames[SERVER].append((time, data, call))

    def split_calls(self, *options):
        """Returns the manifest and the dump's path by call, and the warnings."""
        # Frames with equal times keep their order.
        self.frames[SERVER][:] = [(time + index / 1e12, *rest)
                                  for index, (time, *rest) in enumerate(self.frames[SERVER])]
        self.write_case(self.directory, allow_gaps=False)
        output_directory = self.directory / "calls"
        result = run_command(CALLCAP, "split", self.directory / "input", "-o", output_directory, *options)
        manifests = {path: json.loads(path.read_text()) for path in output_directory.glob("*.json")}
        calls = {call: (manifest, path.with_suffix(".pcapng")) for path, manifest in manifests.items()
                 for call, call_ids in self.call_ids.items() if call_ids & set(manifest["call_ids"])}
        assert len(calls) == len(manifests)
        return calls, result.stderr

    def list_messages(self, call):
        """Returns the time in microseconds, the source, the destination and the text of each message."""
        return [(round((START_SECONDS + time) * 1e6), *rest) for time, *rest, name in sorted(self.messages)
                if name == call]


def read_derived_messages(path, interface):
    """Returns the messages of `interface` on the server, in the format of TlsCapture.list_messages."""
    return [(time, *decode_derived_packet(frame)) for name, time, frame in read_all_pcapng_packets(path)
            if name == f"{NODE_NAMES[SERVER]}/{interface}"]


def count_decoded_packets(path, display_filter):
    """Returns the number of packets that tshark, with its default settings, matches."""
    return len(run_command("tshark", "-n", "-r", path, "-Y", display_filter).stdout.splitlines())
