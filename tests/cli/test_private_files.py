"""Nobody else can write what decides a vote, or guess or read the secret."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import pytest
from cluster import Cluster
from lab import MODEL
from test_changed_lists import assert_no_majority, go_on
from test_old_disks import notes_of
from test_shared_votes import begin

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it takes two users")
COLLEAGUE = 61001


def test_the_files_that_decide_a_vote_are_their_owners_under_any_umask(lab):
    lab.callback(os.umask, os.umask(0))
    cluster = begin(lab, "run", "disk1")
    for file in (*notes_of(lab, cluster, 0), lab.path / "run/generation-0.json"):
        assert file.stat().st_mode & 0o022 == 0, file
    assert len([*notes_of(lab, cluster, 0)]) == 1


@pytest.mark.parametrize(
    "spoilt", ["note's mode", "history's mode", pytest.param("note's owner", marks=needs_root)]
)
def test_one_that_others_could_have_written_is_not_trusted(lab, spoilt):
    cluster = begin(lab, "run", "disk1", "disk2")
    (note,) = notes_of(lab, cluster, 0)
    if spoilt == "note's owner":
        os.chown(note, COLLEAGUE, -1)
    else:
        (note if spoilt == "note's mode" else lab.path / "run/generation-0.json").chmod(0o666)
    assert_no_majority(cluster, [0, 1])
    go_on(cluster, cluster.all, 100)
    go_on(cluster, [0, 1], 150)


@needs_root
@pytest.mark.parametrize("folder_mode", [0o755, 0o775])
def test_another_users_later_start_counts_only_if_they_can_write_the_folder(lab, folder_mode):
    cluster = begin(lab, "run", "disk1", "disk2")
    (lab.path / "run").chmod(folder_mode)
    # The note of a start has the digest of the list of machines, and the epoch.
    epoch = int(max((lab.path / "run/record").glob("saved*")).stem.rpartition("epoch")[2])
    for note in Path("/dev/shm").glob("spikemux-vote-*-0"):
        with contextlib.suppress(FileNotFoundError):  # another test's
            if int.from_bytes(note.read_bytes()[8:16], sys.byteorder) != epoch:
                continue
            theirs = note.with_name(f"{note.name[:-1]}{COLLEAGUE}")
            theirs.touch()
            lab.callback(theirs.unlink)
            os.chown(theirs, COLLEAGUE, -1)
    assert_no_majority(cluster, [0, 1]) if folder_mode == 0o775 else go_on(cluster, [0, 1], 100)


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
