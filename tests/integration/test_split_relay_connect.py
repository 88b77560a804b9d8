"""rtpengine's `connect`, which merges two of its calls and forwards media between a party of each."""

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp


class RelayedCall:
    def __init__(self, capture, name, time, port):
        self.capture, self.name = capture, name
        self.caller_hop = ((CALLER, port), (RELAY, port))
        self.callee_hop = ((CALLEE, port), (RELAY, port + 2))
        numbers = {"from_number": f"120255{port}", "to_number": f"442079{port}"}
        self.inner = inner = Dialog(capture, name, CALLER, SERVER, **numbers)
        self.outer = Dialog(capture, name, SERVER, CALLEE, inner.call_id, inner.from_tag, inner.to_tag,
                            previous_hop=inner, **numbers)
        inner.send_invite(time, self.caller_hop[0])
        self.send_command(time + 0.002, "offer", {"sdp": format_sdp(self.caller_hop[0])}, self.callee_hop[1])
        self.outer.send_invite(time + 0.005, self.callee_hop[1])
        self.outer.send_answer(time + 0.5, self.callee_hop[0])
        answer = {"to-tag": inner.to_tag, "sdp": format_sdp(self.callee_hop[0])}
        self.send_command(time + 0.502, "answer", answer, self.caller_hop[1])
        inner.send_answer(time + 0.505, self.caller_hop[1])

    def send_command(self, time, command, fields=None, reply=None):
        identifiers = {"command": command, "call-id": self.inner.call_id, "from-tag": self.inner.from_tag}
        self.capture.send_ng(self.name, time, identifiers | (fields or {}), reply)

    def send_audio(self, start, end):
        self.capture.send_audio(self.name, start, end, *self.caller_hop, *self.callee_hop[::-1])

    def end_call(self, time):
        self.inner.send_bye(time)
        self.send_command(time + 0.002, "delete")
        self.outer.send_bye(time + 0.004)


@pytest.mark.parametrize("connect_time", [3, 50])
@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("names_callee", [False, True])
def test_connected_calls_have_one_dump(connect_time, is_reversed, names_callee, tmp_path):
    capture = LabelledCapture()
    calls = [RelayedCall(capture, "joined", time, 30000 + 10 * time) for time in (0, 1)]
    for time, call in enumerate(calls):
        call.send_audio(time + 0.6, connect_time)
    bystander = RelayedCall(capture, "bystander", 2, 30020)
    bystander.send_audio(2.6, connect_time + 5)
    bystander.end_call(connect_time + 5)
    first, second = calls[::-1] if is_reversed else calls
    tag, hop = (second.inner.to_tag, second.callee_hop) if names_callee else (
        second.inner.from_tag, second.caller_hop)
    first.send_command(connect_time, "connect", {"to-call-id": second.inner.call_id, "to-tag": tag})
    capture.send_audio("joined", connect_time + 0.01, connect_time + 20, *first.caller_hop, *hop[::-1])
    for call in calls:
        call.end_call(connect_time + 20)
    capture.assert_dumps(tmp_path)


def test_refused_connect_joins_no_calls(tmp_path):
    capture = LabelledCapture()
    first, second = RelayedCall(capture, "first", 0, 30000), RelayedCall(capture, "second", 1, 30010)
    first.send_command(3, "connect", {"to-call-id": second.inner.call_id, "to-tag": second.inner.to_tag})
    for frames in capture.frames.values():
        time, reply, name = frames[-1]
        frames[-1] = time, reply.replace(b"6:result2:ok", b"6:result2:no"), name
    capture.optional_findings = ["relay_error"]
    for call in first, second:
        call.send_audio(1.6, 9)
        call.end_call(9)
    capture.assert_dumps(tmp_path)
