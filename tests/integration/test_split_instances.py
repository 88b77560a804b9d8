"""Runs `callcap split` on several INVITEs with one Call-ID and From tag."""

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture
from test_split_cases import split_manifests
from test_split_removed_packets import find_violations

OTHER_CALLER = "198.19.0.2"
OTHER_CALLEE_NUMBER = "33155501234"
OTHER_NUMBERS = {"from_number": "13125550188", "to_number": OTHER_CALLEE_NUMBER}


def make_dialog(capture, call, caller=CALLER, callee=SERVER, **options):
    return Dialog(capture, call, caller, callee, "constant", "constant-tag", **options)


def establish_dialog(dialog, start, audio_end, port_offset=0, media_host=None):
    """Returns the media addresses of the caller and the callee."""
    path = (dialog.caller, 4000 + port_offset), (media_host or dialog.callee, 6000 + port_offset)
    dialog.send_invite(start, path[0])
    dialog.send_answer(start + 1, path[1])
    dialog.capture.send_audio(dialog.call, start + 1.1, audio_end, *path)
    return path


def reject_dialog(dialog, status):
    dialog.send_invite(0, (dialog.caller, 4000))
    dialog.send_message(2, "INVITE", status)
    dialog.send_message(2.02, "ACK")


def assert_doubt_is_stated(directory):
    manifests = split_manifests(directory / "input", directory / "manifests")
    assert len(manifests) == 2
    for manifest in manifests:
        assert [call["evidence"] for call in manifest["related_calls"]] == ["same_identifiers"]
        assert "ambiguous" in {gap["reason"] for gap in manifest["gaps"]}


@pytest.mark.parametrize("status", [407, 486, 603])
@pytest.mark.parametrize("start", [2.1, 10, 50])
@pytest.mark.parametrize("numbers", [OTHER_NUMBERS, {"to_number": OTHER_CALLEE_NUMBER}])
def test_call_to_another_number_does_not_resume_a_rejected_call(tmp_path, status, start, numbers):
    capture = LabelledCapture()
    reject_dialog(make_dialog(capture, "first"), status)
    second = make_dialog(capture, "second", cseq_offset=1, **numbers)
    establish_dialog(second, start, start + 5)
    second.send_bye(start + 5.01)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize(("status", "to_number"), [
    (407, "442079460000"), (503, "9900442079460000"), (302, OTHER_CALLEE_NUMBER), (484, "4420794600001")])
def test_retry_resumes_a_rejected_call(tmp_path, status, to_number):
    capture = LabelledCapture()
    reject_dialog(make_dialog(capture, "call"), status)
    retry = make_dialog(capture, "call", cseq_offset=1, to_number=to_number)
    establish_dialog(retry, 10, 15)
    retry.send_bye(15.01)
    capture.assert_dumps(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_retry_from_another_address_has_one_dump(tmp_path):
    capture = LabelledCapture()
    reject_dialog(make_dialog(capture, "call"), 503)
    retry = make_dialog(capture, "call", OTHER_CALLER)
    establish_dialog(retry, 10, 15)
    retry.send_bye(15.01)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_retry_at_another_node_resumes_a_rejected_call(tmp_path):
    capture = LabelledCapture()
    reject_dialog(make_dialog(capture, "call"), 503)
    retry = make_dialog(capture, "call", callee=RELAY)
    establish_dialog(retry, 10, 15)
    retry.send_bye(15.01)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("callee", [SERVER, RELAY])
def test_invite_of_another_sender_may_be_a_retry(tmp_path, callee):
    capture = LabelledCapture()
    reject_dialog(make_dialog(capture, "first"), 486)
    second = make_dialog(capture, "second", OTHER_CALLER, callee)
    establish_dialog(second, 10, 15)
    second.send_bye(15.01)
    capture.assert_dumps(tmp_path, allow_gaps=True)
    assert_doubt_is_stated(tmp_path)


@pytest.mark.parametrize("callee", [SERVER, RELAY])
def test_call_with_other_numbers_does_not_join_a_ringing_call(tmp_path, callee):
    capture = LabelledCapture()
    make_dialog(capture, "first").send_invite(0, (CALLER, 4000))
    second = make_dialog(capture, "second", callee=callee, **OTHER_NUMBERS)
    establish_dialog(second, 20, 25)
    second.send_bye(25.01)
    capture.assert_dumps(tmp_path, allow_gaps=True)


@pytest.mark.parametrize("media_host", [SERVER, RELAY])
@pytest.mark.parametrize("course", ["same_ports", "other_ports", "stale_sender", "stale_bye"])
def test_redial_after_a_call_without_a_bye_is_another_call(tmp_path, media_host, course):
    capture = LabelledCapture()
    first, second = make_dialog(capture, "first"), make_dialog(capture, "second", cseq_offset=1)
    establish_dialog(first, 0, 14 if course == "stale_sender" else 6, media_host=media_host)
    establish_dialog(second, 9, 20, 0 if course == "same_ports" else 10, media_host)
    if course == "stale_bye":
        for time, status in (16, 0), (16.01, 481):
            first.send_message(time, "BYE", status, number=50, is_callee_transaction=True)
    second.send_bye(20.01)
    capture.assert_dumps(tmp_path, allow_gaps=True)
    assert_doubt_is_stated(tmp_path)


@pytest.mark.parametrize("media_host", [SERVER, RELAY])
@pytest.mark.parametrize("to_number", ["442079460000", OTHER_CALLEE_NUMBER])
@pytest.mark.parametrize("first_end", [15, 80])
@pytest.mark.parametrize("is_from_callee", [False, True])
def test_second_dialog_joins_the_one_that_its_caller_continues(tmp_path, media_host, to_number, first_end,
                                                               is_from_callee):
    capture = LabelledCapture()
    first = make_dialog(capture, "call")
    second = make_dialog(capture, "call", cseq_offset=1, to_number=to_number)
    path = establish_dialog(first, 0, first_end - 2, media_host=media_host)
    establish_dialog(second, 9, 20, 10, media_host)
    second.send_bye(20.01)
    capture.send_audio("call", first_end - 2, first_end, *path)
    first.send_bye(first_end + 0.01, is_from_callee)
    capture.assert_dumps(tmp_path)


def test_reinvite_without_its_to_tag_stays_in_its_call(tmp_path):
    capture = LabelledCapture()
    first = make_dialog(capture, "call")
    establish_dialog(first, 0, 10)
    establish_dialog(make_dialog(capture, "call", to_tag=first.to_tag, cseq_offset=1), 9, 20, 10)
    first.send_bye(20.01)
    capture.assert_dumps(tmp_path)


def make_late_returning_call():
    capture = LabelledCapture()
    first = make_dialog(capture, "first", SERVER, CALLEE)
    second = make_dialog(capture, "second", OTHER_CALLER)
    path = establish_dialog(first, 0, 62)
    establish_dialog(second, 60, 70, 10)
    capture.send_audio("first", 68, 70, *path)
    for dialog in first, second:
        dialog.send_bye(70.01)
    return capture


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_call_that_returns_late_from_another_address_has_one_dump(tmp_path):
    make_late_returning_call().write_case(tmp_path, allow_gaps=True)
    assert len(split_manifests(tmp_path / "input", tmp_path / "manifests")) == 1


def test_call_that_returns_late_from_another_address_may_be_another_call(tmp_path):
    capture = make_late_returning_call()
    capture.assert_dumps(tmp_path, allow_gaps=True)
    assert_doubt_is_stated(tmp_path)
    manifests = split_manifests(tmp_path / "input", tmp_path / "manifests")
    assert [manifest["end_reason"] for manifest in manifests] == ["bye", "bye"]
    assert sum(manifest["packet_count"] for manifest in manifests) == len(capture.frames[SERVER]) - 2


def test_to_tag_that_equals_the_from_tag_does_not_name_the_previous_call(tmp_path):
    capture = LabelledCapture()
    for call, start, to_tag in ("first", 0, "constant-tag"), ("second", 10, ""):
        dialog = make_dialog(capture, call, to_tag=to_tag)
        establish_dialog(dialog, start, start + 5)
        dialog.send_bye(start + 5.01)
    capture.assert_dumps(tmp_path)


def test_retransmitted_bye_does_not_end_the_next_call_with_both_tags(tmp_path):
    capture = LabelledCapture()
    first, second = (make_dialog(capture, call, to_tag="callee") for call in ("first", "second"))
    establish_dialog(first, 0, 5)
    first.send_bye(5.01)
    establish_dialog(second, 6, 20, 10)
    first.send_bye(8.51)
    second.send_bye(20.01)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("node", [SERVER, RELAY])
@pytest.mark.parametrize("first_status", [200, 486])
@pytest.mark.parametrize("to_number", ["442079460000", OTHER_CALLEE_NUMBER])
def test_returned_leg_that_reuses_its_identifiers_joins_the_call(tmp_path, node, first_status, to_number):
    capture = LabelledCapture()
    parent = Dialog(capture, "call", SERVER, CALLEE, "a81f03c2d9e4")
    establish_dialog(parent, 0, 20, 100)
    parent.send_bye(20.01)
    options = {"invite_headers": "X-CID: a81f03c2d9e4\r\n"}
    first = make_dialog(capture, "call", CALLEE, node, **options)
    if first_status == 200:
        establish_dialog(first, 0.1, 5)
        first.send_bye(5.01, is_from_callee=True)
    else:
        first.send_invite(0.1, (CALLEE, 4000))
        first.send_message(2, "INVITE", first_status)
    second = make_dialog(capture, "call", CALLEE, node, cseq_offset=1, to_number=to_number, **options)
    establish_dialog(second, 10, 20, 10)
    second.send_bye(20.02)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("pause", [1, 60])
def test_calls_with_both_tags_are_related_while_a_late_request_can_arrive(tmp_path, pause):
    capture = LabelledCapture()
    for call, start in ("first", 0), ("second", 5 + pause):
        dialog = make_dialog(capture, call, to_tag="callee")
        establish_dialog(dialog, start, start + 5)
        dialog.send_bye(start + 5.01)
    capture.assert_dumps(tmp_path)
    for manifest in split_manifests(tmp_path / "input", tmp_path / "manifests"):
        assert [call["evidence"] for call in manifest["related_calls"]] == ["same_identifiers"] * (pause == 1)


def test_call_without_a_bye_is_related_to_the_next_with_both_tags(tmp_path):
    capture = LabelledCapture()
    first, second = (make_dialog(capture, call, to_tag="callee") for call in ("first", "second"))
    establish_dialog(first, 0, 5)
    establish_dialog(second, 100, 105)
    second.send_bye(105.01)
    capture.assert_dumps(tmp_path, allow_gaps=True)
    manifests = split_manifests(tmp_path / "input", tmp_path / "manifests")
    assert [len(manifest["related_calls"]) for manifest in manifests] == [1, 1]


@pytest.mark.parametrize("has_first_child", [False, True])
@pytest.mark.parametrize("to_number", ["442079460000", OTHER_CALLEE_NUMBER])
def test_child_of_a_redial_without_a_captured_invite_stays_out_of_the_first_call(
        tmp_path, to_number, has_first_child):
    capture, header = LabelledCapture(), "X-CID: constant\r\n"
    first = make_dialog(capture, "first")
    first.send_invite(0, (CALLER, 4000))
    if has_first_child:
        child = Dialog(capture, "first", SERVER, CALLEE, invite_headers=header)
        child.send_invite(0.01, (SERVER, 6002))
        child.send_message(1, "INVITE", 486)
    second = make_dialog(capture, "second", to_number=to_number)
    child = Dialog(capture, "second", SERVER, CALLEE, to_number=to_number, invite_headers=header)
    child.send_invite(6, (SERVER, 6012))
    child.send_answer(10, (CALLEE, 4000))
    second.send_answer(10.01, (SERVER, 6010))
    capture.send_audio("second", 10.1, 13, (CALLER, 4002), (SERVER, 6010), (SERVER, 6012), (CALLEE, 4000))
    second.send_bye(13)
    child.send_bye(13.01)
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path)) == []
