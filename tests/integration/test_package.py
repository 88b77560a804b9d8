"""Checks the contents of the Debian package without installing it."""

import re

import pytest

from tools.harness.processes import BUILD_DIRECTORY, run_command


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    run_command("dpkg-deb", "--raw-extract", *directory.glob("*.deb"), directory / "root")
    return directory / "root"


def test_control_files(root):
    dependencies = re.search("Depends: (.*)", (root / "DEBIAN/control").read_text())[1]
    assert "libbpf1" in dependencies and "-dev" not in dependencies
    assert (root / "DEBIAN/conffiles").read_text().split() == [
        f"/{path.relative_to(root)}" for path in (root / "etc").rglob("*") if path.is_file()]
    for name in "postinst", "prerm", "postrm":
        assert (root / "DEBIAN" / name).stat().st_mode & 0o777 == 0o755
        run_command("sh", "-n", root / "DEBIAN" / name)


def test_service_unit_is_valid(root, tmp_path):
    unit = (root / "usr/lib/systemd/system/callcap.service").read_text()
    (tmp_path / "callcap.service").write_text(unit.replace("/usr/bin/callcap", f"{root}/usr/bin/callcap"))
    result = run_command("systemd-analyze", "verify", "--man=no", tmp_path / "callcap.service")
    assert "callcap.service" not in result.stderr


def test_man_page_describes_every_command(root):
    result = run_command("man", "--warnings", "--local-file", root / "usr/share/man/man1/callcap.1.gz",
                         environment={"LC_ALL": "C", "MANWIDTH": "120"})
    assert result.stderr == ""
    commands = re.findall(r"^  ([a-z][a-z-]+) ", run_command(root / "usr/bin/callcap", "--help").stdout, re.M)
    assert "fetch" in commands
    assert [command for command in commands if f"callcap {command}\n" not in result.stdout] == []


@pytest.mark.parametrize("line, expected_words", [
    ("callcap fe", "fetch"), ("callcap fetch x --ded", "--deduplicate"), ("callcap cluster d", "down")])
def test_completion(root, line, expected_words):
    script = f"""source {root}/usr/share/bash-completion/completions/callcap
        COMP_WORDS=({line}); COMP_CWORD={line.count(" ")}; _callcap_complete; echo -n "${{COMPREPLY[*]}}" """
    assert run_command("bash", "-c", script).stdout == expected_words


def test_alert_rules_are_valid(root):
    run_command("promtool", "check", "rules", "--lint-fatal",
                root / "usr/share/callcap/monitoring/alerts.yml")
