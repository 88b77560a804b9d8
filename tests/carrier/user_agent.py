"""The SIP behaviour of callers and callees."""

import asyncio
import random
import re
import time
from dataclasses import dataclass

from tests.carrier.media import MediaSession
from tests.carrier.sip import Message, make_hop_request, make_response, retransmit_until, wait_for_event
from tests.carrier.topology import get_address


@dataclass
class Dialog:
    call_id: str
    local_header: str
    remote_header: str
    remote_uri: str
    routes: list
    has_ended: bool = False


def get_contact_uri(message):
    return re.search(r"<(.*)>", message.get_header("Contact"))[1]


def get_record_routes(message):
    return re.findall(r"<[^>]*>", ",".join(message.get_headers("Record-Route")))


class UserAgent:
    """One party of a call. `routing` supplies the headers that tell the proxies how to route a request."""

    def __init__(self, worker, party, routing, seed, media=None):
        self.worker, self.party, self.routing, self.random = worker, party, routing, random.Random(seed)
        self.stack = worker.stacks[party.host]
        self.media = media or MediaSession(
            party, self.stack.sockets, worker.clock, random.Random(f"media {seed}")
        )
        self.tag, self.sequence_number = self.draw_token(6), self.random.randrange(1, 9999)
        self.contact = "<sip:line@{}:{};transport={}>".format(*self.stack.address, party.transport)
        self.dialog, self.call_ids, self.end_time = None, [], 0
        self.ignores_bye = self.rejects_offer = self.keeps_media = False
        self.responses, self.acknowledgements = {}, {}
        self.has_ended, self.has_stopped_media = asyncio.Event(), asyncio.Event()
        self.stack.request_handlers[self.tag] = self.handle_request

    def draw_token(self, size):
        return self.random.randbytes(size).hex()

    def make_request(self, method, dialog, headers=(), body="", sequence_number=None):
        self.sequence_number += sequence_number is None
        via = "SIP/2.0/{} {}:{};rport;branch=z9hG4bK{}".format(
            self.get_next_hop(dialog)[1].upper(), *self.stack.address, self.draw_token(8)
        )
        fields = {
            "Max-Forwards": "70",
            "From": dialog.local_header,
            "To": dialog.remote_header,
            "Call-ID": dialog.call_id,
            "CSeq": f"{sequence_number or self.sequence_number} {method}",
            **({"Contact": self.contact} if method in ("INVITE", "UPDATE") else {}),
            **self.routing.make_headers(self.party),
            **dict(headers),
        }
        return Message(
            f"{method} {dialog.remote_uri} SIP/2.0",
            [("Via", via), *(("Route", route) for route in dialog.routes), *fields.items()],
            body,
        )

    def get_next_hop(self, dialog):
        if not dialog.routes:
            return (
                get_address(self.routing.first_proxy, self.stack.sockets.endpoint.network),
                self.party.transport,
            )
        return re.search(r"sip:([\d.]+)", dialog.routes[0])[1], "tcp" if "=tcp" in dialog.routes[0] else "udp"

    def send_message(self, message, dialog):
        self.stack.send_data(message.encode(self.party.has_compact_headers), *self.get_next_hop(dialog))

    async def run_transaction(self, request, dialog, handle_response=lambda response: None):
        return await self.stack.run_transaction(
            request,
            lambda message: self.send_message(message, dialog),
            self.get_next_hop(dialog)[1] == "tcp",
            handle_response,
        )

    async def send_request(self, method, dialog, headers=(), body=""):
        return await self.run_transaction(self.make_request(method, dialog, headers, body), dialog)

    def make_ack(self, dialog, response, has_answer):
        body = self.media.format_sdp(is_offer=False) if has_answer else ""
        return self.make_request("ACK", dialog, body=body, sequence_number=response.sequence_number)

    async def renegotiate_media(self, method, has_offer=True):
        """Sends a re-INVITE or UPDATE, and returns whether it succeeded."""
        acks = []

        def handle_response(response):
            if response.status == 200 and not acks and not self.has_ended.is_set():
                self.media.apply_sdp(response.body)
                acks.append(self.make_ack(self.dialog, response, not has_offer))
            if response.status == 200 and method == "INVITE" and acks:
                self.send_message(acks[0], self.dialog)

        body = self.media.format_sdp(is_offer=True) if has_offer else ""
        await self.run_transaction(
            self.make_request(method, self.dialog, body=body), self.dialog, handle_response
        )
        return bool(acks)

    async def send_bye(self, dialog):
        if not dialog.has_ended:
            dialog.has_ended, self.end_time = True, time.time()
            if dialog is self.dialog:
                self.end_call()
            await self.send_request("BYE", dialog)

    def end_call(self):
        if not self.has_ended.is_set():
            self.has_ended.set()
            self.worker.start_task(self.stop_media())

    async def stop_media(self):
        if not self.keeps_media:
            await asyncio.sleep(self.party.stale_seconds if self.media.is_sending else 0)
            self.media.close()
        self.media.close_video()
        self.has_stopped_media.set()

    def send_response(self, request, status, headers=(), body=""):
        if request.method in ("INVITE", "UPDATE") and 100 < status < 300:
            headers = [*headers, ("Contact", self.contact)]
        data = make_response(request, status, self.tag, headers, body).encode(self.party.has_compact_headers)
        self.responses[request.branch, request.method] = data
        request.send_reply(data)
        if request.method == "INVITE" and status == 200:
            event = self.acknowledgements[request.sequence_number] = asyncio.Event()
            self.worker.start_task(
                retransmit_until(event, lambda: self.has_ended.is_set() or request.send_reply(data))
            )

    def handle_request(self, request):
        self.call_ids.append(request.get_header("Call-ID"))
        key = request.branch, request.method
        if request.method == "ACK":
            self.handle_ack(request)
        elif key not in self.responses:
            self.responses[key] = None
            self.handle_new_request(request)
        elif self.responses[key]:
            request.send_reply(self.responses[key])

    def handle_ack(self, request):
        event = self.acknowledgements.get(request.sequence_number)
        if event and not event.is_set():
            event.set()
            if request.body and not self.has_ended.is_set():
                self.media.apply_sdp(request.body)

    def handle_new_request(self, request):
        if request.method == "BYE":
            if not self.ignores_bye:
                self.send_response(request, 200)
                if self.dialog and request.get_tag("From") in self.dialog.remote_header:
                    self.dialog.has_ended = True
                    self.end_call()
        elif self.has_ended.is_set():
            self.send_response(request, 481)
        elif request.method not in ("INVITE", "UPDATE"):
            self.send_response(request, 200)
        elif self.rejects_offer:
            self.send_response(request, 488)
        else:
            if request.body:
                self.media.apply_sdp(request.body)
            self.send_response(request, 200, body=self.media.format_sdp(is_offer=not request.body))


class Caller(UserAgent):
    def __init__(self, worker, call, routing, seed, media):
        super().__init__(worker, call.caller, routing, seed, media)
        self.call, self.lost_ack_count = call, call.lost_ack_count
        self.is_canceled, self.has_final_response = False, asyncio.Event()
        self.acks = {}
        self.first_sdp_time = None

    async def place_call(self):
        """Returns whether the call is established."""
        address = self.stack.address[0]
        call_id = self.random.choice(
            (
                f"{self.draw_token(16)}@{address}:5060",
                self.draw_token(10),
                "-".join(map(self.draw_token, (4, 2, 2, 2, 6))),
            )
        )
        self.call_ids.append(call_id)
        uri = f"sip:{self.routing.number}@carrier.test"
        dialog = Dialog(
            call_id,
            f"<sip:+1312555{self.random.randrange(100, 200):04}@{address}>;tag={self.tag}",
            f"<{uri}>",
            uri,
            [],
        )
        headers, attempts = {"Supported": "100rel"}, self.call.attempts
        if self.call.has_large_invite:
            headers["Identity"] = f"{self.draw_token(400)};info=<https://carrier.test/certificate>;ppt=shaken"
        headers |= self.routing.make_headers(self.party, attempts)
        if self.call.has_video and not self.call.has_late_offer:
            self.media.add_video()
        body = "" if self.call.has_late_offer else self.media.format_sdp(is_offer=True)
        if self.call.is_challenged:
            await self.send_request("INVITE", dialog, headers, body)
            headers["Proxy-Authorization"] = f'Digest username="line", response="{self.draw_token(16)}"'
        await self.send_invite(dialog, headers, body)
        if self.call.fork == "redirect" and not (self.is_canceled or self.dialog):
            self.has_final_response = asyncio.Event()
            await self.send_invite(
                dialog, headers | self.routing.make_headers(self.party, attempts[1:]), body
            )
        self.is_canceled, self.end_time = True, time.time()
        return self.dialog is not None

    async def send_invite(self, dialog, headers, body):
        invite = self.make_request("INVITE", dialog, headers, body)
        self.worker.start_task(self.cancel_invite(invite, dialog))
        await self.run_transaction(invite, dialog, self.handle_invite_response)

    async def cancel_invite(self, invite, dialog):
        if not await wait_for_event(self.has_final_response, self.call.cancel_seconds or 15):
            self.is_canceled = True
            await self.run_transaction(make_hop_request("CANCEL", invite, dialog.remote_header), dialog)

    def handle_invite_response(self, response):
        if response.status >= 200:
            self.has_final_response.set()
        if not 100 < response.status < 300:
            return
        dialog = Dialog(
            *map(response.get_header, ("Call-ID", "From", "To")),
            get_contact_uri(response),
            get_record_routes(response)[::-1],
        )
        if response.status == 200:
            self.handle_answer(response, dialog)
        elif not self.has_final_response.is_set():
            if response.body:
                self.accept_sdp(response.body, self.call.sends_early_media)
            if number := response.get_header("RSeq"):
                self.worker.start_task(
                    self.send_request(
                        "PRACK", dialog, {"RAck": f"{number} {response.sequence_number} INVITE"}
                    )
                )

    def accept_sdp(self, sdp, starts_sending):
        if not self.first_sdp_time:
            # Even a continuing sender begins a call with audio or comfort noise.
            self.first_sdp_time, self.media.is_pausing = time.time(), False
        self.media.apply_sdp(sdp)
        self.media.is_sending |= starts_sending

    def handle_answer(self, response, dialog):
        """Keeps the first dialog unless the call is canceled, and ends any other."""
        tag = response.get_tag("To")
        if tag not in self.acks:
            if self.dialog or self.is_canceled:
                self.worker.start_task(self.send_bye(dialog))
            else:
                self.dialog = dialog
                self.accept_sdp(response.body, starts_sending=True)
            self.acks[tag] = self.make_ack(dialog, response, self.call.has_late_offer)
        self.lost_ack_count -= 1
        if self.lost_ack_count < 0:
            self.send_message(self.acks[tag], dialog)


class Callee(UserAgent):
    def __init__(self, worker, attempt, routing, seed):
        super().__init__(worker, attempt.party, routing, seed)
        self.attempt, self.invite, self.has_final_response = attempt, None, asyncio.Event()
        self.stack.request_handlers[routing.number] = self.handle_request

    def handle_new_request(self, request):
        if request.get_tag("To"):
            super().handle_new_request(request)
        elif request.method == "CANCEL" and self.invite:
            if self.attempt.answers_at_cancel:
                self.send_final_response(200)
            self.send_response(request, 200)
            self.send_final_response(487)
        elif request.method == "INVITE" and self.attempt.status and not self.invite:
            self.invite = request
            self.worker.start_task(self.handle_invite())

    async def handle_invite(self):
        attempt, invite = self.attempt, self.invite
        early_media = attempt.early_media if invite.body else "none"
        if self.has_final_response.is_set():
            return
        self.send_response(invite, 100)
        self.media.ensure_open()
        if invite.body:
            self.media.apply_sdp(invite.body)
        self.media.is_sending = early_media in ("before_sdp", "without_sdp")
        progress_seconds = attempt.ring_seconds * self.random.uniform(
            0.05, 0.9 if self.media.is_sending else 0.3
        )
        if await wait_for_event(self.has_final_response, progress_seconds):
            return
        headers = [("Require", "100rel"), ("RSeq", "1")] if attempt.is_reliable and invite.body else []
        if early_media in ("with_sdp", "before_sdp"):
            self.send_response(invite, 183, headers, self.media.format_sdp(is_offer=False))
            self.media.is_sending = True
        else:
            self.send_response(invite, 180, headers)
        await wait_for_event(self.has_final_response, attempt.ring_seconds - progress_seconds)
        self.send_final_response(attempt.status)

    def send_final_response(self, status):
        if self.has_final_response.is_set():
            return
        self.has_final_response.set()
        invite, self.end_time = self.invite, time.time()
        if status != 200:
            self.send_response(invite, status)
            return self.end_call()
        if self.attempt.moves_at_answer and self.media.is_sending:
            self.media.keep_only_pair(self.media.open_pair())
            self.media.restart_stream()
        self.dialog = Dialog(
            invite.get_header("Call-ID"),
            f"{invite.get_header('To')};tag={self.tag}",
            invite.get_header("From"),
            get_contact_uri(invite),
            get_record_routes(invite),
        )
        self.send_response(invite, 200, body=self.media.format_sdp(is_offer=not invite.body))
        self.media.is_sending = True
