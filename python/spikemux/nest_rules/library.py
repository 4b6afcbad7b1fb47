"""NEST's neurons that the program holds as texts in NESTML."""

import json
from dataclasses import replace
from functools import cache

from ..model import Table
from ..program import call, known_models
from .definitions import Definition
from .nodes import UNSEEN_STATE, defined_neuron
from .values import ValueRules

MOST_ENTRIES = 4  # Of a list, whose entries the text numbers.

_ADAPTATION: Table = {"q_stc": [], "tau_stc": [], "q_sfa": [], "tau_sfa": []}
_LISTS: dict[str, Table] = {
    "gif_cond_exp": _ADAPTATION,
    "gif_psc_exp": _ADAPTATION,
    "gif_psc_exp_multisynapse": _ADAPTATION | {"tau_syn": [2.0]},
    "glif_cond": {
        "tau_syn": [0.2, 2.0],
        "E_rev": [0.0, -85.0],
        "asc_amps": [-9.18, -198.94],
        "asc_decay": [0.003, 0.1],
        "asc_r": [1.0, 1.0],
    },
}
_HARMLESS: dict[str, Table] = {
    "aeif_psc_alpha": {"gsl_error_tol": 1e-6},  # It tunes NEST's solver.
    "aeif_psc_exp": {"gsl_error_tol": 1e-6},
    "gif_cond_exp": {"gsl_error_tol": 1e-3},
    "glif_cond": {"asc_init": [0.0, 0.0], UNSEEN_STATE: [0.0, 0.0]},  # As for glif_psc.
}
_REPORTED = {
    "amat2_psc_exp": {"V_th"},
    "gif_psc_exp_multisynapse": {"has_connections", "n_receptors"},
    "glif_cond": {"has_connections", "g", "dg"},
    "mat2_psc_exp": {"V_th"},
}
_CURRENTS = ["I_syn_ex", "I_syn_in"]
_RECORDABLES = {
    "aeif_psc_alpha": [*_CURRENTS, "V_m", "w"],
    "aeif_psc_exp": [*_CURRENTS, "V_m", "w"],
    "amat2_psc_exp": [*_CURRENTS, "V_m", "V_th", "V_th_v"],
    "gif_cond_exp": ["E_sfa", "I_stc", "V_m", "g_ex", "g_in"],
    "gif_psc_exp": ["E_sfa", "I_stc", *_CURRENTS, "V_m"],
    "gif_psc_exp_multisynapse": ["E_sfa", "I_stc", "V_m"],
    "glif_cond": ["ASCurrents_sum", "I", "V_m", "threshold", "threshold_spike", "threshold_voltage"],
    "hh_psc_alpha": ["Act_m", "Act_n", *_CURRENTS, "Inact_h", "V_m"],
    "iaf_cond_beta": ["V_m", "g_ex", "g_in", "t_ref_remaining"],
    "mat2_psc_exp": ["V_m", "V_th"],
}


def library_recordables(name: str, ports: int = 0) -> list[str]:
    """NEST's. A text has further variables, and lacks I and t_ref_remaining."""
    of_ports = [f"g_{port + 1}" for port in range(ports)] if name == "glif_cond" else []
    return sorted(_RECORDABLES[name] + of_ports)


def library_names() -> list[str]:
    return list(known_models()["neurons_in_nestml"])


@cache
def library_neuron(name: str) -> ValueRules:
    """No default depends on the resolution."""
    rules = defined_neuron(Definition.of_library(name, json.loads(call("models", name))["neurons"][name]))
    lists = _LISTS.get(name, {})
    numbers = {key: value for key, value in rules.carried.items() if key.rpartition("_")[0] not in lists}
    harmless = rules.harmless | _HARMLESS.get(name, {})
    reported = rules.reported - {"receptor_types"} | _REPORTED.get(name, set())
    return replace(rules, carried=numbers | lists, harmless=harmless, reported=reported, signed=())
