"""For scripts that run in the test's own process, with a live program behind them."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options
from spikemux.program import call

FIRST_SEED = int(os.environ.get("SPIKEMUX_FIRST_SEED", 0))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SPIKEMUX_SCRIPT_SEEDS", 6)))


@pytest.fixture(autouse=True)
def no_program_is_left():
    yield
    kernel.start(Options())


def start(out=None, **run_options):
    kernel.start(Options(out, run_options={"threads": 1} | run_options))


def driven_neuron(out=None, **run_options):
    start(out, **run_options)
    neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": 600.0}), nest.Create("spike_recorder")
    nest.Connect(neuron, recorder)
    return neuron, recorder


def group():
    return kernel.current()._live._server._group


def ranks():
    """The shell of the server's group has started the launcher, and that one the ranks."""
    parents = {}
    for entry in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            state, parent, own_group = (entry / "stat").read_text().rpartition(")")[2].split()[:3]
            if int(own_group) == group() and state != "Z":
                parents[int(entry.name)] = int(parent)
    return sorted(pid for pid, parent in parents.items() if parents.get(parent) in parents)


def kill_a_rank(draw):
    with suppress(IndexError, ProcessLookupError):  # The only one has just been killed.
        os.kill(draw.choice(ranks()), signal.SIGKILL)


def assert_equals_reference(folder, *options):
    model, reference = folder / "model", folder.with_name("reference")
    shutil.rmtree(reference, ignore_errors=True)
    call("reference", model / "model.toml", "--changes", model / "changes.log", "--out", reference, *options)
    assert spikemux.compare(folder, reference)
    own, expected = (spikemux.Run(each).report() for each in (folder, reference))
    for key in ("last_step", "record_digest", "sample_digest", "synaptic_events"):
        assert own[key] == expected[key], key
    assert own.get("weights_digest") == expected.get("weights_digest")
