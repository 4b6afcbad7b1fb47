"""A bad sector in report.json or machine-N.json blocks no resume, and lets none take saved steps back."""

import shutil

import pytest
from cluster import Cluster
from disk_faults import goes_on_from_the_saved_step, spoil_sectors
from gates import needs_gates

pytestmark = needs_gates
EVICTING = ("--evict-after", 60)


def spoil(lab, monkeypatch, name):
    lab.enter_context((lab.path / name).open())  # or a new file may get its inode
    spoil_sectors(lab, monkeypatch, [lab.path / name])


@pytest.mark.parametrize("name", ["report.json", "machine-2.json"])
def test_all_machines_go_on(lab, monkeypatch, name):
    cluster = Cluster(lab, 3).run_until(50, *EVICTING)
    spoil(lab, monkeypatch, f"disk2/{name}")
    cluster.resume_until(70)
    assert lab.report("disk2")["first_step"] == 500
    lab.check()


@pytest.mark.parametrize(
    "name", ["run/report.json", "run/machine-0.json", "disk2/report.json", "disk2/machine-2.json"]
)
def test_a_gathered_folder_goes_on(lab, monkeypatch, name):
    Cluster(lab, 3).run_until(50, *EVICTING)
    spoil(lab, monkeypatch, name)
    lab.call("gather", "run", "disk1", "disk2")
    goes_on_from_the_saved_step(lab)
    lab.call("resume", "run", "--duration", 80)


def test_a_copy_that_is_ahead_is_taken_in_without_its_report(lab, monkeypatch):
    Cluster(lab, 1).run_until(30)
    shutil.copytree(lab.path / "run", lab.path / "ahead")
    lab.call("resume", "ahead", "--duration", 50)
    spoil(lab, monkeypatch, "ahead/report.json")
    assert "report.json" in lab.call("gather", "run", "ahead", expect=3).stderr
    goes_on_from_the_saved_step(lab)


def test_a_resume_that_needs_the_stored_list_says_what_to_give(lab, monkeypatch):
    Cluster(lab, 2).run_until(50)
    spoil(lab, monkeypatch, "run/machine-0.json")
    assert "if that lasts, give --hosts" in lab.call("resume", "run", expect=3).stderr


def test_a_shared_folder_goes_on_as_advised(lab, monkeypatch):
    cluster = Cluster(lab, 2, shared_folder=True).run_until(50, *EVICTING)
    spoil(lab, monkeypatch, "run/machine-1.json")
    second = cluster.resume(1)
    assert second.end() == 3 and "if that lasts, remove the file" in second.log
    (lab.path / "run/machine-1.json").unlink()
    cluster.resume_until(70)
    lab.check()
