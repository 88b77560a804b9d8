"""Keeps the logs and checker reports of a program that fails."""

import contextlib
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

_root_directories: list[Path] = []


@contextlib.contextmanager
def keep_evidence_on_failure() -> Iterator[None]:
    """Removes the body's evidence directories, unless it raises an error or exits with a nonzero code."""
    root_directory = Path(tempfile.mkdtemp(prefix="callcap-evidence-"))
    _root_directories.append(root_directory)
    has_failed = False
    try:
        yield
    except (Exception, SystemExit) as error:
        has_failed = not isinstance(error, SystemExit) or bool(error.code)
        raise
    finally:
        _root_directories.pop()
        if has_failed and any(root_directory.glob("*/*")):
            print(f"The logs and checker reports are in {root_directory}", file=sys.stderr, flush=True)
        else:
            shutil.rmtree(root_directory)


def create_evidence_directory(name: str) -> Path | None:
    """Returns a new directory whose name starts with `name`, or None outside keep_evidence_on_failure."""
    return Path(tempfile.mkdtemp(prefix=f"{name}-", dir=_root_directories[-1])) if _root_directories else None
