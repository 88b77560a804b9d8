"""Checks the links of the manual, and the pages that comments name."""

import re

import pytest

from tools.harness.processes import REPOSITORY_ROOT

PAGES = [REPOSITORY_ROOT / "README.md", REPOSITORY_ROOT / "CHANGELOG.md",
         *sorted((REPOSITORY_ROOT / "docs").rglob("*.md")), REPOSITORY_ROOT / "journal/README.md"]


def list_anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)$", page.read_text())
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def is_broken(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return not target.exists() or (anchor != "" and anchor not in list_anchors(target))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY_ROOT)))
def test_page_has_no_broken_link(page):
    links = re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())
    assert [link for link in links if is_broken(page, link)] == []


def test_pages_named_in_source_exist():
    paths = [path for directory in ("src", "proto", "packaging", "tools", "web")
             for path in (REPOSITORY_ROOT / directory).rglob("*") if path.is_file() and path.suffix != ".pyc"]
    names = {name for path in paths for name in re.findall(rb"docs/[\w/-]+\.md", path.read_bytes())}
    assert names and [name for name in names if not (REPOSITORY_ROOT / name.decode()).exists()] == []
