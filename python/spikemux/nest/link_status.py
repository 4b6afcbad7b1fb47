"""Gets and sets the values of a link's connections."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import NESTError, unsupported
from .kernel import Kernel
from .links import Link
from .parameters import Parameter

Rows = NDArray[Any] | None  # Positions in the link's list. None stands for all, and may spare the listing.

SYNAPSE_STATE = ("u", "x", "Kplus")  # A Simulate changes these, and only a checkpoint holds them.


def keys_of(kernel: Kernel, link: Link) -> set[str]:
    keys = {"source", "target", "synapse_model", "receptor", *link.values}
    return keys - set(SYNAPSE_STATE) if kernel.settings.step > 0 else keys


def get_values(kernel: Kernel, link: Link, rows: NDArray[Any], key: str) -> NDArray[Any]:
    listed = kernel.listing.listed(link)
    if key in ("source", "target"):
        return (listed.sources if key == "source" else listed.targets)[rows]
    if key in ("synapse_model", "receptor"):
        return np.full(len(rows), link.synapse.name if key == "synapse_model" else 0)
    if isinstance(listed.value(key), Parameter):
        raise unsupported(f"reading the many drawn {key}s of a generator ({link.line})")
    if key == "weight":
        return np.asarray(_weights_without_gain(kernel, link)[rows] * link.gain)
    values = listed.column(key)[rows]
    return np.asarray(
        kernel.settings.nest_ms(kernel.settings.delay_steps(values)) if key == "delay" else values
    )


def set_values(kernel: Kernel, link: Link, rows: Rows, key: str, value: Any) -> None:
    """`value` is a number, a Parameter, or an array beside `rows`."""
    if key in link.rules.common:
        raise NESTError(f"all connections of {link.synapse.name} share {key}; use SetDefaults")
    value = link.synapse.checked({key: value})[key]
    if key not in link.values:  # It is fixed, and was given its default.
        return
    if link.joins_neurons and kernel.settings.step > 0:
        if key != "weight":
            raise unsupported(f"a new {key} for connections between neurons after Simulate")
        gain = _gain_for(kernel, link, rows, value)
        if gain == 0 and link.learns and link.value("mu") == 0:  # They would grow again, under a gain of 0.
            raise unsupported("weights of 0 after Simulate for learning with mu = 0")
        link.gain = gain
        return
    if rows is None and isinstance(value, Parameter) and link.rule is not None:
        value = kernel.connector.as_law(key, value) or value.draw(
            kernel.settings.rng, kernel.listing.count(link)
        )
    if rows is None and not isinstance(value, np.ndarray) and (link.rule or not isinstance(value, Parameter)):
        link.values[key] = value
    else:
        vars(link).update(vars(kernel.listing.listed(link)))
        column = np.array(get_values(kernel, link, np.arange(len(link.sources)), key), float)
        chosen = np.arange(len(column)) if rows is None else rows
        column[chosen] = (
            value.draw(kernel.settings.rng, len(chosen)) if isinstance(value, Parameter) else value
        )
        link.values[key] = column
    kernel.listing.forget(link)
    kernel.connector.check_delays(*link.delay_extremes())


def _weights_without_gain(kernel: Kernel, link: Link) -> NDArray[Any]:
    if link.learns and link.joins_neurons and kernel.settings.step > 0:
        return kernel.learned_weights(link)
    return kernel.listing.listed(link).column("weight")


def _gain_for(kernel: Kernel, link: Link, rows: Rows, value: Any) -> float:
    """A branch can only scale a projection's weights."""
    refusal = unsupported(
        f"new weights after Simulate, unless all of one Connect ({link.line}) change by one factor >= 0"
    )
    if isinstance(value, Parameter):
        raise refusal
    is_one_number = rows is None and np.ndim(value) == 0
    if is_one_number and value == 0:
        return 0.0
    if is_one_number and not link.learns and isinstance(link.value("weight"), float):
        old, new = np.array([link.value("weight")]), np.array([value])
    else:
        old = _weights_without_gain(kernel, link)
        new = old * link.gain
        new[slice(None) if rows is None else rows] = value
    largest = np.argmax(np.abs(old))
    gain = float(new[largest] / old[largest]) if old[largest] != 0 else link.gain
    if not gain >= 0 or not np.allclose(new, old * gain, rtol=1e-12, atol=0):
        raise refusal
    return gain
