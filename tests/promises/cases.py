"""Checks the promises that need a situation of their own. Each claim must also reject a doctored answer."""

import argparse
import reprlib
import sys
from collections.abc import Callable
from pathlib import Path

import evicting_cases
import failing_cases
import output_cases
import resuming_cases
import waking_cases
from client import Claims, Client

PARTS = (resuming_cases, output_cases, failing_cases, waking_cases, evicting_cases)
CASES = {case.__name__: case for part in PARTS for case in part.CASES}
SHORT = [case.__name__ for case in (*resuming_cases.CASES, output_cases.entries, output_cases.exports)]


def passes(case: Callable[[Client], Claims], program: Path, earlier: Path | None) -> bool:
    shorten = reprlib.Repr()
    shorten.maxstring = 1000
    verdicts = []
    with Client(program, earlier) as client:
        for claim in case(client):
            verdicts.append(claim.holds() and not claim.doctored().holds())
            if not verdicts[-1]:
                verdict = "VACUOUS" if claim.holds() else "VIOLATED"
                print(f"{verdict}: {claim.promise}: {shorten.repr(claim.seen)}; {shorten.repr(claim.wanted)}")
    print(f"{case.__name__}: {sum(verdicts)} of {len(verdicts)} claims hold", flush=True)
    return all(verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--earlier", type=Path, help="an earlier release, as a yardstick and as a peer")
    parser.add_argument("--long", action="store_true", help="the slow and timed cases too; needs root")
    parser.add_argument("--only", nargs="+", choices=CASES, metavar="CASE")
    settings = parser.parse_args()
    program, earlier = settings.program.resolve(), settings.earlier and settings.earlier.resolve()
    names = settings.only or (CASES if settings.long else SHORT)
    failed = [name for name in names if not passes(CASES[name], program, earlier)]
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
