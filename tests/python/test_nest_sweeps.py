"""What a script keeps of a trial holds none of its kernel's resources."""

import gc
import os
import weakref

import pytest
import spikemux.nest as nest
from live_scripts import (
    driven_neuron,
    no_program_is_left,  # noqa: F401
)
from spikemux.nest import kernel

KEEPSAKES = [
    "recorder.get()",
    "nest.GetStatus(recorder)",
    "nest.GetKernelStatus()",
    "nest.GetConnections().get()",
    "recorder",
    "nest.GetConnections()",
]


@pytest.mark.parametrize("keepsake", KEEPSAKES)
def test_a_reset_frees_the_files_and_the_events_of_a_trial(keepsake):
    kept, open_files = [], []
    for _ in range(3):
        _, recorder = driven_neuron()
        nest.Simulate(20)
        kept.append(eval(keepsake, {"nest": nest, "recorder": recorder}))
        events = weakref.ref(kernel.current().recorders)
        nest.ResetKernel()
        gc.collect()
        open_files.append(len(os.listdir("/proc/self/fd")))
        assert events() is None
    assert open_files[-1] <= open_files[0]
