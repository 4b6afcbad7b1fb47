"""Branches from checkpoints that a run has kept, and from a run that is going on."""

import os
import re
import shutil
import signal

import pytest
from cluster import Cluster, kill_all
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, send, until
from sweep import arm


def check_branch(lab, origin, step, *options):
    """With the same model, it must equal the reference from time 0, with the learned weights."""
    out = f"from-{origin}-{step}"
    lab.call("branch", origin, "--out", out, "--from-step", step, "--duration", step // 10 + 20, *options)
    assert lab.report(out)["first_step"] == step
    lab.check(out)


@pytest.mark.parametrize("weights_every", ["checkpoint", "4checkpoints", 20])
def test_a_branch_begins_at_any_kept_step(lab, weights_every):
    saving = ("--checkpoint-every", 9, "--weights-every", weights_every, "--keep-every", 50)
    lab.call("run", MODEL, "--out", "run", "--duration", 120, "--processes", 2, *saving)
    lab.call("resume", "run", "--duration", 250, "--processes", 3)
    lab.check()
    assert lab.status()["kept_steps"] == [501, 1002, 1500, 2001, 2500]
    for step in (501, 1500):
        check_branch(lab, "run", step, "--processes", 2)

    shutil.rmtree(lab.path / "run/checkpoints/kept/step0000001002")
    refusal = lab.call("branch", "run", "--out", "no", "--from-step", 1002, expect=2).stderr
    assert "`status` lists any steps that it has kept" in refusal
    assert "--keep-every never" in lab.call("resume", "run", "--checkpoint-every", "never", expect=2).stderr


def test_automatic_saves_keep_the_same_steps_through_a_crash(lab):
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--keep-every", 300)
    run.when(lambda s: len(s.get("kept_steps", [])) >= 2, "two kept steps")
    run.crash()
    lab.finish()
    last = lab.report()["last_step"]
    assert lab.status()["kept_steps"] == list(range(3000, last + 1, 3000))
    check_branch(lab, "run", 3000)


def test_a_run_that_is_going_on_can_be_branched(lab):
    run = lab.start_endless(2, "--weights-every", "4checkpoints", "--keep-every", 60_000)
    run.when_saved_again()
    assert "in use" in lab.call("branch", "run", "--out", "no", "--from-step", 300, expect=2).stderr
    branch = lab.start("branch", "run", "--out", "new", folder="new")
    branch.when_saved_again()
    branch.stop()
    step = lab.report("new")["first_step"]
    assert f"now kept in run/checkpoints/kept/step{step:010}" in branch.log
    run.when_saved_again()
    run.when_saved_again()  # By now it has removed its own names of those files.
    check_branch(lab, "run", step)
    run.stop()


def test_a_budget_counts_what_is_kept_and_plan_foresees_it(lab):
    options = ("--duration", 3000, "--keep-every", 30, "--threads", 1)

    def planned(*words):
        return lab.call("plan", MODEL, *words).stdout.rpartition("--disk-budget ")[2].split()[0]

    lab.call("run", MODEL, "--out", "run", *options, "--disk-budget", planned(*options))
    assert len(lab.status()["kept_steps"]) == 100
    unplanned = planned("--duration", 3000, "--threads", 1)
    done = lab.call("run", MODEL, "--out", "tight", *options, "--disk-budget", unplanned, expect=None)
    assert done.returncode != 0 and "budget" in done.stderr


def test_a_kept_step_of_a_live_cluster_outlasts_a_lost_disk(lab):
    origin = Cluster(lab, 3)
    runs = origin.start_endless(3, "--weights-every", "4checkpoints", "--keep-every", 150)
    runs[0].when(lambda s: s["last_saved_step"] > 3000, "a later save")
    kill_all(runs[1:2])
    shutil.rmtree(lab.path / "disk1")
    runs[1] = origin.resume(1)
    runs[1].when_saved_again()

    branch = Cluster(lab, 3)
    branch.folders = [f"branch{each}" for each in branch.all]

    def start(machine, *words):
        places = (origin.folders[machine], "--out", branch.folders[machine], *branch.host_options(machine))
        return branch.start(machine, "branch", *places, "--duration", 200, *words)

    refused = start(0)
    assert refused.end() == 2 and "--from-step" in refused.log
    assert [each.end() for each in [start(machine, "--from-step", 1500) for machine in branch.all]] == [0] * 3
    assert lab.report("branch0")["first_step"] == 1500
    lab.check("branch0")
    runs[0].when_saved_again()


@pytest.mark.parametrize("trouble", ["may evict", "damaged", "no command"])
def test_the_origins_later_steps_do_not_bar_a_kept_one(lab, trouble):
    options = ("--evict-after", 60) if trouble == "may evict" else ()
    origin = Cluster(lab, 3).run_until(90, "--keep-every", 30, *options)
    if trouble == "damaged":
        for manifest in (lab.path / "disk1").glob("run.json*"):
            manifest.write_text("damaged")
    branch = Cluster(lab, 3)
    branch.folders = [f"branch{each}" for each in branch.all]

    def start(machine):
        if trouble == "no command" and machine == 1:
            return branch.resume(machine)
        places = (origin.folders[machine], "--out", branch.folders[machine], *branch.host_options(machine))
        return branch.start(machine, "branch", *places, "--from-step", 300)

    assert [each.end() for each in [*map(start, branch.all)]] == [0] * 3
    assert lab.report("branch0")["first_step"] == 300
    lab.check("branch0")


@needs_gates
def test_a_step_may_be_removed_while_it_is_being_kept(lab, monkeypatch):
    with Gates(lab, monkeypatch).closed("sync", "kept/step0000000300") as when_held:
        run = lab.start("run", MODEL, "--out", "run", "--duration", 90, "--keep-every", 30)
        when_held()
        shutil.rmtree(lab.path / "run/checkpoints/kept")
    assert run.end() == 0
    assert lab.status()["kept_steps"] == [600, 900]
    check_branch(lab, "run", 600)


def test_status_names_a_kept_step_that_is_lost_until_it_is_removed(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 90, "--keep-every", 30)
    folder = lab.path / "run/checkpoints/kept/step0000000300"
    for file in folder.rglob("*.state"):
        file.write_text("damaged")
    assert "the kept step 300 is incomplete" in lab.call("resume", "run", "--duration", 100).stderr
    assert (lab.status()["kept_steps"], lab.status()["incomplete_kept_steps"]) == ([600, 900], [300])
    assert re.search("incomplete +300", lab.call("status", "run").stdout)
    shutil.rmtree(folder)
    assert "incomplete_kept_steps" not in lab.status()


def test_a_branch_leaves_its_live_origin_free_to_keep_and_mend_steps(lab):
    """Bug 2647: the branch's user may have another umask."""
    run = lab.start_endless(1)
    run.when_saved_again()
    (lab.path / "run/checkpoints").chmod(0o2775)
    umask = os.umask(0o022)
    try:
        branch = lab.start("branch", "run", "--out", "new", folder="new")
    finally:
        os.umask(umask)
    branch.when_saved_again()
    branch.stop()
    kept = lab.path / "run/checkpoints/kept"
    assert {each.stat().st_mode & 0o7777 for each in [kept, *kept.rglob("*")] if each.is_dir()} == {0o2775}
    step = lab.report("new")["first_step"]
    assert lab.status()["kept_steps_lacking_copies"] == [step]
    run.stop()
    lab.finish()
    assert lab.status()["kept_steps"] == [step] and "kept_steps_lacking_copies" not in lab.status()


@needs_gates
def test_a_failed_listing_costs_no_kept_step(lab):
    words = ("run", MODEL, "--out", "run", "--duration", 90, "--keep-every", 30, "--checkpoint-every", 15)
    fault = arm(lab.path / "fault", lab.path, "list run/checkpoints/step0000000300-*")
    if lab.call(*words, expect=None, env=os.environ | fault).returncode != 0:
        lab.call(*words, "--resume")
    assert (lab.path / "fault/failed").exists()
    assert lab.status()["kept_steps"] == [300, 600, 900]
    check_branch(lab, "run", 300)


@pytest.mark.parametrize("spell", [1, 2])
def test_a_failed_listing_costs_a_kept_step_no_copy(lab, spell):
    words = (
        "--duration",
        90,
        "--keep-every",
        90,
        "--checkpoint-every",
        15,
        "--weights-every",
        "4checkpoints",
    )
    site = "list run/checkpoints/slices/step0000000900-*"
    fault = arm(lab.path / "fault", lab.path, site, spell=spell, spell_of=site)
    lab.call("run", MODEL, "--out", "run", *words, env=os.environ | fault)
    lab.call("run", MODEL, "--out", "calm", *words)
    assert (lab.path / "fault/failed").exists()

    def kept(run):
        folder = lab.path / run / "checkpoints/kept"
        return sorted(re.sub(r"-epoch\d+", "", str(each.relative_to(folder))) for each in folder.rglob("*"))

    assert kept("run") == kept("calm")


@needs_gates
def test_what_a_live_origin_has_merged_is_not_called_damaged(lab, monkeypatch):
    run = lab.start_endless(1, "--keep-every", 30)
    step = run.when(lambda s: s.get("kept_steps"), "a kept step")["last_saved_step"]
    send([run.pid, *run.children()], signal.SIGSTOP)
    segments = [each for each in lab.path.glob("run/record/steps*.spikes*") if int(each.name[5:15]) <= step]
    with Gates(lab, monkeypatch).closed("write", "new/record/steps") as when_held:
        words = ("--from-step", step, "--duration", step // 10 + 20)
        branch = lab.start("branch", "run", "--out", "new", *words, folder="new")
        when_held()
        send([run.pid, *run.children()], signal.SIGCONT)
        until(lambda: not any(each.exists() for each in sorted(segments)[-2:]), "a merge")
    assert branch.end() == 0 and "damaged" not in branch.log
    lab.check("new")
