"""Drawn files and links of a user in a folder, under drawn commands. The whole tree is watched."""

import os
import re
import shutil

from cluster import Cluster
from lab import MODEL
from seeds import seeds
from trees import NAMES_OF_A_RUN, OTHER_NAMES, plant, snapshot

NAMES = [
    *NAMES_OF_A_RUN,
    *OTHER_NAMES,
    *("notes.txt", "run.json.bak", "report.json.tmp", "model.old/model.toml", "generation-x.json"),
    *("status/rank-0", "status/launcher-0", "rendezvous", "model/edges_0.rows", "model/edges_9.csv.orig"),
    *("record/notes.txt", "record/steps.spikes", "record/old/spikes.txt", "record/saved.running"),
    *("checkpoints/notes.txt", "checkpoints/step1/part0.state", "checkpoints/bases/notes.txt"),
    *("CHECKPOINT/notes.txt", "CHECKPOINT/part0.state.bak", "CHECKPOINT/plots/v.png"),
]
# Once a folder holds a run, these names are that run's.
OWN = re.compile(
    r"(run|report|trace|machine-0|generation-1)\.json|lock|lock-probe|status(/(rank|launcher)-0)?|rendezvous"
    r"|model(/model\.toml|/edges_0\.rows)?|model\.0\.tmp/.*"
)
SCRATCH = ("lock", "status", "rendezvous")


def plant_drawn(lab, draw):
    """Returns its name, if that was free."""
    folder = lab.path / "run"
    checkpoints = sorted(path.relative_to(folder) for path in folder.glob("checkpoints/step0*"))
    name = draw.choice(NAMES).replace("CHECKPOINT", str(checkpoints[0]) if checkpoints else "checkpoints/old")
    target = draw.choice([None, None, None, "table", ".", "missing"])
    place = folder / name
    if os.path.lexists(place) or any(above.is_symlink() or above.is_file() for above in place.parents):
        return None
    print("plants", name, target or "")
    place.parent.mkdir(parents=True, exist_ok=True)
    place.symlink_to(lab.path / "home" / target) if target else plant(folder, name)
    return name


def draw_command(draw, cluster, duration):
    later = ("--duration", duration)
    new = ("--out", "run", "--audit", "--checkpoint-every", 10, *later)
    alone = (*cluster.host_options(1), "--timeout", 0.2)
    return draw.choice(
        [
            ("run", MODEL, *new),
            ("run", MODEL, *new, "--resume", "--trace", 3),
            ("run", MODEL, *new, "--resume", "--processes", 2),
            ("run", MODEL, *new, "--resume", "--set", "population.E.size=0"),
            ("branch", "warm", *new, "--resume"),
            ("branch", "missing", *new),
            ("reference", MODEL, "--out", "run", "--audit", *later),
            ("resume", "run", *later),
            ("resume", "run", *later, "--processes", 3),
            ("resume", "run", "--duration", 1),
            ("resume", "run", *alone),
        ]
    )


@seeds(20)
def test_no_command_touches_what_is_not_the_runs(lab, draw):
    cluster = Cluster(lab, 2)
    folder = lab.path / "run"
    plant(lab.path / "home", "table", "rank-0", "launcher-0", "model.toml", "edges_0.rows", "0", "notes/0")
    lab.call("run", MODEL, "--out", "warm", "--audit", "--duration", 9)
    outside = [snapshot(lab.path / name) for name in ("home", "warm")]
    if draw.random() < 0.5:
        lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 20, "--checkpoint-every", 10)
        for name in draw.sample(["report.json", "status", "lock"], draw.randint(0, 2)):
            shutil.rmtree(folder / name) if name == "status" else (folder / name).unlink()
    holds_a_run = folder.exists()
    foreign = set()
    for duration in range(50, 200, 30):
        foreign |= {plant_drawn(lab, draw) for _ in range(draw.randint(0, 2))} - {None}
        if holds_a_run or (folder / "lock").exists() and "lock" not in foreign:
            foreign = {name for name in foreign if not OWN.fullmatch(name)}
        before = snapshot(folder)
        words = draw_command(draw, cluster, duration)
        done = lab.call(*words, expect=None)
        print(*words, "->", done.returncode, done.stderr)
        after = snapshot(folder)

        is_blocked = holds_a_run and "run/status: Not a directory" in done.stderr
        assert done.returncode in ((2, 3) if "--hosts" in words or is_blocked else (0, 2))
        assert [snapshot(lab.path / name) for name in ("home", "warm")] == outside
        assert {name: after.get(name) for name in foreign} == {name: before[name] for name in foreign}
        if done.returncode == 2:
            changed = {name for name, _ in before.items() ^ after.items()}
            assert not {name for name in changed if not (holds_a_run and name.startswith(SCRATCH))}
        holds_a_run |= done.returncode == 0
        if done.returncode == 0 and words[0] != "reference":
            lab.check()
        if done.returncode == 3 and holds_a_run:  # it has remembered the hosts
            return
