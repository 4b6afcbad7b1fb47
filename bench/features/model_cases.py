"""The features of a model file: rules, space, neurons, stimuli and synapses. Each run's record is checked."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import networks
import sheets
from cases import NEURONS, STDP, Network, building, by_total_number, delivering
from harness import Case, Figure, Harness, Run
from networks import INDEGREE, model, population, uniform


def setting_up(run: Run) -> Figure:
    return replace(building(run), unit="neuron built", work=run.report["neurons"])


def updating(run: Run) -> Figure:
    steps = run.report["neurons"] * run.report["last_step"]
    return Figure("neuron step", steps, run.report["simulate_s"], run.cost.peak_bytes)


def simulation(
    network: Network, count: int, *figures: Callable[[Run], Figure], options: tuple[str, ...] = ()
) -> Case:
    def measure(harness: Harness, size: float) -> list[Figure]:
        run = harness.checked_run(network(max(1, round(count * size))), *options)
        return [read(run) for read in figures]

    return measure


def edge_file(harness: Harness, size: float) -> list[Figure]:
    return [building(harness.checked_run(networks.from_file(round(1e7 * size), harness.new_path(".csv"))))]


def rule(name: str, keys: Callable[[int], dict[str, object]], neurons: int = NEURONS) -> Case:
    return simulation(lambda count: networks.wired(count, name, **keys(count)), neurons, building)


def neuron(name: str, *stimuli: str, **params: object) -> Case:
    def network(count: int) -> str:
        return model(300, population(count, "n", name, **params), *stimuli)

    return simulation(network, 10 * NEURONS, updating)


def driven(name: str, rate_hz: float, weight: float, **params: object) -> Case:
    network = partial(networks.driven, neuron=name, rate_hz=rate_hz, weight=weight, params=params)
    return simulation(network, NEURONS, updating)


def spatial(name: str, dimensions: int = 2, on_grid: bool = False, **keys: object) -> Case:
    network = partial(sheets.wired, rule=name, dimensions=dimensions, on_grid=on_grid, keys=keys)
    return simulation(network, NEURONS, building)


def synapse(name: str, types: int) -> Case:
    return simulation(partial(networks.typed, synapse=name, types=types), NEURONS, building, delivering)


def all_to_all(synapses: int) -> str:
    return networks.wired(round(synapses**0.5), "all_to_all")


def relay(neurons: int) -> str:
    """Parrots with Poisson input, which 100 parrots each repeat."""
    sources = networks.parrots(neurons) + networks.poisson(20)
    targets = networks.parrots(neurons, "out")
    return model(300, sources, targets, networks.projection(target="out", indegree=100))


def sparse_total_number(neurons: int) -> str:
    """Ten projections, each with one synapse for a neuron."""
    return model(20, population(neurons), networks.projection("fixed_total_number", N=neurons) * 10)


DISTINCT: dict[str, object] = {"allow_multapses": False, "allow_autapses": False}
LOGNORMAL = {"distribution": "lognormal", "mean": 0, "std": 1, "min": 1.5, "max": 10}
TIMES_MS = list(range(1, 300))
GENERATORS: dict[str, dict[str, object]] = {
    "inhomogeneous_poisson_generator": {"rate_times": TIMES_MS, "rate_values": TIMES_MS},
    "dc_generator": {"amplitude": 5},
    "step_current_generator": {"amplitude_times": TIMES_MS, "amplitude_values": TIMES_MS, "weight": 0.01},
    "noise_generator": {"std": 50},
    "sinusoidal_poisson_generator": {"rate": 900, "amplitude": 700, "frequency": 13},
    "ac_generator": {"amplitude": 17, "frequency": 23},
    "ou_noise_generator": {"std": 37, "tau": 7},
}
GLIF_FLAGS = dict.fromkeys(("spike_dependent_threshold", "after_spike_currents", "adapting_threshold"), True)
EXPRESSIONS: dict[str, object] = {
    "weight": "conditional(uniform() < 0.7, lognormal(-1, 0.6), -abs(normal(1, 0.4)))",
    "delay": "1.3 + redraw(exponential(0.9), max = 6)",
}
BY_BLOCK = ("--sharing", "by-block")
DISC = {"circular": {"radius": 1}}
BELL = "exp(-distance**2 / 0.42)"

CASES: dict[str, Case] = {
    "fixed_indegree": rule("fixed_indegree", lambda _: {"indegree": INDEGREE}),
    "fixed_indegree, no multapses": rule(
        "fixed_indegree", lambda n: {"indegree": min(n - 1, INDEGREE)} | DISTINCT
    ),
    "fixed_indegree, truncated lognormal delays": rule(
        "fixed_indegree", lambda _: {"indegree": INDEGREE, "delay": LOGNORMAL}
    ),
    "fixed_total_number": simulation(by_total_number, NEURONS, building),
    "fixed_total_number, no multapses": rule(
        "fixed_total_number", lambda n: {"N": min(n // 2, INDEGREE) * n} | DISTINCT
    ),
    "fixed_total_number, sparse": simulation(sparse_total_number, 1_000_000, building),
    "pairwise_bernoulli": rule("pairwise_bernoulli", lambda n: {"p": min(0.5, INDEGREE / n)}),
    "pairwise_bernoulli, sparse": rule("pairwise_bernoulli", lambda n: {"p": 10 / n}, 1_000_000),
    "one_to_one": rule("one_to_one", lambda _: {}, 2_000_000),
    "all_to_all": simulation(all_to_all, NEURONS * INDEGREE, building),
    "from_file": edge_file,
    "fixed_outdegree": rule("fixed_outdegree", lambda _: {"outdegree": INDEGREE}),
    "fixed_outdegree, no multapses": rule(
        "fixed_outdegree", lambda n: {"outdegree": min(n - 1, INDEGREE)} | DISTINCT
    ),
    "pairwise_poisson": rule("pairwise_poisson", lambda n: {"pairwise_avg_num_conns": INDEGREE / n}),
    "expressions as weight and delay": rule("fixed_indegree", lambda _: {"indegree": INDEGREE} | EXPRESSIONS),
    "an expression as p": rule(
        "pairwise_bernoulli",
        lambda n: {"p": f"{INDEGREE / n} * (1 + cos((source_index - target_index) / 70))"},
    ),
    "a band of indices as p": rule(
        "pairwise_bernoulli", lambda _: {"p": "0.6 * exp(-abs(source_index - target_index) / 130)"}
    ),
    "sources with gaps": simulation(networks.with_gaps, NEURONS, building, delivering),
    "by-source": simulation(networks.drawn_by_source, NEURONS, building, delivering),
    "space, a disc": spatial("pairwise_bernoulli", mask=DISC, p=0.4),
    "space, a disc on a grid": spatial("pairwise_bernoulli", on_grid=True, mask=DISC, p=0.4),
    "space, a turned ellipse": spatial(
        "pairwise_bernoulli", mask={"elliptical": {"major_axis": 2, "minor_axis": 0.7, "azimuth_angle": 35}}
    ),
    "space, a doughnut": spatial(
        "pairwise_bernoulli", mask={"doughnut": {"inner_radius": 0.8, "outer_radius": 1}}
    ),
    "space, a sphere": spatial("pairwise_bernoulli", 3, mask={"spherical": {"radius": 1}}, p=0.4),
    "space, a kernel": spatial("pairwise_bernoulli", p=BELL, delay="1.1 + distance / 0.6"),
    "space, a kernel in a disc": spatial("pairwise_bernoulli", mask=DISC, p=BELL),
    "space, pairwise_poisson": spatial("pairwise_poisson", mask=DISC, pairwise_avg_num_conns=BELL),
    "space, fixed_indegree": spatial("fixed_indegree", mask=DISC, p=BELL, indegree=700),
    "space, fixed_indegree, no multapses": spatial(
        "fixed_indegree", mask=DISC, p=BELL, indegree=700, allow_multapses=False
    ),
    "space, fixed_outdegree": spatial("fixed_outdegree", mask=DISC, p=BELL, outdegree=700),
    "iaf_psc_exp": neuron("iaf_psc_exp"),
    "iaf_psc_alpha": neuron("iaf_psc_alpha"),
    "iaf_psc_delta": neuron("iaf_psc_delta"),
    "iaf_cond_exp": neuron("iaf_cond_exp"),
    "iaf_psc_exp, driven": driven("iaf_psc_exp", 12_700, 15),
    "iaf_cond_exp, driven": driven("iaf_cond_exp", 9100, 2.7),
    "iaf_cond_alpha, driven": driven("iaf_cond_alpha", 9100, 1),
    "iaf_cond_exp_sfa_rr, driven": driven("iaf_cond_exp_sfa_rr", 9700, 0.8),
    "aeif_cond_exp, driven": driven("aeif_cond_exp", 11_300, 7),
    "aeif_cond_alpha, driven": driven("aeif_cond_alpha", 11_300, 2.5),
    "izhikevich, driven": driven("izhikevich", 13_100, 0.6),
    "glif_psc, driven": driven("glif_psc", 8300, 6, tau_syn=[1.9]),
    "glif_psc with all flags, 4 ports": driven("glif_psc", 4300, 6, tau_syn=[1, 2, 3, 5], **GLIF_FLAGS),
    "iaf_psc_exp_multisynapse, 2 ports": driven("iaf_psc_exp_multisynapse", 6400, 15, tau_syn=[1, 3]),
    "iaf_psc_alpha_multisynapse, 2 ports": driven("iaf_psc_alpha_multisynapse", 5900, 6, tau_syn=[1, 3]),
    "iaf_psc_alpha_multisynapse, 12 ports": driven(
        "iaf_psc_alpha_multisynapse", 310, 6, tau_syn=list(range(1, 13))
    ),
    "iaf_psc_alpha, own time constants": neuron(
        "iaf_psc_alpha", tau_m=uniform(10, 11), tau_syn_ex=uniform(1, 3)
    ),
    "poisson_generator, 10 Hz": neuron("iaf_psc_exp", networks.poisson(10)),
    "poisson_generator, 8 kHz": neuron("iaf_psc_exp", networks.poisson(8000, weight=0.1)),
    "poisson_generator, 1 MHz": neuron("iaf_psc_exp", networks.poisson(1e6, weight=0.001)),
    **{name: neuron("iaf_psc_exp", networks.stimulus(name, **keys)) for name, keys in GENERATORS.items()},
    "spike_generator": simulation(networks.spike_generators, NEURONS, updating),
    "parrot_neuron": simulation(relay, NEURONS, delivering),
    "static_synapse": synapse("static_synapse", 1),
    "tsodyks2_synapse": synapse("tsodyks2_synapse", 1),
    STDP: synapse(STDP, 1),
    "tsodyks_synapse": synapse("tsodyks_synapse", 1),
    "stdp_synapse": synapse("stdp_synapse", 1),
    "synapses onto 5 ports": simulation(networks.onto_ports, NEURONS, building, delivering),
    "blocks": simulation(networks.eight_areas, NEURONS, building, delivering, options=BY_BLOCK),
    "the same areas with default options": simulation(networks.eight_areas, NEURONS, building, delivering),
    "1,000 static types": synapse("static_synapse", 1000),
    "100 tsodyks2 types": synapse("tsodyks2_synapse", 100),
    "100 STDP types": synapse(STDP, 100),
    "delays of one step": simulation(partial(networks.recurrent, delay=0.1), NEURONS, delivering),
    "delays from 0.1 to 20 ms": simulation(
        partial(networks.recurrent, delay=uniform(0.1, 20)), NEURONS, delivering
    ),
    "delays from 1.5 ms to 1 s": simulation(
        partial(networks.recurrent, duration_ms=1500, delay=uniform(1.5, 1000)), NEURONS, delivering
    ),
    "500 populations, 10,000 projections": simulation(
        partial(networks.areas, size=80, rule="fixed_indegree"), 500, building, delivering
    ),
    "the same by fixed_total_number": simulation(
        partial(networks.areas, size=80, rule="fixed_total_number"), 500, building
    ),
    "20,000 populations of one, with generators": simulation(networks.inputs, 20_000, building, updating),
    "parameters as lists": simulation(networks.listed_parameters, 200_000, setting_up),
}
