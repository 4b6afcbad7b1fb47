"""Runs a script in a process of its own."""

import os
import subprocess
import sys
from pathlib import Path

import spikemux


def environment():
    path = os.pathsep.join(
        filter(None, [str(Path(spikemux.__file__).parents[1]), os.environ.get("PYTHONPATH")])
    )
    return os.environ | {"PYTHONPATH": path, "PYNEST_QUIET": "1"}


def python(*arguments, folder):
    command = [sys.executable, "-W", "error::ResourceWarning", *arguments]
    return subprocess.run(command, cwd=folder, env=environment(), capture_output=True, text=True)


def run_text(text, *options, arguments=(), folder):
    (folder / "script.py").write_text(text)
    return python("-m", "spikemux.nest", *options, "script.py", *arguments, folder=folder)
