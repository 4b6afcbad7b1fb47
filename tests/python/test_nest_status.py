"""The dict that a `get` without keys returns."""

import copy
import json
import pickle

import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel, neurons
from spikemux.nest.boundary import noting_refusals
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


def drawn(size=3):
    return nest.Create("iaf_psc_exp", size, {"V_m": nest.random.normal(-60, 3)})


def test_the_program_is_asked_for_drawn_values_once_and_only_if_they_are_looked_at(monkeypatch):
    calls, ask = [], neurons.drawn_values
    monkeypatch.setattr(neurons, "drawn_values", lambda *given: calls.append(given) or ask(*given))
    nodes = drawn()
    assert [each.get()["global_id"] for each in nodes] == [1, 2, 3]
    assert "V_m" in nodes.get() and not calls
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


def test_statuses_are_compared_by_their_values():
    nodes = drawn()
    assert nodes.get() == nodes.get() == dict(nodes.get())
    assert nodes[0].get() != nodes[0].get() | {"V_m": 0.0}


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


ONLY_IN_NEST = [
    (lambda: nest.GetStatus(drawn())[1], "t_spike"),
    (lambda: nest.GetStatus(drawn(1))[0], "t_spike"),
    (lambda: nest.GetStatus(nest.Connect(drawn(), drawn(), return_synapsecollection=True))[0], "port"),
    (lambda: drawn().get(), "t_spike"),
    (lambda: nest.GetDefaults("static_synapse"), "sizeof"),
    (lambda: nest.Connect(drawn(), drawn(), return_synapsecollection=True).get(), "port"),
    (nest.GetKernelStatus, "time_communicate_prepare"),
]


@pytest.mark.parametrize("status, key", ONLY_IN_NEST)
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


PLAIN_COPIES = [
    "dict(status)",
    "{**status}",
    "dict(status.items())",
    "{key: status[key] for key in sorted(status)}",
    "copy.deepcopy(dict(status))",
]
USES = ["value > 0", "value == -1", "1 + value", "not value", "float(value)", "f'{value:.1f}'"]


@pytest.mark.parametrize("plain_copy", PLAIN_COPIES)
@pytest.mark.parametrize("status, key", ONLY_IN_NEST)
def test_a_plain_copy_of_a_status_has_nests_key_and_refuses_to_compute_with_it(status, key, plain_copy):
    value = eval(plain_copy, {"status": status(), "copy": copy}).get(key, -1)
    value = value[0] if isinstance(value, tuple) else value
    assert f"{value:>12}" == " unsupported"
    for use in USES:
        with noting_refusals() as refusals, pytest.raises(spikemux.UnsupportedError, match=key):
            eval(use)
        assert refusals


def test_a_stored_status_shows_what_is_unsupported():
    nodes = drawn(2)
    assert json.loads(nodes.get(output="json"))["t_spike"] == ["unsupported"] * 2
    assert json.loads(json.dumps(nodes[0].get()))["t_spike"] == "unsupported"
    assert b"spikemux" not in pickle.dumps(dict(nodes.get()))
    pytest.importorskip("pandas")
    assert "unsupported" in (table := nodes.get(output="pandas")).to_string()
    with pytest.raises(spikemux.UnsupportedError, match="t_spike"):
        table.t_spike.gt(0)


def test_values_can_be_copied_from_a_status_unless_one_that_acts_is_unsupported():
    nodes = drawn(2)
    nest.Connect(nodes[0], nodes[1], syn_spec="tsodyks2_synapse")
    nest.Simulate(1)
    nodes[1].set({key: value for key, value in nodes[0].get().items() if key in ("Ca", "V_m")})
    assert nodes[1].V_m == nodes[0].V_m
    with pytest.raises(spikemux.UnsupportedError, match="reading x"):
        nest.SetDefaults("tsodyks2_synapse", {"x": dict(nest.GetConnections().get())["x"]})


def keys_of_statuses(simulator):
    def statuses(model):
        simulator.ResetKernel()
        yield simulator.GetDefaults(model)
        made = simulator.Create(model if model in nest.node_models else "iaf_psc_exp")
        if model in nest.synapse_models:
            simulator.Connect(made, made, syn_spec=model)
        for _ in range(2):
            yield (simulator.GetConnections() if model in nest.synapse_models else made).get()
            simulator.Simulate(1)
        yield from (simulator.GetKernelStatus(), simulator.build_info)

    return {
        (model, nth, key)
        for model in nest.Models()
        for nth, status in enumerate(statuses(model))
        for key in status
        if nth or key not in ("receptor", "rport")
    }


def test_each_status_has_the_keys_that_it_has_in_nest():
    assert keys_of_statuses(pytest.importorskip("nest", minversion="3.11")) == keys_of_statuses(nest)


def test_a_script_can_strip_a_key_that_only_nest_has():
    status = drawn().get()
    status.pop("t_spike", None)
    assert "t_spike" not in dict(status)
