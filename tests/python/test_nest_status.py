"""The dict that a `get` without keys returns."""

import copy
import dataclasses
import json
import pickle
import re
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from known_bugs import demand, open_bug
from spikemux.nest import kernel, neurons
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


def drawn(size=3):
    return nest.Create("iaf_psc_exp", size, {"V_m": nest.random.normal(-60, 3)})


def test_the_program_is_asked_for_drawn_values_once(monkeypatch):
    calls, ask = [], neurons.drawn_values
    monkeypatch.setattr(neurons, "drawn_values", lambda *given: calls.append(given) or ask(*given))
    nodes = drawn()
    assert [each.get("global_id") for each in nodes] == [1, 2, 3] and not calls
    assert tuple(each.get()["V_m"] for each in nodes) == nodes.V_m
    assert len(calls) == 1


@pytest.mark.parametrize(
    "as_dict",
    [
        dict,
        lambda status: {**status},
        lambda status: status | {},
        lambda status: {} | status,
        lambda status: status.copy(),
        lambda status: dict(status.items()),
        lambda status: dict(zip(status, status.values(), strict=True)),
        lambda status: {"V_m": status.pop("V_m")},
        lambda status: {"V_m": status.get("V_m")},
        lambda status: json.loads(json.dumps(status)),
        lambda status: pickle.loads(pickle.dumps(status)),
        lambda status: eval(repr(status)),
        copy.deepcopy,
        lambda status: dict(dict.items(status)),  # as pandas' to_json reads it
        lambda status: dataclasses.asdict(dataclasses.make_dataclass("Trial", ["params"])(status))["params"],
    ],
)
def test_a_status_has_the_values_of_its_time_however_it_is_read(as_dict):
    nest.rng_seed = 5
    expected = drawn()[1].V_m
    nest.rng_seed = 5
    twins = drawn()
    status = twins[1].get()
    twins[1].V_m = -1.0
    assert as_dict(status)["V_m"] == expected


@pytest.mark.parametrize("dump", ["safe_dump", "dump"])
def test_a_status_can_be_saved_as_yaml(dump):
    yaml = pytest.importorskip("yaml")
    status = drawn(1).get()
    saved = getattr(yaml, dump)(status)
    assert yaml.safe_load(saved)["V_m"] == status["V_m"]


def test_statuses_are_compared_by_their_values():
    nodes = drawn()
    assert nodes.get() == nodes.get() == dict(nodes.get())
    assert nodes[0].get() != nodes[0].get() | {"V_m": 0.0}


def simulated(*size):
    nest.ResetKernel()
    nodes = drawn(*size)
    nest.Connect(nodes, nodes, syn_spec="stdp_synapse")
    nest.Simulate(1)
    return nodes


QUESTIONS = [
    "status.get(key)",
    "key in status",
    "key in status.keys()",
    "status.setdefault(key)",
    "status.copy().get(key)",
    "copy.copy(status).get(key)",
    "copy.deepcopy(status).get(key)",
    "({} | status | {}).get(key)",
]


@pytest.mark.parametrize(
    "status, key",
    [
        (lambda: nest.GetStatus(simulated())[1], "post_trace"),
        (lambda: nest.GetStatus(simulated(1))[0], "post_trace"),
        (lambda: nest.GetStatus(nest.Connect(drawn(), drawn(), return_synapsecollection=True))[0], "port"),
        (lambda: simulated().get(), "archiver_length"),
        (lambda: drawn().get(), "model_id"),
        (lambda: nest.GetDefaults("static_synapse"), "sizeof"),
        (lambda: nest.Connect(drawn(), drawn(), return_synapsecollection=True).get(), "port"),
        (nest.GetKernelStatus, "time_communicate_prepare"),
    ],
)
@pytest.mark.parametrize("question", QUESTIONS)
def test_a_key_that_only_nest_has_is_refused_by_name(status, key, question):
    with pytest.raises(spikemux.UnsupportedError, match=key):
        eval(question, {"status": status(), "key": key, "copy": copy})
    assert not eval(question, {"status": status(), "key": "no_key", "copy": copy})
    assert status().get("no_key", 3) == 3
    with pytest.raises(KeyError):
        status()["no_key"]


def test_a_status_has_the_count_of_spikes_of_its_time():
    nest.Create("iaf_psc_exp", params={"I_e": 500.0})
    statuses = []
    for duration in (0, 100, 20):
        nest.Simulate(duration)
        statuses.append(nest.GetKernelStatus())
    assert [dict(each)["local_spike_counter"] for each in statuses] == [0, 6, 1]


def whole_statuses():
    """The `get` of each kind."""
    nodes = nest.Create("iaf_psc_exp", 2, {"I_e": [0.0, 600.0]})
    nest.Connect(nodes, nodes, syn_spec="tsodyks2_synapse")
    nest.Simulate(50)
    defaults = partial(nest.GetDefaults, "iaf_psc_exp")
    return nodes.get, nodes[1].get, nest.GetConnections().get, nest.GetKernelStatus, defaults


def test_a_copy_of_a_status_has_no_other_value_where_nest_has_a_number():
    for get in whole_statuses():
        for plain in (dict(get()), json.loads(nest.to_json(get())), pickle.loads(pickle.dumps(get()))):
            keys = plain.keys() & {
                "V_m",
                "t_spike",
                "weight",
                "port",
                "resolution",
                "time_communicate_prepare",
            }
            assert keys and all(np.array(plain[key]).dtype.kind in "if" for key in keys)


@pytest.mark.parametrize(
    "loop",
    [
        "[get(key) for key in status]",
        "[status[key] for key, _ in status.items()]",
        "get(list(status.keys()))",
        "[bool(value) for value in status.values()]",
        "[key for key in json.loads(nest.to_json(status)) if key in status]",
        "status.keys() & get().keys()",
    ],
)
def test_each_key_and_value_that_a_status_lists_can_be_used(loop):
    for get in whole_statuses():
        assert len(eval(loop, {"get": get, "status": get(), "json": json, "nest": nest})) == len(get())


@open_bug(2595, "a plain copy of a status lacks the keys that are unknown here")
def test_a_copy_of_a_status_has_the_keys_of_state():
    status = dict(simulated().get().items())
    demand({"post_trace", "archiver_length"} <= status.keys(), sorted(status))


def test_a_script_can_strip_a_key_that_only_nest_has():
    status = simulated().get()
    status.pop("post_trace", None)
    assert "post_trace" not in dict(status)


def statuses_in(simulator):
    for model in nest.Models():
        simulator.ResetKernel()
        yield simulator.GetDefaults(model)
        made = simulator.Create(model if model in nest.node_models else "iaf_psc_exp")
        if model in nest.synapse_models:
            simulator.Connect(made, made, syn_spec=model)
        for _ in range(2):
            yield made.get()
            yield simulator.GetConnections().get()
            simulator.Simulate(1)
        yield simulator.GetKernelStatus()


def test_statuses_lack_only_the_keys_of_nest_that_the_manual_names():
    pairs = zip(statuses_in(pytest.importorskip("nest", minversion="3.11")), statuses_in(nest), strict=True)
    manual = (Path(__file__).parents[2] / "docs/pynest-reference.md").read_text()
    rows = re.findall(r"^\|.*\|(.*)\|$", manual.split("## Keys that statuses lack")[1].split("##")[0], re.M)
    lacking = {key for real, own in pairs for key in set(real) - set(own)}
    assert lacking == set(re.findall(r"`(\w+)`", "".join(rows)))


def test_a_plain_copy_of_a_status_has_nests_state():
    """tests/data/pynest/state_keys.py has all the keys."""
    nodes = nest.Create("iaf_psc_exp", 2, {"I_e": [0.0, 500.0]})
    nest.Simulate(50)
    assert dict(nodes.get())["t_spike"] == pytest.approx((-1, 45.7))
    assert json.loads(nodes.get(output="json"))["t_spike"] == pytest.approx([-1, 45.7])


@pytest.mark.parametrize("before, after", [({"tau_Ca": 50.0}, {}), ({}, {"Ca": 0.0}), ({}, {"beta_Ca": 1.0})])
def test_calcium_that_the_program_does_not_follow_is_refused(before, after):
    nodes = nest.Create("iaf_psc_exp", 2, {"I_e": 500.0} | before)
    nest.Simulate(50)
    nodes[0].set(after)
    with pytest.raises(spikemux.UnsupportedError, match="Ca"):
        nodes.get("Ca")


def test_calcium_has_the_same_bits_however_the_time_is_divided():
    found = []
    for calls, processes in (1, 1), (7, 2):
        kernel.start(Options(run_options={"threads": 1, "processes": processes}))
        nest.resolution = 5.0
        nodes = nest.Create("iaf_psc_exp", 3, {"I_e": [380.0, 450.0, 900.0], "t_ref": 5.0})
        for _ in range(calls):
            nest.Simulate(21_000 / calls)
        found.append(nodes.get(["Ca", "t_spike"]))
    assert found[0] == found[1]
    assert min(found[0]["Ca"]) > 0.1
