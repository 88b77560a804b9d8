"""Runs `callcap split` on calls with one Call-ID and From tag that are in progress at the same time."""

from dataclasses import replace

import pytest
from labelled_capture import CALLEE, CALLER, NODE_NAMES, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import EXPECTED_FAILURE, split_manifests
from test_split_instances import OTHER_CALLEE_NUMBER, OTHER_CALLER, OTHER_NUMBERS, make_dialog
from test_split_removed_packets import find_violations

THIRD_NODE = "198.18.0.16"
OTHER_CALLEE = {"to_number": OTHER_CALLEE_NUMBER}


@pytest.fixture(autouse=True)
def add_third_node(monkeypatch):
    monkeypatch.setitem(NODE_NAMES, THIRD_NODE, "third")


def send_call(dialog, start, answer, end, port_offset=0, media_host=None):
    """The caller moves its media 3 s before the end."""
    capture, callee = dialog.capture, (media_host or dialog.callee, 6000 + port_offset)
    caller, moved_caller = ((dialog.caller, port + port_offset) for port in (4000, 4004))
    dialog.send_invite(start, caller)
    dialog.send_answer(answer, callee)
    capture.send_audio(dialog.call, answer + 0.1, end - 3, caller, callee)
    for delay, method, status, media in (0, "INVITE", 0, moved_caller), (0.01, "INVITE", 200, callee), (
            0.02, "ACK", 0, None):
        dialog.send_message(end - 3 + delay, method, status, media, number=2)
    capture.send_audio(dialog.call, end - 2.9, end, moved_caller, callee)
    dialog.send_bye(end + 0.01)


def read_manifests(directory):
    return split_manifests(directory / "input", directory / "manifests")


def assert_no_packet_is_withheld(capture, directory):
    capture.write_case(directory, allow_gaps=True)
    assert list(find_violations(directory)) == []
    manifests = read_manifests(directory)
    assert len(manifests) == len(capture.call_ids)
    assert sum(manifest["packet_count"] for manifest in manifests) == sum(
        call != "" for frames in capture.frames.values() for _, _, call in frames)
    return manifests


@pytest.mark.parametrize("has_media_node", [False, True])
@pytest.mark.parametrize(("start", "end"), [(3, 15), (12, 20), (12, 70), (55, 70)])
@pytest.mark.parametrize(("caller", "numbers"), [
    (CALLER, OTHER_NUMBERS), (CALLER, OTHER_CALLEE), (OTHER_CALLER, OTHER_CALLEE), (OTHER_CALLER, {})])
def test_calls_that_overlap_on_different_nodes_are_separate(tmp_path, caller, numbers, start, end,
                                                            has_media_node):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "first"), 0, 5, 60, media_host=THIRD_NODE if has_media_node else None)
    send_call(make_dialog(capture, "second", caller, RELAY, **numbers), start, start + 1, end, 10)
    manifests = assert_no_packet_is_withheld(capture, tmp_path)
    assert [bool(manifest["gaps"]) for manifest in manifests] == [numbers != OTHER_NUMBERS] * 2


def test_long_call_outlasts_several_calls_on_another_node(tmp_path):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "long"), 0, 1, 40)
    for start, callee in (8, RELAY), (20, RELAY), (42, SERVER):
        dialog = make_dialog(capture, f"call{start}", callee=callee, **OTHER_NUMBERS)
        send_call(dialog, start, start + 1, start + 8, 10)
    capture.assert_dumps(tmp_path)


def test_later_hop_joins_its_call_across_another_call(tmp_path):
    capture = LabelledCapture()
    incoming = make_dialog(capture, "first")
    outgoing = replace(incoming, caller=SERVER, callee=THIRD_NODE, previous_hop=incoming)
    incoming.send_invite(0, (CALLER, 4000))
    outgoing.send_invite(6, (CALLER, 4000))
    for dialog, delay in (outgoing, 0), (incoming, 0.005):
        dialog.send_answer(7 + delay, (THIRD_NODE, 6000))
        dialog.send_bye(20 + delay, is_from_callee=True)
    capture.send_audio("first", 7.1, 20, (CALLER, 4000), (THIRD_NODE, 6000))
    send_call(make_dialog(capture, "second", callee=RELAY, **OTHER_NUMBERS), 3, 4, 15, 10)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("end", [20, 50])
def test_calls_on_one_media_node_exchange_no_packets(tmp_path, end):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "first"), 0, 1, 30, media_host=THIRD_NODE)
    send_call(make_dialog(capture, "second", callee=RELAY, **OTHER_NUMBERS), 10, 11, end, 10, THIRD_NODE)
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path)) == []
    assert len(read_manifests(tmp_path)) == 2


@EXPECTED_FAILURE
@pytest.mark.parametrize("callee", [SERVER, RELAY])
def test_overlapping_calls_on_one_node_have_all_their_media(tmp_path, callee):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "first"), 0, 15, 30, media_host=THIRD_NODE)
    send_call(make_dialog(capture, "second", callee=callee, **OTHER_NUMBERS), 10, 11, 20, 10, THIRD_NODE)
    assert_no_packet_is_withheld(capture, tmp_path)


def test_calls_through_different_proxies_to_one_node_exchange_no_packets(tmp_path):
    capture = LabelledCapture()
    calls = [("first", SERVER, 0, 30, {}), ("second", RELAY, 10, 40, OTHER_NUMBERS)]
    for call, proxy, start, end, numbers in calls:
        incoming = make_dialog(capture, call, callee=proxy, **numbers)
        outgoing = replace(incoming, caller=proxy, callee=THIRD_NODE, previous_hop=incoming)
        path = (CALLER, 4000 + start), (THIRD_NODE, 6000 + start)
        for dialog, delay in (incoming, 0), (outgoing, 0.005):
            dialog.send_invite(start + delay, path[0])
            dialog.send_answer(start + 1 - delay, path[1])
            dialog.send_bye(end + delay)
        capture.send_audio(call, start + 1.1, end, *path)
    assert_no_packet_is_withheld(capture, tmp_path)


@pytest.mark.parametrize("start", [2, 6])
@pytest.mark.parametrize("numbers", [OTHER_CALLEE, {}])
def test_call_of_another_sender_does_not_join_a_setup(tmp_path, numbers, start):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "first"), 0, 5, 20)
    send_call(make_dialog(capture, "second", OTHER_CALLER, **numbers), start, 8, 15, 10)
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path)) == []
    assert len(read_manifests(tmp_path)) == 2


@pytest.mark.parametrize("start", [2, 10])
def test_legs_that_return_through_different_nodes_join_their_own_calls(tmp_path, start):
    capture = LabelledCapture()
    for call, node, time, port_offset in ("first", SERVER, 0, 0), ("second", RELAY, start, 20):
        parent = Dialog(capture, call, node, CALLEE)
        send_call(parent, time, time + 5.01, time + 20, port_offset)
        returned = make_dialog(capture, call, CALLEE, node, invite_headers=f"X-CID: {parent.call_id}\r\n")
        send_call(returned, time + 0.1, time + 5, time + 20, port_offset + 10)
    assert_no_packet_is_withheld(capture, tmp_path)


# One caller that forks its call, and an outside server that returns one, can send the same messages.
@pytest.mark.parametrize("node", [SERVER, RELAY])
@pytest.mark.parametrize("first_hop", [(CALLER, SERVER), (SERVER, CALLEE)])
def test_fork_without_a_common_branch_states_that_it_may_be_two_calls(tmp_path, first_hop, node):
    capture = LabelledCapture()
    send_call(make_dialog(capture, "call", *first_hop), 0, 5, 20)
    send_call(make_dialog(capture, "call", CALLER, node), 2, 4, 15, 10)
    capture.assert_dumps(tmp_path)
    assert [manifest["may_include_other_call"] for manifest in read_manifests(tmp_path)] == [True]


def test_retry_after_a_challenge_is_certainly_one_call(tmp_path):
    capture = LabelledCapture()
    challenged = make_dialog(capture, "call")
    challenged.send_invite(0, (CALLER, 4000))
    challenged.send_message(0.01, "INVITE", 407)
    challenged.send_message(0.02, "ACK")
    send_call(make_dialog(capture, "call", cseq_offset=1), 0.03, 1, 8)
    capture.assert_dumps(tmp_path)
    assert [manifest["may_include_other_call"] for manifest in read_manifests(tmp_path)] == [False]
