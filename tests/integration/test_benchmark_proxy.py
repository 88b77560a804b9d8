import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_small_load_is_exact_and_has_both_round_trip_times():
    output = run_module("bench.system.proxy", "--call-rate", 5, "--seconds", 10, "--sample", 20, "--seed", 1)
    assert "0 calls shed, 0 packets dropped" in output
    assert "20 of 20 calls exact" in output
    assert re.findall(r"round trip (\w+) capture: [1-9]", output) == ["with", "without"]
