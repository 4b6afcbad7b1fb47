"""A population that `from_nest` is given has exactly its neurons. Needs PyNEST 3.10 on the path."""

import pytest
import spikemux

nest = pytest.importorskip("nest")


def test_populations_that_overlap_are_refused():
    nest.ResetKernel()
    neurons = nest.Create("iaf_psc_exp", 10)
    with pytest.raises(spikemux.InputError, match="'E' and 'probe' both have node 1"):
        spikemux.from_nest(populations={"E": neurons, "probe": neurons[:3]})


def test_a_population_with_its_models_name_takes_in_no_other_neurons():
    nest.ResetKernel()
    nest.CopyModel("iaf_psc_exp", "E")
    neurons = nest.Create("E", 10)
    populations = spikemux.from_nest(populations={"E": neurons[:8]}).document["population"]
    assert [(each["name"], each["size"]) for each in populations] == [("E", 8), ("E 9-10", 2)]
