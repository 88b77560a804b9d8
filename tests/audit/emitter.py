"""Emits one node's observations in real time, on veth pairs in a network namespace of its own."""

import ctypes
import heapq
import json
import os
import socket
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

from .calls import draw_calls
from .plan import Clock, Plan
from .tls import TlsEncoder
from .traffic import CallScript, Track

CLONE_NEWNET = 0x40000000
# No node captures this interface. It is the baseline for the delay that capture adds to signaling.
CONTROL_INTERFACE = "control"


def run_ip_commands(namespace: str, commands: list[str]) -> None:
    subprocess.run(["ip", "-netns", namespace, "-batch", "-"], input="\n".join(commands).encode(), check=True)


def create_namespace(plan: Plan, node: str, namespace: str) -> None:
    commands = []
    for name in [*plan.get_interfaces(node), CONTROL_INTERFACE]:
        commands.append(f"link add {name} type veth peer name {name}-peer")
        for end in (name, f"{name}-peer"):
            commands += [f"link set {end} arp off", f"link set {end} up"]
    commands += [f"address add {plan.get_address(node, name)}/32 dev {name}"
                 for name in plan.get_interfaces(node)]
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    run_ip_commands(namespace, commands)


def open_sockets(namespace: str, interfaces: list[str]) -> dict[tuple[str, bool], socket.socket]:
    """Enters `namespace` and returns a packet socket for each (interface, is_outbound)."""
    with open(f"/run/netns/{namespace}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(f"setns to namespace {namespace} failed: {os.strerror(ctypes.get_errno())}")
    sockets = {}
    for name in interfaces:
        for is_outbound in (False, True):
            sockets[name, is_outbound] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
            sockets[name, is_outbound].bind((name if is_outbound else f"{name}-peer", 0))
    return sockets


def move_addresses(plan: Plan, node: str, namespace: str, clock: Clock) -> None:
    """Adds and deletes the addresses that move to or from `node`, at their times."""
    changes = []
    for move in plan.get_address_moves():
        if node in (move.node, move.standby):
            actions = ("add", "delete") if node == move.standby else ("delete", "add")
            changes += [(move.start, actions[0], move.node), (move.end, actions[1], move.node)]
    for due_time, action, relay in sorted(changes):
        time.sleep(max(0, due_time - clock.get_time()))
        run_ip_commands(namespace, [f"address {action} {plan.get_address(relay, name)}/32 dev {name}"
                                    for name in plan.get_interfaces(relay)])


def schedule_packets(plan: Plan, node: str, start: float) -> Iterator[tuple[float, Track, int]]:
    """Yields the time, track and packet index of the observations on `node` from `start` on."""
    calls = deque(call for call in draw_calls(plan) if node in call.get_nodes() and call.end + 5 > start)
    heap: list[tuple[float, int, int, int, Track]] = []
    while calls or heap:
        if calls and (not heap or calls[0].start <= heap[0][0]):
            call = calls.popleft()
            for track_index, track in enumerate(CallScript(plan, call).tracks):
                first = next((index for index in track.indexes if track.get_time(index) >= start), None)
                if track.node == node and first is not None:
                    heapq.heappush(heap, (track.get_time(first), call.index, track_index, first, track))
            continue
        due_time, call_index, track_index, index, track = heapq.heappop(heap)
        yield due_time, track, index
        index += track.indexes.step
        if index < track.indexes.stop:
            heapq.heappush(heap, (track.get_time(index), call_index, track_index, index, track))


def measure_send(sender: socket.socket, frame: bytes) -> int:
    """Returns the microseconds that sending takes, which include the tc hooks at both ends of the veth."""
    start = time.perf_counter_ns()
    sender.send(frame)
    return (time.perf_counter_ns() - start) // 1000


def emit_traffic(plan: Plan, node: str, namespace: str, record_directory: Path) -> None:
    """Sends what is due from 0.5 s after now, and logs each second's lateness and SIP send times.

    After a reboot, start the callcap node at least 1 s after this, so that it covers no skipped packet.
    """
    clock = Clock(plan, record_directory, node)
    sockets = open_sockets(namespace, [*plan.get_interfaces(node), CONTROL_INTERFACE])
    tls_encoder = TlsEncoder(plan, record_directory, node)
    os.nice(-15)
    threading.Thread(target=move_addresses, args=(plan, node, namespace, clock), daemon=True).start()
    packets = schedule_packets(plan, node, clock.get_time() + 0.5)
    with open(record_directory / f"emitter-{node}.jsonl", "a", buffering=1) as log:
        for second, group in groupby(packets, key=lambda packet: int(packet[0])):
            lateness = 0.0
            send_times = []
            for due_time, track, index in group:
                frame = track.build_frame(index)
                if (delay := due_time - clock.get_time()) > 0:
                    time.sleep(max(delay, 0.001))
                sender = sockets[track.interface, track.is_outbound]
                if track.tls_endpoints:
                    for is_outbound, segment in tls_encoder.build_frames(
                            track.tls_endpoints, track.is_outbound, track.build_payload(index)):
                        sockets[track.interface, is_outbound].send(segment)
                elif track.is_signaling:
                    control = sockets[CONTROL_INTERFACE, track.is_outbound]
                    send_times.append([measure_send(sender, frame), measure_send(control, frame)])
                else:
                    sender.send(frame)
                lateness = max(lateness, clock.get_time() - due_time)
            entry = {"node": node, "second": second, "lateness": lateness, "send_microseconds": send_times}
            log.write(json.dumps(entry) + "\n")
