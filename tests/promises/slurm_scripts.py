"""A PyNEST script as a step of a real Slurm of four nodes. It is run like slurm_jobs.py."""

import os
import subprocess
import sys

import pytest
from processes import wait_until
from slurm import slurm_cluster
from slurm_jobs import PROGRAM, ROOT

SCRIPT = """
import os, time
import nest
for seed in (1, 2):
    nest.ResetKernel()
    nest.rng_seed = seed
    neurons = nest.Create("iaf_psc_exp", 400)
    noise, recorder = nest.Create("poisson_generator"), nest.Create("spike_recorder")
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 40}, "stdp_pl_synapse_hom")
    nest.Connect(noise, neurons, syn_spec={"weight": 20.0})
    nest.Connect(neurons, recorder)
    for call in range(20):
        noise.rate = 10000.0 + recorder.n_events % 997
        nest.Simulate(10)
        print(recorder.n_events, sum(neurons.V_m), flush=True)
        while call == 10 and os.path.exists("hold"):
            open("resting", "w").close()
            time.sleep(0.05)
"""


@pytest.mark.parametrize("plugin", ["none", "pmix"])
@pytest.mark.parametrize("fault", [None, "lose_power", "cut_off"])
def test_a_script_prints_what_it_prints_on_one_machine(fault, plugin, tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("the secret of this test")
    variables = {
        "PYTHONPATH": str(ROOT / "python"),
        "SPIKEMUX_PROGRAM": str(PROGRAM),
        "TMPDIR": str(tmp_path),
    }

    def output_of(*words):
        return subprocess.check_output(words, cwd=tmp_path, env=os.environ | variables, text=True)

    expected = output_of(sys.executable, "-m", "spikemux.nest", "script.py")
    step = f"srun --mpi={plugin} --no-kill --kill-on-bad-exit=0 {sys.executable} -m spikemux.nest"
    step += " --secret-file secret --evict-after 5 script.py >output; echo $? >status"
    with slurm_cluster(4) as nodes:
        (tmp_path / "hold").touch()
        output_of("sbatch", "--nodes=4", "--ntasks-per-node=1", "--no-kill", "--output=log", "--wrap", step)
        wait_until((tmp_path / "resting").exists, "the script to rest")
        assert all(node.processes("spikemux") for node in nodes)
        if fault:
            getattr(nodes[2], fault)()
        (tmp_path / "hold").unlink()
        wait_until(lambda: (tmp_path / "output").read_text().count("\n") == 40, "the script's output")
        assert (tmp_path / "output").read_text() == expected
        wait_until(lambda: not any(nodes[at].processes("spikemux") for at in (0, 1, 3)), "the nodes to leave")
        if not fault:
            wait_until(
                lambda: [each.read_text() for each in tmp_path.glob("status")] == ["0\n"], "the step's end"
            )
