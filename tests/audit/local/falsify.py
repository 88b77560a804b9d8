"""Falsifies the answers of a record in several ways, and expects the checks to name each one."""

import argparse
import json
import struct
import sys
import tempfile
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..pcapng import ENHANCED_PACKET, read_blocks
from ..plan import read_plan
from ..record import Exchange, Record
from .checks import check_record

Change = Callable[[Exchange, bytes], tuple[Exchange, bytes]]
PAYLOAD_OFFSET = 70


def edit_first_packet(edit: Callable[[bytes], list[bytes]]) -> Change:
    def change(exchange: Exchange, body: bytes) -> tuple[Exchange, bytes]:
        blocks = list(read_blocks(body))
        for index in [index for index, (kind, _) in enumerate(blocks) if kind == ENHANCED_PACKET][:1]:
            blocks[index:index + 1] = [(ENHANCED_PACKET, content) for content in edit(blocks[index][1])]
        return exchange, b"".join(struct.pack(f"<II{len(content)}sI", kind, len(content) + 12, content,
                                              len(content) + 12) for kind, content in blocks)
    return change


def edit_json(edit: Callable[[Any], Any]) -> Change:
    """Applies `edit` to each line of the body."""
    return lambda exchange, body: (
        exchange, "\n".join(json.dumps(edit(json.loads(line))) for line in body.splitlines()).encode())


def set_fields(**fields: Any) -> Change:
    return edit_json(lambda item: {**item, **fields})


def set_status(status: int, **fields: Any) -> Change:
    return lambda exchange, body: (replace(exchange, status=status), json.dumps(fields).encode())


DROP_PACKET = edit_first_packet(lambda packet: [])
ALTER_PACKET = edit_first_packet(
    lambda packet: [packet[:PAYLOAD_OFFSET] + b"?" + packet[PAYLOAD_OFFSET + 1:]])

# The expected violation, the operation and status of the changed answers, and the change.
FALSIFICATIONS: list[tuple[str, str, int, Change]] = [
    ("silent_loss", "dump", 200, DROP_PACKET),
    ("foreign_packet", "dump", 200, ALTER_PACKET),
    ("duplicate", "dump", 200, edit_first_packet(lambda packet: [packet, packet])),
    ("provisional_silent_loss", "provisional", 200, DROP_PACKET),
    ("foreign_packet", "provisional", 200, ALTER_PACKET),
    ("late_seal", "manifest", 200, set_fields(sealed_at="2099-01-01T00:00:00Z")),
    ("wrong_metadata", "manifest", 200, set_fields(final_status=599)),
    ("wrong_keep_state", "manifest", 200, set_fields(is_kept=True)),
    ("wrong_not_found", "manifest", 200, set_status(404, state="not_found", outages=[])),
    ("shed_without_overload", "manifest", 200, lambda exchange, body: set_status(
        410, state="not_captured", node=json.loads(body)["legs"][0]["nodes"][0], reason="x", time="x")(
            exchange, body)),
    ("slow_answer", "dump", 200, lambda exchange, body: (replace(exchange, end=exchange.end + 5), body)),
    ("unavailable", "later_search", 200, set_status(503)),
    ("wrong_search_result", "later_search", 200, set_fields(calls=[{"call_id": "other"}])),
    ("deleted_call_returned", "manifest", 404, set_status(409, state="not_yet_sealed", message="")),
    ("kept_call_deleted", "delete_kept", 409, set_status(200)),
    ("invalid_token_accepted", "use_token", 401, set_status(200)),
    ("valid_token_refused", "use_token", 200, set_status(401)),
    ("wrong_status", "status", 200, set_fields(nodes=[{"name": "unknown1", "state": "down"}])),
    ("download_not_logged", "audit_log", 200, set_fields(entries=[])),
    ("wrong_listing", "listing", 200, set_fields(calls=[])),
    ("excluded_packet_stored", "add_rule", 200, lambda exchange, body: (
        replace(exchange, call_index=exchange.call_index + 1), body)),
    ("needless_exclusion", "add_rule", 200, lambda exchange, body: (replace(exchange, operation=""), body)),
    ("silent_exclusion", "manifest", 200, set_fields(gaps=[])),
    ("withheld_payload_stored", "dump", 200, lambda exchange, body: (
        replace(exchange, operation="withheld"), body)),
    ("early_silent_loss", "early_dump", 200, DROP_PACKET),
    ("dump_shrank", "dump", 200, DROP_PACKET),
    ("early_seal_revoked", "early_manifest", 200, set_status(409)),
    ("invalid_early_seal", "early_dump", 200, lambda exchange, body: (
        replace(exchange, headers=exchange.headers | {"Callcap-Complete-Until": "2000-01-01T00:00Z"}), body)),
    ("held_call_deleted", "delete_held", 409, set_status(200)),
    ("hold_not_applied", "manifest", 200, set_fields(is_held=False)),
    ("erased_call_returned", "erased_manifest", 404, set_status(200)),
    ("erased_number_in_audit_log", "erase", 200, set_fields(number="1555")),
    ("kept_call_expired", "later_keep", 200, lambda exchange, body: (
        replace(exchange, operation="expired_dump", status=404), body)),
    ("expired_call_returned", "deduplicated", 200, lambda exchange, body: (
        replace(exchange, operation="expired_dump"), body)),
    ("wrong_followed_export", "export_follow", 200, lambda exchange, body: (
        exchange, body.partition(b"\n")[2])),
    ("wrong_followed_export_revision", "export_follow", 200, set_fields(revision="other")),
    ("wrong_export", "export", 200, set_fields(attempts=[])),
    ("wrong_statistics", "final_statistics", 200, edit_json(lambda item: {**item, "rows": item["rows"][1:]})),
    ("wrong_complete_interval", "statistics", 200, set_fields(incomplete=[])),
]


def count_violations(source: Path, kind: str, operation: str, status: int, change: Change) -> int:
    """Changes every answer with `operation` and `status`, and counts the violations of `kind`."""
    original = Record(source)
    with tempfile.TemporaryDirectory() as name:
        record = Record(Path(name))
        for path in source.glob("emitter-*"):
            Path(name, path.name).symlink_to(path.resolve())
        for exchange in original.read_exchanges():
            body = original.read_body(exchange)
            if (exchange.operation, exchange.status) == (operation, status):
                exchange, body = change(exchange, body)
            record.write_exchange(replace(exchange, body_digest=record.write_body(body)))
        return len(check_record(read_plan(source / "plan.json"), Path(name), 3).violations[kind])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit.local.falsify", description=__doc__)
    parser.add_argument("record_directory", type=Path, help="a record of features_without_faults.json")
    source = parser.parse_args().record_directory
    counts = []
    baseline = check_record(read_plan(source / "plan.json"), source, 3).violations
    for falsification in FALSIFICATIONS:
        counts.append(count_violations(source, *falsification) - len(baseline[falsification[0]]))
        print(f"{falsification[0]} in {falsification[1]}: {counts[-1]} more violations", flush=True)
    return int(min(counts) <= 0)


if __name__ == "__main__":
    sys.exit(main())
