"""A run that ends without a checkpoint keeps the digest of its learned weights."""

import shutil

import pytest
from earlier import DATA
from known_bugs import demand, open_bug
from lab import MODEL


@pytest.mark.parametrize("has_earlier_checkpoint", [False, True])
def test_a_repeated_command_keeps_the_digest_of_weights_that_no_checkpoint_holds(lab, has_earlier_checkpoint):
    words = ("run", MODEL, "--out", "run", "--resume", "--threads", 1)
    if has_earlier_checkpoint:
        lab.call(*words, "--duration", 30)
    for processes in (2, 2, 3):
        lab.call(*words, "--duration", 60, "--checkpoint-every", "never", "--processes", processes)
        assert "weights_digest" in lab.report()
        lab.check()
        (lab.path / "run/report.json").unlink()  # as after a kill during the next command


@open_bug(2846, "the summary of release 0.10.0 has no digest, and its report is replaced")
def test_a_repeated_command_keeps_the_digest_that_an_earlier_release_reported(lab):
    shutil.copytree(DATA / "summary-0.10.0", lab.path, dirs_exist_ok=True)
    digest = lab.report()["weights_digest"]
    lab.call("run", "model.toml", "--out", "run", "--resume", "--checkpoint-every", "never", "--threads", 1)
    demand(lab.report().get("weights_digest") == digest)
