"""A proxy gets 2 and 10 times the calls that it can capture without shedding any."""

import json
import re

import pytest

from tests.known_issues import KNOWN_ISSUE, check_violations
from tests.simulation.sweep import list_failures, run_seed

CALL_RATE = 60
# By the number of proxies. With two, 30% of the calls pass both.
PACKETS_PER_CALL = {1: 20.5, 2: 25}
# Of the capture thread's time.
SHEDDING_THRESHOLD = 0.76
SCENARIO = {
    "proxies": 1, "relays": 2, "gateways": 2, "concurrent_calls": 6 * CALL_RATE, "ramp_seconds": 6,
    "duration_seconds": 40, "mean_talk_seconds": 5, "max_talk_seconds": 30, "packet_rate_divisor": 10,
    "zipf_exponent": 0,
}
# Cluster time follows the index nodes, whose simulated clocks are up to 30 ms off. The checker allows 10 ms.
MAX_TIMESTAMP_ERROR_MICROSECONDS = 40_000
VARIANTS = {"one_proxy": {}, "two_proxies": {"proxies": 2}}


def run_plan(scenario, load_factor, directory, faults=()):
    proxy_count = scenario["proxies"]
    packet_rate = CALL_RATE * PACKETS_PER_CALL[proxy_count] / proxy_count
    limits = {"capture_thread_rate": round(packet_rate / load_factor / SHEDDING_THRESHOLD)}
    plan = {"scenario": scenario, "faults": faults,
            "limits": {f"proxy{index + 1}": limits for index in range(proxy_count)}}
    path = directory / "plan.json"
    path.write_text(json.dumps(plan))
    return run_seed(1, [str(path), "--dedicated"])


@pytest.mark.parametrize("load_factor", [2, 10])
@pytest.mark.parametrize("name", VARIANTS)
def test_each_call_is_exact_or_not_captured(name, load_factor, tmp_path):
    result = run_plan(SCENARIO | VARIANTS[name], load_factor, tmp_path)
    assert not list_failures([result])
    assert result["exact_call_count"] == result["call_count"]
    assert result["call_count"] > result["shed_call_count"] / 5 / load_factor > 0


def test_restarted_proxy_remembers_the_calls_that_it_refused(tmp_path):
    fault = {"kind": "kill", "nodes": ["proxy1"], "start_seconds": 33, "duration_seconds": 0.5}
    result = run_plan(SCENARIO, 4, tmp_path, [fault])
    assert not list_failures([result])
    assert result["exact_call_count"] == result["call_count"] > 0


def is_server_clock_error(violation):
    error = re.match(r"wrong_timestamp: .* is off by (-?\d+) us", violation)
    return error and abs(int(error[1])) <= MAX_TIMESTAMP_ERROR_MICROSECONDS


@KNOWN_ISSUE
def test_media_of_a_refused_call_gives_no_other_call_a_gap(tmp_path):
    scenario = SCENARIO | {"capture_gateways": False, "duration_seconds": 10}
    result = run_plan(scenario, 4, tmp_path)
    violations = [violation for violation in result["violations"] if not is_server_clock_error(violation)]
    assert not list_failures([result | {"violations": violations}])
    assert result["exact_call_count"] == result["call_count"] > 0
    effects = [text for text in result["effects_on_untouched_calls"] if not text.endswith("not captured")]
    check_violations(effects, r"call .*: ambiguous gap on relay")


@KNOWN_ISSUE
def test_admitted_calls_are_exact_at_25_times_the_capacity(tmp_path):
    result = run_plan(SCENARIO | {"duration_seconds": 20}, 25, tmp_path)
    assert not list_failures([result | {"violations": []}])
    assert result["exact_call_count"] == result["call_count"] > 0
    known_pattern = r"late_indexing: |needless_gap: \d+ x (possible )?node_down gap on proxy1"
    check_violations(result["violations"], known_pattern)
