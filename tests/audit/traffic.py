"""The ground truth: every observation of a call.

The proxy rewrites SDP to the relay's addresses. The relay sees neither SIP nor control messages.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby
from typing import NamedTuple

from .calls import FAILED_ATTEMPT_SECONDS, STALE_SENDER_SECONDS, Call
from .frames import Dialog, Endpoint, RtpSource, UdpFramer
from .plan import Plan

# Exceeds the clock error between machines, which emit their shares independently.
NETWORK_DELAY = 0.04
HOP_DELAY = NETWORK_DELAY + 0.0003
RTP_INTERVAL = 0.02
PACKETS_PER_REPORT = 200
PACKETS_IN_FLIGHT = 5
SIP_PORT = 5060
TLS_CONNECTION_SECONDS = 40
LATE_BYE_DELAYS_SECONDS = (3.5, 7.5, 15.5, 27.5)


class Socket(NamedTuple):
    """A UDP endpoint. `node` is empty outside the cluster."""

    host: str
    port: int
    node: str = ""
    interface: str = ""

    def get_endpoint(self, port_offset: int = 0) -> Endpoint:
        return self.host, self.port + port_offset


Hop = tuple[Socket, Socket]


@dataclass(frozen=True)
class Track:
    """Packets of one sender at one capture point. Packet `index` is due at origin + index * RTP_INTERVAL."""

    node: str
    interface: str
    is_outbound: bool
    is_signaling: bool
    origin: float
    indexes: range
    framer: UdpFramer
    build_payload: Callable[[int], bytes]
    # If set, the payloads are sent over TLS. The endpoints are the client's and the server's.
    tls_endpoints: tuple[Endpoint, Endpoint] | None = None

    def get_time(self, index: int) -> float:
        return self.origin + index * RTP_INTERVAL

    def build_frame(self, index: int) -> bytes:
        return self.framer.build_frame(index, self.build_payload(index))


def reverse_path(path: list[Hop]) -> list[Hop]:
    return [(destination, source) for source, destination in reversed(path)]


def uses_tls(plan: Plan, call: Call) -> bool:
    """True if the hop between the caller and the proxy uses TLS."""
    return "tls" in plan.features and call.index % 3 == 1


class CallScript:
    """Builds `tracks`, the observations of one call on all nodes."""

    def __init__(self, plan: Plan, call: Call) -> None:
        self.tracks: list[Track] = []
        self._plan = plan
        self._call = call
        self._deliveries: list[tuple[Socket, RtpSource, range]] = []
        self._generator = random.Random(call.key)
        self._caller = Socket(f"198.18.{200 + uses_tls(plan, call)}.{self._generator.randint(1, 20)}",
                              10000 + call.index % 12000 * 4)
        for attempt in range(len(call.gateways)):
            self._attempt = attempt
            self._add_attempt()

    def _get_socket(self, node: str, interface: str, port: int) -> Socket:
        return Socket(self._plan.get_address(node, interface), port, node, interface)

    def _get_signaling_path(self) -> list[Hop]:
        call = self._call
        return [(Socket(self._caller.host, SIP_PORT), self._get_socket(call.proxy, "access", SIP_PORT)),
                (self._get_socket(call.proxy, "core", SIP_PORT),
                 self._get_socket(call.gateways[self._attempt], "core", SIP_PORT))]

    def _get_media_path(self) -> list[Hop]:
        call = self._call
        return [(self._caller, self._get_socket(call.relay, "access", call.relay_ports[0])),
                (self._get_socket(call.relay, "core", call.relay_ports[1]),
                 self._get_socket(call.gateways[self._attempt], "core", call.gateway_ports[self._attempt]))]

    def _get_dialogs(self) -> list[Dialog]:
        call = self._call
        (caller, proxy_access), (proxy_core, gateway) = self._get_signaling_path()
        outer = Dialog(call.get_call_ids()[0], call.key[:10], f"{self._attempt}{call.key[10:18]}",
                       call.get_caller_number(), call.get_callee_number(), (caller.host,), proxy_access.host)
        if "headers" in self._plan.features:
            headers = f"X-Account: {call.get_account()}", f"X-Service: {call.get_service()}"
            outer = replace(outer, extra_headers=headers)
        if uses_tls(self._plan, call):
            outer = replace(outer, tls_host=caller.host)
        inner = replace(outer, via_hosts=(proxy_core.host, caller.host), server_host=gateway.host)
        if "b2bua" in call.features:
            inner = replace(inner, call_id=call.get_call_ids()[1 + self._attempt],
                            from_tag=f"{self._attempt}{call.key[14:]}", to_tag=outer.to_tag[::-1],
                            via_hosts=(proxy_core.host,),
                            extra_headers=(f"X-CID: {outer.call_id}", *outer.extra_headers))
        return [outer, inner]

    def _get_sdp_address(self, sender: Socket) -> Endpoint:
        if sender.node or "nat" not in self._call.features:
            return sender.get_endpoint()
        return "192.168.1.2", 4000 + sender.port % 4

    def _add_hop(self, hop: Hop, origin: float, indexes: range, build_payload: Callable[[int], bytes],
                 port_offset: int = 0) -> None:
        source, destination = hop
        framer = UdpFramer(source.get_endpoint(port_offset), destination.get_endpoint(port_offset))
        for point, delay in ((source, 0.0), (destination, NETWORK_DELAY)):
            if point.node and indexes:
                self._add_track(Track(point.node, point.interface, point is source, point.port == SIP_PORT,
                                      origin + delay, indexes, framer, build_payload,
                                      self._get_tls_endpoints(point)))

    def _get_tls_endpoints(self, point: Socket) -> tuple[Endpoint, Endpoint] | None:
        if not uses_tls(self._plan, self._call) or (point.interface, point.port) != ("access", SIP_PORT):
            return None
        client_port = 60000 + int(self._call.start / TLS_CONNECTION_SECONDS)
        return (self._caller.host, client_port), point.get_endpoint(1)

    def _add_track(self, track: Track) -> None:
        """Divides `track` among the nodes that own its address at the times of its packets."""
        moves = [move for move in self._plan.get_address_moves() if move.node == track.node]
        if not moves:
            self.tracks.append(track)
            return

        def find_owner(index: int) -> str:
            time = track.get_time(index)
            return next((move.standby for move in moves if move.start <= time < move.end), track.node)

        for owner, group in groupby(track.indexes, find_owner):
            owned_indexes = list(group)
            indexes = range(owned_indexes[0], owned_indexes[-1] + 1, track.indexes.step)
            self.tracks.append(replace(track, node=owner, indexes=indexes))

    def _add_datagram(self, hop: Hop, time: float, payload: bytes) -> None:
        self._add_hop(hop, time, range(1), lambda _: payload)

    def _add_message(self, time: float, method: str, sequence: int, status: int = 0, *, has_sdp: bool = False,
                     reaches_caller: bool = True) -> None:
        """Adds a request of the caller, or the gateway's response with `status`, on both hops."""
        path, media_path, dialogs = self._get_signaling_path(), self._get_media_path(), self._get_dialogs()
        if status:
            path, media_path, dialogs = reverse_path(path), reverse_path(media_path), dialogs[::-1]
        for hop_index, (hop, media_hop, dialog) in enumerate(zip(path, media_path, dialogs)):
            if reaches_caller or (hop[0].node and hop[1].node):
                media = self._get_sdp_address(media_hop[0]) if has_sdp else None
                self._add_datagram(hop, time + hop_index * HOP_DELAY,
                                   dialog.build_message(method, sequence, status, media))

    def _draw_source(self) -> RtpSource:
        return RtpSource(self._generator.getrandbits(32), self._generator.getrandbits(16),
                         "silence" in self._call.features)

    def _build_report(self, sender: Socket, source: RtpSource, index: int) -> bytes:
        """Has a block for each source that reached `sender` since its last report (RFC 3550, section 6.4)."""
        last_index = index - PACKETS_IN_FLIGHT
        return source.build_sender_report(index, [
            peer.build_report_block(min(last_index, indexes[-1]))
            for receiver, peer, indexes in self._deliveries
            if receiver == sender and indexes and indexes[0] <= last_index < indexes[-1] + PACKETS_PER_REPORT
        ])

    def _add_media(self, source: RtpSource, path: list[Hop], start: float, end: float) -> None:
        indexes = range(*(int((time - self._call.start) / RTP_INTERVAL) + 1 for time in (start, end)))
        self._deliveries.append((path[-1][1], source, indexes))
        for hop_index, hop in enumerate(path):
            origin = self._call.start + hop_index * HOP_DELAY
            self._add_hop(hop, origin, indexes, source.build_rtp)
            self._add_hop(hop, origin, indexes[PACKETS_PER_REPORT // 2::PACKETS_PER_REPORT],
                          partial(self._build_report, path[0][0], source), port_offset=1)

    def _add_attempt(self) -> None:
        call = self._call
        start = call.start + self._attempt * FAILED_ATTEMPT_SECONDS
        is_last = self._attempt == len(call.gateways) - 1
        is_answered = is_last and "rejected" not in call.features
        has_early_media = "early_media" in call.features
        final_time = call.answer if is_last else start + FAILED_ATTEMPT_SECONDS - 0.1
        status = 200 if is_answered else 486 if is_last else 503
        self._add_message(start, "INVITE", 1, has_sdp=True, reaches_caller=self._attempt == 0)
        self._add_message(start + 0.2, "INVITE", 1, 183 if has_early_media else 180, has_sdp=has_early_media)
        self._add_message(final_time, "INVITE", 1, status, has_sdp=is_answered, reaches_caller=is_last)
        self._add_message(final_time + 2 * HOP_DELAY * is_last, "ACK", 1, reaches_caller=is_last)
        callee_start = start + 0.2 if has_early_media else final_time
        if is_answered:
            self._add_conversation(callee_start)
        else:
            self._add_callee_media(self._draw_source(), callee_start, final_time)

    def _add_callee_media(self, source: RtpSource, start: float, end: float) -> None:
        self._add_media(source, reverse_path(self._get_media_path()), start, end)

    def _add_conversation(self, callee_start: float) -> None:
        call = self._call
        source, callee_source = self._draw_source(), self._draw_source()
        media_start = call.answer + 2 * HOP_DELAY
        if "reinvite" in call.features:
            offer_time = (call.answer + call.end) / 2
            move_time = offer_time + 4 * HOP_DELAY
            self._add_media(source, self._get_media_path(), media_start, move_time)
            old_port_end = call.end if "relay_ignores_reinvite" in call.features else move_time
            self._add_callee_media(callee_source, callee_start, old_port_end)
            callee_start = old_port_end
            self._caller = self._caller._replace(port=self._caller.port + 2)
            self._add_message(offer_time, "INVITE", 2, has_sdp=True)
            self._add_message(offer_time + 2 * HOP_DELAY, "INVITE", 2, 200, has_sdp=True)
            self._add_message(move_time, "ACK", 2)
            media_start = move_time
        self._add_media(source, self._get_media_path(), media_start, call.end)
        self._add_callee_media(callee_source, callee_start, call.end)
        if "stale_sender" in call.features:
            self._add_media(source, self._get_media_path()[:1], call.end, call.end + STALE_SENDER_SECONDS)
        self._add_message(call.end, "BYE", 3)
        self._add_message(call.end + 2 * HOP_DELAY, "BYE", 3, 200)
        if "late_bye" in self._plan.features and call.index % 9 == 0:
            self._add_late_bye(call.end + self._generator.choice(LATE_BYE_DELAYS_SECONDS))

    def _add_late_bye(self, time: float) -> None:
        """The caller has not received the response, so it repeats its BYE, and the proxy its response."""
        hop, dialog = self._get_signaling_path()[0], self._get_dialogs()[0]
        self._add_hop(hop, time, range(1, 2), lambda _: dialog.build_message("BYE", 3, 0, None))
        self._add_hop((hop[1], hop[0]), time + HOP_DELAY, range(1, 2),
                      lambda _: dialog.build_message("BYE", 3, 200, None))


# The capture point "<node>/<interface>", whether the frame is outbound, and its bytes.
Observation = tuple[str, bool, bytes]


class Emission(NamedTuple):
    """When and where an observation is due. Each node emits in the sort order of this tuple."""

    time: float
    track_index: int
    node: str
    is_signaling: bool


def compute_truth(plan: Plan, call: Call) -> dict[Observation, Emission]:
    truth = {}
    for track_index, track in enumerate(CallScript(plan, call).tracks):
        point = f"{track.node}/{track.interface}"
        for index in track.indexes:
            truth[point, track.is_outbound, track.build_frame(index)] = Emission(
                track.get_time(index), track_index, track.node, track.is_signaling)
    return truth
