"""Records and checks one scenario. Needs root, and a private network and mount namespace and /dev/shm."""

import argparse
import contextlib
import json
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject, start_cluster
from tools.harness.processes import run_command, wait_until

from ..client import ApiAccess, run_clients
from ..emitter import create_namespace, emit_traffic
from ..plan import Clock, Plan, read_plan
from ..tls import create_certificate, get_key_log
from .checks import TOLERATED_PREFIX, check_record
from .early_requests import follow_early_seals
from .injection import Machine
from .layout import ETCD, IDLE_SNIFFER, RETENTION_SECONDS, Scenario, get_role, get_site
from .object_store import ObjectStore
from .policy_requests import PolicyClient, add_service_rules, follow_policies
from .requests import PROCESS_COUNT, follow_calls

STARTUP_SECONDS = 4
STORE_DISK_COUNT = 2


def list_store_directories(scenario: Scenario, name: str, parent: Path) -> list[Path]:
    is_server = "storage_servers" in scenario.features and get_role(name) == "store"
    return [parent / f"{name}-{number}" / "chunks" for number in range(STORE_DISK_COUNT * is_server)]


def describe_node(scenario: Scenario, plan: Plan, name: str, directory: Path,
                  disk_parent: Path) -> JsonObject:
    node: JsonObject = {"name": name, "site": get_site(name), "roles": [get_role(name)]}
    options = list(scenario.options_by_node.get(name, []))
    for path in list_store_directories(scenario, name, disk_parent):
        path.mkdir(parents=True)
        options.append(f"--store-directory={path}")
    if "tls" in plan.features and name in plan.proxies:
        get_key_log(directory, name).touch()
        options.append(f"--tls-key-log={get_key_log(directory, name)}")
    if "headers" in plan.features and name in plan.get_sniffers():
        options.append("--indexed-header=X-Account")
    if name in plan.get_sniffers():
        options = [*options, f"--interface-namespace=/run/netns/audit-{name}",
                   f"--interface={','.join(plan.get_interfaces(name))}"]
        node["roles"] = ["sniffer"]
    elif name == IDLE_SNIFFER:
        node |= {"roles": ["sniffer"], "interfaces": [{"name": "core", "addresses": ["198.18.1.99"]}]}
    return {**node, "options": options}


def record_clients(scenario: Scenario, cluster: Cluster, machines: list[Machine],
                   object_store: ObjectStore | None, directory: Path) -> None:
    if "rules" in scenario.features:
        add_service_rules(cluster)
    plan = scenario.build_plan(time.time() + STARTUP_SECONDS)
    clock = Clock(plan, directory, "client")
    access = ApiAccess({name: cluster.nodes[name].url for name in scenario.indexes},
                       cluster.description["ca_file"], cluster.token)
    children = [multiprocessing.Process(target=emit_traffic, args=(plan, name, f"audit-{name}", directory))
                for name in plan.get_sniffers()]
    children += [multiprocessing.Process(target=follow_calls, args=(
        plan, access, directory, scenario.end_seconds, share)) for share in range(PROCESS_COUNT)]
    if "policies" in plan.features:
        children.append(multiprocessing.Process(
            target=follow_policies, args=(plan, access, directory, scenario.end_seconds)))
    if "early_seals" in plan.features:
        children.append(multiprocessing.Process(target=follow_early_seals, args=(plan, access, directory)))
    injectors: list[Machine | ObjectStore] = [*machines, *filter(None, [object_store])]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(injectors)) as executor:
        for child in children:
            child.start()
            stack.callback(child.kill)
        futures = [executor.submit(machine.inject_faults, plan, clock, scenario.end_seconds)
                   for machine in injectors]
        faults = [fault for future in futures for fault in future.result()]
        for child in children:
            child.join()
    faults += [fault for fault in plan.faults if fault.kind in ("overload", "address_move")]
    (directory / "plan.json").write_text(json.dumps(asdict(replace(plan, faults=faults))))
    (directory / "exits.json").write_text(json.dumps(sum((item.unexpected_exits for item in machines), [])))
    run_clients(plan, access, directory, is_sweep=True)
    if "policies" in plan.features:
        PolicyClient(plan, access, directory, scenario.end_seconds).read_final_state()
    if object_store:
        (directory / "object-store.json").write_text(json.dumps(object_store.count_requests()))
        PolicyClient(plan, access, directory, scenario.end_seconds).read_after_retention()


def record_scenario(scenario: Scenario, directory: Path) -> None:
    plan = scenario.build_plan(0)
    (directory / "logs").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        for name in plan.get_sniffers():
            create_namespace(plan, name, f"audit-{name}")
            stack.callback(run_command, "ip", "netns", "delete", f"audit-{name}")
        parent = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="callcap-")))
        topology = {"nodes": [describe_node(scenario, plan, name, directory, parent)
                              for name in scenario.nodes]}
        if "tls" in plan.features:
            create_certificate(directory)
        object_store = ObjectStore(stack, parent) if "object_store" in plan.features else None
        options = [f"--retention={RETENTION_SECONDS}s"] * bool(object_store)
        for node in topology["nodes"]:
            if object_store and "sniffer" not in node["roles"]:
                node["options"] += object_store.options
        cluster = stack.enter_context(start_cluster(topology, options, directory / "logs"))
        if object_store:
            object_store.connect_nodes(cluster)
        machines = [Machine(cluster, name, stack, list_store_directories(scenario, name, parent))
                    for name in scenario.nodes]
        wait_until(lambda: all(map(cluster.is_ready, scenario.nodes)), "all nodes are ready")
        record_clients(scenario, cluster, [*machines, Machine(cluster, ETCD, stack)], object_store, directory)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.local", description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--scenario", type=Path, help="without it, an existing record is checked")
    arguments = parser.parse_args()
    directory = arguments.record_directory.resolve()
    if arguments.scenario:
        record_scenario(Scenario(arguments.scenario), directory)
    report = check_record(read_plan(directory / "plan.json"), directory, process_count=3)
    for message in json.loads((directory / "exits.json").read_text()):
        report.add_violation("unexpected_exit", message)
    summary = report.build_summary()
    (directory / "report.json").write_text(json.dumps(summary, indent=1))
    print(json.dumps(summary["violation_counts"], indent=1))
    return int(any(not kind.startswith(TOLERATED_PREFIX) for kind in report.violations))


if __name__ == "__main__":
    sys.exit(main())
