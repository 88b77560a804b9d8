"""Runs the steps of the fleet test, with one set of namespaces for each machine."""

import contextlib
import json
import shlex
import sys

import pytest
from assertions import assert_passed
from voice_stack.hosts import create_host

from tools.harness.processes import CALLCAP, CALLCAP_TRAFFIC, REPOSITORY_ROOT, run_command, wait_until

pytestmark = pytest.mark.live

SCENARIO = {"seed": 1, "proxies": 1, "relays": 1, "gateways": 1, "concurrent_calls": 10,
            "duration_seconds": 6, "mean_talk_seconds": 2, "hop_delay_ms": 20}
ADDRESSES = [f"198.19.1.{number}" for number in range(1, 10)]
INDEX_MACHINES, SNIFFER_MACHINES = slice(0, 3), slice(6, 9)
FLEET_COMMAND = ("env", "-C", REPOSITORY_ROOT, sys.executable, "-m", "bench.fleet", ADDRESSES[0])
FETCH_END_SECONDS = 72


def start_machine(host, index, directory):
    """Starts the node, and plays the traffic once the file `play` exists. Its end removes all it created."""
    options = ("--scenario", directory / "scenario.json", "--directory", host.directory)
    start = (*FLEET_COMMAND, "start", *options, "--machine-index", index, "--host", ADDRESSES[index],
             "--credentials", directory / "credentials", "--log-directory", host.directory)
    play = (*FLEET_COMMAND, "play", *options, "--delay-seconds", 15)
    script = ("for path in /run/netns /dev/shm; do mount -t tmpfs tmpfs $path; done; "
              f"mount -t bpf bpf /sys/fs/bpf; {shlex.join(map(str, start))}; "
              f"until [ -e ../play ]; do sleep 0.1; done; {shlex.join(map(str, play))} >play.json; "
              "sleep infinity")
    host.start_command("machine", "unshare", "--mount-proc", "--pid", "--kill-child", "sh", "-ec", script)


def test_fleet_benchmark_stores_and_fetches_every_call(tmp_path):
    (tmp_path / "scenario.json").write_text(json.dumps(SCENARIO))
    run_command(CALLCAP, "init", tmp_path / "credentials")
    environment = {"CALLCAP_URL": ",".join(f"https://{host}:7443" for host in ADDRESSES[INDEX_MACHINES]),
                   "CALLCAP_TOKEN": (tmp_path / "credentials/admin.token").read_text().strip(),
                   "CALLCAP_CA_FILE": str(tmp_path / "credentials/ca.pem")}
    with contextlib.ExitStack() as stack:
        client = create_host(stack, tmp_path / "client")
        client.run_ip_commands("link add fleet up type bridge", "address add 198.19.1.254/24 dev fleet")
        hosts = [create_host(stack, tmp_path / f"machine{index}") for index in range(len(ADDRESSES))]
        for index, host in enumerate(hosts):
            host.join_bridge(client, "fleet", ADDRESSES[index])
            start_machine(host, index, tmp_path)

        def read_json(*command):
            result = client.run_command(*command, environment=environment, exit_codes=(0, 1))
            return json.loads(result.stdout or "{}")

        def count_ready_nodes():
            nodes = read_json(CALLCAP, "status", "--json").get("nodes", [])
            return sum(node["state"] == "ready" for node in nodes)

        wait_until(lambda: count_ready_nodes() == len(hosts), "all nodes are ready")
        (tmp_path / "play").touch()
        reports = [host.directory / "play.json" for host in hosts[SNIFFER_MACHINES]]
        wait_until(lambda: all(path.exists() and path.read_text() for path in reports), "all is sent")
        generators = [json.loads(path.read_text()) for path in reports]
        scenario_file = hosts[0].directory / "scenario.json"
        fetches = read_json(*FLEET_COMMAND, "fetch", "--scenario", scenario_file, "--clients", 1,
                            "--end-seconds", FETCH_END_SECONDS)
        send_logs = [path.with_name("send-log.txt") for path in reports]
        check = read_json(CALLCAP_TRAFFIC, "check", scenario_file, "--send-log", *send_logs)
        report = read_json(*FLEET_COMMAND, "report", "--seconds", 1)

    assert list(fetches["by_status"]) == ["200"]
    assert_passed(check)
    assert report["node_states"] == {"ready": len(hosts)}
    assert report["totals"]["index_sealed_calls_total"] >= check["call_count"] >= 10
    assert check["observation_count"] == sum(generator["observation_count"] for generator in generators)
