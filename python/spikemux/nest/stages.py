"""The stretches of a script's time that each get a written model, and the changes that reach back into them.

NEST passes a slice's spikes through their synapses, and its samples to their multimeters, only when the
next slice begins. So some changes also hold for the steps after the `passed_step`.
"""

from dataclasses import dataclass

from ..model import Table
from ..nest_rules.definitions import Definition
from ..nest_rules.nodes import node_rules
from ..nest_rules.synapses import is_learning
from .model_files import SYNAPSES, content, sections_of


@dataclass
class Stage:
    """The steps after those of the stage before."""

    document: Table
    restarts: list[str]  # The keys of the initial values that the script has set again.
    last_step: int


def differ(first: Table, second: Table, kinds: tuple[str, ...]) -> bool:
    return content(sections_of(first, kinds)) != content(sections_of(second, kinds))


def learns(document: Table) -> bool:
    return any(is_learning(each["model"]) for each in document["synapse_type"])


def keeps_other_spikes(first: Table, second: Table) -> bool:
    return bool(first["simulation"]["longest_tau_plus"] != second["simulation"]["longest_tau_plus"])


def keeping_spikes_like(new: Table, old: Stage) -> Stage:
    """It has the same result, but keeps the spikes that a longer tau_plus needs."""
    simulation = old.document["simulation"] | {"longest_tau_plus": new["simulation"]["longest_tau_plus"]}
    return Stage(old.document | {"simulation": simulation}, old.restarts, old.last_step)


def carried_back(new: Table, old: Table) -> Table:
    """The document for those last steps."""
    document = old | {kind: new[kind] for kind in (*SYNAPSES, "recorder")}
    if learns(new):
        document["population"] = list(map(_with_tau_minus, old["population"], new["population"]))
    return document


def _with_tau_minus(old: Table, new: Table) -> Table:
    """Synapses read the trace with the new value, but the neuron has added its spikes with the old one."""
    defaults = {} if isinstance(new["model"], Definition) else node_rules()[new["model"]].carried
    before, now = ({"tau_minus": (defaults | (each["params"] or {}))["tau_minus"]} for each in (old, new))
    if content([before]) == content([now]):
        return old
    at_spikes = old.get("tau_minus_at_spikes", before["tau_minus"])
    return old | {"params": (old["params"] or {}) | now, "tau_minus_at_spikes": at_spikes}
