"""Starts ranks through Open MPI or MPICH."""

import os
import shutil
import signal
import subprocess

import pytest
from lab import SANITIZED, send

MPIEXEC = os.environ.get("SPIKEMUX_MPIEXEC")
needs_mpi = pytest.mark.skipif(
    not MPIEXEC or SANITIZED, reason="needs MPI, and MPI is not clean under sanitizers"
)
OPEN_MPI = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_MCA_btl": "self,vader",
}

MPICH = shutil.which("mpirun.mpich")
HERE = ("-launcher", "fork", "-hosts", "127.0.0.1", "-localhost", "127.0.0.1")
needs_mpich = pytest.mark.skipif(not MPICH, reason="needs MPICH")


def is_open_mpi():
    return "Open" in subprocess.run([MPIEXEC, "--version"], capture_output=True, text=True).stdout


def mpirun(lab, ranks, *words):
    command = lab.start(*words, through=(MPIEXEC, "-n", ranks), env=os.environ | OPEN_MPI)
    lab.callback(lambda: send((lab.status() or {"pids": []})["pids"], signal.SIGKILL))
    return command


def variables_for_nodes(lab):
    """They make each name in mpirun's --host a daemon of Open MPI, with the folder $NODE."""
    if not is_open_mpi():
        pytest.skip("needs Open MPI")
    agent = lab.path / "agent"
    if not agent.exists():
        agent.write_text(
            f'#!/bin/sh\nexport NODE={lab.path}/$1; shift; mkdir -p $NODE; TMPDIR=$NODE exec sh -c "$*"\n'
        )
        agent.chmod(0o755)
    settings = {"plm_rsh_agent": str(agent), "plm_rsh_no_tree_spawn": "1", "btl": "self,tcp", "pml": "ob1"}
    settings |= {"oob_tcp_if_include": "lo", "btl_tcp_if_include": "lo", "if_base_do_not_resolve": "1"}
    settings |= {"rtc": "^hwloc"}  # whose shared memory the daemons of one machine would take from each other
    return OPEN_MPI | {f"OMPI_MCA_{name}": value for name, value in settings.items()}


def on_nodes(lab, nodes, *words, workplace="$NODE"):
    """One rank for each entry of `nodes`, which are daemons of Open MPI with a working folder each."""
    variables = os.environ | variables_for_nodes(lab)
    through = (
        MPIEXEC,
        "--bind-to",
        "none",
        "--host",
        ",".join(nodes),
        "sh",
        "-c",
        f'cd {workplace}; exec "$@"',
        "sh",
    )
    job = lab.start(*words, through=through, env=variables, folder=f"{nodes[0]}/run")
    for node in nodes:
        lab.callback(
            lambda node=node: send((lab.status(f"{node}/run") or {"pids": []})["pids"], signal.SIGKILL)
        )
    return job


def container():
    words = ("unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child")
    if subprocess.run([*words, "true"]).returncode != 0:
        pytest.skip("needs process ids of its own")
    return words
