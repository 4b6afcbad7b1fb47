"""Which of the origin's stimuli one in a branch's file stands for."""

import shutil
import tomllib

import pytest
from lab import ROOT


def write(lab, name, keys):
    (lab.path / name).write_text(
        "simulation.duration_ms = 20\npopulation = [{ name = 'E', size = 8, model = 'parrot_neuron' }]\n"
        f"stimulus = [{{ model = 'poisson_generator', target = 'E', {keys} }}]\n"
    )


@pytest.mark.parametrize(
    "keys, driven",
    [
        ("name = 'probe', rate = 9000", 8),
        ("name = 'renamed', rate = 8000", 2),
        ("name = 'warm', rate = 9000", 2),
        ("rate = 9000", 2),
    ],
)
def test_only_the_same_stimulus_keeps_the_origins_overrides(lab, keys, driven):
    write(lab, "warm.toml", "name = 'warm', rate = 8000")
    write(lab, "next.toml", keys)
    lab.call("run", "warm.toml", "--out", "warm", "--set", "stimulus.warm.neurons=2")
    lab.call("branch", "warm", "--out", "next", "--model", "next.toml", "--duration", 40)
    assert len(set(lab.call("spikes", "next", "--from", 21).stdout.split()[::2])) == driven


DRIVE = "target = 'E', rate = 8000"
FASTER = "stimulus.0.rate=12000"
BRANCH = ("branch", "warm", "--out", "next", "--model", "next.toml", "--duration", 40, "--resume")


def write_drives(lab, name, *drives, names="EI"):
    populations = (f"{{ size = 8, name = '{each}', model = 'parrot_neuron' }}" for each in names)
    stimuli = (f"{{ model = 'poisson_generator', {each} }}" for each in drives)
    (lab.path / name).write_text(
        f"simulation.duration_ms = 20\npopulation = [{', '.join(populations)}]\n"
        f"stimulus = [{', '.join(stimuli)}]\n"
    )


def rates(lab):
    return [
        each["rate"] for each in tomllib.loads((lab.path / "next/model/model.toml").read_text())["stimulus"]
    ]


@pytest.mark.parametrize(
    "option",
    [FASTER, "stimulus.0.target=I", "stimulus=[{ model = 'poisson_generator', target = 'E', rate = 500 }]"],
)
def test_new_names_of_populations_change_no_spike(lab, option):
    def drives(names):
        return [f"target = '{each}', rate = 8000" for each in names]

    write_drives(lab, "warm.toml", *drives("EI"))
    write_drives(lab, "next.toml", *reversed(drives("XI")), names="XI")
    lab.call("run", "warm.toml", "--out", "warm", "--set", option)
    lab.call("branch", "warm", "--out", "plain", "--duration", 40)
    for _ in range(2):
        assert "is new" not in lab.call(*BRANCH).stderr
    assert lab.call("spikes", "next").stdout == lab.call("spikes", "plain").stdout != ""


@pytest.mark.parametrize("later", ["start = 30", "start = 30, stop = 35"])
def test_a_stimulus_that_is_split_in_two_needs_options_for_what_the_origin_has_set(lab, later):
    write_drives(lab, "warm.toml", DRIVE)
    write_drives(lab, "next.toml", f"{DRIVE}, {later}", f"{DRIVE}, stop = 30")
    lab.call("run", "warm.toml", "--out", "warm", "--set", FASTER)
    assert "--set stimulus.0.rate=VALUE --set stimulus.1.rate=VALUE" in lab.call(*BRANCH, expect=2).stderr
    for _ in range(2):
        lab.call(*BRANCH, "--set", "stimulus.0.rate=8000", "--set", "stimulus.1.rate=12000")
    assert rates(lab) == [8000, 12000]


def test_so_does_the_one_that_is_left_of_two_alike(lab):
    write_drives(lab, "warm.toml", DRIVE, DRIVE)
    write_drives(lab, "next.toml", DRIVE)
    lab.call("run", "warm.toml", "--out", "warm", "--set", "stimulus.1.rate=12000")
    assert "--set stimulus.0.rate=VALUE" in lab.call(*BRANCH, expect=2).stderr


@pytest.mark.parametrize(
    "option, before, now, wanted",
    [
        ("simulation.seed=2", [""], [", start = 30", ", stop = 30"], [8000, 8000]),
        (FASTER, [""], [", start = 30", ""], [8000, 12000]),
        (FASTER, [""], [", start = 30, name = 'late'", ", stop = 30"], [8000, 12000]),
        (FASTER, ["", ", delay = 2"], [", delay = 2, stop = 30", ", stop = 30"], [8000, 12000]),
    ],
)
def test_but_not_if_nothing_is_in_doubt(lab, option, before, now, wanted):
    write_drives(lab, "warm.toml", *(DRIVE + each for each in before))
    write_drives(lab, "next.toml", *(DRIVE + each for each in now))
    lab.call("run", "warm.toml", "--out", "warm", "--set", option)
    lab.call(*BRANCH)
    assert rates(lab) == wanted


def test_the_command_of_an_earlier_releases_branch_keeps_its_meaning(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.8.0/renamed", lab.path / "next")
    write_drives(lab, "next.toml", DRIVE.replace("E", "X"), names="XI")
    stored = lab.call("spikes", "next").stdout
    lab.call(*BRANCH)
    assert rates(lab) == [8000]
    longer = lab.call("spikes", "next").stdout
    assert longer.startswith(stored) and longer != stored
