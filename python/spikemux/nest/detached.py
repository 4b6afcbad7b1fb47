"""Starts a command of the program that lives beside the script, and talks to it through a packet socket."""

import fcntl
import os
import select
import signal
import socket
import subprocess
from contextlib import ExitStack
from typing import IO
from weakref import WeakSet

from ..cores import on_all_cores
from ..forks import no_fork
from ..program import PathLike, at_a_prompt, program_path
from .orphans import leave_in_background

# It goes into the background of a shell that ends at once, since a script may wait for all its children. So
# its exit status comes as the last packet.
DETACHED = '{ trap : TERM USR1; "$@" <&1 >&2; echo $? 2>/dev/null; } &'
REVIVED = '{ trap : TERM USR1; while "$@" <&1 >&2; [ $? = 137 ]; do sleep 0.1; done; } &'  # After a SIGKILL.

_sockets: "WeakSet[socket.socket]" = WeakSet()


def keep_from_children(own: socket.socket) -> None:
    """A forked child closes it. Otherwise the program could not see that the script has hung up."""
    _sockets.add(own)


def start_detached(
    arguments: list[PathLike | int],
    messages: IO[bytes] | None = None,
    held: tuple[int, ...] = (),
    revives: bool = False,
) -> tuple[socket.socket, int]:
    """Gives the socket, which is closed in a forked child, and the command's process group.

    The command keeps the descriptors that are `held` open until its end. An argument may be one of them.
    """
    with on_all_cores(), no_fork, ExitStack() as stack:
        # If the script has closed a standard stream, a descriptor may have that stream's number.
        copies = {each: fcntl.fcntl(each, fcntl.F_DUPFD_CLOEXEC, 3) for each in held}
        for copy in copies.values():
            stack.callback(os.close, copy)
        words = [str(copies[each]) if isinstance(each, int) else each for each in arguments]
        own, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        own.settimeout(None)
        keep_from_children(own)
        with theirs:
            shell = subprocess.Popen(
                ["/bin/sh", "-c", REVIVED if revives else DETACHED, "sh", program_path(), *words],
                stdin=subprocess.DEVNULL,
                stdout=theirs.fileno(),
                stderr=messages,
                env=os.environ | at_a_prompt(),
                pass_fds=list(copies.values()),
                start_new_session=True,
            )
    leave_in_background(shell)
    return own, shell.pid


def exit_status_in(last_packet: bytes) -> int:
    """Negative for a signal."""
    status = int(last_packet or 128 + signal.SIGKILL)
    return status if status < 128 else 128 - status


def has_news(source: socket.socket, patience_s: float, events: int = select.POLLIN) -> bool:
    watch = select.poll()
    watch.register(source, events)
    return bool(watch.poll(patience_s * 1000))


def _leave_to_parent() -> None:
    for each in list(_sockets):
        each.close()


os.register_at_fork(after_in_child=_leave_to_parent)
