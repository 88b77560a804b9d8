"""Looks up and fetches each call a minute after its end, and decides whether a fault affected it."""

import http.client
import json
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from bench.blast_radius.faults import FaultSchedule, Outage
from tools.harness.cluster import Cluster, Response, get_call_path
from tools.harness.faults.promises import parse_time
from tools.harness.traffic import Playback, list_calls

LOOKUP_DELAY_SECONDS = 60
MAX_NORMAL_SEAL_SECONDS = 51
MAX_FETCH_SECONDS = 5
# A node that is down within these times around a call can have had a part of it.
LEAD_SECONDS, TAIL_SECONDS = 5, 45
CLIENT_COUNT = 24


@dataclass
class Call:
    call_id: str
    nodes: set[str]
    start: float
    end: float
    effects: set[str] = field(default_factory=set)

    def list_down_nodes(self, outages: Sequence[Outage]) -> set[str]:
        return {outage.node for outage in outages
                if outage.start < self.end + TAIL_SECONDS and outage.end > self.start - LEAD_SECONDS}

    def is_affected(self, outages: Sequence[Outage]) -> bool:
        """An `ambiguous` gap while no node is down is a result of attribution, and not of a fault."""
        return bool(self.effects if self.list_down_nodes(outages) else self.effects - {"gap ambiguous"})


def get_resource(cluster: Cluster, schedule: FaultSchedule, path: str) -> Response | None:
    """Asks a running index node, and another one if the connection fails."""
    names = [name for name, node in cluster.nodes.items() if "index" in node.roles]
    for name in random.sample(names, len(names)):
        try:
            if not schedule.is_down(name):
                return cluster.get_resource(name, path)
        except (OSError, http.client.HTTPException):
            continue
    return None


def find_effects(cluster: Cluster, schedule: FaultSchedule, call: Call) -> None:
    path = get_call_path(call.call_id)
    lookup = get_resource(cluster, schedule, path)
    manifest = json.loads(lookup.body) if lookup else {}
    if manifest.get("state") != "sealed":
        call.effects.add(manifest.get("state", "no answer"))
        return
    call.effects.update(f"gap {gap['reason']}" for gap in manifest["gaps"])
    if parse_time(manifest["sealed_at"]) - parse_time(manifest["end"]) > MAX_NORMAL_SEAL_SECONDS:
        call.effects.add("later seal")
    deadline = time.monotonic() + MAX_FETCH_SECONDS
    dump = get_resource(cluster, schedule, path + "/pcapng")
    if not dump or dump.status != 200 or time.monotonic() > deadline:
        call.effects.add("slow or failed fetch")


def follow_calls(playback: Playback, schedule: FaultSchedule) -> list[Call]:
    origin = playback.scenario["start_unix_seconds"]
    calls = [Call(call["call_ids"][0], set(call["nodes"]), origin + call["start_seconds"],
                  origin + call["end_seconds"]) for call in list_calls(playback.scenario)]
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = []
        for call in sorted(calls, key=lambda call: call.end):
            playback.sleep_until(call.end - origin + LOOKUP_DELAY_SECONDS)
            futures.append(executor.submit(find_effects, playback.cluster, schedule, call))
        for future in futures:
            future.result()
    return calls
