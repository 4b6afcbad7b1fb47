"""Machines that wait outside a run, and take the places of evicted ones without a person."""

import contextlib
import re
import shutil
import time

import pytest
from cluster import Cluster, as_printed, kill_all, with_shorter_list
from commands import ends
from evicting import EVICT, WAITS, begin_with_spares
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, until
from witnesses import (
    LOST_STEPS,
    MISSING_DISKS,
    NEW_WITNESS,
    crash_after_saves,
    expect_kept_steps,
    lose_records,
    records_in,
    resume_all,
)


def when_taken_in(run, saved):
    run.when_logged("going on from step")
    assert int(re.search(r"going on from step (\d+)", run.log)[1]) >= saved
    run.when_saved_again()


def finish(cluster):
    """Only the machines that simulate write a report."""
    lab = cluster.lab
    duration = lab.soon(*(folder for folder in cluster.folders if lab.status(folder)))
    assert not any(ends([cluster.resume(each, *duration) for each in cluster.all]))
    lab.check()


@pytest.mark.parametrize(("shared_folder", "lost"), [(False, 0), (False, 2), (True, 1)])
def test_an_evicted_machine_that_is_resumed_is_taken_back(lab, shared_folder, lost):
    cluster = Cluster(lab, 3, shared_folder)
    runs = begin_with_spares(cluster, 0)
    kill_all([runs[lost]])
    other = runs[lost - 1]
    other.when_logged("spikemux: going on without")
    saved = other.when_saved_again()["last_saved_step"]
    assert cluster.resume(lost, "--routing", "routed").end() == 2
    runs[lost] = cluster.resume(lost)
    when_taken_in(runs[lost], saved)
    assert "evicted" not in other.when_saved_again()
    cluster.stop(runs)
    cluster.finish()


@pytest.mark.parametrize(("machines", "shared_folder"), [(3, False), (4, True)])
def test_a_spare_takes_a_lost_machines_place_and_that_one_becomes_the_spare(lab, machines, shared_folder):
    cluster = Cluster(lab, machines, shared_folder)
    runs = begin_with_spares(cluster, 1)
    for lost, spare in ((1, machines - 1), (0, 1)):
        saved = runs[lost].when_saved_again()["last_saved_step"]
        kill_all([runs[lost]])
        if not shared_folder:
            shutil.rmtree(lab.path / cluster.folders[lost])
        when_taken_in(runs[spare], saved)
        runs[lost] = cluster.resume(lost)
        runs[lost].when_logged(WAITS)
    cluster.stop(runs)
    assert "stopped without this machine" in runs[0].log
    saved = lab.status(cluster.folders[1])["last_saved_step"]
    finish(cluster)
    working = machines - 1 if shared_folder else machines  # the first, and all whose disks have the state
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (saved, working)


@pytest.mark.parametrize("shared_folder", [False, True])
def test_spares_that_were_not_needed_end_with_the_run(lab, shared_folder):
    cluster = Cluster(lab, 4, shared_folder).run_until(50, "--spares", 2, *EVICT)
    assert lab.report()["layout"]["hosts"] == 2 and lab.status()["state"] == "finished"
    cluster.resume_until(70, "--spares", 0)
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (500, 4)
    lab.check()


def test_gathering_a_spares_folder_is_no_error(lab):
    folders = Cluster(lab, 3).run_until(60, "--spares", 1, *EVICT).folders
    assert f"took in 0 files of {folders[2]}" in lab.call("gather", *folders).stderr
    lab.call("resume", folders[0], "--duration", 90, "--hosts", "localhost")
    lab.check()


def test_no_disk_with_the_saved_state_is_left_out_of_a_start(lab):
    cluster = Cluster(lab, 4)
    runs = begin_with_spares(cluster, 2)
    for lost, spare in ((1, 2), (0, 3)):
        kill_all([runs[lost]])
        when_taken_in(runs[spare], 0)
    cluster.stop(runs[2:])
    saved = lab.status("disk2")["last_saved_step"]
    duration = lab.soon("disk2")

    def damage(folder):
        for file in lab.path.glob(f"{folder}/checkpoints/*/*.state"):
            file.write_bytes(b"damaged")

    damage("disk2")
    words = [
        (cluster.folders[each], "--out", f"branch{each}", *cluster.host_options(each)) for each in cluster.all
    ]
    assert not any(ends([lab.start("branch", *each, *duration, "--timeout", 30) for each in words]))
    assert lab.report("branch0")["first_step"] == saved
    assert not any(ends(resume_all(cluster, *duration, "--timeout", 30)))
    assert lab.report()["first_step"] == saved
    lab.check()
    damage("run")
    finish(cluster)
    assert lab.report()["first_step"] > saved and lab.report()["layout"]["hosts"] == 3


def test_a_resume_that_asks_for_more_spares_gets_them(lab):
    cluster = Cluster(lab, 3).run_until(20, *EVICT)
    cluster.resume_until(40, "--spares", 1)
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (200, 2)


def test_a_spare_does_not_keep_the_users_word_for_later(lab):
    cluster = Cluster(lab, 4).run_until(20, "--checkpoint-every", 30, "--spares", 2, *EVICT)
    lose_records(lab.path)
    runs = resume_all(cluster, *ENDLESS, NEW_WITNESS, MISSING_DISKS, LOST_STEPS)
    runs[0].when_saved_again()
    for run in runs[2:]:
        run.when_logged(WAITS)
    runs[3].stop()
    assert not {NEW_WITNESS, MISSING_DISKS, LOST_STEPS} & {*as_printed(runs[3])}
    kill_all([runs[1]])
    (record,) = records_in(lab.path)
    record.rename(lab.path / "unmounted")
    until(
        lambda: "going on from" in runs[2].log or "record is missing" in runs[0].log.partition("taking in")[2]
    )
    assert not records_in(lab.path)
    (lab.path / "unmounted").rename(record)
    when_taken_in(runs[2], 200)


def test_a_machine_that_dies_while_the_witness_is_away_is_replaced_once_that_is_back(lab):
    runs = begin_with_spares(Cluster(lab, 3), 1)
    (record,) = records_in(lab.path)
    record.rename(lab.path / "unmounted")
    runs[0].when_logged("record is missing")
    saved = runs[0].status()["last_saved_step"]
    kill_all([runs[1]])
    runs[0].when_logged("taking in")
    (lab.path / "unmounted").rename(record)
    when_taken_in(runs[2], saved)


def test_a_returned_spare_does_not_leave_the_run_with_one_disk(lab):
    cluster = Cluster(lab, 3)
    cluster.folders = ["run", "other", "run"]
    runs = begin_with_spares(cluster, 1)
    kill_all([runs[0]])
    when_taken_in(runs[2], 0)
    runs[0] = cluster.resume(0)
    runs[0].when_logged(WAITS)
    kill_all([runs[1]])
    until(lambda: "taking in" in runs[0].log or "all share one folder" in runs[2].log)
    assert "taking in" not in runs[0].log


def test_nor_does_the_choice_of_spares_at_a_start(lab):
    cluster = Cluster(lab, 3)
    cluster.folders = ["run", "run", "other"]
    cluster.run_until(20, "--spares", 1, *EVICT)
    shutil.rmtree(lab.path / "run")
    cluster.resume_until(40)
    assert lab.report()["first_step"] == 200


def test_a_spares_folder_does_not_pass_for_a_run_that_has_saved_nothing(lab):
    cluster = Cluster(lab, 3)
    runs = begin_with_spares(cluster, 1)
    saved = crash_after_saves(runs)
    for folder in cluster.folders[:2]:
        shutil.rmtree(lab.path / folder)
    runs = resume_all(cluster, "--duration", 20)
    expect_kept_steps(runs, saved)
    cluster.resume_until(20, LOST_STEPS)
    lab.check()


def test_a_start_that_lacks_saved_state_is_refused_as_without_spares(lab):
    cluster = Cluster(lab, 3).run_until(20, "--spares", 1, *EVICT)
    for folder in cluster.folders[:2]:
        shutil.rmtree(lab.path / folder / "checkpoints")
    runs = resume_all(cluster, "--duration", 40)
    expect_kept_steps(runs, 200)
    cluster.resume_until(40, LOST_STEPS)
    lab.check()


def test_the_list_that_a_failed_start_prints_has_its_own_spares_and_racks(lab):
    cluster = Cluster(lab, 3).run_until(20, "--spares", 1, "--racks", "a,b,c", *EVICT)
    runs = [cluster.resume(each, "--duration", 40, "--timeout", 1) for each in (0, 1)]
    assert ends(runs) == [3, 3]
    assert ends([with_shorter_list(run, "--timeout", 60) for run in runs]) == [0, 0]
    assert (lab.report()["first_step"], lab.report()["options"]["racks"]) == (200, "a,b")


@needs_gates
def test_a_spare_that_loads_the_model_while_the_others_finish_leaves_their_report(lab, monkeypatch):
    cluster, gates = Cluster(lab, 3, shared_folder=True), Gates(lab, monkeypatch)
    with contextlib.ExitStack() as loading:
        with gates.closed("write", "report.json") as is_reporting:
            runs = [cluster.run(each, "--duration", 20, "--spares", 1, *EVICT) for each in cluster.all]
            runs[2].when_logged(WAITS)
            is_reporting()
            kill_all([runs.pop()])
            # It has checked the model's copy by then, and reads that again once it has the terms.
            with gates.closed("sync", "checkpoints") as is_surveying:
                spare = cluster.resume(2)
                is_surveying()
                is_loading = loading.enter_context(gates.closed("read", "model/model.toml"))
            is_loading()
        assert ends(runs) == [0, 0]
    assert spare.end() == 0
    assert lab.status()["state"] == "finished" and lab.report()["last_step"] == 200


@needs_gates
def test_no_machine_is_taken_in_after_the_last_save(lab, monkeypatch):
    cluster, gates = Cluster(lab, 3).run_until(20, *EVICT), Gates(lab, monkeypatch)
    with gates.closed("write", "report.json") as is_reporting:
        with gates.closed("sync", "disk1/checkpoints/step00000003") as is_saving:
            runs = resume_all(cluster, "--duration", 40, "--checkpoint-every", 15)
            is_saving()
            kill_all([runs[1]])
        with gates.closed("sync", "/step0000000400-parts2") as is_saving:
            is_saving()
            runs[1] = cluster.resume(1)
            runs[1].when_logged(WAITS)
        is_reporting()
        time.sleep(1)  # for the launchers to see the save
    assert not any(ends(runs)) and "taking in" not in runs[0].log


@pytest.mark.parametrize(
    ("options", "reason"), [((1,), "needs --evict-after"), ((2, *EVICT), "fewer than two")]
)
def test_useless_spares_are_refused(lab, options, reason):
    cluster = Cluster(lab, 3)
    runs = [cluster.run(each, "--spares", *options) for each in cluster.all]
    assert ends(runs) == [2] * 3 and reason in runs[0].log


def test_gathering_the_folder_of_a_spare_that_never_got_the_model_is_no_error(lab):
    cluster = Cluster(lab, 2)
    assert cluster.resume(1, "--timeout", 1).end() == 3
    lab.call("run", MODEL, "--out", "run", "--duration", 20)
    assert "disk1 has not taken part" in lab.call("gather", "run", "disk1").stderr
