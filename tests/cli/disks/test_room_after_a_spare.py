"""A recovery that takes a spare in leaves each disk of the planned size the room to go on."""

import shutil
from statistics import mean

from budgets import network, on_all, planned
from cluster import Cluster, kill_all
from evicting import WAITS
from known_bugs import demand, open_bug
from lab import ENDLESS

SLICES = ("--checkpoint-every", 15, "--weights-every", "8checkpoints")
NO_SAVES = ("--checkpoint-every", 1_500_000)


def bytes_of_slices(folder):
    return sum(file.stat().st_size for file in folder.glob("checkpoints/slices/*/*.state"))


@open_bug(2866, "two disks get the lost machine's slices and its partner's, and the spare hardly any")
def test_a_spares_recovery_keeps_the_disks_about_even(lab):
    working, lost = 7, 1
    (lab.path / "m.toml").write_text(network(targets=20 * working))
    room = planned(lab, *SLICES, "--processes", working, "--disks", working)
    cluster = Cluster(lab, working + 1)
    on_all(cluster, *SLICES, "--spares", 1, "--evict-after", 5, "--disk-budget", room)
    # Nothing more is saved, so the time of the loss does not change the files.
    runs = [cluster.resume(each, *ENDLESS, *NO_SAVES) for each in cluster.all]
    for run in runs[:working]:
        run.when_logged("going on from step 1800")
    runs[-1].when_logged(WAITS)
    kill_all([runs.pop(lost)])
    shutil.rmtree(lab.path / cluster.folders[lost])
    runs[-1].when_logged("going on from step 1800")
    kill_all(runs)
    held = [bytes_of_slices(lab.path / run.folder) for run in runs]
    demand(max(held) < 1.4 * mean(held), f"{held} in a room of {room}")
