"""Black-box audit of a callcap cluster. docs/development/testing.md describes the procedure."""

import argparse
import json
import os
import sys
from pathlib import Path

from .client import ApiAccess, run_clients
from .emitter import create_namespace, emit_traffic
from .plan import read_plan
from .run_checks import check_run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    parser.add_argument("plan_file", type=Path)
    parser.add_argument("record_directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, description in (("create-namespace", "create a sniffer's namespace and interfaces"),
                              ("emit", "send a sniffer's share of the traffic")):
        command = commands.add_parser(name, help=description)
        command.add_argument("node")
        command.add_argument("namespace")
    for name, description in (("follow", "query each call from its start until it is sealed"),
                              ("sweep", "fetch every call and the audit log once")):
        commands.add_parser(name, help=description).add_argument("urls", nargs="+", metavar="NODE=URL")
    command = commands.add_parser("check", help="compare the record with the promises")
    command.add_argument("--process-count", type=int, default=8)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    plan = read_plan(arguments.plan_file)
    if arguments.command == "create-namespace":
        create_namespace(plan, arguments.node, arguments.namespace)
    elif arguments.command == "emit":
        emit_traffic(plan, arguments.node, arguments.namespace, arguments.record_directory)
    elif arguments.command == "check":
        report = check_run(plan, arguments.record_directory, arguments.process_count)
        print(json.dumps(report.build_summary(), indent=1))
        return int(bool(report.violations))
    else:
        access = ApiAccess(dict(url.split("=", 1) for url in arguments.urls), os.environ["CALLCAP_CA_FILE"],
                           os.environ["CALLCAP_TOKEN"])
        run_clients(plan, access, arguments.record_directory, is_sweep=arguments.command == "sweep")
    return 0


if __name__ == "__main__":
    sys.exit(main())
