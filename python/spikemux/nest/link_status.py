"""Gets and sets the values of a link's connections."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..interrupts import uninterrupted
from .errors import NESTError, unaccessed, unsupported
from .kernel import Kernel
from .learned import whole_of
from .links import Link, Scaling
from .nodes import Ids
from .parameters import Parameter
from .ratio import ratio_between

Rows = NDArray[Any] | None  # Positions in the link's list. None stands for all, and may spare the listing.

# A Simulate changes these, and only a checkpoint holds them.
SYNAPSE_STATE = ("u", "x", "y", "Kplus")


def keys_of(kernel: Kernel, link: Link) -> set[str]:
    keys = {"source", "target", "synapse_model", "receptor", *link.values} - {"receptor_type"}
    return keys - set(SYNAPSE_STATE) if kernel.settings.step > 0 else keys


def _is_live(kernel: Kernel, link: Link) -> bool:
    return kernel.learned is not None and link.learns and link.joins_neurons and kernel.settings.step > 0


def excerpt(kernel: Kernel, link: Link, sources: Ids, targets: Ids) -> Link | None:
    """Some of a rule's connections, if they can be had without listing all. They come by source."""
    if kernel.learned and _has_learned(kernel, link) and kernel.settings.values["use_compressed_spikes"]:
        return kernel.learned.excerpt(link, sources, targets)
    return None


def identities(kernel: Kernel, link: Link, rows: NDArray[Any]) -> list[object]:
    """Equal for the same connection, also in an excerpt."""
    if not (kernel.learned and _is_live(kernel, link)):
        return [(link, row) for row in rows.tolist()]
    keys = [
        *(get_values(kernel, link, rows, key) for key in ("source", "target")),
        *kernel.learned.places(link, rows),
    ]
    return [(whole_of(link), *each) for each in np.transpose(keys).tolist()]


def get_values(kernel: Kernel, link: Link, rows: NDArray[Any], key: str) -> NDArray[Any]:
    listed = kernel.listing.listed(link)
    if key in ("source", "target"):
        return (listed.sources if key == "source" else listed.targets)[rows]
    if key == "synapse_model":
        return np.full(len(rows), link.synapse.name)
    if key == "receptor":
        return np.asarray(listed.column("receptor_type")[rows])
    if key == "weight":
        learned = kernel.learned if _is_live(kernel, link) else None
        if learned and (_has_learned(kernel, link) or learned.were_set(link)):
            return learned.get(link, rows)
        return np.asarray(_weights(kernel, link)[rows])
    values = listed.column(key)[rows]
    return np.asarray(
        kernel.settings.delay_ms(kernel.settings.delay_steps(values)) if key == "delay" else values
    )


@contextmanager
def all_or_nothing(kernel: Kernel, links: list[Link]) -> Iterator[None]:
    """If the block raises, the links are as before. `set_values` changes no value in place."""
    links = list(map(whole_of, links))
    before, former_delays = [replace(link) for link in links], kernel.delays.former
    try:
        with kernel.learned.setting() if kernel.learned else nullcontext():
            yield
    except BaseException:
        with uninterrupted():
            kernel.delays.former = former_delays
            for link, old in zip(links, before, strict=True):
                if link.values is not old.values:
                    kernel.listing.forget(link)
                vars(link).update(vars(old))
        raise


def set_values(kernel: Kernel, link: Link, rows: Rows, key: str, value: Any) -> None:
    """`value` is a number, a Parameter, or an array beside `rows`."""
    if key in link.rules.common:
        raise NESTError(f"all connections of {link.synapse.name} share {key}; use SetDefaults")
    if key in ("receptor", "receptor_type", "rport"):
        raise unaccessed(f"setting the {key} of a connection that exists")
    value = link.synapse.checked({key: value})[key]
    if key == "receptor":
        raise unaccessed("setting receptor of a connection")
    if key not in link.values:  # It is fixed, and was given its default.
        return
    if link.joins_neurons and kernel.settings.step > 0:
        if key != "weight":
            raise unsupported(f"a new {key} for connections between neurons after Simulate")
        if kernel.learned and link.learns:
            if isinstance(value, Parameter):
                value = value.draw(
                    kernel.settings.rng, kernel.listing.count(link) if rows is None else len(rows)
                )
            kernel.learned.set(link, rows, value)
        else:
            _scale(kernel, link, rows, value)
        return
    if key == "delay":
        kernel.delays.keep(link)
    if rows is None and _might_rewire(kernel, link, key, value):
        rows = np.arange(len(kernel.listing.listed(link).sources))
    if rows is None and isinstance(value, Parameter) and link.rule is not None:
        if law := kernel.connector.as_law(key, value, link):
            value = law.with_draws(kernel.settings.draws("value", 1, streams=len(link.pieces)))
        else:
            value = value.draw(kernel.settings.rng, kernel.listing.count(link))
    if rows is None and not isinstance(value, np.ndarray) and (link.rule or not isinstance(value, Parameter)):
        changed = replace(link, values=link.values | {key: value})
    else:
        listed = kernel.listing.listed(link)
        column = np.array(get_values(kernel, link, np.arange(len(listed.sources)), key), float)
        chosen = np.arange(len(column)) if rows is None else rows
        column[chosen] = (
            value.draw(kernel.settings.rng, len(chosen)) if isinstance(value, Parameter) else value
        )
        changed = replace(listed, values=listed.values | {key: column})
    kernel.connector.check_delays(*changed.delay_extremes())
    if key == "delay" and link.learns and link.joins_neurons:
        kernel.delays.refuse_longer_learning(changed)
    vars(link).update(vars(changed))
    kernel.listing.forget(link)


def _might_rewire(kernel: Kernel, link: Link, key: str, value: Any) -> bool:
    """Whether a rule is drawn by source depends on its random values, and so then do its pairs."""
    return (
        kernel.settings.wiring == "by-source"
        and link.rule is not None
        and (link.pairing, link.rules.model) == ("random", "static_synapse")
        and (isinstance(value, Parameter) or isinstance(link.values[key], Parameter))
    )


def _has_learned(kernel: Kernel, link: Link) -> bool:
    return link.learns and link.joins_neurons and kernel.passed_step > 0


def _unscaled_weights(kernel: Kernel, link: Link) -> NDArray[Any]:
    if _has_learned(kernel, link):
        kernel.require_results()
    return kernel.listing.listed(link).column("weight")


def _pending_scaling(kernel: Kernel, link: Link) -> Scaling | None:
    """Unless the run's learned weights have it already."""
    scaling = link.scaling
    return None if scaling and link.learns and scaling.step < kernel.passed_step else scaling


def _weights(kernel: Kernel, link: Link) -> NDArray[Any]:
    weights, scaling = _unscaled_weights(kernel, link), _pending_scaling(kernel, link)
    if scaling is None:
        return weights
    return scaling.ratio.times(weights) if scaling.weights is None else scaling.weights


def _precision(kernel: Kernel, link: Link) -> type | None:
    """In which its weights are delivered. None if the program scales them before it has rounded its draws."""
    if isinstance(link.value("weight"), Parameter):
        return np.float32 if _has_learned(kernel, link) else None
    return np.float64 if kernel.nodes.take_jumps(link.targets) else np.float32


def _scale(kernel: Kernel, link: Link, rows: Rows, value: Any) -> None:
    """The program can only scale a projection's weights."""
    refusal = unsupported(
        f"new weights after Simulate, unless all of one Connect ({link.line}) change by one factor >= 0"
    )
    if isinstance(value, Parameter):
        raise refusal
    is_one_number = rows is None and np.ndim(value) == 0
    if is_one_number and value == 0:
        old, new = np.ones(1), np.zeros(1)
    elif is_one_number and not _has_learned(kernel, link) and isinstance(link.value("weight"), float):
        old, new = np.array([link.value("weight")]), np.array([value])
    else:
        old, new = _unscaled_weights(kernel, link), np.array(_weights(kernel, link))
        new[slice(None) if rows is None else rows] = value
    ratio = ratio_between(old, new)
    if ratio and (precision := _precision(kernel, link)):
        pending = _pending_scaling(kernel, link)
        ratio = ratio.exact_for(old, new, precision, pending.ratio if pending else None)
    if ratio is None:
        raise refusal
    link.scaling = Scaling(ratio, kernel.passed_step, None if np.array_equal(ratio.times(old), new) else new)
    if not _has_learned(kernel, link):
        link.gain = ratio
