"""The kept run of a random script that is cut off."""

import contextlib
import itertools

import spikemux.nest as nest
from live_scripts import start
from random_scripts import Script


class End(Exception):
    pass


def kept_run(out, seed, actions, further_ms):
    """Of a random script that is cut off after so many actions. Also gives the time of that."""
    passed = itertools.count()

    def may_end():
        if next(passed) == actions:
            raise End

    start(out)
    with contextlib.suppress(End):
        script = Script(nest, seed, noisy=True)
        nest.Connect(script.neurons, script.recorder, syn_spec=script.slow)
        script.play(between=may_end)
    time_ms = nest.biological_time
    nest.Simulate(further_ms)
    nest.ResetKernel()
    return max(out.glob("run-*")), time_ms
