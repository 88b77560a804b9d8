import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_soak_benchmark_samples_resources_and_checks_calls():
    output = run_module("bench.soak", "--calls", 10, "--minutes", 2)
    assert output.count('"descriptor_count"') == 6
    [(exact_count, call_count)] = re.findall(r"(\d+) of (\d+) recent calls are exact", output)
    assert int(exact_count) == int(call_count) > 0
