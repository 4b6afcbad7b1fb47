"""A fault costs a script's closed loop no more when it is old."""

import os
import re
import signal
from pathlib import Path

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from known_bugs import demand, open_bug
from later_jobs import assert_equal_runs, undisturbed
from live_scripts import assert_equals_reference, group, no_program_is_left, ranks, start  # noqa: F401
from script_machines import NETWORK, SERVED, Machines
from spikemux.nest import kernel
from spikemux.nest.options import Options

pytestmark = pytest.mark.skipif(
    not Path("/proc/self/io").exists(), reason="the kernel counts no reads and writes"
)


def bytes_moved_by(pid):
    """Read, and written."""
    return np.array([*map(int, re.findall(r"[rw]char: (\d+)", Path(f"/proc/{pid}/io").read_text()))])


def kill_first_rank():
    os.kill(killed := ranks()[0], signal.SIGKILL)
    nest.Simulate(2)
    assert killed not in ranks()


def bytes_moved_after(fault, calls, folder, reads=True):
    """By the rank that follows the fault, after each number of calls. The logs' size comes third."""
    start(out=folder, checkpoint_every=20, threads=1)
    neurons = nest.Create("iaf_psc_exp", 4000)
    currents = np.random.default_rng(1)
    for call in range(1, max(calls) + 1):
        neurons.I_e = currents.uniform(300, 370, len(neurons))
        nest.Simulate(2)
        assert not reads or len(neurons.V_m) == len(neurons)
        if call in calls:
            fault()
            logs = [*folder.glob("run-1/*.log*"), *folder.glob("run-1/model/*.log*")]
            yield np.append(bytes_moved_by(*ranks()), sum(each.stat().st_size for each in logs))


@pytest.mark.parametrize("reads", [True, False], ids=["long answers", "short answers"])
def test_an_old_loops_restarted_rank_moves_no_more_but_for_one_check_of_each_log(reads, tmp_path):
    early, late = bytes_moved_after(kill_first_rank, (25, 254), tmp_path, reads)  # Halfway between two saves.
    read, written, logs = late - early
    assert read + written - logs < 0.2 * sum(early[:2])
    assert written < 0.2 * sum(early[:2])


@open_bug(2930, "a restarted rank checks all changes and answers since step 0")
def test_a_restarted_rank_reads_and_writes_as_much_after_five_times_the_calls(tmp_path):
    early, late = bytes_moved_after(kill_first_rank, (25, 124), tmp_path)
    demand(sum(late[:2]) < 1.2 * sum(early[:2]), (early, late))


@open_bug(2930, "a restarted program checks and writes anew all changes and answers since step 0")
def test_so_does_a_restarted_program(tmp_path):
    def kill_program():
        os.killpg(group(), signal.SIGKILL)
        nest.Simulate(2)

    early, late = bytes_moved_after(kill_program, (15, 74), tmp_path)
    demand(sum(late[:2]) < 2 * sum(early[:2]), (early, late))


class Loop:
    """Each turn changes some of all that a script can."""

    def __init__(self, seed):
        self.draw = np.random.default_rng(seed)
        self.neurons = nest.Create("iaf_psc_exp", 400, {"I_e": 380.0})
        self.others = nest.Create("iaf_psc_alpha", 30, {"I_e": 390.0})
        nest.CopyModel("stdp_pl_synapse_hom", "common", {"weight": 20.0})
        nest.Connect(self.others, self.others[:10], syn_spec="common")
        nest.Connect(self.others, self.others[10:20], syn_spec={"synapse_model": "stdp_synapse"})
        nest.Connect(self.neurons[:20], self.others[20:], syn_spec={"weight": 7.0})
        self.poisson = nest.Create("poisson_generator", 6, {"rate": 2000.0})
        self.direct, self.listed = nest.Create("dc_generator"), nest.Create("spike_generator")
        nest.Connect(self.poisson, self.others[:6], "one_to_one", {"weight": 30.0})
        nest.Connect(self.direct + self.listed, self.others[3:], syn_spec={"weight": 3.0})
        self.recorder, self.meter = nest.Create("spike_recorder"), nest.Create("voltmeter")
        nest.Connect(self.neurons + self.others, self.recorder)
        nest.Connect(self.meter, self.others[::7])

    def turn(self):
        value, now = self.draw.uniform, nest.biological_time
        learning = nest.GetConnections(synapse_model="stdp_synapse")
        static = nest.GetConnections(self.neurons[:20], self.others[20:])
        changes = [
            lambda: self.others[int(value(0, 30))].set(I_e=value(380, 500), V_m=value(-70, -56)),
            lambda: self.others.set(V_th=value(-57, -55)),
            lambda: self.poisson.set(rate=value(0, 9000, 6).tolist()),
            lambda: self.poisson[int(value(0, 6))].set(rate=value(0, 9000)),
            lambda: self.direct.set(amplitude=value(0, 30)),
            lambda: self.listed.set(spike_times=[now + 1, now + 9]),
            lambda: self.meter.set(start=now + 2),
            lambda: nest.SetDefaults("common", {"lambda": value(0, 0.2)}),
            lambda: learning.set({"lambda": value(0, 0.1, len(learning)).tolist()}),
            lambda: learning.set(weight=value(1, 90)),
            lambda: nest.GetConnections(synapse_model="common").set(weight=value(1, 5 * now + 2)),
            lambda: static[int(value(0, len(static)))].set(weight=value(1, 99)),
            lambda: static.set(weight=value(1, 30)),
        ]
        for at in self.draw.choice(len(changes), 4):
            changes[at]()
        if now in (20, 50):
            nest.Connect(self.others[int(now) // 10], self.neurons[int(now) :], syn_spec={"weight": 40.0})
        self.neurons.I_e = value(370, 700, len(self.neurons))  # This makes the log long.
        nest.Simulate(2)
        return self.recorder.n_events, self.others.V_m, learning.weight


def play(seed, folder, faults):
    options = {"checkpoint_every": 6, "processes": 2, "threads": 1}
    kernel.start(Options(folder, run_options=options, accepts_any_order=True))
    loop, results = Loop(seed), []
    for turn in range(50):
        results.append(loop.turn())
        faults.get(turn, lambda: None)()
    start()
    return results


def kill_all_ranks():
    for each in ranks():
        os.kill(each, signal.SIGKILL)


def spoil(*files, at=2000):
    for file in files:
        with file.open("r+b") as opened:
            os.pwrite(opened.fileno(), b"spoilt", at)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_summary_gives_the_model_of_all_edits(seed, tmp_path):
    """A recovery removes a summary that gives another model."""
    run, held = tmp_path / "kept/run-1", []

    def ask():
        return nest.NodeCollection([1]).V_m

    def kill_and_ask():
        held.append({each: each.read_bytes() for each in run.glob("*summary*")})
        killed = ranks()
        kill_all_ranks()
        ask()
        assert not set(killed) & set(ranks())
        assert held[-1] and all(each.read_bytes() == known for each, known in held[-1].items())

    turns = 30, 37, 38, 45
    faulty = play(seed, run.parent, dict.fromkeys(turns, kill_and_ask))
    assert faulty == play(seed, tmp_path / "good", dict.fromkeys(turns, ask))
    assert_equal_runs(tmp_path / "kept", tmp_path / "good")
    assert (run / "model/changes.log").read_bytes() == (run / "model/changes.log.spare").read_bytes()
    assert_equals_reference(tmp_path / "kept/run-1")


def spoil_all(run, *patterns):
    for pattern in patterns:
        assert (files := list(run.glob(pattern)))
        spoil(*files)


def test_the_spare_makes_up_for_damaged_summaries_and_a_damaged_log(tmp_path):
    run = tmp_path / "kept/run-1"
    faults = {39: lambda: spoil_all(run, "*summary*", "model/changes.log"), 40: kill_all_ranks}
    assert play(3, run.parent, faults) == play(3, tmp_path / "good", {})
    assert_equals_reference(run)


def test_a_run_does_not_finish_with_damage_to_both_sealed_files(tmp_path):
    faults = {39: lambda: spoil_all(tmp_path / "run-1", "answers.log*"), 40: kill_all_ranks}
    with pytest.raises(spikemux.RunStopped, match="answers.log and its spare were both damaged"):
        play(3, tmp_path, faults)


LONG_LOGS = f"""{NETWORK}
from spikemux.nest import live
live.RETRY_PAUSE_S = 0
many = nest.Create("iaf_psc_exp", 2000)
for turn in range(30):
    many.I_e = np.random.default_rng(turn).uniform(300, 400, len(many))
    trial(5.0)
    print(sum(many.V_m))
    if turn in (12, 19, 26):
        rest()
"""


def kill_one_of(machines, killed, run):
    if killed == "first rank":
        os.kill(spikemux.Run(run).status().pids[0], signal.SIGKILL)
    else:
        machines.signal(1, signal.SIGKILL, "resume")


@pytest.mark.parametrize("killed", ["first rank", "second launcher"])
def test_other_machines_make_up_for_damage_to_all_that_the_first_has_sealed(killed, tmp_path):
    run = tmp_path / "machine-0/kept/run-1"
    with Machines(tmp_path, LONG_LOGS, 2, "--out", "kept", "--checkpoint-every", "15") as machines:
        for patterns in ("*summary*", "model/changes.log*"), ("answers.log*",), ():
            with machines.resting():
                spoil_all(run, *patterns)
                kill_one_of(machines, killed, run)
        assert machines.ends() == [(0, undisturbed(LONG_LOGS, tmp_path)), SERVED]
    assert_equal_runs(run.parent, tmp_path / "good/kept")


@pytest.mark.parametrize("killed", ["first rank", "second launcher"])
def test_a_recovery_mends_damage_to_any_sealed_file(killed, tmp_path):
    runs = [tmp_path / f"machine-{each}/kept/run-1" for each in range(2)]
    rounds = (
        [runs[1] / "answers.log.copy", runs[1] / "model/changes.log"],
        [runs[0] / "answers.log.spare", runs[0] / "model/changes.log"],
        [],
    )
    with Machines(tmp_path, LONG_LOGS, 2, "--out", "kept", "--checkpoint-every", "15") as machines:
        intact = {}
        for files in rounds:
            with machines.resting():
                assert [each for each, known in intact.items() if each.read_bytes()[:3000] != known] == []
                if not files:
                    continue
                intact = {each: each.read_bytes()[:3000] for each in files}
                spoil(*files)
                kill_one_of(machines, killed, runs[0])
        assert machines.ends() == [(0, undisturbed(LONG_LOGS, tmp_path)), SERVED]


@pytest.mark.parametrize("shares", [False, True], ids=["own disks", "one folder"])
def test_no_machine_gets_its_copies_anew_when_a_launcher_and_a_rank_are_restarted(shares, tmp_path):
    out = tmp_path / "machine-0/kept" if shares else "kept"

    def inodes():
        files = [
            *tmp_path.glob("machine-*/kept/run-1/*/*.log*"),
            *tmp_path.glob("machine-*/kept/run-1/*.log*"),
        ]
        # Each stays open, so that no new file gets its number.
        return {each: os.fstat(machines.enter_context(each.open()).fileno()).st_ino for each in files}

    with Machines(tmp_path, LONG_LOGS, 3, "--out", str(out), "--checkpoint-every", "15") as machines:
        with machines.resting():
            before = inodes()
            machines.signal(1, signal.SIGKILL, "resume")
        with machines.resting():
            os.kill(spikemux.Run(tmp_path / "machine-0/kept/run-1").status().pids[0], signal.SIGKILL)
        with machines.resting():
            assert inodes() == before and len(before) >= (4 if shares else 7)
        assert machines.ends() == [(0, undisturbed(LONG_LOGS, tmp_path)), SERVED, SERVED]
    assert_equal_runs(tmp_path / "machine-0/kept", tmp_path / "good/kept")
    assert len({each.read_bytes() for each in tmp_path.glob("machine-*/kept/run-1/model/changes.log")}) == 1
