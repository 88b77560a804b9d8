import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live

ROW_COUNT = 12


def test_latency_benchmark_measures_each_command_and_fault():
    options = ("--calls", 10, "--clients", 2, "--talk-seconds", 2, "--phase-seconds", 1, "--link-mbit", 1000)
    output = run_module("bench.system.latency", *options)
    run_counts = [int(count) for count in re.findall(r"(\d+) runs, ms: p50", output)]
    assert len(run_counts) == ROW_COUNT and min(run_counts) > 0
