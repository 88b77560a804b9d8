"""The binaries of earlier releases, which scripts/build-releases builds."""

import os
import signal
from pathlib import Path

import pytest

from tools.harness.processes import CALLCAP, REPOSITORY_ROOT, wait_until

RELEASE_DIRECTORY = Path(os.environ.get("CALLCAP_RELEASE_DIRECTORY", REPOSITORY_ROOT / "build-releases"))
RELEASES = ("0.3.0", "0.4.0", "0.5.0")
PREVIOUS_RELEASE = RELEASES[-1]
# The last release with version 2 of the capture log, which this one cannot read.
LOG_VERSION_2_RELEASE = "0.4.0"


def find_binary(release):
    binary = RELEASE_DIRECTORY / release / "build/callcap"
    if not binary.exists():
        pytest.skip(f"{binary} does not exist")
    return binary


def upgrade_all_nodes(cluster):
    """Stops every node before it starts any."""
    for name in cluster.nodes:
        cluster.kill_node(name, signal.SIGTERM)
    cluster.binary = CALLCAP
    for name in cluster.nodes:
        cluster.start_process(name)
    wait_until(lambda: all(map(cluster.is_ready, cluster.nodes)), "all nodes are ready")
