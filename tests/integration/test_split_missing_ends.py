"""A capture lacks a call's end or the setup of its port's next call, and reports no loss."""

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from lossy_calls import make_lossy_capture
from test_split_removed_packets import FILTERS, find_violations
from test_split_stale_senders import SERVER_MEDIA, send_rtp

PARTY = CALLER, 4000


def answer_call(capture, time):
    dialog = Dialog(capture, "first", CALLER, SERVER)
    dialog.send_invite(0, PARTY)
    dialog.send_answer(time, SERVER_MEDIA)
    return dialog


@pytest.mark.parametrize("next_party", [(CALLER, 4002), (CALLEE, 4000)])
def test_call_of_one_second_does_not_get_the_media_of_another_party(tmp_path, next_party):
    capture = LabelledCapture()
    answer_call(capture, 1)
    capture.send_audio("first", 1.05, 2, PARTY, SERVER_MEDIA)
    capture.send_audio("", 2.5, 6, next_party, SERVER_MEDIA)
    capture.assert_dumps(tmp_path, allow_gaps=True)


def test_bye_confirms_the_media_of_another_socket(tmp_path):
    capture = LabelledCapture()
    dialog = answer_call(capture, 1)
    capture.send_audio("first", 1.05, 2, PARTY, SERVER_MEDIA)
    capture.send_audio("first", 2.5, 20, (CALLER, 4002), SERVER_MEDIA)
    dialog.send_bye(20)
    capture.assert_dumps(tmp_path)


def test_answer_confirms_early_media_that_starts_long_after_the_offer(tmp_path):
    capture = LabelledCapture()
    dialog = Dialog(capture, "call", SERVER, CALLEE)
    dialog.send_invite(0, SERVER_MEDIA)
    send_rtp(capture, "call", 5, 25, (CALLEE, 4000), SERVER_MEDIA)
    send_rtp(capture, "call", 20.05, 25, SERVER_MEDIA, (CALLEE, 4000))
    dialog.send_answer(20, (CALLEE, 4000))
    dialog.send_bye(25)
    capture.assert_dumps(tmp_path)


@pytest.mark.parametrize("case", [
    pytest.param(("server", "unique", "messages", 204), id="other_party_in_the_answer_window"),
    pytest.param(("relay", "unique", "intervals", 103), id="other_party_on_one_side_of_a_relay"),
    pytest.param(("server", "unique", "intervals", 288), id="offer_without_a_final_response"),
    pytest.param(("relay", "unique", "intervals", 138), id="relay_offer_without_a_final_response"),
    pytest.param(("relay", "unique", "messages", 56), id="former_port_of_a_call_that_lost_its_other_port"),
    pytest.param(("server", "unique", "directions", 287), id="one_direction_restarts_after_the_bye"),
])
def test_next_call_stays_out_of_the_previous_one(tmp_path, case):
    layout, identifiers, removal, seed = case
    capture, flows = make_lossy_capture(seed, layout == "relay", identifiers == "reused", FILTERS[removal])
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path, flows)) == []
