"""A run that ends without a checkpoint keeps the digest of its learned weights."""

import shutil

import pytest
from earlier import DATA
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


def test_a_repeated_command_keeps_the_digest_that_an_earlier_release_reported(lab):
    shutil.copytree(DATA / "summary-0.10.0", lab.path, dirs_exist_ok=True)
    digest = lab.report()["weights_digest"]
    words = ("run", "model.toml", "--out", "run", "--resume", "--checkpoint-every", "never", "--threads", 1)
    for _ in range(2):
        lab.call(*words)
        assert lab.report()["weights_digest"] == digest
        (lab.path / "run/report.json").unlink()  # as after a kill during the next command
    lab.call(*words, "--duration", 60)
    assert lab.report()["weights_digest"] != digest
