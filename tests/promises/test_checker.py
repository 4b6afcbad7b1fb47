"""Each check accepts an honest history, and rejects one that is doctored in a single place."""

import hashlib
import math
import unittest
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import checker
import member_checks
from beacon import Beacon, silence_between
from evidence import Evidence
from history import (
    Event,
    Exit,
    Fault,
    History,
    Lags,
    Line,
    Listeners,
    Read,
    Refusal,
    Sample,
    Silence,
    Start,
    Testimony,
)
from reference import Reference
from timeline import witnessed

RECORD = b"1 3\n2 20\n1 50\n2 149\n"
TRACE = b"id,time_ms,V_m\n1,4.5,-70\n1,9,-69.5\n"
REPORT = {"record_digest": "aa", "delivery_digest": "bb", "spikes": 4, "synaptic_events": 8, "neurons": 2}
REPORT |= {"weights_digest": "cd"}
REPORT |= {"synapses": 4, "intervals": 10, "last_step": 150, "interval_steps": 15, "step_ms": 0.1}
OPTIONS = ["--audit", "--shares", "1,3", "--timeout", "10", "--checkpoint-every", "1.5"]
KEPT = ["step0000000135-parts2-epoch3", "step0000000150-parts2-epoch3"]
OLDER = "step0000000120-parts2-epoch3"

Doctoring = Callable[[list[Event]], list[Event]]


def sample(machine: int, time: float, state: str, step: int, missing: list[int] | None = None) -> Sample:
    idle = state not in ("running", "waiting")
    return Sample(machine, time, time, idle, step, state, step, step, missing or [], [] if idle else [7])


def read(machine: int, time: float, step: int | None, text: bytes, recorder: str | None = None) -> Read:
    return Read(machine, time, time, step, text.count(b"\n"), hashlib.sha256(text).hexdigest(), recorder)


def honest() -> list[Event]:
    """Two machines: the second is paused past the timeout; then a resume, a stop, and a resume to the end."""
    events: list[Event] = [
        Listeners(0, 1, 1, ["127.0.0.1:7600"]),
        Refusal(0, 1.5, 1.5, "resume", 2, "the folder is in use"),
        Fault(-1, 3, 20, "pause", machines=[1]),
        Line(0, 4, 4, "waiting for rank 1 at interval 4"),
        sample(0, 6, "waiting", 45, [1]),
        sample(0, 7, "waiting", 45, [1]),
        sample(1, 8, "running", 45),
        read(0, 7, 45, b"1 3\n2 20\n"),
        Line(0, 23, 23, "going on from step 45 (4.5 ms)"),
        Fault(-1, 26, 29, "link_cut", machines=[0, 1]),
        sample(0, 28.5, "waiting", 75, [1]),
        Fault(-1, 30, 31, "stop"),
        read(0, 50, None, RECORD),
        read(0, 7.5, 45, b"id,time_ms,V_m\n1,4.5,-70\n", "V"),
        read(0, 51, None, TRACE, "V"),
    ]
    for m, failed in enumerate((13.0, 21.0)):
        report = REPORT | {"first_step": 90, "last_saved_step": 150, "resend_rounds": 0}
        report["options"] = {"shares": "1,3"}
        events += [Start(m, time, time, ["spikemux", "resume", *OPTIONS]) for time in (0, 22, 40)]
        events += [Line(m, time, time, "saved; to go on: spikemux resume run") for time in (failed, 31)]
        events += [sample(m, 1, "running", 15), sample(m, 2, "running", 30)]
        events += [Exit(m, 0, failed, 3, [], [], None), sample(m, failed, "failed", 45)]
        events += [sample(m, 25, "running", 60), sample(m, 26, "running", 75)]
        events += [Exit(m, 22, 31, 3, [], [], None), sample(m, 31, "stopped", 90)]
        events += [Exit(m, 40, 45, 0, [], KEPT, report), sample(m, 45, "finished", 150)]
    return events


def change(kind: type[Event], time: float, /, **fields: Any) -> Doctoring:
    """Alters the first machine's event that ended at `time`."""
    return lambda events: [
        replace(e, **fields) if isinstance(e, kind) and e.end == time and e.machine <= 0 else e
        for e in events
    ]


def add(event: Event) -> Doctoring:
    return lambda events: [*events, event]


def change_report(**values: Any) -> Doctoring:
    honest_report = next(e.report for e in honest() if isinstance(e, Exit) and e.report)
    return change(Exit, 45, report=honest_report | values)


DOCTORED: list[tuple[str, Doctoring]] = [
    ("final_record", change(Read, 50, sha256=hashlib.sha256(RECORD.replace(b"50", b"51")).hexdigest())),
    ("final_record", add(read(0, 52, None, TRACE.replace(b"69.5", b"69.6"), "V"))),
    ("final_record", change(Exit, 45, status=3)),
    ("final_report", change_report(delivery_digest="bc")),
    ("final_report", change_report(weights_digest="de")),
    ("final_report", change_report(resend_rounds=1)),
    ("final_report", change(Exit, 45, report=None)),
    ("reads_are_prefixes", add(read(0, 8, 45, b"1 3\n"))),
    ("reads_are_prefixes", add(read(0, 8, 45, b"1 3\n2 20\n2 20\n"))),
    ("reads_are_prefixes", add(read(0, 8, 45, TRACE, "V"))),
    ("readers_answer", add(Refusal(0, 8, 8, "spikes", 1, "a segment is missing"))),
    ("readers_answer", add(Refusal(1, 8, 8, "spikes", 1, "this machine's segment is damaged"))),
    ("readers_answer", add(Refusal(1, 8, 8, "status", 2, "the run is on another machine"))),
    ("saved_never_goes_back", change(Sample, 13, last_saved_step=30)),
    ("resumes_at_saved", change_report(first_step=75)),
    ("resumes_at_saved", change(Sample, 25, done_step=30)),
    ("resumes_at_saved", add(Line(0, 23, 23, "rank 1's state is lost; recomputing from the start"))),
    ("recoveries_name_a_saved_step", change(Line, 23, text="going on from step 30 (3 ms)")),
    ("resumes_at_saved", add(sample(1, 39.99, "stopped", 105))),
    ("recoveries_name_a_saved_step", add(sample(1, 22.99, "running", 60))),
    ("saved_is_done", change(Sample, 26, last_saved_step=90)),
    ("saved_is_done", change(Sample, 26, done_step=76)),
    ("two_checkpoints_are_kept", change(Exit, 45, checkpoints=KEPT[1:])),
    ("two_checkpoints_are_kept", change(Exit, 45, checkpoints=[OLDER, *KEPT])),
    ("two_checkpoints_are_kept", change(Exit, 45, checkpoints=[OLDER, KEPT[1]])),
    ("two_checkpoints_are_kept", change(Exit, 45, checkpoints=[KEPT[1], KEPT[1].replace("ch3", "ch4")])),
    ("exit_statuses", change(Exit, 13, status=1)),
    ("exit_statuses", change(Fault, 20, end=5)),
    ("failures_say_how_to_go_on", change(Line, 13, text="failed")),
    ("a_stop_saves_one_step", change(Sample, 31, last_saved_step=75)),
    ("evicted_machines_stay_out", add(Fault(-1, 3, 21, "eviction", machines=[1]))),
    ("state_tells_the_cause", change(Sample, 13, state="stopped")),
    ("state_tells_the_cause", change(Sample, 13, state="finished")),
    ("state_tells_the_cause", change(Sample, 45, state="failed")),
    ("options_are_in_force", change_report(options={"shares": "equal"})),
    ("dead_is_not_alive", change(Sample, 13, state="waiting")),
    ("dead_is_not_alive", change(Exit, 13, lingering=[7])),
    ("one_run_to_a_folder", change(Refusal, 1.5, status=0)),
    ("strangers_are_turned_away", add(Refusal(0, 2, 2, "stranger", 0, ""))),
    ("loopback_only", change(Listeners, 1, addresses=["0.0.0.0:7600"])),
    ("done_stays_behind", change(Sample, 7, done_step=60)),
    ("agree_within_two_seconds", change(Sample, 6, done_step=30)),
    ("agree_within_two_seconds", change(Sample, 6, state="running")),
    ("name_the_missing", change(Sample, 7, waiting_for=[0, 1])),
    ("name_both_ends", change(Sample, 28.5, waiting_for=[0])),
    ("waits_are_said", change(Line, 4, text="")),
    ("timeouts_end_the_wait", change(Exit, 13, end=19)),
]


def working(time: float, step: int, evicted: list[int]) -> Sample:
    return replace(sample(0, time, "running", step), evicted=evicted)


def with_spares() -> list[Event]:
    """A run begins with a spare, which replaces a lost machine. The witness is away, and starts are refused.

    Only the checks of members judge it.
    """
    arguments = ["spikemux", "run", *OPTIONS, "--evict-after", "6", "--spares", "1"]
    return [
        *(Start(machine, 0, 0, arguments) for machine in range(3)),
        Line(2, 0.5, 0.5, "the run goes on without this machine, which waits for a place in it"),
        *(working(1, 15, [2]), working(2, 30, [2]), Testimony(-1, 2.1, 2.1, 30)),
        *(Fault(-1, 3, 3, "down", [1]), working(10, 45, [1]), sample(2, 10, "running", 45)),
        *(Fault(-1, 11, 20, "witness_outage"), Testimony(-1, 20, 20, 45)),
        replace(sample(0, 17, "waiting", 60), last_saved_step=45, witness_away="it does not answer"),
        *(working(time, 15 * time, [1]) for time in range(21, 35)),
        Refusal(0, 40, 40, "old_disks", 2, "or add --accept-lost-steps"),
        Refusal(0, 41, 41, "lost_witness", 2, "add --new-witness"),
        Refusal(0, 42, 42, "short_start", 3, "to leave out b: spikemux resume"),
    ]


def idle_spare(events: list[Event]) -> list[Event]:
    return [replace(e, evicted=[1, 2]) if isinstance(e, Sample) and e.evicted == [1] else e for e in events]


DOCTORED_MEMBERS: list[tuple[str, Doctoring]] = [
    ("witness_names_what_is_saved", change(Testimony, 2.1, step=15)),
    ("witness_names_what_is_saved", change(Sample, 17, last_saved_step=60)),
    ("unsafe_starts_are_refused", change(Refusal, 40, status=3)),
    ("unsafe_starts_are_refused", change(Refusal, 40, message="to go on: spikemux resume")),
    ("unsafe_starts_are_refused", change(Refusal, 41, message="going on from step 15; --new-witness")),
    ("unsafe_starts_are_refused", change(Refusal, 42, status=-9)),
    ("spares_begin_outside", change(Sample, 2, evicted=[])),
    ("spares_begin_outside", change(Sample, 2, evicted=[1])),
    ("only_the_struck_are_evicted", change(Fault, 3, machines=[2])),
    ("only_the_struck_are_evicted", change(Fault, 3, begin=7, end=7)),
    ("only_the_struck_are_evicted", change(Sample, 21, evicted=[1, 2])),
    ("free_places_are_filled", idle_spare),
    ("an_absent_witness_is_named", change(Sample, 17, state="running")),
    ("an_absent_witness_is_named", change(Sample, 17, witness_away=None)),
]


def judge(events: list[Event]) -> dict[str, list[str]]:
    return checker.judge(
        Evidence(witnessed(History(events)), Reference(REPORT, {None: RECORD, "V": TRACE})), timed=True
    )


class CheckerTest(unittest.TestCase):
    def test_accepts_the_honest_history(self) -> None:
        self.assertEqual(judge(honest()), {})

    def test_rejects_each_doctored_history(self) -> None:
        for number, (check, doctor) in enumerate(DOCTORED):
            with self.subTest(check, number=number):
                self.assertIn(check, judge(doctor(honest())))

    def test_judges_the_members_and_the_witness(self) -> None:
        checks = {check.__name__ for check in (*member_checks.CHECKS, *member_checks.TIMED_CHECKS)}
        self.assertEqual(checks & judge(with_spares()).keys(), set())
        for number, (check, doctor) in enumerate(DOCTORED_MEMBERS):
            with self.subTest(check, number=number):
                self.assertIn(check, judge(doctor(with_spares())))

    def test_an_upheaval_excuses_only_status_3_and_only_while_it_lasts(self) -> None:
        events = [e for e in honest() if not isinstance(e, Fault) or e.kind != "pause"]
        for end, status, rejected in ((21, 3, False), (20, 3, True), (21, 1, True), (21, 2, True)):
            doctored = change(Exit, 13, status=status)([*events, Fault(-1, 3, end, "upheaval")])
            self.assertEqual("exit_statuses" in judge(doctored), rejected, (end, status))

    def test_a_damaged_disk_excuses_a_fall_only_until_its_machine_runs_again(self) -> None:
        for time, rejected in ((24, False), (25.5, True)):
            events = [*honest(), Fault(-1, 14, 15, "damaged_disk", [0]), sample(0, 23, "waiting", 45)]
            found = judge([*events, sample(0, time, "waiting", 0)])
            self.assertEqual("saved_never_goes_back" in found, rejected, time)

    def test_only_brief_checkpoints_keep_an_anchor(self) -> None:
        for every, rejected in (("checkpoint", True), ("5", False)):
            start = Start(0, 22, 22, ["spikemux", "resume", *OPTIONS, "--weights-every", every])
            events = change(Exit, 45, checkpoints=[OLDER, *KEPT])([*honest(), start])
            self.assertEqual("two_checkpoints_are_kept" in judge(events), rejected, every)

    def test_no_recovery_excuses_running_below_a_save(self) -> None:
        lagging = replace(sample(0, 27.3, "waiting", 75, [1]), last_saved_step=60)
        line = Line(0, 27.6, 27.6, "going on from step 75")
        for state, rejected in (("running", True), ("waiting", False)):
            events = [*honest(), lagging, sample(0, 27.5, state, 60), line]
            self.assertEqual("resumes_at_saved" in judge(events), rejected, state)

    def test_a_line_that_was_read_late_is_judged_by_when_it_came(self) -> None:
        for late_s, rejected in ((0.4, True), (0.6, False)):
            events = change(Line, 23, late_s=late_s)([*honest(), sample(1, 22.5, "running", 60)])
            self.assertEqual("recoveries_name_a_saved_step" in judge(events), rejected, late_s)

    def test_only_machines_that_a_cut_link_parts_may_differ_by_an_interval(self) -> None:
        def far_end(*steps: int, missing: int = 0) -> list[Event]:
            seen = [sample(1, 28.6 + i / 10, "waiting", step, [missing]) for i, step in enumerate(steps)]
            return [replace(one, written_step=max(one.done_step, 75)) for one in seen]  # machine 0 shows 75

        def third(step: int) -> list[Event]:
            start = Start(2, 22, 22, ["spikemux", "resume", *OPTIONS])
            return [start, sample(2, 25, "running", 60), sample(2, 28.4, "waiting", step, [0, 1])]

        for number, (events, rejected) in enumerate(
            (
                (far_end(75), False),
                (far_end(90, 90), True),  # machine 0 has written only step 75
                (far_end(60), False),
                (far_end(105), True),
                (far_end(45), True),
                (far_end(75, 90), True),
                ([*far_end(75, 90), sample(0, 28.9, "waiting", 90, [1])], True),
                (far_end(90, missing=1), True),
                ([*far_end(75), *third(75)], False),
                ([*far_end(90), *third(75)], True),
                ([*far_end(75), *third(60)], True),
            )
        ):
            self.assertEqual("name_both_ends" in judge([*honest(), *events]), rejected, number)

    def test_an_evicted_machine_may_exit_but_not_advance(self) -> None:
        events = [e for e in honest() if not isinstance(e, Fault) or e.kind != "pause"]
        events += [Fault(-1, 3, 21, "eviction", [0, 1]), Line(0, 9, 9, "going on without a machine")]
        events += [Line(machine, 12, 12, "this machine was evicted") for machine in (0, 1)]
        self.assertEqual(judge(events), {})
        self.assertIn("evicted_machines_stay_out", judge([*events, sample(1, 10, "running", 75)]))

    def test_every_check_has_a_doctored_history(self) -> None:
        checks = {check.__name__ for check in (*checker.CHECKS, *checker.TIMED_CHECKS)}
        self.assertEqual(checks, {check for check, _ in DOCTORED + DOCTORED_MEMBERS})


def seen_by_beacons(events: list[Event]) -> list[Event]:
    """The pause becomes a cut that only the beacons tell of, and the second clock is 0.3 s ahead."""
    events = [e for e in events if not isinstance(e, Fault) or e.kind != "pause"]
    events = [e for e in events if not (isinstance(e, Sample) and e.end == 8)]
    events += [Silence(0, 3, 7.02, 1, False), Silence(1, 3.1, 7.2, 0, False)]
    events += [Lags(0, 0, 1, [math.inf, 0.001 - 0.3]), Lags(1, 0, 1, [0.001 + 0.3, math.inf])]
    leads = {-1: 0.0, 0: -0.15, 1: 0.15}
    return [replace(e, begin=e.begin + leads[e.machine], end=e.end + leads[e.machine]) for e in events]


class TimelineTest(unittest.TestCase):
    def test_a_cut_lasts_from_the_first_link_down_to_the_first_link_up(self) -> None:
        (cut,) = witnessed(History(seen_by_beacons(honest()))).faults(["cut"])
        self.assertEqual((round(cut.begin, 6), round(cut.end, 6), cut.machines), (3, 7.02, [0]))

    def test_judges_a_cut_to_its_edges_despite_skewed_clocks(self) -> None:
        for time, rejected in ((4.99, False), (5.01, True), (7.01, True), (7.03, False)):
            found = judge(seen_by_beacons([*honest(), sample(1, time, "waiting", 45, [0, 1])]))
            self.assertEqual("name_the_missing" in found, rejected, time)

    def test_a_machine_is_down_since_it_was_last_heard(self) -> None:
        events = [Fault(1, 9, 9, "power_loss", [1]), Silence(1, 5, 9.1, 0, True)]
        self.assertEqual(witnessed(History(events)).of(Fault)[0].begin, 5)

    def test_only_lost_beacons_make_a_silence(self) -> None:
        last = Beacon(1, 0, 0.9, 1)
        self.assertIsNone(silence_between(last, Beacon(1, 0, 1, 5), 0))
        self.assertEqual(silence_between(last, Beacon(1, 0, 4.9, 5), 0), Silence(1, 1, 4.9, 0, False))


if __name__ == "__main__":
    unittest.main()
