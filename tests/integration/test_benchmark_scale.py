import json
import re

import pytest
from benchmark_support import run_module

pytestmark = pytest.mark.live


def test_scale_benchmark_measures_each_role(tmp_path):
    output_file = tmp_path / "figures.json"
    durations = ("--warmup-seconds", 10, "--measured-seconds", 10)
    run_module("bench.scale", "--nodes", 14, *durations, "--seed", 1, "--output-file", output_file)

    result = json.loads(output_file.read_text())["14"]
    assert [result[role]["node_count"] for role in ("sniffer", "index", "store")] == [8, 3, 3]
    assert result["sniffer"]["sniffer_observations_per_second"] > 0
    assert result["store"]["store_stored_bytes"] > 0
    assert result["index"]["rpc_requests_per_second"] > 0


def test_one_node_benchmark_prints_the_load_and_the_longest_pause():
    options = ("--calls", 100, "--seconds", 10, "--store-nodes", 3, "--sample", 0, "--seed", 1)
    [(heading, row)] = re.findall(r"( {3}second .*)\n(.*)", run_module("bench.scale.one_node", *options))

    names = [heading[start:start + 9].strip() for start in range(0, len(heading), 9)]
    figures = dict(zip(names, row.split()))
    assert float(figures["k obs/s"]) > 0
    assert float(figures["calls"]) > 0
    assert float(figures["pause ms"]) > 0
