"""Drawn groups of ranks and machines that see one folder, and then the loss of one of those folders."""

import shutil

from cluster import Cluster
from commands import ends
from lab import MODEL
from mpi import needs_mpi, on_nodes
from seeds import seeds

OPTIONS = ("--threads", 1, "--checkpoint-every", 20)


def lose_a_disk(lab, draw, folders):
    if len(disks := sorted(set(folders))) > 1:
        print("loses", lost := draw.choice(disks))
        shutil.rmtree(lab.path / lost)


@seeds(4)
def test_machines_may_share_folders_in_any_groups(lab, draw):
    cluster = Cluster(lab, draw.randint(2, 5))
    cluster.folders = [f"disk{draw.randrange(3)}" for _ in cluster.all]
    for duration, first_step in ((50, 0), (90, 500), (130, 900)):
        print(cluster.folders)
        options = (*OPTIONS, "--duration", duration, "--processes", len(cluster.all) + draw.randrange(3))
        commands = [cluster.run(machine, *options, "--resume") for machine in cluster.all]
        assert not any(ends(commands))
        assert lab.report(cluster.folders[0])["first_step"] == first_step
        lab.check(cluster.folders[0])
        lose_a_disk(lab, draw, cluster.folders)
        draw.shuffle(cluster.folders)


@needs_mpi
@seeds(8)
def test_ranks_keep_what_is_saved_or_are_refused(lab, draw):
    """The ranks of one node must share a folder."""
    nodes = sorted(draw.choice("abc") for _ in range(draw.randint(2, 4)))
    disks = {node: draw.randrange(3) for node in nodes}
    folders = [f"disk{disks[node]}/run" for node in nodes]
    if draw.random() < 0.4:
        rank = draw.randrange(len(nodes))
        nodes.insert(rank, nodes[rank])
        folders.insert(rank + draw.randrange(2), "own/run")
    print(nodes, folders)
    for rank, folder in enumerate(folders):
        (lab.path / folder).parent.mkdir(exist_ok=True)
        (lab.path / f"rank{rank}").symlink_to((lab.path / folder).parent)
    is_split = len(set(zip(nodes, folders, strict=True))) > len(disks)
    for duration, first_step in ((50, 0), (90, 500)):
        words = ("run", MODEL, "--out", "run", *lab.audit, "--resume", *OPTIONS, "--duration", duration)
        job = on_nodes(lab, nodes, *words, workplace=f"{lab.path}/rank$OMPI_COMM_WORLD_RANK")
        if is_split:
            assert job.end() == 2 and "both run on" in job.log
            assert not any((lab.status(folder) or {}).get("last_saved_step") for folder in folders)
            return
        assert job.end() == 0
        assert lab.report(folders[0])["first_step"] == first_step
        lab.check(folders[0])
        lose_a_disk(lab, draw, folders)
