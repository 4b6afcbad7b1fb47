"""How the package finds the program, and that a simulation does not outlive its caller."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
import spikemux
from spikemux.program import program_path, supervise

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


def test_no_run_begins_whose_caller_has_ended_as_it_starts(tmp_path: Path) -> None:
    with subprocess.Popen(["true"]) as caller:
        os.waitid(os.P_PID, caller.pid, os.WEXITED | os.WNOWAIT)  # It stays a zombie.
        done = subprocess.run(
            [program_path(), "run", MODEL, "--out", tmp_path / "run", "--threads", "1", "--duration", "1"],
            env=os.environ | {"SPIKEMUX_PARENT": str(caller.pid)},
        )
    assert done.returncode == -signal.SIGTERM


def test_the_last_lines_are_shown_after_a_ctrl_c(tmp_path: Path, monkeypatch, capsys) -> None:
    """This program's output outlasts it, as that of a launcher's ranks can."""
    program = tmp_path / "program"
    program.write_text(
        "#!/bin/sh\n"
        "trap '(sleep 0.2; echo stopping; sleep 0.2; echo saved) & exit 3' INT\n"
        'until [ -e "$1" ]; do sleep 0.05; done; kill -INT $PPID\n'
        "while :; do sleep 0.05; done\n"
    )
    program.chmod(0o700)
    monkeypatch.setenv("SPIKEMUX_PROGRAM", str(program))
    before = signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    try:
        with pytest.raises(KeyboardInterrupt):
            supervise([tmp_path / "watched"], True, (tmp_path / "watched").touch)
    finally:
        signal.signal(signal.SIGINT, before)
    assert capsys.readouterr().err == "stopping\nsaved\n"


def test_an_error_has_the_notices_but_not_the_progress(tmp_path: Path, monkeypatch) -> None:
    lines = [
        "building the network, 5 s so far",
        "120.5 of 1000 ms, saved until 0 ms",
        "rank 1 has died",
        "480 of 1000 ms, real-time factor 20.8, saved until 300 ms, 11 s left",
        "1200 ms, saved until 900 ms",
        "model.toml:3: at 1250 ms (step 12500), neuron 1 got more input than can be summed exactly",
    ]
    program = tmp_path / "program"
    program.write_text('#!/bin/sh\nprintf "spikemux: %s\\n" "$@"; exit 2\n')
    program.chmod(0o700)
    monkeypatch.setenv("SPIKEMUX_PROGRAM", str(program))
    with pytest.raises(spikemux.InputError) as caught:
        supervise([*lines], False, None)
    assert str(caught.value) == f"spikemux: {lines[2]}\nspikemux: {lines[5]}"


def test_a_run_gets_the_socket_to_its_mpi_starter(monkeypatch: pytest.MonkeyPatch) -> None:
    starter, task = socket.socketpair()
    with starter, task:
        task.set_inheritable(True)
        monkeypatch.setenv("PMI_FD", str(task.fileno()))
        monkeypatch.setenv("SPIKEMUX_PROGRAM", sys.executable)
        supervise(["-c", "import os; os.write(int(os.environ['PMI_FD']), b'init')"], echo=False, poll=None)
        assert starter.recv(16) == b"init"
