"""Disks with little room for spares, for an earlier release's record twice, or for a recovery."""

import errno
import os
import resource
import shutil
import subprocess

import pytest
from cluster import Cluster
from disk_faults import PRIVATE
from gates import Gates, needs_gates
from lab import MOCKS, MODEL, PROGRAM, ROOT
from trees import snapshot


def resume_with_room(lab, folder, room, *options):
    """Resumes while `folder` is on a disk with `room` bytes free."""
    (lab.path / "disk").mkdir(exist_ok=True)
    mount = "mount -t tmpfs -o size=16m tmpfs disk"
    if subprocess.run([*PRIVATE, mount], cwd=lab.path, check=False).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    script = f"""{mount}; mv {folder} disk/moved; ln -s "$PWD/disk/moved" {folder}
        head -c {room} /dev/zero >disk/room; cat /dev/zero >disk/ballast 2>/dev/null || rm disk/room
        status=0; "$@" || status=$?
        rm {folder}; mv disk/moved {folder}; exit $status"""
    words = [*PRIVATE, script, "sh", PROGRAM, "resume", "run", *map(str, options)]
    return subprocess.run(words, cwd=lab.path, capture_output=True, text=True, timeout=600, check=False)


@pytest.fixture
def edges(lab):
    """The large edge file of a run that has no spares."""
    rows = "".join(f"{1 + i % 9},{1 + i % 7},0.001,1.5\n" for i in range(85_000))  # 2 MB as stored
    (lab.path / "e.csv").write_text("source,target,weight,delay\n" + rows)
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path)
    projection = '\n[[projection]]\nrule = "from_file"\nfile = "e.csv"\n'
    (lab.path / "m.toml").write_text(MODEL.read_text() + projection)
    lab.call("run", "m.toml", "--out", "run", "--threads", 1)
    for spare in lab.path.glob("run/model/*.spare"):
        spare.unlink()
    return max(lab.path.glob("run/model/edges*"), key=lambda file: file.stat().st_size)


def test_a_run_goes_on_if_a_quota_cuts_a_spare_short(lab, edges):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1_500_000, 1_500_000))

    spare = edges.with_suffix(".rows.spare")
    lab.call("resume", "run", "--duration", 210, preexec_fn=limit)
    assert not spare.exists()
    lab.call("resume", "run", "--duration", 220)
    assert spare.read_bytes() == edges.read_bytes()


def test_a_spare_never_takes_the_room_of_the_next_checkpoint(lab, edges):
    done = resume_with_room(lab, "run", edges.stat().st_size + 40_000, "--duration", 210)
    assert done.returncode == 0, done.stderr
    assert not edges.with_suffix(".rows.spare").exists()
    assert (lab.path / "run/model/model.toml.spare").exists()
    assert f"keep a copy of run/model/{edges.name}" in done.stderr


def test_a_models_files_stay_within_the_budget(lab, edges):
    done = lab.call("run", "m.toml", "--out", "small", "--disk-budget", "2MB", expect=2)
    assert "edge files" in done.stderr and not (lab.path / "small/model").exists()
    lab.call("resume", "run", "--duration", 210, "--disk-budget", "4MB")
    assert not edges.with_suffix(".rows.spare").exists()


def test_an_earlier_release_keeps_a_folder_without_room_for_the_records_copy(lab):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    before = [(run / name).read_bytes() for name in ("run.json", "report.json")]
    done = resume_with_room(lab, "run", 16 << 10, "--duration", 150)
    assert done.returncode == 2, done.stderr
    assert "for its second copy" in done.stderr
    assert [(run / name).read_bytes() for name in ("run.json", "report.json")] == before


def stored_files(lab):
    return snapshot(lab.path / "run", leave_out=("lock", "status"))


def test_an_earlier_releases_run_goes_on_or_is_refused_unchanged_whatever_the_room(lab):
    shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    before = stored_files(lab)
    for room in range(16 << 10, 1 << 20, 16 << 10):
        done = resume_with_room(lab, "run", room, "--duration", 150)
        if done.returncode != 2:
            break
        assert stored_files(lab) == before
    assert done.returncode == 0, done.stderr


@needs_gates
@pytest.mark.parametrize("machines", [1, 3])
def test_a_write_that_is_refused_during_a_conversion_loses_nothing(lab, monkeypatch, machines):
    cluster, gates = Cluster(lab, machines, shared_folder=True), Gates(lab, monkeypatch)
    for name in ("run", "undisturbed"):
        shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / name)
    saved = [*lab.path.glob("run/record/*.spikes"), *lab.path.glob("run/checkpoints/*/*")]
    before = [file.read_bytes() for file in saved]
    with gates.closed("write", "run/record/", error=errno.EDQUOT):
        stopped = [cluster.resume(each, "--duration", 150) for each in cluster.all]
        assert [each.end() for each in stopped] == [3] * machines
    assert "--disk-budget" in "".join(each.log for each in stopped)
    assert saved and [file.read_bytes() for file in saved] == before
    runs = [cluster.resume(each, "--duration", 150) for each in cluster.all]
    assert [run.end() for run in runs] == [0] * machines
    lab.call("resume", "undisturbed", "--duration", 150)
    assert lab.report()["first_step"] == lab.report("undisturbed")["first_step"] == 300
    lab.call("compare", "run", "undisturbed")


@pytest.mark.parametrize("machines", [1, 3])
def test_an_earlier_release_keeps_a_folder_whose_budget_is_too_small(lab, machines):
    cluster = Cluster(lab, machines, shared_folder=True)
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    (run / "other").write_bytes(bytes(900_000))
    before = stored_files(lab)
    refused = [cluster.resume(each, "--duration", 150, "--disk-budget", "1MB") for each in cluster.all]
    assert [each.end() for each in refused] == [2] * machines
    assert all("for its second copy" in each.log for each in refused)
    assert stored_files(lab) == before
    runs = [cluster.resume(each, "--duration", 150) for each in cluster.all]
    assert [each.end() for each in runs] == [0] * machines


def test_the_room_for_an_upgrade_counts_both_copies_of_the_next_segment(lab):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    (segment,) = run.glob("record/*.spikes")
    os.truncate(segment, 1_000_000)  # The refusal goes by sizes alone.
    done = resume_with_room(lab, "run", 2_500_000, "--duration", 150)
    assert done.returncode == 2 and "for its second copy" in done.stderr, done.stderr


@needs_gates
def test_without_room_the_links_of_a_lost_disk_are_copied_after_the_replay(lab, monkeypatch):
    cluster = Cluster(lab, 4).run_until(300, "--checkpoint-every", 30, "--weights-every", "8checkpoints")
    (lab.path / "free").symlink_to("0")
    with monkeypatch.context() as tight:
        tight.setenv("LD_PRELOAD", f"{MOCKS}/libbad_disk.so:{MOCKS}/libdisk_log.so")
        tight.setenv("MOCK_BAD_DISK", str(lab.path))
        tight.setenv("MOCK_DISK_LOG", str(lab.path / "log"))
        cluster.only([0, 1, 2]).resume_until(301, "--processes", 3)

    writes = [line for line in (lab.path / "log").read_text().splitlines() if line.startswith("write")]
    copies = [at for at, line in enumerate(writes) if "/slices/" in line and "-parts4-" in line]
    assert copies and any("/checkpoints/bases/" in line for line in writes)
    for folder in cluster.folders[:3]:
        # The machine that has the lost one's copies needs no scratch file.
        scratch = (at for at, line in enumerate(writes) if f"/{folder}/checkpoints/bases/" in line)
        last_scratch = max(scratch, default=-1)
        assert all(at > last_scratch for at in copies if f"/{folder}/checkpoints/" in writes[at])
    cluster.only([0, 2]).finish()  # Machine 1 had held the only copies of the lost one.
