"""A branch on several machines, each with its own folder of the origin."""

import json
import shutil
import signal

import pytest
from cluster import Cluster, kill_all, signal_all
from commands import ends
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, is_gone, until
from origins import branch, warm_up
from witnesses import lose_records


@pytest.mark.parametrize("fate", ["removed", "extended"])
def test_a_machine_with_a_new_disk_resumes_a_branch_by_its_own_path(lab, fate):
    cluster = Cluster(lab, 2)
    warm = warm_up(cluster)
    lab.call("run", MODEL, "--out", "other", "--duration", 60)
    assert ends([branch(cluster, each, warm[each], "--duration", 80) for each in cluster.all]) == [0, 0]
    shutil.rmtree(lab.path / "disk1")
    assert ends([cluster.resume(each, "--duration", 90) for each in cluster.all]) == [0, 0]
    if fate == "removed":
        for folder in warm:
            shutil.rmtree(lab.path / folder)
    else:
        longer = ("--duration", 70)
        runs = [lab.start("resume", warm[each], *cluster.host_options(each), *longer) for each in cluster.all]
        assert ends(runs) == [0, 0]
    again = ("--resume", "--duration", 100, "--timeout", 30)
    assert branch(cluster, 1, "other", *again).end() == 2
    assert ends([branch(cluster, each, warm[each], *again) for each in cluster.all]) == [0, 0]
    lab.check()
    assert branch(cluster, 1, "nowhere", *again).end() == 2


def extend_without_the_last(cluster, warm, *options):
    hosts = ",".join(f"127.0.0.1:{port}" for port in cluster.ports[:-1])
    words = ("--hosts", hosts, "--duration", 80, *options)
    runs = [
        cluster.lab.start("resume", warm[each], *words, "--host-index", each) for each in cluster.all[:-1]
    ]
    assert ends(runs) == [0] * len(runs)


def test_an_old_folder_does_not_hide_that_the_origin_ended_without_a_checkpoint(lab):
    cluster = Cluster(lab, 3)
    warm = warm_up(cluster)
    extend_without_the_last(cluster, warm, "--checkpoint-every", "never")
    refused = [branch(cluster, each, warm[each], "--duration", 100) for each in cluster.all]
    assert ends(refused) == [2, 2, 2] and all("without a checkpoint" in each.log for each in refused)
    assert not any((lab.path / folder).exists() for folder in cluster.folders)


@pytest.mark.parametrize("every", ["auto", "never"])
def test_an_old_folder_gives_no_old_weights_beside_a_later_one(lab, every):
    cluster = Cluster(lab, 3)
    warm = warm_up(cluster)
    shutil.copytree(lab.path / warm[0], lab.path / "old")
    extend_without_the_last(cluster, warm, "--checkpoint-every", every)
    lab.call("gather", "old", *warm[1:])
    done = lab.call("weights", "old", "--synapse-type", "learning", expect=0 if every == "auto" else 2)
    if every == "auto":
        lab.call("run", MODEL, "--out", "right", "--duration", 80)
        right = lab.call("weights", "right", "--synapse-type", "learning")
        assert done.stdout == right.stdout
    else:
        assert "ended without a checkpoint" in done.stderr


def test_a_rescale_is_judged_by_the_latest_folder_of_the_origin(lab):
    cluster = Cluster(lab, 3)
    warm = warm_up(cluster)
    extend_without_the_last(cluster, warm)
    for at, status in ((90, 2), (80, 0)):
        words = ("--duration", 100, "--set", f"projection.0.rescale={{at={at},from=1,to=2}}")
        assert ends([branch(cluster, each, warm[each], *words) for each in cluster.all]) == [status] * 3
    assert lab.report()["first_step"] == 800


def crash_between_the_marks(cluster, gates):
    """Gives the steps that the first disk and the second have marked."""
    lab = cluster.lab
    cluster.folders = ["warm0", "warm1"]
    runs = cluster.start_endless(2)
    with gates.closed("sync", "warm1/record/saved") as reached:
        reached()
        until(lambda: lab.status("warm0")["last_saved_step"] > lab.status("warm1")["last_saved_step"])
        ranks = [pid for run in runs for pid in run.children()]
        for run in runs:
            signal_all(run, signal.SIGKILL)
        ends(runs)
        until(lambda: all(map(is_gone, ranks)))
    cluster.folders = ["run", "disk1"]
    return [lab.status(f"warm{each}")["last_saved_step"] for each in cluster.all]


def first_step_of(lab, folder):
    return json.loads((lab.path / folder / "run.json").read_text())["origin"]["step"]


@needs_gates
def test_a_branch_takes_the_witnesss_step_that_its_only_disk_has_not_marked(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--checkpoint-every", 30, "--witness", lab.path)
    run.when_saved_again()
    with gates.closed("write", "run/record/saved") as is_marking:
        is_marking()
        kill_all([run])
    marked = lab.status()["last_saved_step"]
    lab.call("branch", "run", "--out", "branch", "--duration", marked // 10 + 60)
    assert first_step_of(lab, "branch") == marked + 300


@needs_gates
def test_a_branch_asks_for_a_step_that_only_a_lost_disk_may_have_marked(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    saved, earlier = crash_between_the_marks(cluster, Gates(lab, monkeypatch))
    end = lab.soon("warm0")
    shutil.rmtree(lab.path / "warm0")
    lab.call("branch", "warm1", "--hosts", "localhost", *end, "--out", "told")
    assert first_step_of(lab, "told") == saved
    lose_records(lab.path)  # or the witness would tell
    refused = [branch(cluster, each, f"warm{each}", *end) for each in cluster.all]
    assert ends(refused) == [2, 2]
    assert all(f"--from-step {earlier} or --from-step {saved}" in each.log for each in refused)
    assert not any((lab.path / folder).exists() for folder in cluster.folders)

    alone = ("branch", "warm1", "--hosts", "localhost", *end, "--out")
    assert f"--from-step {saved}" in lab.call(*alone, "alone", expect=2).stderr
    for wrong, words in ((earlier - 1, "is saved up to"), (saved + 1, "no complete checkpoint")):
        assert words in lab.call(*alone, "alone", "--from-step", wrong, expect=2).stderr
    lab.call(*alone, "alone", "--from-step", earlier)
    assert first_step_of(lab, "alone") == earlier
    assert "begins at step" in lab.call(*alone, "alone", "--resume", "--from-step", saved, expect=2).stderr
    lab.call(*alone, "alone", "--resume")

    assert ends(
        [branch(cluster, each, f"warm{each}", *end, "--from-step", saved) for each in cluster.all]
    ) == [0, 0]
    assert first_step_of(lab, "run") == saved
    lab.check()


@needs_gates
def test_a_branch_is_sure_of_a_step_that_any_disk_has_marked(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    saved, _ = crash_between_the_marks(cluster, Gates(lab, monkeypatch))
    end = lab.soon("warm0")
    assert ends([branch(cluster, each, f"warm{each}", *end) for each in cluster.all]) == [0, 0]
    assert first_step_of(lab, "run") == saved


def gather_in_an_old_folder(cluster, every):
    warm = warm_up(cluster)
    cluster.lab.call("resume", warm[1], "--hosts", "localhost", "--duration", 80, "--checkpoint-every", every)
    shutil.copytree(cluster.lab.path / warm[0], cluster.lab.path / "old")
    cluster.lab.call("gather", warm[0], warm[1])
    shutil.rmtree(cluster.lab.path / warm[1])
    return warm


@pytest.mark.parametrize("other", ["no", "an old"])
def test_a_branch_does_not_begin_before_the_unsaved_end_of_a_gathered_folder(lab, other):
    cluster = Cluster(lab, 2)
    warm = gather_in_an_old_folder(cluster, "never")
    if other == "an old":
        (lab.path / "old").rename(lab.path / warm[1])
    refused = [branch(cluster, each, warm[each], "--duration", 100) for each in cluster.all]
    assert ends(refused) == [2, 2] and "without a checkpoint" in refused[0].log


def test_a_lost_run_json_does_not_hide_the_origins_later_step(lab):
    cluster = Cluster(lab, 2)
    warm = warm_up(cluster)
    lab.call("resume", warm[0], "--hosts", "localhost", "--duration", 80)
    (lab.path / warm[0] / "run.json").unlink()
    refused = [branch(cluster, each, warm[each], "--duration", 100) for each in cluster.all]
    assert ends(refused) == [2, 2] and all("run.json.spare" in each.log for each in refused)
