"""Which value a branch runs with, when files and --set have given several."""

import re
import shlex
import shutil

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


def mark_of(text):
    return re.findall("copy_id = .*", text)


def weights(lab, folder):
    rows = lab.call("weights", folder, "--synapse-type", "static_synapse").stdout.split()[1:]
    return [float(row.split(",")[2]) for row in rows]


def keeping(refusal):
    """The options that it prints."""
    found = re.findall(r"(?:same section,|keep the origin's:)(.*?)(?: keeps it)?\n", refusal)
    return shlex.split(" ".join(found))


def test_an_edit_of_the_runs_copy_sets_a_value_back(lab):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "driven", "--set", f"{CURRENT}=600")
    write(lab, "back.toml", edited(text_of(lab, "driven"), CURRENT, 400))
    for _ in range(2):
        lab.call("branch", "driven", "--out", "back", "--model", "back.toml", "--duration", 2, "--resume")
    assert value_in(text_of(lab, "back"), CURRENT) == 400


def test_the_printed_options_keep_the_origins_model(lab):
    text = MODEL.replace("drive", "it's a = drive")
    changes = (f"{CURRENT}=uniform(0.1, 600)", "stimulus.0.amplitude=0.1", f"projection.0.gain.set={LESION}")
    options = [word for each in changes for word in ("--set", each)]
    lab.call("run", write(lab, "m.toml", text), "--out", "driven", "--seed", 5, *options)
    command = ("branch", "driven", "--out", "same", "--model", "m.toml", "--duration", 2, "--resume")
    refusal = lab.call(*command, expect=2).stderr
    assert "a copy of driven/model/model.toml" in refusal
    assert not (lab.path / "same").exists()
    assert "with the same model" in lab.call(*command, *keeping(refusal)).stderr
    lab.call(*command, *keeping(refusal))
    assert "another model" in lab.call(*command, expect=2).stderr


@pytest.mark.parametrize("file", ["another run's", "without its mark", "of a release without marks"])
def test_any_other_copy_needs_an_option_to_say_which_value_is_meant(lab, file):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "baseline")
    if file == "of a release without marks":
        shutil.copytree(ROOT / "tests/data/branches-0.7.1/driven", lab.path / "driven")
    else:
        lab.call("branch", "baseline", "--out", "driven", "--set", f"{CURRENT}=600")
    unmarked = re.sub(r"copy_id = .*\n", "", edited(text_of(lab, "driven"), CURRENT, 400))
    write(lab, "back.toml", text_of(lab, "baseline") if file == "another run's" else unmarked)
    command = ("branch", "driven", "--out", "back", "--model", "back.toml")
    assert keeping(lab.call(*command, expect=2).stderr) == ["--set", f"{CURRENT}=600"]
    lab.call(*command, "--set", f"{CURRENT}=400")
    assert value_in(text_of(lab, "back"), CURRENT) == 400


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
    is_cut = False
    own = given = MODEL
    ways = ["no file", "own file", "edited own file", "run's copy", "ancestor's copy"]
    for number in range(12):
        way = draw.choice(ways) if number else "run"
        words = ["branch", number - 1] if number else ["run", write(lab, "m.toml", MODEL)]
        words += ["--out", number, "--duration", number + 1, "--threads", 1]
        if way not in ("run", "no file"):
            text = own
            if way.endswith("copy"):
                text = text_of(lab, number - 1 if way == "run's copy" else draw.randrange(number))
            for key in draw.sample(numbers, 2 if way in ("run's copy", "edited own file") else 0):
                text = edited(text, key, draw.choice(choices[key]))
            # Any other value is asked for, and the printed options keep it.
            for key in numbers:
                is_an_edit = mark_of(text) == mark_of(given) and value_in(given, key) == meant[key]
                if is_an_edit or mark_of(text) == mark_of(text_of(lab, number - 1)):
                    meant[key] = value_in(text, key)
            own, given = own if way.endswith("copy") else text, text
            words += ["--model", write(lab, "next.toml", text)]
        for key in draw.sample(sorted(choices), draw.randrange(3)):
            meant[key] = draw.choice(choices[key])
            words += ["--set", f"{key}={meant[key]}"]
        if draw.random() < 0.25:
            is_cut = not is_cut
            words += ["--set", f"projection.0.gain={{ set = {LESION if is_cut else []} }}"]
        if (done := lab.call(*words, expect=None)).returncode != 0:
            assert way not in ("no file", "run's copy"), done.stderr
            lab.call(*words, *keeping(done.stderr))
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
        change = ("--set", f"projection.0.{second}={options[second]}")
        lab.call("branch", first, "--out", both := first + "-both", "--duration", 2, *change)
        assert weights(lab, both) == [0, 15]
    lab.call("branch", both, "--out", "healed", "--duration", 3, "--set", "projection.0.gain.set=[]")
    assert weights(lab, "healed") == [15, 15]


def test_a_lesion_in_a_file_undoes_no_factor_of_an_option(lab):
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "halved", "--set", "projection.0.gain=0.5")
    write(lab, "cut.toml", f"{MODEL}gain.set = {LESION}\n")
    command = ("branch", "halved", "--out", "cut", "--model", "cut.toml", "--duration", 2)
    lab.call(*command, *keeping(lab.call(*command, expect=2).stderr))
    assert weights(lab, "cut") == [0, 15]


@pytest.mark.parametrize("seed", [(), ("--seed", 3)], ids=["plain", "seeded"])
def test_a_file_drops_no_section_that_an_option_has_added(lab, seed):
    meter = 'recorder=[{ name = "V", model = "multimeter", target = "E", record_from = ["V_m"] }]'
    pulse = '\n[[stimulus]]\nmodel = "dc_generator"\ntarget = "E"\namplitude = 30\n'
    lab.call("run", write(lab, "m.toml", MODEL), "--out", "origin", "--set", meter, *seed)
    command = ("branch", "origin", "--out", "pulsed", "--duration", 5, "--model")
    refusal = lab.call(*command, write(lab, "pulse.toml", MODEL + pulse), expect=2).stderr
    assert "a copy of origin/model/model.toml" in refusal
    lab.call(*command, write(lab, "copy.toml", text_of(lab, "origin") + pulse))
    assert len(lab.call("traces", "pulsed", "--recorder", "V").stdout.splitlines()) == 1 + 2 * 5
    assert ("seed = 3" in text_of(lab, "pulsed")) == bool(seed)


def test_an_initial_value_in_an_option_sets_the_state_in_every_branch_with_a_file(lab):
    recorder = '[[recorder]]\nname = "V"\nmodel = "multimeter"\ntarget = "E"\nrecord_from = ["V_m"]\n'
    lab.call("run", write(lab, "m.toml", MODEL + recorder), "--out", 1)
    for end in 2, 3:
        change = ("--model", "m.toml", "--set", "population.E.params.V_m=-65")
        lab.call("branch", end - 1, "--out", end, "--duration", end, *change)
    rows = lab.call("traces", 3, "--recorder", "V", "--from", 2).stdout.split()[1:]
    assert len(rows) == 4 and len({row.split(",")[2] for row in rows}) == 1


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
