"""Different releases do not run together, and say which they are."""

import os
import re

import pytest
from cluster import Cable, Cluster
from lab import MOCKS, MODEL, until
from mpi import MPIEXEC, OPEN_MPI, needs_mpi

TAG = slice(8, 12)  # Of a connection's first message.


def own_release(lab):
    return lab.call("--version").stdout.split()[1]


@pytest.mark.parametrize(
    ("tag", "name"), [(b"\xa5\7\10\11", "9.8.7"), (b"\6\0\0\0", "0.7.1 or earlier")], ids=["later", "earlier"]
)
def test_over_tcp(lab, tag, name):
    def relabel(offset, position, data):
        return data if position else data[: TAG.start] + tag + data[TAG.stop :]

    cluster = Cluster(lab, 2)
    Cable(cluster, relabel)
    first, _ = (cluster.run(machine) for machine in cluster.all)
    until(
        lambda: re.search("turned away|cannot use", first.log) or first.process.poll() is not None,
        "a verdict",
    )
    assert f"it is of spikemux {name}, and this process of {own_release(lab)}" in first.log


@needs_mpi
def test_over_mpi(lab):
    through = (MPIEXEC, "-n", 2, "env", f"LD_PRELOAD={MOCKS / 'libmpi_release.so'}")
    run = lab.start("run", MODEL, "--out", "run", through=through, env=os.environ | OPEN_MPI)
    assert run.end() == 2 and f"it is of spikemux 9.8.7, and this process of {own_release(lab)}" in run.log
    assert not (lab.path / "run").exists()
