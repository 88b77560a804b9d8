"""Measures fetch latency during the fleet test. It does not check dumps, so the client's CPU adds little."""

import bisect
import http.client
import os
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from bench.system.dump_client import DumpClient
from tools.harness.cluster import JsonObject
from tools.harness.traffic import get_topology, list_calls

MAX_CALL_SECONDS = 180
SEAL_SECONDS = 60
INTERVAL_SECONDS = 30
# A larger scenario lists a share of its calls.
MAX_LISTED_CONCURRENT_CALLS = 3000


@dataclass(frozen=True)
class Fetch:
    start_seconds: float
    call: JsonObject
    status: int  # 0 if the connection failed.
    milliseconds: float
    step_milliseconds: dict[str, float]
    body_size: int


def get_call_seconds(call: JsonObject) -> float:
    return float(call["end_seconds"] - call["start_seconds"])


def get_interval_start(seconds: float) -> int:
    return int(seconds - seconds % INTERVAL_SECONDS)


def format_percentiles(milliseconds: Iterable[float]) -> str:
    ordered = sorted(milliseconds)
    p50, p99, maximum = (ordered[int(rank * (len(ordered) - 1))] for rank in (0.5, 0.99, 1))
    return f"{len(ordered)} fetches: p50 {p50:.0f}, p99 {p99:.0f}, max {maximum:.0f} ms"


def summarize_groups(fetches: list[Fetch], get_key: Callable[[Fetch], int | str]) -> JsonObject:
    groups = defaultdict(list)
    for fetch in fetches:
        groups[get_key(fetch)].append(fetch.milliseconds)
    return {str(key): format_percentiles(groups[key]) for key in sorted(groups)}


def describe_percentile_range(fetches: list[Fetch], first_rank: float, last_rank: float) -> JsonObject:
    """Returns the means of the fetches whose duration is between these ranks."""
    ordered = sorted(fetches, key=lambda fetch: fetch.milliseconds)
    values = defaultdict(list)
    for fetch in ordered[int(first_rank * len(ordered)):int(last_rank * len(ordered))]:
        totals = {"milliseconds": fetch.milliseconds, "call_seconds": get_call_seconds(fetch.call)}
        for name, value in (totals | {"body_bytes": fetch.body_size} | fetch.step_milliseconds).items():
            values[name].append(value)
    return {name: round(statistics.mean(numbers), 1) for name, numbers in values.items()}


def run_client(scenario: JsonObject, calls: list[JsonObject], url: str, end_seconds: float) -> list[Fetch]:
    """`calls` is sorted by end."""
    client = DumpClient(url, os.environ)
    fetches = []
    while (elapsed := time.time() - scenario["start_unix_seconds"]) < end_seconds:
        time.sleep(0.05)
        sealed_count = bisect.bisect(calls, elapsed - SEAL_SECONDS, key=lambda call: call["end_seconds"])
        if sealed_count == 0:
            continue
        call = calls[random.randrange(sealed_count)]
        try:
            status, seconds = client.time_fetch(random.choice(call["call_ids"]))
        except (OSError, http.client.HTTPException):
            client, status, seconds = DumpClient(url, os.environ), 0, 0
        steps = client.step_milliseconds
        fetches.append(Fetch(elapsed, call, status, 1000 * seconds, steps, client.body_size))
    return fetches


def measure_fetches(scenario: JsonObject, client_count: int, end_seconds: float) -> JsonObject:
    """Fetches random sealed calls until scenario time `end_seconds`. Reads the clients' variables."""
    sites = {node["name"]: node.get("site", "") for node in get_topology(scenario)["nodes"]}
    calls = list_calls(scenario, "--stride", 1 + scenario["concurrent_calls"] // MAX_LISTED_CONCURRENT_CALLS)
    calls = [call for call in calls if get_call_seconds(call) <= MAX_CALL_SECONDS]
    calls.sort(key=lambda call: float(call["end_seconds"]))
    urls = (os.environ["CALLCAP_URL"].split(",") * client_count)[:client_count]
    with ThreadPoolExecutor(client_count) as executor:
        results = executor.map(lambda url: run_client(scenario, calls, url, end_seconds), urls)
        fetches = [fetch for result in results for fetch in result]

    def get_sites(fetch: Fetch) -> str:
        return "+".join(sorted({sites[node] for node in fetch.call["nodes"] if node in sites}))

    dumps = [fetch for fetch in fetches if fetch.status == 200]
    steps = dumps[0].step_milliseconds if dumps else {}
    return {
        "by_status": summarize_groups(fetches, lambda fetch: fetch.status),
        "by_start_seconds": summarize_groups(dumps, lambda fetch: get_interval_start(fetch.start_seconds)),
        "by_call_seconds": summarize_groups(
            dumps, lambda fetch: get_interval_start(get_call_seconds(fetch.call))
        ),
        "by_sites": summarize_groups(dumps, get_sites),
        "by_step": {
            step: format_percentiles(dump.step_milliseconds[step] for dump in dumps) for step in steps
        },
        "typical": describe_percentile_range(dumps, 0.45, 0.55),
        "slowest_percent": describe_percentile_range(dumps, 0.99, 1),
        "failures_by_sites": summarize_groups([fetch for fetch in fetches if fetch.status != 200], get_sites),
    }
