"""Checks calls whose legs share a value that only `--link-header` makes a link."""

from pathlib import Path

from labelled_capture import LabelledCapture
from test_split_cases import assert_dumps_match_labels, split_manifests

# The fields of a Dialog with one value, and the header that holds it.
IDENTIFIERS = {
    "icid": {"invite_headers": "P-Charging-Vector: icid-value=a81f03c2d9e4\r\n"},
    "guid": {"invite_headers": "Cisco-Guid: 1234567890-123456789-2345678901-345678901\r\n"},
    "header": {"invite_headers": "X-CID: 8a7sd6f87a6sdf\r\n"},
    "name": {"invite_headers": "X-CID: trunk-0042\r\n"},
    "tag": {"from_tag": "as1f2e3d4c"},
}
HEADERS = {name: fields.get("invite_headers", "From:").split(":")[0] for name, fields in IDENTIFIERS.items()}


def assert_related_parts(capture: LabelledCapture, directory: Path, dump_count: int | None = None) -> None:
    """Without an option, each part of a call must have a gap and list another part.

    If `dump_count` is the number of calls, the dumps must be exact and have no gap.
    """
    if dump_count == len(capture.call_ids):
        capture.assert_dumps(directory)
        return
    capture.write_case(directory, allow_gaps=False)
    assert_dumps_match_labels(directory, directory / "parts", allow_split=True)
    assert dump_count in (None, len(list((directory / "parts").glob("*.json"))))


def assert_declared_links(capture: LabelledCapture, directory: Path, header: str) -> None:
    """The dumps must be exact with `--link-header header`."""
    assert_related_parts(capture, directory)
    assert_dumps_match_labels(directory, directory / "calls", options=["--link-header", header],
                              allow_gaps=False)


def list_manifests(capture: LabelledCapture, directory: Path, *options: str) -> list[dict]:
    """Returns the manifests by start."""
    capture.write_case(directory, allow_gaps=True)
    manifests = split_manifests(directory / "input", directory / "calls", *options)
    return sorted(manifests, key=lambda manifest: manifest["start"])
