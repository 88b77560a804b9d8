"""Divides a run into rounds. Each has its own seed, network and cluster, which bounds the disk space."""

import math
import shutil
from concurrent.futures import ProcessPoolExecutor

from tests.carrier.evaluation import judge_live_answers
from tests.carrier.live_run import record_live_run
from tests.carrier.recording import Recording
from tests.carrier.report import Report, format_violations, summarize_verdicts
from tests.carrier.reproducer import save_reproducers
from tools.harness.program import report_progress

MAX_CALLS_PER_ROUND = 2500


def run_round(directory, seed, call_count, call_rate, reproducer_count=1, keeps_recording=False):
    record_live_run(directory, seed, call_count, call_rate)
    recording = Recording(directory)
    verdicts = judge_live_answers(recording)
    (directory / "violations.txt").write_text(format_violations(verdicts))
    report = summarize_verdicts(recording, verdicts)
    report_progress(f"Seed {seed}: {report.format_totals()}")
    save_reproducers(recording, verdicts, directory / "failures", reproducer_count)
    for verdict in verdicts:
        reproducer_directory = directory / "failures" / f"call-{verdict.call}"
        for path in directory.glob(f"live/{verdict.call}-*") if reproducer_directory.exists() else ():
            shutil.copytree(path, reproducer_directory / "live" / path.name)
    if not keeps_recording:
        for name in "live", "input":
            shutil.rmtree(directory / name)
        for name in "calls.jsonl", "labels.pickle":
            (directory / name).unlink()
    return report


def run_rounds(output_directory, first_seed, call_count, job_count, **round_options):
    """Round N has the seed `first_seed` + N, and a directory of that name."""
    round_count, total = math.ceil(call_count / MAX_CALLS_PER_ROUND), Report()
    with ProcessPoolExecutor(job_count) as executor:
        rounds = [
            executor.submit(
                run_round,
                output_directory / str(seed),
                seed,
                math.ceil(call_count / round_count),
                **round_options,
            )
            for seed in range(first_seed, first_seed + round_count)
        ]
        try:
            for future in rounds:
                total.add_report(future.result())
        finally:
            executor.shutdown(cancel_futures=True)
    return total
