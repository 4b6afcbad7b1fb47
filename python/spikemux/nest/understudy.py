"""A forked copy of the script's process, which repeats its steps and can finish a job for it."""

import gc
import os
import pickle
import posix
import select
import signal
import socket
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from ..forks import no_fork

MOST_STEP_BYTES = 1 << 16


class Understudy:
    """It finishes once the script dismisses it or is gone, or once someone opens and closes the pipe `bell`.

    Then it removes that pipe. So one without a reader shows that it has failed.
    """

    def __init__(self, bell: Path, finish: Callable[[], None]) -> None:
        with no_fork, ExitStack() as stack:
            self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            stack.enter_context(theirs)
            for each in (self._socket, theirs):
                each.settimeout(None)
            # It must outlast the signal that ends a job, and never run the script's handlers.
            before = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            stack.callback(signal.pthread_sigmask, signal.SIG_SETMASK, before)
            if (child := os.fork()) == 0:
                try:
                    os.setsid()
                    if os.fork() == 0:  # A script may wait for all its children.
                        _serve(theirs, bell, finish)
                finally:
                    posix._exit(0)  # `os._exit` is replaced while a script runs.
            theirs.close()
            with suppress(ChildProcessError):
                os.waitpid(child, 0)
            self._socket.recv(1)

    def tell(self, step: Callable[[], None]) -> bool:
        """False if it will not repeat this one."""
        try:
            packet = pickle.dumps(step)
            return len(packet) <= MOST_STEP_BYTES and self._socket.send(packet, socket.MSG_NOSIGNAL) > 0
        except OSError:
            return False

    def dismiss(self) -> None:
        """Waits until it has finished."""
        with self._socket, suppress(ConnectionError):
            self._socket.shutdown(socket.SHUT_WR)
            self._socket.recv(1)


def _serve(script: socket.socket, bell: Path, finish: Callable[[], None]) -> None:
    gc.freeze()  # The script's garbage may remove files as it is collected.
    _let_go_of_files(but=script.fileno())
    os.mkfifo(draft := bell.with_suffix(".silent"))
    ringing = os.open(draft, os.O_RDONLY | os.O_NONBLOCK)
    draft.replace(bell)
    script.send(b"!")
    watch = select.poll()
    for source in (script.fileno(), ringing):
        watch.register(source, select.POLLIN)
    while True:
        if ringing in dict(watch.poll()):
            script.shutdown(socket.SHUT_RD)  # The steps that were sent so far still arrive.
        if not (packet := script.recv(MOST_STEP_BYTES)):
            break
        pickle.loads(packet)()
    finish()
    bell.unlink(missing_ok=True)


def _let_go_of_files(but: int) -> None:
    """Their numbers stay taken, since objects still have them."""
    nothing = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {but, nothing}:
        os.dup2(nothing, descriptor)
