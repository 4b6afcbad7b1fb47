"""On one of several separate machines: runs the recorder, and causes this machine's share of the faults.

All machines draw the same plan from the seed, and talk only through the run. Each fault has a step, and
strikes once `status` shows that the run is going and has saved it. So a slow run gets the same faults.
"""

import argparse
import json
import random
import time
from pathlib import Path

from faults import Faults
from layouts import Layout
from machines import Machine, Site

HOLD_S = 3.5
POLL_S = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--folder", type=Path, required=True, help="the run's folder")
    parser.add_argument("--histories", type=Path, required=True, help="a folder on another disk")
    parser.add_argument("--machine", type=int, required=True, help="the host index")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--layout", type=json.loads, required=True, help="the fields of a Layout, as JSON")
    parser.add_argument("--fresh", action="store_true", help="begin with `run`, instead of `resume`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--after", type=int, default=0, metavar="STEP", help="where the plan begins")
    parser.add_argument("--every", type=int, default=3000, metavar="STEPS", help="between two faults")
    parser.add_argument("--faults", nargs="*", default=[], help="in order; `stop` can only be the last")
    parser.add_argument("options", nargs="*", help="after `--`: the other options of `run` and `resume`")
    return parser.parse_args()


def reaches(machine: Machine, step: int) -> bool:
    """Waits for that step's save. It is false if the run ends first."""
    while machine.is_up():
        status = machine.status()
        if status["state"] == "running" and status["last_saved_step"] >= step:
            return True
        time.sleep(POLL_S)
    return False


def main() -> None:
    settings = parse_arguments()
    own: int = settings.machine
    settings.histories.mkdir(parents=True, exist_ok=True)
    site = Site(settings.model, settings.histories, settings.machines, Layout(**settings.layout))
    site.common_options = settings.options
    history = settings.histories / f"machine{own}.jsonl"
    machine = Machine(own, settings.program.resolve(), settings.folder.resolve(), history, [], None)
    site.machines.append(machine)
    faults = Faults(site, settings.seed + own, HOLD_S, timeout_s=0.0, clock=own)
    draws = random.Random(settings.seed)
    site.boot(machine, settings.fresh)
    for number, kind in enumerate(settings.faults, 1):
        # The first and the middle machine hold the record, so they are drawn more often.
        target = draws.choice([0, 0, 0, *[settings.machines // 2] * 2, *range(settings.machines)])
        if target == own and reaches(machine, settings.after + number * settings.every):
            getattr(faults, kind)()
    while machine.is_up():
        time.sleep(POLL_S)


if __name__ == "__main__":
    main()
