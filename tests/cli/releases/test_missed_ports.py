"""Release 0.10.0 gave synapse_values without a receptor_type only to the first port."""

import shutil

from earlier import ACCEPT, DATA, DOUBT


def test_only_a_run_with_synapses_onto_a_further_port_needs_acceptance(lab):
    shutil.copytree(DATA / "ports-0.10.0", lab.path, dirs_exist_ok=True)
    assert len(lab.call("weights", "second", "--synapse-type", "t").stdout.splitlines()) == 2
    assert "only the first port" in lab.call("resume", "second", "--duration", 20, expect=2).stderr
    lab.call("resume", "second", "--duration", 20, ACCEPT)
    assert DOUBT not in lab.call("resume", "first", "--duration", 20).stderr
