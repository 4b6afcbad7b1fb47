"""Runs a command beside a Slurm of one node, on a private network. Needs root, `ip` and slurm-wlm."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from processes import CLONE_NEWNS, private_network, send, unshare, wait_until

CONFIGURATION = """
ClusterName=promises
SlurmctldHost=head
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
SlurmdSpoolDir={folder}/%n
TmpFS={folder}/%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
NodeName=node[1-{nodes}] CPUs=256
PartitionName=all Nodes=ALL Default=YES OverSubscribe=FORCE
"""
QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def execute(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True)


def ask(*words):
    return subprocess.run(words, capture_output=True, text=True).stdout.strip()


def named(name, command):
    return ["unshare", "--uts", "sh", "-c", f"hostname {name} && exec {command}"]


class Node:
    """A slurmd with a name and a network of its own."""

    def __init__(self, number, folder):
        self.name = f"node{number}"
        (folder / self.name).mkdir()
        self._keeper = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        network = Path(f"/proc/{self._keeper.pid}/ns/net")
        wait_until(lambda: not network.samefile("/proc/self/ns/net"), "a network")
        self._network = network.readlink()
        inside = f"nsenter --target {self._keeper.pid} --net"
        execute(
            f"ip link add {self.name} master switch up type veth peer name eth0 netns {self._keeper.pid}",
            f"{inside} ip link set lo up",
            f"{inside} ip link set eth0 up",
            f"{inside} ip address add 192.0.2.{number}/24 dev eth0",
        )
        self._daemon = subprocess.Popen([*inside.split(), *named(self.name, "slurmd -D")], **QUIET)

    def processes(self, program=None):
        """All that were started on its network, but for the one that keeps that."""
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_here = (entry / "ns/net").readlink() == self._network and int(
                    entry.name
                ) != self._keeper.pid
                if is_here and program in (None, (entry / "comm").read_text().strip()):
                    found.append(int(entry.name))
        return found

    def cut_off(self):
        execute(f"ip link set {self.name} nomaster")

    def lose_power(self):
        self.cut_off()
        while left := self.processes():
            send(left, signal.SIGKILL)

    def close(self):
        self.lose_power()
        self._daemon.wait()
        self._keeper.kill()
        self._keeper.wait()


@contextlib.contextmanager
def slurm_cluster(size) -> Iterator[list[Node]]:
    private_network()
    unshare(CLONE_NEWNS)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        addresses = [f"192.0.2.{number} node{number}\n" for number in range(1, size + 1)]
        (folder / "hosts").write_text("127.0.0.1 localhost\n192.0.2.254 head\n" + "".join(addresses))
        execute(
            "mount --make-rprivate /",
            f"mount --bind {folder}/hosts /etc/hosts",
            "ip link add switch up type bridge",
            "ip link set switch address 02:00:00:00:00:01",  # or it changes with its ports
            "ip address add 192.0.2.254/24 dev switch",
        )
        stack.callback(execute, "umount /etc/hosts")
        # Open MPI names its shared memory by the job's number, so two of these at once must differ in it.
        values = {"folder": folder, "nodes": size, "first_job": os.getpid() % 600 * 100 + 1}
        (folder / "slurm.conf").write_text(CONFIGURATION.format(**values))
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
        controller = stack.enter_context(subprocess.Popen(named("head", "slurmctld -D"), **QUIET))
        stack.callback(controller.kill)
        nodes = [stack.enter_context(contextlib.closing(Node(i + 1, folder))) for i in range(size)]
        wait_until(lambda: ask("sinfo", "--noheader", "--format=%t") == "idle", "Slurm to start")
        yield nodes


if __name__ == "__main__":
    with slurm_cluster(1):
        sys.exit(subprocess.run(sys.argv[1:]).returncode)
