"""Sums the verdicts of a run, and decides whether it passes."""

import collections
from dataclasses import dataclass, field

from tests.carrier.labels import UNKNOWN_CALL

MAX_SHARE_IN_GAPS, MAX_MISSED_FAULT_SHARE, MAX_UNLABELLED_SHARE = 0.001, 0.01, 0.0001
# Calls may have violations of these categories up to the limits above.
BOUNDED_CATEGORIES = ("in_gap", "missed_fault")


@dataclass
class Report:
    counts: collections.Counter = field(default_factory=collections.Counter)
    calls_by_category: collections.Counter = field(default_factory=collections.Counter)
    # The seed and index of each call with a violation, by the violation's kind.
    calls_by_kind: dict = field(default_factory=dict)
    max_seal_delay_seconds: float = 0

    def add_report(self, other):
        self.counts.update(other.counts)
        self.calls_by_category.update(other.calls_by_category)
        for kind, calls in other.calls_by_kind.items():
            self.calls_by_kind.setdefault(kind, []).extend(calls)
        self.max_seal_delay_seconds = max(self.max_seal_delay_seconds, other.max_seal_delay_seconds)

    def list_failures(self):
        counts = self.counts
        failures = [
            f"{category} in {count} calls"
            for category, count in sorted(self.calls_by_category.items())
            if category not in BOUNDED_CATEGORIES
        ]
        in_gap_count = counts["in_gap"] + counts["handover_in_other_gap"]
        if in_gap_count > MAX_SHARE_IN_GAPS * counts["observations"]:
            failures.append(f"{in_gap_count / counts['observations']:.3%} of the observations are in gaps")
        if self.calls_by_category["missed_fault"] > MAX_MISSED_FAULT_SHARE * counts["audio_faults"]:
            failures.append(
                f"{self.calls_by_category['missed_fault']} of {counts['audio_faults']} faults missed"
            )
        if counts["unlabelled"] > MAX_UNLABELLED_SHARE * counts["observations"]:
            failures.append(f"the ground truth has no call for {counts['unlabelled']} observations")
        return failures

    def format_totals(self):
        totals = ", ".join(f"{name} {count:,}" for name, count in sorted(self.counts.items()))
        failures = self.list_failures()
        return f"{totals}; longest seal delay {self.max_seal_delay_seconds:.1f} s\n" + (
            f"FAILED: {'; '.join(failures)}" if failures else "PASSED"
        )

    def format_kinds(self):
        return "".join(
            f"{len(calls):6} {kind}: {' '.join(calls[:5])}\n"
            for kind, calls in sorted(self.calls_by_kind.items())
        )


def summarize_verdicts(recording, verdicts):
    report = Report()
    report.counts.update(calls=len(verdicts), unlabelled=recording.count_observations(UNKNOWN_CALL))
    for verdict in verdicts:
        categories = {kind.partition("/")[0] for kind in verdict.violations}
        report.counts["exact_calls"] += categories <= {"false_finding", "missed_fault"}
        report.add_report(
            Report(
                verdict.counts,
                collections.Counter(categories),
                {kind: [f"{recording.directory.name}/{verdict.call}"] for kind in verdict.violations},
                verdict.seal_delay_seconds,
            )
        )
    return report


def format_violations(verdicts):
    return "".join(
        f"call {verdict.call} {kind}: {description}\n"
        for verdict in verdicts
        for kind, description in verdict.violations.items()
    )
