"""Finds the spikemux program and calls it."""

import ctypes
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import IO, Any

import numpy as np

from .cores import on_all_cores
from .errors import InputError, SpikemuxError, error_for
from .exit_statuses import keeping_exit_statuses
from .forks import no_fork
from .plain_values import digits_of
from .sigterm import is_main_thread, sigterm_passed_on_to

PathLike = str | os.PathLike[str]

MFD_CLOEXEC = 1
POLL_S = 0.5
KEPT_LINES = 20
MOST_COMMAND_BYTES = 100_000  # Linux takes 128 kB in one argument.
# False must not stand for the default of an option that is no flag. These have a word for it ...
SWITCHES = {
    "compression": {False: "off", True: "on"},
    "checkpoint_every": {False: "never"},
    "disk_budget": {False: "none"},
    "evict_after": {False: "never"},
    "racks": {False: "none"},
    "spares": {False: "0"},
    "stop_above": {False: "never"},
    "keep_every": {False: "never"},
    "trace": {False: "off"},
}
# ... and these cannot be turned off.
ALWAYS_ON = (
    "weights_every",
    "recover_within",
    "routing",
    "sharing",
    "shares",
    "witness",
    "timeout",
    "progress_timeout",
)
# A run keeps these flags, so to leave one out would not turn it off.
STORED_FLAGS = ("audit",)


def program_path(more_packages: Iterable[Path] = ()) -> str:
    """An installed package has its own program. In a checkout, it is the one on the PATH."""
    programs = (package / "bin" / "spikemux" for package in (Path(__file__).parent, *more_packages))
    default = next((str(path) for path in programs if path.exists()), "spikemux")
    name = os.environ.get("SPIKEMUX_PROGRAM") or default
    path = shutil.which(name)
    if path is None:
        raise SpikemuxError(f"there is no program {name}; install the package, or set SPIKEMUX_PROGRAM")
    return path


def as_options(options: Mapping[str, object]) -> list[str]:
    """checkpoint_every=100 is --checkpoint-every 100. None is left out."""
    arguments = []
    for key, value in options.items():
        flag = "--" + key.replace("_", "-")
        if isinstance(value, np.bool_) or type(value) is np.ndarray:  # a subclass may have a unit
            value = value.tolist()
        if value is False and key in ALWAYS_ON:
            raise InputError(f"{key} cannot be False; give it a value, or None for the default")
        if isinstance(value, bool):
            value = SWITCHES.get(key, {}).get(value, value)
        if value is True:
            arguments.append(flag)
        elif value is False and key in STORED_FLAGS:
            arguments.append(f"{flag}=off")
        elif isinstance(value, list | tuple):
            arguments += [flag, ",".join(map(_word, value))]
        elif value is not None and value is not False:
            arguments += [flag, _word(value)]
    return arguments


def _word(value: object) -> str:
    return str(digits_of(value) if isinstance(value, np.floating) else value)


def file_for_messages() -> IO[bytes]:
    """It has no name. It is in memory and in no folder, since the message may be that one is full."""
    # A Python that was built for an old C library lacks `os.memfd_create`.
    if (descriptor := ctypes.CDLL(None, use_errno=True).memfd_create(b"messages", MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return open(descriptor, "r+b", buffering=0)


def pass_on_notes(messages: str) -> None:
    """A reader that succeeds may still say that its result is not the whole run's."""
    if messages.strip():
        warnings.warn(messages.strip(), stacklevel=2)


@contextmanager
def _command(arguments: Sequence[PathLike]) -> Iterator[tuple[list[PathLike], IO[bytes] | int]]:
    """With its standard input, which takes the arguments if they are too long, as arrays can make them."""
    words = b"".join(os.fsencode(each) + b"\0" for each in arguments)
    if len(words) <= MOST_COMMAND_BYTES:
        yield [program_path(), *arguments], subprocess.DEVNULL
        return
    with tempfile.TemporaryFile() as file:
        file.write(words)
        file.seek(0)
        yield [program_path(), "--arguments-on-stdin"], file


@contextmanager
def _started(arguments: Sequence[PathLike], **keys: Any) -> Iterator[subprocess.Popen[Any]]:
    """For a command that saves nothing, so that an exception in the block may kill it."""
    with keeping_exit_statuses(), _command(arguments) as (command, stdin):
        with no_fork:
            process = subprocess.Popen(command, stdin=stdin, stdout=subprocess.PIPE, **keys)
        with process:
            try:
                yield process
            except BaseException:
                process.kill()
                raise


def attempt(*arguments: PathLike) -> subprocess.CompletedProcess[str]:
    environment = os.environ | _about_this_process()  # Not for a stream, which may outlive its thread.
    with _started(
        arguments, stderr=subprocess.PIPE, encoding="utf-8", errors="replace", env=environment
    ) as process:
        output, messages = process.communicate()
    return subprocess.CompletedProcess(process.args, process.returncode, output, messages)


def call(*arguments: PathLike) -> str:
    """For a short command. Returns what it prints."""
    result = attempt(*arguments)
    if result.returncode != 0:
        raise error_for(result.returncode, result.stderr)
    return result.stdout


@cache
def known_models() -> dict[str, dict[str, Any]]:
    """What the program can simulate, by kind and name."""
    return dict(json.loads(call("models")))


@contextmanager
def stream(*arguments: PathLike) -> Iterator[IO[bytes]]:
    """The command's output, to be read to its end. If the command fails, so does the `with` block."""
    with file_for_messages() as messages:
        with _started(arguments, stderr=messages) as process:
            assert isinstance(process.stdout, io.BufferedReader)
            # The caller may stop reading early. To seek would move the position at which the command writes.
            size = os.fstat(messages.fileno()).st_size if process.stdout.peek() else 0
            first_notes = os.pread(messages.fileno(), size, 0).decode(errors="replace")
            pass_on_notes(first_notes)
            yield process.stdout
        messages.seek(0)
        notes = messages.read().decode(errors="replace")
        if process.returncode != 0:
            raise error_for(process.returncode, notes)
        pass_on_notes(notes.removeprefix(first_notes))


def _about_this_process() -> dict[str, str]:
    """The program stops if its parent is killed."""
    return {"SPIKEMUX_PARENT": str(os.getpid())} | at_a_prompt()


def _way_to_mpi_starter() -> tuple[int, ...]:
    """MPICH's mpirun, and srun with PMI-2, give each task a socket. Its child may have only its number."""
    with suppress(KeyError, ValueError, OSError):
        if os.get_inheritable(descriptor := int(os.environ["PMI_FD"])):
            return (descriptor,)
    return ()


def at_a_prompt() -> dict[str, str]:
    """What is typed there is no task of `srun --pty`."""
    return {"SPIKEMUX_PROMPT": str(int(hasattr(sys, "ps1")))}


@keeping_exit_statuses()
def supervise(arguments: list[PathLike], echo: bool, poll: Callable[[], None] | None) -> None:
    """For a simulation. Any exception here, such as KeyboardInterrupt, first makes it save and stop."""
    last_lines: deque[str] = deque(maxlen=KEPT_LINES)
    relayed = threading.Event()  # A Ctrl-C in `Thread.join` makes Python take the thread for ended.

    def relay(lines: IO[str]) -> None:
        try:
            with suppress(ValueError):  # A second Ctrl-C closes the pipe without waiting.
                for line in lines:
                    last_lines.append(line)
                    if echo:
                        print(line, end="", file=sys.stderr, flush=True)
        finally:
            relayed.set()

    # In a group of its own it gets a terminal's Ctrl-C once, from here, and not twice. But Python
    # tells only its main thread of one, so another thread's program must hear it by itself.
    with on_all_cores(), _command(arguments) as (command, stdin), no_fork:
        process = subprocess.Popen(
            command,
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            encoding="utf-8",
            errors="replace",
            process_group=0 if is_main_thread() else None,
            env=os.environ | _about_this_process(),
            pass_fds=_way_to_mpi_starter(),
        )
    with sigterm_passed_on_to(process.terminate), process:
        threading.Thread(target=relay, args=[process.stdout], daemon=True).start()
        try:
            while not relayed.is_set():
                relayed.wait(POLL_S)
                if poll is not None:
                    poll()
        except BaseException:
            process.send_signal(signal.SIGINT)
            process.wait()
            relayed.wait()  # it must relay the last lines before the pipe is closed
            raise
    if process.returncode != 0:
        raise error_for(process.returncode, "".join(last_lines))
