"""What the test_benchmark_*.py files share. They check results, and assert nothing about speed."""

import sys

from tools.harness.processes import REPOSITORY_ROOT, run_command


def run_module(module, *arguments, **options):
    """Runs a Python module of the repository, and returns its standard output and error."""
    result = run_command("env", "-C", REPOSITORY_ROOT, sys.executable, "-m", module, *arguments, **options)
    return result.stdout + result.stderr
