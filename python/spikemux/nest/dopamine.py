"""What NEST rejects of a volume_transmitter, and where its dopamine synapses would differ from ours.

NEST visits these synapses in every slice, and the program only at their own events. See journal/dopamine.md.
"""

from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.synapses import has_transmitter
from .errors import NESTError, unsupported
from .links import Link
from .nodes import Ids, Nodes
from .settings import Settings
from .windows import MOST_STEPS

DECAYS = ("tau_c", "tau_n")
CATCH_UP_STEPS = 1 << 16  # The program's Modulation::period.


def any_transmitter(ids: Ids, nodes: Nodes) -> bool:
    return bool(nodes.transmitters) and bool(np.isin(ids, nodes.transmitters).any())


def check_transmitters(link: Link, nodes: Nodes) -> None:
    """The program runs one as a parrot, which would take all of these."""
    if any_transmitter(link.sources, nodes):
        raise NESTError("a volume_transmitter sends nothing, so it cannot be a source")
    if any_transmitter(link.targets, nodes):
        if link.roles[0] != "neuron":
            raise NESTError("only neurons can be connected to a volume_transmitter, such as a parrot_neuron")
        if link.learns:
            raise NESTError(f"a volume_transmitter cannot be the target of a {link.synapse.name}")


def check_new_defaults(link: Link, values: Table, nodes: Nodes, settings: Settings) -> None:
    """After a Simulate. NEST has let the source's trace decay until now, with the old tau_plus."""
    if not has_transmitter(link.rules.model):
        return
    old, new = link.synapse.defaults, link.synapse.defaults | values
    for what, differs in (
        ("another tau_plus", new["tau_plus"] != old["tau_plus"]),
        ("a higher Wmin", new["Wmin"] > old["Wmin"]),
        ("a lower Wmax", new["Wmax"] < old["Wmax"]),
    ):
        if differs:
            raise unsupported(f"{what} for {link.synapse.name} after Simulate")
    is_fleeting = min(each[key] for each in (old, new) for key in DECAYS) < settings.delay_ms(
        settings.slice_steps
    )
    for key in ("A_plus", "b", "Wmin", "Wmax", *DECAYS):
        if new[key] == old[key]:
            continue
        what = f"another {key} for {link.synapse.name}"
        _require_visit(what, link, nodes, settings, within_steps=1)
        if key in DECAYS and is_fleeting:  # NEST integrates backwards through the last slice.
            raise unsupported(f"{what} after Simulate, with a tau_c or tau_n below min_delay")


def check_present_weights(verb: str, link: Link, nodes: Nodes, settings: Settings) -> None:
    """After a Simulate. The program knows them as of the last slice's end, unless it has just caught up."""
    if not has_transmitter(link.rules.model):
        return
    what, now, steps = f"{verb} weights of {link.synapse.name}", settings.step, settings.slice_steps
    _require_visit(what, link, nodes, settings, steps)
    if now > (visit := now - now % steps) >= CATCH_UP_STEPS and visit % CATCH_UP_STEPS < steps:
        raise unsupported(
            f"{what} within this one min_delay; simulate until {settings.nest_ms(visit + steps):g} ms"
        )


def visits_of(link: Link, nodes: Nodes, settings: Settings) -> Table | None:
    """A key of its synapse type."""
    if not has_transmitter(link.rules.model) or link.synapse.transmitter is None:
        return None
    slices = _deliver_interval(link.synapse.transmitter, nodes, settings)
    return {"slice": settings.file_ms(settings.slice_steps), "deliver_interval": slices}


def check_new_interval(ids: Ids, given: Any, links: list[Link], nodes: Nodes, settings: Settings) -> None:
    """After a Simulate. The program tells from the interval alone whether the last slice had a visit."""
    slices, used = settings.step // settings.slice_steps, {each.synapse.transmitter for each in links}
    for node, new in zip(ids.tolist(), np.broadcast_to(given, len(ids)).tolist(), strict=True):
        old = _deliver_interval(node, nodes, settings)
        if node in used and (slices % old == 0) != (slices % _as_interval(new) == 0):
            raise unsupported(
                "another deliver_interval at a time that is a multiple of min_delay times only one of the two"
            )


def _deliver_interval(transmitter: int, nodes: Nodes, settings: Settings) -> int:
    creation = nodes.creation_of(transmitter)
    (slices,) = creation.get(np.array([transmitter - creation.first_node]), "deliver_interval", settings)
    return _as_interval(slices)


def _as_interval(slices: float) -> int:
    return min(max(abs(int(slices)), 1), MOST_STEPS)


def _require_visit(what: str, link: Link, nodes: Nodes, settings: Settings, within_steps: int) -> None:
    """NEST's synapses are as of its last visit, and it takes them from there with what they have by then."""
    assert link.synapse.transmitter is not None
    period = _deliver_interval(link.synapse.transmitter, nodes, settings) * settings.slice_steps
    if settings.step % period >= within_steps:
        raise unsupported(
            f"{what} at a time that is no multiple of deliver_interval times min_delay "
            f"({settings.delay_ms(period):g} ms)"
        )


def check_new_weights(link: Link, weights: Any) -> None:
    """After a Simulate. NEST would clip such a weight only at its next visit, and the program at once."""
    if has_transmitter(link.rules.model) and _are_beyond(link, weights):
        raise unsupported(f"setting weights of {link.synapse.name} beyond Wmin or Wmax after Simulate")


def check_first_weights(link: Link) -> None:
    """Without eligibility, a weight stays as it is until NEST has clipped it too."""
    is_eligible = has_transmitter(link.rules.model) and np.any(link.values["c"])
    if is_eligible and _are_beyond(link, link.extremes("weight")):
        raise unsupported(
            f"weights of {link.synapse.name} that may start beyond Wmin or Wmax while c is not 0 "
            f"({link.line})"
        )


def _are_beyond(link: Link, weights: Any) -> bool:
    """In float32, so that a weight that was read on a bound can be set again."""
    with np.errstate(over="ignore"):
        low, own, high = (
            np.asarray(each, np.float32) for each in (link.value("Wmin"), weights, link.value("Wmax"))
        )
    return bool(np.any((own < low) | (own > high)))
