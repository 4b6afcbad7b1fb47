"""Nobody else can guess or read the secret, or read a model."""

import os
import tempfile
from pathlib import Path

import pytest
from cluster import Cluster
from earlier import ACCEPT, stored
from gates import Gates, needs_gates
from lab import MODEL


@pytest.mark.parametrize(
    ("text", "mode", "cause"), [("15 characters..\n", 0o600, "too short"), ("x" * 32, 0o604, "chmod 600")]
)
def test_a_weak_secret_is_refused(lab, text, mode, cause):
    secret = Path(lab.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")), "secret")
    secret.parent.chmod(0o755)
    secret.write_text(text)
    secret.chmod(mode)
    options = (*Cluster(lab, 2).host_options(0)[:-1], secret, "--timeout", 1)
    assert cause in lab.call("run", MODEL, "--out", "run", *options, expect=2).stderr
    assert not (lab.path / "run").exists()


@needs_gates
@pytest.mark.parametrize("origin", ["0.7.0/script", "0.5.1/edges"])
def test_a_branch_shows_its_origins_model_to_no_other_user(lab, monkeypatch, origin):
    lab.callback(os.umask, os.umask(0))
    stored(lab, origin)
    monkeypatch.setenv("TMPDIR", str(lab.path))
    with Gates(lab, monkeypatch).closed("read", f"{lab.path}/spikemux-") as reached:
        command = lab.start("branch", "run", "--out", "branch", "--duration", 150, ACCEPT)
        reached()
        assert [each.stat().st_mode & 0o077 for each in lab.path.glob("spikemux-*")] == [0]
    assert command.end() == 0
