"""Drawn files that cannot be opened or read, and drawn quotas."""

import errno
import os
import time

import pytest
from cluster import Cluster
from commands import ends
from gates import Gates, needs_gates
from lab import MOCKS, MODEL, until
from seeds import seeds


@pytest.fixture
def gates(lab, monkeypatch):
    return Gates(lab, monkeypatch)


@pytest.fixture
def disk(lab, monkeypatch, gates):
    """The folder of the settings of mocks/bad_disk.cpp."""
    (lab.path / "bad").mkdir()
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path / "bad"))
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"), prepend=":")
    return lab.path / "bad"


@seeds(10)
def test_files_that_cannot_be_read_cost_no_saved_step_unasked(lab, disk, draw):
    cluster = Cluster(lab, draw.choice([1, 2, 2, 3]))
    options = ("--processes", 3, "--threads", 1, "--checkpoint-every", 20, "--duration", 90)
    options += ("--weights-every", draw.choice(["checkpoint", 40]))
    assert not any(ends([cluster.run(machine, *options) for machine in cluster.all]))
    readers = [("spikes", "run"), ("weights", "run", "--synapse-type", "learning")]
    answers = [lab.call(*words, expect=None) for words in readers]

    # One disk has no second copy of the model and the options.
    patterns = ["record/*", "checkpoints/**/*.state", "status/*", "report.json"]
    patterns += ["model/*", "*.json"] * (len(cluster.all) > 1)
    folder = lab.path / draw.choice(cluster.folders)
    kinds = draw.sample(patterns, draw.randint(1, 3))
    files = sorted({file for pattern in kinds for file in folder.glob(pattern)})
    for file in draw.sample(files, min(len(files), draw.choice([1, 3, 100]))):
        call, error = draw.choice([("read", errno.EIO), ("open", errno.EIO), ("open", errno.EUCLEAN)])
        print("breaks", call, file.relative_to(lab.path))
        inode = os.fstat(lab.enter_context(file.open()).fileno()).st_ino  # which no new file gets while open
        (disk / f"{call}-{inode}").symlink_to(str(error))

    for words, answer in zip(readers, answers, strict=True):
        done = lab.call(*words, expect=None)
        assert done.returncode == 3 or (done.returncode, done.stdout) == (answer.returncode, answer.stdout)
    commands = [cluster.resume(machine, "--duration", 150) for machine in cluster.all]
    until(lambda: any(command.process.poll() is not None for command in commands), "an end")
    if len(cluster.all) == 1 and ends(commands) == [3]:
        assert "cannot " in commands[0].log and "--accept-lost-steps" in commands[0].log
        lab.call("resume", "run", "--duration", 150, "--accept-lost-steps")
    else:
        assert not any(command.process.poll() for command in commands) and not any(ends(commands))
        assert lab.report()["first_step"] == 900
    lab.check()


@needs_gates
def test_a_stale_file_handle_is_no_lost_file(lab, disk):
    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    (part,) = lab.path.glob("run/checkpoints/*/part0.state")
    fault = disk / f"open-{part.stat().st_ino}"
    fault.symlink_to(str(errno.ESTALE))
    assert "Stale file handle" in lab.call("resume", "run", "--duration", 60, expect=3).stderr
    fault.unlink()
    lab.call("resume", "run", "--duration", 60)
    assert lab.report()["first_step"] == 300


def draw_cluster(lab, draw):
    """Also the options of a run with whole checkpoints, and how many files one of them has on a disk."""
    cluster, ranks = Cluster(lab, draw.choice([1, 1, 2, 3])), draw.randint(1, 3)
    options = ("--processes", ranks * len(cluster.all), "--threads", 1, "--duration", 200)
    options += ("--checkpoint-every", 15, "--weights-every", "checkpoint")
    return cluster, options, ranks * min(len(cluster.all), 2)


def saved_step(lab, cluster):
    return max(lab.status(folder)["last_saved_step"] for folder in cluster.folders)


@seeds(6)
def test_room_for_three_checkpoints_is_enough_after_kills_in_saves(lab, gates, disk, draw):
    cluster, options, files = draw_cluster(lab, draw)
    (disk / "quota").symlink_to(str(3 * files))
    saved = 0
    for _ in range(draw.randint(1, 2)):
        part = f"step{saved + 150 * draw.randint(1, 4):010}*" + draw.choice(["part0", ".state"])
        with gates.closed("sync", part):
            commands = [cluster.run(machine, *options, "--resume") for machine in cluster.all]
            until(lambda: gates.held("sync") or commands[0].process.poll(), "a save")  # noqa: B023
            assert commands[0].process.poll() is None
            time.sleep(draw.choice([0, 0.3]))
            for command in commands:
                command.crash()
        saved = saved_step(lab, cluster)
    assert not any(ends([cluster.resume(machine) for machine in cluster.all]))
    assert lab.report()["first_step"] >= saved
    lab.check()


@seeds(4)
def test_a_quota_that_is_too_small_stops_all_and_loses_nothing(lab, disk, draw):
    cluster, options, files = draw_cluster(lab, draw)
    # Ranks that make their files at once may all be let in, so it is a whole checkpoint short.
    (disk / "quota").symlink_to(str(draw.randint(0, 2 * files)))
    commands = [cluster.run(machine, *options) for machine in cluster.all]
    assert ends(commands) == [3] * len(commands)
    assert any("checkpoints/step" in command.log and "quota exceeded" in command.log for command in commands)
    saved = saved_step(lab, cluster)
    (disk / "quota").unlink()
    assert not any(ends([cluster.resume(machine) for machine in cluster.all]))
    assert lab.report()["first_step"] >= saved
    lab.check()
