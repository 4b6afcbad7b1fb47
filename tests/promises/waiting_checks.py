"""The promises on what a run shows while a fault holds it up. All but the first rest on wall time."""

import math
from collections.abc import Iterator

from evidence import BLOCKING, CUTS, Evidence, Violations
from history import Exit, Fault, Line, Sample

AGREEMENT_S = 2.0
GRACE_S = 5.0


def done_stays_behind(evidence: Evidence) -> Violations:
    """No machine's `done_step` passes what a paused or cut-off process could have received.

    The witness is that process's folder, not its word: it acknowledges a checkpoint's step only after it has
    begun to write it. Only the run's last step is acknowledged before, in the closing round.
    """
    for fault in evidence.history.faults(["pause", "link_cut", *CUTS]):
        period = evidence.checkpoint_steps(fault.begin)
        samples = evidence.history.within(Sample, fault.begin, _end_of_wait(evidence, fault))
        if period is None or not evidence.finds_run_going(fault):
            continue
        for machine in {sample.machine for sample in samples} & {*evidence.members_at(fault.begin)}:
            witness = [sample for sample in samples if sample.machine == machine][-1]
            if witness.written_step is not None:
                due = (witness.written_step // period + 1) * period
                limit = due if due >= evidence.last_step else due - evidence.interval_steps
                past = [s for s in samples if s.end <= witness.begin and s.done_step > limit]
                if past:
                    yield past[0], f"done_step {past[0].done_step} is past machine {machine}'s {limit}"


def _end_of_wait(evidence: Evidence, fault: Fault) -> float:
    limit_s = min(evidence.timeout_s(fault.begin), evidence.evict_after_s(fault.begin))
    return min(fault.end, fault.begin + limit_s - AGREEMENT_S)


def settled_groups(evidence: Evidence) -> Iterator[tuple[Fault, list[Sample], set[int]]]:
    """For each lone fault and each group that can still talk: its samples after 2 s, and whom it misses."""
    machines = evidence.history.machines()
    for fault in evidence.history.faults(BLOCKING):
        if not evidence.finds_run_going(fault):
            continue
        samples = evidence.history.within(Sample, fault.begin + AGREEMENT_S, _end_of_wait(evidence, fault))
        everyone, hit = evidence.ranks_of(machines, fault.begin), evidence.hit_ranks(fault)
        if not hit or hit == everyone:  # Only spares are missing.
            continue
        for group in [everyone - hit, *([hit] if fault.kind in CUTS else [])]:
            hosts = [machine for machine in machines if evidence.ranks_of([machine], fault.begin) & group]
            if seen := [sample for sample in samples if sample.machine in hosts]:
                yield fault, seen, everyone - group


def agree_within_two_seconds(evidence: Evidence) -> Violations:
    """All that can still talk are waiting, at the same done step."""
    for fault, samples, _ in settled_groups(evidence):
        shown = {(sample.state, sample.done_step) for sample in samples}
        if [state for state, _ in shown] != ["waiting"]:
            yield fault, f"2 s into a {fault.kind} of {fault.machines or fault.ranks}: {sorted(shown)}"


def name_the_missing(evidence: Evidence) -> Violations:
    """They name the ranks that are missing, and not the relays in between."""
    for fault, samples, missing in settled_groups(evidence):
        if wrong := [sample for sample in samples if set(sample.waiting_for) != missing]:
            text = f"names {wrong[0].waiting_for}, not {sorted(missing)}, in a {fault.kind}"
            yield wrong[0], f"{text}, until {wrong[-1].begin - fault.begin:.1f} s after it began"


def _written_by_all(evidence: Evidence, fault: Fault, samples: list[Sample]) -> float:
    """With a save in each interval, a machine has acknowledged no step that it has not begun to write."""
    if evidence.checkpoint_steps(fault.begin) != evidence.interval_steps:
        return math.inf
    written = {sample.machine: sample.written_step for sample in samples}
    return min((step for step in written.values() if step is not None), default=math.inf)


def name_both_ends(evidence: Evidence) -> Violations:
    """If a cut link holds up the run, all agree on the step, and the other machines name both its ends.

    Two machines alone can no longer talk. Each must stand still, and at most one interval behind the other.
    """
    parted = len(evidence.history.machines()) == 2
    for fault in evidence.history.faults(["link_cut"]):
        samples = evidence.history.within(Sample, fault.begin + AGREEMENT_S, _end_of_wait(evidence, fault))
        # A routed run does not use every link.
        unused = all(len({s.done_step for s in samples if s.machine == m}) > 1 for m in fault.machines)
        unused |= not {*fault.machines} <= {*evidence.members_at(fault.begin)}
        if (unused and not parted) or not evidence.finds_run_going(fault):
            continue
        ends = [evidence.ranks_of([machine], fault.begin) for machine in fault.machines]
        last_steps = {sample.machine: sample.done_step for sample in samples}
        acknowledged = _written_by_all(evidence, fault, samples) if parted else math.inf
        for sample in (s for s in samples if s.machine in evidence.members_at(fault.begin)):
            named = set(sample.waiting_for)
            far_ends = [end for end, m in zip(ends, fault.machines, strict=True) if m != sample.machine]
            right = named <= ends[0] | ends[1] and all(named & end for end in far_ends)
            agreed = last_steps[sample.machine] if parted else samples[-1].done_step
            near = max(last_steps.values()) - agreed <= evidence.interval_steps
            if not (right and near and sample.done_step == agreed and agreed <= acknowledged):
                yield sample, f"names {sorted(named)} at step {sample.done_step}; the cut link joins {ends}"
                break


def waits_are_said(evidence: Evidence) -> Violations:
    """Each machine also says so on standard error, with the interval."""
    for fault, samples, _ in settled_groups(evidence):
        lines = evidence.history.within(Line, fault.begin, fault.end)
        said = {line.machine for line in lines if "waiting for" in line.text and "interval" in line.text}
        if silent := {sample.machine for sample in samples} - said:
            yield fault, f"machines {sorted(silent)} waited in silence"


def timeouts_end_the_wait(evidence: Evidence) -> Violations:
    """A fault that outlasts the timeout ends the command on every machine that it spared."""
    for fault, samples, _ in settled_groups(evidence):
        deadline = fault.begin + evidence.timeout_s(fault.begin) + GRACE_S
        ended = {e.machine for e in evidence.history.of(Exit) if fault.begin <= e.end <= deadline}
        evicts = evidence.evict_after_s(fault.begin) < math.inf
        if fault.end > deadline and not evicts and (late := {sample.machine for sample in samples} - ended):
            yield fault, f"machines {sorted(late)} waited past the timeout"


CHECKS = (done_stays_behind,)
TIMED_CHECKS = (
    agree_within_two_seconds,
    name_the_missing,
    name_both_ends,
    waits_are_said,
    timeouts_end_the_wait,
)
