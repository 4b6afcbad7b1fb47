"""An earlier release's branch is as wrong as any of its origins, however far back."""

import shutil

import pytest
from lab import ROOT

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


@pytest.mark.xfail(reason="bug 288: no file need have the parameters of three branches back", strict=True)
def test_a_flaw_three_branches_back_is_found_without_the_origins_folder(lab):
    shutil.copytree(BRANCHES / "third", lab.path / "third")
    lab.call("resume", "third", "--duration", 70, expect=2)


@pytest.mark.parametrize("name", ["checkpoints", "record"])
def test_an_origin_that_has_given_up_its_room_is_still_asked(lab, name):
    shutil.copytree(BRANCHES, lab.path, dirs_exist_ok=True)
    shutil.rmtree(lab.path / "mid" / name)
    assert FLAW in lab.call("resume", "last", "--duration", 60, expect=2).stderr
