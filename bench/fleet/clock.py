"""Measures a machine's clock against the first machine's, so that all generators follow one timeline."""

import contextlib
import socket
import struct
import time

from tools.harness.processes import HarnessError

TIME_PORT = 7123
TIME_FORMAT = struct.Struct("!q")
START_REQUEST_FORMAT = struct.Struct("!Qq")
PROBE_COUNT = 50
MAX_IDLE_SECONDS = 3600


def serve_time(address: str) -> None:
    """Returns each request with a time in nanoseconds, until none arrives for MAX_IDLE_SECONDS."""
    start_times: dict[int, int] = {}
    with socket.socket(type=socket.SOCK_DGRAM) as server, contextlib.suppress(TimeoutError):
        server.bind((address, TIME_PORT))
        server.settimeout(MAX_IDLE_SECONDS)
        while True:
            request, client = server.recvfrom(START_REQUEST_FORMAT.size)
            result = time.time_ns()
            if len(request) == START_REQUEST_FORMAT.size:
                seed, delay_seconds = START_REQUEST_FORMAT.unpack(request)
                result = start_times.setdefault(seed, result + delay_seconds * 10**9)
            server.sendto(request + TIME_FORMAT.pack(result), client)


def request_start_seconds(server_address: str, seed: int, delay_seconds: int) -> int:
    """Returns the Unix time that is `delay_seconds` after any machine's first request with `seed`."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((server_address, TIME_PORT))
        client.settimeout(0.3)
        for _ in range(PROBE_COUNT):
            client.send(START_REQUEST_FORMAT.pack(seed, delay_seconds))
            with contextlib.suppress(TimeoutError):
                response = client.recv(START_REQUEST_FORMAT.size + TIME_FORMAT.size)
                return int(TIME_FORMAT.unpack_from(response, START_REQUEST_FORMAT.size)[0] // 10**9)
    raise HarnessError(f"the time server at {server_address} did not answer")


def measure_clock_offset_ms(server_address: str) -> float:
    """Returns how far this machine's clock is ahead, from the probe with the shortest round trip."""
    samples: list[tuple[int, int]] = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((server_address, TIME_PORT))
        client.settimeout(0.3)
        for _ in range(PROBE_COUNT):
            request = TIME_FORMAT.pack(start := time.time_ns())
            client.send(request)
            with contextlib.suppress(TimeoutError):
                while not (response := client.recv(2 * TIME_FORMAT.size)).startswith(request):
                    pass
                round_trip = time.time_ns() - start
                (server_time,) = TIME_FORMAT.unpack_from(response, TIME_FORMAT.size)
                samples.append((round_trip, start + round_trip // 2 - server_time))
            time.sleep(0.1)
    if not samples:
        raise HarnessError(f"the time server at {server_address} did not answer")
    return min(samples)[1] / 1e6
