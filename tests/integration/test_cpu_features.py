"""Runs callcap on emulated CPUs that lack AES-NI or other extensions."""

import platform
import subprocess

import pytest
from test_real_stack import DATA_DIRECTORY, SCENARIOS, read_dumps, split_calls

from tools.harness.processes import BUILD_DIRECTORY, CALLCAP

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the CPU models are x86-64")


def run_on_cpu(model, *command):
    return subprocess.run(["qemu-x86_64", "-cpu", model, *command], capture_output=True, text=True,
                          timeout=300)


@pytest.mark.parametrize("model", ["qemu64", "Nehalem", "Westmere"])
def test_tls_records_are_encrypted_and_decrypted(model):
    result = run_on_cpu(model, BUILD_DIRECTORY / "runtime_test", "--gtest_filter=*TlsRecord*:*AesGcm*")
    assert result.returncode == 0 and "[       OK ]" in result.stdout, result.stdout + result.stderr


def test_split_gives_the_same_dumps_on_the_baseline_cpu(tmp_path):
    source = DATA_DIRECTORY / SCENARIOS[0]
    assert run_on_cpu("qemu64", CALLCAP, "split", source, "-o", tmp_path / "emulated").returncode == 0
    assert read_dumps(tmp_path / "emulated") == split_calls(source, tmp_path / "native")


def test_aes_ni_without_sse4_is_refused():
    result = run_on_cpu("kvm64,+aes", CALLCAP, "status")
    assert result.returncode == 1 and "AES-NI without SSE4.1" in result.stderr
