"""Runs `callcap split` on calls with one Call-ID and From tag during repeated stalls of their HEP copies."""

import json

import pytest
from labelled_capture import CALLEE, CALLER, SERVER, Dialog, LabelledCapture
from test_split_cases import LabelledInput, merge_expected_calls, split_manifests
from test_split_late_hep import send_call


@pytest.mark.parametrize("first_stall_end", [0, 14])
def test_call_before_a_stall_gets_no_packets_of_later_calls(tmp_path, first_stall_end):
    capture = LabelledCapture()
    first_start = 40
    stall = first_start - 1, first_start + 13
    plans = [(start, (0, first_stall_end)) for start in (0, 7, 22, 30)]
    plans += [(first_start + 7 * index, stall) for index in range(3)]
    for start, hep_stall in plans:
        call = f"call-{start}"
        incoming = Dialog(capture, call, CALLER, SERVER, "constant-id", "constant-tag", hep_delay=0.001,
                          hep_stall=hep_stall)
        outgoing = Dialog(capture, call, SERVER, CALLEE, invite_headers="X-CID: constant-id\r\n")
        send_call(incoming, outgoing, start, SERVER)
    capture.write_case(tmp_path, allow_gaps=True)
    labelled_input = LabelledInput(tmp_path)
    dumps = [set(labelled_input.label_dump(manifest, tmp_path / "calls").frame_ids)
             for manifest in split_manifests(labelled_input.path, tmp_path / "calls")]
    calls = [merge_expected_calls([entry])
             for entry in json.loads((tmp_path / "expected.json").read_text())["calls"]]
    owners = [[call.name for call in calls if call.packets & dump] for dump in dumps]

    assert [names for names in owners if "call-30" in names] == [["call-30"]]
