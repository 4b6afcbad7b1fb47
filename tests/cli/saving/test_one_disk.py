"""On one disk, no single damaged or lost file takes a run back behind both kept checkpoints."""

import shutil
import subprocess

import pytest
from lab import MODEL, ROOT
from trees import snapshot

STATIC = ROOT / "tests/data/release-0.4.0/static/model/model.toml"
LAYOUT = ("--processes", 2, "--threads", 1, "--audit", "--checkpoint-every", 5)


def static_run(lab):
    lab.call("run", STATIC, "--out", "run", "--duration", 50, *LAYOUT)


def plastic_run(lab):
    """Both kept checkpoints are brief, and build on one anchor."""
    lab.call("run", MODEL, "--out", "run", "--duration", 10, "--weights-every", "checkpoint", *LAYOUT)
    lab.call("resume", "run", "--duration", 50, "--weights-every", 20)


def branch_without_its_origin(lab):
    lab.call("run", MODEL, "--out", "origin", "--duration", 20, "--weights-every", 20, *LAYOUT)
    lab.call("branch", "origin", "--out", "run", "--duration", 50)
    shutil.rmtree(lab.path / "origin")


def run_of_an_earlier_release(lab):
    shutil.copytree(STATIC.parents[1], lab.path / "run")
    lab.call("resume", "run", "--duration", 50, "--checkpoint-every", 5)


def flip_a_bit(file):
    data = bytearray(file.read_bytes() or b"0")
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def resume_as_told(lab):
    """Damage to the model or the options looks like an edit, and is refused with a command to undo it."""
    before = snapshot(lab.path / "run", leave_out=("status", "lock"))
    done = lab.call("resume", "run", "--duration", 55, expect=None)
    if done.returncode == 0:
        return
    assert done.returncode == 2 and "put it back with: " in done.stderr, done.stderr
    assert snapshot(lab.path / "run", leave_out=("status", "lock")) == before
    command = done.stderr.partition("put it back with: ")[2].splitlines()[0]
    subprocess.run(command, shell=True, check=True, cwd=lab.path)
    lab.call("resume", "run", "--duration", 55)


def result_of(lab):
    report = lab.report()
    return report["record_digest"], report.get("weights_digest"), lab.call("spikes", "run").stdout


def try_each_file(lab, make):
    make(lab)
    run, intact = lab.path / "run", lab.path / "intact"
    shutil.copytree(run, intact)
    older = sorted(int(each.name[4:14]) for each in run.glob("checkpoints/step*"))[-2]
    lab.call("resume", "run", "--duration", 55)
    right = result_of(lab)
    for name in sorted(path.relative_to(intact) for path in intact.rglob("*") if path.is_file()):
        for harm in (flip_a_bit, type(run).unlink):
            shutil.rmtree(run)
            shutil.copytree(intact, run)
            harm(run / name)
            resume_as_told(lab)
            assert lab.report()["first_step"] >= older, name
            assert result_of(lab) == right, name


def test_any_file_of_a_static_run(lab):
    try_each_file(lab, static_run)


def test_any_file_of_a_plastic_run(lab):
    try_each_file(lab, plastic_run)


def test_any_file_of_a_branch_whose_origin_is_gone(lab):
    try_each_file(lab, branch_without_its_origin)


def test_any_file_of_an_earlier_releases_run_once_it_was_resumed(lab):
    try_each_file(lab, run_of_an_earlier_release)


@pytest.mark.parametrize("name", ["run.json", "model/edges_0.rows"])
def test_a_resume_renews_a_damaged_spare(lab, name):
    plastic_run(lab)
    file = lab.path / "run" / name
    flip_a_bit(file.with_name(f"{file.name}.spare"))
    lab.call("resume", "run")
    flip_a_bit(file)
    assert "put it back with: " in lab.call("branch", "run", "--out", "branch", expect=2).stderr
    resume_as_told(lab)
    lab.check()


def test_a_lost_mark_is_not_taken_for_a_run_without_checkpoints(lab):
    static_run(lab)
    next(lab.path.glob("run/record/saved*")).unlink()
    branch = ("branch", "run", "--out", "branch", "--duration", 55)
    assert "that step 500 is saved is lost" in lab.call(*branch, expect=2).stderr
    lab.call("resume", "run")
    lab.call(*branch)
