"""For tests of a run's witness. A Cluster gets its own in the lab's folder, where the secret is."""

import json
import os
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest
from cluster import Cluster, kill_all
from lab import ROOT, until
from ports import reserve_ports

LOST_STEPS, MISSING_DISKS, NEW_WITNESS = "--accept-lost-steps", "--accept-missing-disks", "--new-witness"
OWN = "/proc/self/cwd"  # One path, and another folder for each working folder.
WITNESS_ONLY_HERE = ("--witness", OWN)


def records_in(folder):
    return [*folder.glob("spikemux-witness-*")]


def pointers_in(folder):
    return [*folder.glob(".spikemux-user-*/spikemux-witness-*")]


def lose_records(folder):
    for record in records_in(folder):
        shutil.rmtree(record)


def lose_pointers(lab):
    """As if release 0.10.0 had run, or as if the home folder were lost too."""
    for pointer in (*pointers_in(lab.path), *pointers_in(Path.home())):
        shutil.rmtree(pointer)


def copy_records(source, target):
    """In place of those that are there."""
    lose_records(target)
    for record in records_in(source):
        shutil.copytree(record, target / record.name)


def copy_pointers(source, target):
    """Likewise."""
    for pointer in pointers_in(target):
        shutil.rmtree(pointer)
    for pointer in pointers_in(source):
        shutil.copytree(pointer, target / pointer.relative_to(source))


def refusal(runs):
    """The first one's log. All must end with status 2, and none may go on."""
    until(lambda: runs[0].process.poll() is not None or re.search("going on from|recomputing", runs[0].log))
    assert not re.search("going on from|recomputing", runs[0].log), runs[0].log
    assert [run.end() for run in runs] == [2] * len(runs)
    return runs[0].log


def resume_all(cluster, *options):
    return [cluster.resume(machine, *options) for machine in cluster.all]


def expect_kept_steps(runs, saved):
    """The witness refuses these commands, and knows at least that step."""
    log = refusal(runs)
    assert LOST_STEPS in log and "as its witness" in log
    assert int(re.search(r"saved up to step (\d+)", log)[1]) >= saved


def crash_after_saves(runs, count=2):
    """Gives the last step that was reported as saved."""
    saved = [runs[0].when_saved_again() for _ in range(count)][-1]["last_saved_step"]
    kill_all(runs)
    return saved


class UnsharedCluster(Cluster):
    """Each machine has another folder under the path of its secret, its job and its home."""

    def __init__(self, lab, machines):
        super().__init__(lab, machines)
        self.secret = f"{OWN}/secret"
        self.variables = {"HOME": OWN, "SLURM_SUBMIT_DIR": OWN}

    def start(self, machine, command, *words):
        own = self.lab.path / f"home-{machine}-{self.folders[machine]}"
        if not own.exists():
            own.mkdir()
            (own / "secret").hardlink_to(self.lab.path / "secret")
        folder = self.folders[machine]
        return self.lab.start(
            command,
            *(self.lab.path / word if word == folder else word for word in words),
            folder=folder,
            through=("env", "-C", own),
            env=os.environ | self.variables,
        )


def resume_elsewhere(cluster, *options):
    """On machines that cannot reach a WITNESS_ONLY_HERE, and so get a new one."""
    lab = cluster.lab
    (lab.path / "far-away").mkdir(exist_ok=True)
    words = (*options, "--secret-file", lab.path / cluster.secret, NEW_WITNESS, MISSING_DISKS)
    return [
        lab.start(
            *("resume", lab.path / folder, *cluster.host_options(machine), *words),
            folder=folder,
            through=("env", "-C", "far-away"),
        )
        for machine, folder in enumerate(cluster.folders)
    ]


def start_etcd(lab):
    """One real server on loopback. Gives its address as a witness."""
    program = shutil.which("etcd", path=f"{ROOT}/.tools/etcd/usr/bin:{os.environ['PATH']}")
    if not program:
        pytest.skip("needs etcd")
    port = reserve_ports(2, lab)
    clients, peers = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
    words = (
        f"--listen-client-urls={clients} --advertise-client-urls={clients} --listen-peer-urls={peers} "
        f"--initial-advertise-peer-urls={peers} --initial-cluster=default={peers} --bcrypt-cost=4"
    )
    with (lab.path / "etcd.log").open("w") as log:
        server = subprocess.Popen([program, *words.split()], cwd=lab.path, env={}, stdout=log, stderr=log)
    lab.enter_context(server)
    lab.callback(server.kill)
    return f"etcd://127.0.0.1:{port}/runs"


def demand_etcd_logins(address):
    """Gives the variables with which a command logs in."""
    url = address.replace("etcd:", "http:").removesuffix("/runs")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path, request in {
        "user/add": {"name": "root", "password": "sesame"},
        "role/add": {"name": "root"},
        "user/grant": {"user": "root", "role": "root"},
        "enable": {},
    }.items():
        opener.open(f"{url}/v3/auth/{path}", json.dumps(request).encode()).close()
    return {"ETCDCTL_USER": "root", "ETCDCTL_PASSWORD": "sesame"}


def begin(lab, disks, *options):
    """Each letter is a machine's disk. The first is the folder `run`."""
    cluster = Cluster(lab, len(disks))
    cluster.folders = ["run" if disk == disks[0] else disk for disk in disks]
    return cluster, cluster.start_endless(len(disks), *options)


def first_step_of(run):
    return int(until(lambda: re.search(r"going on from step (\d+)", run.log), "a recovery")[1])


def waiting_resume(cluster, machine):
    run = cluster.resume(machine)
    until(lambda: "waiting for" in run.log, "a wait for the others")
    return run
