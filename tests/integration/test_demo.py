import signal
import subprocess
import sys
from pathlib import Path

import pytest
from assertions import assert_no_malformed_packet, read_fields

from tools.harness.cluster import Cluster
from tools.harness.processes import REPOSITORY_ROOT, has_exited, run_command
from tools.harness.traffic import get_topology, list_calls, load_scenario

pytestmark = pytest.mark.live

DEMO_COMMAND = (sys.executable, "-m", "tools.harness.demo")


@pytest.fixture(autouse=True)
def set_directories(monkeypatch, tmp_path):
    monkeypatch.chdir(REPOSITORY_ROOT)
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def test_demo_fetches_one_way_audio_call(tmp_path):
    dump = tmp_path / "call.pcapng"
    output = run_command(*DEMO_COMMAND, "--output-file", dump).stdout
    assert "not yet sealed" in output
    assert "one_way_audio" in output
    assert list(tmp_path.iterdir()) == [dump]

    scenario = load_scenario("demo")
    call = next(call for call in list_calls(scenario) if call["is_scripted"])
    nodes = [node for node in get_topology(scenario)["nodes"] if node["name"] in call["nodes"]]
    expected = {f"{node['name']}/{interface['name']}" for node in nodes for interface in node["interfaces"]}
    assert_no_malformed_packet(dump)
    assert set(read_fields(dump, "frame.interface_name")) == expected
    assert len(call["call_ids"]) == 3
    assert set(read_fields(dump, "sip.Call-ID", "sip")) == set(call["call_ids"])


def test_interrupted_demo_removes_its_cluster(tmp_path):
    with subprocess.Popen(DEMO_COMMAND, stderr=subprocess.PIPE, text=True) as demo:
        try:
            assert any("Running" in line for line in demo.stderr)
            nodes = Cluster(next(tmp_path.glob("*/cluster"))).nodes.values()
            pids = [node.get_pid() for node in nodes]
        finally:
            demo.send_signal(signal.SIGINT)
            demo.communicate()
    assert demo.returncode == 128 + signal.SIGINT
    assert all(has_exited(pid) for pid in pids)
    assert list(tmp_path.iterdir()) == []
    assert str(tmp_path) not in Path("/proc/mounts").read_text()


@pytest.mark.parametrize("capability", ["sys_admin", "net_admin"])
def test_demo_names_missing_capability(tmp_path, capability):
    result = run_command("setpriv", f"--bounding-set=-{capability}", *DEMO_COMMAND, exit_codes=(1,))
    assert f"CAP_{capability.upper()}" in result.stderr and "Traceback" not in result.stderr
    assert list(tmp_path.iterdir()) == []
