"""Neurons that are placed by blocks, through moves, evictions and changes of the layout."""

import shutil

from cluster import Cluster
from lab import ENDLESS, MODEL

BLOCKS = ("--sharing", "by-block", "--threads", 1)
UNEVEN = MODEL.with_name("uneven.toml")


def test_blocks_move_away_from_a_slow_machine(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, *BLOCKS, "--checkpoint-every", 150)
    with monkeypatch.context() as environment:
        environment.setenv("SPIKEMUX_VECTORS", "off")
        slow = cluster.run(1, *options, model=UNEVEN)
    fast = cluster.run(0, *options, model=UNEVEN)
    slow.slow_down(lambda: "moving neurons" in fast.log)
    slow.when_saved_again()
    cluster.stop([fast, slow])
    assert float(lab.report()["shares"].split(",")[0]) > 1 and lab.report()["block_size"] > 1
    cluster.resume_until(lab.soon()[1])
    lab.check(model=UNEVEN)


def test_blocks_outlast_an_eviction_and_other_layouts(lab):
    cluster = Cluster(lab, 3)
    options = (*ENDLESS, *BLOCKS, "--checkpoint-every", 30, "--evict-after", 2, "--shares", "1,3,2")
    runs = [cluster.run(machine, *options) for machine in cluster.all]
    for run in runs:
        run.when_saved_again()
    runs.pop().crash()
    shutil.rmtree(lab.path / cluster.folders[2])
    for run in runs:
        run.when_logged("going on without")
        run.when_saved_again()
    cluster.stop(runs)
    assert lab.report()["block_size"] > 1
    rest = cluster.only([0, 1])
    for layout in (
        ("--sharing", "by-target"),
        ("--sharing", "by-block", "--processes", 4, "--shares", "1,1,2,1"),
    ):
        duration = lab.soon()
        assert [run.end() for run in [rest.resume(each, *duration, *layout) for each in rest.all]] == [0, 0]
    lab.check()
