"""The rules of NEST's neurons and devices."""

import math
import sys
from collections.abc import Mapping
from dataclasses import replace
from functools import cache
from typing import Any

from ..model import Table
from ..program import known_models
from .definitions import Definition
from .values import ValueRules

UNLIMITED = sys.float_info.max  # How NEST spells an infinite time.
PORT_LIST = "tau_syn"  # A model that has it has a receptor port for each of its entries.
# The lists of a model file, each with an entry that changes nothing. Those of a group have one length.
_CURRENTS = {"asc_amps": 0.0, "asc_decay": 1.0, "asc_r": 1.0}
LIST_GROUPS = (
    {PORT_LIST: 1.0, "E_rev": 0.0},
    _CURRENTS,
    {"q_stc": 0.0, "tau_stc": math.inf},  # with which a gif neuron also drops what the entry had
    {"q_sfa": 0.0, "tau_sfa": math.inf},
)
IDLE_ENTRIES = {key: entry for group in LIST_GROUPS for key, entry in group.items()}
UNSEEN_STATE = "ASCurrents"  # A model starts it at 0, and cannot record it.

_REPORTED = frozenset(
    [
        "available",
        "capacity",
        "element_type",
        "elementsize",
        "global_id",
        "instantiations",
        "local",
        "model",
        "model_id",
        "node_uses_wfr",
        "recordables",
        "thread",
        "thread_local_id",
        "type_id",
        "vp",
    ]
)
_NOT_IN_NEST = ("I_syn_ex", "I_syn_in")  # A model file can set these, but NEST only records them.
_NOT_RECORDED_BY_NEST = ("dg_ex", "dg_in")

# These serve structural plasticity or switches that are themselves refused.
_NEURON_HARMLESS = {
    "Ca": 0.0,
    "tau_Ca": 10000.0,
    "beta_Ca": 0.001,
    "ignore_and_spike_offset": 1.0,
    "ignore_and_spike_interval": 100.0,
}
_NEURON_FIXED = {"frozen": False, "ignore_and_spike": False, "synaptic_elements": {}}
_NEURON_REPORTED = _REPORTED | {"t_spike", "post_trace", "archiver_length"}
_OWN_HARMLESS: dict[str, Table] = {
    "iaf_psc_exp": {"rho": 0.01},  # It acts only if delta is above 0.
    "aeif_cond_alpha": {"gsl_error_tol": 1e-6},  # It tunes NEST's solver.
    "aeif_cond_exp": {"gsl_error_tol": 1e-6},
    "volume_transmitter": {"deliver_interval": 1},  # How often NEST visits all synapses.
    # NEST stores asc_init, and starts from 0 all the same.
    "glif_psc": {"asc_init": [0.0, 0.0], UNSEEN_STATE: [0.0, 0.0]},
}
_OWN_REPORTED = {
    "iaf_psc_alpha_multisynapse": {"has_connections", "n_synapses"},
    "iaf_psc_exp_multisynapse": {"has_connections", "n_synapses"},
    "glif_psc": {"has_connections"},
}
_OWN_FIXED = {"iaf_psc_exp": {"delta": 0.0}, "parrot_neuron": {"flush_event_send_interval": math.inf}}

_WINDOW = {"origin": 0.0, "start": 0.0, "stop": UNLIMITED}
_OFF_GRID = {"allow_offgrid_times": False}  # It acts while times are set, and leaves them on the grid.
_WAVE = {"amplitude": 0.0, "frequency": 0.0, "phase": 0.0}
_RECORDER_HARMLESS = {
    "label": "",
    "record_to": "memory",
    "time_in_steps": False,
    "file_extension": "dat",
    "precision": 3,
}


def shares_train(values: Mapping[str, object]) -> bool:
    """Whether a generator sends the same random spikes to all its targets. NEST treats it like a neuron."""
    return not values.get("individual_spike_trains", True)


def neuron_recordables(model: str, ports: int = 1) -> list[str]:
    names = set(known_models()["neurons"].get(model, {}).get("recordables", [])) - set(_NOT_RECORDED_BY_NEST)
    numbered = {f"{name[:-1]}{port + 1}" for name in names if name.endswith("_1") for port in range(ports)}
    return sorted(names | numbered)


def unusable_lists(lists: Mapping[str, Any]) -> str | None:
    """Of a glif neuron with after-spike currents. NEST goes by the length of ASCurrents alone."""
    if any(lists[UNSEEN_STATE]):
        return f"{UNSEEN_STATE} of a glif neuron, other than zeros"
    if any(len(lists[key]) != len(lists[UNSEEN_STATE]) for key in _CURRENTS):
        return f"a glif neuron whose asc_amps, asc_decay, asc_r and {UNSEEN_STATE} differ in length"
    return None


def _neuron(model: str, parameters: Table) -> ValueRules:
    carried = {
        key: value if isinstance(value, bool | list) else -math.inf if value is None else float(value)
        for key, value in parameters.items()
        if key not in _NOT_IN_NEST
    }
    harmless = _NEURON_HARMLESS | _OWN_HARMLESS.get(model, {})
    reported = _NEURON_REPORTED | _OWN_REPORTED.get(model, set())
    return ValueRules("neuron", carried, harmless, _NEURON_FIXED | _OWN_FIXED.get(model, {}), reported)


def defined_neuron(definition: Definition) -> ValueRules:
    carried = definition.defaults()
    harmless = {key: value for key, value in _NEURON_HARMLESS.items() if key not in carried}
    reported = _NEURON_REPORTED | {"receptor_types"}
    return ValueRules("neuron", carried, harmless, _NEURON_FIXED, reported, tuple(carried), definition)


def _generator(carried: Table, harmless: Table, fixed: Table) -> ValueRules:
    fixed = {"frozen": False, "stimulus_source": "", **fixed}
    reported = _REPORTED | {"y_0", "y_1"}  # The state of NEST's oscillators.
    return ValueRules("generator", _WINDOW | carried, {"label": "", **harmless}, fixed, reported)


def _recorder(role: str, carried: Table, fixed: Table) -> ValueRules:
    reported = _REPORTED | {"events", "n_events", "filenames"}
    return ValueRules(role, _WINDOW | carried, _RECORDER_HARMLESS, {"frozen": False, **fixed}, reported)


def sends_spikes(generator: str) -> bool:
    """The others send a current."""
    return not node_rules()[generator].carried.keys().isdisjoint({"spike_times", "rate", "rate_values"})


@cache
def node_rules() -> dict[str, ValueRules]:
    """By the name of each model that spikemux has."""
    neurons = {name: _neuron(name, model["parameters"]) for name, model in known_models()["neurons"].items()}
    return neurons | {
        "poisson_generator": _generator({"rate": 0.0}, {}, {}),
        "inhomogeneous_poisson_generator": _generator({"rate_times": [], "rate_values": []}, _OFF_GRID, {}),
        "spike_generator": _generator(
            {"spike_times": [], "spike_multiplicities": [], "spike_weights": []},
            _OFF_GRID | {"shift_now_spikes": False, "precise_times": False},
            {},
        ),
        "sinusoidal_poisson_generator": replace(
            _generator({"rate": 0.0, **_WAVE, "individual_spike_trains": True}, {}, {}), signed=("rate",)
        ),
        "ac_generator": _generator({"offset": 0.0, **_WAVE}, {}, {}),
        "ou_noise_generator": _generator({"mean": 0.0, "std": 0.0, "tau": 1.0, "dt": 1.0}, {}, {}),
        "dc_generator": _generator({"amplitude": 0.0}, {}, {}),
        "step_current_generator": _generator({"amplitude_times": [], "amplitude_values": []}, _OFF_GRID, {}),
        "noise_generator": _generator(
            {"mean": 0.0, "std": 0.0, "dt": 1.0}, {"frequency": 0.0, "phase": 0.0}, {"std_mod": 0.0}
        ),
        "spike_recorder": _recorder("spike_recorder", {}, {}),
        "weight_recorder": _recorder("weight_recorder", {"senders": [], "targets": []}, {}),
        "multimeter": _recorder("multimeter", {"interval": 1.0, "record_from": []}, {"offset": 0.0}),
        "voltmeter": _recorder("multimeter", {"interval": 1.0, "record_from": ["V_m"]}, {"offset": 0.0}),
    }
