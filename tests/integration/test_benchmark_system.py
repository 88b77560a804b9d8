import json

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_system_benchmark_checks_every_call_and_measures_each_tool(tmp_path):
    output_file = tmp_path / "figures.json"
    run_module("bench.system", "--calls", 10, "--seconds", 4, "--seed", 1, "--output-file", output_file)

    callcap, tcpdump, compressed = json.loads(output_file.read_text())["results"]
    assert callcap["check"]["exact_call_count"] == callcap["check"]["call_count"] >= 10
    assert callcap["check"]["observation_count"] == tcpdump["generator"]["observation_count"]
    assert callcap["disk_bytes"]["segments"] > 0 and callcap["kernel_nanoseconds"] > 0
    assert tcpdump["disk_bytes_per_wire_byte"] > 1 > compressed["disk_bytes_per_wire_byte"] > 0
