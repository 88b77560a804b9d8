"""Expected failures that accept only the violations of one known issue."""

import re
from collections.abc import Sequence

import pytest


class KnownIssueError(Exception):
    """The only exception that KNOWN_ISSUE accepts, so that a failed assertion fails the test."""


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="see docs/known-issues.md")


def check_violations(violations: Sequence[str], known_pattern: str) -> None:
    """Asserts that each violation starts with `known_pattern`, and raises KnownIssueError if there is one."""
    unknown_violations = [violation for violation in violations if not re.match(known_pattern, violation)]
    assert not unknown_violations, unknown_violations[:5]
    if violations:
        raise KnownIssueError(violations[0])
