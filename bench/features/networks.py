"""Model files for each feature. The neurons drive themselves, so no feature changes their rate much."""

import json
import random
from pathlib import Path
from typing import Any

STEP_MS = 0.1
INDEGREE = 1000


def value(item: object) -> str:
    if isinstance(item, dict):
        return "{ " + ", ".join(f"{key} = {value(each)}" for key, each in item.items()) + " }"
    if isinstance(item, list):
        return "[" + ", ".join(map(value, item)) + "]"
    return json.dumps(item)


def section(kind: str, **keys: object) -> str:
    return f"[[{kind}]]\n" + "".join(f"{key} = {value(item)}\n" for key, item in keys.items())


def model(duration_ms: float, *sections: str) -> str:
    return f"[simulation]\nseed = 2718\nstep_ms = {STEP_MS}\nduration_ms = {duration_ms}\n" + "".join(
        sections
    )


def uniform(low: float, high: float) -> dict[str, object]:
    return {"distribution": "uniform", "min": low, "max": high}


def population(size: int, name: str = "n", neuron: str = "iaf_psc_exp", **params: object) -> str:
    """About 25 Hz."""
    params = {"V_m": uniform(-70, -55), "I_e": uniform(376, 392)} | params
    return section("population", name=name, size=size, model=neuron, params=params)


def parrots(size: int, name: str = "n") -> str:
    return section("population", name=name, size=size, model="parrot_neuron")


def projection(rule: str = "fixed_indegree", /, **keys: object) -> str:
    usual = {"source": "n", "target": "n", "weight": uniform(-3, 3), "delay": uniform(1.5, 4)}
    return section("projection", rule=rule, **(usual | keys))


def stimulus(generator: str, /, **keys: object) -> str:
    return section("stimulus", model=generator, **({"target": "n"} | keys))


def poisson(rate_hz: float, target: str = "n", **keys: object) -> str:
    return stimulus("poisson_generator", target=target, rate=rate_hz, **keys)


def wired(neurons: int, rule: str, **keys: object) -> str:
    """Just long enough for the record to depend on the wiring."""
    return model(20, population(neurons), projection(rule, **keys))


def recurrent(neurons: int, duration_ms: float = 300, **keys: object) -> str:
    return model(duration_ms, population(neurons), projection(indegree=INDEGREE, **keys))


def typed(neurons: int, synapse: str, types: int) -> str:
    """Every source has synapses of every type."""
    learns = synapse.startswith("stdp")
    sections = [population(neurons)]
    for index in range(types):
        params = {
            "static_synapse": {},
            "tsodyks2_synapse": {"tau_rec": 100 + index, "tau_fac": 20},
            "stdp_pl_synapse_hom": {"lambda": 0.001, "tau_plus": 15 + index / 10},
            "tsodyks_synapse": {"tau_rec": 130 + index, "tau_fac": 30},
            "stdp_synapse": {"lambda": 0.001, "mu_plus": 0.7, "Wmax": 0.3, "tau_plus": 17 + index / 10},
        }[synapse]
        weight = uniform(0.01, 0.1) if learns else uniform(-3, 3)
        sections.append(section("synapse_type", name=f"t{index}", model=synapse, params=params))
        sections.append(projection(indegree=INDEGREE // types, synapse_type=f"t{index}", weight=weight))
    return model(300, *sections)


def driven(neurons: int, neuron: str, rate_hz: float, weight: float, params: dict[str, Any]) -> str:
    """They fire from Poisson input, which reaches each of their ports."""
    cells = section("population", name="n", size=neurons, model=neuron, params=params)
    ports = [{"receptor_type": port + 1} for port in range(len(params.get("tau_syn", [])))] or [{}]
    return model(
        300, cells, *(stimulus("poisson_generator", rate=rate_hz, weight=weight, **port) for port in ports)
    )


def onto_ports(neurons: int) -> str:
    cells = population(neurons, neuron="iaf_psc_exp_multisynapse", tau_syn=[0.7, 1.1, 1.9, 3, 4])
    return model(300, cells, *(projection(indegree=INDEGREE // 5, receptor_type=1 + at) for at in range(5)))


def with_gaps(neurons: int) -> str:
    """The sources are every third neuron of one half, and a random tenth of the other."""
    half = neurons // 2
    chosen = sorted(random.Random(1).sample(range(half + 1, neurons + 1), half // 10))
    return recurrent(neurons, source=[{"first": 1, "last": half - (half - 1) % 3, "step": 3}, *chosen])


def drawn_by_source(neurons: int) -> str:
    return model(300, 'wiring = "by-source"\n', population(neurons), projection(indegree=INDEGREE))


def eight_areas(neurons: int) -> str:
    """On a ring. Each gets 70% of its synapses from itself, and the rest from its two neighbours."""
    sections = [population(neurons // 8, f"a{index}") for index in range(8)]
    for index in range(8):
        for distance, percent in ((0, 70), (1, 15), (7, 15)):
            ends = {"source": f"a{(index + distance) % 8}", "target": f"a{index}"}
            sections.append(projection(indegree=INDEGREE * percent // 100, **ends))
    return model(300, *sections)


def areas(populations: int, size: int, rule: str) -> str:
    """Each population has a stimulus, and 20 projections from others."""
    draw = random.Random(1)
    sections = [population(size, f"p{index}", tau_m=10 + index / 1e4) for index in range(populations)]
    count: dict[str, object] = {"indegree": 50} if rule == "fixed_indegree" else {"N": 50 * size}
    for index in range(populations):
        sections.append(poisson(500, f"p{index}", weight=1))
        for _ in range(20):
            source = f"p{draw.randrange(populations)}"
            sections.append(projection(rule, source=source, target=f"p{index}", **count))
    return model(300, *sections)


def spike_generators(neurons: int) -> str:
    """100 generators of 100 spikes each, all onto every neuron."""
    draw = random.Random(1)
    sections = [population(neurons)]
    for _ in range(100):
        times = sorted(draw.randrange(1, 3000) / 10 for _ in range(100))
        keys = {"spike_times": times, "weight": uniform(-3, 3), "delay": uniform(0.1, 3)}
        sections.append(stimulus("spike_generator", **keys))
    return model(300, *sections)


def inputs(count: int) -> str:
    """Single parrots, each with its own spike times and its own projection, as a recorded input gives."""
    draw = random.Random(1)
    sections = [population(1000)]
    for index in range(count):
        times = sorted(draw.randrange(1, 3000) / 10 for _ in range(10))
        sections.append(parrots(1, f"in{index}"))
        sections.append(stimulus("spike_generator", target=f"in{index}", spike_times=times))
        sections.append(projection("pairwise_bernoulli", source=f"in{index}", p=0.1))
    return model(300, *sections)


def listed_parameters(neurons: int) -> str:
    draw = random.Random(1)
    ranges = {"V_m": (-70, -55), "I_e": (376, 392), "tau_m": (10, 11)}
    lists: dict[str, Any] = {
        name: [draw.uniform(*ends) for _ in range(neurons)] for name, ends in ranges.items()
    }
    return model(20, population(neurons, **lists))


def from_file(rows: int, file: Path) -> str:
    """Writes the edge file too: 100 rows for each neuron, in no order."""
    draw = random.Random(1)
    neurons = rows // 100
    ids = [str(neuron + 1) for neuron in range(neurons)]
    values = [f"{draw.uniform(-3, 3):.6g},{draw.uniform(1.5, 4):.1f}\n" for _ in range(10_000)]
    with file.open("w") as out:
        out.write("source,target,weight,delay\n")
        for _ in range(100):
            columns = (draw.choices(column, k=neurons) for column in (ids, ids, values))
            out.writelines(map(",".join, zip(*columns, strict=True)))
    return model(20, population(neurons), section("projection", rule="from_file", file=str(file)))


def sampled(neurons: int) -> str:
    """Every potential in each of 1,000 steps."""
    keys = {"name": "V", "model": "multimeter", "target": "n", "record_from": ["V_m"], "interval": STEP_MS}
    return model(100, population(neurons), section("recorder", **keys))


def many_spikes(spikes: int) -> str:
    """Ten populations of parrots at 1 kHz."""
    names = [f"p{index}" for index in range(10)]
    return model(1000, *(parrots(spikes // 10_000, name) + poisson(1000, name) for name in names))
