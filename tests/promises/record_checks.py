"""The promises on the record and on what is saved."""

import itertools
import math
import re

from evidence import Evidence, Violations
from history import Exit, Line, Read, Refusal, Sample, Start
from reference import UNKNOWN

COUNTS = ("record_digest", "spikes", "synaptic_events", "neurons", "synapses", "intervals")
# A rank publishes its state a moment after it has read it.
STATUS_DELAY_S = 1.0
GOING_ON = re.compile(r"going on from step (\d+)")


def final_record(evidence: Evidence) -> Violations:
    """The run finishes everywhere, and the first machine then prints the reference's spikes and samples."""
    for machine in evidence.history.machines():
        exits = evidence.history.of(Exit, machine)
        if not exits or exits[-1].status != 0:
            yield None, f"machine {machine} never finished"
    for recorder in evidence.reference.texts:
        reads = [read for read in evidence.history.of(Read, 0) if read.recorder == recorder]
        whole = evidence.reference.prefixes([evidence.last_step], recorder)[evidence.last_step]
        if not reads or reads[-1].step is not None or (reads[-1].count, reads[-1].sha256) != whole:
            yield None, f"the first machine's last record of {recorder or 'spikes'} is not the reference's"


def final_report(evidence: Evidence) -> Violations:
    """Each machine's digests and counts cover every spike and delivery once, and no burst cost a round.

    The learned weights are the reference's too.
    """
    expected = {key: evidence.reference.report[key] for key in COUNTS}
    expected |= {"resend_rounds": 0, "last_saved_step": evidence.last_step}
    expected["weights_digest"] = evidence.reference.report.get("weights_digest")
    if "--audit" in evidence.history.command_at(math.inf).arguments:
        expected["delivery_digest"] = evidence.reference.report["delivery_digest"]
    for ending in evidence.history.of(Exit):
        if ending.status == 0:
            for key, value in expected.items():
                if (found := (ending.report or {}).get(key)) != value and value != UNKNOWN:
                    yield ending, f"{key} is {found}, not {value}"


def reads_are_prefixes(evidence: Evidence) -> Violations:
    """Every record, read at any time on any machine, is the reference's up to the step that it names."""
    for recorder in evidence.reference.texts:
        reads = [read for read in evidence.history.of(Read) if read.recorder == recorder]
        steps = [evidence.last_step if read.step is None else read.step for read in reads]
        prefixes = evidence.reference.prefixes(steps, recorder)
        for read, step in zip(reads, steps, strict=True):
            if (read.count, read.sha256) != prefixes[step]:
                what = f"{read.count} lines of {recorder or 'spikes'} up to step {step}"
                yield read, f"{what} are not the reference's {prefixes[step][0]}"


def readers_answer(evidence: Evidence) -> Violations:
    """`status`, `spikes` and `traces` work whenever the folder holds a run that is intact."""
    for refusal in evidence.history.of(Refusal):
        if refusal.command not in ("status", "spikes", "traces"):
            continue
        samples = evidence.history.of(Sample, refusal.machine)
        running = [s.begin for s in samples if s.state == "running" and s.end <= refusal.begin]
        unready = not running or evidence.disk_was_hit(refusal.machine, running[-1], refusal.end)
        is_of_record = refusal.command != "status" and refusal.status == 2
        elsewhere = is_of_record and refusal.machine != 0 and "machine" in refusal.message
        if refusal.status < 0 or not (unready or elsewhere):
            yield refusal, f"{refusal.command} exited with {refusal.status}: {refusal.message}"


def saved_never_goes_back(evidence: Evidence) -> Violations:
    """A machine's `last_saved_step` falls only between a fault of its own disk and its next steps."""
    for machine in evidence.history.machines():
        intact_at = -math.inf
        for earlier, later in itertools.pairwise(evidence.history.of(Sample, machine)):
            intact_at = earlier.begin if earlier.state == "running" else intact_at
            fell = later.last_saved_step < earlier.last_saved_step and earlier.end <= later.begin
            if fell and not evidence.disk_was_hit(machine, intact_at, later.end):
                yield later, f"last_saved_step fell from {earlier.last_saved_step} to {later.last_saved_step}"


def resumes_at_saved(evidence: Evidence) -> Violations:
    """No command or recovery starts before a step that any machine had reported as saved."""
    saved_by = evidence.saved_by()
    endings = evidence.history.of(Exit)
    for ending in endings:
        # A report covers the oldest of the commands that ended together.
        begin = min(other.begin for other in endings if other.end >= ending.begin)
        if ending.report and ending.report["first_step"] < saved_by(begin):
            yield ending, f"began at step {ending.report['first_step']}, before a saved one"
    for machine in evidence.history.machines():
        for earlier, later in itertools.pairwise(evidence.history.of(Sample, machine)):
            # A machine that is held up shows old news; one that has moved since must be past the save.
            moved = later.state == "running" and later.done_step != earlier.done_step
            saved = saved_by(earlier.begin - STATUS_DELAY_S)
            if moved and later.done_step < saved:
                yield later, f"running at step {later.done_step}, although {saved} was saved"
    for line in evidence.history.of(Line):
        if re.search(r"\blost\b|recomput", line.text):
            yield line, f"one disk at most was lost, yet: {line.text}"


def recoveries_name_a_saved_step(evidence: Evidence) -> Violations:
    """Each "going on from step" is at or after all that was reported as saved before it was written.

    No step is saved while a rank has yet to write that line, unless the others have evicted it. MPI passes
    lines on later, but there each recovery is a command of its own.
    """
    saved_by = evidence.saved_by()
    for line in evidence.history.of(Line):
        if not (said := GOING_ON.search(line.text)):
            continue
        written = line.begin - line.late_s
        if evidence.under_mpi(line.begin) or line.machine in evidence.evicted_at(line.begin):
            written = max(s.begin for s in evidence.history.of(Start, line.machine) if s.begin <= line.begin)
        if int(said[1]) < (saved := saved_by(written)):
            yield line, f"{line.text}, although {saved} was saved"


def saved_is_done(evidence: Evidence) -> Violations:
    """Both steps are ends of intervals, and nothing is saved that is not done."""
    for sample in evidence.history.of(Sample):
        steps = (sample.last_saved_step, sample.done_step)
        off_grid = any(step % evidence.interval_steps and step != evidence.last_step for step in steps)
        if off_grid or sample.last_saved_step > sample.done_step:
            yield sample, f"saved step {steps[0]} with done step {steps[1]}"


def two_checkpoints_are_kept(evidence: Evidence) -> Violations:
    """A finished run leaves its two newest checkpoints, and no other but an anchor of brief ones."""
    asked = {start.option("--weights-every") for start in evidence.history.of(Start)}
    brief = bool(asked - {None, "checkpoint"})
    last = evidence.last_step
    for ending in evidence.history.of(Exit):
        if ending.status != 0:
            continue
        steps = sorted(int(name.removeprefix("step").partition("-")[0]) for name in ending.checkpoints)
        period = evidence.checkpoint_steps(ending.begin)
        last_due = (last - 1) // period * period if period else 0
        if not (
            2 <= len(set(steps)) == len(steps) <= 2 + brief and last_due <= steps[-2] < steps[-1] == last
        ):
            yield ending, f"left {ending.checkpoints}"


CHECKS = (
    final_record,
    final_report,
    reads_are_prefixes,
    readers_answer,
    saved_never_goes_back,
    resumes_at_saved,
    recoveries_name_a_saved_step,
    saved_is_done,
    two_checkpoints_are_kept,
)
