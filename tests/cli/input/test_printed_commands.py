"""A command that the program prints can be pasted, and does what the failed one was to do."""

import os
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster, as_printed
from lab import ENDLESS, MODEL, PROGRAM


def on_all(cluster, words):
    runs = []
    for machine, folder in enumerate(cluster.folders):
        words[1], words[words.index("--host-index") + 1] = folder, machine
        runs.append(cluster.lab.start(*words, folder=folder))
    return runs


@pytest.mark.parametrize("command", ["resume", "run --resume"])
def test_a_start_that_fails_keeps_its_new_options(lab, command):
    """The model itself says 200 ms."""
    cluster = Cluster(lab, 2).run_until(50)
    options = ("--checkpoint-every", 70, "--timeout", 2)
    if command == "resume":
        alone = cluster.resume(0, "--duration", 200, *options)
    else:
        alone = cluster.run(0, "--resume", *options)
    assert [run.end() for run in on_all(cluster, [*as_printed(alone), "--timeout", 300])] == [0, 0]
    report = lab.report()
    assert (report["last_step"], report["options"]["checkpoint-every"]) == (2000, "70")


def test_lost_steps_stay_accepted_only_until_the_run_has_gone_on(lab):
    cluster = Cluster(lab, 2).run_until(50)
    words = as_printed(cluster.resume(0, *ENDLESS, "--accept-lost-steps", "--timeout", 2))
    assert "--accept-lost-steps" in words
    runs = on_all(cluster, [*words, "--timeout", 300])
    for run in runs:
        run.when_logged("going on from")
    cluster.stop(runs)
    assert not {"--accept-lost-steps", "--duration"} & {*as_printed(runs[0])}


@pytest.mark.parametrize("folder", ["rate>notes.txt", "it's mine", "-1"])
def test_the_name_of_a_folder_in_use_stays_text(lab, folder):
    lab.start("run", MODEL, f"--out={folder}", *ENDLESS, "--threads", 1, folder=f"./{folder}").when_running()
    command = lab.call("run", MODEL, f"--out={folder}", "--resume", expect=2).stderr.partition("see: ")[2]
    assert not command.startswith("spikemux status -")
    environment = os.environ | {"PATH": str(Path(PROGRAM).parent)}
    subprocess.run(command, shell=True, check=True, cwd=lab.path, env=environment)
    assert not (lab.path / "notes.txt").exists()


def test_a_flag_that_was_turned_off_stays_off(lab):
    cluster = Cluster(lab, 2).run_until(50)
    words = as_printed(cluster.resume(0, "--audit=off", "--timeout", 1))
    assert "--audit=off" in words and "--audit" not in words
