"""A branch and its origin on several machines."""

from commands import ends
from lab import MODEL


def branch(cluster, machine, origin, *options):
    folder = cluster.folders[machine]
    words = ("branch", origin, "--out", folder, *cluster.host_options(machine), *options)
    return cluster.lab.start(*words, folder=folder)


def warm_up(cluster, *options, name="warm"):
    """Returns each machine's folder."""
    folders = [f"{name}{machine}" for machine in cluster.all]
    words = ("run", MODEL, "--audit", "--duration", 50, *options, "--out")
    runs = [cluster.lab.start(*words, folders[each], *cluster.host_options(each)) for each in cluster.all]
    assert ends(runs) == [0] * len(runs)
    return folders
