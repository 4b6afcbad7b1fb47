"""Chosen weights, their histograms and their means, beside NumPy's arithmetic on the full listing."""

import math
import os
import subprocess

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import driven_neuron
from spikemux.program import attempt, call, program_path

IDS = {"E": np.arange(3, 153), '=a,"b"': np.arange(160, 200)}
ALL = np.concatenate(list(IDS.values()))
BOUNDS = {"bounded": [0, 60], "inhibitory": [-50, 0], "open": [0], "static_synapse": []}
RULES = {
    "fixed_indegree": {"indegree": 6},
    "fixed_outdegree": {"outdegree": 5},
    "pairwise_bernoulli": {"p": 0.05},
    "from_file": {},
}
PROJECTIONS = [(kind, rule) for rule in RULES for kind in BOUNDS]
BRIEF = {"checkpoint_every": 30}


def network(seed):
    """A synapse's delay tells its projection. Those of one type overlap, and many weights reach a bound."""
    random = np.random.default_rng(seed)
    model = spikemux.Model(200, seed=seed)
    additive = {"lambda": 0.4, "mu_plus": 0, "mu_minus": 0}
    model.add_synapse_type("bounded", "stdp_synapse", params={"Wmax": 60, **additive})
    # It keeps a second number for each synapse.
    rising = {**additive, "Wmax": -50, "alpha": 0, "lambda": 0.02}
    model.add_synapse_type("inhibitory", "stdp_nn_pre_centered_synapse", params=rising)
    model.add_synapse_type("open", "stdp_pl_synapse_hom")
    for name, ids in IDS.items():
        model.add_population(name, len(ids), "iaf_psc_exp", first_id=int(ids[0]), record=20)
        model.add_stimulus("poisson_generator", name, rate=9000, weight=30)
    for position, (kind, rule) in enumerate(PROJECTIONS):
        keys = {"synapse_type": kind, "name": f"p{position}"}
        low, high = (-45, -5) if kind == "inhibitory" else (5, 45)
        delay = (10 + position) / 10
        if rule == "from_file":
            model.add_edges(*random.choice(ALL, (2, 500)), random.uniform(low, high, 500), delay, **keys)
        else:
            ends = random.choice(list(IDS), 2, p=[0.7, 0.3]).tolist()
            model.add_projection(
                *ends, rule, weight=spikemux.uniform(low, high), delay=delay, **RULES[rule], **keys
            )
    return model


def draw_selection(random, kind, listing):
    """Returns the keywords, and the rows that they select."""
    keys, chosen = {"synapse_type": kind}, np.ones(len(listing), bool)
    if random.random() < 0.6:
        own = [position for position, each in enumerate(PROJECTIONS) if each[0] == kind]
        positions = random.choice(own, random.integers(1, 4), replace=False)
        keys = {"projection": [each if each % 3 else f"p{each}" for each in positions]}
        chosen &= np.isin(np.round(10 * listing["delay"]) - 10, positions)
    both = ["source", "target"]
    ways = [("sources", "source_population", both[:1]), ("targets", "target_population", both[1:])]
    for by_id, by_name, columns in ways if random.random() < 0.7 else [("neurons", "population", both)]:
        ids = ALL
        if random.random() < 0.4:
            keys[by_name] = str(random.choice(list(IDS)))
            ids = IDS[keys[by_name]]
        if random.random() < 0.5:
            ids = keys[by_id] = random.choice(ids, len(ids))
        for column in columns:
            chosen &= np.isin(listing[column], ids)
    return keys, listing[chosen]


def check_histogram(run, keys, weights, bounds, bins, span):
    found = run.weight_histogram(**keys, bins=bins, range=span)
    counts, edges = np.histogram(weights, bins, span or (bounds if len(bounds) == 2 else None))
    assert (found.counts.tolist(), found.edges.tolist()) == (counts.tolist(), edges.tolist())
    assert (found.below, found.above) == (np.sum(weights < edges[0]), np.sum(weights > edges[-1]))
    shares = {bound: np.mean(weights == bound) if len(weights) else math.nan for bound in bounds}
    np.testing.assert_equal(found.at_bounds, shares)


def check_means(run, keys, rows, groups):
    grouped = [each for ids in groups.values() for each in ids]
    members = groups | {name: np.setdiff1d(ids, grouped) for name, ids in IDS.items()}
    expected = []
    for source in members:
        for target in members:
            between = np.isin(rows["source"], members[source]) & np.isin(rows["target"], members[target])
            if len(weights := rows["weight"][between]):
                mean = np.clip(math.fsum(weights) / len(weights), weights.min(), weights.max())
                spread = pytest.approx(weights.std(), rel=1e-12, abs=1e-13)
                expected.append((source, target, len(weights), mean, spread, weights.min(), weights.max()))
    assert run.weight_means(**keys, groups=groups).tolist() == expected


def check(run, seed, kinds=BOUNDS):
    random = np.random.default_rng(seed)
    for kind in kinds:
        listing = run.weights(kind)
        for keys, rows in (
            ({"synapse_type": kind}, listing),
            *(draw_selection(random, kind, listing) for _ in range(3)),
        ):
            assert run.weights(**keys).tolist() == rows.tolist()
            span = [None, (-20.3, 31.7)][random.integers(2)]
            check_histogram(run, keys, rows["weight"], BOUNDS[kind], random.integers(1, 40), span)
            check_means(
                run, keys, rows, {name: random.choice(ALL, 60) for name in ["a=b", "'"][: random.integers(3)]}
            )


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return spikemux.run(network(0), tmp_path_factory.mktemp("weights") / "run", progress=False, threads=1)


@pytest.mark.parametrize("seed, weights_every", list(enumerate(["checkpoint", 1000, 90, "3checkpoints"])))
def test_they_are_those_of_the_listing(seed, weights_every, tmp_path):
    options = {"progress": False, "threads": 1, "processes": 1 + seed % 2, "weights_every": weights_every}
    run = spikemux.run(network(seed), tmp_path / "run", **BRIEF, **options)
    for kind, bound in ("bounded", 0), ("inhibitory", -50):
        assert 0 < run.weight_histogram(kind).at_bounds[bound] < 1
    check(run, seed)


@pytest.mark.parametrize("duration", [200, 260])
def test_a_branch_has_its_own_gains_and_bounds(run, duration, tmp_path):
    changes = {"projection.p4.gain": 0.5, "projection.p3.gain": 2}
    options = {"progress": False, "threads": 1, "weights_every": 1000, "allow_no_effect": True}
    check(spikemux.branch(run, tmp_path / "b", set=changes, duration=duration, **BRIEF, **options), duration)


def test_a_reference_run_has_only_static_weights(tmp_path):
    reference = spikemux.reference(network(5), tmp_path / "reference")
    check(reference, 5, ["static_synapse"])
    with pytest.raises(spikemux.InputError, match="reference"):
        reference.weight_means("bounded")


@pytest.mark.parametrize("summary", [("--histogram", "7"), ("--means", "--group", "a=3-90,170")])
def test_no_digit_depends_on_the_layout_or_on_the_readers_cores(run, summary, tmp_path):
    options = {"progress": False, "threads": 2, "processes": 2, "weights_every": 1000}
    other = spikemux.run(network(0), tmp_path / "other", **BRIEF, **options)
    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0))), program_path()]
    asked = ("--synapse-type", "open", *summary)
    alone = subprocess.run([*one_core, "weights", run, *asked], capture_output=True, text=True, check=True)
    assert alone.stdout == call("weights", run, *asked) == call("weights", other, *asked)


def test_equal_weights_and_none(tmp_path):
    model = spikemux.Model(0)
    model.add_population("E", 100, "iaf_psc_exp")
    model.add_projection("E", "E", "all_to_all", weight=0.1, allow_autapses=False)
    run = spikemux.run(model, tmp_path / "run", progress=False, threads=1)
    weights = run.weights(projection=0)["weight"]
    assert run.weight_means(projection=0).tolist() == [
        ("E", "E", 9900, weights[0], 0, weights[0], weights[0])
    ]
    check_histogram(run, {"projection": 0}, weights, [], 4, None)
    check_histogram(run, {"projection": 0, "neurons": [7]}, weights[:0], [], 4, None)
    assert (
        len(run.weight_means(projection=0, neurons=[7])) == len(run.weights(projection=0, neurons=[7])) == 0
    )


@pytest.mark.parametrize(
    "options, cause",
    [
        ("", "--synapse-type or --projection is required"),
        ("--projection 16", "their positions are 0 to 15"),
        ("--projection p00", "unknown projection"),
        ("--projection 0 --projection p1", "one type at a time"),
        ("--projection 0 --synapse-type open", "one type at a time"),
        ("--projection 0 --sources 9-4", "--sources takes ids"),
        ("--projection 0 --targets 155", "--targets: no neuron has the id 155"),
        ("--projection 0 --sources 160 --source-population E", "not in the chosen population"),
        ("--projection 0 --target-population I", "unknown population"),
        ("--projection 0 --neurons 3-9 --targets 10", "leave none of the chosen targets"),
        ("--projection 0 --histogram 0", "1 to 100000 bins"),
        ("--projection 0 --histogram 3 --range 2,1", "two ascending numbers"),
        ("--projection 0 --histogram 3 --range 0,inf", "two ascending numbers"),
        ("--projection 0 --histogram 9 --range 1,1.0000000000000002", "too narrow"),
        ("--projection 0 --range 0,1", "requires --histogram"),
        ("--projection 0 --histogram 3 --means", "excludes"),
        ("--projection 0 --means --format binary", "only CSV"),
        ("--projection 0 --group a=3", "requires --means"),
        ("--projection 0 --means --group 3-9", "takes a name and ids"),
        ("--projection 0 --means --group E=3", "already has the name"),
        ("--projection 0 --means --group a=3 --group a=4", "already has the name"),
    ],
)
def test_bad_requests_are_refused(run, options, cause, tmp_path):
    done = attempt("weights", run, *options.split(), "--output", tmp_path / "out.csv")
    assert done.returncode == 2 and cause in done.stderr and not list(tmp_path.iterdir())


def test_a_kept_script_is_read_by_its_own_ids_and_with_its_changes(tmp_path):
    driven_neuron(tmp_path)  # Its recorder has the id 2.
    cells = nest.Create("iaf_psc_exp", 6, {"I_e": nest.random.uniform(500, 900)})
    nest.Connect(cells, nest.Create("spike_recorder"))
    nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse", "weight": 20.0})
    nest.Simulate(50)
    nest.GetConnections(cells[:2], cells[2:4]).weight = 100.0
    nest.Simulate(50)
    expected = sorted(nest.GetConnections(cells[:2], cells[2:]).weight)
    sources, targets = cells[:2].tolist(), cells[2:].tolist()
    nest.ResetKernel()
    run = spikemux.Run(tmp_path / "run-1")
    assert sorted(run.weights(projection=0, sources=sources, targets=targets)["weight"]) == expected
    [row] = run.weight_means("stdp_synapse", groups={"a": sources, "b": targets})[1:2]
    assert row.tolist()[:4] == ("a", "b", 8, pytest.approx(np.mean(expected)))
    assert run.stats(neurons=targets)["neurons"].sum() == 4


def test_a_word_that_may_mean_two_projections_is_refused(tmp_path):
    model = spikemux.Model(1)
    model.add_population("E", 5, "iaf_psc_exp")
    for weight, name in enumerate(["1", "7", "2"], 10):
        model.add_projection("E", "E", "one_to_one", name=name, weight=weight)
    run = spikemux.run(model, tmp_path / "run", progress=False, threads=1)
    assert [run.weight_means(projection=each)["mean"][0] for each in (0, 1, "7", "2")] == [10, 11, 11, 12]
    with pytest.raises(spikemux.InputError, match="'1' is the name of one projection and the position of"):
        run.weight_means(projection="1")
    assert [run.weight_means(projection=each)["mean"][0] for each in ("01", "00")] == [
        11,
        10,
    ]  # As it offers.
    with pytest.raises(spikemux.InputError, match="there is no projection"):
        run.weight_means(projection=7)


@pytest.mark.parametrize(
    "words",
    [
        *(("weights", "--projection=0", each) for each in ("--sources", "--targets", "--neurons")),
        *(("weights", "--projection=0", f"--{each}population") for each in ("", "source-", "target-")),
        *((command, each) for command in ("spikes", "stats") for each in ("--neurons", "--population")),
    ],
)
def test_no_part_of_a_repeated_selection_is_dropped(run, words):
    command, *options, repeated = words
    with pytest.raises(spikemux.InputError, match=f"{repeated}: At [Mm]ost 1"):
        call(command, run.folder, *options, repeated, "1", repeated, "2")
