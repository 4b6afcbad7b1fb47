"""Tasks with the variables that Slurm gives them, on "nodes" that are all this machine."""

import contextlib
import ctypes
import fcntl
import os
import pty
import shlex
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from lab import ENDLESS, MOCKS, MODEL, PATIENCE_S, PROGRAM, ROOT, SANITIZED, Lab, send, until
from slurm import RUN, start_task

IN_OPEN, IN_CLOSE = 0x20, 0x18  # inotify merges two opens of a file unless it also reports the close between
needs_preloading = pytest.mark.skipif(SANITIZED, reason="a sanitizer's library must be loaded first")
COMMAND = shlex.join(map(str, (PROGRAM, *RUN)))


def start_as_first_task(lab: Lab, *words: object, typed: str = "", **more: object) -> subprocess.Popen:
    """Like task 0 of `srun -n 3 --pty WORDS`."""
    keyboard, terminal = pty.openpty()
    for end in (keyboard, terminal):
        lab.callback(os.close, end)
    os.write(keyboard, typed.encode())
    step = {"SLURM_PROCID": 0, "SLURM_STEP_NUM_TASKS": 3, "SLURM_STEP_NUM_NODES": 1, "HISTFILE": ""} | more
    task = subprocess.Popen(
        ["setsid", "--ctty", "sh", "-c", 'SLURM_TASK_PID=$$ exec "$@"', "sh", *map(str, words)],
        stdin=terminal,
        cwd=lab.path,
        env=os.environ | {key: str(value) for key, value in step.items()},
    )
    lab.enter_context(task)
    lab.callback(task.kill)
    return task


@pytest.mark.parametrize(
    "task",
    [
        "exec bash --norc -i",
        "bash --norc -i; exit",
        "exec sh -i",
        "exec bash --rcfile /dev/null -o noclobber -i",
        "exec sh -is argument",
    ],
)
@pytest.mark.parametrize("more", [{}, {"PMI_RANK": 0, "PMI_SIZE": 3}])
def test_a_command_in_an_interactive_shell_is_no_rank(lab: Lab, task: str, more: dict[str, int]) -> None:
    shell = start_as_first_task(lab, "sh", "-c", task, typed=f"{COMMAND}; exit\n", **more)
    assert shell.wait(PATIENCE_S) == 0 and lab.report()["layout"]["processes"] == 1
    lab.check()


def test_a_command_in_the_shell_of_busybox_is_no_rank(lab: Lab) -> None:
    """Python stands in for it: `busybox sh` has an operand, and ignores the signal that suspends commands."""
    command = f"{COMMAND} --timeout 5"
    script = f"import os, signal; signal.signal(signal.SIGTSTP, signal.SIG_IGN); os.system({command!r})"
    (lab.path / "sh").write_text(script)
    shell = start_as_first_task(lab, "bash", "-c", f"exec -a /bin/busybox {sys.executable} sh")
    assert shell.wait(PATIENCE_S) == 0 and lab.status()["state"] == "finished"


PYTHON = {"PYTHONPATH": ROOT / "python", "SPIKEMUX_PROGRAM": PROGRAM}


def test_a_call_at_pythons_prompt_is_no_rank(lab: Lab) -> None:
    typed = f"import spikemux; spikemux.run({str(MODEL)!r}, 'run', duration=10, timeout=20); exit()\n"
    prompt = start_as_first_task(lab, sys.executable, typed=typed + "exit(1)\n", HOME=lab.path, **PYTHON)
    assert prompt.wait(PATIENCE_S) == 0 and lab.report()["layout"]["processes"] == 1


@pytest.mark.parametrize("is_typed", [False, True])
def test_a_pynest_script_is_refused_only_as_one_of_many_tasks(lab: Lab, is_typed: bool) -> None:
    (lab.path / "script.py").write_text("import nest\n")
    command = f"{sys.executable} -m spikemux.nest script.py; exit"
    words = ("sh", "-i") if is_typed else ("sh", "-c", command)
    task = start_as_first_task(lab, *words, typed=command + "\n", **PYTHON)
    assert task.wait(PATIENCE_S) == (0 if is_typed else 2)


@pytest.mark.parametrize(
    "above",
    [
        {"PMIX_RANK": 0, "PMIX_NAMESPACE": "slurm.pmix.7.0"},
        {"PMI_RANK": 0, "PMI_SIZE": 1, "PMI_JOBID": "7.0"},
    ],
)
def test_a_step_without_mpi_ignores_that_of_the_step_above(lab: Lab, above: dict[str, object]) -> None:
    step = {"SLURM_JOB_ID": 7, "SLURM_STEP_ID": 1} | above
    runs = [start_task(lab, i, 2, *RUN, **step) for i in range(2)]
    assert [run.end() for run in runs] == [0, 0] and "over shared memory" in runs[0].log


@pytest.mark.parametrize(
    "words",
    [
        ("-c", f"{COMMAND}; exit"),
        ("-c", f"timeout 600 {COMMAND}; exit"),
        ("--norc", "-ic", f"\n{COMMAND}; exit"),
        ("--norc", "-i", "wrapper.sh"),
    ],
    ids=["plain", "nested", "command-with-i", "script-with-i"],
)
def test_a_wrapper_on_a_terminal_is_a_rank(lab: Lab, words: tuple[str, ...]) -> None:
    (lab.path / "wrapper.sh").write_text(f"{COMMAND}\nexit\n")
    first = start_as_first_task(lab, "bash", *words)
    others = [start_task(lab, i, 3, *RUN, SLURM_PTY_PORT=1) for i in (1, 2)]
    assert first.wait(PATIENCE_S) == 0 and lab.report()["layout"]["processes"] == 3
    assert [run.end() for run in others] == [0, 0]
    lab.check()


def test_a_command_below_a_task_that_reads_no_terminal_is_a_rank(lab: Lab) -> None:
    task = ("sh", "-c", 'exec </dev/null; trap "" TSTP; export SLURM_TASK_PID=$$; "$@"; exit', "sh")
    runs = [start_task(lab, i, 2, *RUN, through=task, SLURM_PTY_PORT=1) for i in range(2)]
    assert [run.end() for run in runs] == [0, 0] and lab.report()["layout"]["processes"] == 2
    lab.check()


@pytest.mark.parametrize("daemon", ["slurmstepd: [7.batch]", "hidden"])
def test_a_batch_script_is_no_task_of_the_step_that_submitted_it(lab: Lab, daemon: str) -> None:
    (lab.path / "slurm_script").write_text('export SLURM_TASK_PID=$$\n"$@"\nexit\n')
    below_daemon = ("bash", "-c", 'exec -a "$0" bash -c \'"$@"; exit\' - "$@"', daemon)
    run = start_task(lab, 0, 4, *RUN, "--timeout", 20, through=(*below_daemon, "sh", "./slurm_script"))
    assert run.end() == 0 and lab.report()["layout"]["processes"] == 1
    lab.check()


def test_the_interface_is_the_users_choice(lab: Lab) -> None:
    wrong = start_task(lab, 0, 2, *RUN, "--interface", "missing0", SLURM_STEP_NUM_NODES=2)
    assert wrong.end() == 2 and "no interface missing0" in wrong.log and not (lab.path / "run").exists()
    assert "--interface" in lab.call(*RUN, "--interface", "lo", "--transport", "mpi", expect=2).stderr
    runs = [start_task(lab, i, 2, *RUN, "--interface", "lo", SLURM_STEP_NUM_NODES=2) for i in range(2)]
    assert [run.end() for run in runs] == [0, 0]
    assert "2 ranks, over TCP on lo (127.0.0.1)" in runs[0].log.splitlines()[0]
    assert (lab.path / "run/rendezvous/table").read_bytes().count(b"127.0.0.1") == 2
    lab.check()


@pytest.mark.parametrize("options", [(), ("--interface", "lo")], ids=["host name", "interface"])
def test_tasks_meet_on_nodes_with_only_ipv6(lab: Lab, options: tuple[str, ...]) -> None:
    name = f"{sys.executable} -c 'import socket; socket.sethostname(\"::1\")'"
    node = f"ip link set lo up; ip -4 address flush dev lo; ip -6 address show dev lo | grep -q ::1; {name}"
    private = ("unshare", "--map-root-user", "--net", "--uts", "sh", "-ec")
    if subprocess.run([*private, node]).returncode != 0:
        pytest.skip("needs a private network with IPv6")
    both = f'{node}; SLURM_PROCID=1 "$@" & "$@"; wait $!'
    words = (*RUN, "--timeout", 30, *options)
    assert start_task(lab, 0, 2, *words, through=(*private, both, "sh"), SLURM_STEP_NUM_NODES=2).end() == 0
    lab.check()


def test_no_rank_opens_the_files_of_all(lab: Lab) -> None:
    tasks = 12
    runs = [start_task(lab, i, tasks, *RUN) for i in range(1, tasks)]
    until(lambda: len(list(lab.path.glob("run/rendezvous/notes/[0-9]*"))) >= tasks - 1)
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init()
    lab.callback(os.close, watcher)
    for folder in ("status", "rendezvous/notes"):
        assert libc.inotify_add_watch(watcher, bytes(lab.path / "run" / folder), IN_OPEN | IN_CLOSE) > 0
    runs.append(start_task(lab, 0, tasks, *RUN))
    assert [run.end() for run in runs] == [0] * tasks
    events, opens = os.read(watcher, 1 << 20), 0
    while events:
        _, mask, _, name_size = struct.unpack_from("iIII", events)
        events, opens = events[16 + name_size :], opens + (mask == IN_OPEN)
    assert tasks <= opens < 4 * tasks


def test_locks_that_stay_on_their_node_are_named(lab: Lab) -> None:
    first = start_task(lab, 0, 2, *RUN)
    until((lab.path / "run/rendezvous/notes/0").exists)
    (lab.path / "run/lock").unlink()
    (lab.path / "run/lock").touch()  # the next task locks another file, and so does not see this one's locks
    second = start_task(lab, 1, 2, *RUN)
    assert second.end() == 2 and "but not its locks" in second.log

    first.process.kill()  # which leaves its probe behind
    first.end()
    runs = [start_task(lab, i, 2, *RUN, "--resume") for i in range(2)]
    assert [run.end() for run in runs] == [0, 0]
    assert not (lab.path / "run/lock-probe").exists()
    lab.check()


def has_open(pid: int, name: str) -> bool:
    with contextlib.suppress(FileNotFoundError):  # It may close a file meanwhile.
        return any(os.readlink(file).endswith(name) for file in Path(f"/proc/{pid}/fd").iterdir())
    return False


@needs_preloading
def test_a_late_task_on_nfs_leaves_the_copy_of_the_model_alone(lab: Lab) -> None:
    (lab.path / "run").mkdir()
    with (lab.path / "run/lock").open("w") as door:
        fcntl.lockf(door, fcntl.LOCK_EX)
        late = start_task(lab, 1, 2, *RUN, LD_PRELOAD=MOCKS / "libnfs.so")
        until(lambda: has_open(late.pid, "run/lock"))
        send([late.pid], signal.SIGSTOP)  # It has found no run, and waits to enter.
        until(lambda: Path(f"/proc/{late.pid}/stat").read_text().rpartition(") ")[2].startswith("T"))
    first = start_task(lab, 0, 2, *RUN)
    until((lab.path / "run/run.json").exists)
    copy = lab.enter_context((lab.path / "run/model/model.toml").open())
    send([late.pid], signal.SIGCONT)
    assert [first.end(), late.end()] == [0, 0]
    assert os.fstat(copy.fileno()).st_nlink == 1
    lab.check()


@needs_preloading
def test_an_openmp_runtime_in_the_program_takes_no_cores_away(lab: Lab) -> None:
    binding = {"LD_PRELOAD": "libgomp.so.1", "OMP_PROC_BIND": "true", "OMP_PLACES": "threads"}
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, env=os.environ | binding)
    (rank,) = run.when_running()["pids"]
    for thread in Path(f"/proc/{rank}/task").iterdir():
        assert os.sched_getaffinity(int(thread.name)) == os.sched_getaffinity(0)


def test_the_job_script_asks_for_whole_cores_and_runs_or_branches(lab: Lab) -> None:
    script = ROOT / "examples/slurm/job.sh"
    assert "\n#SBATCH --threads-per-core=1\n" in script.read_text()
    commands = {"srun": 'echo "$@"', "scontrol": "echo a", "spikemux": """echo '"state":"finished"'"""}
    for name, text in commands.items():
        (lab.path / name).write_text(f"#!/bin/sh\n{text}\n")
        (lab.path / name).chmod(0o755)
    job = {
        "PATH": f"{lab.path}:{ROOT / 'src/cli'}:{os.environ['PATH']}",
        "SLURM_CPUS_PER_TASK": "48",
        "SLURM_TASKS_PER_NODE": "1",
    }
    for folder in "run", "new":
        (lab.path / folder).mkdir()
        (lab.path / folder / "is-shared").touch()
    said = subprocess.check_output(["bash", script, "model", "run"], cwd=lab.path, env=job, text=True)
    assert "--cpus-per-task=48 --threads-per-core=1" in said
    assert "spikemux run model --out run --resume" in said
    said = subprocess.check_output(["bash", script, ".", "new"], cwd=lab.path, env=job, text=True)
    assert "spikemux branch . --out new --resume" in said
