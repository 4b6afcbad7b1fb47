"""The table of shards lasts through evictions and resumes, and a run does without it."""

import shutil

from cluster import Cluster
from lab import Lab


def test_survivors_keep_their_table_and_a_damaged_one_costs_nothing(lab: Lab) -> None:
    cluster = Cluster(lab, 4)
    runs = cluster.start_endless(4, "--evict-after", 2, "--shares", "equal")
    files = [lab.path / folder / "checkpoints/shards" for folder in cluster.folders]
    first = files[0].read_bytes()
    runs[1].crash()
    shutil.rmtree(lab.path / cluster.folders[1])
    del runs[1], files[1]
    for run in runs:
        run.when_logged("going on without")
        run.when_saved_again()
    cluster.stop(runs)
    (moved,) = {file.read_bytes() for file in files}
    # A table that was cut anew for three would have a quarter fewer shards.
    assert moved != first and len(moved) > 0.9 * len(first)

    left = cluster.only([0, 2, 3])
    files[0].write_bytes(moved[:-1])
    files[1].unlink()
    left.resume_until(lab.soon()[1], "--processes", 3)
    assert {file.read_bytes() for file in files} == {moved}
    for file in files:
        file.write_bytes(b"damaged")
    left.finish()


def test_named_racks_hold_no_part_twice_and_must_fit_the_list(lab: Lab) -> None:
    # Without the names, the copies of slices would lie on the opposite machine, which is in the same rack.
    slices = ("--checkpoint-every", 30, "--weights-every", "4checkpoints")
    cluster = Cluster(lab, 4).run_until(300, *slices, "--racks", "a,b,a,b")
    left = cluster.only([0, 2])
    refused = [left.resume(machine, "--duration", 330) for machine in left.all]
    assert [run.end() for run in refused] == [2, 2]
    assert "named for 4 machines" in "".join(run.log for run in refused)
    left.finish("--racks", "none", at_least=3000)
    assert "names with commas" in lab.call("resume", "run", "--racks", "a,,b", expect=2).stderr
