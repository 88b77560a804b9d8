"""Measures `callcap delete --number` on a local cluster. Needs root, and the repository in PYTHONPATH."""

import argparse
import json
import time

from synthetic_call import SyntheticCall
from test_page import capture_frames

from tools.harness.program import run_program

NUMBER = "+12025550101"
CALLS_PER_SECOND = 250
SEAL_SECONDS = 60


def list_frames(call_count):
    frames = []
    for index in range(call_count):
        call = SyntheticCall(0.2, call_id=f"call{index}", port=20000 + 2 * (index % 10_000))
        for party in call.caller, call.callee:
            party.ssrc += 2 * index
            party.send_rtp(0, 0.1)
        call.packets = [(seconds + index / CALLS_PER_SECOND, packet) for seconds, packet in call.packets]
        frames += call.list_frames()
    return sorted(frames, key=lambda frame: frame.time)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=10_000)
    with capture_frames(list_frames(parser.parse_args().calls)) as cluster:
        time.sleep(SEAL_SECONDS)
        start = time.monotonic()
        output = cluster.run_client("delete", "--number", NUMBER, "--yes").stdout
        print(f"{output.splitlines()[-1]} in {time.monotonic() - start:.1f} s")
        assert not json.loads(cluster.run_client("search", "--json").stdout)["calls"]


if __name__ == "__main__":
    run_program(main)
