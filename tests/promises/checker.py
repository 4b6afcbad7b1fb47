"""Merges the histories of a run's machines and of its faults, and judges them against each promise."""

import argparse
import collections
import math
import statistics
import sys
import tomllib
from pathlib import Path

import command_checks
import member_checks
import record_checks
import waiting_checks
from evidence import HARMLESS, Evidence
from history import Fault, History, Line, Read, Sample, Testimony
from reference import UNKNOWN, Reference
from timeline import witnessed

CHECKS = (*record_checks.CHECKS, *command_checks.CHECKS, *waiting_checks.CHECKS, *member_checks.CHECKS)
TIMED_CHECKS = (*waiting_checks.TIMED_CHECKS, *member_checks.TIMED_CHECKS)
SHOWN_PER_CHECK = 8
STATUS_LAG_S = 0.25
SUBJECTS = {"replays": "replaying", "evictions": "going on without", "newcomers": "taking in"}
SUBJECTS |= {"moves": "moving neurons", "weights that are sent ahead": "weights ahead"}


def judge(evidence: Evidence, timed: bool) -> dict[str, list[str]]:
    """The violations, under the name of the check that found them."""
    origin = evidence.history.events[0].begin
    found = collections.defaultdict(list)
    for check in (*CHECKS, *(TIMED_CHECKS if timed else ())):
        for event, text in check(evidence):
            place = f"{event.end - origin:.2f} s, machine {event.machine}: " if event else ""
            found[check.__name__].append(place + text)
    return found


def seconds_to_go_on(history: History, fault: Fault) -> float:
    """An upper bound: from the fault's end until a machine shows a step that none had reached."""
    settled = fault.end + STATUS_LAG_S
    reached = max((s.done_step for s in history.within(Sample, -math.inf, settled)), default=0)
    beyond = (s.end for s in history.within(Sample, fault.end, math.inf) if s.done_step > reached)
    return min(beyond, default=math.inf) - fault.end


def summarise(evidence: Evidence) -> None:
    history = evidence.history
    print(
        f"{len(history.machines())} machines, {evidence.last_step} steps, {len(history.of(Sample))} samples,",
        f"{len(history.of(Read))} reads, {len(list(waiting_checks.settled_groups(evidence)))} waits over 2 s",
    )
    for subject, words in SUBJECTS.items():
        if lines := [line for line in history.of(Line) if words in line.text]:
            print(f"  {len(lines):3} lines on {subject}")
    if testimonies := history.of(Testimony):
        print(f"  {len(testimonies):3} readings of the witness")
    for kind in sorted({fault.kind for fault in history.of(Fault)}):
        faults = history.faults([kind])
        lone = [fault for fault in faults if evidence.finds_run_going(fault)]
        times = [t for fault in lone if (t := seconds_to_go_on(history, fault)) < math.inf]
        text = f"  {len(faults):3} {kind:15} {len(lone):3} alone"
        if times and kind not in (*HARMLESS, "stop"):
            text += f", simulating again within {statistics.median(times):.2f} s (median), {max(times):.2f} s"
        print(text)


def load(paths: list[Path]) -> History:
    return witnessed(History.load(paths))


def announce(history: History, reference: Reference, timed: bool) -> bool:
    """Prints the verdict, and tells whether all promises were kept."""
    evidence = Evidence(history, reference)
    summarise(evidence)
    violations = judge(evidence, timed)
    for name, texts in violations.items():
        print(f"VIOLATED: {name}, {len(texts)} times", *texts[:SHOWN_PER_CHECK], sep="\n  ")
    return not violations


def judge_files(
    paths: list[Path], program: Path, model: Path, timed: bool, earlier: Path | None = None
) -> bool:
    """Likewise, with the reference that `earlier` or else the program computes."""
    history = load(paths)
    step_ms = tomllib.loads(model.read_text())["simulation"]["step_ms"]
    last_step = max(sample.done_step for sample in history.of(Sample))
    asked_ms = float(history.command_at(math.inf).option("--duration") or math.inf)
    # A run that got stuck is still judged as far as it came.
    finished = any(sample.state == "finished" for sample in history.of(Sample))
    duration_ms = asked_ms if finished and asked_ms < math.inf else last_step * step_ms
    reference = Reference.compute(earlier or program, model, duration_ms)
    if earlier:  # It knows no digest of weights. This version's holds unless the run needed a migration.
        own = Reference.compute(program, model, duration_ms).report
        is_same = own["delivery_digest"] == reference.report["delivery_digest"]
        reference.report["weights_digest"] = own.get("weights_digest") if is_same else UNKNOWN
    return announce(history, reference, timed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+")
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--timed", action="store_true", help="judge the time limits too")
    settings = parser.parse_args()
    return 0 if judge_files(settings.histories, settings.program, settings.model, settings.timed) else 1


if __name__ == "__main__":
    sys.exit(main())
