"""Performs one planned call, and returns the record of what its endpoints sent and received."""

import asyncio
import dataclasses
import time

from tests.carrier.media import MediaLog
from tests.carrier.routing import Routing
from tests.carrier.sip import wait_for_event
from tests.carrier.user_agent import Callee, Caller

# Audio that is sent this close to the answer, a renegotiation or the end may be lost in a healthy call.
TRANSITION_SECONDS = 0.15


class CallRunner:
    """`media` is the caller's running session from its previous call, or None."""

    def __init__(self, worker, call, media, keeps_media):
        self.call, seed = call, f"{worker.seed} {call.index}"
        self.routing = Routing(call, worker.stacks[call.caller.host].address[1])
        self.caller = Caller(worker, call, self.routing, seed, media)
        self.caller.keeps_media = keeps_media
        self.callees = [
            Callee(worker, attempt, self.routing, f"{seed} {index}")
            for index, attempt in enumerate(call.attempts)
        ]
        self.agents = [self.caller, *self.callees]
        if media:
            media.log, media.codec, media.is_fax = MediaLog(), call.caller.codec, False
        # The caller and the callee of the established dialog.
        self.parties = []
        self.start_time, self.answer_time, self.hangup_time = time.time(), None, 0
        self.transitions, self.caller_timestamp = [], self.caller.media.timestamp

    async def run_call(self):
        if await self.caller.place_call():
            self.answer_time = time.time()
            self.parties = [
                self.caller,
                next(callee for callee in self.callees if callee.tag in self.caller.dialog.remote_header),
            ]
            await self.run_conversation()
            self.hangup_time = time.time()
            await self.hang_up()
        self.caller.end_call()
        for callee in self.callees:
            if callee.invite and not await wait_for_event(callee.has_ended, 5) and callee.dialog:
                await callee.send_bye(callee.dialog)
            callee.end_call()

    async def run_conversation(self):
        call = self.call
        if call.fault == "stops_sending":
            media = self.parties[call.fault_side].media
            await asyncio.sleep(3)
            while media.is_pausing:
                await asyncio.sleep(0.1)
            media.is_disconnected = True
            await asyncio.sleep(call.talk_seconds - 3)
            return
        await asyncio.sleep(call.talk_seconds)
        if all(event.is_set() for event in self.parties[1].acknowledgements.values()):
            for change in call.changes:
                await self.apply_change(change, self.parties[change.side], self.parties[1 - change.side])
                await asyncio.sleep(change.seconds)

    async def renegotiate_media(self, agent, method, has_offer=True):
        start_time = time.time()
        has_succeeded = await agent.renegotiate_media(method, has_offer)
        self.transitions.append((start_time, time.time()))
        return has_succeeded

    async def apply_change(self, change, agent, peer):
        media = agent.media
        match change.kind:
            case "move" | "rejected_move":
                peer.rejects_offer = change.kind == "rejected_move"
                previous_pair, media.announced_pair = media.announced_pair, media.open_pair()
                has_moved = await self.renegotiate_media(agent, change.method)
                media.keep_only_pair(media.announced_pair if has_moved else previous_pair)
                peer.rejects_offer = False
                if has_moved and change.variant % 2:
                    media.restart_stream()
            case "hold":
                media.direction = ("sendonly", "inactive", "zero_address")[change.variant % 3]
                await self.renegotiate_media(agent, change.method)
                await asyncio.sleep(1.5 * change.seconds)
                if media.direction == "inactive" and change.variant % 2:
                    media.sequence_number += 5000
                media.direction = "sendrecv"
                await self.renegotiate_media(agent, change.method)
            case "refresh":
                await self.renegotiate_media(agent, change.method)
            case "offerless_refresh":
                await self.renegotiate_media(agent, "INVITE", has_offer=False)
            case "codec":
                media.codec = peer.media.codec = "PCMA" if media.codec == "PCMU" else "PCMU"
                await self.renegotiate_media(agent, change.method)
            case "fax":
                media.is_fax, media.rtp_destination = True, None
                await self.renegotiate_media(agent, "INVITE")
            case "video" if not media.video:
                media.add_video()
                await self.renegotiate_media(agent, change.method)
            case "dtmf":
                for _ in range(1 + change.variant):
                    media.queue_dtmf_digit()
                    await asyncio.sleep(0.35)
            case "info":
                await agent.send_request(
                    "INFO",
                    agent.dialog,
                    {"Content-Type": "application/dtmf-relay"},
                    f"Signal={change.variant}\r\nDuration=160\r\n",
                )
            case "announce":
                await agent.send_request(
                    "INFO", agent.dialog, self.routing.make_headers(agent.party, plays_announcement=True)
                )
            case "new_ssrc":
                media.restart_stream()
            case "timestamp_jump":
                media.timestamp, media.has_marker = agent.random.getrandbits(32), True
            case "source_port":
                media.sending_pair = media.open_pair()

    async def hang_up(self):
        agent, peer = self.parties[self.call.ending_side], self.parties[1 - self.call.ending_side]
        match self.call.ending:
            case "bye":
                await agent.send_bye(agent.dialog)
            case "crossing_byes":
                await asyncio.gather(agent.send_bye(agent.dialog), peer.send_bye(peer.dialog))
            case "unanswered_bye":
                peer.ignores_bye = True
                await agent.send_bye(agent.dialog)
        agent.end_call()
        peer.end_call()

    def count_audio(self, sender_log, receiver_log):
        """Counts the audio packets of one direction between the answer and the end."""
        packets = [
            (send_time, frame_id in receiver_log.received_frame_ids)
            for send_time, frame_id in sender_log.due_audio
            if self.answer_time <= send_time <= self.hangup_time - TRANSITION_SECONDS
        ]
        steady_packets = [
            is_received
            for send_time, is_received in packets
            if not any(
                start - TRANSITION_SECONDS <= send_time <= end + TRANSITION_SECONDS
                for start, end in ((0, self.answer_time), *self.transitions)
            )
        ]
        return {
            "due": len(steady_packets),
            "received": sum(steady_packets),
            "lost_with_transitions": sum(not is_received for _, is_received in packets),
        }

    async def make_record(self, logs):
        """`logs` has each agent's MediaLog of this call."""
        for agent in self.agents:
            await agent.has_stopped_media.wait()
        party_logs = [logs[agent] for agent in self.parties]
        # Without a BYE, the call ends when the second party stops sending.
        stale_seconds = [
            agent.party.stale_seconds for agent in self.parties if self.call.ending == "no_bye"
        ] or [0]
        return {
            "index": self.call.index,
            "plan": dataclasses.asdict(self.call),
            "call_ids": list(dict.fromkeys(call_id for agent in self.agents for call_id in agent.call_ids)),
            "tags": [agent.tag for agent in self.agents],
            "start_time": self.start_time,
            "first_sdp_time": self.caller.first_sdp_time,
            "answer_time": self.answer_time,
            "end_time": max(
                self.hangup_time + max(stale_seconds), *(agent.end_time for agent in self.agents)
            ),
            "one_sided_seconds": max(stale_seconds) - min(stale_seconds),
            "max_lateness_seconds": max(log.max_lateness_seconds for log in logs.values()),
            "audio": [self.count_audio(*pair) for pair in zip(party_logs, party_logs[::-1])],
            "caller_timestamp": self.caller_timestamp,
            "callee_ssrcs": [ssrc for callee in self.callees for ssrc in logs[callee].ssrcs],
            "ssrcs": [ssrc for log in logs.values() for ssrc in log.ssrcs],
            "suffixes": b"".join(log.suffixes for log in logs.values()).hex(),
            "positions": b"".join(log.positions for log in logs.values()).hex(),
        }
