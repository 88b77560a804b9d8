"""Seeded property test: an input that lacks packets, and reports no loss, merges no calls, gives no packet
another owner, and has no loss outside the gaps."""

import json
import os

import pytest
from labelled_capture import CALLER, SERVER, Dialog, LabelledCapture
from lossy_calls import (
    draw_direction_filter,
    draw_interval_filter,
    draw_message_filter,
    draw_packet_filter,
    get_flow,
    is_rtp,
    make_lossy_capture,
)
from test_split_cases import LabelledInput, parse_frame_ranges, split_manifests

from tests.known_issues import KNOWN_ISSUE, check_violations

SEED_COUNT = int(os.environ.get("CALLCAP_SEED_COUNT", 10))
ETHERNET_HEADER_SIZE = 14
FILTERS = {"messages": draw_message_filter, "packets": draw_packet_filter,
           "directions": draw_direction_filter, "intervals": draw_interval_filter}
# One of each kind, with the pattern of its violations. See journal/unreported-losses.md.
OPEN_FAILURES = {("server", "reused", "intervals", 28): "call2 has 166 packets of call3",
                 ("server", "unique", "packets", 60): "call2 lacks 76 packets",
                 ("relay", "unique", "packets", 368): "call2 lacks 754 packets|call3 lacks 3 packets",
                 ("server", "reused", "messages", 492): "call0 lacks 96 packets",
                 ("relay", "reused", "messages", 493): "call2 has 214 packets of call3"}


def is_undecidable(manifest, has_own_flow):
    """A call without a captured end continues on its own addresses, or a call without a captured setup has
    them. See journal/unreported-losses.md."""
    return (has_own_flow and manifest["end_reason"] not in ("bye", "rejected")
            and any(stream["is_attributed_by_address"] for stream in manifest["streams"]))


def find_violations(directory, flows=()):
    labelled_input = LabelledInput(directory)
    owners = {frame_id: call["name"]
              for call in json.loads((directory / "expected.json").read_text())["calls"]
              for frame_id in parse_frame_ranges(call["packets"])}
    manifests = split_manifests(labelled_input.path, directory / "calls")
    assert manifests
    for manifest in manifests:
        packets = {frame_id: labelled_input.packets[frame_id].frame[ETHERNET_HEADER_SIZE:]
                   for frame_id in labelled_input.label_dump(manifest, directory / "calls").frame_ids}
        if not packets:
            continue
        name = owners[min(packets, key=lambda frame_id: is_rtp(packets[frame_id]))]
        foreign = [frame_id for frame_id, packet in packets.items() if owners[frame_id] != name
                   and not is_undecidable(manifest, is_rtp(packet) and (name, get_flow(packet)) in flows)]
        lost = [frame_id for frame_id, owner in owners.items() if owner == name and frame_id not in packets
                and not labelled_input.is_inside_gap(frame_id, manifest["gaps"])]
        for owner in sorted({owners[frame_id] for frame_id in foreign}):
            frame_ids = [frame_id for frame_id in foreign if owners[frame_id] == owner]
            yield f"{name} has {len(frame_ids)} packets of {owner}, such as {frame_ids[0]}"
        if lost:
            yield f"{name} lacks {len(lost)} packets outside its gaps, such as {lost[0]}"


# Each failed for a cause that the default seeds do not have.
REGRESSIONS = {("server", "reused", "messages", 41), ("server", "reused", "intervals", 75),
               ("server", "reused", "intervals", 19), ("relay", "reused", "intervals", 35),
               ("relay", "reused", "intervals", 40), ("relay", "reused", "messages", 65),
               ("relay", "reused", "messages", 84), ("relay", "reused", "packets", 54),
               ("server", "reused", "packets", 165), ("server", "unique", "intervals", 401),
               ("server", "reused", "messages", 419), ("server", "reused", "packets", 431),
               ("server", "unique", "messages", 489), ("server", "unique", "packets", 420),
               ("server", "unique", "packets", 450), ("relay", "unique", "intervals", 401)}
REGRESSIONS |= {("relay", identifiers, removal, seed) for identifiers, removal, seeds in [
    ("reused", "messages", [40, 66, 75, 96, 121, 140, 308, 456]),
    ("reused", "packets", [14, 56, 59, 84, 95, 97, 290, 296, 312, 338, 417, 459, 473]),
    ("reused", "intervals", [84, 89, 167, 248]), ("reused", "directions", [268]),
    ("unique", "packets", [17, 107, 119, 203, 338, 347, 401, 450, 456, 483])] for seed in seeds}


def list_cases():
    cases = {(layout, identifiers, removal, seed) for layout in ("server", "relay")
             for identifiers in ("unique", "reused") for removal in FILTERS for seed in range(SEED_COUNT)}
    return [pytest.param(*case, marks=[KNOWN_ISSUE] * (case in OPEN_FAILURES))
            for case in sorted(cases.union(OPEN_FAILURES, REGRESSIONS))]


@pytest.mark.parametrize(("layout", "identifiers", "removal", "seed"), list_cases())
def test_removal_gives_no_foreign_packet_or_silent_loss(tmp_path, layout, identifiers, removal, seed):
    capture, flows = make_lossy_capture(seed, layout == "relay", identifiers == "reused", FILTERS[removal])
    capture.write_case(tmp_path, allow_gaps=True)
    violations = list(find_violations(tmp_path, flows))
    if known_pattern := OPEN_FAILURES.get((layout, identifiers, removal, seed)):
        check_violations(violations, known_pattern)
    assert violations == []


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_complete_input_is_exact(tmp_path, seed, has_relay):
    capture, _ = make_lossy_capture(seed, has_relay, seed % 2 == 1, lambda *_: lambda _: True)
    capture.write_case(tmp_path, allow_gaps=False)
    assert list(find_violations(tmp_path)) == []
    manifests = [json.loads(path.read_text()) for path in (tmp_path / "calls").glob("*.json")]
    assert [manifest["gaps"] for manifest in manifests] == [[]] * len(capture.call_ids)


def send_call(dialog, start, offer, answer, *path):
    dialog.send_invite(start, offer)
    dialog.send_answer(start + 0.1, answer)
    dialog.capture.send_audio(dialog.call, start + 0.15, start + 4, *path)
    dialog.send_bye(start + 4)


@pytest.mark.parametrize("omitted_messages", [
    [("INVITE", 200)], [("INVITE", 200), ("ACK", 0)], [("INVITE", 0), ("INVITE", 100)]])
@pytest.mark.parametrize("is_incoming", [False, True])
def test_call_behind_a_nat_without_one_sdp_stays_separate(tmp_path, is_incoming, omitted_messages):
    capture, remote, local = LabelledCapture(), (CALLER, 4000), (SERVER, 30000)
    step = 1 if is_incoming else -1
    send_call(Dialog(capture, "first", CALLER, SERVER), 0, remote, local, remote, local)
    second = Dialog(capture, "second", *(CALLER, SERVER)[::step], omitted_messages=omitted_messages)
    send_call(second, 4.3, *(("192.168.1.2", 5000), local)[::step], remote, local)
    send_call(Dialog(capture, "third", CALLER, SERVER), 8.6, ("192.168.1.2", 5000), local, remote, local)
    capture.write_case(tmp_path, allow_gaps=True)
    assert list(find_violations(tmp_path)) == []


def test_bye_in_an_early_dialog_gives_no_gap(tmp_path):
    dialog = Dialog(LabelledCapture(), "call", CALLER, SERVER)
    dialog.send_invite(0, (CALLER, 4000))
    dialog.send_message(1, "INVITE", 180)
    dialog.send_bye(2)
    dialog.send_message(5, "INVITE", 487)
    dialog.send_message(5.01, "ACK")
    dialog.capture.assert_dumps(tmp_path)


def test_responses_with_other_via_branches_stay_in_their_call(tmp_path):
    dialog = Dialog(LabelledCapture(), "call", CALLER, SERVER)
    dialog.send_message(0, "INVITE", media=(CALLER, 4000))
    for time, status, to_tag in (0.01, 100, "first"), (3, 180, "second"), (5, 200, "second"):
        dialog.branch, dialog.to_tag = f"other-{status}", to_tag
        dialog.send_message(time, "INVITE", status, (SERVER, 30000) if status == 200 else None)
    dialog.send_message(5.02, "ACK")
    dialog.capture.send_audio("call", 5.05, 8, (CALLER, 4000), (SERVER, 30000))
    dialog.send_bye(8)
    dialog.capture.assert_dumps(tmp_path)
