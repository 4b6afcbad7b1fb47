"""Runs of earlier releases meet new and old disks, and the commands that began them."""

import errno
import json
import shutil

import pytest
from cluster import Cluster
from commands import ends
from earlier import (
    ACCEPT,
    CONTINUED,
    CONTINUED_BY_OWN_RELEASE,
    DATA,
    DOUBT,
    earlier_model,
    files_of,
    manifest_of,
    stored,
)
from gates import Gates, needs_gates
from lab import until
from witnesses import MISSING_DISKS, resume_all


@pytest.mark.parametrize("shared_folder", [False, True])
def test_machines_convert_a_run_alike_and_go_on_to_the_record_of_0_5_1(lab, shared_folder):
    cluster = Cluster(lab, 3 if shared_folder else 2, shared_folder)
    for each in [0] if shared_folder else cluster.all:
        stored(lab, f"0.5.1/host{each}", cluster.folders[each])
    word = ["--accept-missing-disks"] * shared_folder  # which has only one of the two disks
    assert set(ends([cluster.resume(each, "--duration", 450, ACCEPT, *word) for each in cluster.all])) == {0}
    for folder in cluster.folders:
        assert lab.report(folder)["first_step"] == 200
        assert CONTINUED["0.5.1/host0"].items() <= lab.report(folder).items()
        assert manifest_of(lab.path / folder) == manifest_of(lab.path / "run")


@pytest.mark.parametrize("shared_folder", [False, True])
def test_machines_convert_a_safe_run_unasked(lab, shared_folder):
    cluster = Cluster(lab, 3 if shared_folder else 2, shared_folder)
    stored(lab, "0.5.1/static")
    saved = lab.report()["last_step"]
    cluster.resume_until(450, "--processes", 3)
    assert not any(DOUBT in command.log for command in lab.commands)
    for folder in cluster.folders:
        assert lab.report(folder)["first_step"] == saved
        assert CONTINUED["0.5.1/static"].items() <= lab.report(folder).items()
        assert manifest_of(lab.path / folder) == manifest_of(lab.path / "run")


def test_machines_of_0_6_0_may_leave_unless_they_are_neighbours(lab):
    for each in range(4):
        stored(lab, f"0.6.0/host{each}", f"host{each}")
    cluster = Cluster(lab, 2)
    for other, status in ("host1", 2), ("host2", 0):
        cluster.folders = ["host0", other]
        assert set(ends(resume_all(cluster, "--duration", 450, MISSING_DISKS))) == {status}
    assert lab.report("host0")["first_step"] == 200
    assert CONTINUED_BY_OWN_RELEASE["0.6.0/host0"].items() <= lab.report("host0").items()


@pytest.mark.parametrize("release, accept", [("0.5.1", [ACCEPT]), ("0.6.0", [])])
def test_another_list_loses_no_earlier_releases_save_unasked(lab, release, accept):
    for copy in list(stored(lab, f"{release}/host0").glob("checkpoints/*/copy*")):
        copy.unlink()
    cluster = Cluster(lab, 4)
    for options, status in ([], 2), (["--accept-lost-steps"], 0):
        runs = [
            cluster.resume(each, "--duration", 30, "--processes", 4, *accept, *options)
            for each in cluster.all
        ]
        assert set(ends(runs)) == {status}
    assert lab.report()["first_step"] == 0


@pytest.mark.parametrize("name, option", [("silent", "--set=stimulus.1.rate=0"), ("shifted", ACCEPT)])
def test_a_new_disk_with_the_origin_joins_a_branch_that_has_no_first_twins(lab, name, option):
    cluster = Cluster(lab, 2)
    shutil.copytree(DATA / f"earlier-mistakes/delayed-{name}", lab.path / "run")
    runs = []
    for each, folder in enumerate(cluster.folders):
        origin = shutil.copytree(DATA / "earlier-mistakes/delayed", lab.path / f"origin{each}")
        words = ("--resume", "--set=stimulus.0.delay=2", option, "--duration", 60, "--processes", 2)
        runs.append(
            lab.start("branch", origin, "--out", folder, *words, *cluster.host_options(each), folder=folder)
        )
    assert set(ends(runs)) == {0}
    digests = json.loads((DATA / "earlier-mistakes/continued.json").read_text())
    assert lab.report()["record_digest"] == digests[f"delayed-{name}"]


@pytest.mark.parametrize("with_origin", "ab")
def test_all_machines_keep_a_reason_that_only_one_has_found(lab, with_origin):
    cluster = Cluster(lab, 2)
    cluster.folders = ["a/run", "b/run"]
    for folder in cluster.folders:
        shutil.copytree(DATA / "earlier-mistakes/delayed-longer", lab.path / folder)
    shutil.copytree(DATA / "earlier-mistakes/delayed-shifted", lab.path / with_origin / "delayed-shifted")
    assert set(
        ends([cluster.resume(each, "--duration", 60, "--processes", 2, ACCEPT) for each in cluster.all])
    ) == {0}
    for folder in cluster.folders:
        assert lab.status(folder).get("earlier_results", "").count("shifted the train") == 1


def test_a_refusal_leaves_a_shared_folder_as_it_was(lab):
    cluster = Cluster(lab, 3, shared_folder=True)
    before = files_of(stored(lab, "0.5.1/edges"))
    assert ends([cluster.resume(each, "--duration", 1, ACCEPT) for each in cluster.all]) == [2, 2, 2]
    assert files_of(lab.path / "run") == before


@pytest.mark.parametrize("kept", [0, 1])
@pytest.mark.parametrize("name", ["0.4.0/planes-branch", "0.4.0/noise", "0.4.0/nested/third", "0.2.1-jumps"])
def test_a_new_disk_gets_the_converted_run_with_its_mark(lab, name, kept):
    cluster = Cluster(lab, 2)
    old = stored(lab, name, cluster.folders[kept])
    before = files_of(old)
    new = cluster.resume(1 - kept, "--duration", 450)
    refused = cluster.resume(kept, "--duration", 450)
    assert refused.end() == 2 and ACCEPT in refused.log and files_of(old) == before
    word = [MISSING_DISKS] * name.startswith("0.2.1")  # Its marks do not say that it had only one disk.
    assert ends([new, cluster.resume(kept, "--duration", 450, ACCEPT, *word)]) == [0, 0]
    for folder in cluster.folders:
        assert lab.report(folder)["first_step"] > 0
        assert CONTINUED[name].items() <= lab.report(folder).items()
        assert DOUBT in lab.call("spikes", folder).stderr


@pytest.mark.parametrize("kept", [0, 1])
@pytest.mark.parametrize("name", ["0.4.0/round-jumps", "0.5.1/static"])
def test_the_same_command_goes_on_with_a_new_disk(lab, name, kept):
    cluster = Cluster(lab, 2)
    stored(lab, name, cluster.folders[kept])
    model = stored(lab, name, "right") / "model/model.toml"
    lab.call("resume", "right", "--duration", 90, ACCEPT)
    words = ("--duration", 90, "--resume", "--timeout", 20, ACCEPT)
    assert ends([cluster.run(each, *words, model=model) for each in cluster.all]) == [0, 0]
    assert lab.report()["first_step"] > 0
    lab.call("compare", "right", "run")

    shutil.rmtree(lab.path / "disk1")
    first = cluster.run(0, *words, model=model)
    assert cluster.run(1, *words, "--seed", 99, model=model).end() == 2
    assert ends([first, cluster.resume(1)]) == [0, 0]


def test_the_command_to_go_on_keeps_the_option(lab):
    stored(lab, "0.4.0/trained")
    alone = Cluster(lab, 2).resume(0, "--timeout", 1, ACCEPT)
    assert alone.end() == 3 and ACCEPT in alone.log.partition("to go on: ")[2]


@needs_gates
def test_a_crash_that_leaves_one_machine_converted_costs_nothing(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 2)
    folders = [stored(lab, "0.4.0/right-branches/third", folder) for folder in cluster.folders]
    with gates.closed("sync", "/run/run.json") as reached:
        runs = [cluster.resume(each, ACCEPT) for each in cluster.all]
        reached()
        until(lambda: manifest_of(folders[1])["format"] == 5)
        for run in runs:
            run.process.kill()
            run.end()
    assert manifest_of(folders[0])["format"] == 2
    assert ends([cluster.resume(each, "--duration", 70, ACCEPT) for each in cluster.all]) == [0, 0]
    assert lab.report()["earlier_results"] == lab.report("disk1")["earlier_results"]


@needs_gates
def test_a_new_disk_goes_on_after_a_failure_between_an_old_model_and_its_run_json(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    stored(lab, "0.3.0/saved")
    words = ("--duration", 500, "--timeout", 20, ACCEPT)
    first = cluster.resume(0, *words)
    with Gates(lab, monkeypatch).closed("sync", "disk1/run.json", error=errno.ENOSPC):
        assert cluster.resume(1, *words).end() == 3
    assert (lab.path / "disk1/model").exists() and not (lab.path / "disk1/run.json").exists()
    first.process.kill()
    first.end()
    assert ends([cluster.resume(each, *words) for each in cluster.all]) == [0, 0]


@pytest.mark.parametrize(("name", "cause"), [("gains", "another origin"), ("restarts", "restarts other")])
def test_a_branch_whose_machines_differed_does_not_go_on(lab, name, cause):
    cluster = Cluster(lab, 2)
    stored(lab, f"0.4.0/mixed-{name}/host0", "run")
    stored(lab, f"0.4.0/mixed-{name}/host1", "disk1")
    runs = [cluster.resume(each, "--duration", 50, ACCEPT) for each in cluster.all]
    until(lambda: any(run.process.poll() is not None for run in runs))
    assert any(run.process.returncode == 2 and cause in run.log for run in runs)


def test_a_disk_of_an_early_release_rejoins_with_every_file_damaged(lab):
    cluster = Cluster(lab, 2)
    for each in cluster.all:
        stored(lab, f"0.2.1/host{each}", cluster.folders[each])
    cluster.finish(ACCEPT, at_least=602, model=earlier_model(lab))
    for file in (lab.path / "disk1").rglob("*"):
        if file.is_file():
            file.write_bytes(bytes(file.stat().st_size))
    second = cluster.resume(1, "--duration", 200)
    first = cluster.resume(0, "--duration", 200)
    assert second.end() == 0 and first.end() == 0
    assert lab.report()["first_step"] > 602
    lab.check(model=earlier_model(lab))
