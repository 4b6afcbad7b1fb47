"""With `draws = "by-name"`, no section bears on another's random numbers."""

import csv
import tomllib
from collections import defaultdict

import pytest

NORMAL = '{ distribution = "normal", mean = 3, std = 1, min = 1 }'
OWN = '{ expression = "uniform(1, 2)", draws.stream = 7 }'
PLACED = 'positions = { x = "uniform()", y = "uniform()", extent = [1.1, 1.1], edge_wrap = true }\n'
MASK = "mask.circular.radius = 0.4\n"
RULES = [
    'rule = "fixed_indegree"\nindegree = 5',
    'rule = "fixed_indegree"\nindegree = 5\nallow_multapses = false\nallow_autapses = false',
    'rule = "fixed_outdegree"\noutdegree = 5',
    'rule = "fixed_outdegree"\noutdegree = 5\nallow_multapses = false\nallow_autapses = false',
    'rule = "fixed_total_number"\nN = 200',
    'rule = "pairwise_bernoulli"\np = 0.2',
    'rule = "pairwise_bernoulli"\np = "uniform() * source_index / 99"',
    'rule = "pairwise_poisson"\npairwise_avg_num_conns = 0.2',
    'rule = "all_to_all"',
    f'{MASK}rule = "pairwise_bernoulli"\np = "exp(-distance)"',
    f'{MASK}rule = "fixed_indegree"\nindegree = 3',
    f'{MASK}rule = "fixed_outdegree"\noutdegree = 3',
    'rule = "pairwise_bernoulli"\np = 0.1\ndraws = { stream = 0, first_id = 3 }',
]
SIGNALS = [
    f'"poisson_generator"\nrate = 2000\nweight = {NORMAL}\ndelay = {NORMAL}',
    f'"poisson_generator"\nrate = 2000\nweight = {OWN}\ndraws.stream = 0',
    '"sinusoidal_poisson_generator"\nrate = 2000\nindividual_spike_trains = false',
    '"inhomogeneous_poisson_generator"\nrate_times = [1]\nrate_values = [2000]',
    '"noise_generator"\nstd = 50',
    '"ou_noise_generator"\nstd = 50\ntau = 5',
]


def area(name, size=40, source=None):
    """The sections of one population, each kind as a list. No neuron fires, so no sum's last bit matters."""
    params = f'V_m = "normal(-70, 1)", C_m = {NORMAL}, I_e = "x * normal()", tau_m = {OWN}, V_th = 1e9'
    ends = f'source = "{source or name}"\ntarget = "{name}"'
    return {
        "population": [
            f'name = "{name}"\nsize = {size}\nmodel = "iaf_psc_exp"\n{PLACED}params = {{ {params} }}'
        ],
        "projection": [
            f'name = "{name}{nth}"\n{ends}\n{rule}\nweight = {OWN if nth == 1 else NORMAL}\ndelay = {NORMAL}'
            for nth, rule in enumerate(RULES)
        ],
        "stimulus": [
            f'name = "{name}{n}"\ntarget = "{name}"\nmodel = {each}' for n, each in enumerate(SIGNALS)
        ],
        "recorder": [f'name = "{name}"\ntarget = "{name}"\nmodel = "multimeter"\nrecord_from = ["V_m"]'],
    }


def write(lab, areas, keys="", order=list):
    text = f'[simulation]\nduration_ms = 10\ndraws = "by-name"\n{keys}\n'
    for kind in areas[0]:
        text += "".join(
            f"[[{kind}]]\n{section}\n" for section in order([x for each in areas for x in each[kind]])
        )
    (lab.path / "m.toml").write_text(text)
    return "m.toml"


def table(lab, *command):
    return list(csv.DictReader(lab.call(*command).stdout.splitlines()))


def drawn(lab, folder, *options):
    """For each population: its positions, potentials and inputs, with places for ids."""
    lab.call("run", "m.toml", "--out", folder, "--processes", 2, *options)
    found, place = defaultdict(lambda: defaultdict(list)), {}
    for name in (each["name"] for each in tomllib.loads((lab.path / "m.toml").read_text())["population"]):
        own = found[name]
        for nth, row in enumerate(
            table(lab, "positions", f"{folder}/model/model.toml", "--population", name)
        ):
            place[row["id"]] = name, nth
            own["positions"].append((row["x"], row["y"]))
        own["potentials"] = [row["V_m"] for row in table(lab, "traces", folder, "--recorder", name)]
    for row in table(lab, "weights", folder, "--synapse-type", "static_synapse"):
        name, target = place[row["target"]]
        found[name]["inputs"].append((place[row["source"]], target, row["weight"], row["delay"]))
    for own in found.values():
        own["inputs"].sort()
    return found


@pytest.mark.parametrize("wiring", ["by-target", "by-source"])
def test_other_sections_change_no_draw(lab, wiring):
    b, c, keys = area("B"), area("C", 45, source="B"), f'wiring = "{wiring}"'
    write(lab, [area("A"), b, c], keys)
    before = drawn(lab, "before")
    assert all(before["A"][key] != before["B"][key] for key in ("positions", "potentials", "inputs"))
    edits = {
        "removed": ([b, c], list),
        "resized": ([area("A", 77), b, c], list),
        "inserted": ([area("D", 33), b, area("A"), c], list),
        "reordered": ([area("A"), b, c], reversed),
    }
    for folder, (areas, order) in edits.items():
        write(lab, areas, keys, order)
        after = drawn(lab, folder)
        assert (after["B"], after["C"]) == (before["B"], before["C"]), folder
    lab.check("reordered", model="m.toml")


@pytest.mark.parametrize(
    ("option", "changed"),
    [
        (
            ["--seed", 1],
            {"A positions", "A potentials", "A inputs", "B positions", "B potentials", "B inputs"},
        ),
        (["--set", "population.B.stream=1"], {"B positions", "B potentials", "B inputs"}),
        (["--set", "projection.B0.stream=1"], {"B inputs"}),
        (["--set", "stimulus.B0.stream=1"], {"B potentials"}),
    ],
)
def test_a_seed_or_a_stream_gives_other_values(lab, option, changed):
    write(lab, [area("A"), area("B")])
    before, after = drawn(lab, "before"), drawn(lab, "after", *option)
    assert {f"{n} {key}" for n in "AB" for key in before[n] if before[n][key] != after[n][key]} == changed


@pytest.mark.parametrize(
    ("kind", "keys", "cause"),
    [
        ("stimulus", 'model = "noise_generator"\ntarget = "A"', "this stimulus needs a name"),
        ("projection", f'source = "A"\ntarget = "A"\n{RULES[0]}', "this projection needs a name"),
        (
            "projection",
            f'name = "x"\nsource = "A"\ntarget = ["A", "B"]\n{RULES[0]}',
            "its targets lie in several",
        ),
        (
            "projection",
            f'name = "x"\nsource = ["A", "B"]\ntarget = "A"\n{RULES[2]}',
            "its sources lie in several",
        ),
    ],
)
def test_what_cannot_draw_by_name_is_refused(lab, kind, keys, cause):
    areas = [area("A"), area("B")]
    areas[0][kind].append(keys)
    assert cause in lab.call("plan", write(lab, areas), expect=2).stderr


def test_a_branch_keeps_the_draws_of_moved_stimuli(lab):
    areas = [area("A"), area("B")]
    lab.call("run", write(lab, areas), "--out", "run")
    areas[0]["stimulus"], areas[1]["stimulus"] = areas[0]["stimulus"][2:], areas[1]["stimulus"][::-1]
    done = lab.call("branch", "run", "--out", "branch", "--model", write(lab, areas), "--duration", 20)
    assert "stream" not in done.stderr
    lab.call("resume", "run", "--duration", 20)
    assert table(lab, "traces", "branch", "--recorder", "B") == table(lab, "traces", "run", "--recorder", "B")


def test_a_branch_cannot_rename_a_population(lab):
    population = area("A")["population"]
    lab.call("run", write(lab, [{"population": population}]), "--out", "run")
    refusal = lab.call("branch", "run", "--out", "branch", "--set", "population.A.name=B", expect=2).stderr
    assert "by which it draws" in refusal
