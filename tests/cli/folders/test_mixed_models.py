"""No command believes another model's checkpoints and record, which a backup has brought into the folder."""

import shutil

import pytest
from lab import ROOT

PLASTIC = ROOT / "tests/cli/plastic.toml"


@pytest.mark.parametrize("replaces", [False, True])
def test_every_reader_refuses_them(lab, replaces):
    lab.call("run", PLASTIC, "--out", "run", "--duration", 60)
    lab.call("run", PLASTIC, "--out", "other", "--duration", 60, "--seed", 77)
    for name in ("checkpoints", "record"):
        if replaces:
            shutil.rmtree(lab.path / "run" / name)
        shutil.copytree(lab.path / "other" / name, lab.path / "run" / name, dirs_exist_ok=True)
    for words in (
        ("spikes", "run"),
        ("compare", "run", "other"),
        ("weights", "run", "--synapse-type", "learning"),
        ("branch", "run", "--out", "branch", "--duration", 80),
    ):
        done = lab.call(*words, expect=2)
        assert "one run is copied over another" in done.stderr and not done.stdout


def test_a_reference_that_is_copied_over_another_is_not_read(lab):
    lab.call("reference", PLASTIC, "--out", "backup", "--duration", 60)
    lab.call("reference", PLASTIC, "--out", "second", "--duration", 40, "--seed", 2)
    shutil.copytree(lab.path / "second", lab.path / "backup", dirs_exist_ok=True)
    assert "is copied over another" in lab.call("spikes", "backup", expect=2).stderr
