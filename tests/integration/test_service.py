"""Installs the package and runs its systemd service. scripts/test-package provides the machine."""

import contextlib
import functools
import json
import os
from pathlib import Path

import pytest
from manual import get_code_blocks
from voice_stack.direct_calls import DirectCalls
from voice_stack.hosts import Host

from tools.harness.processes import run_command, wait_until

pytestmark = pytest.mark.skipif("CALLCAP_IS_DISPOSABLE_MACHINE" not in os.environ,
                                reason="it installs the package, so only scripts/test-package runs it")

BUILD_NEXT_VERSION = """
dpkg-deb --raw-extract build/callcap_*.deb /tmp/next
sed -i 's/^Version: .*/&+1/' /tmp/next/DEBIAN/control
dpkg-deb -Znone --build /tmp/next"""

# The machine has an empty RPM database, so a package must declare the programs of the base system.
PREPARE_DNF = """
printf '%s\\n' 'Name: base' 'Version: 1' 'Release: 1' 'Summary: base' 'License: none' \\
  'Provides: /bin/sh /usr/sbin/useradd system-release(releasever) = 1' %description %files > /tmp/base.spec
rpmbuild -bb /tmp/base.spec
rpm --install ~/rpmbuild/RPMS/*/base-*.rpm
echo assumeyes=1 >> /etc/dnf/dnf.conf"""
USES_RPM = any(Path("build").glob("*.rpm"))


def adapt_to_package_format(script):
    return script.replace("apt ", "dnf ").replace("callcap_*.deb", "callcap-*.rpm") if USES_RPM else script


def run_shell(script, **options):
    result = run_command("bash", "-ec", script, **options)
    print(f"$ {script}\n{result.stdout}{result.stderr}")
    return result.stdout


def get_service_property(name):
    return run_command("systemctl", "show", "--value", "--property", name, "callcap").stdout.strip()


def install_as_documented():
    """Returns the environment of the shell that ran the commands."""
    Path("/etc/apt/apt.conf.d/assume-yes").write_text("APT::Get::Assume-Yes true;")
    commands = adapt_to_package_format(get_code_blocks("One machine")[0])
    run_shell("editor() { :; }\n" + commands + "env -0 > /tmp/environment")
    return dict(entry.split("=", 1) for entry in Path("/tmp/environment").read_text().split("\0")[:-1])


@pytest.fixture
def calls(tmp_path):
    run_command("ip", "netns", "attach", "machine", 1)
    with contextlib.ExitStack() as stack:
        yield DirectCalls(Host(stack, "machine", tmp_path / "standalone"))
    run_shell("journalctl --unit callcap --lines 60")


def test_service_from_installation_to_removal(calls):
    run_shell(PREPARE_DNF if USES_RPM else BUILD_NEXT_VERSION)
    run_client = functools.partial(run_command, "callcap", environment=install_as_documented())
    assert run_shell("systemd-analyze verify --man=no callcap.service 2>&1") == ""
    process_status = Path(f"/proc/{get_service_property('MainPID')}/status").read_text()
    assert "Uid:\t0" not in process_status and "CapEff:\t000000c000003000" in process_status

    has_hook = not os.uname().release.startswith("5.10.")
    assert ("AF_PACKET" not in run_shell("callcap check-config /etc/callcap/callcap.toml")) == has_hook

    calls.start_call(talk_ms=50_000)
    run_shell("systemctl restart callcap")
    run_shell("systemctl kill --signal KILL callcap")
    wait_until(lambda: get_service_property("NRestarts") == "1", "systemd has restarted the node")
    run_shell("systemctl start callcap")
    assert calls.is_call_in_progress()

    calls.start_call(talk_ms=80_000)  # The emulated rpm needs up to a minute to unpack the package.
    old_pid = get_service_property("MainPID")
    # A reinstallation runs the scripts of an RPM with the arguments of an upgrade.
    run_shell("rpm --reinstall build/*.rpm" if USES_RPM else "dpkg --install /tmp/next.deb")
    assert get_service_property("MainPID") not in ("0", old_pid)
    assert calls.is_call_in_progress()
    if has_hook:
        calls.assert_dumps_match_tcpdump(run_client)
    else:
        calls.start_call(talk_ms=5_000)
        calls.assert_dumps_match_tcpdump(run_client, first_index=2)
        for index, call_id in enumerate(calls.call_ids[:2]):
            run_client("fetch", call_id, "--wait", "-o", f"/tmp/interrupted-{index}.pcapng")
            gaps = json.loads(run_client("show", call_id, "--json").stdout)["gaps"]
            assert "node_down" in {gap["reason"] for gap in gaps}, f"call {index} has no node_down gap"

    run_shell("sed -i s/eth0/eth9/ /etc/callcap/callcap.toml; systemctl restart callcap", exit_codes=(1,))
    assert "interface 'eth9' does not exist" in run_shell("journalctl --unit callcap")

    assert ("callcap_hook" in run_shell("bpftool net")) == has_hook
    run_shell(adapt_to_package_format(get_code_blocks("Uninstalling")[0]))
    assert not Path("/usr/lib/callcap").exists()
    assert "callcap" not in run_shell("bpftool net; ls /sys/fs/bpf")
    wait_until(lambda: "ringbuf" not in run_shell("bpftool map"), "the kernel has freed the rings")
    assert any(Path("/var/lib/callcap").iterdir())
