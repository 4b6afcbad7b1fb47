"""A spare that is taken in treats the witness as a machine does that has had no word of the user."""

from cluster import Cluster, kill_all
from evicting import EVICT, WAITS
from gates import Gates, needs_gates
from lab import ENDLESS, until
from witnesses import LOST_STEPS, MISSING_DISKS, NEW_WITNESS, lose_records, records_in, resume_all


@needs_gates
def test_a_spare_makes_no_new_record_if_that_goes_just_before_its_ranks_start(lab, monkeypatch):
    cluster = Cluster(lab, 4).run_until(20, "--checkpoint-every", 30, "--spares", 2, *EVICT)
    gates = Gates(lab, monkeypatch)
    lose_records(lab.path)
    runs = resume_all(cluster, *ENDLESS, NEW_WITNESS, MISSING_DISKS, LOST_STEPS)
    runs[0].when_saved_again()
    for run in runs[2:]:
        run.when_logged(WAITS)
    runs[3].stop()
    (record,) = records_in(lab.path)
    # The record goes after the old ranks' last save, and before the new ones can look for it.
    with gates.closed("write", "disk2/status/rank") as is_starting:
        kill_all([runs[1]])
        is_starting()
        runs[0].when_logged("taking in")
        record.rename(lab.path / "unmounted")
    until(
        lambda: "going on from" in runs[2].log or "record is missing" in runs[0].log.partition("taking in")[2]
    )
    assert not records_in(lab.path)
    (lab.path / "unmounted").rename(record)
    runs[2].when_logged("going on from step")
    assert runs[2].when_saved_again()["last_saved_step"] > 200
