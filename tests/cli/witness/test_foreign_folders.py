"""A run's folder may be somebody else's, so its files cannot choose who gets a password or a call."""

import os

import pytest
from cluster import Cluster, as_printed, kill_all
from lab import ENDLESS
from witnesses import demand_etcd_logins, refusal, resume_all, start_etcd

WITHHELD = "goes only to an address that the command names"


@pytest.fixture
def on_etcd(lab, monkeypatch):
    """A finished run, whose witness then demands a login. The commands have the password."""
    address = start_etcd(lab)
    cluster = Cluster(lab, 2).run_until(50, "--witness", address)
    for name, value in demand_etcd_logins(address).items():
        monkeypatch.setenv(name, value)
    monkeypatch.delenv("ETCDCTL_ENDPOINTS", raising=False)
    return cluster, address


def test_a_stored_address_gets_no_password(lab, on_etcd):
    cluster, address = on_etcd
    words = ("branch", "run", "--hosts", "localhost", "--duration", 60, "--out")
    assert WITHHELD in lab.call(*words, "own", "--witness", lab.path).stderr
    assert WITHHELD in lab.call(*words, "inherited", expect=2).stderr
    assert "may have been saved further" not in lab.call(*words, "named", "--witness", address).stderr
    assert WITHHELD in refusal(resume_all(cluster, "--duration", 60))


def test_a_machine_that_comes_back_logs_in_where_the_others_command_does(on_etcd):
    cluster, address = on_etcd
    runs = resume_all(cluster, *ENDLESS, "--checkpoint-every", 30, "--witness", address)
    runs[0].when_saved_again()
    kill_all(runs[:1])
    runs[0] = cluster.resume(0)
    runs[0].when_logged("going on from")
    runs[0].when_saved_again()
    runs[0].stop()
    assert address in as_printed(runs[1])


@pytest.mark.skipif(os.geteuid() != 0, reason="needs to give a file away")
def test_another_users_folder_names_no_machines_and_no_secret(lab):
    Cluster(lab, 2).run_until(50)
    os.chown(lab.path / "run/machine-0.json", 65534, 65534)
    words = ("branch", "run", "--out", "mine", "--duration", 60, "--timeout", 1)
    assert "is another user's" in lab.call(*words, expect=2).stderr
    lab.call(*words, "--hosts", "localhost")
