"""Runs `callcap split` on two calls in progress that have one Call-ID and From tag."""

from pathlib import Path

from labelled_capture import CALLER, SERVER, Dialog, LabelledCapture


def test_overlapping_calls_with_other_numbers_stay_apart(tmp_path: Path) -> None:
    capture = LabelledCapture()
    for index, call in enumerate("ab"):
        start, endpoints = 5 * index, ((CALLER, 4000 + 2 * index), (SERVER, 6000 + 2 * index))
        dialog = Dialog(capture, call, CALLER, SERVER, "constant", "constant-tag",
                        from_number=f"1202555010{index}", to_number=f"44207946000{index}")
        dialog.send_invite(start, endpoints[0])
        dialog.send_answer(start + 1, endpoints[1])
        capture.send_audio(call, start + 1.1, 10 + index, *endpoints)
        dialog.send_bye(10.1 + index)
    capture.assert_dumps(tmp_path)
