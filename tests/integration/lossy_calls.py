"""Generates consecutive calls on reused ports, and removes packets from their capture."""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from socket import inet_aton

from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, Endpoint, LabelledCapture, format_sdp

CALL_COUNT = 6
Frame = tuple[float, bytes, str]


@dataclass
class CallPlan:
    name: str
    start: float
    answer: float  # Or the start of the early media of a rejected call.
    move: float | None  # The time of a re-INVITE that changes the caller's port.
    end: float
    port_index: int
    is_rejected: bool
    identifiers: dict[str, str]


def draw_plans(generator: random.Random, reuses_identifiers: bool) -> list[CallPlan]:
    """Calls with one Call-ID and From tag are consecutive, and have different callees."""
    plans, free_times = [], [0, 0.4]
    for number in range(CALL_COUNT):
        port_index = generator.randrange(2)
        start = free_times[port_index] + generator.choice([0.3, 1.5, 12])
        answer = start + generator.choice([0.1, 2])
        end = free_times[port_index] = answer + generator.choice([1, 4, 13])
        is_rejected = generator.random() < 0.15
        move = (answer + end) / 2 if generator.random() < 0.2 and not is_rejected else None
        identifiers = {"to_number": f"4420794600{number:02}"}
        if reuses_identifiers:
            identifiers |= {"call_id": f"constant-{port_index}", "from_tag": f"tag-{port_index}",
                            "from_number": f"1202555010{port_index}"}
        plans.append(
            CallPlan(f"call{number}", start, answer, move, end, port_index, is_rejected, identifiers))
    return plans


def draw_party(generator: random.Random, plan: CallPlan, host: str) -> tuple[Endpoint, Endpoint]:
    """Returns a socket that other calls use too, and its address in SDP, which can be behind a NAT."""
    socket = host, 4000 + 8 * plan.port_index + 2 * generator.randrange(2)
    private_address = f"192.168.{host[-1]}.{2 + int(plan.name.removeprefix('call'))}"
    return socket, generator.choice([socket, socket, (private_address, 5000)])


def move_port(endpoint: Endpoint) -> Endpoint:
    return endpoint[0], endpoint[1] + 4


def send_setup_response(dialog: Dialog, plan: CallPlan, delay: float, media: Endpoint) -> None:
    if plan.is_rejected:
        dialog.send_message(plan.answer + delay, "INVITE", 183, media)
    else:
        dialog.send_answer(plan.answer + delay, media)


def send_end(dialog: Dialog, plan: CallPlan, delay: float, is_from_callee: bool) -> None:
    if plan.is_rejected:
        dialog.send_message(plan.end + delay, "INVITE", 486)
        dialog.send_message(plan.end + delay + 0.001, "ACK")
    else:
        dialog.send_bye(plan.end + delay, is_from_callee)


def send_reinvite(dialog: Dialog, time: float, offer: Endpoint, answer: Endpoint,
                  is_from_callee: bool) -> None:
    dialog.send_message(time, "INVITE", 0, offer, 2, is_from_callee)
    dialog.send_message(time + 0.02, "INVITE", 200, answer, 2, is_from_callee)
    dialog.send_message(time + 0.03, "ACK", 0, None, 2, is_from_callee)


def send_media(capture: LabelledCapture, plan: CallPlan, party: Endpoint, *path: Endpoint) -> None:
    capture.send_audio(plan.name, plan.answer + 0.05, plan.move or plan.end, party, *path)
    if plan.move:
        capture.send_audio(plan.name, plan.move + 0.05, plan.end, move_port(party), *path)


def send_server_call(capture: LabelledCapture, generator: random.Random, plan: CallPlan) -> None:
    """The server is the caller or the callee, and has the media."""
    host, step = generator.choice([CALLER, CALLEE]), generator.choice([1, -1])
    if "call_id" in plan.identifiers:
        host, step = CALLER, (1, -1)[plan.port_index]
    local = SERVER, 30000 + 2 * plan.port_index
    remote, announced = draw_party(generator, plan, host)
    dialog = Dialog(capture, plan.name, *(host, SERVER)[::step], **plan.identifiers)
    offer, answer = (announced, local)[::step]
    dialog.send_invite(plan.start, offer)
    send_setup_response(dialog, plan, 0, answer)
    if plan.move:
        send_reinvite(dialog, plan.move, move_port(announced), local, is_from_callee=step == -1)
    send_media(capture, plan, remote, local)
    send_end(dialog, plan, 0, generator.random() < 0.5)


def send_relayed_call(capture: LabelledCapture, generator: random.Random, plan: CallPlan) -> None:
    """The server is a proxy that controls a relay."""
    caller_side, callee_side = ((RELAY, port + 4 * plan.port_index) for port in (30000, 30002))
    caller, caller_sdp = draw_party(generator, plan, CALLER)
    callee, callee_sdp = draw_party(generator, plan, CALLEE)
    route = f"Record-Route: <sip:{SERVER};lr>\r\n"
    incoming = Dialog(capture, plan.name, CALLER, SERVER, **plan.identifiers)
    outgoing = replace(incoming, caller=SERVER, callee=CALLEE, previous_hop=incoming, invite_headers=route)
    names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
    tags = names | {"to-tag": incoming.to_tag}

    def send_command(time: float, command: str, fields: dict[str, str], media: Endpoint,
                     reply: Endpoint) -> None:
        capture.send_ng(plan.name, time, {"command": command, "sdp": format_sdp(media)} | fields, reply)

    incoming.send_invite(plan.start, caller_sdp)
    send_command(plan.start + 0.002, "offer", names, caller_sdp, callee_side)
    outgoing.send_invite(plan.start + 0.005, callee_side)
    send_setup_response(outgoing, plan, 0, callee_sdp)
    send_command(plan.answer + 0.002, "answer", tags, callee_sdp, caller_side)
    send_setup_response(incoming, plan, 0.005, caller_side)
    if plan.move:
        send_reinvite(incoming, plan.move, move_port(caller_sdp), caller_side, False)
        send_command(plan.move + 0.002, "offer", tags, move_port(caller_sdp), callee_side)
        send_reinvite(outgoing, plan.move + 0.005, callee_side, callee_sdp, False)
        send_command(plan.move + 0.016, "answer", tags, callee_sdp, caller_side)
    send_media(capture, plan, caller, caller_side, callee_side, callee)
    is_from_callee = plan.is_rejected or generator.random() < 0.5
    for dialog, delay in zip((incoming, outgoing), (0.005, 0) if is_from_callee else (0, 0.005)):
        send_end(dialog, plan, delay, is_from_callee)
    capture.send_ng(plan.name, plan.end + 0.002, {"command": "delete"} | names)


def is_rtp(ip_packet: bytes) -> bool:
    return ip_packet[28] == 0x80


def get_flow(ip_packet: bytes) -> bytes:
    """Returns the addresses and ports."""
    return ip_packet[12:24]


Filter = Callable[[Frame], bool]


def draw_message_filter(generator: random.Random, _: list[CallPlan]) -> Filter:
    share = generator.choice([0.05, 0.2, 0.5])
    return lambda frame: is_rtp(frame[1]) or generator.random() > share


def draw_packet_filter(generator: random.Random, _: list[CallPlan]) -> Filter:
    share = generator.choice([0.05, 0.3, 0.7])
    return lambda _: generator.random() > share


def draw_direction_filter(generator: random.Random, plans: list[CallPlan]) -> Filter:
    """Removes what one host sends in each of three calls."""
    hosts = [CALLER, CALLEE, SERVER, RELAY]
    senders = {(generator.choice(plans).name, inet_aton(generator.choice(hosts))) for _ in range(3)}
    return lambda frame: (frame[2], frame[1][12:16]) not in senders


def draw_interval_filter(generator: random.Random, plans: list[CallPlan]) -> Filter:
    starts = [generator.uniform(0, max(plan.end for plan in plans)) for _ in range(generator.randint(1, 3))]
    intervals = [(start, start + generator.choice([0.5, 3, 15])) for start in starts]
    return lambda frame: not any(start <= frame[0] < end for start, end in intervals)


def make_lossy_capture(seed: int, has_relay: bool, reuses_identifiers: bool,
                       draw_filter: Callable[[random.Random, list[CallPlan]], Filter]
                       ) -> tuple[LabelledCapture, set[tuple[str, bytes]]]:
    """Also returns each call's flows, as its name and a result of get_flow."""
    generator, capture = random.Random(seed), LabelledCapture()
    plans = draw_plans(generator, reuses_identifiers)
    for plan in plans:
        (send_relayed_call if has_relay else send_server_call)(capture, generator, plan)
    flows = {(call, get_flow(packet)) for frames in capture.frames.values() for _, packet, call in frames}
    is_captured = draw_filter(generator, plans)
    for host in generator.choice([[SERVER], [SERVER, RELAY], [RELAY]]) if has_relay else [SERVER]:
        capture.frames[host] = list(filter(is_captured, capture.frames[host]))
    return capture, flows
