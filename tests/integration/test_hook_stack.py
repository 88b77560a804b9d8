"""Computes the hook's stack size as the verifier of Linux 6.1 does. Newer kernels round frames up less."""

import math
import re
import sysconfig
from pathlib import Path

import pytest

from tools.harness.processes import run_command

SOURCE_FILE = Path(__file__).resolve().parents[2] / "src/capture/bpf/hook.c"
MAX_STACK_SIZE = 512
FRAME_ALIGNMENT = 32


def compile_functions(architecture):
    """Returns the instructions of each function, by its name."""
    options = ["-target", "bpfel", "-mcpu=v3", "-O2", f"-DHOST_{architecture}"]
    options += ["-isystem", f"/usr/include/{sysconfig.get_config_var('MULTIARCH')}"]
    assembly = run_command("clang-19", *options, "-S", SOURCE_FILE, "-o", "-").stdout
    pattern = r"^\t\.type\t(\w+),@function(.*?)^\.Lfunc_end"
    return dict(re.findall(pattern, assembly, re.DOTALL | re.MULTILINE))


def compute_stack_size(functions, name):
    offsets = re.findall(r"(?:r10 - |= r10\s+r\d \+= -)(\d+)", functions[name])
    frame_size = math.ceil(max(map(int, offsets), default=1) / FRAME_ALIGNMENT) * FRAME_ALIGNMENT
    callees = set(re.findall(r"call ([a-z]\w+)", functions[name]))
    return frame_size + max((compute_stack_size(functions, callee) for callee in callees), default=0)


@pytest.mark.parametrize("architecture", ["x86_64", "aarch64"])
def test_deepest_call_chain_fits_in_the_stack(architecture):
    assert compute_stack_size(compile_functions(architecture), "callcap_hook") <= MAX_STACK_SIZE
