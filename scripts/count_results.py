"""Sum up the JUnit files named on the command line, and show how the tests failed.

Only the end of a long log may be kept, so all of this is short.
"""

import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

LINES = 150
COLUMNS = 300
# What pytest, GoogleTest, a sanitizer or a compiler says of the failure itself. Long logs may follow it.
CAUSE = re.compile(r"^(E|>) {3}|^\S+:\d+: ?(\w*Error|Failure|$)|XPASS|Sanitizer|\berror:")


def outcome(case: ElementTree.Element) -> str:
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    return "passed" if case.find("skipped") is None else "skipped"


def output_of(case: ElementTree.Element, file: Path) -> str:
    """A stage without tests of its own has only its log."""
    log = file.with_suffix(".log")
    return "\n".join(case.itertext()).strip() or (log.read_text(errors="replace") if log.exists() else "")


def excerpt(output: str, count: int) -> list[str]:
    """The last lines, of which up to half give way to earlier ones that name the cause."""
    lines = [line[:COLUMNS] for line in output.splitlines() if line.strip()]
    causes = [index for index, line in enumerate(lines) if CAUSE.search(line)][: count // 2]
    others = [index for index in reversed(range(len(lines))) if index not in causes]
    return [lines[index] for index in sorted((causes + others)[:count])]


def main() -> None:
    cases = [
        (file, case) for file in map(Path, sys.argv[1:]) for case in ElementTree.parse(file).iter("testcase")
    ]
    failed = [(file, case) for file, case in cases if outcome(case) == "failed"]
    for file, case in failed:
        print(f"failed in stage {file.stem}: {case.get('name')}")
        for line in excerpt(output_of(case, file), max(0, LINES // len(failed) - 1)):
            print(f"    {line}")
    counts = Counter(outcome(case) for _, case in cases)
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


if __name__ == "__main__":
    main()
