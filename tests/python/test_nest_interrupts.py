"""A Simulate that Ctrl-C ends has either happened or not, and the script can go on."""

import signal

import numpy as np
import pytest
import spikemux.nest as nest
from interruptions import ctrl_c_raises  # noqa: F401
from spikemux.nest import kernel, live, server
from spikemux.nest.arrivals import Arrivals
from spikemux.nest.options import Options
from spikemux.nest.recording import Recording

# Where the signal comes: just after this call has done its work.
PLACES = {
    "start": (live.LiveRun, "_start"),
    "edit": (server.Server, "_receive"),
    "events": (server, "last_step_in"),
    "spikes": (Arrivals, "spikes"),
    "samples": (Arrivals, "samples"),
    "recorders": (Recording, "add"),
}


class Script:
    def __init__(self):
        kernel.start(Options(run_options={"threads": 1}))
        self.neurons = nest.Create("iaf_psc_exp", 3, {"I_e": [450.0, 500.0, 600.0]})
        self.noise = nest.Create("poisson_generator", params={"rate": 2000.0})
        self.recorder, self.meter = nest.Create("spike_recorder"), nest.Create("voltmeter")
        nest.Connect(self.neurons, self.neurons, syn_spec={"synapse_model": "stdp_pl_synapse_hom"})
        nest.Connect(self.noise, self.neurons, syn_spec={"weight": 20.0})
        nest.Connect(self.neurons, self.recorder)
        nest.Connect(self.meter, self.neurons)

    def change(self):
        self.neurons[0].V_m = -60.0
        self.noise.rate = 3000.0
        nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": 0.05})

    def end(self, changes):
        if changes:
            self.neurons.I_e = 0.0
        nest.Simulate(20)
        events = [each.events for each in (self.recorder, self.meter)]
        return nest.biological_time, events, nest.GetConnections().weight, self.neurons.V_m


@pytest.mark.parametrize("changes", [False, True], ids=["as it is", "with a change"])
@pytest.mark.parametrize("place", PLACES)
def test_a_script_goes_on_from_the_time_that_its_clock_shows(place, changes, monkeypatch):
    def begin():
        script = Script()
        if place != "start":
            nest.Simulate(50)
        if place in ("edit", "samples"):
            script.change()
        return script

    owner, name = PLACES[place]
    original = getattr(owner, name)

    def interrupted(*arguments, **keys):
        monkeypatch.setattr(owner, name, original)
        result = original(*arguments, **keys)
        signal.raise_signal(signal.SIGINT)
        return result

    script, before = begin(), nest.biological_time
    monkeypatch.setattr(owner, name, interrupted)
    with pytest.raises(KeyboardInterrupt):
        nest.Simulate(100)
    passed = nest.biological_time - before
    assert passed == (100 if place == "recorders" else 0)
    got = script.end(changes)

    script = begin()
    nest.Simulate(passed)
    np.testing.assert_equal(got, script.end(changes))
