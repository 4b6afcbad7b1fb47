"""Which value a branch runs with, when files and --set have given several."""

import re
import shutil
import tomllib

import pytest
from lab import ROOT
from seeds import seeds

MODEL = """
[simulation]
duration_ms = 1
[[population]]
name = "E"
size = 2
model = "iaf_psc_exp"
params = { I_e = 400, tau_m = 10 }
[[stimulus]]
name = "drive"
model = "dc_generator"
target = "E"
amplitude = 5
[[projection]]
source = "E"
target = "E"
rule = "one_to_one"
weight = 30
"""
CURRENT = "population.E.params.I_e"
LESION = "[{ source = 1, target = 1, weight = 0 }]"


def write(lab, name, text):
    (lab.path / name).write_text(text)
    return name


def text_of(lab, folder):
    return (lab.path / str(folder) / "model/model.toml").read_text()


def value_in(text, key):
    return int(re.search(rf"\b{key.rpartition('.')[2]} = (\d+)", text)[1])


def edited(text, key, value):
    return re.sub(rf"\b({key.rpartition('.')[2]} = )\d+", rf"\g<1>{value}", text)


def weights(lab, folder):
    rows = lab.call("weights", folder, "--synapse-type", "static_synapse").stdout.split()[1:]
    return [float(row.split(",")[2]) for row in rows]


def test_an_edit_of_the_runs_copy_sets_a_value_back(lab):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "driven", "--set", f"{CURRENT}=600")
    write(lab, "back.toml", edited(text_of(lab, "driven"), CURRENT, 400))
    for _ in range(2):
        lab.call("branch", "driven", "--out", "back", "--model", "back.toml", "--duration", 2, "--resume")
    assert value_in(text_of(lab, "back"), CURRENT) == 400

    log = lab.call("branch", "driven", "--out", "same", "--model", "m.toml").stderr
    assert value_in(text_of(lab, "same"), CURRENT) == 600
    assert f"{CURRENT}: the origin has 600, and the file has 400" in log


def test_the_copy_of_another_run_needs_an_option_to_say_which_value_is_meant(lab):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "baseline")
    lab.call("branch", "baseline", "--out", "driven", "--set", f"{CURRENT}=600")
    command = ("branch", "driven", "--out", "back", "--model", "baseline/model/model.toml")
    assert f"--set {CURRENT}=VALUE" in lab.call(*command, expect=2).stderr
    lab.call(*command, "--set", f"{CURRENT}=400")
    assert value_in(text_of(lab, "back"), CURRENT) == 400


def test_so_does_the_copy_of_a_release_that_did_not_mark_it(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.7.1/driven", lab.path / "driven")
    write(lab, "back.toml", edited(text_of(lab, "driven"), CURRENT, 400))
    command = ("branch", "driven", "--out", "next", "--model")
    assert f"--set {CURRENT}=VALUE" in lab.call(*command, "back.toml", expect=2).stderr
    lab.call(*command, write(lab, "m.toml", MODEL))
    assert value_in(text_of(lab, "next"), CURRENT) == 600


@pytest.mark.parametrize("is_reordered", [False, True])
def test_so_does_a_copy_that_has_lost_its_mark(lab, is_reordered):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "driven", "--set", f"{CURRENT}=600")
    text, count = re.subn(r"copy_id = .*\n", "", edited(text_of(lab, "driven"), CURRENT, 400))
    if is_reordered:
        text, count = re.subn(r"(model = .iaf.*\n)(name = .*\n)", r"\2\1", text)
    assert count == 1
    command = ("branch", "driven", "--out", "back", "--model", write(lab, "back.toml", text))
    assert f"--set {CURRENT}=VALUE" in lab.call(*command, expect=2).stderr
    lab.call(*command, "--set", f"{CURRENT}=400")
    assert value_in(text_of(lab, "back"), CURRENT) == 400


def test_a_position_that_the_origins_option_has_shifted_picks_no_section(lab):
    drives = [f'{{ name = "{name}", model = "dc_generator", target = "E", amplitude = 5 }}' for name in "abc"]
    text = f"stimulus = [{', '.join(drives)}]" + re.sub(r"\[\[stimulus]][^[]*", "", MODEL)
    rest = f"stimulus=[{', '.join(drives[1:])}]"
    lab.call("run", write(lab, "m.toml", text), "--out", "two", "--set", rest)
    command = ("branch", "two", "--model", "m.toml", "--duration", 2, "--out")
    assert "by its name" in lab.call(*command, "no", "--set", "stimulus.1.amplitude=9", expect=2).stderr
    lab.call(*command, "named", "--set", "stimulus.b.amplitude=9")
    lab.call(*command, "listed", "--set", rest, "--set", "stimulus.0.amplitude=9")
    for out in "named", "listed":
        stimuli = tomllib.loads(text_of(lab, out))["stimulus"]
        assert {each["name"]: each["amplitude"] for each in stimuli} == {"b": 9, "c": 5}


@seeds(8)
def test_a_drawn_chain_of_branches_has_the_values_that_were_written_last(lab, draw):
    choices = {
        CURRENT: (400, 600),
        "population.E.params.tau_m": (10, 12),
        "stimulus.drive.amplitude": (5, 7),
        "projection.0.gain": (1, 2),
    }
    meant = {key: values[0] for key, values in choices.items()}
    numbers = [key for key in choices if not key.endswith("gain")]
    own, is_cut = MODEL, False
    for number in range(8):
        way = draw.choice(["no file", "own file", "run's copy"]) if number else "run"
        words = ["branch", number - 1] if number else ["run", write(lab, "m.toml", own)]
        if way in ("own file", "run's copy"):
            own = own if way == "own file" else text_of(lab, number - 1)
            for key in draw.sample(numbers, 2):
                if (value := draw.choice(choices[key])) != value_in(own, key):
                    own, meant[key] = edited(own, key, value), value
            words += ["--model", write(lab, "m.toml", own)]
        for key in draw.sample(sorted(choices), draw.randrange(3)):
            meant[key] = draw.choice(choices[key])
            words += ["--set", f"{key}={meant[key]}"]
        if draw.random() < 0.25:
            is_cut = not is_cut
            words += ["--set", f"projection.0.gain={{ set = {LESION if is_cut else []} }}"]
        lab.call(*words, "--out", number, "--duration", number + 1, "--threads", 1)
        ran = {key: value_in(text_of(lab, number), key) for key in numbers}
        cut, other = weights(lab, number)
        assert ran | {"projection.0.gain": other / 30} == meant
        assert cut == (0 if is_cut else other)


@pytest.mark.parametrize("factor", ["0.5", "{ from = 2, to = 1 }"])
def test_a_lesion_and_a_factor_keep_each_other(lab, factor):
    options = {"gain": factor, "gain.set": LESION}
    write(lab, "m.toml", MODEL)
    for first, second in ("gain", "gain.set"), ("gain.set", "gain"):
        lab.call("run", "m.toml", "--out", first, "--set", f"projection.0.{first}={options[first]}")
        file = write(lab, "next.toml", f"{MODEL}{second} = {options[second]}\n")
        for way, change in ("--model", file), ("--set", f"projection.0.{second}={options[second]}"):
            lab.call("branch", first, "--out", both := first + way, "--duration", 2, way, change)
            assert weights(lab, both) == [0, 15]
    lab.call("branch", both, "--out", "healed", "--duration", 3, "--set", "projection.0.gain.set=[]")
    assert weights(lab, "healed") == [15, 15]


def test_an_initial_value_in_an_option_sets_the_state_in_every_branch_with_a_file(lab):
    recorder = '[[recorder]]\nname = "V"\nmodel = "multimeter"\ntarget = "E"\nrecord_from = ["V_m"]\n'
    lab.call("run", write(lab, "m.toml", MODEL + recorder), "--out", 1)
    for end in 2, 3:
        change = ("--model", "m.toml", "--set", "population.E.params.V_m=-65")
        lab.call("branch", end - 1, "--out", end, "--duration", end, *change)
    rows = lab.call("traces", 3, "--recorder", "V", "--from", 2).stdout.split()[1:]
    assert len(rows) == 4 and len({row.split(",")[2] for row in rows}) == 1


def noise(rate):
    return f'{{ model = "poisson_generator", target = "E", rate = {rate}, weight = 90 }}'


LISTS = {
    "recorder": '[{ name = "V", model = "multimeter", target = "E", record_from = ["V_m"] }]',
    "stimulus": f"[{noise(4000)}, {noise(5000)}]",
    "projection": """[{ source = "E", target = "E", rule = "all_to_all", weight = -200 },
                      { source = "E", target = "E", rule = "one_to_one", weight = 30 }]""",
}


@pytest.mark.parametrize("kind", LISTS)
def test_a_list_of_sections_from_an_option_stays_beside_the_files_new_ones(lab, kind):
    options = ("--seed", 3, "--set", f"{CURRENT}=600", "--set", f"{kind}={LISTS[kind]}")
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "whole", "--duration", 60, *options)
    lab.call("run", "m.toml", "--out", 20, "--duration", 20, *options)
    pulse = '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "E"\nrate = 100\nstart = 70\n'
    for end in 40, 60:
        lab.call(
            "branch",
            end - 20,
            "--out",
            end,
            "--duration",
            end,
            "--model",
            write(lab, "p.toml", pulse + MODEL),
        )
    lab.call("compare", "whole", 60)
    whole, branch = (tomllib.loads(text_of(lab, folder)) for folder in ("whole", 60))
    assert branch.get("recorder") == whole.get("recorder")
    assert len(branch["stimulus"]) == len(whole["stimulus"]) + 1


def test_a_copy_of_the_runs_model_finds_the_origins_edge_files(lab):
    text = MODEL
    for weight in 7, 9:
        file = write(lab, f"{weight}.csv", f"source,target,weight,delay\n1,2,{weight},1.5\n")
        text += f'[[projection]]\nrule = "from_file"\nfile = "{file}"\n'
    lab.call("run", write(lab, "m.toml", text), "--out", "warm")
    copy = edited(text_of(lab, "warm"), CURRENT, 500)
    options = ("--model", write(lab, "copy.toml", copy), "--resume", "--duration")
    lab.call("branch", "warm", "--out", "first", *options, 2)
    shutil.rmtree(lab.path / "warm")
    lab.call("branch", "warm", "--out", "first", *options, 3)
    lab.call("branch", "first", "--out", "second", *options, 4)
    assert value_in(text_of(lab, "second"), CURRENT) == 500
    assert sorted(weights(lab, "second")) == [7, 9, 30, 30]

    write(lab, "copy.toml", copy.replace("edges_1", "edges_0"))
    assert "edges_0.rows" in lab.call("branch", "first", "--out", "no", *options, 4, expect=2).stderr
