"""The promises on the witness, and on who runs: evictions, spares and returns."""

import itertools
import math

from evidence import BLOCKING, CUTS, Evidence, Violations
from history import Exit, Fault, Line, Refusal, Sample, Start, Testimony

# The status and the words of each start that must not go on.
REFUSALS = {
    "old_disks": (2, "--accept-lost-steps"),
    "lost_witness": (2, "--new-witness"),
    "short_start": (3, "to leave out"),
}
# Silence counts from the last answer, which came a little before the fault.
LAST_ANSWER_S = 1.5
TELLING_S = 5.0
JOINING_S = 10.0


def witness_names_what_is_saved(evidence: Evidence) -> Violations:
    """No step is reported as saved before the witness has it, also while that is away or after its crash."""
    saved_by = evidence.saved_by()
    for testimony in evidence.history.of(Testimony):
        if testimony.step < (saved := saved_by(testimony.begin)):
            yield (
                testimony,
                f"the witness names step {testimony.step}, although {saved} was saved",
            )


def unsafe_starts_are_refused(evidence: Evidence) -> Violations:
    """Old images of all disks, a lost witness or a missing machine end a start, which names the way on."""
    for attempt in evidence.history.of(Refusal):
        if attempt.command in REFUSALS:
            status, words = REFUSALS[attempt.command]
            if attempt.status != status or words not in attempt.message or "going on from" in attempt.message:
                yield attempt, f"{attempt.command}: exit status {attempt.status}: {attempt.message}"


def spares_begin_outside(evidence: Evidence) -> Violations:
    """A new run begins on all machines but the last `--spares`."""
    history = evidence.history
    count, spares = len(history.machines()), evidence.spares(history.of(Start)[0].begin)
    first_fault = min((fault.begin for fault in history.of(Fault)), default=math.inf)
    for sample in evidence.moving_samples[:1]:
        if sample.end < first_fault and sample.evicted != list(range(count - spares, count)):
            yield sample, f"it begins without {sample.evicted}, and has {spares} spares"


def only_the_struck_are_evicted(evidence: Evidence) -> Violations:
    """A machine is evicted only for a fault of its own or a cut, and not before `--evict-after`.

    So a witness that is away evicts nobody.
    """
    history = evidence.history
    faults = history.faults([*BLOCKING, "eviction", "down", "kill_launcher", "link_cut", "slow_machine"])
    for watcher in history.machines():
        samples = [sample for sample in evidence.moving_samples if sample.machine == watcher]
        for earlier, later in itertools.pairwise(samples):
            if any(earlier.begin <= start.begin <= later.end for start in history.of(Start, watcher)):
                continue  # A start chooses its spares anew.
            latest = later.end - evidence.evict_after_s(later.begin) + LAST_ANSWER_S
            timely = [f for f in faults if f.begin <= latest and earlier.begin - LAST_ANSWER_S <= f.end]
            for machine in set(later.evicted) - set(earlier.evicted):
                if not any(machine in f.machines or f.ranks or f.kind in CUTS for f in timely):
                    yield later, f"machine {machine} is evicted, though no fault has held it up for so long"


def free_places_are_filled(evidence: Evidence) -> Violations:
    """A spare or a returned machine does not go on waiting while the run simulates with a place free."""
    history = evidence.history
    for line in history.of(Line):
        if "waits for a place" not in line.text:
            continue
        ends = [event for kind in (Start, Exit) for event in history.of(kind, line.machine)]
        ends += [f for f in history.of(Fault) if line.machine in f.machines or f.kind in CUTS]
        until = min((max(event.begin, line.end) for event in ends if event.end > line.end), default=math.inf)
        since = math.inf
        for sample in (s for s in evidence.moving_samples if line.end <= s.begin and s.end <= until):
            if line.machine not in sample.evicted:
                break
            since = (
                min(since, sample.end) if len(sample.evicted) > evidence.spares(sample.begin) else math.inf
            )
            if sample.begin > since + JOINING_S and evidence.saves_between(since, sample.begin) > 2:
                yield sample, f"machine {line.machine} still waits, though the run lacks {sample.evicted}"
                break


def an_absent_witness_is_named(evidence: Evidence) -> Violations:
    """While it is away, `status` on the first machine that works says `waiting`, and why."""
    for outage in evidence.history.faults(["witness_outage"]):
        if evidence.finds_run_going(outage):
            first = evidence.members_at(outage.begin)[0]
            for sample in evidence.history.within(Sample, outage.begin + TELLING_S, outage.end):
                if sample.machine == first and not (sample.state == "waiting" and sample.witness_away):
                    yield sample, f"{sample.state}, and of the witness: {sample.witness_away}"
                    break


CHECKS = (witness_names_what_is_saved, unsafe_starts_are_refused, spares_begin_outside)
TIMED_CHECKS = (only_the_struck_are_evicted, free_places_are_filled, an_absent_witness_is_named)
