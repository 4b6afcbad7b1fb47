"""Plants a user's files in a folder, and tells whether a command has changed it."""

import os
import subprocess
from pathlib import Path

TEXT = '{"months": "of work"}\n'

NAMES_OF_A_RUN = [
    "run.json",
    "report.json",
    "trace.json",
    "machine-0.json",
    "generation-1.json",
    "lock",
    "lock-probe",
    "model",
    "model/model.toml",
    "model.0.tmp/draft.toml",
    "status",
    "status/week1.txt",
    "rendezvous/2026/agenda.txt",
]
OTHER_NAMES = [
    "machine-learning.json",
    "machine-01.json",
    "status/week1.txt",
    "status/rank-list",
    "rendezvous/2026/agenda.txt",
    "rendezvous/notes/monday",
    "model/notes.txt",
    "model/data/connectome.csv",
]


def plant(folder, *names):
    files = [folder / name for name in names]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(TEXT)
    return files


def are_intact(files):
    return all(file.is_file() and file.read_text() == TEXT for file in files)


def mend_links(lab, refusal):
    """Runs the command with which a refusal of links ends."""
    _, command = refusal.split("and mends the folder: ")
    subprocess.run(command, shell=True, check=True, cwd=lab.path)


def snapshot(folder, leave_out=()):
    """Every name below the folder, with a file's bytes or a link's target."""

    def content(path):
        return os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None

    paths = (Path(root, name) for root, folders, files in os.walk(folder) for name in folders + files)
    names = {path.relative_to(folder): path for path in paths}
    return {str(name): content(path) for name, path in names.items() if name.parts[0] not in leave_out}
