"""The S3 service of the integration tests, with its faults. PYTHONPATH must contain tests/integration."""

import contextlib
import importlib
import random
import time
from collections import Counter
from pathlib import Path

from tools.harness.cluster import Cluster

from ..plan import Clock, Fault, Plan
from .layout import OBJECT_STORE

BUCKET = "calls"
# The share of the requests with each method that fail.
FAILURE_SHARES = {"outage": {"GET": 1.0, "PUT": 1.0, "POST": 1.0, "DELETE": 1.0},
                  "failed_uploads": {"PUT": 0.5, "POST": 0.5}}


class ObjectStore:
    def __init__(self, stack: contextlib.ExitStack, directory: Path) -> None:
        module = importlib.import_module("s3_server")
        server = module.S3Server(stack, directory)
        server.call_api("create_bucket", Bucket=BUCKET)
        self.options: list[str] = [*server.get_node_options(BUCKET), "--object-store-after=1s"]
        self._failure_shares: dict[str, float] = {}
        self._proxy = module.S3Proxy(stack, server)
        self._proxy.choose_fault = self._draw_failure

    def _draw_failure(self, method: str, _: str) -> tuple[int, str] | None:
        return (503, "SlowDown") if random.random() < self._failure_shares.get(method, 0) else None

    def connect_nodes(self, cluster: Cluster) -> None:
        for node in cluster.nodes.values():
            self._proxy.listen_in_namespace(node.namespace)

    def count_requests(self) -> Counter[str]:
        return Counter(method for method, path in self._proxy.requests if ".segment" in path)

    def inject_faults(self, plan: Plan, clock: Clock, end_seconds: float) -> list[Fault]:
        faults = [fault for fault in plan.faults if fault.node == OBJECT_STORE and fault.end < end_seconds]
        for fault in faults:
            time.sleep(max(0, fault.start - clock.get_time()))
            self._failure_shares = FAILURE_SHARES[fault.kind]
            time.sleep(max(0, fault.end - clock.get_time()))
            self._failure_shares = {}
        return faults
