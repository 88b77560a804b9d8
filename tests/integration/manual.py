"""Gives tests the commands of the manual, so that they run what an operator reads."""

import re

from tools.harness.processes import REPOSITORY_ROOT


def get_code_blocks(heading, page="deployment.md"):
    """Returns the code blocks of the section `heading`."""
    text = (REPOSITORY_ROOT / "docs/operator" / page).read_text()
    section = text.split(f"# {heading}\n")[1].split("\n##")[0]
    return re.findall(r"```\w+\n(.*?)```", section, re.DOTALL)
