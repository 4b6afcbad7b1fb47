"""A run is its model, its origin and its restarts. No command, machine or subfolder mixes two of them."""

import itertools
import json
import random
import shutil

import pytest
from cluster import Cluster
from commands import ends, spikes
from earlier import ACCEPT
from lab import MODEL, ROOT, until
from origins import branch, warm_up
from trees import snapshot
from witnesses import LOST_STEPS

DRIVE = ("--set", "population.E.params.I_e=320")
RESTART = ("--restart", "population.E.params.V_m")
SCRATCH = ("lock", "status")


def kinds_of_run(lab):
    """Commands that each give another record, some of them with one model."""
    lab.call("run", MODEL, "--out", "warm", "--duration", 50)
    lab.call("run", MODEL, "--out", "other", "--duration", 50, "--set", "population.E.params.I_e=290")
    return [
        ("run", MODEL, *DRIVE),
        ("branch", "warm", *DRIVE),
        ("branch", "warm", *DRIVE, *RESTART),
        ("branch", "other", *DRIVE),
    ]


def test_resuming_takes_only_the_very_same_run(lab):
    kinds = kinds_of_run(lab)
    for number, held in enumerate(kinds):
        folder = f"run{number}"
        lab.call(*held, "--out", folder, "--duration", 70)
        before = snapshot(lab.path / folder)
        for asked in set(kinds) - {held}:
            assert "holds a" in lab.call(*asked, "--out", folder, "--resume", expect=2).stderr
        assert snapshot(lab.path / folder) == before
        lab.call(*held, "--out", folder, "--duration", 90, "--resume")
        assert lab.report(folder)["first_step"] == 700


def test_a_restart_picks_its_section_by_name_or_else_by_position(lab):
    def restarted(origin, key, out, *options, expect=0):
        return lab.call(
            "branch", origin, "--out", out, "--duration", 60, "--restart", key, *options, expect=expect
        )

    lab.call("run", MODEL, "--out", "warm", "--duration", 30)
    for kind, name, value in (("population", "I", "V_m"), ("synapse_type", "depressing", "x")):
        restarted("warm", f"{kind}.{name}.params.{value}", name)
        restarted("warm", f"{kind}.1.params.{value}", kind)
        assert spikes(lab, kind) == spikes(lab, name)
        restarted("warm", f"{kind}.1.params.{value}", name, "--resume")
    assert "restarts other" in restarted("warm", "population.0.params.V_m", "I", "--resume", expect=2).stderr
    assert "positions are 0 to 3" in restarted("warm", "population.4.params.V_m", "no", expect=2).stderr
    assert "initial value" in restarted("warm", "population.0.params.I_e", "no", expect=2).stderr

    section = '[[population]]\nname = "{}"\nmodel = "iaf_psc_exp"\nsize = 1\nparams = {{ I_e = 400.0 }}\n'
    (lab.path / "digits.toml").write_text(
        "[simulation]\nduration_ms = 30\n" + section.format("a") + section.format(0)
    )
    lab.call("run", "digits.toml", "--out", "digits")
    said = restarted("digits", "population.0.params.V_m", "second").stderr
    assert "population.0.params.V_m" in said and "population.a" not in said


def test_a_stored_branch_is_known_by_its_restarts_too(lab):
    for name in ("brief", "branch"):
        shutil.copytree(ROOT / "tests/data/release-0.4.0" / name, lab.path / name)
    words = ("branch", "brief", "--out", "branch", *DRIVE, "--duration", 150, "--resume", ACCEPT)
    assert "restarts other" in lab.call(*words, *RESTART, expect=2).stderr
    lab.call(*words)
    assert lab.report("branch")["first_step"] == 1300


@pytest.mark.parametrize("seed", range(3))
def test_no_run_takes_the_files_of_another_below_it(lab, seed):
    kinds = kinds_of_run(lab)
    random.seed(seed)
    outer, inner = [(kinds[1], kinds[2]), (kinds[2], kinds[1]), random.sample(kinds, 2)][seed]
    lab.call(*outer, "--out", "right", "--duration", 150)
    lab.call(*outer, "--out", "run", "--duration", 70)
    for depth, duration in (("run/inner", 70), ("run/a/inner", 120), ("run/lost", 130)):
        lab.call(*inner, "--out", depth, "--duration", duration)
    (lab.path / "run/lost/run.json").unlink()
    lab.call("branch", "run", "--out", "next", "--duration", 150)
    lab.call("resume", "run", "--duration", 150)
    assert spikes(lab, "run") == spikes(lab, "next") == spikes(lab, "right")
    assert lab.report()["first_step"] == lab.report("next")["first_step"] == 700


def test_a_new_run_simulates_beside_an_equal_one_in_a_subfolder(lab):
    lab.call("run", MODEL, "--out", "run/last-week")
    lab.call("run", MODEL, "--out", "run", "--audit")
    assert lab.report()["first_step"] == 0
    lab.check()


def test_another_runs_subfolder_does_not_make_a_machine_go_alone(lab):
    cluster = Cluster(lab, 3)
    others, folders = warm_up(cluster, name="other"), warm_up(cluster)
    shutil.copytree(lab.path / others[1], lab.path / folders[0] / "last-week")
    assert ends([lab.start("resume", folder, "--duration", 70) for folder in folders]) == [0] * 3
    assert (lab.report(folders[0])["first_step"], lab.report(folders[0])["layout"]["hosts"]) == (500, 3)


def test_a_leavers_later_state_counts_beside_an_old_disk(lab):
    cluster = Cluster(lab, 2)
    folders = warm_up(cluster)
    shutil.copytree(lab.path / folders[0], lab.path / "run")
    assert ends([lab.start("resume", folder, "--duration", 120) for folder in folders]) == [0, 0]
    lab.call("gather", "run", folders[1])
    shutil.copytree(lab.path / "run", lab.path / "origin")
    lab.call("branch", "origin", "--out", "next", "--duration", 150, "--hosts", "localhost")
    lab.call("resume", "run", "--hosts", "localhost")
    assert lab.report()["first_step"] == lab.report()["last_step"] == lab.report("next")["first_step"] == 1200
    lab.check()
    lab.check("next")


def test_a_branch_without_an_origin_stays_a_branch(lab):
    cluster = Cluster(lab, 2)
    origins = warm_up(cluster)
    later = ("--duration", 70)
    assert ends([branch(cluster, each, origins[each], *later) for each in cluster.all]) == [0, 0]
    before = [snapshot(lab.path / folder) for folder in cluster.folders]
    for more in ((), ("--resume",)):
        assert ends([branch(cluster, each, "mistyped", *DRIVE, *more) for each in cluster.all]) == [2, 2]
        assert [snapshot(lab.path / folder) for folder in cluster.folders] == before


@pytest.mark.parametrize("shared_folder", [False, True])
@pytest.mark.parametrize("wrong", ["restart", "origin", "change without origin"])
def test_a_machine_with_another_branch_is_turned_away(lab, wrong, shared_folder):
    cluster = Cluster(lab, 2, shared_folder)
    gain = "projection.0.gain"
    lab.call("run", MODEL, "--out", "warm", "--duration", 50)
    lab.call("run", MODEL, "--out", "other", "--duration", 60, "--set", f"{gain}=2")
    change = ("--duration", 90, "--set", f"{gain}=3")
    lab.call("branch", "warm", "--out", "right", *change)
    origin, *more = {"restart": ("warm", *RESTART), "origin": ("other",)}.get(wrong, ("missing", *DRIVE))
    mistaken = branch(cluster, 1, origin, *change, *more)
    until((lab.path / cluster.folders[1] / "status/launcher-1").exists)
    first = branch(cluster, 0, "warm", *change)
    assert mistaken.end() == 2
    assert shared_folder or not (lab.path / "disk1").exists()
    corrected = branch(cluster, 1, "warm" if shared_folder else "missing", *change, "--resume")
    assert corrected.end() == 0 and first.end() == 0
    assert spikes(lab, "run") == spikes(lab, "right")


def test_a_machine_with_a_longer_run_of_the_origins_model_is_turned_away(lab):
    cluster = Cluster(lab, 2)
    for name, duration in (("warm", 50), ("again", 50), ("longer", 60)):
        lab.call("run", MODEL, "--out", name, "--duration", duration)
    change = (*DRIVE, "--duration", 90)
    first = branch(cluster, 0, "warm", *change)
    assert branch(cluster, 1, "longer", *change).end() == 2
    assert ends([branch(cluster, 1, "again", *change), first]) == [0, 0]
    assert lab.report()["first_step"] == 500


def test_a_machine_never_fetches_the_model_from_one_that_was_turned_away(lab):
    cluster = Cluster(lab, 3)
    lab.call("run", MODEL, "--out", "warm", "--duration", 50)
    later = ("--duration", 90)
    lab.call("branch", "warm", "--out", "right", *later)
    assert ends([branch(cluster, each, "warm", *later) for each in cluster.all]) == [0] * 3
    for folder in cluster.folders[:2]:
        shutil.rmtree(lab.path / folder)
    mistaken = branch(cluster, 0, "warm", *later, *RESTART, "--resume")
    runs = [cluster.resume(each, LOST_STEPS) for each in (1, 2)]
    assert mistaken.end() == 2
    assert ends([cluster.resume(0), *runs]) == [0] * 3
    assert spikes(lab, "run") == spikes(lab, "right")
    folders = [lab.path / folder for folder in ("disk1", "disk2")]
    models = [snapshot(folder / "model") for folder in folders]
    fetched, kept = (
        json.loads((each / "run.json.spare").read_text()) | {"checksum": None} for each in folders
    )
    assert fetched["origin"].pop("fetched")
    assert (fetched, models[0]) == (kept, models[1])


@pytest.mark.parametrize("resume", [(), ("--resume",)])
@pytest.mark.parametrize("mistake", [("--seed", 1), ("--checkpoint-every", 7)])
def test_the_first_host_counts_in_a_shared_folder_whoever_starts_first(lab, mistake, resume):
    cluster = Cluster(lab, 3, shared_folder=True)
    mistaken = cluster.run(1, *mistake, *resume)
    until((lab.path / "run/run.json").exists)
    runs = [cluster.run(2, *resume)]
    until((lab.path / "run/status/launcher-2").exists)
    runs.append(cluster.run(0, *resume))
    assert mistaken.end() == 2
    assert ends([*runs, cluster.resume(1)]) == [0] * 3
    assert lab.report()["options"]["checkpoint-every"] == "auto"
    lab.check()


def test_a_machine_with_a_younger_runs_folder_is_the_one_that_leaves(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    own, cluster.folders = cluster.folders, ["other0", "other1"]
    assert ends([cluster.run(each, "--seed", 1) for each in cluster.all]) == [0, 0]
    cluster.folders[0] = own[0]
    first, mistaken = (cluster.resume(each, "--duration", 210) for each in cluster.all)
    until(lambda: first.process.poll() is not None or mistaken.process.poll() is not None, "a refusal")
    assert first.process.poll() is None and mistaken.end() == 2
    cluster.folders = own
    assert ends([first, cluster.resume(1, "--duration", 210)]) == [0, 0]
    lab.check()


def test_a_damaged_machine_checks_its_command_once_it_has_the_run(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    (lab.path / "disk1/run.json").write_text("damaged")
    first = cluster.resume(0)
    assert cluster.run(1, "--resume", "--seed", 1).end() == 2
    assert ends([first, cluster.run(1, "--resume")]) == [0, 0]


def test_a_new_machine_with_run_and_resume_keeps_the_stored_options(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each, "--checkpoint-every", 70) for each in cluster.all]) == [0, 0]
    for lost in cluster.folders:
        shutil.rmtree(lab.path / lost)
        assert ends([cluster.run(each, "--resume") for each in cluster.all]) == [0, 0]
        assert lab.report()["options"]["checkpoint-every"] == "70"


def test_a_branch_is_resumed_by_a_new_disk_after_its_origin_has_gone_on(lab):
    cluster = Cluster(lab, 2)
    origins = warm_up(cluster)
    words = (*DRIVE, "--duration", 70, "--resume")
    assert ends([branch(cluster, each, origins[each], *words) for each in cluster.all]) == [0, 0]
    right = spikes(lab, "run")
    assert ends([lab.start("resume", origin, "--duration", 90) for origin in origins]) == [0, 0]
    shutil.rmtree(lab.path / "run")
    assert ends([branch(cluster, each, origins[each], *words) for each in cluster.all]) == [0, 0]
    assert spikes(lab, "run") == right

    for folder in cluster.folders:
        shutil.rmtree(lab.path / folder)
    anew = [branch(cluster, each, origins[each], *words) for each in cluster.all]
    assert ends(anew) == [2, 2] and all("less than the 90 ms" in each.log for each in anew)
    assert not any((lab.path / folder).exists() for folder in cluster.folders)


@pytest.mark.parametrize("again", ["branch", "resume"])
def test_the_hosts_outlast_a_first_start_that_timed_out(lab, again):
    cluster = Cluster(lab, 3)
    origins = warm_up(cluster)
    words = [
        ("branch", origins[each], "--out", cluster.folders[each], "--duration", 70, "--resume")
        for each in cluster.all
    ]
    assert ends([lab.start(*each, "--timeout", 0.5) for each in words[:2]]) == [3, 3]
    if again == "resume":
        words[:2] = [("resume", folder) for folder in cluster.folders[:2]]
    assert ends([lab.start(*each, "--timeout", 100) for each in words]) == [0] * 3
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (500, 3)
    lab.check()


def test_earlier_releases_refuse_a_branch_before_its_first_save(lab):
    """They read formats up to 2, and 0.3.0 would go on without the restarts."""
    lab.call("run", MODEL, "--out", "warm", "--duration", 50)
    assert branch(Cluster(lab, 2), 0, "warm", *RESTART, "--timeout", 0.1).end() == 3
    assert json.loads((lab.path / "run/run.json").read_text())["format"] > 2


@pytest.mark.parametrize("machines", [1, 2])
def test_an_unchecked_duration_needs_a_second_witness(lab, machines):
    cluster = Cluster(lab, machines)
    for name, folder in zip(["saved"] if machines == 1 else ["host0", "host1"], cluster.folders, strict=True):
        shutil.copytree(ROOT / "tests/data/release-0.2.1" / name, lab.path / folder)
    manifest = lab.path / "run/run.json"
    manifest.write_text(manifest.read_text().replace('"60.2"', '"70.2"'))
    if machines == 1:
        for words in (("resume", "run"), ("branch", "run", "--out", "next")):
            assert "give --duration" in lab.call(*words, ACCEPT, expect=2).stderr
        lab.call("resume", "run", "--duration", 60.2, ACCEPT)
    else:
        assert ends([cluster.resume(each, ACCEPT) for each in cluster.all]) == [0, 0]
    assert lab.report()["last_step"] == 602


def test_a_refusal_by_the_ranks_leaves_the_folder_as_it_was(lab):
    lab.call("run", MODEL, "--out", "other", "--seed", 8, "--duration", 30)
    cluster = Cluster(lab, 2, shared_folder=True)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    shutil.copy(next((lab.path / "other/record").glob("*.spikes")), lab.path / "run/record")
    before = snapshot(lab.path / "run", SCRATCH)
    assert ends([cluster.resume(each, "--duration", 500) for each in cluster.all]) == [2, 2]
    assert snapshot(lab.path / "run", SCRATCH) == before
    lab.call("resume", "run", "--duration", 500, "--hosts", "localhost", expect=2)
    assert snapshot(lab.path / "run", SCRATCH) == before
    assert lab.status()["state"] == "finished"


def test_all_machines_refuse_an_end_that_any_has_passed(lab):
    cluster = Cluster(lab, 3)
    assert ends([cluster.run(each, "--checkpoint-every", "never") for each in cluster.all]) == [0] * 3
    before = [snapshot(lab.path / folder, SCRATCH) for folder in cluster.folders]
    assert ends([cluster.resume(each, "--duration", 60, "--timeout", 20) for each in cluster.all]) == [2] * 3
    assert [snapshot(lab.path / folder, SCRATCH) for folder in cluster.folders] == before


def test_a_branch_that_its_ranks_refuse_leaves_no_folder(lab):
    cluster = Cluster(lab, 2)
    origins = warm_up(cluster)
    for part in itertools.chain(*((lab.path / origin).glob("checkpoints/*/*1.state") for origin in origins)):
        part.unlink()
    assert ends([branch(cluster, each, origins[each], "--duration", 70) for each in cluster.all]) == [2, 2]
    assert not any((lab.path / folder).exists() for folder in cluster.folders)


def test_a_refused_branch_removes_what_its_ended_processes_were_writing(lab):
    cluster = Cluster(lab, 2)
    origins = warm_up(cluster)
    for part in itertools.chain(*((lab.path / origin).glob("checkpoints/*/*1.state") for origin in origins)):
        part.unlink()
    first = branch(cluster, 0, origins[0], "--duration", 70)
    until((lab.path / "run/run.json").exists)
    (lab.path / "run/checkpoints").mkdir()
    for name in ("checkpoints/machine0-epoch1.probe", "generation-0.json.1f.tmp"):
        (lab.path / "run" / name).touch()
    assert ends([first, branch(cluster, 1, origins[1], "--duration", 70)]) == [2, 2]
    assert not (lab.path / "run").exists()


def test_a_refused_branch_of_a_branch_leaves_no_folder(lab):
    lab.call("run", MODEL, "--out", "warm", "--duration", 50)
    lab.call("branch", "warm", "--out", "first", "--duration", 70, *RESTART)
    part = max((lab.path / "first/checkpoints").glob("step*")) / "part0.state"
    data = bytearray(part.read_bytes())
    data[100] ^= 1  # in an item, which only the ranks read
    part.write_bytes(data)
    assert "branching from" in lab.call("branch", "first", "--out", "run", "--duration", 90, expect=2).stderr
    assert not (lab.path / "run").exists()


def test_a_refusal_leaves_the_remains_of_a_run(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    for folder in cluster.folders:
        (lab.path / folder / "run.json").unlink()
        shutil.rmtree(lab.path / folder / "record")
    before = snapshot(lab.path / "run", SCRATCH)
    assert ends([cluster.resume(each) for each in cluster.all]) == [2, 2]
    assert snapshot(lab.path / "run", SCRATCH) == before


def test_a_report_that_cannot_be_examined_is_replaced(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    broken = lab.path / "disk1/report.json"
    broken.unlink()
    broken.symlink_to(broken.name)
    assert ends([cluster.resume(each, "--duration", 210, "--timeout", 20) for each in (1, 0)]) == [0, 0]
    assert lab.report("disk1")["last_step"] == 2100


def test_a_copy_of_the_model_that_cannot_be_read_is_fetched_again(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    broken = lab.path / "disk1/model/edges_0.rows"
    broken.unlink()
    broken.mkdir()  # which opens, and fails to read
    cluster.finish(at_least=2000)
