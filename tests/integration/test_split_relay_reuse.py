"""Runs `callcap split` on consecutive calls that share a relay's ports or session identifiers."""

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp

CONSTANT_TAGS = {"from-tag": "from_tag", "to-tag": "to_tag"}


def make_numbers(index):
    return {"from_number": f"1202555{index:04}", "to_number": f"4420794{index:04}"}


def send_b2bua_call(capture, index, start, offer_tags, is_answered=True, deletes_session=True, duration=2):
    """Sends a call whose relay session has the Call-ID "680.0", as with OpenSIPS's b2b_logic."""
    name, port = f"call{index}", 30000 + 10 * index
    path = (CALLER, port), (RELAY, port), (RELAY, port + 2), (CALLEE, port)
    incoming = Dialog(capture, name, CALLER, SERVER, **make_numbers(index))
    outgoing = Dialog(capture, name, SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n",
                      **make_numbers(index))

    def send_command(delay, command, fields, reply=None):
        capture.send_ng(name, start + delay, {"command": command, "call-id": "680.0"} | fields, reply)

    incoming.send_invite(start, path[0])
    send_command(0.002, "offer", offer_tags | {"sdp": format_sdp(path[0])}, path[2])
    outgoing.send_invite(start + 0.005, path[2])
    if is_answered:
        outgoing.send_answer(start + 0.5, path[3])
        send_command(0.502, "answer", CONSTANT_TAGS | {"sdp": format_sdp(path[3])}, path[1])
        incoming.send_answer(start + 0.505, path[1])
        capture.send_audio(name, start + 0.6, start + 1.9, *path)
    for delay, dialog in (duration - 0.03, outgoing), (duration - 0.02, incoming):
        if is_answered:
            dialog.send_bye(start + delay, is_from_callee=True)
        else:
            dialog.send_message(start + delay, "INVITE", 486)
            dialog.send_message(start + delay + 0.005, "ACK")
    if deletes_session:
        send_command(duration - 0.005, "delete", {"to-tag": "to_tag"} if is_answered else offer_tags)


@pytest.mark.parametrize("pause", [0.02, 0.15, 1, 30, 45, 120])
@pytest.mark.parametrize("offer_tags", [CONSTANT_TAGS, {"from-tag": "from_tag"}], ids=["two_tags", "one_tag"])
@pytest.mark.parametrize("answers", [(True, True, True), (False, True, False, False, True)],
                         ids=["answered", "mixed"])
def test_session_after_a_deletion_is_of_its_own_call(pause, offer_tags, answers, tmp_path):
    capture = LabelledCapture()
    # The direction of a session whose first offer has both tags is a known issue.
    capture.optional_findings = ["one_way_audio", "media_not_forwarded"]
    for index, is_answered in enumerate(answers):
        send_b2bua_call(capture, index, index * (2 + pause), offer_tags, is_answered)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("interval", [0.045, 0.09, 0.15, 0.21])
@pytest.mark.parametrize("offer_tags", [CONSTANT_TAGS, {"from-tag": "from_tag"}], ids=["two_tags", "one_tag"])
@pytest.mark.parametrize("rejected_count", [1, 3])
def test_session_after_a_quick_rejection_is_of_its_own_call(interval, offer_tags, rejected_count, tmp_path):
    capture = LabelledCapture()
    capture.optional_findings = ["one_way_audio", "media_not_forwarded"]
    for index in range(rejected_count):
        send_b2bua_call(capture, index, index * interval, offer_tags, is_answered=False, duration=0.04)
    send_b2bua_call(capture, rejected_count, rejected_count * interval, offer_tags)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("offer_tags", [CONSTANT_TAGS, {"from-tag": "from_tag"}], ids=["two_tags", "one_tag"])
def test_session_that_is_never_deleted_gives_no_foreign_packet(offer_tags, tmp_path):
    capture = LabelledCapture()
    capture.optional_findings = ["one_way_audio", "media_not_forwarded"]
    for index in range(3):
        send_b2bua_call(capture, index, 4 * index, offer_tags, deletes_session=False)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("delay", [0.05, 0.3, 3])
def test_session_with_its_own_call_id_has_the_offer_of_each_attempt(delay, tmp_path):
    capture = LabelledCapture()
    path = (CALLER, 4000), (RELAY, 30000), (RELAY, 30002), (CALLEE, 6000)
    incoming = Dialog(capture, "a", CALLER, SERVER)

    def send_command(time, command, fields, reply=None):
        capture.send_ng("a", time, {"command": command, "call-id": "680.0", "from-tag": "a"} | fields, reply)

    incoming.send_invite(0, path[0])
    for start in 0.002, 0.002 + delay:
        outgoing = Dialog(capture, "a", SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n")
        send_command(start, "offer", {"sdp": format_sdp(path[0])}, path[2])
        outgoing.send_invite(start + 0.003, path[2])
        if start < delay:
            outgoing.send_message(delay - 0.002, "INVITE", 503)
            outgoing.send_message(delay - 0.001, "ACK")
    outgoing.send_answer(4, path[3])
    send_command(4.002, "answer", {"to-tag": "b", "sdp": format_sdp(path[3])}, path[1])
    incoming.send_answer(4.005, path[1])
    capture.send_audio("a", 4.1, 5.9, *path)
    for dialog in incoming, outgoing:
        dialog.send_bye(6)
    send_command(6.01, "delete", {})
    capture.assert_dumps(tmp_path)


def send_proxied_call(capture, index, start, answer_time, end, has_visible_control):
    name = f"call{index}"
    path = (CALLER, 4000 + 2 * index), (RELAY, 30000), (RELAY, 30002), (CALLEE, 28000)
    inner = Dialog(capture, name, CALLER, SERVER, **make_numbers(index))
    outer = Dialog(capture, name, SERVER, CALLEE, inner.call_id, inner.from_tag, inner.to_tag,
                   previous_hop=inner, **make_numbers(index))

    def send_command(time, command, fields, reply=None):
        identifiers = {"command": command, "call-id": inner.call_id, "from-tag": inner.from_tag}
        if has_visible_control:
            capture.send_ng(name, time, identifiers | fields, reply)

    inner.send_invite(start, path[0])
    send_command(start + 0.002, "offer", {"sdp": format_sdp(path[0])}, path[2])
    outer.send_invite(start + 0.004, path[2])
    outer.send_answer(answer_time, path[3])
    send_command(answer_time + 0.001, "answer", {"to-tag": inner.to_tag, "sdp": format_sdp(path[3])}, path[1])
    inner.send_answer(answer_time + 0.003, path[1])
    capture.send_audio(name, answer_time + 0.03, end, *path)
    inner.send_bye(end)
    send_command(end + 0.001, "delete", {})
    outer.send_bye(end + 0.003)


@pytest.mark.parametrize("phase", [0, 0.025, 0.05, 0.075])
@pytest.mark.parametrize("visible_index", [0, 1])
def test_calls_answered_on_the_same_ports_within_100_ms_are_separate(phase, visible_index, tmp_path):
    capture = LabelledCapture()
    send_proxied_call(capture, 0, phase, phase + 1, phase + 1.025, visible_index == 0)
    send_proxied_call(capture, 1, phase + 1.045, phase + 1.06, phase + 3, visible_index == 1)
    capture.assert_dumps(tmp_path, allow_gaps=True)
