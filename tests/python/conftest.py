import pytest
import spikemux

pytest.register_assert_rewrite("interruptions", "live_scripts")


@pytest.fixture
def network():
    model = spikemux.Model(200, seed=3)
    model.add_synapse_type("learning", "stdp_pl_synapse_hom", params={"lambda": 0.01})
    model.add_population("E", 80, "iaf_psc_exp", params={"V_m": spikemux.uniform(-70, -56)})
    model.add_population("I", 20, "iaf_psc_alpha", record=5, params={"I_e": 400})
    model.add_projection("E", "E", "fixed_indegree", indegree=10, weight=20, synapse_type="learning")
    model.add_projection("I", "E", "all_to_all", weight=spikemux.lognormal(2, 0.5, scale=-1), delay=1.5)
    model.add_stimulus("poisson_generator", "E", rate=8000, weight=30)
    return model
