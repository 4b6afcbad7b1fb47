"""What NEST demands of the values of one neuron or synapse, after every call that sets some.

These are not the program's checks. It sees only the values at a Simulate, and takes other ones than NEST.
"""

import sys
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, replace
from functools import cache, lru_cache
from typing import Any

import numpy as np

LARGEST_EXPONENT = np.log(sys.float_info.max / 1e20)
GLIF_FLAGS = ("spike_dependent_threshold", "after_spike_currents", "adapting_threshold")


@dataclass(frozen=True)
class Demand:
    keys: tuple[str, ...]
    text: str
    is_broken: Callable[..., Any]  # By these keys' numbers, or arrays of them.
    only_if_given: str | None = None


def _positive(*keys: str) -> list[Demand]:
    return [Demand((key,), f"{key} must be above 0", lambda value: value <= 0) for key in keys]


def _not_negative(*keys: str) -> list[Demand]:
    return [Demand((key,), f"{key} must be at least 0", lambda value: value < 0) for key in keys]


def _fractions(*keys: str) -> list[Demand]:
    return [Demand((key,), f"{key} must be from 0 to 1", lambda x: (x < 0) | (x > 1)) for key in keys]


def _below(low: str, high: str) -> Demand:
    return Demand((low, high), f"{low} must be below {high}", np.greater_equal)


def _with(flag: str, demand: Demand) -> Demand:
    text = f"with {flag}, {demand.text}"
    return Demand((flag, *demand.keys), text, lambda is_on, *values: is_on & demand.is_broken(*values))


def _needs(key: str, flag: str) -> Demand:
    return Demand((flag,), f"{key} can be set only with {flag}", np.logical_not, only_if_given=key)


_MEMBRANE = [*_positive("C_m", "tau_m", "tau_syn_ex", "tau_syn_in"), *_not_negative("t_ref")]
_SAME_SIGN = Demand(
    ("weight", "Wmax"), "weight and Wmax must have the same sign", lambda a, b: (a >= 0) != (b >= 0)
)
_SAME_SIGN_BIT = replace(_SAME_SIGN, is_broken=lambda a, b: np.signbit(a) != np.signbit(b))  # -0 is negative.
# By the beginning of a model's name. A model has those demands whose keys it has.
_DEMANDS = {
    "": _positive("tau_minus", "tau_minus_triplet"),
    "iaf": [*_MEMBRANE, *_positive("tau_sfa", "tau_rr"), _below("V_reset", "V_th")],
    "aeif": [
        *_MEMBRANE,
        *_positive("tau_w"),
        *_not_negative("Delta_T", "g_ex", "g_in"),
        _below("V_reset", "V_peak"),
        Demand(("V_th", "V_peak"), "V_th must be at most V_peak", np.greater),
        Demand(
            ("V_peak", "V_th", "Delta_T"),
            f"V_peak must be less than {LARGEST_EXPONENT:.0f} times Delta_T above V_th",
            lambda peak, threshold, slope: (slope > 0) & (peak - threshold >= LARGEST_EXPONENT * slope),
        ),
    ],
    "glif": [
        *_positive("C_m", "g", "t_ref"),
        _below("V_reset", "V_th"),
        Demand(GLIF_FLAGS, "{2} needs {0} and {1}".format(*GLIF_FLAGS), lambda a, b, c: c > (a & b)),
        _with("spike_dependent_threshold", *_positive("th_spike_decay")),
        _with("spike_dependent_threshold", *_fractions("voltage_reset_fraction")),
        _with("adapting_threshold", *_positive("th_voltage_decay")),
        _with("after_spike_currents", *_positive("asc_decay")),
        _with("after_spike_currents", *_fractions("asc_r")),
        _needs("threshold_spike", "spike_dependent_threshold"),
        _needs("threshold_voltage", "adapting_threshold"),
    ],
    "tsodyks": [*_fractions("U", "u"), *_positive("tau_psc", "tau_rec"), *_not_negative("tau_fac")],
    "tsodyks_": [Demand(("x", "y"), "x + y must be at most 1", lambda x, y: x + y > 1)],
    "stdp_pl": _positive("tau_plus"),
    "stdp_synapse.": [*_not_negative("Kplus"), _SAME_SIGN],
    "stdp_nn_pre_centered": [*_not_negative("Kplus"), _SAME_SIGN],
    "stdp_nn_restr": [_SAME_SIGN],
    "stdp_nn_symm": [_SAME_SIGN_BIT],
    "stdp_triplet": [*_not_negative("Kplus", "Kplus_triplet"), _SAME_SIGN],
    "vogels": [
        *_not_negative("Kplus"),
        replace(_SAME_SIGN, is_broken=lambda a, b: (a != 0) & _SAME_SIGN_BIT.is_broken(a, b)),
    ],
}


@cache
def _demands_of(model: str, keys: frozenset[str]) -> list[Demand]:
    name = model.removesuffix("_hpc").removesuffix("_lbl") + "."
    own = (each for start, demands in _DEMANDS.items() if name.startswith(start) for each in demands)
    return [each for each in own if keys.issuperset(each.keys)]


def broken_demands(
    model: str, keys: frozenset[str], given: Collection[str], value_of: Callable[[str], Any]
) -> Iterator[str]:
    """Of a built-in model with these keys. `value_of` gives None for values that are yet to be drawn."""
    for demand in _demands_on(model, keys, frozenset(given)):
        values = [value_of(key) for key in demand.keys]
        if all(each is not None for each in values) and np.any(demand.is_broken(*map(np.asarray, values))):
            yield demand.text


@lru_cache(1024)
def _demands_on(model: str, keys: frozenset[str], given: frozenset[str]) -> list[Demand]:
    return [
        demand
        for demand in _demands_of(model, keys)
        if not given.isdisjoint([demand.only_if_given] if demand.only_if_given else demand.keys)
    ]
