"""Converts the disk use of a local cluster to that of 400 machines, and of an object store."""

import re
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from tools.harness.cluster import Cluster, JsonObject
from tools.harness.processes import BUILD_DIRECTORY, HarnessError, run_command

LOCAL_PARITY_COUNT = 2
FLEET_DATA_COUNT, FLEET_PARITY_COUNT = 111, 9
INDEX_REPLICA_COUNT = 3
# Rows reach the tables about two minutes after their seal.
INDEX_FLUSH_TIMEOUT_SECONDS = 300
INDEX_POLL_SECONDS = 20
MIN_FLUSHED_CALL_SHARE = 0.99


def measure_data_bytes(data_directories: Iterable[Path]) -> int:
    """Returns the size of the data chunks, with the padding and headers of stripes, and without parity."""
    sizes_by_segment: dict[str, list[int]] = defaultdict(list)
    for directory in data_directories:
        for path in directory.glob("segments/v1/*.chunk"):
            sizes_by_segment[path.name.split("-")[0]].append(path.stat().st_size)
    return sum(max(sizes) * max(1, len(sizes) - LOCAL_PARITY_COUNT) for sizes in sizes_by_segment.values())


def measure_index_bytes_per_call(cluster: Cluster, call_count: int) -> int:
    """Returns one replica's compacted size per call. Waits for nearly all calls: the first are short."""
    table_directory = cluster.nodes["index1"].data_directory / "index" / "tables"
    deadline = time.monotonic() + INDEX_FLUSH_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        time.sleep(INDEX_POLL_SECONDS)
        output = run_command(BUILD_DIRECTORY / "index_bytes", table_directory).stdout
        match = re.match(r"(\d+) calls, (\d+) bytes per call", output)
        if match and int(match[1]) >= MIN_FLUSHED_CALL_SHARE * call_count:
            return int(match[2])
    raise HarnessError(f"the tables of index1 lack some of the {call_count} calls:\n{output}")


def format_fleet_disk(result: JsonObject) -> str:
    """`result` is the measurement of callcap in a report of bench.system."""
    wire_bytes = result["generator"]["wire_bytes"]
    data_ratio = result["data_chunk_bytes"] / wire_bytes
    summary = f"data chunks {data_ratio:.4f}"
    if "index_bytes_per_call" not in result:
        return f"{summary}; --fleet-disk adds the figures with parity and index"
    index_bytes = INDEX_REPLICA_COUNT * result["index_bytes_per_call"] * result["all_call_count"]
    index_ratio = index_bytes / wire_bytes
    fleet_ratio = data_ratio * (1 + FLEET_PARITY_COUNT / FLEET_DATA_COUNT) + index_ratio
    return (
        f"{summary}, compacted index {index_ratio:.4f} ({result['index_bytes_per_call']:,} bytes per call). "
        f"With {FLEET_DATA_COUNT}+{FLEET_PARITY_COUNT} stripes {fleet_ratio:.4f}, "
        f"in an object store {data_ratio + index_ratio:.4f}"
    )
