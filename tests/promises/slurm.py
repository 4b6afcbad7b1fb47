"""Runs a command beside a Slurm of one node, on a private network. Needs root, `ip` and slurm-wlm."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from processes import private_network, send, wait_until

CONFIGURATION = """
ClusterName=promises
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
FirstJobId={first_job}
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
ReturnToService=2
StateSaveLocation={folder}
SlurmdSpoolDir={folder}
TmpFS={folder}
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
NodeName={host} NodeAddr=127.0.0.1 CPUs=256
PartitionName=all Nodes=ALL Default=YES OverSubscribe=FORCE
"""


def is_idle() -> bool:
    return "idle" in subprocess.run(["sinfo"], capture_output=True, text=True).stdout


def left_on_this_network() -> list[int]:
    """A step's daemon outlives an `srun` that was killed."""
    ours, found = Path("/proc/self/ns/net").readlink(), []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (entry / "ns/net").readlink() == ours and int(entry.name) != os.getpid():
                found.append(int(entry.name))
    return found


def main() -> int:
    private_network()
    # The resolver answers Slurm only if some address is not a loopback one.
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        configuration = Path(folder) / "slurm.conf"
        # Open MPI names its shared memory by the job's number, so two of these at once must differ in it.
        values = {"host": socket.gethostname(), "folder": folder, "first_job": os.getpid() % 600 * 100 + 1}
        configuration.write_text(CONFIGURATION.format(**values))
        os.environ["SLURM_CONF"] = str(configuration)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        daemons = [subprocess.Popen([name, "-D"], **quiet) for name in ("slurmctld", "slurmd")]
        try:
            wait_until(is_idle, "Slurm to start")
            return subprocess.run(sys.argv[1:]).returncode
        finally:
            for daemon in daemons:
                daemon.terminate()
                daemon.wait()
            send(left_on_this_network(), signal.SIGKILL)


if __name__ == "__main__":
    sys.exit(main())
