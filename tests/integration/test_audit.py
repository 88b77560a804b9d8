"""Runs all steps of tests/audit on a healthy local cluster."""

import contextlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from benchmark_support import run_module

from tools.harness.cluster import add_dedicated_nodes, start_cluster
from tools.harness.processes import run_command

pytestmark = pytest.mark.live

# Calls 1 to 4 also exercise tokens, deletion, keeping and the other views of a dump.
PLAN = {"seed": 7, "duration_seconds": 17, "call_rate": 5, "proxies": ["proxy1"],
        "relays": ["relay1", "relay2"], "gateways": ["gw1", "gw2"], "faults": [], "start_unix_seconds": 0}
SNIFFERS = PLAN["proxies"] + PLAN["relays"] + PLAN["gateways"]
STARTUP_SECONDS = 5


def describe_sniffer(name, namespace):
    interfaces = "core" if name in PLAN["gateways"] else "access,core"
    return {"name": name,
            "options": [f"--interface-namespace=/run/netns/{namespace}", f"--interface={interfaces}"]}


def test_audit_finds_no_violation_on_a_healthy_cluster(tmp_path):
    plan_file = tmp_path / "plan.json"
    plan_file.write_text(json.dumps(PLAN))
    namespaces = {name: f"callcap-audit-{os.getpid()}-{name}" for name in SNIFFERS}

    def run_step(*arguments, **options):
        return run_module("tests.audit", plan_file, tmp_path / "record", *arguments, **options)

    with contextlib.ExitStack() as stack:
        for name, namespace in namespaces.items():
            run_step("create-namespace", name, namespace)
            stack.callback(run_command, "ip", "netns", "delete", namespace)
        topology = add_dedicated_nodes({"nodes": [describe_sniffer(*item) for item in namespaces.items()]})
        cluster = stack.enter_context(start_cluster(topology, log_directory=tmp_path))
        urls = [f"{node.name}={node.url}" for node in cluster.nodes.values() if "index" in node.roles]
        plan_file.write_text(json.dumps(PLAN | {"start_unix_seconds": time.time() + STARTUP_SECONDS}))
        with ThreadPoolExecutor(len(SNIFFERS)) as executor:
            emitters = [executor.submit(run_step, "emit", *item) for item in namespaces.items()]
            run_step("follow", *urls, environment=cluster.client_environment)
        for emitter in emitters:
            emitter.result()
        run_step("sweep", *urls, environment=cluster.client_environment)

    summary = json.loads(run_step("check", "--process-count", 2, exit_codes=(0, 1)))
    assert summary["violations"] == {}, json.dumps(summary, indent=1)
    counts = summary["counts"]
    assert counts["histories_sealed"] == counts["calls"] == 60
    assert counts["views"] > 0 and counts["observations_expected"] > 0
