"""Runs a model through seeded faults on this machine, and judges the history.

The run has no end in sight while the faults last, so that each finds it under load on any computer.
It is then stopped by a signal, and resumed on another layout with an end a little further on.
"""

import argparse
import os
import random
import shutil
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import checker
from faults import Faults
from machines import HERE, Site
from processes import StuckError

FAR_END_MS = 10_000_000
STEPS_PER_MS = 10
PROCESS_FAULTS = ("kill", "pause", "kill_twice", "kill_several", "kill_launcher", "pause_machine", "crash")


@dataclass(frozen=True)
class Scenario:
    machines: int
    processes: tuple[int, int]  # Before and after the stop.
    routing: str
    short: tuple[str, ...]  # The faults of a short run. Together, these lists hold all but the slow ones.
    long: tuple[str, ...]


ALONE = (*PROCESS_FAULTS, "garbage", "second_command", "storm", "long_pause")
JOINED = (*ALONE, "empty_disk", "old_disk", "damaged_disk", "stranger")
OUTAGES = ("power_loss", "cut", "one_way_cut", "resetting_cut", "link_cut", "long_cut")
SCENARIOS = {
    "one_machine": Scenario(1, (4, 3), "auto", (*PROCESS_FAULTS, "garbage", "second_command"), ALONE),
    "direct": Scenario(3, (4, 6), "direct", ("kill_twice", "pause", "old_disk", "storm", "stranger"), JOINED),
    "routed": Scenario(5, (7, 5), "routed", ("kill", "pause_machine", "empty_disk", "damaged_disk"), JOINED),
    "sixteen": Scenario(16, (37, 32), "routed", ("kill", "pause_machine", "empty_disk"), JOINED),
    "mpi": Scenario(1, (3, 4), "auto", ("kill", "pause"), ("kill", "pause", "crash", "long_pause")),
}


def set_layout(site: Site, settings: argparse.Namespace, leg: int, duration_ms: int) -> None:
    scenario = SCENARIOS[settings.scenario]
    processes = str(scenario.processes[leg])
    routing = settings.routing or scenario.routing
    site.options = ["--audit", "--routing", routing, "--duration", str(duration_ms)]
    site.options += ["--threads", ("3", "2")[leg], "--compression", ("auto", "off")[leg], "--workers", "1"]
    site.options += ["--checkpoint-every", settings.checkpoint_every, "--timeout", str(settings.timeout)]
    if settings.scenario == "mpi":
        site.recorder_options = ["--wrapper", f"{settings.mpirun} -n {processes}"]
    else:
        site.options += ["--processes", processes]


def play(site: Site, settings: argparse.Namespace) -> None:
    draws = random.Random(settings.seed)
    faults = Faults(site, settings.seed, 3.5 if settings.long else 0.5, settings.timeout)
    scenario = SCENARIOS[settings.scenario]
    usual = scenario.long if settings.long else scenario.short
    if settings.privileged:
        usual += ("blackout", *(OUTAGES if scenario.machines > 1 else ()))
    kinds = settings.only or usual
    set_layout(site, settings, 0, FAR_END_MS)
    for machine in site.machines:
        site.boot(machine, fresh=True)
    site.wait_for_a_new_save()
    for _ in range(settings.rounds):
        for kind in draws.sample(kinds, len(kinds)):
            time.sleep(draws.uniform(0.3, 0.8) if settings.long else draws.uniform(0.0, 0.1))
            getattr(faults, kind)()
            site.wait_for_a_new_save()
    faults.stop()
    end_ms = site.saved_step() // STEPS_PER_MS + 40
    set_layout(site, settings, 1, end_ms)
    for machine in site.machines:
        site.boot(machine)
    faults.crash_at_the_end(end_ms * STEPS_PER_MS)
    site.wait_for_the_end()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--model", type=Path, default=HERE / "bursting.toml", help="with steps of 0.1 ms")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each kind of fault occurs")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="in place of the scenario's faults")
    parser.add_argument("--long", action="store_true", help="longer faults, and judge the time limits too")
    parser.add_argument(
        "--privileged", action="store_true", help="cut the power and the network too; needs root"
    )
    parser.add_argument("--checkpoint-every", default="1.5", metavar="MS")
    parser.add_argument("--routing", help="in place of the scenario's")
    parser.add_argument("--mpirun", default="mpirun", help="the MPI launcher, with its options")
    parser.add_argument("--keep", type=Path, help="a new folder for the histories and disks")
    settings = parser.parse_args()
    settings.timeout = 10 if settings.long else 100
    root = Path(os.path.realpath(settings.keep or tempfile.mkdtemp(prefix="promises-")))
    root.mkdir(parents=True, exist_ok=True)
    program = settings.program.resolve()
    site = Site(program, settings.model, root, SCENARIOS[settings.scenario].machines, settings.privileged)
    try:
        play(site, settings)
    except StuckError as error:
        print(f"stuck: {error}")
    finally:
        site.close()
    kept = checker.judge_files(sorted(root.glob("*.jsonl")), program, settings.model, settings.long)
    if kept and not settings.keep:
        shutil.rmtree(root)
    else:
        print(f"the histories are in {root}")
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
