"""The headers that proxy.cfg reads instead of a routing database."""

import urllib.parse

from tests.carrier.topology import ENDPOINTS, get_address


class Routing:
    def __init__(self, call, sip_port):
        self.call, self.sip_port = call, sip_port
        self.number, self.first_proxy = f"+1202{call.index:07}", call.hops[0][0]
        self.common_flags = ["replace-origin", "ICE=remove"] + ["asymmetric"] * (
            call.fault == "private_address"
        )
        self.first_relay_proxy = next((proxy for proxy, relay in call.hops if relay), None)

    def make_headers(self, sender, attempts=(), plays_announcement=False):
        """Returns one header for each proxy, for a request of `sender`. An initial one has `attempts`."""
        is_initial = bool(attempts)
        receiver = self.call.attempts[-1].party if sender is self.call.caller else self.call.caller
        headers = {}
        for index, (proxy, relay) in enumerate(self.call.hops):
            parameters = {"relay": relay, **(self.get_targets(index, attempts) if is_initial else {})}
            if relay:
                parameters["offer"] = self.format_offer_flags(index, sender, receiver, is_initial)
                parameters["late_offer"] = self.format_offer_flags(index, receiver, sender, is_initial)
                parameters["answer"] = " ".join(self.common_flags)
            if plays_announcement and proxy == self.first_relay_proxy:
                parameters["announce"] = 1
            headers[f"X-Route-{proxy}"] = ";".join(
                f"{name}={urllib.parse.quote(str(value), safe='')}" for name, value in parameters.items()
            )
        return headers

    def get_targets(self, hop_index, attempts):
        call = self.call
        targets = {"challenge": int(call.is_challenged and hop_index == 0)}
        if hop_index + 1 < len(call.hops):
            return targets | {
                "first": f"sip:{self.number}@{get_address(call.hops[hop_index + 1][0], 'core')}"
            }
        for name, attempt in zip(("first", "second"), attempts):
            targets[name] = (
                f"sip:{self.number}@{ENDPOINTS[attempt.party.host].public_address}:{self.sip_port}"
                f";transport={attempt.party.transport}"
            )
        return targets | {"fork": call.fork}

    def format_offer_flags(self, hop_index, offerer, answerer, is_initial):
        proxy, relay = self.call.hops[hop_index]
        flags = list(self.common_flags)
        if relay == 1 and is_initial:
            flags += [f"direction={ENDPOINTS[party.host].network}" for party in (offerer, answerer)]
        if offerer.has_srtp or answerer.has_srtp:
            flags.append("DTLS=off")
        if proxy == self.first_relay_proxy and offerer.has_srtp != answerer.has_srtp:
            flags.append("RTP/SAVP" if answerer.has_srtp else "RTP/AVP")
        if proxy == self.first_relay_proxy and offerer.codec != answerer.codec:
            flags.append(f"codec-transcode-{answerer.codec}")
        return " ".join(flags)
