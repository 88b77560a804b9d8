import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_long_call_benchmark_fetches_the_whole_call():
    output = run_module("bench.system.long_call", "--seconds", 2)
    read_counts = [int(count) for count in re.findall(r"(\d+) reads", output)]
    assert len(read_counts) == 3 and min(read_counts) > 0
    assert "Check passed, 0.0000% of observations in gaps" in output
