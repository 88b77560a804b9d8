"""Starts each benchmark that needs no cluster, at a small fraction of its size."""

import json
import re
import shutil
import subprocess

import pytest
from benchmark_support import run_module

from tools.harness.processes import BUILD_DIRECTORY, CALLCAP, REPOSITORY_ROOT, run_command

RECORDING = REPOSITORY_ROOT / "tests/data/relay-modes/unchanged.pcap"
# For each Google Benchmark program: its arguments, and a figure that every measurement must have.
LIBRARY_PROGRAMS = {
    "block_benchmark": ([], "cpu_per_observation"),
    "dump_benchmark": ([], "cpu_time"),
    "engine_benchmark": ([], "emitted_share"),
    "stripe_benchmark": (["--benchmark_filter=18"], "cpu_time"),
    "index_write_path_benchmark": ([], "table_bytes_per_call"),
    "log_io_benchmark": (["--benchmark_filter=/400/"], "cpu_time"),
    "packed_fragment_benchmark": ([], "cpu_time"),
    "payload_coding_benchmark": ([], "bytes_per_wire_byte"),
    "dump_compression_benchmark": ([], "cpu_time"),
    "transport_benchmark": (["--benchmark_filter=/200/"], "cpu_time"),
}
LIVE_PROGRAMS = ("hook_benchmark", "index_benchmark", "call_records_benchmark")
# For each other program: its arguments, and patterns for figures that must be positive.
TEXT_PROGRAMS = {
    "tracker_benchmark": ([], [r"(\d+) packets", r"(\d+) records", r"(\d+) peer items"]),
    "proxy_benchmark": ([], [r"admitted: ([\d.]+) us", r"shed: ([\d.]+) us", r"refused early: ([\d.]+) us"]),
    "cluster_benchmark": (["--seconds=30"], [r"relay: ([\d.]+) ms/s", r"gateway: .* (\d+) observations/s"]),
    "index_benchmark": (
        ["--prefill-calls=1000", "--call-rate=20", "--warmup-seconds=1", "--phase-seconds=1"],
        [r"(\d+) bytes per call", r"(\d+) records/s", r"(\d+) queries", r"(\d+) rows copied"]),
    "call_records_benchmark": (
        ["--calls=1000", "--days=2", "--rollup-shards=1", "--repetitions=1"],
        [r"(\d+) bytes in the seal", r"(\d+) calls/s", r"(\d+) rows"]),
    "width_simulation": ([], [r"(\d+) appends per stripe", r"(\d+) reads", r"rebuilds ([\d.]+) MB/s"]),
    "churn_simulation": ([64, 10], [r"takes ([\d.]+)", r"(\d+) with a restart", r"reads ([\d.]+) bytes"]),
    "repair_benchmark": ([], [r"rebuilds ([\d.]+) MB/s"]),
    "scale_simulation": (
        [14, "--calls-per-node=2", "--failure-seconds=70"],
        [r" total +([\d.]+)", r" total +[\d.]+ +([\d.]+)", r"index_sealed_calls_total +(\d+)"]),
    "fit_g711_model": ([], [r"(?m)^([0-7]\.\d+) bits per sample"]),
    "fit_text_tables": ([RECORDING], [r"(\d+) examples"]),
    "recording_sizes": ([RECORDING], [r"(\d+) bytes"]),
    "hook_benchmark": ([], [r"(\d+) frames per method"]),
}
TABLE_PROGRAMS = ("index_bytes", "fit_field_model")
PROGRAM_OF_BENCH_SCALE = "scale_node"


def run_benchmark(name, *arguments):
    environment = {"CALLCAP_BENCHMARK_DIVISOR": "100"}
    return run_command(BUILD_DIRECTORY / name, *arguments, environment=environment).stdout


def test_every_program_is_listed():
    build_files = "".join(path.read_text() for path in (REPOSITORY_ROOT / "bench").rglob("CMakeLists.txt"))
    names = set(re.findall(r"callcap_add_benchmark\((\w+)", build_files))
    assert names == {*LIBRARY_PROGRAMS, *TEXT_PROGRAMS, *TABLE_PROGRAMS, PROGRAM_OF_BENCH_SCALE}


def test_programs_read_the_tables_of_an_index(tmp_path):
    tables = shutil.copytree(REPOSITORY_ROOT / "tests/data/index-v1/tables", tmp_path / "tables")
    assert re.search(r"^1 calls, [1-9]\d* bytes per call", run_benchmark("index_bytes", tables))
    empty_model = subprocess.check_output([BUILD_DIRECTORY / "fit_field_model"])
    model = subprocess.check_output([BUILD_DIRECTORY / "fit_field_model", tables])
    assert len(model) > len(empty_model) > 0


@pytest.mark.parametrize("name", LIBRARY_PROGRAMS)
def test_each_measurement_has_a_result(name, tmp_path):
    arguments, figure = LIBRARY_PROGRAMS[name]
    if name == "transport_benchmark" and not (BUILD_DIRECTORY / name).exists():
        pytest.skip("gRPC is not installed")
    if name == "dump_compression_benchmark":
        capture_directory = REPOSITORY_ROOT / "tests/data/real-stack/a-serial-failover"
        run_command(CALLCAP, "split", capture_directory, "--output-directory", tmp_path)
        arguments = [next(tmp_path.glob("*.pcapng"))]
    output = run_benchmark(name, "--benchmark_format=json", "--benchmark_min_time=0.001", *arguments)
    results = json.loads(output)["benchmarks"]
    assert results
    assert [result for result in results if result.get("error_occurred") or not result[figure] > 0] == []


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=[pytest.mark.live] if name in LIVE_PROGRAMS else [])
    for name in TEXT_PROGRAMS])
def test_each_figure_is_positive(name):
    arguments, patterns = TEXT_PROGRAMS[name]
    output = run_benchmark(name, *arguments)
    for pattern in patterns:
        values = [float(value) for value in re.findall(pattern, output)]
        assert values and min(values) > 0, f"{pattern} in:\n{output}"


@pytest.mark.live
def test_split_benchmark_measures_each_run():
    output = run_module("bench.system.split", "--calls", 10, "--seconds", 2, "--runs", 2)
    assert len(re.findall(r"callcap +[1-9][\d,]* packets/CPU-second", output)) == 2
