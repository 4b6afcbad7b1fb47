"""Ctrl-C at a chosen moment of a call."""

import contextlib
import signal

import pytest
import spikemux.nest as nest
from spikemux.nest import live


@pytest.fixture(autouse=True)
def ctrl_c_raises():
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


@contextlib.contextmanager
def interrupted():
    """By a Ctrl-C, once the program has done all steps."""
    advance = live.LiveRun.advance
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(
            live.LiveRun, "advance", lambda *given: (advance(*given), signal.raise_signal(signal.SIGINT))
        )
        yield


def simulate_interrupted(duration, monkeypatch):
    def interrupting(command):
        return lambda *arguments, **keys: (command(*arguments, **keys), signal.raise_signal(signal.SIGINT))

    before = nest.biological_time
    with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
        patch.setattr(live.LiveRun, "advance", interrupting(live.LiveRun.advance))
        nest.Simulate(duration)
    assert nest.biological_time == before
    nest.Simulate(duration)
