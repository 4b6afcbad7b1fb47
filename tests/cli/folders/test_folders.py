"""Status 0 means that the whole, current result is there, whichever file is damaged, gone or old."""

import json
import shutil
import signal

import pytest
from cluster import Cluster
from earlier import ACCEPT, earlier_model
from lab import ENDLESS, MODEL, ROOT, send, until
from witnesses import MISSING_DISKS


def edit(path, old, new):
    text = path.read_text()
    assert old in text
    path.write_text(text.replace(old, new, 1))


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def first_segment(lab):
    return min((lab.path / "run/record").glob("*.spikes"))


def finished_cluster(lab, machines=2):
    cluster = Cluster(lab, machines)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0] * machines
    return cluster


@pytest.mark.parametrize("loss", ["bit", "segments", "record", "all"])
def test_a_lost_record_is_no_success(lab, loss):
    cluster = finished_cluster(lab)
    if loss == "bit":
        flip_a_bit(first_segment(lab))
    if loss == "segments":
        first_segment(lab).unlink()
    for name in {"record": ["record"], "all": ["record", "checkpoints"]}.get(loss, []):
        shutil.rmtree(lab.path / "run" / name)
    assert cluster.resume(0, "--duration", 200, "--timeout", 0.5).end() == 3
    for command in (("spikes", "run"), ("plot", "run", "--output", "a.svg"), ("compare", "run", "disk1")):
        assert lab.call(*command, expect=None).returncode != 0
    assert [run.end() for run in [cluster.resume(each) for each in cluster.all]] == [0, 0]
    lab.check()


def test_an_old_disk_is_no_success(lab):
    cluster = finished_cluster(lab)
    shutil.copytree(lab.path / "run", lab.path / "old")
    cluster.finish()
    last_step = lab.report()["last_step"]
    shutil.rmtree(lab.path / "run")
    (lab.path / "old").rename(lab.path / "run")
    alone = cluster.resume(0, "--timeout", 0.5)
    assert alone.end() == 3 and "may have gone further" in alone.log
    assert [run.end() for run in [cluster.resume(each) for each in cluster.all]] == [0, 0]
    assert lab.report()["last_step"] == last_step
    lab.check()


def test_only_the_machines_with_the_record_print_it(lab):
    finished_cluster(lab, 3)
    assert lab.call("spikes", "disk1").stdout == lab.call("spikes", "run").stdout != ""
    assert "--host-index 0, or after an eviction" in lab.call("spikes", "disk2", expect=2).stderr
    (lab.path / "disk2" / "report.json").unlink()
    assert "--host-index 0" in lab.call("spikes", "disk2", expect=2).stderr


def rename_mark(folder):
    (mark,) = (folder / "record").glob("saved*")
    mark.rename(mark.with_name(mark.name.replace("saved", "saved9")))


def change_run_id(folder):
    run = json.loads((folder / "run.json").read_text())["run"]
    edit(folder / "run.json", run, f"{int(run, 16) ^ 1:016x}")


DAMAGES = {
    "duration": lambda folder: edit(folder / "run.json", '"duration": "200"', '"duration": "600"'),
    "revision": lambda folder: edit(folder / "run.json", '"revision": 0', '"revision": 8'),
    "format": lambda folder: edit(folder / "run.json", '"format": 5', '"format": 6'),
    "run id": change_run_id,
    "mark": rename_mark,
    "report": lambda folder: edit(folder / "report.json", '"last_step": 2000', '"last_step": 6000'),
    "model": lambda folder: edit(folder / "model/model.toml", "step_ms = 0.1", "step_ms = 0.5"),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_any_file_of_one_machine_may_be_damaged(lab, damage):
    cluster = finished_cluster(lab)
    spikes = lab.call("spikes", "run", "--format", "gdf").stdout
    for folder in cluster.folders:
        DAMAGES[damage](lab.path / folder)
        read = lab.call("spikes", folder, "--format", "gdf", expect=2 if damage == "model" else 0)
        assert read.stdout == ("" if damage == "model" else spikes)
        assert lab.status(folder)["done_step"] == lab.status(folder)["last_saved_step"] == 2000
        assert [run.end() for run in [cluster.resume(each) for each in cluster.all]] == [0, 0]
        assert (lab.report()["first_step"], lab.report()["last_step"]) == (2000, 2000)
    lab.check()


def test_a_damaged_list_of_hosts_is_not_guessed(lab):
    cluster = finished_cluster(lab)
    edit(lab.path / "disk1/machine-1.json", '"host_index": 1', '"host_index": 0')
    assert "give --hosts" in lab.call("resume", "disk1", expect=2).stderr
    cluster.finish()


@pytest.mark.parametrize("name, status", [("run.json", 0), ("model/edges_0.rows", 3)])
def test_damage_beside_the_record_during_a_run(lab, name, status):
    run = lab.start("run", MODEL, "--out", "run", "--audit", "--duration", 3000, "--checkpoint-every", 30)
    until(lambda: list((lab.path / "run").glob("record/saved*")), "the run to go")
    send(ranks := run.children(), signal.SIGSTOP)
    if (lab.path / "run/report.json").exists():
        pytest.skip("the run ended before it could be paused")
    flip_a_bit(lab.path / "run" / name)
    send(ranks, signal.SIGCONT)
    assert run.end() == status
    assert lab.call("weights", "run", "--synapse-type", "learning", expect=None).returncode == (status and 2)


@pytest.mark.parametrize("end", ["crash", "stop"])
def test_an_extension_without_checkpoints_keeps_the_record(lab, end):
    lab.call("run", MODEL, "--out", "run", "--audit", "--checkpoint-every", "never", "--duration", 2000)
    spikes = lab.call("spikes", "run").stdout
    run = lab.start("resume", "run", *ENDLESS)
    run.when_running()
    assert lab.call("spikes", "run").stdout == spikes
    getattr(run, end)()
    assert lab.call("spikes", "run").stdout.startswith(spikes)
    assert "already saved" in lab.call("resume", "run", "--duration", 1000, expect=2).stderr
    lab.call("resume", "run", "--duration", max(2000, lab.status()["last_saved_step"] // 10 + 1))
    lab.check()


def test_a_lost_step_no_longer_shows_as_saved(lab):
    run = lab.start_endless(2)
    # The first checkpoint holds the first segment's spikes too, so it must be gone.
    run.when(lambda status: status["last_saved_step"] >= 1200, "four saves")
    run.crash()
    for segment in (lab.path / "run/record").glob("steps0000000001-*.spikes*"):  # and its copy
        if segment.stat().st_size > 0:  # The crash may have left an empty draft.
            flip_a_bit(segment)
    again = lab.start("resume", "run", "--checkpoint-every", "never")
    again.when_logged("is lost")
    until(lambda: lab.status()["state"] == "running", "the recomputing")
    assert lab.status()["last_saved_step"] == 0
    again.stop()
    stopped = lab.report()["last_step"]
    assert lab.status()["last_saved_step"] == lab.status()["done_step"] == stopped
    assert f"-{stopped}, until" in again.log


def test_weights_never_come_from_an_older_checkpoint(lab):
    lab.call("run", MODEL, "--out", "run", "--checkpoint-every", 90)
    (max((lab.path / "run/checkpoints").iterdir()) / "part0.state").unlink()
    assert "step 2000" in lab.call("weights", "run", "--synapse-type", "learning", expect=2).stderr


def copy_from_the_release(lab, name, to):
    shutil.copytree(ROOT / "tests/data/release-0.2.1" / name, lab.path / to)


@pytest.mark.parametrize("name, first_step", [("saved", 602), ("never", 0)])
def test_folders_of_the_last_release_open_whole(lab, name, first_step):
    copy_from_the_release(lab, name, "run")
    lab.call("run", MODEL, "--out", "new", "--duration", 60.2)
    lab.call("compare", "run", "new")
    assert (lab.status()["state"], lab.status()["last_saved_step"]) == ("finished", first_step)
    if first_step > 0:
        old, new = (lab.call("weights", f, "--synapse-type", "learning").stdout for f in ("run", "new"))
        assert old == new
    assert "lost" not in lab.call("resume", "run", "--duration", 200, ACCEPT).stderr
    assert lab.report()["first_step"] == first_step
    lab.check(model=earlier_model(lab))


@pytest.mark.parametrize("kept", [(0, 1), (1,)])
def test_machines_go_on_from_the_last_release(lab, kept):
    cluster = Cluster(lab, 2)
    for machine in kept:
        copy_from_the_release(lab, f"host{machine}", cluster.folders[machine])
    cluster.finish(ACCEPT, *[MISSING_DISKS] * (len(kept) < 2), at_least=602, model=earlier_model(lab))
