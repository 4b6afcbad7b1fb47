"""Every link in the manual leads to a file, and to a heading in it."""

import re
from pathlib import Path

TOP = Path(__file__).parents[2]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", each.lower()).replace(" ", "-") for each in headings}


def broken_links(page):
    for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", prose(page)):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page.relative_to(TOP)}: {link}"


def test_the_manuals_links_lead_somewhere():
    pages = [*TOP.glob("*.md"), *TOP.glob("docs/**/*.md")]
    assert len(pages) > 30
    assert [link for page in pages for link in broken_links(page)] == []
