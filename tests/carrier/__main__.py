"""Runs calls through Kamailio and rtpengine under a live cluster, or judges a recorded run again."""

import argparse
import sys
from pathlib import Path

from tests.carrier.evaluation import judge_live_answers, judge_split_output
from tests.carrier.recording import Recording
from tests.carrier.report import format_violations, summarize_verdicts
from tests.carrier.reproducer import save_reproducers
from tests.carrier.rounds import run_rounds
from tools.harness.processes import CORE_COUNT
from tools.harness.program import run_program


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m tests.carrier", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run calls on live clusters")
    run.add_argument("--seed", type=int, required=True, help="of the first round")
    run.add_argument("--calls", type=int, default=400)
    run.add_argument("--call-rate", type=float, default=min(25, 3 * CORE_COUNT), help="calls/s in each round")
    run.add_argument("--jobs", type=int, default=min(3, (CORE_COUNT + 2) // 3), help="concurrent rounds")
    run.add_argument("--keep-recordings", action="store_true")
    run.add_argument("--output-directory", type=Path, required=True)
    run.add_argument(
        "--reproducers", type=int, default=1, help="calls to save per round and kind of violation"
    )
    judge = commands.add_parser("judge", help="judge a recording or a reproducer through `callcap split`")
    judge.add_argument("directory", type=Path)
    judge.add_argument(
        "--live", action="store_true", help="judge the recorded answers of the cluster instead"
    )
    judge.add_argument("--verbose", action="store_true", help="print every violation")
    judge.add_argument("--output-directory", type=Path, help="for reproducers")
    judge.add_argument("--reproducers", type=int, default=0, help="calls to save per kind of violation")
    judge.add_argument("--call", type=int, nargs="+", default=(), help="indexes of further calls to save")
    return parser.parse_args()


def exit_with_report(report):
    print(report.format_kinds() + report.format_totals())
    sys.exit(bool(report.list_failures()))


def judge_recording(options):
    recording = Recording(options.directory.resolve())
    verdicts = (judge_live_answers if options.live else judge_split_output)(recording)
    if options.verbose:
        print(format_violations(verdicts))
    if options.output_directory:
        save_reproducers(recording, verdicts, options.output_directory, options.reproducers, options.call)
    exit_with_report(summarize_verdicts(recording, verdicts))


def main():
    options = parse_options()
    if options.command == "judge":
        judge_recording(options)
    run_program(
        lambda: exit_with_report(
            run_rounds(
                options.output_directory.resolve(),
                options.seed,
                options.calls,
                options.jobs,
                call_rate=options.call_rate,
                reproducer_count=options.reproducers,
                keeps_recording=options.keep_recordings,
            )
        )
    )


if __name__ == "__main__":
    main()
