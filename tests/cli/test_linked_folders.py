"""checkpoints/ and record/ may be links to other disks."""

import json
import shutil
import subprocess

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import MODEL, PROGRAM, ROOT, until
from trees import snapshot

NAMES = ["checkpoints", "record"]


def link(lab, folder, name, target):
    for each in (folder, target):
        (lab.path / each).mkdir(parents=True, exist_ok=True)
    (lab.path / folder / name).symlink_to(lab.path / target)


def move_behind_a_link(lab, folder, name, target):
    (lab.path / folder / name).rename(lab.path / target)
    link(lab, folder, name, target)


def follow(lab, advice):
    subprocess.run(advice.rpartition("after: ")[2], shell=True, check=True, cwd=lab.path)


def ends(commands):
    return [command.end() for command in commands]


def test_a_new_run_takes_links_to_empty_folders(lab):
    for name in NAMES:
        link(lab, "run", name, name)
    lab.call("run", MODEL, "--out", "run", "--audit", "--processes", 2)
    lab.check()
    link(lab, "second", "record", "record")
    assert "already holds a run" in lab.call("run", MODEL, "--out", "second", expect=2).stderr


@pytest.mark.parametrize("name", NAMES)
def test_machines_that_share_only_one_of_them_are_refused(lab, name):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    first, second = (lab.path / folder / name for folder in cluster.folders)
    second.rename(lab.path / "own")
    second.symlink_to(first)
    before = [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES]
    refused = [cluster.resume(each, "--duration", 210) for each in cluster.all]
    assert ends(refused) == [2, 2] and all("share only one of" in each.log for each in refused)
    assert [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES] == before
    second.unlink()
    second.symlink_to(lab.path / "own")
    cluster.finish()


@needs_gates
def test_a_refusal_leaves_nothing_of_a_rank_that_is_slow_to_end(lab, monkeypatch):
    cluster, gates = Cluster(lab, 2), Gates(lab, monkeypatch)
    assert ends([cluster.run(each, "--processes", 4) for each in cluster.all]) == [0, 0]
    shutil.rmtree(lab.path / "disk1/record")
    (lab.path / "disk1/record").symlink_to(lab.path / "run/record")
    before = [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES]
    with gates.closed("remove", "machine1-*.probe") as reached:
        refused = [cluster.resume(each, "--duration", 210) for each in cluster.all]
        reached()
        until(lambda: not refused[1].children(), "the launcher to end its ranks")
    assert ends(refused) == [2, 2]
    assert [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES] == before


@pytest.mark.parametrize("name", NAMES)
def test_a_link_to_a_wiped_disk_says_how_to_go_on(lab, name):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    shutil.rmtree(lab.path / "disk1" / name)
    (lab.path / "disk1" / name).symlink_to(lab.path / "wiped")
    refused = cluster.resume(1, "--duration", 210, "--timeout", 5)
    assert refused.end() == 2 and "wiped, which is missing" in refused.log
    (lab.path / "wiped").mkdir()
    cluster.finish()


@pytest.mark.parametrize("name", NAMES)
def test_a_copy_never_writes_into_its_originals_files(lab, name):
    link(lab, "run", name, "large")
    lab.call("run", MODEL, "--out", "run", "--audit")
    before = snapshot(lab.path / "large")
    shutil.copytree(lab.path / "run", lab.path / "shallow", symlinks=True)
    assert "cp -aL" in lab.call("resume", "shallow", "--duration", 210, expect=2).stderr
    shutil.copytree(lab.path / "run", lab.path / "deep")
    lab.call("resume", "deep", "--duration", 210)
    assert snapshot(lab.path / "large") == before
    (lab.path / "run").rename(lab.path / "moved")
    lab.call("resume", "moved", "--duration", 210)
    lab.check("moved")


@pytest.mark.parametrize("machines", [1, 2])
def test_both_links_may_lead_to_one_folder(lab, machines):
    cluster = Cluster(lab, machines)
    for each, folder in enumerate(cluster.folders):
        for name in NAMES:
            link(lab, folder, name, f"large{each}")
    assert ends([cluster.run(each, "--processes", 2) for each in cluster.all]) == [0] * machines
    cluster.finish(at_least=2000)


@needs_gates
@pytest.mark.parametrize("name", NAMES)
def test_two_new_runs_never_share_a_linked_folder(lab, monkeypatch, name):
    gates = Gates(lab, monkeypatch)
    for folder in ("run", "second"):
        link(lab, folder, name, "large")
    with gates.closed("sync", "second/run.json") as reached:
        second = lab.start("run", MODEL, "--out", "second", "--seed", 2)
        reached()  # It has found the linked folder empty.
        lab.call("run", MODEL, "--out", "run", "--audit")
        before = snapshot(lab.path / "large")
    assert second.end() == 2 and "another run" in second.log
    assert snapshot(lab.path / "large") == before
    lab.check()


def test_a_run_holds_its_linked_checkpoints_before_it_has_saved(lab):
    for folder in ("run", "second"):
        link(lab, folder, "checkpoints", "large")
    lab.call("run", MODEL, "--out", "run", "--checkpoint-every", "never")
    assert "another run" in lab.call("run", MODEL, "--out", "second", expect=2).stderr
    (claim,) = (lab.path / "large").iterdir()
    claim.unlink()  # as the message says
    lab.call("run", MODEL, "--out", "second")


def test_a_new_run_takes_a_link_to_a_fresh_disk(lab):
    link(lab, "run", "checkpoints", "large")
    (lab.path / "large/lost+found").mkdir()
    lab.call("run", MODEL, "--out", "run", "--audit")
    lab.check()


def test_a_record_on_a_disk_that_is_not_mounted_is_not_read_as_empty(lab):
    for name in NAMES:
        link(lab, "run", name, "large")
    lab.call("run", MODEL, "--out", "run")
    (lab.path / "run/report.json").unlink()  # as after a kill
    (lab.path / "large").rename(lab.path / "away")
    assert "large, which is missing" in lab.call("spikes", "run", expect=2).stderr


def test_a_copy_is_refused_although_the_model_folder_takes_no_files(lab):
    lab.call("run", MODEL, "--out", "run", "--threads", 1)
    for name in ("model", "checkpoints"):
        (lab.path / "run" / name).rename(lab.path / name)
        (lab.path / "run" / name).symlink_to(lab.path / name)
    lab.call("resume", "run", "--duration", 205)
    before = snapshot(lab.path / "checkpoints")
    shutil.copytree(lab.path / "run", lab.path / "shallow", symlinks=True)
    assert "is a copy" in lab.call("resume", "shallow", "--duration", 300, expect=2).stderr
    assert snapshot(lab.path / "checkpoints") == before


@pytest.mark.parametrize("copy", ["shallow", "run"])
@pytest.mark.parametrize("linked", ["before the run", "after it"])
def test_a_copy_never_writes_into_the_files_of_an_original_that_has_just_moved(lab, copy, linked):
    if linked == "before the run":
        link(lab, "run", "checkpoints", "large")
    lab.call("run", MODEL, "--out", "run", "--audit")
    if linked == "after it":
        move_behind_a_link(lab, "run", "checkpoints", "large")
    before = snapshot(lab.path / "large")
    (lab.path / "run").rename(lab.path / "moved")
    shutil.copytree(lab.path / "moved", lab.path / copy, symlinks=True)
    advice = lab.call("resume", copy, "--duration", 210, expect=2).stderr
    assert snapshot(lab.path / "large") == before
    shutil.rmtree(lab.path / "moved")  # Now it was a move to another file system.
    follow(lab, advice)
    lab.call("resume", copy, "--duration", 210)
    lab.check(copy)


def test_a_copy_of_a_copy_never_writes_into_the_files_of_that_one(lab):
    lab.call("run", MODEL, "--out", "run", "--audit")
    shutil.copytree(lab.path / "run", lab.path / "copy")
    move_behind_a_link(lab, "copy", "checkpoints", "large")
    shutil.copytree(lab.path / "copy", lab.path / "shallow", symlinks=True)
    before = snapshot(lab.path / "large")
    assert "is a copy" in lab.call("resume", "shallow", "--duration", 210, expect=2).stderr
    assert snapshot(lab.path / "large") == before
    follow(lab, lab.call("resume", "copy", "--duration", 210, expect=2).stderr)  # The two are alike.
    lab.call("resume", "copy", "--duration", 210)
    lab.check("copy")


@pytest.mark.parametrize("name", NAMES)
def test_a_copy_of_an_earlier_releases_folder_never_writes_into_its_files(lab, name):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    move_behind_a_link(lab, "run", name, "large")
    shutil.copytree(run, lab.path / "shallow", symlinks=True)
    for duration in (150, 160):  # before the original has gone on, and after
        before = snapshot(lab.path / "large")
        assert "cp -aL" in lab.call("resume", "shallow", "--duration", 200, expect=2).stderr
        assert snapshot(lab.path / "large") == before
        if duration == 150:
            follow(lab, lab.call("resume", "run", "--duration", duration, expect=2).stderr)
        lab.call("resume", "run", "--duration", duration)


@pytest.mark.parametrize("note", ["never written", "another folder's", "damaged", "lost"])
def test_a_copy_of_a_folder_without_its_own_note_never_writes_into_its_files(lab, note):
    run = lab.path / "run"
    if note == "never written":
        shutil.copytree(ROOT / "tests/data/release-0.5.0/static", run)
    elif note == "another folder's":
        lab.call("run", MODEL, "--out", "first")
        shutil.copytree(lab.path / "first", run)
    else:
        lab.call("run", MODEL, "--out", "run")
        (file,) = run.glob("*.claim")
        if note == "damaged":
            file.write_text(file.read_text().replace("inode", "Xnode"))
        else:
            file.unlink()
    move_behind_a_link(lab, "run", "checkpoints", "large")
    follow(lab, lab.call("resume", "run", "--duration", 210, expect=2).stderr)
    shutil.copytree(run, lab.path / "shallow", symlinks=True)
    lab.call("resume", "run", "--duration", 210)
    before = snapshot(lab.path / "large")
    assert "cp -aL" in lab.call("resume", "shallow", "--duration", 220, expect=2).stderr
    assert snapshot(lab.path / "large") == before


@needs_gates
def test_a_run_and_a_reference_never_share_a_linked_record(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    for folder in ("run", "reference"):
        link(lab, folder, "record", "large")
    with gates.closed("sync", "run/run.json") as reached:
        run = lab.start("run", MODEL, "--out", "run")
        reached()  # It has found the linked folder empty.
        lab.call("reference", MODEL, "--out", "reference")
        before = snapshot(lab.path / "large")
    assert run.end() == 2 and "another run" in run.log
    assert snapshot(lab.path / "large") == before


def test_a_reference_takes_a_link_to_a_fresh_disk(lab):
    link(lab, "reference", "record", "large")
    (lab.path / "large/lost+found").mkdir()
    lab.call("reference", MODEL, "--out", "reference")
    lab.call("run", MODEL, "--out", "run")
    lab.call("compare", "reference", "run")


@pytest.mark.parametrize("unknown", [{}, {"birth": 0}])
def test_a_copy_is_refused_although_it_got_the_inode_of_its_original(lab, unknown):
    link(lab, "run", "checkpoints", "large")
    lab.call("run", MODEL, "--out", "run")
    before = snapshot(lab.path / "large")
    (lab.path / "run").rename(lab.path / "moved")
    copy = shutil.copytree(lab.path / "moved", lab.path / "copy", symlinks=True)
    for folder in (copy, lab.path / "moved"):
        (file,) = folder.glob("*.claim")  # No test can choose an inode, so the note is given the folder's.
        note = json.loads(file.read_text()) | {"format": 1, "inode": folder.stat().st_ino, "checksum": None}
        file.write_text(json.dumps(note | unknown))
    assert "is a copy" in lab.call("resume", "copy", "--duration", 210, expect=2).stderr
    assert snapshot(lab.path / "large") == before
    lab.call("resume", "moved", "--duration", 210)


def test_a_linked_folder_goes_on_under_a_second_mount(lab):
    link(lab, "first/run", "checkpoints", "large")
    lab.call("run", MODEL, "--out", "first/run")
    (lab.path / "second").mkdir()
    # The mount and its server end with the namespaces.
    private = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec"]
    script = 'bindfs first second; touch mounted; "$@"'
    words = [*private, script, "sh", PROGRAM, "resume", "second/run", "--duration", "210"]
    done = subprocess.run(words, cwd=lab.path, capture_output=True, text=True, timeout=600, check=False)
    if not (lab.path / "mounted").exists():
        pytest.skip("bindfs cannot mount here")
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(reason="bug 471: a folder without a readable manifest passes for a new disk", strict=True)
def test_a_copy_without_a_note_and_a_whole_manifest_never_writes_into_its_originals_files(lab):
    cluster = Cluster(lab, 2)
    runs = [cluster.run(each, "--processes", 2, "--threads", 1, "--duration", 20) for each in cluster.all]
    assert [run.end() for run in runs] == [0, 0]
    disk, large = lab.path / "disk1", lab.path / "large"
    (disk / "checkpoints").rename(large)
    (disk / "checkpoints").symlink_to(large)
    next(disk.glob("*.claim")).unlink()  # as in a folder of 0.5.0
    for each in cluster.all:
        shutil.copytree(lab.path / cluster.folders[each], lab.path / f"copy{each}", symlinks=True)
        cluster.folders[each] = f"copy{each}"
    (lab.path / "copy1/run.json").write_text("x\n")
    before = set(large.iterdir())
    runs = [cluster.resume(each, "--duration", 40) for each in cluster.all]
    assert runs[1].end() == 2 and set(large.iterdir()) == before
