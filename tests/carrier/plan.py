"""Draws what each call does from a seed."""

import random
from dataclasses import dataclass, field

from tests.carrier.topology import GATEWAYS, NAT_ROUTERS, PROXIES

CALLER, CALLEE = 0, 1
# Faults of the party that sends the affected audio. The others apply to the party that receives it.
SENDER_FAULTS = ("silent", "stops_sending", "sender_loss")
FAULTS = (
    *SENDER_FAULTS,
    "both_silent",
    "dropped_in_network",
    "network_loss",
    "not_forwarded",
    "port_unreachable",
    "private_address",
)
# The receivers for which a fault leaves evidence on a machine with a sniffer.
FAULT_RECEIVERS = {
    "dropped_in_network": GATEWAYS,
    "network_loss": GATEWAYS,
    "not_forwarded": (*GATEWAYS, "customer", "terminator"),
    "port_unreachable": ("gw1", "customer"),
    "private_address": tuple(NAT_ROUTERS),
}
CALLER_WEIGHTS = {
    "customer": 30,
    "private1": 18,
    "private2": 18,
    "terminator": 8,
    "gw1": 9,
    "gw2": 9,
    "gw3": 8,
}
CALLEE_WEIGHTS = {
    "gw1": 23,
    "gw2": 23,
    "gw3": 20,
    "terminator": 16,
    "customer": 8,
    "private1": 5,
    "private2": 5,
}
CHANGE_WEIGHTS = {
    "move": 25,
    "hold": 25,
    "refresh": 10,
    "offerless_refresh": 6,
    "dtmf": 22,
    "info": 4,
    "fax": 6,
    "codec": 5,
    "new_ssrc": 5,
    "timestamp_jump": 4,
    "rejected_move": 4,
    "announce": 3,
    "source_port": 2,
    "video": 3,
}


@dataclass
class Party:
    host: str
    transport: str
    codec: str
    packet_ms: int
    rtcp: str  # "adjacent", "attribute", "mux" or "none".
    audio: str  # "continuous", "suppressed" (with comfort noise) or "digital_silence".
    stale_seconds: float  # How long it sends after its call has ended.
    has_constant_header: bool  # Each call has the same SSRC, first sequence number and timestamp, as in SIPp.
    has_compact_headers: bool
    has_rtpmap: bool
    sends_rtcp_bye: bool
    sends_stun: bool  # As a NAT keepalive, before its first RTP packet and then every 3 s.
    disorder: str  # What the access network does to 5% of its packets: "none", "reorder" or "duplicate".
    has_srtp: bool = False
    fault: str | None = None


@dataclass
class Attempt:
    """One callee's handling of the INVITE."""

    party: Party
    status: int | None  # None for no response at all.
    ring_seconds: float
    early_media: str  # "none", "with_sdp", "before_sdp" or "without_sdp".
    is_reliable: bool
    moves_at_answer: bool
    answers_at_cancel: bool


@dataclass
class Change:
    """What one side does in mid-call, and for how long the call then continues."""

    kind: str
    side: int
    method: str
    variant: int
    seconds: float


@dataclass
class Call:
    index: int
    start_seconds: float
    caller: Party
    attempts: list
    fork: str  # "none", "serial", "parallel", or "redirect" if the caller itself makes the second attempt.
    hops: list  # The name and the relay set of each proxy, from the caller's side. Set 0 is no relay.
    is_challenged: bool
    has_late_offer: bool
    has_large_invite: bool
    sends_early_media: bool
    cancel_seconds: float | None
    lost_ack_count: int
    talk_seconds: float
    ending: str  # "bye", "crossing_byes", "unanswered_bye" or "no_bye".
    ending_side: int
    changes: list = field(default_factory=list)
    has_video: bool = False
    fault: str | None = None
    fault_side: int = CALLER  # The sender of the affected audio.
    # If set, the call starts this long after the previous one, whose caller never stops sending.
    redial_seconds: float | None = None


class Planner(random.Random):
    def draw_flag(self, probability):
        return self.random() < probability

    def draw_key(self, weights, excluded=()):
        keys = [key for key in weights if key not in excluded]
        return self.choices(keys, [weights[key] for key in keys])[0]

    def draw_party(self, host, codec):
        return Party(
            host=host,
            transport=self.draw_key({"udp": 85, "tcp": 15}),
            codec=codec,
            packet_ms=self.draw_key({20: 85, 30: 10, 40: 5}),
            rtcp=self.draw_key({"adjacent": 55, "attribute": 10, "mux": 15, "none": 20}),
            audio=self.draw_key({"continuous": 80, "suppressed": 10, "digital_silence": 10}),
            stale_seconds=self.draw_key({0: 70, self.uniform(0, 0.3): 24, self.uniform(0.5, 8): 6}),
            has_constant_header=False,
            has_compact_headers=self.draw_flag(0.1),
            has_rtpmap=self.draw_flag(0.9),
            sends_rtcp_bye=self.draw_flag(0.3),
            sends_stun=self.draw_flag(0.2 if host in NAT_ROUTERS else 0),
            disorder=self.draw_key({"none": 94, "reorder": 4, "duplicate": 2})
            if host not in GATEWAYS
            else "none",
        )

    def draw_attempt(self, party, status):
        early_media = self.draw_key({"none": 45, "with_sdp": 25, "before_sdp": 18, "without_sdp": 12})
        return Attempt(
            party,
            status,
            self.uniform(0.1, 1.5 if early_media == "none" else 4),
            early_media,
            is_reliable=self.draw_flag(0.2),
            moves_at_answer=self.draw_flag(0.1),
            answers_at_cancel=self.draw_flag(0.2),
        )

    def draw_attempts(self, fork, codec):
        statuses = [self.draw_key({200: 88, 486: 5, 404: 2, 503: 3, 603: 1, None: 1})]
        if fork == "serial":
            statuses.insert(0, self.draw_key({503: 85, None: 15}))
        elif fork == "redirect":
            statuses.insert(0, self.draw_key({302: 70, 503: 30}))
        elif fork == "parallel":
            statuses.insert(self.randrange(2), self.draw_key({200: 70, 486: 30}))
        attempts = []
        for status in statuses:
            host = self.draw_key(CALLEE_WEIGHTS, [attempt.party.host for attempt in attempts])
            attempts.append(self.draw_attempt(self.draw_party(host, codec), status))
        return attempts

    def draw_hops(self, parties):
        proxies = self.sample(PROXIES, self.draw_key({1: 80, 2: 20}))
        relays = [self.randint(1, 3), 0][:len(proxies)]
        if len(proxies) == 2 and self.draw_flag(0.3):
            relays = self.sample((1, 2, 3), 2)
        elif self.draw_flag(0.2) and not any(party.host in NAT_ROUTERS for party in parties):
            relays[0] = 0
        self.shuffle(relays)
        return list(zip(proxies, relays))

    def draw_changes(self):
        changes = [
            Change(
                self.draw_key(CHANGE_WEIGHTS),
                self.randrange(2),
                self.draw_key({"INVITE": 70, "UPDATE": 30}),
                self.randrange(6),
                self.uniform(0.5, 2.5),
            )
            for _ in range(self.draw_key({0: 60, 1: 27, 2: 9, 3: 4}))
        ]
        kinds = [change.kind for change in changes]
        return changes[:kinds.index("fax") + 1] if "fax" in kinds else changes

    def draw_media_processing(self, call):
        callees = [attempt.party for attempt in call.attempts]
        has_relay = any(relay for _, relay in call.hops)
        kind = self.draw_key(
            {"none": 74, "srtp": 8, "constant_header": 4, "bridged_srtp": 5, "transcoding": 9}
        )
        if kind == "srtp":
            for party in call.caller, *callees:
                party.has_srtp = True
        elif kind == "bridged_srtp" and has_relay:
            for party in self.choice(([call.caller], callees)):
                party.has_srtp = True
        elif kind == "transcoding" and has_relay:
            call.caller.codec = "PCMA" if call.caller.codec == "PCMU" else "PCMU"
        elif kind == "constant_header":
            # Only a unique payload tells the call of such a packet.
            call.changes = [change for change in call.changes if change.kind not in ("dtmf", "announce")]
            for party in self.choice(([call.caller], [call.caller, *callees])):
                party.has_constant_header, party.audio = True, "continuous"
        if kind != "none":
            call.changes = [change for change in call.changes if change.kind not in ("fax", "codec", "video")]
        elif any(change.kind == "fax" for change in call.changes):
            call.changes = [change for change in call.changes if change.kind != "video"]
        else:
            call.has_video = self.draw_flag(0.04)

    def draw_call(self, index, start_seconds, caller_host):
        codec = self.draw_key({"PCMU": 60, "PCMA": 28, "G729": 12})
        caller = self.draw_party(caller_host, codec)
        fork = self.draw_key({"none": 73, "serial": 15, "parallel": 8, "redirect": 4})
        attempts = self.draw_attempts(fork, codec)
        endings = {"bye": 88, "crossing_byes": 3, "unanswered_bye": 4, "no_bye": 5}
        # A call without a BYE has an observable end only if a node sees its media.
        is_visible = all(
            attempt.party.host != caller_host and {caller_host, attempt.party.host} & set(GATEWAYS)
            for attempt in attempts
        )
        return Call(
            index,
            start_seconds,
            caller,
            attempts,
            fork,
            hops=self.draw_hops([caller, *(attempt.party for attempt in attempts)]),
            is_challenged=self.draw_flag(0.15),
            has_late_offer=self.draw_flag(0.08),
            has_large_invite=self.draw_flag(0.05),
            sends_early_media=self.draw_flag(0.6),
            cancel_seconds=self.uniform(0.05, 3) if self.draw_flag(0.25) else None,
            lost_ack_count=self.draw_key({0: 94, 1: 3, 2: 1, 99: 2}),
            talk_seconds=self.draw_key(
                {self.uniform(0.1, 1): 20, self.uniform(1, 4): 72, self.uniform(4, 12): 8}
            ),
            ending=self.draw_key(endings, () if is_visible else ("no_bye",)),
            ending_side=self.randrange(2),
        )

    def inject_fault(self, call):
        """Makes `call` an answered call through a relay that lasts long enough to show an audio fault."""
        call.fault, call.fault_side = self.choice(FAULTS), self.randrange(2)
        call.attempts, call.fork, call.cancel_seconds = call.attempts[-1:], "none", None
        call.attempts[0].status, call.lost_ack_count, call.ending = 200, 0, "bye"
        call.hops = [(call.hops[0][0], self.randint(1, 3))]
        call.talk_seconds = self.uniform(15, 20) if call.fault == "stops_sending" else self.uniform(6, 10)
        parties = [call.caller, call.attempts[0].party]
        sender, receiver = parties[call.fault_side], parties[1 - call.fault_side]
        if call.fault == "both_silent":
            sender.fault = receiver.fault = "silent"
        elif call.fault in SENDER_FAULTS:
            sender.fault = call.fault
        else:
            receiver.fault, receiver.host = call.fault, self.choice(FAULT_RECEIVERS[call.fault])
        if call.fault == "private_address":
            sender.host = self.choice(GATEWAYS)


def plan_calls(seed, call_count, call_rate):
    """Returns lists of calls. The calls of one list share their caller's media sender."""
    planner, sequences, start_seconds = Planner(f"calls {seed}"), [], 0
    for index in range(call_count):
        start_seconds += planner.expovariate(call_rate)
        previous = sequences[-1][-1] if sequences else None
        if (
            previous
            and not (
                previous.fault
                or previous.caller.has_srtp
                or previous.caller.has_constant_header
                or previous.ending == "no_bye"
            )
            and planner.draw_flag(0.025)
        ):
            call = planner.draw_call(index, start_seconds, previous.caller.host)
            call.caller, call.redial_seconds = previous.caller, planner.uniform(0.05, 1.5)
            for attempt in call.attempts:
                attempt.party.codec = call.caller.codec
            if any(relay for _, relay in previous.hops):
                call.hops = previous.hops
            sequences[-1].append(call)
            continue
        call = planner.draw_call(index, start_seconds, planner.draw_key(CALLER_WEIGHTS))
        if planner.draw_flag(0.08):
            planner.inject_fault(call)
        else:
            call.changes = planner.draw_changes()
            if planner.draw_flag(0.01):
                call.talk_seconds += min(
                    planner.uniform(20, 90), max(0, call_count / call_rate - start_seconds)
                )
        planner.draw_media_processing(call)
        sequences.append([call])
    return sequences
