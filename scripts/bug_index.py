"""Rewrite journal/bugs/README.md, the index of the bugs' files by part and state.

A bug is open if docs/known-issues.md links to it. Its part is the heading under which the index already
has it. A new bug goes under "Not yet sorted", from where you can move its line.
"""

import re
from pathlib import Path

TOP = Path(__file__).resolve().parents[1]
INDEX = TOP / "journal/bugs/README.md"
UNSORTED = "Not yet sorted"
PREFACE = """# The bugs

Each file says who found a bug, how it showed, its cause, the fix and its test.
A bug that is not marked as open is mended, or went with the mechanism that had it.
[The known issues](../../docs/known-issues.md) say how to avoid the open ones.
Older files say *host* both for a machine and for an application of the library.

`python3 scripts/bug_index.py` brings this index up to date. The parts are model-labelled.
"""


def stored_parts() -> dict[int, str]:
    part_of = {}
    for section in INDEX.read_text().split("\n## ")[1:]:
        for number in re.findall(r"^- \[(\d+)", section, re.M):
            part_of[int(number)] = section.splitlines()[0]
    return part_of


def main() -> None:
    part_of = stored_parts()
    known_issues = (TOP / "docs/known-issues.md").read_text()
    parts: dict[str, list[tuple[bool, int, str]]] = {}
    for file in INDEX.parent.glob("[0-9]*.md"):
        number = int(file.name.split("-")[0])
        title = file.read_text().splitlines()[0].partition(": ")[2]
        is_mended = f"bugs/{file.name}" not in known_issues
        line = f"- [{number}]({file.name}) {'' if is_mended else '**Open:** '}{title}\n"
        parts.setdefault(part_of.get(number, UNSORTED), []).append((is_mended, number, line))

    table = "\n| Part | Open | Mended |\n| --- | ---: | ---: |\n"
    lists = ""
    for part, bugs in sorted(parts.items()):
        mended = sum(is_mended for is_mended, _, _ in bugs)
        table += f"| [{part}](#{part.lower().replace(' ', '-')}) | {len(bugs) - mended} | {mended} |\n"
        lists += f"\n## {part}\n\n" + "".join(line for _, _, line in sorted(bugs))
    INDEX.write_text(PREFACE + table + lists)


if __name__ == "__main__":
    main()
