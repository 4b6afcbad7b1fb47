"""What a folder remembers of its machines."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster
from commands import ends
from lab import ENDLESS, MODEL, PATIENCE_S, PROGRAM
from origins import warm_up


def test_a_folder_seeded_from_another_machine_remembers_its_new_place(lab):
    cluster = Cluster(lab, 3)
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0] * 3
    shutil.rmtree(lab.path / "disk2")
    shutil.copytree(lab.path / "disk1", lab.path / "disk2")
    cluster.finish()
    saved = lab.report()["last_step"]
    runs = [lab.start("resume", folder, "--duration", 120) for folder in cluster.folders]
    assert runs[2].end() == 0 and lab.report("disk2")["first_step"] == saved
    assert ends(runs) == [0] * 3


def test_a_machine_that_has_lost_its_run_json_rejoins_by_run_and_resume(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0, 0]
    (lab.path / "run/run.json").unlink()
    runs = [cluster.run(each, "--resume") for each in cluster.all]
    assert ends(runs) == [0, 0] and lab.report()["first_step"] == 500
    lab.check()


@pytest.mark.skipif(os.geteuid() == 0 and not shutil.which("setpriv"), reason="root can list anything")
@pytest.mark.parametrize("name", ["lost+found", "decoder/checkpoints", "decoder/record"])
def test_a_subfolder_that_cannot_be_listed_is_passed_over(lab, name):
    folders = warm_up(Cluster(lab, 2))
    for folder in folders:
        (lab.path / folder / name).mkdir(mode=0, parents=True)
        lab.callback((lab.path / folder / name).chmod, 0o700)
    plain = ("setpriv", "--bounding-set=-dac_override,-dac_read_search") if os.geteuid() == 0 else ()
    assert ends([lab.start("resume", folder, "--duration", 70, through=plain) for folder in folders]) == [
        0,
        0,
    ]


def test_each_machine_of_a_shared_folder_keeps_its_own_options(lab):
    cluster = Cluster(lab, 2, shared_folder=True)
    # With equal workers, rank 0 has a thread more than rank 1, and a save adds one to either for a moment.
    runs = [cluster.run(each, "--threads", 5, "--workers", 1 + 4 * each) for each in cluster.all]
    assert ends(runs) == [0, 0]
    runs = [cluster.resume(each, *ENDLESS) for each in cluster.all]
    runs[0].when_saved_again()
    first, second = (len(list(Path(f"/proc/{pid}/task").iterdir())) for pid in lab.status()["pids"])
    assert second > first
    cluster.stop(runs)


def test_paths_need_not_be_utf8(lab):
    cluster = Cluster(lab, 2)
    secret, origin = (lab.path / os.fsdecode(name) for name in (b"s\xe9cret", b"\xe9t\xe9"))
    shutil.copy(lab.path / "secret", secret)

    def call_all(words):
        runs = [subprocess.Popen([PROGRAM, *map(str, words(each))], cwd=lab.path) for each in cluster.all]
        for run in runs:
            lab.callback(run.kill)
        assert [run.wait(PATIENCE_S) for run in runs] == [0, 0]

    lab.call("run", MODEL, "--out", origin, "--audit", "--duration", 50)
    folders = cluster.folders
    call_all(
        lambda each: ("branch", origin, "--out", folders[each], *cluster.host_options(each)[:-1], secret)
    )
    for folder in folders:
        shutil.rmtree(lab.path / folder / "checkpoints")
    call_all(lambda each: ("resume", folders[each], "--duration", 70))
    lab.check()
