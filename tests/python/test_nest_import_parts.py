"""The parts of from_nest that need no NEST."""

from spikemux.nest_import import _merged
from spikemux.nest_import.nodes import Nodes


def test_a_number_stays_one_although_another_model_has_a_list_of_that_name():
    assert _merged([{"q_sfa": 14.0, "tau_sfa": 110.0}, {"q_sfa": 15.0, "tau_sfa": 110.0}]) == {
        "q_sfa": [14.0, 15.0],
        "tau_sfa": 110.0,
    }


def test_a_volume_transmitter_is_not_asked_about_together_with_a_device():
    nodes = Nodes(models={1: "poisson_generator", 2: "volume_transmitter"})
    assert nodes.kind_of(1) != nodes.kind_of(2)
