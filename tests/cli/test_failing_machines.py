"""One machine of several has a disk that fails or hangs."""

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import ENDLESS, until


@needs_gates
@pytest.mark.parametrize("hung, impatient", [(0, 2), (2, 1)])
def test_a_hung_disk_is_evicted_before_the_least_patient_machine_gives_up(lab, monkeypatch, hung, impatient):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    options = (*ENDLESS, "--workers", 1, "--checkpoint-every", 30, "--evict-after", 2, "--progress-timeout")
    runs = [cluster.run(each, *options, 12 if each == impatient else 600) for each in cluster.all]
    first = runs[impatient]
    first.when_saved_again()
    with gates.closed("sync", f"/{cluster.folders[hung]}/") as reached:
        reached()
        until(lambda: first.process.poll() or "going on without" in first.log, "an outcome")
        assert first.process.poll() is None
