"""Readers answer for a run's whole history, and not as if its last model had held from the start."""

import json
import random
import re

import pytest
from small_runs import LEARNING, METER, MODEL, run, sets

BARE = MODEL.partition("[[recorder]]")[0]
METERED = BARE + METER.format("V", ["V_m"])
STAGE_MS = 60
STAGES = 3


def table_of(lab, folder, recorder):
    """By time, neuron and quantity."""
    titles, *rows = (
        row.split(",") for row in lab.call("traces", folder, "--recorder", recorder).stdout.split()
    )
    table = {}
    for row in rows:
        values = dict(zip(titles, map(float, row), strict=True))
        place = values["time_ms"], values.get("id") or values["target"]
        table |= {(*place, name): values[name] for name in values.keys() & {"V_m", "I_syn_ex", "weight"}}
    return table


def draw_chain(lab, draw, name, kind, everything):
    """Makes a chain of branches with random recorders. Returns its end, and the keys of its samples."""
    keys = set()
    for stage in range(STAGES):
        text = BARE
        quantities = draw.choice([["V_m"], ["V_m"], ["I_syn_ex", "V_m"]])
        for section, names in (METER.format("V", quantities), quantities), (MODEL[len(BARE) :], ["weight"]):
            neurons, interval = sorted(draw.sample([3, 4, 5], 2)), draw.choice([10, 20])
            if draw.random() < 0.25:
                continue
            text += section.replace("interval = 20", "") + f"neurons = {neurons}\ninterval = {interval}\n"
            times = range(stage * STAGE_MS + interval, (stage + 1) * STAGE_MS + 1, interval)
            keys |= {key for key in everything if key[0] in times and key[1] in neurons and key[2] in names}
        (lab.path / "m.toml").write_text(text)
        start = ("branch", f"{name}{stage - 1}", "--model") if stage else ("run",)
        lab.call(
            *start, "m.toml", "--out", f"{name}{stage}", "--duration", (stage + 1) * STAGE_MS, *sets(*kind)
        )
    return f"{name}{STAGES - 1}", keys


@pytest.mark.parametrize("seed", range(6))
def test_compare_counts_what_random_chains_of_branches_do_not_share(lab, seed):
    kind = [LEARNING] * (seed % 2)
    model = MODEL + METER.format("V", ["I_syn_ex", "V_m"])
    run(
        lab,
        "whole",
        f"simulation.duration_ms={STAGES * STAGE_MS}",
        "recorder.W.interval=10",
        *kind,
        model=model,
    )
    everything = table_of(lab, "whole", "V") | table_of(lab, "whole", "W")
    chain, keys = draw_chain(lab, random.Random(seed), "chain", kind, everything)
    assert "only" not in lab.call("compare", chain, chain).stdout
    done = lab.call("compare", chain, "whole", expect=None)
    if done.returncode != 0:
        assert "no sample in common" in done.stdout
        return
    counts = re.search(r"leaves out (\d+) of \w+ and (\d+) of whole", done.stdout)
    assert len(keys) - int(counts[1]) == len(everything) - int(counts[2]) > 0


@pytest.mark.parametrize(
    ("model", "kind", "lacking"),
    [(METERED, [], 1000), (MODEL, [], 10), (MODEL, [LEARNING], 10)],
    ids=["potentials", "fixed", "learned"],
)
def test_compare_tells_of_samples_that_an_origin_did_not_take(lab, model, kind, lacking):
    run(lab, "warm", *kind, model=BARE)
    run(lab, "straight", "simulation.duration_ms=200", *kind, model=model)
    lab.call("branch", "warm", "--out", "branch", "--duration", 200, "--model", "m.toml", *sets(*kind))
    assert (
        f"leaves out 0 of branch and {lacking} of straight"
        in lab.call("compare", "branch", "straight").stdout
    )


@pytest.mark.parametrize(
    ("model", "kind"),
    [(METERED, []), (MODEL, []), (MODEL, [LEARNING])],
    ids=["potentials", "fixed", "learned"],
)
def test_compare_sees_the_samples_of_recorders_that_branches_have_removed(lab, model, kind):
    (lab.path / "bare.toml").write_text(BARE)
    for name, weight in ("a", 0.001), ("b", 0.002):
        changes = f"projection.0.weight={weight}", *kind
        run(lab, name, *changes, model=model)
        lab.call(
            "branch", name, "--out", f"{name}2", "--duration", 120, "--model", "bare.toml", *sets(*changes)
        )
    assert re.search(
        "(an origin's recorder|recorder W) has", lab.call("compare", "a2", "b2", expect=1).stdout
    )
    lab.call("resume", "a", "--duration", 120)
    assert re.search("recorder [VW] has", lab.call("compare", "a", "b2", expect=1).stdout)
    assert " and 0 of a2" in lab.call("compare", "a", "a2").stdout


def test_compare_goes_by_the_ids_that_the_readers_give(lab):
    model = BARE.partition("[[projection]]")[0] + METER.format("V", ["V_m"])
    for current, said in (500, "neuron 1 fires"), (0, "no sample in common"):
        for first in 1, 101:
            run(
                lab,
                f"{current}-{first}",
                f"population.E.params.I_e={current}",
                f"population.E.first_id={first}",
                model=model,
            )
        assert said in lab.call("compare", f"{current}-1", f"{current}-101", expect=1).stdout


@pytest.mark.parametrize("recorded", ["false", 2])
def test_a_rehearsal_takes_its_rates_from_the_time_that_was_recorded(lab, recorded):
    run(lab, "warm", f"population.E.record={recorded}", model=BARE)
    lab.call("branch", "warm", "--out", "branch", "--duration", 200, *sets("population.E.record=true"))
    spikes = lab.call("spikes", "branch", "--from", 100.1).stdout.count("\n")
    said = lab.call(
        "rehearse", "m.toml", "--processes", 2, "--threads", 1, "--rates-from", "branch", "--json"
    )
    assert json.loads(said.stdout)["rehearsal"]["rates_hz"]["E"] == pytest.approx(spikes / 10 / 0.1)


def test_a_plot_draws_the_neurons_that_were_sampled_last(lab):
    run(lab, "warm", "recorder.V.neurons=[1,2,3,4,5]", model=METERED)
    lab.call("branch", "warm", "--out", "branch", "--duration", 200, *sets("recorder.V.neurons=[6,7,8]"))
    for window, drawn in ((), "678"), (("--to", 100), "12345"):
        lab.call("plot", "branch", "--output", "p.svg", *window)
        assert re.findall(r"neuron (\d+)", (lab.path / "p.svg").read_text()) == list(drawn)


def test_compare_takes_more_samplers_than_the_usual_limit_of_open_files(lab):
    text = """
        simulation.duration_ms = 30
        synapse_type = [{ name = "L", model = "stdp_synapse" }]
        population = [{ name = "E", size = 40, model = "iaf_psc_exp", params.I_e = 600 }]
        projection = [{ source = "E", target = "E", rule = "all_to_all", synapse_type = "L" }]
        """
    for neuron in range(1, 41):
        text += f'[[recorder]]\nname = "W{neuron}"\nmodel = "weight_sampler"\nsynapse_type = "L"\n'
        text += f'target = "E"\nneurons = [{neuron}]\ninterval = 15\n'
    (lab.path / "m.toml").write_text(text)
    lab.call("run", "m.toml", "--out", "run")
    assert lab.start("compare", "run", "run", through=("prlimit", "--nofile=64:")).end() == 0


def test_compare_pairs_an_origins_samples_after_a_branch_has_added_a_quantity(lab):
    (lab.path / "m.toml").write_text("""
        simulation.duration_ms = 30
        population = [{ name = "E", size = 3, model = "iaf_psc_exp", params.tau_syn_ex = 0.1 }]
        stimulus = [{ model = "spike_generator", target = "E", spike_times = [5], weight = 1e6 }]
        recorder = [{ name = "V", model = "multimeter", target = "E", record_from = ["V_m"] }]
        """)
    both = ("--set", 'recorder.V.record_from=["I_syn_ex", "V_m"]')
    lab.call("run", "m.toml", "--out", "origin", "--duration", 10)
    lab.call("branch", "origin", "--out", "child", "--duration", 20, *both)
    lab.call("branch", "child", "--out", "grandchild", "--duration", 30)
    lab.call("resume", "child", "--duration", 30)
    lab.call("run", "m.toml", "--out", "same", *both)
    lab.call("run", "m.toml", "--out", "other", *both, "--set", "population.E.params.V_m=-60")
    for branch in "child", "grandchild":
        assert f"leaves out 0 of {branch}" in lab.call("compare", branch, "same").stdout
        assert "at step 10 " in lab.call("compare", branch, "other", expect=1).stdout
