import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_all_mixes_pass_in_the_combined_layout():
    output = run_module("bench.system.mixes", "--calls", 10, "--seconds", 4, "--seed", 1, "--combined")
    assert re.findall(r"(\w+) mix, seed 1: (\w+)", output) == [
        ("first", "passed"), ("carrier", "passed"), ("dialer", "passed")]
    ratios = [float(ratio) for ratio in re.findall(r"data chunks ([\d.]+)", output)]
    assert len(ratios) == 3 and min(ratios) > 0
