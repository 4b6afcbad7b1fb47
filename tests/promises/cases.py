"""Checks the promises that need a situation of their own. Each claim must also reject a doctored answer."""

import argparse
import reprlib
import sys
from collections.abc import Callable
from pathlib import Path

import balancing_cases
import branching_cases
import damage_cases
import earlier_cases
import evicting_cases
import failing_cases
import hub_cases
import link_cases
import losing_cases
import output_cases
import replay_cases
import resuming_cases
import room_cases
import script_cases
import starting_cases
import sweep_cases
import tile_cases
import waking_cases
from client import Claims, Client
from inherited import reset_signals

PARTS = (resuming_cases, output_cases, branching_cases, damage_cases, earlier_cases, failing_cases)
PARTS += (waking_cases, evicting_cases, link_cases, hub_cases, replay_cases, tile_cases)
PARTS += (balancing_cases, starting_cases, losing_cases, room_cases, script_cases, sweep_cases)
CASES = {case.__name__: case for part in PARTS for case in part.CASES}
SHORT = [*(case.__name__ for case in resuming_cases.CASES), "entries", "exports", "branch_across_machines"]
SHORT += ["replays_on_other_layouts", "binary_exports"]


def passes(case: Callable[[Client], Claims], program: Path, earlier: Path | None, seed: int) -> bool:
    shorten = reprlib.Repr()
    shorten.maxstring = 1000
    verdicts = []
    with Client(program, earlier, seed) as client:
        for claim in case(client):
            verdicts.append(claim.holds() and not claim.doctored().holds())
            if not verdicts[-1]:
                client.has_failed = True
                verdict = "VACUOUS" if claim.holds() else "VIOLATED"
                print(f"{verdict}: {claim.promise}: {shorten.repr(claim.seen)}; {shorten.repr(claim.wanted)}")
    print(f"{case.__name__}: {sum(verdicts)} of {len(verdicts)} claims hold", flush=True)
    return all(verdicts)


def main() -> int:
    reset_signals()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--earlier", type=Path, help="release 0.2.1: a yardstick, a peer, and its folders")
    parser.add_argument("--long", action="store_true", help="the slow and timed cases too; needs root")
    parser.add_argument("--seed", type=int, default=1, help="for the cases that draw their faults")
    parser.add_argument("--only", nargs="+", choices=CASES, metavar="CASE")
    settings = parser.parse_args()
    program, earlier = settings.program.resolve(), settings.earlier and settings.earlier.resolve()
    names = settings.only or (CASES if settings.long else SHORT)
    names = [name for name in names if earlier or CASES[name] not in earlier_cases.CASES]
    failed = [name for name in names if not passes(CASES[name], program, earlier, settings.seed)]
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
