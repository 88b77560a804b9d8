"""Calls between two SIPp user agents, one of which is on a captured machine."""

import json

from voice_stack.hosts import create_host
from voice_stack.labels import assert_dump_has_frames, label_frames
from voice_stack.sipp import start_callee, start_caller, wait_for_user_agents

CALLEE_ADDRESS, CALLER_ADDRESS = "198.18.9.1", "198.18.9.2"


class DirectCalls:
    """Gives `host` the interface eth0, with a caller behind it, and runs tcpdump on it."""

    def __init__(self, host):
        self.host, self.call_ids, self.processes = host, [], []
        self.caller = create_host(host.stack, host.directory.parent / "caller")
        self.caller.run_ip_commands("link add eth0 up type bridge",
                                    f"address add {CALLER_ADDRESS}/24 dev eth0")
        host.join_bridge(self.caller, "eth0", CALLEE_ADDRESS)
        host.start_tcpdump("eth0")

    def start_call(self, talk_ms):
        index = len(self.call_ids)
        call_id, sip_port, media_port = f"call.{index}@callcap.test", 5100 + index, 16000 + 10 * index
        self.call_ids.append(call_id)
        self.processes += [
            start_callee(self.host, "answer", call_id, CALLEE_ADDRESS, sip_port, media_port),
            start_caller(self.caller, call_id, CALLER_ADDRESS, sip_port, media_port, "12025550123",
                         f"{CALLEE_ADDRESS}:{sip_port}", talk_ms=talk_ms)]

    def is_call_in_progress(self):
        return self.processes[-1].poll() is None

    def assert_dumps_match_tcpdump(self, run_client, first_index=0):
        """Waits until the calls are sealed. The node must have the name of the host's directory."""
        wait_for_user_agents(self.processes)
        for call_id in self.call_ids[first_index:]:
            run_client("fetch", call_id, "--wait", "-o", self.host.directory / f"{call_id}.pcapng")
            assert json.loads(run_client("show", call_id, "--json").stdout)["gaps"] == [], call_id
        frames = label_frames(self.host.directory.parent, self.call_ids)
        for call_id in self.call_ids[first_index:]:
            assert_dump_has_frames(self.host.directory / f"{call_id}.pcapng", frames[call_id])
