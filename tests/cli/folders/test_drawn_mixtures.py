"""Two runs that differ in one drawn thing, whose folders meet. No command gives a mixture of them."""

import shutil
import signal
from dataclasses import dataclass

from cluster import Cluster, signal_all
from commands import has_ended
from lab import ENDLESS, MODEL, until
from seeds import seeds
from trees import snapshot

RECORDER = """
[[recorder]]
name = "V"
model = "multimeter"
target = "E"
neurons = [1, 20]
record_from = ["V_m"]
interval = 5.0
"""
DRIVE = ("--set", "population.E.params.I_e=320")
READERS = {"spikes": (), "traces": ("--recorder", "V"), "weights": ("--synapse-type", "learning")}
SCRATCH = ("lock", "status")
END = 150


@dataclass
class Run:
    name: str
    words: tuple
    duration: int
    options: tuple

    def make(self, lab, folder, duration=None):
        lab.call(*self.words, "--out", folder, "--duration", duration or self.duration, *self.options)

    def truth(self, lab, reader, duration):
        """What the reader gives in a folder that has met no other."""
        folder = f"alone-{self.name}-{duration}"
        if not (lab.path / folder).exists():
            self.make(lab, folder, duration)
        return lab.call(reader, folder, *READERS[reader]).stdout


def draw_runs(lab, draw):
    for name, weight in (("model", "0.0625"), ("edited", "0.125")):
        (lab.path / name).mkdir()
        (lab.path / name / "m.toml").write_text(MODEL.read_text() + RECORDER)
        edges = MODEL.with_name("plastic_edges.csv").read_text()
        (lab.path / name / "plastic_edges.csv").write_text(edges + f"1,2,{weight}e3,1\n")
    lab.call("run", "model/m.toml", "--out", "warm", "--duration", 30)
    lab.call("run", "model/m.toml", "--out", "warmer", "--duration", 30, "--set", "projection.0.gain=2")
    lab.call("run", "model/m.toml", "--out", "longer", "--duration", 42)
    run, branch = ("run", "model/m.toml", *DRIVE), ("branch", "warm", *DRIVE)
    pair = draw.choice(
        [
            [run, (*run, "--seed", 8)],
            [run, (*run, "--set", "projection.0.gain=2")],
            [run, ("run", "edited/m.toml", *DRIVE)],
            [run, branch],
            [branch, (*branch, "--restart", "population.E.params.V_m")],
            [branch, (*branch, "--set", "projection.2.gain=0")],
            [branch, ("branch", "warmer", *DRIVE, "--set", "projection.0.gain=1")],
            [branch, ("branch", "longer", *DRIVE)],
        ]
    )
    draw.shuffle(pair)
    runs = []
    for name, words in zip("ab", pair, strict=True):
        options = ("--processes", draw.choice([2, 3]), "--threads", 1, "--checkpoint-every", 30)
        options += ("--weights-every", draw.choice(["checkpoint", 60]))
        runs.append(Run(name, words, draw.choice([60, 90, 120]), options))
    print(*runs, sep="\n")
    return runs


def try_every_command(lab, own, other, may_refuse):
    """`mixed` has the run.json of `own`. Each command gets a copy of it."""

    def attempt(*words, refusals=(1, 2) if may_refuse else ()):
        for folder in ("run", "next"):
            shutil.rmtree(lab.path / folder, ignore_errors=True)
        shutil.copytree(lab.path / "mixed", lab.path / "run")
        done = lab.call(*words, expect=None)
        print(*words, "->", done.returncode, done.stderr)
        assert done.returncode in (0, *refusals)
        if done.returncode == 2:
            assert snapshot(lab.path / "run", SCRATCH) == snapshot(lab.path / "mixed", SCRATCH)
        return done if done.returncode == 0 else None

    def check(folder):
        for reader, options in READERS.items():
            assert lab.call(reader, folder, *options).stdout == own.truth(lab, reader, END), reader
        assert may_refuse or lab.report(folder)["first_step"] == own.duration * 10

    for reader, options in READERS.items():
        if done := attempt(reader, "run", *options):
            is_whole = done.stdout == own.truth(lab, reader, own.duration)
            is_part = may_refuse and done.stderr and own.truth(lab, reader, END).startswith(done.stdout)
            assert is_whole or is_part, reader
    if attempt("compare", "run", f"alone-{own.name}-{own.duration}"):
        assert lab.call("spikes", "run").stdout == own.truth(lab, "spikes", own.duration)
    if attempt("status", "run") and (status := lab.status())["state"] == "finished":
        assert status["done_step"] == own.duration * 10
    if attempt("resume", "run", "--duration", END):
        check("run")
    if attempt(*own.words, "--out", "run", "--resume", "--duration", END):
        check("run")
    if attempt("branch", "run", "--out", "next", "--duration", END):
        check("next")
    assert not attempt(*other.words, "--out", "run", "--resume", "--duration", END, refusals=(2,))


@seeds(4)
def test_a_nested_run_is_ignored(lab, draw):
    own, other = draw_runs(lab, draw)
    inner = draw.choice(["mixed/inner", "mixed/a/inner", "mixed/host1"])
    for run, folder in draw.sample([(own, "mixed"), (other, inner)], 2):
        run.make(lab, folder)
    before = snapshot(lab.path / inner)
    try_every_command(lab, own, other, may_refuse=False)
    lab.call("resume", "mixed", "--duration", END)
    assert snapshot(lab.path / inner) == before


@seeds(8)
def test_files_that_are_laid_over_a_run_are_not_believed(lab, draw):
    own, other = draw_runs(lab, draw)
    for run, folder in draw.sample([(own, "mixed"), (other, "other")], 2):  # the later has the later epoch
        run.make(lab, folder)
    patterns = ["record/*.spikes", "record/saved*", "checkpoints/**/*", "**/part1*", "model/*", "report.json"]
    for pattern in draw.sample(patterns, draw.randint(1, 4)):
        print("copies", pattern)
        for file in filter(lambda path: path.is_file(), (lab.path / "other").glob(pattern)):
            copy = lab.path / "mixed" / file.relative_to(lab.path / "other")
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)
    try_every_command(lab, own, other, may_refuse=True)


@seeds(4)
def test_a_machine_with_the_other_runs_disk_or_command_is_turned_away(lab, draw):
    own, other = draw_runs(lab, draw)
    cluster = Cluster(lab, draw.choice([2, 3]))
    wrong = draw.choice(cluster.all[1:])

    def start(run, machine, folder, duration):
        words = (*run.words, "--out", folder, "--resume", "--duration", duration, "--processes", 3)
        return lab.start(*words, *cluster.host_options(machine), folder=folder)

    def complete(run, duration):
        commands = [start(run, each, f"{run.name}{each}", duration) for each in cluster.all]
        assert [command.end() for command in commands] == [0] * len(commands)

    # A stored run counts before a new one, so the other is never the only one.
    for run in draw.choice([[], [own], [own, other], [other, own]]):
        complete(run, run.duration)
    right = [start(own, each, f"a{each}", END) for each in cluster.all if each != wrong]
    folder = f"b{wrong}"
    if (lab.path / folder).exists() and draw.random() < 0.5:
        mistaken = lab.start("resume", folder, *cluster.host_options(wrong), folder=folder)
    else:
        mistaken = start(other, wrong, folder, END)
    until(lambda: any(map(has_ended, [*right, mistaken])), "a refusal")
    assert not any(map(has_ended, right)) and mistaken.end() == 2
    right.append(start(own, wrong, f"a{wrong}", END))
    assert [command.end() for command in right] == [0] * len(right)
    assert lab.call("spikes", "a0").stdout == own.truth(lab, "spikes", END)


@seeds(3)
def test_a_live_run_whose_folder_is_renamed_spares_its_successor(lab, draw):
    own, other = draw_runs(lab, draw)
    old = lab.start(*other.words, "--out", "mixed", *ENDLESS, *other.options, folder="mixed")
    old.when_saved_again()
    signal_all(old, signal.SIGSTOP)
    (lab.path / "mixed").rename(lab.path / "aside")
    if draw.random() < 0.3:
        shutil.rmtree(lab.path / "aside")
    own.make(lab, "mixed")
    signal_all(old, signal.SIGCONT)
    old.process.send_signal(draw.choice([signal.SIGUSR1, signal.SIGTERM]))
    assert old.end() == 3
    try_every_command(lab, own, other, may_refuse=False)
