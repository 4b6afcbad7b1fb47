"""Release 0.10.0 sorted a synapse's weight events of one step by their weights."""

import shutil

from earlier import ACCEPT, DATA, DOUBT


def test_only_a_run_whose_senders_can_fire_twice_in_a_step_needs_acceptance(lab):
    shutil.copytree(DATA / "events-0.10.0", lab.path, dirs_exist_ok=True)
    assert len(lab.call("traces", "parrot", "--recorder", "w").stdout.splitlines()) == 3
    assert "sorted the events" in lab.call("resume", "parrot", "--duration", 20, expect=2).stderr
    lab.call("resume", "parrot", "--duration", 20, ACCEPT)
    assert DOUBT not in lab.call("resume", "neuron", "--duration", 20).stderr
