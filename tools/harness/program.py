"""The frame of the harness's command-line programs."""

import os
import signal
import sys
from collections.abc import Callable

from tools.harness.evidence import keep_evidence_on_failure
from tools.harness.processes import CALLCAP, CALLCAP_TRAFFIC, HarnessError

TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def report_progress(message: str) -> None:
    print(f"==> {message}", file=sys.stderr, flush=True)


def raise_interrupt_once(*_: object) -> None:
    """Discards further signals, so that a second Ctrl-C does not abort the cleanup."""
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    raise KeyboardInterrupt


def run_program(main: Callable[[], None]) -> None:
    """Checks the prerequisites of a local cluster and runs `main`. A termination signal unwinds it."""
    if os.geteuid() != 0:
        sys.exit("error: a local cluster needs root, to create network namespaces and load eBPF programs")
    for binary in (CALLCAP, CALLCAP_TRAFFIC):
        if not binary.exists():
            sys.exit(f"error: {binary} does not exist: run `make build`")
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, raise_interrupt_once)
    try:
        with keep_evidence_on_failure():
            main()
    except HarnessError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        report_progress("Interrupted. The cluster has been removed.")
        sys.exit(128 + signal.SIGINT)
