import json

from tools.harness.processes import run_command


def assert_passed(report):
    assert report["passed"], json.dumps(report, indent=1)


def read_fields(capture_file, field, display_filter="frame"):
    """Returns the value of `field` in each packet that tshark selects with `display_filter`."""
    options = ("-o", "ip.check_checksum:true", "-o", "udp.check_checksum:true", "-Y", display_filter)
    result = run_command("tshark", "-n", "-r", capture_file, *options, "-Tfields", "-e", field)
    return result.stdout.splitlines()


def assert_no_malformed_packet(capture_file):
    assert read_fields(capture_file, "frame.number", "_ws.malformed") == []


def assert_only_needless_gaps(report):
    """For a check without `--outage`, which also looks up every leg but calls each possible gap needless."""
    assert report["violations"].keys() <= {"needless_gap"}, json.dumps(report, indent=1)
