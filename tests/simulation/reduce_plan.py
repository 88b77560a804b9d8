"""Prints the plan of a failing seed without the faults and settings that its violation does not need."""

import argparse
import json
import tempfile
from collections.abc import Iterator
from typing import Any

from tests.simulation.sweep import draw_plan, get_kind, run_seed

Plan = dict[str, Any]


def list_violation_kinds(plan: Plan, seed: int) -> list[str]:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as plan_file:
        json.dump(plan, plan_file)
        plan_file.flush()
        return [get_kind(violation) for violation in run_seed(seed, [plan_file.name])["violations"]]


def list_simpler_plans(plan: Plan) -> Iterator[Plan]:
    faults = plan["faults"]
    for fault in sorted(faults, key=lambda fault: -fault["duration_seconds"]):
        yield plan | {"faults": [other for other in faults if other is not fault]}
    for key in sorted(plan.keys() - {"scenario", "faults", "index_node_count", "store_node_count"}):
        yield {other_key: value for other_key, value in plan.items() if other_key != key}


def reduce_plan(plan: Plan, seed: int, kind: str) -> Plan:
    for simpler_plan in list_simpler_plans(plan):
        if kind in list_violation_kinds(simpler_plan, seed):
            return reduce_plan(simpler_plan, seed, kind)
    return plan


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("kind", help="the kind of violation to preserve")
    parser.add_argument("--dedicated", action="store_true", help="as for callcap-simulate")
    options = parser.parse_args()
    drawn_plan = draw_plan(options.seed, ["--dedicated"] if options.dedicated else [])
    plan = {key: value for key, value in drawn_plan.items() if value}
    if options.kind not in list_violation_kinds(plan, options.seed):
        parser.error(f"seed {options.seed} has no violation of kind {options.kind}")
    print(json.dumps(reduce_plan(plan, options.seed, options.kind)))


if __name__ == "__main__":
    main()
