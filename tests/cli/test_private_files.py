"""Nobody else can write what makes a disk vouch, or guess or read the secret."""

import os
import tempfile
from pathlib import Path

import pytest
from cluster import Cluster
from earlier import ACCEPT, stored
from gates import Gates, needs_gates
from lab import MODEL
from test_members import outcome_of_resuming_the_first
from test_old_disks import notes_of

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it takes two users")
COLLEAGUE = 61001


def after_a_crash(lab):
    """The cluster, the machine that waits, and the notes of the other."""
    cluster = Cluster(lab, 2)
    first, second = cluster.start_endless(2)
    first.crash()
    return cluster, second, [*notes_of(lab, cluster, 0)]


def test_a_machines_notes_are_their_owners_under_any_umask(lab):
    lab.callback(os.umask, os.umask(0))
    cluster = Cluster(lab, 2).run_until(50)
    assert [note.stat().st_mode & 0o022 for note in notes_of(lab, cluster, 0)] == [0, 0]


@pytest.mark.parametrize("which", [0, 1])
@pytest.mark.parametrize("spoilt", ["mode", pytest.param("owner", marks=needs_root)])
def test_one_that_others_could_have_written_is_not_trusted(lab, spoilt, which):
    cluster, second, notes = after_a_crash(lab)
    note = sorted(notes, key=lambda note: len(note.name))[which]
    os.chown(note, COLLEAGUE, -1) if spoilt == "owner" else note.chmod(0o666)
    assert outcome_of_resuming_the_first(cluster, second)[1] == 3


@needs_root
@pytest.mark.parametrize(("folder_mode", "status"), [(0o755, None), (0o775, 3)])
def test_another_users_later_start_counts_only_if_they_can_write_the_folder(lab, folder_mode, status):
    cluster, second, notes = after_a_crash(lab)
    (lab.path / "run").chmod(folder_mode)
    for note in notes:
        theirs = note.with_name(f"{note.name[:-1]}{COLLEAGUE}")
        theirs.touch()
        lab.callback(theirs.unlink)
        os.chown(theirs, COLLEAGUE, -1)
    assert outcome_of_resuming_the_first(cluster, second)[1] == status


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
