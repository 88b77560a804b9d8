"""Combines the machines' profiles: shares of time by role, percentiles of each phase, the last machines."""

import statistics
from collections import defaultdict
from collections.abc import Iterable

from tools.harness.cluster import JsonObject

TIME_SHARES = ("running", "in_kernel", "awaiting_core", "disk_busy", "machine_busy", "machine_stolen")
LAST_MACHINE_COUNT = 8


def get_percentiles(values: Iterable[float]) -> list[float]:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return [round(ordered[int(rank * (len(ordered) - 1))], 3) for rank in (0.5, 0.9, 1)]


def describe_load(profile: JsonObject) -> dict[str, float]:
    """The time shares are in seconds per second."""
    rates = profile["rates"]
    return {name: round(rates[name], 3) for name in TIME_SHARES} | {
        "observations_per_second": round(rates.get("sniffer_observations_total", 0)),
        "sent_megabytes_per_second": round(
            (rates["rpc_control_bytes_total"] + rates["rpc_data_bytes_total"]) / 1e6, 2
        ),
        "requests_per_second": round(rates["rpc_requests_total"]),
        "memory_megabytes": round(profile["metrics"]["process_memory_bytes"] / 1e6),
        "core_count": profile["core_count"],
        "core_speed": round(profile["core_speed"], 1),
    }


def summarize_role(profiles: list[JsonObject]) -> JsonObject:
    loads = [describe_load(profile) for profile in profiles]
    return {
        "machine_count": len(loads),
        "cores": round(sum(load["running"] for load in loads), 2),
        **{name: get_percentiles(load[name] for load in loads) for name in loads[0]},
    }


def summarize_phase(profiles: list[JsonObject], phase: str) -> JsonObject:
    delays_by_slice = defaultdict(list)
    machines = []
    for profile in profiles:
        delays = profile["phases"].get(phase, {})
        for slice_number, delay in delays.items():
            delays_by_slice[slice_number].append(delay)
        if delays:
            machines.append((round(statistics.median(delays.values()), 2), profile["name"], profile))
    return {
        "seconds_by_slice": [
            [len(delays), *get_percentiles(delays)] for _, delays in sorted(delays_by_slice.items())
        ],
        "last_machines": {
            name: {"median_seconds": delay, **describe_load(profile)}
            for delay, name, profile in sorted(machines, reverse=True)[:LAST_MACHINE_COUNT]
        },
    }


def summarize_profiles(profiles: list[JsonObject]) -> JsonObject:
    profiles_by_role = defaultdict(list)
    total_rates: dict[str, float] = defaultdict(float)
    for profile in profiles:
        profiles_by_role[profile["name"].rstrip("0123456789")].append(profile)
        for name, rate in profile["rates"].items():
            total_rates[name] += rate
    phases = {phase for profile in profiles for phase in profile["phases"]}
    return {
        "total_rates": {name: round(rate, 1) for name, rate in sorted(total_rates.items()) if rate},
        "roles": {role: summarize_role(members) for role, members in profiles_by_role.items()},
        "phases": {phase: summarize_phase(profiles, phase) for phase in sorted(phases)},
    }
