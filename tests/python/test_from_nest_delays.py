"""`from_nest` refuses learning delays that were lengthened. A stand-in plays NEST where that is missing."""

import importlib.util
import os
import signal
import sys
import time
from collections import defaultdict

import pytest
import spikemux
import spikemux.nest as own
from single_calls import fresh_kernel  # noqa: F401
from spikemux.nest_import.forked import TrialError, in_fork

LEARNING = "stdp_pl_synapse_hom"


class StandIn:
    """spikemux.nest holds the network. This keeps spikes as long as NEST does after `connected_ms`."""

    __name__ = "nest"

    def __init__(self, connected_ms):
        self.biological_time, self._connected_ms = 0.0, connected_ms
        self.build_info = {"have_threads": False}
        self._spikes = spikes = defaultdict(list)

        class NodeCollection(own.NodeCollection):
            def get(self, *keys):
                pick = {("t_spike",): max, ("archiver_length",): len}.get(keys)
                return [pick(spikes[node]) for node in self.tolist()] if pick else super().get(*keys)

        self.NodeCollection = NodeCollection

    def __getattr__(self, name):
        return getattr(own, name)

    def GetDefaults(self, model, *key):  # noqa: N802
        return own.GetDefaults(model, *key) if key else dict(own.GetDefaults(model))

    def Simulate(self, duration_ms):  # noqa: N802
        now = self.biological_time + own.resolution
        for generator in (each for each in own.GetNodes() if each.model == "spike_generator"):
            for each in own.GetConnections(generator):  # Only parrots have one.
                self._spikes[each.target] = [time_ms + each.delay for time_ms in generator.spike_times]
        neurons = (each for each in own.GetNodes() if each.model == "iaf_psc_exp")
        for neuron in (each for each in neurons if each.V_m > each.V_th):
            neuron.V_m, kept = neuron.E_L, self._spikes[neuron.global_id]
            if len(kept) > 1 and now - kept[1] > self._connected_ms + own.min_delay + 1e-6:
                del kept[0]
            kept.append(now)
        self.biological_time += duration_ms


@pytest.fixture(params=["stand-in", *(["nest"] if importlib.util.find_spec("nest") else [])])
def build(request, monkeypatch):
    def network(connected_ms, set_ms):
        is_real = request.param == "nest"
        nest = pytest.importorskip("nest") if is_real else StandIn(connected_ms)
        monkeypatch.setitem(sys.modules, "nest", nest)
        nest.ResetKernel()
        source, target = nest.Create("iaf_psc_exp", 2)
        nest.Connect(target, source, syn_spec=LEARNING)
        delay = connected_ms if is_real else set_ms
        nest.Connect(source, target, syn_spec={"synapse_model": LEARNING, "delay": delay})
        nest.GetConnections(source).delay = set_ms
        return nest

    return network


@pytest.mark.parametrize("delays", [(1.0, 40.0), (1.0, 1.1), (5.0, 5.1)])
def test_a_lengthened_learning_delay_is_refused(build, delays):
    build(*delays)
    with pytest.raises(spikemux.UnsupportedError, match="lengthened after Connect.*node 2"):
        spikemux.from_nest()


@pytest.mark.parametrize("delays", [(1.0, 1.0), (1.1, 1.1), (40.0, 40.0), (5.0, 4.9)])
def test_any_other_is_taken_and_the_kernel_stays_as_it_is(build, delays):
    nest = build(*delays)
    spikemux.from_nest()
    assert (nest.biological_time, nest.GetConnections().weight) == (0, [1, 1])


@pytest.mark.parametrize("defaults", [{"spike_weights": [1.0, 2.0]}, {"spike_multiplicities": [0, 2]}, {}])
def test_the_trial_does_not_take_the_defaults_of_generators(build, defaults):
    nest = build(5.0, 5.0)
    nest.Create("parrot_neuron")
    nest.SetDefaults("spike_generator", {"spike_times": [1.0, 2.0]} | defaults)
    assert "parrot_neuron" in str(vars(spikemux.from_nest()))


@pytest.mark.parametrize(
    "fault, reason",
    [(lambda *_: 1 / 0, "division"), (lambda *_: os.kill(os.getpid(), signal.SIGKILL), "it died")],
)
def test_delays_that_cannot_be_checked_are_refused(build, fault, reason, monkeypatch):
    build(5.0, 5.0)
    monkeypatch.setattr("spikemux.nest_import.forgetting._silence", fault)
    with pytest.raises(spikemux.UnsupportedError, match=f"could not check them: {reason}"):
        spikemux.from_nest()


def test_a_copy_that_hangs_is_given_up():
    with pytest.raises(TrialError, match="too long"):
        in_fork(lambda: time.sleep(600), patience_s=1)
