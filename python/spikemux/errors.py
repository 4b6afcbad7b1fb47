"""Errors say whose mistake it was, as the program's exit status does."""

import re

# They tell how far a long run has come, and say nothing about its failure.
PROGRESS_LINE = re.compile(
    r"^spikemux: (building the network, .* so far|\d.* ms\b.*, saved until .*)\n", re.M
)


class SpikemuxError(Exception):
    """Any failure."""


class InputError(SpikemuxError, ValueError):
    """The model or a request is wrong, or past a limit."""


class UnsupportedError(InputError):
    """The network in NEST has something that a model cannot express."""


class RunStopped(SpikemuxError):
    """A fault or a signal stopped the run. It can be resumed."""


def error_for(exit_status: int, message: str) -> SpikemuxError:
    message = PROGRESS_LINE.sub("", f"{message.strip()}\n").strip()
    if exit_status < 0:
        return RunStopped(f"{message}\nspikemux was ended by signal {-exit_status}".strip())
    return {2: InputError, 3: RunStopped}.get(exit_status, SpikemuxError)(message)
