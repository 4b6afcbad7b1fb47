"""Finds the spikemux program and calls it."""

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
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import IO, Any

import numpy as np

from .cores import on_all_cores
from .errors import SpikemuxError, error_for
from .exit_statuses import keeping_exit_statuses

PathLike = str | os.PathLike[str]

POLL_S = 0.5
KEPT_LINES = 20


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
    """checkpoint_every=100 is --checkpoint-every 100. True is a bare flag; None and False are left out."""
    arguments = []
    for key, value in options.items():
        flag = "--" + key.replace("_", "-")
        if isinstance(value, np.bool_) or type(value) is np.ndarray:  # a subclass may have a unit
            value = value.tolist()
        if value is True:
            arguments.append(flag)
        elif isinstance(value, list | tuple):
            arguments += [flag, ",".join(map(str, value))]
        elif value is not None and value is not False:
            arguments += [flag, str(value)]
    return arguments


def pass_on_notes(messages: str) -> None:
    """A reader that succeeds may still say that its result is not the whole run's."""
    if messages.strip():
        warnings.warn(messages.strip(), stacklevel=2)


@keeping_exit_statuses()
def attempt(*arguments: PathLike) -> subprocess.CompletedProcess[str]:
    command = [program_path(), *arguments]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, encoding="utf-8", errors="replace"
    )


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
    command = [program_path(), *arguments]
    with keeping_exit_statuses(), tempfile.TemporaryFile("w+", errors="replace") as messages:
        with subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=messages
        ) as process:
            assert process.stdout is not None
            yield process.stdout
        messages.seek(0)
        if process.returncode != 0:
            raise error_for(process.returncode, messages.read())
        pass_on_notes(messages.read())


@contextmanager
def sigterm_passed_on_to(process: subprocess.Popen[str]) -> Iterator[None]:
    """A SIGTERM that would end this process at once goes to `process`, and ends this one after the block."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    if not is_main_thread or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
        yield
        return
    came = threading.Event()

    def pass_on(*_: object) -> None:
        came.set()
        process.terminate()

    signal.signal(signal.SIGTERM, pass_on)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if came.is_set():
            signal.raise_signal(signal.SIGTERM)


@keeping_exit_statuses()
def supervise(arguments: list[PathLike], echo: bool, poll: Callable[[], None] | None) -> None:
    """For a simulation. Any exception here, such as KeyboardInterrupt, first makes it save and stop."""
    last_lines: deque[str] = deque(maxlen=KEPT_LINES)

    def relay(lines: IO[str]) -> None:
        for line in lines:
            last_lines.append(line)
            if echo:
                print(line, end="", file=sys.stderr, flush=True)

    # In a group of its own it gets a terminal's Ctrl-C once, from here, and not twice.
    with on_all_cores():
        process = subprocess.Popen(
            [program_path(), *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            encoding="utf-8",
            errors="replace",
            process_group=0,
            env=os.environ | {"SPIKEMUX_PARENT": str(os.getpid())},  # it stops if this process is killed
        )
    with sigterm_passed_on_to(process), process:
        reader = threading.Thread(target=relay, args=[process.stdout], daemon=True)
        reader.start()
        try:
            while reader.is_alive():
                reader.join(POLL_S)
                if poll is not None:
                    poll()
        except BaseException:
            process.send_signal(signal.SIGINT)
            process.wait()
            reader.join()  # it must relay the last lines before the pipe is closed
            raise
    if process.returncode != 0:
        raise error_for(process.returncode, "".join(last_lines))
