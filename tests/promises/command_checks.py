"""The promises on exit statuses, processes and access."""

import ipaddress
import math
import re
import signal

from evidence import BLOCKING, Evidence, Violations
from history import Exit, Line, Listeners, Refusal, Sample

ALIVE = ("building", "running", "waiting")
TOLD = re.compile("evicted|has gone on without these processes")  # The witness may be first.
LAYOUT_OPTIONS = ("processes", "threads", "workers", "compression", "routing", "sharing", "shares")


def _has_cause(evidence: Evidence, ending: Exit) -> bool:
    """Whether the machine had to leave, a stop was asked for, too much was missing, or a timeout passed."""
    history = evidence.history
    if ending.machine in evidence.evicted_at(ending.end):
        return True
    if any(ending.begin <= stop.begin <= ending.end for stop in history.faults(["stop"])):
        return True
    if any(upheaval.begin <= ending.end <= upheaval.end for upheaval in history.faults(["upheaval"])):
        return True
    timeout_s = evidence.timeout_s(ending.begin)
    # Silence counts from the last answer, which came a little before the fault.
    return any(
        fault.end - fault.begin > timeout_s - 3
        and fault.begin + timeout_s - 3 <= ending.end <= fault.end + 2 * timeout_s
        for fault in history.faults(BLOCKING)
    )


def exit_statuses(evidence: Evidence) -> Violations:
    """A command ends with 0, or with 3 after a stop or a timeout. Shorter faults cost only the wait."""
    history = evidence.history
    for ending in history.of(Exit):
        faults = [fault for fault in history.faults(["kill_launcher", "kill"]) if ending.begin <= fault.begin]
        killed = {fault.kind for fault in faults if fault.begin <= ending.end}
        if evidence.under_mpi(ending.begin):
            allowed = bool(killed) or _has_cause(evidence, ending)
        elif ending.status == -signal.SIGKILL:
            allowed = "kill_launcher" in killed
        else:
            allowed = ending.status == 3 and _has_cause(evidence, ending)
        if ending.status != 0 and not allowed:
            yield ending, f"exit status {ending.status} without a cause for it"


def failures_say_how_to_go_on(evidence: Evidence) -> Violations:
    """A command that exits with 3 names what was last saved and the command that goes on."""
    for ending in evidence.history.of(Exit):
        if ending.status == 3 and not evidence.under_mpi(ending.begin):
            text = evidence.last_words(ending)
            if "saved" not in text or " resume " not in text:
                yield ending, f"its last words were: {text}"


def a_stop_saves_one_step(evidence: Evidence) -> Violations:
    """After a signal to one process, all machines have stopped at one step and saved it."""
    history = evidence.history
    for stop in history.faults(["stop"]):
        members = set(evidence.members_at(stop.begin))
        later = [s for s in history.within(Sample, stop.begin, math.inf) if s.idle and s.machine in members]
        first = {sample.machine: sample for sample in reversed(later)}.values()
        outcomes = {(s.state, step) for s in first for step in (s.done_step, s.last_saved_step)}
        if len(first) != len(members) or [state for state, _ in outcomes] != ["stopped"]:
            yield stop, f"{len(first)} machines ended as {sorted(outcomes)}"


def evicted_machines_stay_out(evidence: Evidence) -> Violations:
    """An evicted machine that wakes says so and exits with 3. It never catches up."""
    history = evidence.history
    for eviction in history.faults(["eviction"]):
        lines = history.within(Line, eviction.begin, eviction.end)
        parting = min((line.end for line in lines if "going on without" in line.text), default=eviction.begin)
        left_at = max(sample.done_step for sample in history.within(Sample, -math.inf, parting))
        later = history.within(Sample, parting, eviction.end)
        for machine in eviction.machines:
            endings = [e for e in history.of(Exit, machine) if eviction.begin <= e.end <= eviction.end]
            if not any(e.status == 3 and TOLD.search(evidence.last_words(e)) for e in endings):
                yield eviction, f"machine {machine} never said that it was evicted"
            # A machine that is cut off may know of one more done interval than the others.
            limit = left_at + evidence.interval_steps
            if past := [sample for sample in later if sample.machine == machine and sample.done_step > limit]:
                yield past[0], f"evicted by step {left_at}, it is at {past[0].done_step}"


def state_tells_the_cause(evidence: Evidence) -> Violations:
    """A command leaves the state `finished` if it exits with 0, and `stopped` only on the user's request.

    No run shows as `finished` before its last step.
    """
    history = evidence.history
    for sample in history.of(Sample):
        if sample.state == "finished" and sample.done_step != evidence.last_step:
            yield sample, f"finished at step {sample.done_step} of {evidence.last_step}"
    for ending in history.of(Exit):
        after = (s for s in history.of(Sample, ending.machine) if s.idle and s.begin >= ending.end)
        if sample := next(after, None):
            asked = any(ending.begin <= stop.begin <= ending.end for stop in history.faults(["stop"]))
            allowed = ["finished"] if ending.status == 0 else ["finished", "failed", *["stopped"] * asked]
            if sample.state not in allowed:
                yield sample, f"{sample.state} after exit status {ending.status}"


def options_are_in_force(evidence: Evidence) -> Violations:
    """A report lists the layout that its command asked for. Else equal records would show little."""
    for ending in evidence.history.of(Exit):
        command = evidence.history.command_at(ending.begin)
        for name in LAYOUT_OPTIONS if ending.report else ():
            asked, found = command.option(f"--{name}"), ending.report["options"].get(name)
            if asked not in (None, found):
                yield ending, f"--{name} is {found}, not {asked}"


def dead_is_not_alive(evidence: Evidence) -> Violations:
    """No process outlives its command, and a run without processes never shows as alive."""
    for ending in evidence.history.of(Exit):
        if ending.lingering:
            yield ending, f"processes {ending.lingering} linger"
    for sample in evidence.history.of(Sample):
        if sample.idle and (sample.state in ALIVE or sample.pids):
            yield sample, f"a dead run shows as {sample.state}, with pids {sample.pids}"


def one_run_to_a_folder(evidence: Evidence) -> Violations:
    """`run` and `resume` refuse a folder that is in use."""
    for attempt in evidence.history.of(Refusal):
        if attempt.command in ("run", "resume") and (attempt.status != 2 or not attempt.message):
            yield attempt, f"a second {attempt.command} exited with {attempt.status}: {attempt.message}"


def strangers_are_turned_away(evidence: Evidence) -> Violations:
    """A machine with the wrong secret neither joins nor gets a record."""
    for attempt in evidence.history.of(Refusal):
        if attempt.command == "stranger" and attempt.status not in (2, 3):
            yield attempt, f"a stranger's command exited with {attempt.status}: {attempt.message}"


def loopback_only(evidence: Evidence) -> Violations:
    """A run on one machine listens on loopback at most."""
    for listeners in evidence.history.of(Listeners):
        for address in listeners.addresses:
            alone = evidence.history.command_at(listeners.end).option("--hosts") is None
            local = ipaddress.ip_address(address.rpartition(":")[0]).is_loopback
            if alone and not local and not evidence.under_mpi(listeners.end):
                yield listeners, f"listens on {address}"


CHECKS = (
    exit_statuses,
    failures_say_how_to_go_on,
    a_stop_saves_one_step,
    evicted_machines_stay_out,
    state_tells_the_cause,
    options_are_in_force,
    dead_is_not_alive,
    one_run_to_a_folder,
    strangers_are_turned_away,
    loopback_only,
)
