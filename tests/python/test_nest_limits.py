"""Where a script still parts from NEST 3.10. The expected values are NEST's."""

import pytest
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


@pytest.mark.xfail(reason="bug 366: NEST's sort, if built with Boost, scrambles one source's connections")
def test_a_sources_connections_come_in_the_order_of_nests_usual_build():
    neurons = nest.Create("iaf_psc_exp", 6)
    nest.Connect(neurons, neurons)
    assert nest.GetConnections(neurons[0]).target == [1, 4, 6, 2, 3, 5]
