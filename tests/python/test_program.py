"""How the package finds the program, and that a simulation does not outlive its caller."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
import spikemux
from spikemux.program import program_path

CHECKOUT = Path(spikemux.__file__).parents[1]
MODEL = Path(__file__).parents[1] / "cli" / "plastic.toml"


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.mark.parametrize("names_itself", [False, True])
def test_the_installed_command_works_with_a_checkout_on_the_python_path(
    tmp_path: Path, names_itself: bool
) -> None:
    installed = tmp_path / "site-packages" / "spikemux" / "bin"
    installed.mkdir(parents=True)
    (installed / "spikemux").symlink_to(program_path())
    command = tmp_path / "spikemux"
    command.write_text(f"#!{sys.executable}\nfrom spikemux.__main__ import main\nmain()\n")
    command.chmod(0o755)
    variables = {
        "PATH": str(tmp_path),
        "PYTHONPATH": f"{CHECKOUT}:{tmp_path / 'site-packages'}",
        "SPIKEMUX_PROGRAM": str(command) if names_itself else "",
    }
    assert b"Simulates" in subprocess.check_output(
        [command, "--help"], env=os.environ | variables, timeout=60
    )


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_the_run_saves_and_stops_when_its_caller_is_ended(tmp_path: Path, number: int) -> None:
    run = spikemux.Run(tmp_path / "run")
    script = "import sys, spikemux; spikemux.run(*sys.argv[1:], processes=2, threads=1, duration=1e8)"
    caller = subprocess.Popen(
        [sys.executable, "-c", script, MODEL, tmp_path / "run"],
        env=os.environ | {"PYTHONPATH": str(CHECKOUT)},
    )
    try:
        until(lambda: (tmp_path / "run" / "run.json").exists() and run.status().done_step > 0)
        caller.send_signal(number)
        assert caller.wait(60) == -number
        if number == signal.SIGKILL:
            until(lambda: run.status().state == "stopped")
        assert run.status().state == "stopped" and run.status().last_saved_step > 0
    finally:
        caller.kill()
        for pid in run.status().pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
