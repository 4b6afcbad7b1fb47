"""The state of a connection, from the trace that the program keeps of its source: see SourceTrace."""

from collections.abc import Callable
from operator import itemgetter
from typing import Any

from numpy.typing import NDArray

from ..nest_rules.synapses import SynapseRules

Reading = Callable[[NDArray[Any]], Any]

_STDP: dict[str, Reading] = {"Kplus": lambda trace: trace["first"]}

# By the model's name in a model file. Each holds once the source has fired.
_BUILT_IN: dict[str, dict[str, Reading]] = {
    "stdp_synapse": _STDP,
    "stdp_synapse_hom": _STDP,
    "stdp_pl_synapse_hom": _STDP,
    "vogels_sprekeler_synapse": _STDP,
    "stdp_triplet_synapse": _STDP | {"Kplus_triplet": lambda trace: trace["second"]},
    "tsodyks2_synapse": {"u": lambda trace: trace["first"], "x": lambda trace: trace["second"]},
    # Its trace has x and y from before the spike's release, and NEST from after it.
    "tsodyks_synapse": {
        "u": lambda trace: trace["first"],
        "x": lambda trace: trace["second"] * (1 - trace["first"]),
        "y": lambda trace: trace["third"] + trace["first"] * trace["second"],
    },
}


def clocks_of(rules: SynapseRules) -> list[str]:
    """The variables of short-term plasticity in NESTML that hold the time of the last spike."""
    return list(rules.values.definition.description["clocks"]) if rules.values.definition else []


def state_from_trace(rules: SynapseRules, step_ms: float) -> dict[str, Reading]:
    if rules.values.definition is None:
        return _BUILT_IN.get(rules.model, {})
    members: list[Reading] = [itemgetter(member) for member in ("first", "second", "third")]
    readings = dict(zip(rules.values.definition.description["in_trace"], members, strict=False))
    return readings | dict.fromkeys(clocks_of(rules), lambda trace: trace["last_step"] * step_ms)
