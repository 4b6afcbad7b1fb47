"""Readers give all that is saved or refuse, also in a folder that is not the only one of its run."""

import re
import shutil

import pytest
from cluster import Cluster, kill_all
from gates import Gates, needs_gates
from lab import ENDLESS
from lab import MODEL as NETWORK
from small_runs import LEARNING, MODEL, run


@pytest.mark.parametrize(("source", "merged"), [("run", "backup"), ("backup", "run")])
def test_merged_copies_are_read_and_branched_at_the_later_step(lab, source, merged):
    def epoch(folder):
        return max(
            int(re.search(r"epoch(\d+)", mark.name)[1]) for mark in (lab.path / folder).glob("record/saved*")
        )

    def answers(folder, branch):
        lab.call("branch", folder, "--out", branch, "--duration", 400)
        return (
            lab.status(folder)["last_saved_step"],
            lab.call("spikes", folder).stdout,
            lab.call("weights", folder, "--synapse-type", "own").stdout,
            lab.report(branch)["first_step"],
            lab.report(branch)["record_digest"],
        )

    run(lab, "run", LEARNING)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    lab.call("resume", "run", "--duration", 300)
    expected = answers("run", "straight")
    while epoch("backup") <= epoch("run"):
        lab.call("resume", "backup")
    shutil.copytree(lab.path / source, lab.path / merged, dirs_exist_ok=True)
    assert lab.status(merged)["last_saved_step"] == expected[0]
    assert answers(merged, "branch") == expected
    lab.call("resume", merged, "--duration", 400)
    assert lab.report(merged)["first_step"] == 3000
    lab.call("compare", merged, "straight")


def test_a_merged_copy_gives_no_earlier_state_for_an_end_without_a_checkpoint(lab):
    run(lab, "run", LEARNING)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    lab.call("resume", "run", "--duration", 300)
    lab.call("resume", "run", "--duration", 400, "--checkpoint-every", "never")
    shutil.copytree(lab.path / "backup", lab.path / "run", dirs_exist_ok=True)
    for words in (
        ("weights", "run", "--synapse-type", "own"),
        ("branch", "run", "--out", "b", "--duration", 500),
    ):
        assert "ended without a checkpoint" in lab.call(*words, expect=2).stderr


def test_a_branch_takes_a_gathered_copy_in_for_a_damaged_file_of_the_record(lab):
    cluster = Cluster(lab, 2).run_until(90, "--checkpoint-every", 15)
    segment = min(lab.path.glob("run/record/*.spikes"))
    stored = bytearray(segment.read_bytes())
    stored[len(stored) // 2] ^= 1
    segment.write_bytes(stored)
    lab.call("gather", "run", "disk1")
    lab.call("branch", "run", "--out", "branch", "--duration", 105, *cluster.only([0]).host_options(0))
    lab.call("run", NETWORK, "--out", "straight", "--duration", 105)
    lab.call("compare", "branch", "straight")


def test_a_disk_without_the_record_is_refused_while_the_run_lives_and_after_a_crash(lab):
    def check():
        for reader in "spikes", "stats":
            assert (
                "--host-index 0" in lab.call(reader, cluster.folders[1], "--output", "out", expect=2).stderr
            )
            assert (lab.path / "out").read_text() == "an earlier export"
            lab.call(reader, cluster.folders[0], "--to", 10)

    (lab.path / "out").write_text("an earlier export")
    cluster = Cluster(lab, 4)
    commands = cluster.start_endless(4)
    commands[1].when_saved_again()
    check()
    kill_all(commands)
    check()


@needs_gates
@pytest.mark.parametrize("segments", [0, 1])
def test_the_first_machine_is_read_while_its_record_lags(lab, monkeypatch, segments):
    def held():
        return max([0, *(int(each.name.split("-")[1]) for each in lab.path.glob("run/record/*.spikes"))])

    cluster = Cluster(lab, 3)
    with Gates(lab, monkeypatch).closed("sync", "run/record/*steps", passes=segments) as when_reached:
        commands = [
            cluster.run(each, *ENDLESS, "--threads", 1, "--checkpoint-every", 30) for each in cluster.all
        ]
        when_reached()
        commands[0].when(lambda status: status["last_saved_step"] > held(), "a save ahead of the record")
        assert f"record up to step {held()}" in lab.call("spikes", "run").stderr
        kill_all(commands)
    assert f"record up to step {held()}" in lab.call("spikes", "run").stderr


@pytest.mark.parametrize("every", ["checkpoint", "4checkpoints"])
def test_weights_take_a_gathered_copy_in_for_a_damaged_part(lab, every):
    def weights():
        return lab.call("weights", "run", "--synapse-type", "own").stdout

    (lab.path / "m.toml").write_text(MODEL)
    lab.call("run", "m.toml", "--out", "run", "--set", LEARNING, "--weights-every", every)
    expected = weights()
    shutil.copytree(lab.path / "run", lab.path / "other")
    states = "step*" if every == "checkpoint" else "*slices/*"
    for file in lab.path.glob(f"run/checkpoints/{states}/*.state"):
        stored = file.read_bytes()
        file.write_bytes(stored[:24] + b"x" * 200 + stored[224:])  # Its items, so that it still opens.
    lab.call("gather", "run", "other")
    assert weights() == expected
