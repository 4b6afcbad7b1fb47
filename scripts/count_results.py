"""Sum up the JUnit files named on the command line, and name the tests that failed."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    return "passed" if case.find("skipped") is None else "skipped"


def main() -> None:
    counts: Counter[str] = Counter()
    for file in map(Path, sys.argv[1:]):
        for case in ElementTree.parse(file).iter("testcase"):
            counts[outcome(case)] += 1
            if outcome(case) == "failed":
                print(f"failed in stage {file.stem}: {case.get('name')}")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


if __name__ == "__main__":
    main()
