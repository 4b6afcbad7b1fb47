"""`stats` beside NumPy's arithmetic, and the spikes, statistics and plots of chosen neurons."""

import functools

import numpy as np
import pytest
import spikemux

ODD_NAME = '=a,"b"'
SIZES = {"first": 700, ODD_NAME: 40, "quiet": 400_000}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """The quiet neurons make the stretches that the workers read shorter than a window."""
    folder = tmp_path_factory.mktemp("statistics")
    text = "[simulation]\nduration_ms = 400\n"
    for name, size in SIZES.items():
        text += f"[[population]]\nname = '{name}'\nsize = {size}\nmodel = 'parrot_neuron'\n"
        text += "record = 600\n" * (name == "first")
    for name, rate in ("first", 12), (ODD_NAME, 300):
        text += f"[[stimulus]]\nmodel = 'poisson_generator'\ntarget = '{name}'\nrate = {rate}\n"
        text += f"[[stimulus]]\nmodel = 'spike_generator'\ntarget = '{name}'\nspike_times = [49, 200]\n"
    (folder / "model.toml").write_text(text)
    return spikemux.run(folder / "model.toml", folder / "run", progress=False, threads=2)


def check(run, row, bin_ms, ids=None):
    spikes = run.spikes(row["population"], row["from_ms"] + 0.05, row["to_ms"])
    first_id, neurons = spikes.populations[0].first_id, row["neurons"]
    trains = [spikes.steps[spikes.ids == each] for each in ids or range(first_id, first_id + neurons)]
    assert len(trains) == neurons
    assert row["spikes"] == sum(map(len, trains))
    assert row["rate_hz"] == pytest.approx(1000 * row["spikes"] / neurons / (row["to_ms"] - row["from_ms"]))
    intervals = [np.diff(train) for train in trains if len(train) >= 3]
    assert row["cv"] == pytest.approx(np.mean([each.std() / each.mean() for each in intervals]))
    edges = np.arange(spikes.first_step, spikes.last_step + 2, round(10 * bin_ms)) - 0.5
    covariances = np.cov([np.histogram(train, edges)[0] for train in trains])
    deviations, pairs = np.sqrt(covariances.diagonal()), np.triu_indices(neurons, 1)
    expected = covariances[pairs].sum() / np.outer(deviations, deviations)[pairs].sum()
    assert row["correlation"] == pytest.approx(expected)


@pytest.mark.parametrize(
    "options, ends",
    [
        ({}, [0, 400]),
        ({"bin_ms": 130}, [0, 400]),
        ({"from_ms": 50, "window_ms": 150, "bin_ms": 3.3}, [50, 200, 350, 400]),
        ({"from_ms": 0.15, "to_ms": 300, "bin_ms": 0.1}, [0.1, 300]),
    ],
)
def test_statistics_are_those_of_the_spikes(run, options, ends):
    table = run.stats(**options)
    assert table["population"].tolist() == list(SIZES) * (len(ends) - 1)
    assert table["from_ms"][::3].tolist() == ends[:-1] and table["to_ms"][::3].tolist() == ends[1:]
    assert table["neurons"][:3].tolist() == [600, 40, 400_000]
    for row in table[table["population"] != "quiet"]:
        check(run, row, options.get("bin_ms", 2))
    assert table[2]["rate_hz"] == 0 and np.isnan(table[2]["cv"]) and np.isnan(table[2]["correlation"])
    assert run.stats(ODD_NAME, **options).tolist() == table[1::3].tolist()


def test_a_branch_counts_the_neurons_that_were_recorded_throughout_a_window(run, tmp_path):
    more = {"population.first.record": 700}
    branch = spikemux.branch(run, tmp_path / "branch", set=more, duration=600, progress=False, threads=2)
    table = branch.stats("first", from_ms=200, window_ms=150)
    assert table["neurons"].tolist() == [600, 600, 700]
    for row in table:
        check(branch, row, 2)
    early, late = [*range(500, 601, 2)], [*range(601, 650)]
    table = branch.stats(from_ms=200, window_ms=150, neurons=early + late)
    for row, ids in zip(table, (early, early, early + late), strict=True):
        check(branch, row, 2, ids)
    for ids, had_fewer in (early, False), (early + late, True):
        branch.plot(tmp_path / "plot.svg", neurons=ids)
        assert ("fewer were recorded" in (tmp_path / "plot.svg").read_text()) == had_fewer


def test_statistics_of_chosen_neurons_are_those_of_their_spikes(run):
    first, second = [2, *range(100, 600, 3)], [701, 702, 740]
    table = run.stats(window_ms=200, neurons=second + first + [2])
    assert table["population"].tolist() == ["first", ODD_NAME] * 2
    for row, ids in zip(table, (first, second) * 2, strict=True):
        check(run, row, 2, ids)
    assert run.stats(neurons="1-600").tolist() == run.stats("first").tolist()


@pytest.mark.filterwarnings("ignore:.*report.json is missing")
def test_a_plot_of_chosen_neurons_is_that_of_a_run_that_has_only_those(tmp_path):
    def plotted(name, currents, **keys):
        model = spikemux.Model(100)
        model.add_population("E", len(currents), "iaf_psc_exp", params={"I_e": currents})
        model.add_recorder("V", "multimeter", "E", record_from=["V_m"])
        run = spikemux.run(model, tmp_path / name, progress=False, threads=1)
        for report in run.folder.glob("report.json*"):  # Its times differ.
            report.unlink()
        run.plot(tmp_path / "plot.svg", **keys)
        return (tmp_path / "plot.svg").read_text()

    currents, ids = np.linspace(400, 900, 30), np.array([7, 8, 15, 21, 22, 23, 30])
    chosen = plotted("all", currents, neurons=ids).replace(" chosen ", " recorded ")
    for nth, each in enumerate(ids):
        chosen = chosen.replace(f">neuron {each}<", f">neuron {nth + 1}<")
    assert chosen == plotted("few", currents[ids - 1])


@pytest.mark.parametrize("options", [{"window_ms": 0}, {"bin_ms": 0.25}, {"bin_ms": float("nan")}])
def test_lengths_off_the_grid_are_refused(run, options):
    with pytest.raises(spikemux.InputError, match=r"positive multiple of the step of 0\.1 ms"):
        run.stats(**options)


def test_neurons_are_selected_by_their_ids(run):
    every, wanted = run.spikes(), [3, 4, 5, 702, *range(1000, 100_000)]
    chosen = run.spikes(neurons=np.array(wanted))
    assert chosen.steps.tolist() == every.steps[np.isin(every.ids, wanted)].tolist()
    assert set(chosen.ids) == {3, 4, 5, 702}
    assert [train.annotations["id"] for train in run.spikes(neurons="900,3-4").to_neo()] == [3, 4, 900]


@pytest.mark.parametrize(
    "neurons, cause",
    [
        ("5-3", "ascending"),
        ("1,", "ascending"),
        ([0], "no neuron has"),
        ([601], "not recorded"),
        ([701], "not in the chosen"),
    ],
)
def test_other_ids_are_refused(run, neurons, cause, tmp_path):
    for read in run.spikes, run.stats, functools.partial(run.plot, tmp_path / "plot.svg"):
        with pytest.raises(spikemux.InputError, match=cause):
            read("first", neurons=neurons)


def test_a_range_may_pass_over_ids_that_no_neuron_has(tmp_path):
    text = "[simulation]\nduration_ms = 30\n"
    for first_id in 1, 10:
        text += f"[[population]]\nname = 'p{first_id}'\nfirst_id = {first_id}\nsize = 2\n"
        text += "model = 'iaf_psc_exp'\nparams.I_e = 900\n"
    (tmp_path / "model.toml").write_text(text)
    run = spikemux.run(tmp_path / "model.toml", tmp_path / "run", progress=False)
    assert set(run.spikes(neurons="2-10").ids) == {2, 10}
