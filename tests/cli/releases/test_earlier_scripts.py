"""What release 0.10.0 kept of a script differs from NEST's result in two cases."""

import shutil

from earlier import ACCEPT, DATA, DOUBT


def test_only_a_run_with_dopamine_or_a_changed_multimeter_needs_acceptance(lab):
    shutil.copytree(DATA / "scripts-0.10.0", lab.path, dirs_exist_ok=True)
    for run, reason in ("dopamine", "NEST makes twice"), ("window", "multimeter's new window"):
        assert lab.call("traces", run, "--recorder", "voltmeter_1").stdout
        assert reason in lab.call("resume", run, "--duration", 20, expect=2).stderr
        lab.call("resume", run, "--duration", 20, ACCEPT)
    assert DOUBT not in lab.call("resume", "plain", "--duration", 20).stderr
