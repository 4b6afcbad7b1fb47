"""Checkpoints without learned weights, which are replayed from the spikes."""

import shutil

import pytest
from cluster import Cluster
from earlier import ACCEPT, earlier_model
from lab import MODEL, ROOT

BRIEF = ("--checkpoint-every", 30, "--weights-every")


def weights(lab, folder):
    return lab.call("weights", folder, "--synapse-type", "learning").stdout


def saving(lab, folder="run"):
    return lab.report(folder)["saving"]


def checkpoint_steps(lab, folder):
    return sorted(int(path.name[4:14]) for path in (lab.path / folder / "checkpoints").glob("step*"))


def test_unrecorded_neurons_learn_as_with_whole_checkpoints(lab):
    model = (MODEL, "--set", "population.E.record=3", "--audit")
    lab.call("run", *model, "--out", "whole", "--duration", 400)
    assert saving(lab, "whole")["brief_checkpoints"] == 0
    lab.call("run", *model, "--out", "run", "--duration", 250.1, "--processes", 2, *BRIEF, 100)
    assert saving(lab)["whole_checkpoints"] == 0
    lab.call("resume", "run", "--duration", 400, "--processes", 3)
    assert saving(lab)["replayed_steps"] == 2501 - 1500
    for key in ("record_digest", "delivery_digest", "weights_digest"):
        assert lab.report()[key] == lab.report("whole")[key]
    assert weights(lab, "run") == weights(lab, "whole")


def test_a_lost_disk_and_then_the_next(lab):
    cluster = Cluster(lab, 3)
    commands = cluster.start_endless(3, "--weights-every", 100)
    for machine in (1, 2):
        commands[machine].crash()
        shutil.rmtree(lab.path / cluster.folders[machine])
        commands[machine] = cluster.resume(machine)
        commands[machine].when_saved_again()
    cluster.stop(commands)
    assert saving(lab)["whole_checkpoints"] == 0
    shutil.rmtree(lab.path / cluster.folders[0])
    cluster.finish()
    assert 0 < saving(lab)["replayed_steps"] <= 1300


@pytest.mark.parametrize(("fault", "replayed"), [(None, 401), ("lost", 1001), ("damaged", 1001)])
def test_an_earlier_releases_base_shortens_one_replay_and_is_not_needed(lab, fault, replayed):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.1/brief", lab.path / "run")
    before = weights(lab, "run")
    (part,) = run.glob("checkpoints/bases/*/part1.state")
    if fault == "lost":
        part.unlink()
    elif fault == "damaged":
        stored = bytearray(part.read_bytes())
        stored[len(stored) // 2] ^= 1
        part.write_bytes(stored)
    assert weights(lab, "run") == before
    lab.call("resume", "run", "--duration", 200, "--processes", 3, ACCEPT)
    assert saving(lab)["replayed_steps"] == replayed
    assert not list(run.glob("checkpoints/bases/*/*"))
    lab.call("resume", "run", "--duration", 250)
    assert saving(lab)["replayed_steps"] < 1000
    lab.check(model=earlier_model(lab))


def test_a_run_of_the_last_release_goes_on_from_its_weights(lab):
    run = shutil.copytree(ROOT / "tests/data/release-0.3.0/saved", lab.path / "run")
    lab.call("run", MODEL, "--out", "new", "--duration", 60.2)
    assert weights(lab, "run") == weights(lab, "new")
    lab.call("resume", "run", "--duration", 200, *BRIEF, 1000, ACCEPT)
    assert checkpoint_steps(lab, "run") == [602, 1800, 2000]
    lab.call("resume", "new", "--duration", 200)
    assert weights(lab, "run") == weights(lab, "new")

    # Without the checkpoint that they build on, the later ones are lost, and say so.
    damaged = shutil.copytree(run, lab.path / "damaged")
    next(damaged.glob("checkpoints/step0000000602*/part1.state")).unlink()
    assert weights(lab, "damaged") == weights(lab, "new")
    next(damaged.glob("checkpoints/copies/step0000000602*/copy1.state")).unlink()
    assert "missing or damaged" in lab.call("weights", damaged, "--synapse-type", "learning", expect=2).stderr
    assert "builds on that of step 602" in lab.call("resume", damaged, "--duration", 300).stderr
    lab.check("damaged", earlier_model(lab))

    lab.call("resume", "run", "--duration", 300, "--processes", 3)
    assert (lab.report()["first_step"], saving(lab)["replayed_steps"]) == (2000, 2000 - 602)
    assert checkpoint_steps(lab, "run") == [602, 2700, 3000]
    lab.check(model=earlier_model(lab))


@pytest.mark.parametrize("weights_every", [30, 100, 1000, "3checkpoints"])
def test_a_branch_replays_with_the_parameters_of_its_origin(lab, weights_every):
    for name, every in (("whole", "checkpoint"), ("brief", weights_every)):
        options = ("--duration", 150, "--processes", 2, "--set", "projection.0.gain=1.3", *BRIEF, every)
        lab.call("run", MODEL, "--out", name, "--audit", *options)
        origin = name
        for duration, rate, tau in ((250, 0.2, 9), (350, 0.01, 40)):
            changes = [f"synapse_type.learning.params.lambda={rate}", f"population.E.params.tau_minus={tau}"]
            changes.append(f"projection.0.gain={tau / 20}")
            branch = f"{name}{duration}"
            options = [word for change in changes for word in ("--set", change)]
            lab.call("branch", origin, "--out", branch, "--duration", duration, "--processes", 3, *options)
            origin = branch
        lab.call("resume", origin, "--duration", 400)
    assert saving(lab, "brief350")["replayed_steps"] > 0
    for key in ("record_digest", "delivery_digest", "weights_digest"):
        assert lab.report("brief350")[key] == lab.report("whole350")[key]
    assert weights(lab, "brief250") == weights(lab, "whole250")


def test_an_earlier_attempt_at_the_anchor_is_removed(lab):
    """An old disk can bring one back."""
    lab.call("run", MODEL, "--out", "run", "--duration", 60, "--audit")
    lab.call("resume", "run", "--duration", 120, *BRIEF, 1000)
    (anchor,) = lab.path.glob("run/checkpoints/step0000000600-*")
    shutil.copytree(anchor, anchor.with_name("step0000000600-parts2-epoch1"))
    lab.call("resume", "run", "--duration", 150)
    assert checkpoint_steps(lab, "run") == [600, 1200, 1500]
    lab.call("resume", "run", "--duration", 180)
    assert (lab.report()["first_step"], saving(lab)["replayed_steps"]) == (1500, 900)
    lab.check()


def test_a_weight_of_minus_zero_is_replayed_to_the_references_samples(lab):
    sampler = '[[recorder]]\nname = "w"\nmodel = "weight_sampler"\ntarget = "E"\nsynapse_type = "learning"\n'
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path)
    (lab.path / "model.toml").write_text(MODEL.read_text() + sampler + "interval = 50\n")
    odd = ("--set", "projection.0.weight=-0.0", "--set", "synapse_type.learning.params.lambda=-0.001")
    lab.call("reference", "model.toml", "--out", "reference", *odd)
    lab.call("run", "model.toml", "--out", "run", *odd, "--duration", 100, *BRIEF, 1000)
    lab.call("resume", "run", "--duration", 200)
    lab.call("compare", "run", "reference")


def test_slices_outlast_each_disk_in_turn(lab):
    cluster = Cluster(lab, 3)
    commands = cluster.start_endless(3, "--weights-every", "16checkpoints")
    for machine in (1, 2):
        commands[machine].crash()
        shutil.rmtree(lab.path / cluster.folders[machine])
        commands[machine] = cluster.resume(machine)
        commands[machine].when_saved_again()
    cluster.stop(commands)
    shutil.rmtree(lab.path / cluster.folders[0])
    cluster.finish()
    assert saving(lab)["whole_checkpoints"] == 0


def test_a_new_disk_replays_from_the_files_that_it_gets_back(lab):
    cluster = Cluster(lab, 3)
    commands = cluster.start_endless(3, "--weights-every", "16checkpoints", "--shares", "equal")
    commands[0].when_saved_again()
    cluster.stop(commands)
    shutil.rmtree(lab.path / cluster.folders[1])
    cluster.finish()
    assert not list(lab.path.glob("*/checkpoints/bases")), "items have come through a scratch file too"


def test_with_slices_neither_the_replay_nor_the_folder_grows(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 150, "--audit", *BRIEF, "4checkpoints")
    for end, processes in ((300, 2), (330, 3), (600, 3)):
        oldest_needed = sorted(lab.path.glob("run/checkpoints/slices/step*"))[1]
        (oldest_needed / "part0.state").unlink()
        if end == 330:
            (oldest_needed / "part0.state").mkdir()
        lab.call("resume", "run", "--duration", end, "--processes", processes)
        assert saving(lab)["replayed_steps"] == 900
        assert checkpoint_steps(lab, "run") == [10 * end - 300, 10 * end]
        links = sorted(int(link.name[4:14]) for link in lab.path.glob("run/checkpoints/slices/step*"))
        assert links == list(range(10 * end - 1200, 10 * end + 1, 300))
    lab.check()
    lab.call("run", MODEL, "--out", "whole", "--duration", 600)
    assert weights(lab, "run") == weights(lab, "whole")

    for file in lab.path.glob("run/checkpoints/*slices/step0000005400*/*1.state"):
        file.unlink()
    assert "missing or damaged" in lab.call("weights", "run", "--synapse-type", "learning", expect=2).stderr
    assert "builds on that of step 5400" in lab.call("resume", "run", "--duration", 630).stderr
    lab.check()


@pytest.mark.parametrize("place", ["slices", "slices/step0000001200*/part0.state"])
def test_a_foreign_file_in_the_place_of_slices_is_named_and_kept(lab, place):
    lab.call("run", MODEL, "--out", "run", "--duration", 150, *BRIEF, "4checkpoints")
    (taken,) = lab.path.glob("run/checkpoints/" + place)
    was_folder = taken.is_dir()
    taken.rename(lab.path / "lost")
    foreign = taken if was_folder else taken / "notes"
    foreign.parent.mkdir(exist_ok=True)
    foreign.write_text("mine")
    assert str(taken.relative_to(lab.path)) in lab.call("resume", "run", "--duration", 300, expect=3).stderr
    assert foreign.read_text() == "mine"
    taken.rename(lab.path / "moved")
    lab.call("resume", "run")
    lab.check()
