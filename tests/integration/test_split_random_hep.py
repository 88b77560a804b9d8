"""Runs `callcap split` on random calls that reuse ports while HEP copies are late and their clock is wrong.

A dump may have gaps, but no packet of another call, and every missing packet must be in a gap.
"""

import json
import random
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from labelled_capture import CALLEE, CALLER, RELAY, SERVER, Dialog, LabelledCapture, format_sdp
from test_split_cases import EXPECTED_FAILURE, LabelledInput, merge_expected_calls, split_manifests

MAX_HEP_DELAY = 29
PRIVATE_HOST = "10.0.0.2"


@dataclass
class CallPlan:
    name: str
    start: float
    answer: float  # Of a rejected call, the time of its 183.
    end: float
    is_answered: bool
    has_audio: bool
    caller_port: int
    local_port: int
    is_plain: bool  # Its SIP needs no HEP copies.
    is_behind_nat: bool
    audio_overrun: float  # From its end to that of its audio.


@dataclass
class Scenario:
    role: str  # Of SERVER.
    delay: float
    clock_offset: float
    stall: tuple[float, float]
    has_constant_ids: bool
    is_busy: bool  # Other calls send a copy every second.
    calls: list[CallPlan]
    has_tls_records: bool = False

    def get_hep_fields(self) -> dict:
        return {"hep_delay": self.delay, "hep_clock_offset": self.clock_offset, "hep_stall": self.stall,
                "has_tls_records": self.has_tls_records}


@dataclass
class ScenarioResult:
    violations: list[str]  # Foreign packets, and losses outside the gaps.
    shed_names: list[str]  # Of the calls whose dump is empty, and has gaps for all their packets.
    packet_count: int  # Of the calls in the input.
    kept_count: int  # Of those, the packets that are in a dump.


def make_scenario(seed: int) -> Scenario:
    generator = random.Random(seed)
    role = generator.choice(["gateway", "gateway", "remote_media", "proxy", "tls_proxy", "b2bua"])
    delay = generator.choice([0.001, generator.uniform(0.1, 3), generator.uniform(3, 25)])
    clock_offset = generator.choice([0, 0, delay, generator.uniform(-3, 3), generator.uniform(-25, 25)])
    calls, start = [], 0.0
    for name in "abcd"[:generator.randint(2, 4)]:
        answer = start + generator.choice([0.2, generator.uniform(0.3, 4)])
        end = answer + generator.uniform(1, 8)
        calls.append(CallPlan(name, start, answer, end, is_answered=generator.random() < 0.8,
                              has_audio=generator.random() < 0.85,
                              caller_port=generator.choice([4000, 4000, 4010]),
                              local_port=generator.choice([6000, 6000, 6000, 6010]),
                              is_plain=generator.random() < 0.1, is_behind_nat=generator.random() < 0.1,
                              audio_overrun=generator.choice([-0.01, -0.01, generator.uniform(-0.8, 0.4)])))
        start = end + generator.choice([generator.uniform(0.5, 3), generator.uniform(3, 15)])
    stall_start = generator.uniform(0, start) + delay
    stall_duration = generator.choice([0, generator.uniform(0, MAX_HEP_DELAY - delay)])
    has_constant_ids = generator.random() < 0.2
    if has_constant_ids:  # An INVITE with the identifiers of a rejected one would be its retry.
        calls = [replace(call, is_answered=True, is_plain=False) for call in calls]
    return Scenario(role, delay, clock_offset, (stall_start, stall_start + stall_duration),
                    has_constant_ids, is_busy=generator.random() < 0.5, calls=calls)


def make_sweep_scenario(seed: int) -> Scenario:
    """As make_scenario, but half have captured TLS records, and a quarter a stall of 20 to 90 s."""
    scenario, generator = make_scenario(seed), random.Random(f"sweep {seed}")
    scenario.has_tls_records = generator.random() < 0.5
    if generator.random() < 0.25:
        scenario.stall = scenario.stall[0], scenario.stall[0] + generator.uniform(20, 90)
    return scenario


def send_call(capture: LabelledCapture, scenario: Scenario, plan: CallPlan) -> None:
    role, name = scenario.role, plan.name
    hep = {} if plan.is_plain else scenario.get_hep_fields()
    ids = ("constant-id", "constant-tag") if scenario.has_constant_ids else ()
    incoming = Dialog(capture, name, CALLER, SERVER, *ids, **hep)
    media_host = SERVER if role in ("gateway", "b2bua") else RELAY
    caller_host = PRIVATE_HOST if plan.is_behind_nat else CALLER
    media = [(caller_host, plan.caller_port), (media_host, plan.local_port)]
    dialogs = [incoming]
    if role == "b2bua":
        dialogs.append(Dialog(capture, name, SERVER, CALLEE, invite_headers=f"X-CID: {incoming.call_id}\r\n"))
    elif role.endswith("proxy"):
        dialogs.append(Dialog(capture, name, SERVER, CALLEE, incoming.call_id, incoming.from_tag,
                              incoming.to_tag, previous_hop=incoming, **hep if role == "tls_proxy" else {}))
    if len(dialogs) == 2:
        media += [(media_host, plan.local_port + 2), (CALLEE, plan.caller_port)]
    for index, dialog in enumerate(dialogs):
        delay = 0.01 * index
        dialog.send_invite(plan.start + delay, media[2 * index])
        if plan.is_answered:
            dialog.send_answer(plan.answer - delay, media[2 * index + 1])
            dialog.send_bye(plan.end + delay)
        else:
            dialog.send_message(plan.answer - delay, "INVITE", 183, media[2 * index + 1])
            dialog.send_message(plan.end - delay, "INVITE", 486)
    if role.endswith("proxy"):
        names = {"call-id": incoming.call_id, "from-tag": incoming.from_tag}
        offer = {"command": "offer", "sdp": format_sdp(media[0])}
        answer = {"command": "answer", "sdp": format_sdp(media[3]), "to-tag": incoming.to_tag}
        capture.send_ng(name, plan.start + 0.005, offer | names, media[2])
        capture.send_ng(name, plan.answer - 0.005, answer | names, media[1])
        capture.send_ng(name, plan.end + 0.005, {"command": "delete"} | names)
    if plan.has_audio:
        media[0] = CALLER, plan.caller_port + 1000 * plan.is_behind_nat
        capture.send_audio(name, plan.answer + 0.05, plan.end + plan.audio_overrun, *media)


def list_violations(seed: int, directory: Path, has_tls_records: bool = False) -> list[str]:
    return list_scenario_violations(replace(make_scenario(seed), has_tls_records=has_tls_records), directory)


def list_scenario_violations(scenario: Scenario, directory: Path) -> list[str]:
    result = check_scenario(scenario, directory)
    return result.violations + [f"call {name} has no dump" for name in result.shed_names]


def check_scenario(scenario: Scenario, directory: Path) -> ScenarioResult:
    capture = LabelledCapture()
    for plan in scenario.calls:
        send_call(capture, scenario, plan)
    if scenario.is_busy:
        dialog = Dialog(capture, "other", CALLEE, SERVER, **scenario.get_hep_fields())
        dialog.send_message(-1, "INVITE")
        for second in range(round(scenario.calls[-1].end) + 1):
            dialog.send_message(second, "INVITE", 180)
        dialog.send_message(scenario.calls[-1].end + 1, "INVITE", 486)
    capture.write_case(directory, allow_gaps=True)
    calls = [merge_expected_calls([entry])
             for entry in json.loads((directory / "expected.json").read_text())["calls"]]
    labelled_input, violations, found_names, kept_count = LabelledInput(directory), [], set(), 0
    manifests = split_manifests(labelled_input.path, directory / "calls")
    for manifest in manifests:
        frame_ids = set(labelled_input.label_dump(manifest, directory / "calls").frame_ids)
        kept_count += len(frame_ids)
        owners = [call for call in calls if call.packets & frame_ids]
        found_names |= {call.name for call in owners}
        if len(owners) > 1:
            violations.append(f"one dump has packets of the calls {[call.name for call in owners]}")
        elif owners:
            lost_ids = [frame_id for frame_id in owners[0].packets - frame_ids
                        if not labelled_input.is_inside_gap(frame_id, manifest["gaps"])]
            if lost_ids:
                violations.append(f"call {owners[0].name} lacks {len(lost_ids)} packets outside its gaps")
    empty_manifests = sorted((manifest for manifest in manifests if manifest["packet_count"] == 0),
                             key=lambda manifest: max(gap["end"] for gap in manifest["gaps"]))
    shed_names = []
    for call in calls:
        if call.name in found_names:
            continue
        manifest = next((manifest for manifest in empty_manifests if call.call_ids & set(manifest["call_ids"])
                         and all(labelled_input.is_inside_gap(frame_id, manifest["gaps"])
                                 for frame_id in call.packets)), None)
        if manifest:
            empty_manifests.remove(manifest)
            shed_names.append(call.name)
        else:
            violations.append(f"call {call.name} is not listed and has no dump")
    return ScenarioResult(violations, shed_names, sum(len(call.packets) for call in calls), kept_count)


@pytest.mark.parametrize("has_tls_records", [False, True])
@pytest.mark.parametrize("seed", [1, 2, 3, 4, 64, 119, 121, 130, 171, 243, 457, 500, 694, 947, 1223, 1228,
                                  1461, 1671, 2447, 2707, 3896, 10315, 11544, 11744, 20813, 22410])
def test_random_calls_have_no_foreign_packet_and_no_silent_loss(seed: int, has_tls_records: bool,
                                                                tmp_path: Path) -> None:
    assert not list_violations(seed, tmp_path, has_tls_records), make_scenario(seed)


@pytest.mark.parametrize("has_tls_records", [False, True])
@pytest.mark.parametrize("role", ["gateway", "remote_media", "proxy", "tls_proxy", "b2bua"])
@pytest.mark.parametrize(("delay", "clock_offset"), [(0.001, 0), (0.001, 12), (0.001, -6), (8, 0), (70, 0)])
def test_long_stall_gives_no_wrong_dump(delay: float, clock_offset: int, role: str, has_tls_records: bool,
                                        tmp_path: Path) -> None:
    calls = [CallPlan(name, start, start + 1, end, is_answered=True, has_audio=True, caller_port=4000,
                      local_port=6000, is_plain=False, is_behind_nat=False, audio_overrun=-0.01)
             for name, start, end in (("a", 0, 12), ("b", 14, 18), ("c", 21, 27))]
    scenario = Scenario(role, delay, clock_offset, stall=(10, 85), has_constant_ids=False, is_busy=False,
                        calls=calls, has_tls_records=has_tls_records)
    assert not list_scenario_violations(scenario, tmp_path)


def test_stream_that_starts_with_the_copy_of_a_silent_call_is_withheld(tmp_path: Path) -> None:
    calls = [CallPlan(name, start, start + 0.2, end, is_answered=True, has_audio=name == "b",
                      caller_port=4000, local_port=6000, is_plain=False, is_behind_nat=False,
                      audio_overrun=-0.01) for name, start, end in (("a", 0, 5.5), ("b", 11.8, 13.3))]
    scenario = Scenario("gateway", delay=11.1, clock_offset=3.1, stall=(22, 100), has_constant_ids=False,
                        is_busy=False, calls=calls)
    assert not list_scenario_violations(scenario, tmp_path)


@pytest.mark.parametrize("seed", [37, 10627, 22366, 22990])
def test_calls_that_are_shed_for_a_reused_call_id_have_no_other_violation(seed: int, tmp_path: Path) -> None:
    assert all(violation.endswith("has no dump") for violation in list_violations(seed, tmp_path))


@pytest.mark.parametrize("has_tls_records", [False, True])
@pytest.mark.parametrize("seed", [10323, 11511])
def test_silent_call_gets_no_media_that_a_hidden_delay_moves(seed: int, has_tls_records: bool,
                                                             tmp_path: Path) -> None:
    """See journal/bugs/hidden-hep-delay.md."""
    assert not list_violations(seed, tmp_path, has_tls_records)


@pytest.mark.parametrize("seed", [
    100286, 100338, 100467, 101437, 101721, 105302, 102928, 103167, 103210, 103342, 109607, 109951,
    110016, 110875, 111462, 200205, 200969, 315930, 316682, 317493, 327264, 103138, 106959])
def test_seed_of_a_sweep_has_no_foreign_packet_and_no_silent_loss(seed: int, tmp_path: Path) -> None:
    assert not check_scenario(make_sweep_scenario(seed), tmp_path).violations, make_sweep_scenario(seed)


@EXPECTED_FAILURE
def test_silent_call_gets_no_media_that_starts_at_its_copy_before_a_stall(tmp_path: Path) -> None:
    """See journal/bugs/hidden-hep-delay.md."""
    calls = [CallPlan(name, start, start + 0.2, start + 5, is_answered=True, has_audio=name == "b",
                      caller_port=4000, local_port=6000, is_plain=False, is_behind_nat=False,
                      audio_overrun=-0.01) for name, start in (("a", 0), ("b", 12))]
    scenario = Scenario("gateway", delay=12, clock_offset=12, stall=(20, 100), has_constant_ids=False,
                        is_busy=False, calls=calls)
    assert not list_scenario_violations(scenario, tmp_path)


@EXPECTED_FAILURE
def test_each_call_that_one_burst_of_copies_sheds_is_listed(tmp_path: Path) -> None:
    assert not check_scenario(make_sweep_scenario(100331), tmp_path).violations


@EXPECTED_FAILURE
def test_calls_with_one_call_id_on_a_tls_proxy_have_dumps(tmp_path: Path) -> None:
    assert not list_violations(37, tmp_path)


@pytest.mark.parametrize("seed", [69, 4418])
def test_wrong_clock_gives_no_foreign_packet(seed: int, tmp_path: Path) -> None:
    """See journal/bugs/hidden-hep-delay.md."""
    assert not list_violations(seed, tmp_path), make_scenario(seed)


def test_series_of_calls_with_one_call_id_has_no_foreign_packet(tmp_path: Path) -> None:
    """See journal/bugs/late-hep-reused-call-id.md."""
    calls = [CallPlan(name, start, start + 1, start + 5, is_answered=True, has_audio=True, caller_port=4000,
                      local_port=6000, is_plain=False, is_behind_nat=False, audio_overrun=-0.01)
             for name, start in zip("abcd", (0, 7, 14, 21))]
    scenario = Scenario("tls_proxy", delay=17, clock_offset=0, stall=(0, 0), has_constant_ids=True,
                        is_busy=False, calls=calls)
    violations = list_scenario_violations(scenario, tmp_path)
    assert not [violation for violation in violations if violation.startswith("one dump")]
