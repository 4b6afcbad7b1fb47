"""Which of the origin's stimuli or recorders one in a branch's file stands for."""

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
        ("name = 'probe', rate = 9000, neurons = 8", 8),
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


@pytest.mark.parametrize(
    "old, later, first",
    [
        ("", "start = 30", "name = 'early', stop = 30"),
        ("", "name = 'late', start = 30", "name = 'early', start = 0, stop = 30"),
        (", name = 'all'", "start = 30", "name = 'early', stop = 30"),
    ],
)
def test_a_new_name_does_not_make_the_first_part_a_copy(lab, old, later, first):
    write_drives(lab, "warm.toml", DRIVE + old)
    write_drives(lab, "next.toml", f"{DRIVE}, {later}", f"{DRIVE}, {first}")
    lab.call("run", "warm.toml", "--out", "warm", "--set", FASTER)
    assert "--set stimulus.early.rate=VALUE" in lab.call(*BRANCH, expect=2).stderr
    lab.call(*BRANCH, "--set", "stimulus.0.rate=8000", "--set", "stimulus.early.rate=12000")
    assert rates(lab) == [8000, 12000]


IN1, IN2, IN3 = (f"{DRIVE}, name = 'in{each}'" for each in "123")


@pytest.mark.parametrize(
    "before, now, key, asked",
    [
        ([IN1], [f"{IN2}, stop = 30", f"{IN3}, start = 30"], "in1.rate", ["in2", "in3"]),
        ([IN1], [f"{IN2}, stop = 30", f"{IN3}, start = 30"], "in1.delay", ["in2", "in3"]),
        ([IN1], [f"{IN2}, delay = 2"], "in1.rate", ["in2"]),
        ([IN1], [IN2.replace("8000", "9000")], "in1.neurons", ["in2"]),
        ([IN1], [IN2, f"{IN1}, stop = 30"], "in1.rate", ["in2", "in1"]),
        ([DRIVE], [f"{IN2}, start = 30", f"{DRIVE}, stop = 30"], "0.rate", ["in2", "1"]),
        ([DRIVE], [DRIVE.replace("E", "I")], "0.rate", ["0"]),
        ([IN1, f"{IN2}, delay = 2"], [IN2, f"{IN3}, delay = 2"], "in1.rate", ["in2", "in3"]),
        ([IN1, f"{IN2}, delay = 2"], [IN2, f"{IN3}, delay = 2"], "in2.rate", ["in2", "in3"]),
        ([IN1, f"{IN2}, delay = 2"], [IN2, f"{IN1}, delay = 2"], "in1.rate", ["in2", "in1"]),
    ],
)
def test_a_value_without_a_sure_heir_needs_options_for_all_that_could_be_it(lab, before, now, key, asked):
    write_drives(lab, "warm.toml", *before)
    write_drives(lab, "next.toml", *now)
    lab.call("run", "warm.toml", "--out", "warm", "--set", f"stimulus.{key}=3")
    key = key.partition(".")[2]
    options = " ".join(f"--set stimulus.{each}.{key}=VALUE" for each in asked)
    assert f"with {options}\n" in lab.call(*BRANCH, expect=2).stderr
    for _ in range(2):
        lab.call(*BRANCH, *options.replace("VALUE", "4").split())
    stimuli = tomllib.loads((lab.path / "next/model/model.toml").read_text())["stimulus"]
    assert [each[key] for each in stimuli] == [4] * len(asked)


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
        (FASTER, ["", ", delay = 2"], [", delay = 2, stop = 30", ", stop = 30"], [8000, 12000]),
        (FASTER, [", name = 'a'", ", name = 'b'"], [", name = 'b'"], [8000]),
        (FASTER, [", name = 'a'", ", name = 'b'"], [", name = 'b', stop = 30"], [8000]),
        (FASTER, [", name = 'a'"], [", name = 'b', start = 30", ", name = 'a', stop = 30"], [8000, 12000]),
        (
            FASTER,
            [", name = 'a'", ", name = 'b'"],
            [", name = 'a'", ", name = 'c', stop = 30"],
            [12000, 8000],
        ),
    ],
)
def test_but_not_if_nothing_is_in_doubt(lab, option, before, now, wanted):
    write_drives(lab, "warm.toml", *(DRIVE + each for each in before))
    write_drives(lab, "next.toml", *(DRIVE + each for each in now))
    lab.call("run", "warm.toml", "--out", "warm", "--set", option)
    lab.call(*BRANCH)
    assert rates(lab) == wanted


def write_samplers(lab, name, *samplers, types="TU", projected="T"):
    listed = (f"{{ name = '{each}', model = 'stdp_synapse' }}" for each in types)
    keys = f"model = 'weight_sampler', target = 'E', synapse_type = '{types[0]}', interval = 1"
    recorders = (f"{{ name = '{each}', {keys} }}" for each in samplers)
    (lab.path / name).write_text(
        "simulation.duration_ms = 20\npopulation = [{ size = 2, name = 'E', model = 'iaf_psc_exp' }]\n"
        f"synapse_type = [{', '.join(listed)}]\nrecorder = [{', '.join(recorders)}]\n"
        "[[projection]]\nsource = 'E'\ntarget = 'E'\nrule = 'all_to_all'\nweight = 1\ndelay = 1\n"
        f"synapse_type = '{projected}'\n"
    )


def samplers(lab, key):
    return [each[key] for each in tomllib.loads((lab.path / "next/model/model.toml").read_text())["recorder"]]


@pytest.mark.parametrize("names, wanted", [("Q", [2]), ("QR", [1, 2])])
def test_a_renamed_recorder_keeps_what_the_origin_has_set(lab, names, wanted):
    write_samplers(lab, "warm.toml", "R")
    write_samplers(lab, "next.toml", *names)
    lab.call("run", "warm.toml", "--out", "warm", "--set", "recorder.R.interval=2")
    for _ in range(2):
        lab.call(*BRANCH)
    assert samplers(lab, "interval") == wanted


def test_two_recorders_that_could_be_the_renamed_one_need_options(lab):
    write_samplers(lab, "warm.toml", "R")
    write_samplers(lab, "next.toml", "P", "Q")
    lab.call("run", "warm.toml", "--out", "warm", "--set", "recorder.R.interval=2")
    assert (
        "--set recorder.P.interval=VALUE --set recorder.Q.interval=VALUE"
        in lab.call(*BRANCH, expect=2).stderr
    )
    lab.call(*BRANCH, "--set", "recorder.P.interval=1", "--set", "recorder.Q.interval=2")
    assert samplers(lab, "interval") == [1, 2]


@pytest.mark.parametrize("types", ["XU", "TY"])
def test_a_renamed_synapse_type_is_still_the_one_that_the_origin_has_set(lab, types):
    write_samplers(lab, "warm.toml", "R")
    write_samplers(lab, "next.toml", "R", types=types, projected=types[0])
    options = ("--set", "recorder.R.synapse_type=U", "--set", "projection.0.synapse_type=U")
    lab.call("run", "warm.toml", "--out", "warm", *options)
    for _ in range(2):
        lab.call(*BRANCH)
    assert samplers(lab, "synapse_type") == [types[1]]


@pytest.mark.parametrize("types", ["XU", "TY"])
def test_so_is_the_one_that_another_is_a_copy_of(lab, types):
    for name, names in (("warm.toml", "TU"), ("next.toml", types)):
        write_samplers(lab, name, types=names, projected="V")
        text = (lab.path / name).read_text().replace("recorder = []\n", "")
        copy = f"'stdp_synapse' }}, {{ name = 'V', copy_of = '{names[0]}' }}]"
        (lab.path / name).write_text(text.replace("'stdp_synapse' }]", copy))
    lab.call("run", "warm.toml", "--out", "warm", "--set", "synapse_type.V.copy_of=U")
    for _ in range(2):
        lab.call(*BRANCH)
    merged = tomllib.loads((lab.path / "next/model/model.toml").read_text())
    assert merged["synapse_type"][2]["copy_of"] == types[1]


def test_the_command_of_an_earlier_releases_branch_keeps_its_meaning(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.8.0/renamed", lab.path / "next")
    write_drives(lab, "next.toml", DRIVE.replace("E", "X"), names="XI")
    stored = lab.call("spikes", "next").stdout
    lab.call(*BRANCH)
    assert rates(lab) == [8000]
    longer = lab.call("spikes", "next").stdout
    assert longer.startswith(stored) and longer != stored


def test_so_does_that_of_a_branch_whose_release_took_a_renamed_recorder_for_a_new_one(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.8.1/renamed", lab.path / "next")
    write_samplers(lab, "next.toml", "Q")
    lab.call(*BRANCH)
    assert samplers(lab, "interval") == [1]
    assert lab.report("next")["first_step"] == 300


def ask_for_the_faster_rate(lab, stimulus):
    lab.call("run", "warm.toml", "--out", "warm", "--set", FASTER)
    question = lab.call(*BRANCH, expect=2).stderr
    assert "rate from 8000 to 12000" in question
    assert question.endswith(f"with --set stimulus.{stimulus}.rate=VALUE\n")
    lab.call(*BRANCH, "--set", f"stimulus.{stimulus}.rate=12000")


def test_renumbering_for_a_new_first_stimulus_drops_no_override_unasked(lab):
    other = "target = 'E', rate = 500"
    write_drives(lab, "warm.toml", f"name = 'in1', {DRIVE}", f"name = 'in2', {other}")
    new = "name = 'in1', target = 'I', rate = 100"
    write_drives(lab, "next.toml", new, f"name = 'in2', {DRIVE}", f"name = 'in3', {other}")
    ask_for_the_faster_rate(lab, "in2")
    assert rates(lab) == [100, 12000, 500]


def test_nor_does_moving_a_stimulus_to_the_target_of_a_removed_one(lab):
    write_drives(lab, "warm.toml", DRIVE, "target = 'I', rate = 500")
    write_drives(lab, "next.toml", DRIVE.replace("E", "I"))
    ask_for_the_faster_rate(lab, 0)
    assert rates(lab) == [12000]
