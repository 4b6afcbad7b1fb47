"""A mask whose two edges meet finds some neurons twice in NEST, even without multapses."""

import spikemux
import spikemux.nest as nest
from live_scripts import start
from spikemux.program import call

MASK = {"circular": {"radius": 0.5}}
IN_NEST = 3136  # Connections, in NEST 3.11.


def test_a_script_gets_nests_connections():
    start()
    layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([8, 8], edge_wrap=True))
    nest.Connect(
        layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": MASK, "allow_multapses": False}
    )
    assert nest.num_connections == IN_NEST


def test_a_model_file_connects_each_pair_within_the_mask_once(tmp_path):
    model = spikemux.Model(1)
    model.add_population("E", 64, "iaf_psc_exp", positions={"shape": [8, 8], "edge_wrap": True})
    model.add_projection("E", "E", "pairwise_bernoulli", p=1, mask=MASK, allow_multapses=False)
    run = spikemux.run(model, tmp_path / "run", threads=1, progress=False)
    rows = call("weights", run, "--synapse-type", "static_synapse").splitlines()[1:]
    assert len(rows) == 64 * sum(x * x + y * y <= 16 for x in range(-4, 4) for y in range(-4, 4))
