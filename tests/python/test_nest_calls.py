"""Single calls, with odd types and wrong keys among them. calls.txt has what NEST 3.11 makes of each."""

import inspect
from pathlib import Path

import numpy as np
import pytest
import spikemux
import spikemux.nest
from single_calls import (
    fresh_kernel,  # noqa: F401
    result_of,
)
from spikemux.nest.boundary import noting_refusals
from spikemux.nest.errors import Mistake
from spikemux.nest_rules import names

LINES = (Path(__file__).parents[1] / "data" / "pynest" / "calls.txt").read_text().splitlines()
CALLS = dict(line.split("  -> ") for line in LINES)
ERRORS = (TypeError, KeyError, IndexError, ValueError)


def outcome_of(call, nest):
    try:
        return result_of(call, nest)
    except (nest.NESTError, *ERRORS) as error:
        assert nest is not spikemux.nest or isinstance(error, Mistake), error
        if isinstance(error, nest.NESTError):
            return "NESTError"
        return next(kind.__name__ for kind in ERRORS if isinstance(error, kind))


@pytest.mark.parametrize("call", CALLS)
def test_a_call_gives_nests_value_or_nests_error(call):
    with noting_refusals() as refusals:
        assert outcome_of(call, spikemux.nest) == CALLS[call]
    assert not refusals


@pytest.mark.parametrize(
    "call, named",
    [
        ("a[:0]", "a slice that ends at 0"),
        ("a[1.0:]", r"this call of NodeCollection.__getitem__ \(TypeError"),
        ("a.set(I_e={0: 1.0, 1: 2.0, 2: 3.0})", "go by label"),
        ("nest.Connect(a, b, syn_spec={'delay': 7000.0})", "a delay of 7000"),
        ("nest.Connect([1], [1], {'rule': 'one_to_one', 'allow_autapses': False})", "which NEST ignores"),
        (
            "nest.ResetKernel(); nest.local_num_threads = 2; n = nest.Create('iaf_psc_exp', 2); "
            "g = nest.Create('poisson_generator'); nest.CopyModel('static_synapse', 'own'); "
            "nest.Connect(g, n[0], syn_spec='own'); nest.Connect(g, n[1])",
            "different synapse models",
        ),
        ("nest.Create('spike_generator', params={'spike_times': np.ones((9, 1))})", "a column"),
        ("nest.Create('spike_generator', 2, {'spike_times': np.ones((2, 1))})", "a column"),
        ("nest.Connect(a, b, syn_spec={'weight': np.ma.masked_equal(np.eye(3), 1)})", "masked"),
        ("nest.Connect(a, b, 'one_to_one', {'delay': [1.0, np.ma.masked, 2.0]})", "masked"),
        ("nest.Connect(np.ma.masked_equal([1, 2], 1), [4, 5], 'one_to_one')", "masked"),
        ("a.set(I_e=np.ma.masked_equal([1.0, 2.0, 3.0], 1))", "masked"),
        ("a[np.ma.masked_equal([0, 1], 1)]", "masked"),
        ("a.set(I_e=sum(nest.random.uniform() for _ in range(1200)))", "nested so deeply"),
        ("p = nest.random.uniform(); for _ in range(20): p = p + p; 0", "more than 1,000,000 characters"),
        (
            "nest.Connect(a, a); nest.Connect(a, a); c = nest.GetConnections(); c.source; c[0].disconnect()",
            "only some",
        ),
        ("nest.ResetKernel(); nest.set(resolution=0.0625, tics_per_ms=1024)", "tics_per_ms"),
        ("nest.NESTErrors.BadDelay", "BadDelay"),
        ("a.set(clear=True)", "setting clear"),
        ("nest.SetDefaults('iaf_psc_exp', {'clear': True})", "setting clear"),
    ],
)
def test_what_only_nest_takes_is_a_refusal_that_cannot_be_swallowed(call, named):
    with noting_refusals() as refusals, pytest.raises(spikemux.UnsupportedError, match=named) as caught:
        result_of(call, spikemux.nest)
    assert not isinstance(caught.value, spikemux.nest.NESTError)
    assert list(refusals) == [str(caught.value)]


@pytest.mark.parametrize(
    "call",
    [
        "nest.Connect(nest.Create('voltmeter', 3), a, {'rule': 'fixed_indegree', 'indegree': 2})",
        "nest.Connect(a, b, 'one_to_one', {'delay': [1.0, 0.01, 1.0]})",
        "nest.Connect(a, b, syn_spec=nest.CollocatedSynapses({}, {'delay': 0.01}))",
        "nest.Connect(a, b[0]); nest.GetConnections().set(weight=[3.0] * 3, no=1.0)",
        "nest.Connect(a, b, syn_spec='tsodyks2_synapse'); nest.GetConnections().set(U=2.0)",
        "nest.Connect(a, b, syn_spec='stdp_synapse'); nest.GetConnections().set(weight=-1.0)",
        "nest.SetDefaults('tsodyks2_synapse', {'U': 2.0})",
        "nest.SetDefaults('static_synapse', {'delay': 0.0})",
        "nest.set(rng_seed=5, wfr_tol=-1.0)",
    ],
)
def test_an_error_after_which_nest_has_done_a_part_cannot_be_swallowed(call):
    with noting_refusals() as refusals, pytest.raises(spikemux.nest.NESTError) as caught:
        result_of(call, spikemux.nest)
    assert list(refusals) == [str(caught.value)]


@pytest.mark.parametrize(
    "call",
    [
        "a.set(C_m='x')",
        "a[7]",
        "a + 'x'",
        "nest.Create('no_model')",
        "a.set(no_key=1.0)",
        "a.get('no_key')",
        "nest.no_name",
        "__import__('spikemux.nest.no_module')",
    ],
)
def test_a_handler_of_value_errors_takes_no_error_of_another_class(call):
    with pytest.raises(Mistake) as caught:
        result_of(call, spikemux.nest)
    assert not isinstance(caught.value, ValueError)


def test_connect_takes_a_sorted_tables_columns_by_position():
    pandas, nest = pytest.importorskip("pandas"), spikemux.nest
    table = pandas.DataFrame({"ids": [1, 2, 3], "w": [3.0, 1.0, 2.0]}).sort_values("w")
    nest.Create("iaf_psc_exp", 3)
    nest.Connect(table.ids, table.ids, "one_to_one", {"weight": table.w})
    made = nest.GetConnections()
    assert dict(zip(made.source, made.weight, strict=True)) == {1: 3.0, 2: 1.0, 3: 2.0}


def test_collections_of_other_models_differ_although_their_ids_agree():
    before = spikemux.nest.Create("iaf_psc_exp")
    spikemux.nest.ResetKernel()
    assert spikemux.nest.Create("iaf_psc_alpha") != before


def test_the_stored_outcomes_are_those_of_nest():
    nest = pytest.importorskip("nest", minversion="3.11")
    assert {call: outcome_of(call, nest) for call in CALLS} == CALLS


def test_the_names_and_signatures_are_those_of_nest():
    nest, own = pytest.importorskip("nest"), spikemux.nest
    nest.ResetKernel()
    assert all(map(names.is_nest_model, [*nest.node_models, *nest.synapse_models]))
    assert nest.__version__.startswith("3.10") or set(nest.synapse_models) == names.SYNAPSE_MODELS
    known = {
        *own.__all__,
        *names.OTHER_NAMES,
        *names.KERNEL_ATTRIBUTES,
        "get",
        "set",
        "ll_api",
        "kernel_status",
    }
    assert {name for name in dir(nest) if name[0] != "_"} <= known
    for real, mine in [
        (nest, own),
        (nest.random, own.random),
        (nest.math, own.math),
        (nest.logic, own.logic),
    ]:
        for name in (
            name for name in {*mine.__all__} - {"Normalize"} if inspect.isfunction(getattr(mine, name))
        ):
            keywords = [list(inspect.signature(getattr(each, name)).parameters) for each in (real, mine)]
            assert keywords[0] == keywords[1], name


@pytest.mark.parametrize("model, key", [("spike_generator", "spike_time"), ("multimeter", "record_form")])
def test_a_list_under_an_unknown_key_changes_no_default_of_a_device(model, key):
    with pytest.raises(KeyError, match=key):
        spikemux.nest.SetDefaults(model, {"start": 2.0, key: [5.0]})
    assert spikemux.nest.GetDefaults(model, "start") == 0


@pytest.mark.parametrize("tau", [0.0, -1.0])
def test_a_vogels_tau_that_only_nest_takes_is_a_refusal(tau):
    call = f"nest.Connect(a, b, syn_spec={{'synapse_model': 'vogels_sprekeler_synapse', 'tau': {tau}}})"
    with (
        noting_refusals() as refusals,
        pytest.raises(spikemux.InputError, match="tau must be above 0") as caught,
    ):
        result_of(f"{call}; nest.Simulate(1.0)", spikemux.nest)
    assert refusals and not isinstance(caught.value, Mistake)


def test_a_new_weight_is_not_judged_by_the_initial_one():
    nest = spikemux.nest
    nest.CopyModel("stdp_synapse", "inhibitory", {"Wmax": -5.0, "weight": -1.0})
    neurons = nest.Create("iaf_psc_exp", 3)
    nest.Connect(neurons[:2], neurons[2], syn_spec={"synapse_model": "inhibitory", "weight": 0.0})
    nest.Simulate(10)
    nest.GetConnections().weight = -2.0
    assert nest.GetConnections().weight == [-2, -2]
    with pytest.raises(nest.NESTError, match="same sign"):
        nest.GetConnections().weight = 2.0
    nest.ResetKernel()


def test_a_new_bound_is_not_judged_by_other_connections():
    nest = spikemux.nest
    neurons = nest.Create("iaf_psc_exp", 4)
    synapse = {"synapse_model": "stdp_synapse", "weight": np.array([[1.0, -2.0, -3.0]])}
    nest.Connect(neurons[:3], neurons[3], syn_spec=synapse)
    for source in neurons[1:3]:
        nest.GetConnections(source).Wmax = -50.0
    assert nest.GetConnections().Wmax == [100, -50, -50]
    with pytest.raises(nest.NESTError, match="same sign"):
        nest.GetConnections(neurons[0]).Wmax = -50.0
