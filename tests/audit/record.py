"""The record of a run: every HTTP exchange, each distinct response body, and the emitters' logs."""

import hashlib
import json
import os
import threading
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Exchange:
    """One request to `node`. `status` is 0, and `error` is set, if no complete response arrived."""

    call_index: int
    operation: str
    node: str
    request: str
    start: float
    end: float
    status: int
    headers: dict[str, str]
    body_digest: str
    error: str = ""


class Record:
    """A record directory. Threads and processes may write to it concurrently."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        (directory / "bodies").mkdir(parents=True, exist_ok=True)

    def write_body(self, body: bytes) -> str:
        digest = hashlib.sha256(body).hexdigest()
        path = self._directory / "bodies" / digest
        if not path.exists():
            path.write_bytes(body)
        return digest

    def write_exchange(self, exchange: Exchange) -> None:
        with open(self._directory / f"client-{os.getpid()}-{threading.get_native_id()}.jsonl", "a") as log:
            log.write(json.dumps(asdict(exchange)) + "\n")

    def read_body(self, exchange: Exchange) -> bytes:
        return (self._directory / "bodies" / exchange.body_digest).read_bytes()

    def read_json(self, exchange: Exchange) -> Any:
        return json.loads(self.read_body(exchange))

    def read_exchanges(self) -> list[Exchange]:
        exchanges = [Exchange(**entry) for entry in self.read_logs("client")]
        return sorted(exchanges, key=lambda exchange: exchange.start)

    def read_logs(self, prefix: str) -> list[Any]:
        return [json.loads(line) for path in self._directory.glob(f"{prefix}-*.jsonl")
                for line in path.read_text().splitlines()]
