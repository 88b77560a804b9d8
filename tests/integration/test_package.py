"""Checks the contents of the packages without installing them."""

import re

import pytest

from tools.harness.processes import BUILD_DIRECTORY, CALLCAP_TRAFFIC, REPOSITORY_ROOT, run_command

LAUNCHER = "usr/lib/callcap/callcap-portable"


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    run_command("dpkg-deb", "--raw-extract", *directory.glob("*.deb"), directory / "root")
    return directory / "root"


def test_program_needs_no_file_of_the_system(root):
    run_command("chroot", root, "/usr/bin/callcap", "init", "/credentials")
    assert (root / "credentials/ca.pem").exists()


def test_all_formats_have_the_same_files(root):
    paths = [*root.glob("etc/**/*"), *root.glob("usr/**/*")]
    expected = {str(path.relative_to(root)) for path in paths if path.is_file()}
    for command in (("rpm", "--query", "--list", *root.parent.glob("*.rpm")),
                    ("tar", "--list", "--file", *root.parent.glob("*.tar.gz"))):
        names = {line.partition("/")[2] for line in run_command(*command).stdout.splitlines()}
        assert {name for name in names if not (root / name).is_dir()} == expected


def test_rpm_needs_no_library_and_keeps_an_edited_configuration(root):
    query = ("rpm", "--query", *root.parent.glob("*.rpm"))
    assert ".so" not in run_command(*query, "--requires", "--provides").stdout
    flags = run_command(*query, "--queryformat", "[%{FILENAMES} %{FILEFLAGS:fflags}\n]").stdout
    assert "/etc/callcap/callcap.toml cn\n" in flags


def test_packages_contain_and_require_no_gpl_library(root):
    assert [path.name for path in (root / "usr/bin").iterdir()] == ["callcap"]
    directory = root / "usr/share/doc/callcap/libraries"
    licenses = dict(re.findall(r"(?m)^(\w\S*) (.*)", (directory / "libraries.txt").read_text()))
    assert {name for name in licenses.values() if re.search(r"\bA?GPL", name)} == {
        "GPL-3.0-or-later WITH GCC-exception-3.1"}
    assert {"libc6", "librocksdb-dev"} <= {path.name.split("_")[0] for path in directory.glob("*_*")}
    binaries = [root / "usr/bin/callcap", *root.glob("usr/lib/callcap/*.so*")]
    assert "bcg729" not in run_command("readelf", "--wide", "--dynamic", "--syms", *binaries).stdout.lower()
    assert re.findall(r"(?m)^(\w+): .*bcg729", (root / "DEBIAN/control").read_text()) == ["Suggests"]


def test_packaging_fails_on_an_unlisted_library(tmp_path):
    run_command("install", "-D", CALLCAP_TRAFFIC, tmp_path / "bin/callcap")
    result = run_command(REPOSITORY_ROOT / "packaging/bundle-libraries", tmp_path, exit_codes=(1,))
    assert re.search("does not list: .*libbcg729-0", result.stderr)


def test_control_files(root):
    assert re.search("Depends: (.*)", (root / "DEBIAN/control").read_text())[1] == "passwd"
    assert (root / "DEBIAN/conffiles").read_text().split() == [
        f"/{path.relative_to(root)}" for path in (root / "etc").rglob("*") if path.is_file()]
    for name in "postinst", "prerm", "postrm":
        assert (root / "DEBIAN" / name).stat().st_mode & 0o777 == 0o755
        run_command("sh", "-n", root / "DEBIAN" / name)


@pytest.mark.parametrize("name", ["callcap.service", "callcap@.service"])
def test_service_unit_is_valid(root, tmp_path, name):
    unit = (root / "usr/lib/systemd/system" / name).read_text()
    (tmp_path / name).write_text(unit.replace("/usr/bin/callcap", f"{root}/usr/bin/callcap"))
    assert "callcap" not in run_command("systemd-analyze", "verify", "--man=no", tmp_path / name).stderr


@pytest.mark.parametrize("name, directory", [("callcap.service", "/etc/callcap/credentials"),
                                             ("callcap@.service", "/etc/callcap/gw7")])
def test_service_can_write_its_credentials(root, name, directory):
    unit = (root / "usr/lib/systemd/system" / name).read_text().replace("%i", "gw7")
    paths = re.search("(?m)^ReadWritePaths=(.*)", unit)[1].split()
    assert any(f"{directory}/".startswith(path.removeprefix("-") + "/") for path in paths)


def test_man_page_describes_every_command(root):
    result = run_command("man", "--warnings", "--local-file", root / "usr/share/man/man1/callcap.1.gz",
                         environment={"LC_ALL": "C", "MANWIDTH": "120"})
    assert result.stderr == ""
    commands = re.findall(r"^  ([a-z][a-z-]+) ", run_command(root / LAUNCHER, "--help").stdout, re.M)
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
