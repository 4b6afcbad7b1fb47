"""Readers on another NFS client, which remembers missing names, and hears of a full disk only late."""

import json
import os
import subprocess

import pytest
from gates import needs_gates
from lab import MOCKS, MODEL, PROGRAM

pytestmark = needs_gates

READERS = [
    ("spikes",),
    ("stats",),
    ("weights", "--synapse-type", "learning"),
    ("status", "--json"),
    ("verify",),
]


def on_nfs(**variables):
    return os.environ | {"LD_PRELOAD": str(MOCKS / "libnfs.so"), **variables}


def into_a_full_disk(lab, *words):
    file = (lab.path / "output").resolve()
    with file.open("w") as output:
        return subprocess.run(
            [PROGRAM, *map(str, words)],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            cwd=lab.path,
            env=on_nfs(MOCK_NFS_FULL=str(file)),
        )


def test_a_command_fails_if_its_results_meet_a_full_disk(lab):
    assert (
        into_a_full_disk(lab, "run", MODEL, "--out", "run", "--duration", 50).returncode == 0
    )  # It has none.
    commands = [(command, "run", *options) for command, *options in READERS]
    for words in [*commands, ("plan", MODEL), ("connections", MODEL), ("compare", "run", "run")]:
        done = into_a_full_disk(lab, *words)
        assert done.returncode == 1 and "No space left on device" in done.stderr, (words, done.stderr)


@pytest.mark.parametrize("names", [["run/report.json", "run/record", "run/checkpoints"], ["run"]])
def test_what_was_missing_at_an_earlier_look_is_found(lab, names):
    lab.call("run", MODEL, "--out", "run", "--duration", 50)
    client = on_nfs(MOCK_NFS_MISSING=":".join(str(lab.path / name) for name in names))
    for command, *options in READERS:
        words = (command, lab.path / "run", *options)
        assert lab.call(*words, env=client).stdout == lab.call(*words).stdout, command
    assert (
        json.loads(lab.call("status", lab.path / "run", "--json", env=client).stdout)["state"] == "finished"
    )
