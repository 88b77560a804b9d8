"""Runs `callcap split` on messages whose From or To header lacks the tag of their dialog."""

import re

import pytest
from labelled_capture import CALLER, SERVER, Dialog, LabelledCapture

REMOVED_TAGS = ["From|To", "From", "To"]


class TagRemovingCapture(LabelledCapture):
    header_names = ""  # The headers whose tags are removed, as a regular expression.

    def send_udp(self, call, time, source, destination, data):
        if self.header_names:
            data = re.sub(rf"(\n(?:{self.header_names}): <[^>]*>);tag=[^\r]*".encode(), rb"\1", data)
        super().send_udp(call, time, source, destination, data)


def send_untagged_message(dialog, header_names, *arguments, **options):
    dialog.capture.header_names = header_names
    dialog.send_message(*arguments, **options)
    dialog.capture.header_names = ""


def establish_calls(capture, call_count):
    """Returns the dialogs of concurrent calls with one Call-ID."""
    dialogs = []
    for index in range(call_count):
        dialog = Dialog(capture, f"call{index}", CALLER, SERVER, "call-id", from_number=f"1202555010{index}")
        path = (CALLER, 4000 + 10 * index), (SERVER, 6000 + 10 * index)
        dialog.send_invite(2 * index, path[0])
        dialog.send_answer(2 * index + 1, path[1])
        capture.send_audio(dialog.call, 2 * index + 1.1, 5, *path)
        dialogs.append(dialog)
    return dialogs


@pytest.mark.parametrize("header_names", REMOVED_TAGS)
@pytest.mark.parametrize("is_callee_transaction", [False, True])
@pytest.mark.parametrize("call_count", [1, 2])
def test_response_belongs_to_its_request(tmp_path, header_names, is_callee_transaction, call_count):
    capture = TagRemovingCapture()
    dialogs = establish_calls(capture, call_count)
    for number, method in enumerate(["UPDATE", "INFO", "REFER", "OPTIONS", "INVITE", "BYE"], 2):
        options = {"number": number, "is_callee_transaction": is_callee_transaction}
        dialogs[0].send_message(4.3 + number / 10, method, **options)
        send_untagged_message(dialogs[0], header_names, 4.31 + number / 10, method, 481, **options)
    for dialog in dialogs[1:]:
        dialog.send_bye(5.1)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("header_names", REMOVED_TAGS)
def test_answer_to_a_reinvite_moves_the_media(tmp_path, header_names):
    capture = TagRemovingCapture()
    [dialog] = establish_calls(capture, 1)
    dialog.send_message(5, "INVITE", media=(CALLER, 4100), number=2)
    send_untagged_message(dialog, header_names, 5.01, "INVITE", 200, (SERVER, 6100), number=2)
    dialog.send_message(5.02, "ACK", number=2)
    capture.send_audio(dialog.call, 5.1, 9, (CALLER, 4100), (SERVER, 6100))
    dialog.send_bye(9.1)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("header_names", REMOVED_TAGS)
def test_rejection_ends_its_own_call(tmp_path, header_names):
    capture = TagRemovingCapture()
    [other] = establish_calls(capture, 1)
    dialog = Dialog(capture, "rejected", CALLER, SERVER, "call-id", from_number="13125550188")
    dialog.send_invite(2, (CALLER, 4100))
    send_untagged_message(dialog, header_names, 2.1, "INVITE", 400)
    send_untagged_message(dialog, header_names, 2.11, "ACK")
    other.send_bye(5.1)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("call_count", [1, 2])
def test_response_to_an_uncaptured_request_is_in_the_only_call_or_in_gaps(tmp_path, call_count):
    capture = TagRemovingCapture()
    dialogs = establish_calls(capture, call_count)
    send_untagged_message(dialogs[0], "From|To", 4, "UPDATE", 481, number=2)
    for dialog in dialogs:
        dialog.send_bye(5.1)
    capture.assert_dumps(tmp_path, allow_gaps=call_count > 1)
