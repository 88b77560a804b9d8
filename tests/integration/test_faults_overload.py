"""One relay gets 2 times its capture budget and another 10 times, and then the load falls."""

import pytest
from fault_support import assert_promises_hold, move_store_roles

from tools.harness.cluster import start_cluster
from tools.harness.faults.run import BASE_SCENARIO, IS_FULL_SIZE, start_fault_run
from tools.harness.faults.sip_latency import CALLS_PER_SECOND, create_sip_links

pytestmark = pytest.mark.live

CALLS_PER_RELAY = 2000 if IS_FULL_SIZE else 150
# Per second on a relay, in the default mix with its ringing and held calls.
OBSERVATIONS_PER_CALL = 160
OVERLOAD_FACTORS = {"relay1": 2, "relay2": 10}
OVERLOAD_SECONDS = 75
RECOVERY_SECONDS = OVERLOAD_SECONDS + 30
SIPP_CALL_COUNT = 40 * CALLS_PER_SECOND
MEMORY_BUDGET = (1024 if IS_FULL_SIZE else 256) << 20
SCENARIO = {
    **BASE_SCENARIO,
    "seed": 45,
    "concurrent_calls": 2 * CALLS_PER_RELAY,
    "duration_seconds": OVERLOAD_SECONDS,
    "zipf_exponent": 0,
    "scripted_calls": [{"start_seconds": RECOVERY_SECONDS + index, "talk_seconds": 2} for index in range(10)],
}


def get_budget(node_name):
    return CALLS_PER_RELAY * OBSERVATIONS_PER_CALL // OVERLOAD_FACTORS[node_name]


def build_topology():
    topology = move_store_roles(SCENARIO)
    for node in topology["nodes"]:
        if node["name"] in OVERLOAD_FACTORS:
            budget = get_budget(node["name"])
            node["options"] = [f"--max-observation-rate={budget}", f"--memory-budget={MEMORY_BUDGET}"]
        if node["name"] == "relay1":
            node["interfaces"].append({"name": "sip"})
    return topology


def sample_metrics(run):
    names = ("process_memory_bytes", "process_cpu_seconds_total", "sniffer_observations_total")
    for seconds in range(20, OVERLOAD_SECONDS + 1, 5):
        run.playback.sleep_until(seconds)
        for node_name in OVERLOAD_FACTORS:
            metrics = run.cluster.get_metrics(node_name)
            sample = {"seconds": run.playback.get_elapsed_seconds()} | {name: metrics[name] for name in names}
            run.figures.setdefault(node_name, []).append(sample)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("overload")
    with start_cluster(build_topology(), log_directory=directory) as cluster:
        captured_link, plain_link = create_sip_links(cluster, "relay1", "sip")
        with start_fault_run(cluster, SCENARIO, directory) as run:
            run.playback.sleep_until(15)
            with captured_link.make_calls(SIPP_CALL_COUNT, directory):
                with plain_link.make_calls(SIPP_CALL_COUNT, directory):
                    sample_metrics(run)
            run.figures["sip_with_capture"] = captured_link.summarize_round_trips()
            run.figures["sip_without_capture"] = plain_link.summarize_round_trips()
            run.check_promises()
            yield run


def test_each_call_is_exact_or_not_captured(run):
    assert_promises_hold(run, allowed_kinds=("shed_call",))
    assert set(run.report["gaps"]) <= {"ambiguous"}


@pytest.mark.parametrize("node_name", OVERLOAD_FACTORS)
def test_relay_sheds_down_to_its_budget(run, node_name):
    answers = [answer for call, answer in run.final_answers.items() if node_name in call.nodes]
    shed_answers = [answer for answer in answers if answer["state"] == "not_captured"]
    admitted_share = 1 - len(shed_answers) / len(answers)
    run.figures[f"{node_name}_calls"] = {"count": len(answers), "admitted_share": admitted_share}
    causes = {(answer["node"], answer["reason"]) for answer in shed_answers}
    assert causes == {(node_name, "observation_rate")}
    assert 0 < admitted_share * OVERLOAD_FACTORS[node_name] < 1.5
    first, *_, last = run.figures[node_name]
    observation_count = last["sniffer_observations_total"] - first["sniffer_observations_total"]
    assert observation_count / (last["seconds"] - first["seconds"]) > 0.4 * get_budget(node_name)


@pytest.mark.parametrize("node_name", OVERLOAD_FACTORS)
def test_memory_stays_within_the_budget(run, node_name):
    assert max(sample["process_memory_bytes"] for sample in run.figures[node_name]) < MEMORY_BUDGET


def test_admission_recovers_when_the_load_falls(run):
    recovery_time = run.playback.scenario["start_unix_seconds"] + RECOVERY_SECONDS
    calls = [call for call in run.calls if call.start >= recovery_time]
    assert {name for call in calls for name in call.nodes} >= set(OVERLOAD_FACTORS)
    assert {run.final_answers[call]["state"] for call in calls} == {"sealed"}


def test_overload_does_not_slow_signaling(run):
    with_capture, without_capture = run.figures["sip_with_capture"], run.figures["sip_without_capture"]
    assert min(with_capture["count"], without_capture["count"]) > SIPP_CALL_COUNT
    # Without free cores, the 99th percentile is the scheduling delay of SIPp.
    percentile = "p99_ms" if IS_FULL_SIZE else "p50_ms"
    assert with_capture[percentile] - without_capture[percentile] < 1
