"""What two machines cannot know."""

import re
import shutil

import pytest
from cluster import Cluster
from lab import until


def resume_beside_a_replaced_machine(lab):
    """Gives both commands, and the step that the successor had saved."""
    cluster = Cluster(lab, 2)
    first, replaced = cluster.start_endless(2)
    first.crash()
    elsewhere = Cluster(lab, 2)  # out of the waiting machine's reach
    elsewhere.folders[1] = "successor"
    runs = [elsewhere.resume(machine) for machine in elsewhere.all]
    runs[1].when_saved_again()
    saved = runs[1].when_saved_again()["last_saved_step"]
    for run in runs:
        run.crash()
    shutil.rmtree(lab.path / "run")
    first = cluster.resume(0)
    first.when_logged("going on from step")
    return first, replaced, saved


def test_the_run_says_that_only_one_disk_vouches_for_it(lab):
    first, replaced, _ = resume_beside_a_replaced_machine(lab)
    until(lambda: re.search("only the disk of .* knows how far", first.log + replaced.log), "the warning")


@pytest.mark.xfail(
    reason="bug 54: of two machines, one that was cut off cannot tell that it was replaced", strict=True
)
def test_a_machine_that_was_replaced_while_it_ran_takes_no_saved_step_back(lab):
    first, _, saved = resume_beside_a_replaced_machine(lab)
    assert int(first.log.partition("going on from step")[2].split()[0]) >= saved
