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
from dataclasses import dataclass, replace
from pathlib import Path

import checker
from churn import Churn
from faults import Faults
from inherited import reset_signals
from layouts import Blocks, Layout
from machines import HERE, Site, with_recorders
from processes import StuckError, wait_until
from witness import Etcd, Folder, Witness

FAR_END_MS = 10_000_000
STEPS_PER_MS = 10
EARLIER_STEPS = 5000
PROCESS_FAULTS = ("kill", "pause", "kill_twice", "kill_several", "kill_launcher", "pause_machine", "crash")


@dataclass(frozen=True)
class Scenario:
    machines: int
    first: Layout
    last: Layout  # After the stop.
    short: tuple[str, ...]  # The faults of a short run. Together, these lists hold all but the slow ones.
    long: tuple[str, ...]
    model: str = "bursting.toml"
    launcher: str | None = None
    checkpoint_every: str = "1.5"
    has_witnesses: bool = False  # Named ones, which faults can strike. Else the run finds its own.


def plain(processes: tuple[int, int], routing: str) -> tuple[Layout, Layout]:
    return Layout(processes[0], routing=routing), Layout(processes[1], 2, compression="off", routing=routing)


def uneven(routing: str) -> tuple[Layout, Layout]:
    first = Layout(4, 5, 2, routing=routing, sharing="by-source", shares="1,6,0.2,2")
    return first, replace(first, shares="3,1,1,0.5", workers=3)


ALONE = (*PROCESS_FAULTS, "garbage", "second_command", "storm", "long_pause")
JOINED = (*ALONE, "empty_disk", "old_disk", "damaged_disk", "stranger")
OUTAGES = ("power_loss", "cut", "one_way_cut", "scattered_cut", "resetting_cut", "link_cut", "long_cut")
UNSETTLING = ("stutter", "kill_in_a_wait", "stop_in_a_wait", "crash_and_change")
MANAGED = ("kill", "pause", "crash", "long_pause", *UNSETTLING)
LONG_ROWS = (Layout(4, sharing="by-target"), Layout(3, 2, 2, sharing="by-target"))
BALANCING = (Layout(5, shares="auto"), Layout(4, 2, compression="off"))
EVICTING = (Layout(7, evict_after=5), Layout(5, 2, compression="off"))
PENDING = ("kill_in_a_wait", "stop_in_a_wait", "crash")
MOVES = ("slow_machine", "slow_machine", "kill")
TILED = (Layout(2, 6, 3, sharing="by-source"), Layout(3, 5, 5, sharing="by-source"))
STALLS = ("stall_threads", "kill_in_a_stall", "stop_in_a_stall")
BRIEF = (Layout(4, 2, 2, sharing="by-source", weights_every="30"), Layout(5, 2, weights_every="1000000"))
REPLAYS = ("damaged_slices", "damaged_log", "fault_in_a_replay", "empty_disk", "crash_and_change")
SLICED = (Layout(5, 2, 2, weights_every="8checkpoints"), Layout(4, 2, weights_every="3checkpoints"))
BROKEN_LINKS = ("kill", "damaged_slices", "lost_disk_in_a_replay", "old_disk", "crash_and_change")
LOSSES = ("eviction", "damaged_disk")
SPARING = (Layout(4, 1, evict_after=3, weights_every="8checkpoints", spares=1), Layout(4, 2, spares=0))
MOVING = (Layout(4, 1, shares="auto", evict_after=6, weights_every="8checkpoints"), Layout(5, 2))
ON_THE_MOVE = (*("fault_in_a_move",) * 3, "fault_in_a_return")
COMINGS = ("eviction", "replacement", "witness_outage", "all_disks_old", "restart_without_the_evicted")
CHURN = (*COMINGS, "fault_in_an_eviction", "fault_in_a_return", "next_disk", "lost_rack", "two_lost_disks")
CHURN += (
    "fault_without_the_witness",
    "old_witness",
    "lost_witness",
    "moved_witness",
    "kill",
    "pause",
    "crash",
)


def blocks(model: str, weights_every: str | None) -> Scenario:
    first = Blocks(5, 2, 2, sharing="by-block", weights_every=weights_every)
    last = replace(first, processes=4, threads=3, shares="1,3,0.5,1")
    long = (*JOINED, *UNSETTLING, *STALLS, *(BROKEN_LINKS if weights_every else ()))
    return Scenario(4, first, last, (*PENDING, "empty_disk"), long, model, checkpoint_every="6")


def drawn_churn(seed: int) -> Scenario:
    """The seed chooses the machines, their spares, the model and the way of saving."""
    choose = random.Random(f"churn {seed}").choice
    machines = choose([3, 4, 4, 5, 5, 6, 6, 8, 9])
    spares = min(choose([0, 0, 1, 2]), machines - 3)
    model = choose(["areas.toml", "rules.toml", "sheet.toml", "bursting.toml", "delays.toml"])
    saving = choose(["3checkpoints", "8checkpoints", "16checkpoints", "100", "checkpoint"])
    first = Layout(machines + choose([0, 0, 1, 3]), choose([1, 2]), evict_after=6, spares=spares)
    first = replace(first, routing=choose(["auto", "routed"]), sharing=choose(["auto", "by-block"]))
    first = replace(first, shares=choose(["auto", "equal"]), weights_every=saving)
    if machines >= 6 and choose([False, True]):
        first = replace(first, racks=",".join("abc"[machine % 3] for machine in range(machines)))
    last = replace(first, processes=machines + choose([0, 2]), spares=0)
    every = choose(["1.5", "6", "6", "30"])
    return Scenario(machines, first, last, CHURN, CHURN, model, checkpoint_every=every, has_witnesses=True)


SCENARIOS = {
    "one_machine": Scenario(1, *plain((4, 3), "auto"), (*PROCESS_FAULTS, "garbage", "second_command"), ALONE),
    "direct": Scenario(
        3, *plain((4, 6), "direct"), ("kill_twice", "pause", "old_disk", "storm", "stranger"), JOINED
    ),
    "routed": Scenario(
        5, *plain((7, 5), "routed"), ("kill", "pause_machine", "empty_disk", "damaged_disk"), JOINED
    ),
    "sixteen": Scenario(16, *plain((37, 32), "routed"), ("kill", "pause_machine", "empty_disk"), JOINED),
    "crowd": Scenario(9, *plain((75, 66), "routed"), ("kill", "pause"), ("kill", "pause", "pause_machine")),
    "uneven": Scenario(1, *uneven("direct"), UNSETTLING, (*ALONE, *UNSETTLING), "wide.toml"),
    "uneven_machines": Scenario(3, *uneven("routed"), UNSETTLING, (*JOINED, *UNSETTLING), "wide.toml"),
    "delays": Scenario(3, *LONG_ROWS, PENDING, (*JOINED, *UNSETTLING), "delays.toml", checkpoint_every="6"),
    "balancing": Scenario(4, *BALANCING, MOVES, MOVES * 2, "delays.toml", checkpoint_every="90"),
    "evicting": Scenario(5, *EVICTING, LOSSES, LOSSES * 2, "delays.toml", checkpoint_every="6"),
    "spares": Scenario(4, *SPARING, COMINGS, CHURN, "areas.toml", checkpoint_every="6", has_witnesses=True),
    "moving": Scenario(
        4, *MOVING, ON_THE_MOVE, ON_THE_MOVE, "wide.toml", checkpoint_every="90", has_witnesses=True
    ),
    "tiles": Scenario(2, *TILED, STALLS, (*JOINED, *UNSETTLING, *STALLS), "tiles.toml", checkpoint_every="6"),
    "replaying": Scenario(
        3, *BRIEF, REPLAYS, (*JOINED, *UNSETTLING, *STALLS, *REPLAYS), checkpoint_every="6"
    ),
    "slices": Scenario(4, *SLICED, BROKEN_LINKS, (*JOINED, *UNSETTLING, *BROKEN_LINKS), checkpoint_every="6"),
    "areas": blocks("areas.toml", "8checkpoints"),
    "sheet": blocks("sheet.toml", "3checkpoints"),
    "drawn": blocks("drawn.toml", None),
    "mpi": Scenario(1, *plain((3, 4), "auto"), ("kill", "pause"), MANAGED, launcher="mpirun"),
    "slurm": Scenario(
        1, *plain((3, 4), "auto"), ("kill", "pause"), MANAGED, launcher="srun --mpi=none --kill-on-bad-exit"
    ),
}


def set_end(site: Site, settings: argparse.Namespace, duration_ms: int) -> None:
    site.common_options = [*([] if settings.no_audit else ["--audit"]), "--duration", str(duration_ms)]
    site.common_options += ["--checkpoint-every", settings.checkpoint_every]
    site.common_options += ["--timeout", str(settings.timeout)]


def begin_with_earlier_release(site: Site, settings: argparse.Namespace, faults: Faults) -> None:
    """The earlier release saves for a while, and then crashes or stops."""
    layout, site.layout = site.layout, replace(site.layout, shares=None, evict_after=None, weights_every=None)
    site.install(settings.earlier.resolve())
    site.boot_all(fresh=True)
    wait_until(lambda: site.saved_step() > EARLIER_STEPS, "the earlier release to save")
    if settings.seed % 2:
        faults.crash_all()
    else:
        faults.stop()
    site.install(settings.program.resolve())
    site.layout = layout
    site.common_options.append("--accept-earlier-results")
    site.boot_all()


def set_up_witnesses(site: Site, settings: argparse.Namespace) -> list[Witness]:
    """The run begins with the first, and may move to the other."""
    other = Etcd(site, "etcd", settings.etcd.resolve()) if settings.etcd else Folder(site, "other-witness")
    witnesses = [Folder(site, "witness"), other][:: 1 if settings.seed % 2 else -1]
    site.witness = witnesses[0].address
    witnesses[0].is_trusted = True
    return witnesses


def play(site: Site, scenario: Scenario, settings: argparse.Namespace) -> None:
    draws = random.Random(settings.seed)
    witnesses = set_up_witnesses(site, settings) if scenario.has_witnesses else []
    faults = Churn(site, settings.seed, 3.5 if settings.long else 0.5, settings.timeout, witnesses)
    usual = scenario.long if settings.long else scenario.short
    if settings.privileged:
        outages = (*OUTAGES[:3], "long_split", "long_split") if scenario.first.evict_after else OUTAGES
        usual += ("blackout", *(outages if scenario.machines > 1 else ()))
    kinds = settings.only or usual
    set_end(site, settings, FAR_END_MS)
    if settings.earlier:
        begin_with_earlier_release(site, settings, faults)
    else:
        site.boot_all(fresh=True)
    site.wait_for_a_new_save()
    for _ in range(settings.rounds):
        for kind in draws.sample(kinds, len(kinds))[: settings.most]:
            time.sleep(draws.uniform(0.3, 0.8) if settings.long else draws.uniform(0.0, 0.1))
            getattr(faults, kind)()
            site.wait_for_a_new_save()
    faults.stop()
    end_ms = site.saved_step() // STEPS_PER_MS + 40
    set_end(site, settings, end_ms)
    site.layout = scenario.last
    site.boot_all()
    faults.crash_at_the_end(end_ms * STEPS_PER_MS)
    site.wait_for_the_end()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=[*SCENARIOS, "churn"])
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--earlier", type=Path, help="a release that begins the run, and gives the reference")
    parser.add_argument("--model", type=Path, help="with steps of 0.1 ms, in place of the scenario's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each kind of fault occurs")
    parser.add_argument("--most", type=int, metavar="COUNT", help="so many kinds of fault in each round")
    parser.add_argument("--etcd", type=Path, metavar="PROGRAM", help="makes one of the named witnesses etcd")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="in place of the scenario's faults")
    parser.add_argument("--long", action="store_true", help="longer faults, and judge the time limits too")
    parser.add_argument(
        "--privileged", action="store_true", help="cut the power and the network too; needs root"
    )
    parser.add_argument("--checkpoint-every", metavar="MS", help="in place of the scenario's")
    parser.add_argument("--weights-every", metavar="MS", help="in place of the scenario's")
    parser.add_argument("--traces", action="store_true", help="add recorders to the model, and read them too")
    parser.add_argument("--no-audit", action="store_true", help="leave out --audit, as most users do")
    parser.add_argument("--routing", help="in place of the scenario's")
    parser.add_argument("--sharing", help="in place of the scenario's")
    parser.add_argument("--shares", choices=["auto", "equal"], help="in place of the scenario's")
    parser.add_argument("--machines", type=int, help="in place of the scenario's")
    parser.add_argument("--launcher", help="in place of the scenario's mpirun or srun, with its options")
    parser.add_argument("--keep", type=Path, help="a new folder for the histories and disks")
    settings = parser.parse_args()
    settings.timeout = 10 if settings.long else 100
    return settings


def chosen_scenario(settings: argparse.Namespace) -> Scenario:
    scenario = SCENARIOS.get(settings.scenario) or drawn_churn(settings.seed)
    names = ("routing", "sharing", "shares", "weights_every")
    changes = {name: value for name in names if (value := getattr(settings, name))}
    first, last = (replace(layout, **changes) for layout in (scenario.first, scenario.last))
    return replace(scenario, first=first, last=last, machines=settings.machines or scenario.machines)


def main() -> int:
    reset_signals()
    settings = parse_arguments()
    scenario = chosen_scenario(settings)
    settings.checkpoint_every = settings.checkpoint_every or scenario.checkpoint_every
    root = Path(os.path.realpath(settings.keep or tempfile.mkdtemp(prefix="promises-")))
    root.mkdir(parents=True, exist_ok=True)
    program, model = settings.program.resolve(), settings.model or HERE / scenario.model
    if settings.traces:
        model = with_recorders(model, root)
    site = Site(model, root, scenario.machines, scenario.first)
    site.add_all_on_loopback(program, settings.privileged)
    site.launcher = settings.launcher or scenario.launcher
    try:
        play(site, scenario, settings)
    except StuckError as error:
        print(f"stuck: {error}")
        for machine in site.machines:
            if machine.recorder is not None and not machine.is_up():
                print(f"the recorder of machine {machine.index} has ended with {machine.recorder.returncode}")
    finally:
        site.close()
    kept = checker.judge_files(sorted(root.glob("*.jsonl")), program, model, settings.long, settings.earlier)
    if kept and not settings.keep:
        shutil.rmtree(root)
    else:
        print(f"the histories are in {root}")
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
