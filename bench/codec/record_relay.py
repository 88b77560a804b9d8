"""Records one call through a real rtpengine in each mode that changes payloads.

Usage: sudo unshare --net python3 bench/codec/record_relay.py OUTPUT_DIRECTORY SECONDS

Every call has the same audio. Each file has the call's ng control and RTP.
"""

import audioop
import base64
import contextlib
import json
import pathlib
import random
import re
import socket
import struct
import subprocess
import sys
import time
import wave
from dataclasses import dataclass, field
from typing import Any, Iterator

import pylibsrtp

CALLER_ADDRESS, RELAY_ADDRESS, CALLEE_ADDRESS = "198.18.0.1", "198.18.0.2", "198.18.0.3"
CONTROL_PORT = 2223
FIRST_PORT = 10000
PORTS_PER_CALL = 10
SAMPLES_PER_MILLISECOND = 8
SPEECH_DIRECTORY = pathlib.Path("/usr/share/asterisk/sounds")
SUITE = "AES_CM_128_HMAC_SHA1_80"


@dataclass
class Mode:
    options: dict[str, Any] = field(default_factory=dict)
    callee_payload_type: int = 0
    callee_ptime: int = 20
    is_caller_encrypted: bool = False
    callee_suite: str | None = None


MODES = {
    "unchanged": Mode(),
    "law_conversion": Mode({"codec": {"transcode": ["PCMA"]}}, callee_payload_type=8),
    "ptime_10": Mode({"ptime": "10", "ptime-reverse": "20"}, callee_ptime=10),
    "ptime_30": Mode({"ptime": "30", "ptime-reverse": "20"}, callee_ptime=30),
    "srtp_forwarded": Mode(is_caller_encrypted=True, callee_suite=SUITE),
    "srtp_to_rtp": Mode({"transport-protocol": "RTP/AVP"}, is_caller_encrypted=True),
    "srtp_reencrypted": Mode(is_caller_encrypted=True, callee_suite="AES_CM_128_HMAC_SHA1_32"),
    "srtp_law_conversion": Mode({"transport-protocol": "RTP/AVP", "codec": {"transcode": ["PCMA"]}},
                                callee_payload_type=8, is_caller_encrypted=True),
    # The callee only receives in these two modes, because pylibsrtp lacks their suites.
    "aes_256": Mode({"transport-protocol": "RTP/SAVP"}, callee_suite="AES_256_CM_HMAC_SHA1_32"),
    "aes_gcm": Mode({"transport-protocol": "RTP/SAVP"}, callee_suite="AEAD_AES_256_GCM"),
}
KEY_SIZES = {"AES_256_CM_HMAC_SHA1_32": 46, "AEAD_AES_256_GCM": 44}


def synthesize_audio(voice: str, sample_count: int) -> bytes:
    """Returns 16-bit samples of talkspurts over line noise."""
    with wave.open(str(SPEECH_DIRECTORY / voice / "demo-instruct.wav")) as file:
        speech = memoryview(file.readframes(file.getnframes())).cast("h")
    generator = random.Random(voice)
    samples = [(index % 32000 < 14000) * speech[(index + 8000) % len(speech)] // 2
               + round(generator.gauss(0, 25)) for index in range(sample_count)]
    return struct.pack(f"<{sample_count}h", *samples)


class Party:
    def __init__(self, endpoint: tuple[str, int], audio: bytes, payload_type: int, ptime: int,
                 suite: str | None):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(endpoint)
        self.codes = (audioop.lin2alaw if payload_type == 8 else audioop.lin2ulaw)(audio, 2)
        self.payload_type, self.ptime, self.suite = payload_type, ptime, suite
        self.ssrc = random.getrandbits(32)
        self.relay_port = 0
        self.sdp = (f"v=0\r\no=- 1 1 IN IP4 {endpoint[0]}\r\ns=-\r\nc=IN IP4 {endpoint[0]}\r\nt=0 0\r\n"
                    f"m=audio {endpoint[1]} RTP/{'SAVP' if suite else 'AVP'} {payload_type}\r\n"
                    f"a=ptime:{ptime}\r\n")
        self.key = random.randbytes(KEY_SIZES.get(suite or "", 30))
        policy = pylibsrtp.Policy(self.key[:30], pylibsrtp.Policy.SSRC_ANY_OUTBOUND)
        self.session = pylibsrtp.Session(policy)

    def format_sdp(self, offer: str = "") -> str:
        if not self.suite:
            return self.sdp
        tag = re.findall(rf"a=crypto:(\d+) {self.suite} ", offer)[0] if offer else 1
        return f"{self.sdp}a=crypto:{tag} {self.suite} inline:{base64.b64encode(self.key).decode()}\r\n"

    def send_due_packet(self, millisecond: int) -> None:
        if millisecond % self.ptime != 0 or self.suite in KEY_SIZES:
            return
        offset = millisecond * SAMPLES_PER_MILLISECOND
        # The sequence number wraps after 20 packets.
        sequence_number = (millisecond // self.ptime - 20) % 65536
        packet = struct.pack("!BBHII", 0x80, self.payload_type, sequence_number, offset, self.ssrc)
        packet += self.codes[offset:offset + self.ptime * SAMPLES_PER_MILLISECOND]
        if self.suite:
            packet = self.session.protect(packet)[:len(packet) + int(self.suite[-2:]) // 8]
        self.socket.sendto(packet, (RELAY_ADDRESS, self.relay_port))


def set_up_call(name: str, port: int, audio: list[bytes]) -> list[Party]:
    mode = MODES[name]
    caller = Party((CALLER_ADDRESS, port), audio[0], 0, 20, SUITE if mode.is_caller_encrypted else None)
    callee = Party((CALLEE_ADDRESS, port), audio[1], mode.callee_payload_type, mode.callee_ptime,
                   mode.callee_suite)
    with socket.socket(type=socket.SOCK_DGRAM) as control:
        control.bind((CALLER_ADDRESS, port + 2))
        control.settimeout(10)
        sdp = ""
        for sender, receiver, command in ((caller, callee, {"command": "offer", **mode.options}),
                                          (callee, caller, {"command": "answer", "to-tag": "callee"})):
            command |= {"call-id": name, "from-tag": "caller", "DTLS": "off", "sdp": sender.format_sdp(sdp)}
            control.sendto(f"{name}_{command['command']} {json.dumps(command)}".encode(),
                           (RELAY_ADDRESS, CONTROL_PORT))
            sdp = json.loads(control.recv(65536).partition(b" ")[2])["sdp"]
            receiver.relay_port = int(re.findall(r"m=audio (\d+)", sdp)[0])
    return [caller, callee]


@contextlib.contextmanager
def run_process(*command: str) -> Iterator[None]:
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def record_calls(output_directory: pathlib.Path, millisecond_count: int) -> None:
    if any(name != "lo" for _, name in socket.if_nameindex()):
        sys.exit("the network namespace has other interfaces than lo: run this under `unshare --net`")
    subprocess.run("ip link set lo up && ip address add 198.18.0.1/24 dev lo", shell=True, check=True)
    audio = [synthesize_audio(voice, (millisecond_count + 30) * SAMPLES_PER_MILLISECOND)
             for voice in ("en_US_f_Allison", "fr_CA_f_June")]
    ports = {name: FIRST_PORT + index * PORTS_PER_CALL for index, name in enumerate(MODES)}
    output_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as processes:
        processes.enter_context(run_process(
            "rtpengine", "--config-file=none", "--foreground", "--log-stderr", "--table=-1",
            "--num-threads=2", f"--interface={RELAY_ADDRESS}", f"--listen-ng={RELAY_ADDRESS}:{CONTROL_PORT}"))
        for name, port in ports.items():
            processes.enter_context(run_process(
                "tcpdump", "-i", "lo", "-Z", "root", "-w", str(output_directory / f"{name}.pcap"),
                f"udp portrange {port}-{port + PORTS_PER_CALL - 1}"))
        time.sleep(3)
        parties = [party for name, port in ports.items() for party in set_up_call(name, port, audio)]
        start = time.monotonic()
        for millisecond in range(0, millisecond_count, 10):
            time.sleep(max(0, start + millisecond / 1000 - time.monotonic()))
            for party in parties:
                party.send_due_packet(millisecond)
        time.sleep(2)


if __name__ == "__main__":
    record_calls(pathlib.Path(sys.argv[1]), round(float(sys.argv[2]) * 1000))
