"""An earlier release's branch is as wrong as any of its origins, however far back."""

import shutil

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import ROOT, until

BRANCHES = ROOT / "tests/data/release-0.4.0/small-releases-branches"
FLAW = "dropped digits of the small releases"


def test_a_flaw_two_branches_back_is_found_in_the_origins_folder(lab):
    shutil.copytree(BRANCHES, lab.path, dirs_exist_ok=True)
    assert FLAW in lab.call("resume", "last", "--duration", 60, expect=2).stderr
    assert FLAW in lab.call("branch", "last", "--out", "next", "--duration", 60, expect=2).stderr
    assert lab.call("spikes", "last").stdout


def test_a_flaw_two_branches_back_is_found_without_the_origins_folder(lab):
    shutil.copytree(BRANCHES / "last", lab.path / "last")
    assert FLAW in lab.call("resume", "last", "--duration", 60, expect=2).stderr


def test_a_branch_that_may_hide_a_flaw_asks_for_its_origins_folder(lab):
    shutil.copytree(BRANCHES / "third", lab.path / "third")
    for words in ("resume", "third"), ("branch", "third", "--out", "next"):
        assert "must be back at /proc/self/cwd/last" in lab.call(*words, "--duration", 70, expect=2).stderr
    shutil.copytree(BRANCHES / "last", lab.path / "last")
    assert FLAW in lab.call("resume", "third", "--duration", 70, expect=2).stderr


def test_a_right_branch_needs_its_origins_only_until_it_has_gone_on(lab):
    shutil.copytree(BRANCHES.with_name("right-branches"), lab.path, dirs_exist_ok=True)
    lab.call("branch", "third", "--out", "next", "--duration", 70)
    lab.call("resume", "third", "--duration", 70)
    shutil.rmtree(lab.path / "last")
    for folder in "third", "next":
        lab.call("resume", folder, "--duration", 80)
    lab.call("compare", "third", "next")


def resume_beside_a_new_machine(lab, new, *options):
    """That one works in another folder, so it finds no origin."""
    cluster = Cluster(lab, 2)
    (lab.path / "new").mkdir(exist_ok=True)
    shutil.copy(lab.path / "secret", lab.path / "new")
    return [
        lab.start(
            *("resume", "third", "--duration", 70, *cluster.host_options(each), *options),
            through=("env", "-C", "new") if each == new else (),
        )
        for each in cluster.all
    ]


@pytest.mark.parametrize("new", [0, 1])
def test_a_new_machine_needs_no_origin_that_another_has(lab, new):
    shutil.copytree(BRANCHES.with_name("right-branches"), lab.path, dirs_exist_ok=True)
    lab.call("branch", "third", "--out", "alone", "--duration", 70)
    commands = resume_beside_a_new_machine(lab, new)
    assert commands[new].end() == 0 and commands[1 - new].end() == 0
    lab.call("compare", "alone", "third")


def test_a_machine_without_the_origin_takes_no_flawed_one_for_right(lab):
    shutil.copytree(BRANCHES, lab.path, dirs_exist_ok=True)
    shutil.copytree(lab.path / "third", lab.path / "new/third")
    for command in resume_beside_a_new_machine(lab, 1, "--timeout", 10):
        assert command.end() in (2, 3)  # One may leave before the other has heard the terms.
    shutil.rmtree(lab.path / "last")
    assert "must be back" in lab.call("resume", "new/third", "--hosts", "localhost", expect=2).stderr


@pytest.mark.xfail(reason="bug 288: no file need have the parameters of three branches back", strict=True)
def test_a_right_branch_goes_on_without_its_origins(lab):
    shutil.copytree(BRANCHES.with_name("right-branches") / "third", lab.path / "third")
    lab.call("resume", "third", "--duration", 70)


def test_a_branch_with_static_synapses_needs_no_origin(lab):
    shutil.copytree(BRANCHES.with_name("nested") / "third", lab.path / "third")
    lab.call("resume", "third", "--duration", 400)


@pytest.mark.parametrize("name", ["checkpoints", "record"])
def test_an_origin_that_has_given_up_its_room_is_still_asked(lab, name):
    shutil.copytree(BRANCHES, lab.path, dirs_exist_ok=True)
    shutil.rmtree(lab.path / "mid" / name)
    assert FLAW in lab.call("resume", "last", "--duration", 60, expect=2).stderr


@needs_gates
@pytest.mark.xfail(reason="bug 473: a machine that has judged the origins no longer clears them")
def test_origins_stay_cleared_after_a_crash_in_the_first_resume(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 2)
    shutil.copytree(BRANCHES.with_name("right-branches"), lab.path, dirs_exist_ok=True)
    shutil.copytree(lab.path / "third", lab.path / "new/third")
    shutil.copy(lab.path / "secret", lab.path / "new")

    def resume(*options):
        return [
            lab.start("resume", "third", *cluster.host_options(each), *options, through=through)
            for each, through in enumerate([("env", "-C", "new"), ()])
        ]

    manifest = lab.path / "third/run.json"
    before = manifest.read_text()
    with gates.closed("sync", "/new/third/run.json") as reached:
        runs = resume()
        reached()
        until(lambda: manifest.read_text() != before)
        for run in runs:
            run.process.kill()
            run.end()
    assert [run.end() for run in resume("--duration", 70, "--timeout", 10)] == [0, 0]
