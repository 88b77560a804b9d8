"""A benchmark that fails keeps its evidence, and one that passes leaves nothing."""

import json
import sys
import tempfile

import pytest

from tools.harness.cluster import add_service_nodes, start_cluster
from tools.harness.evidence import keep_evidence_on_failure
from tools.harness.processes import CALLCAP, HarnessError, run_command
from tools.harness.traffic import run_traffic_command

SCENARIO = {"concurrent_calls": 0, "scripted_calls": [{"talk_seconds": 1}]}


@pytest.fixture
def temporary_directory(tmp_path_factory, monkeypatch):
    directory = tmp_path_factory.mktemp("evidence")
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    return directory


@pytest.fixture(scope="module")
def dump_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("split")
    run_traffic_command("generate", SCENARIO, "--output-directory", directory / "capture")
    run_command(CALLCAP, "split", directory / "capture", "--output-directory", directory / "dumps")
    return directory / "dumps"


def test_failure_keeps_the_report_and_the_wrong_dump(temporary_directory, dump_directory, capsys):
    with pytest.raises(SystemExit), keep_evidence_on_failure():
        run_traffic_command("check", SCENARIO | {"hop_delay_ms": 30}, "--dump-directory", dump_directory)
        sys.exit(1)
    (report_file,) = temporary_directory.glob("*/check-*/report.json")
    report = json.loads(report_file.read_text())
    assert report["verdict"] == "failed" and report["violations"]
    assert report_file.with_name("call0.pcapng").exists()
    assert str(report_file.parents[1]) in capsys.readouterr().err


def test_success_keeps_nothing(temporary_directory, dump_directory):
    with keep_evidence_on_failure():
        assert run_traffic_command("check", SCENARIO, "--dump-directory", dump_directory)["passed"]
    assert list(temporary_directory.iterdir()) == []


@pytest.mark.parametrize(("lateness_ms", "verdict"), [(1000, "passed"), (1001, "invalid")])
def test_late_run_without_a_send_log_is_invalid(dump_directory, lateness_ms, verdict):
    options = ("--dump-directory", dump_directory, "--max-lateness-ms", lateness_ms)
    report = run_traffic_command("check", SCENARIO, *options)
    assert (report["verdict"], report["passed"]) == (verdict, verdict == "passed")


@pytest.mark.live
def test_failure_keeps_the_logs_of_the_nodes(temporary_directory):
    with pytest.raises(HarnessError, match="does not count"), keep_evidence_on_failure():
        with start_cluster(add_service_nodes({"nodes": []})) as cluster:
            log_names = {f"{name}.log" for name in cluster.nodes}
        raise HarnessError("the run does not count")
    assert {path.name for path in temporary_directory.glob("*/cluster-*/*") if path.read_text()} == log_names
