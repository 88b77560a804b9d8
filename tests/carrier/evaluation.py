"""Judges all calls of a recording, by the live cluster's answers or by `callcap split`."""

import collections
import tempfile
from pathlib import Path

from tests.carrier.capture_files import read_dumps
from tests.carrier.judge import CallJudge, check_handovers
from tests.carrier.network import MAX_CLOCK_OFFSET_MS
from tests.carrier.parallel import map_in_processes
from tools.harness.processes import CALLCAP, run_command

SPLIT_TOLERANCE_SECONDS = 0.001
LIVE_TOLERANCE_SECONDS = (MAX_CLOCK_OFFSET_MS + 10) / 1000


def judge_live_answers(recording):
    def judge_call(call):
        judge, directory = CallJudge(recording, call, LIVE_TOLERANCE_SECONDS), recording.directory / "live"
        first_dumps = read_dumps(directory / f"{call}-first")
        judge.check_seal(first_dumps, directory / f"{call}.unsealed")
        judge.judge_dumps(first_dumps)
        if last_dumps := read_dumps(directory / f"{call}-last"):
            judge.judge_dumps(last_dumps)
        return judge.verdict

    return check_handovers(map_in_processes(judge_call, sorted(recording.records)))


def judge_split_output(recording):
    def judge_call(call):
        judge = CallJudge(recording, call, SPLIT_TOLERANCE_SECONDS)
        dumps = {
            dump.path: dump for call_id in recording.call_ids[call] for dump in dumps_by_call_id[call_id]
        }
        judge.judge_dumps(list(dumps.values()))
        return judge.verdict

    with tempfile.TemporaryDirectory(prefix="callcap-split-", dir=recording.directory) as output_directory:
        run_command(CALLCAP, "split", recording.directory / "input", "--output-directory", output_directory)
        dumps_by_call_id = collections.defaultdict(list)
        for dump in read_dumps(Path(output_directory)):
            for call_id in dump.manifest["call_ids"]:
                dumps_by_call_id[call_id].append(dump)
        return check_handovers(map_in_processes(judge_call, sorted(recording.records)))
