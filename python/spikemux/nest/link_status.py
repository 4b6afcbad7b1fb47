"""Gets and sets the values of a link's connections."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..interrupts import uninterrupted
from . import static_weights
from .catalog import OTHER_SYNAPSE_KEYS
from .errors import NESTError, unaccessed, unsupported
from .kernel import Kernel
from .learned import LearnedWeights, whole_of
from .link_state import Reading, state_from_trace
from .links import Link
from .nodes import Ids
from .parameters import Parameter

Rows = NDArray[Any] | None  # Positions in the link's list. None stands for all, and may spare the listing.

RECEPTOR_KEYS = ("receptor", "receptor_type", "rport")


def keys_of(kernel: Kernel, link: Link) -> set[str]:
    keys = {
        "source",
        "target",
        "synapse_model",
        "receptor",
        "target_thread",
        *link.values,
        *link.synapse.aliases,
    }
    keys.discard("receptor_type")
    if kernel.settings.step == 0 or kernel.is_dormant(link):
        return keys
    return keys - (set(link.rules.state) - _readings(kernel, link).keys())


def _readings(kernel: Kernel, link: Link) -> dict[str, Reading]:
    """For the keys of its state that the program can be asked for."""
    return state_from_trace(link.rules, kernel.settings.file_ms(1)) if _is_in_run(kernel, link) else {}


def _is_in_run(kernel: Kernel, link: Link) -> bool:
    return kernel.learned is not None and kernel.is_built(link) and not kernel.is_dormant(link)


def _is_live(kernel: Kernel, link: Link) -> bool:
    return link.learns and _is_in_run(kernel, link)


def _is_in_types(kernel: Kernel, link: Link, key: str) -> bool:
    return kernel.is_built(link) and kernel.live_parameters.can_set(link, key)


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
    if key == "target_thread":  # A neuron reaches the copy of a recorder that is on its own thread.
        ends = listed.sources if link.roles == ("neuron", "spike_recorder") else listed.targets
        return np.asarray(ends[rows] % kernel.settings.values["local_num_threads"])
    if key == "synapse_model":
        return np.full(len(rows), link.synapse.name)
    if key == "receptor":
        return np.asarray(listed.column("receptor_type")[rows])
    if key == "weight":
        if learned := learned_of(kernel, link):
            return learned.get(link, rows)
        return np.asarray(static_weights.weights_of(kernel, link)[rows])
    if _is_in_types(kernel, link, key):
        return kernel.live_parameters.get(link, rows, key)
    values = listed.column(key)[rows]
    if kernel.learned and (reading := _readings(kernel, link).get(key)):
        traces = kernel.learned.traces(link, rows)
        return np.where(traces["last_step"] > 0, reading(traces), values)
    return np.asarray(
        kernel.settings.delay_ms(kernel.settings.delay_steps(values)) if key == "delay" else values
    )


def learned_of(kernel: Kernel, link: Link) -> LearnedWeights | None:
    """Unless the link's weights are still those of the model."""
    learned = kernel.learned if _is_live(kernel, link) else None
    return learned if learned and (_has_learned(kernel, link) or learned.were_set(link)) else None


def static_weights_of(kernel: Kernel, link: Link) -> NDArray[Any] | None:
    """Those of all its rows, unless they learn or may be stale."""
    is_at_hand = type(link) is Link and "weight" in link.values and not link.learns
    return static_weights.weights_of(kernel, link) if is_at_hand else None


@contextmanager
def all_or_nothing(kernel: Kernel, links: list[Link]) -> Iterator[None]:
    """If the block raises, the links are as before. `set_values` changes no value in place."""
    links = list(map(whole_of, links))
    before, former_delays = [replace(link) for link in links], kernel.delays.former
    try:
        parameters = kernel.live_parameters
        with parameters.all_or_nothing(), kernel.learned.setting() if kernel.learned else nullcontext():
            yield
            parameters.finish()
    except BaseException:
        with uninterrupted():
            kernel.delays.former = former_delays
            for link, old in zip(links, before, strict=True):
                if link.values is not old.values:
                    kernel.listing.forget(link)
                vars(link).update(vars(old))
        raise


def has_key(link: Link, key: str) -> bool:
    """Whether NEST looks at it when such a connection is set."""
    is_known = key in link.synapse.defaults or key in OTHER_SYNAPSE_KEYS
    return is_known and key not in (*link.rules.common, *RECEPTOR_KEYS)


def refuse_key(link: Link, key: str) -> None:
    if key in link.rules.common:
        raise NESTError(f"all connections of {link.synapse.name} share {key}; use SetDefaults")
    if link.synapse.rules.knows(key):
        raise unaccessed(f"setting the {key} of a connection that exists")
    link.synapse.check_keys({key: None})


def check_demands(link: Link, rows: Rows, keys: list[str]) -> None:
    """After these keys were set. As in NEST, the link's other connections do not count."""

    def value_of(key: str) -> Any:
        value = link.value(key)
        return value[rows] if rows is not None and isinstance(value, np.ndarray) else value

    link.synapse.check_demands(keys, value_of)


def set_without_list(
    kernel: Kernel, link: Link, ends: tuple[Ids, Ids], is_whole: bool, key: str, value: Any
) -> bool:
    """For all connections between these sources and targets. False if they must be listed for that."""
    if _is_in_types(kernel, link, key) and not isinstance(value, Parameter):
        checked = link.synapse.checked({key: value})[key]
        kernel.live_parameters.set_between(link, None if is_whole else ends, key, checked)
        return True
    is_static = kernel.is_built(link) and not link.learns
    if not is_static or not static_weights.takes_overrides(kernel, link):
        return False
    if key != "weight" or key in link.rules.common or isinstance(value, Parameter):
        return False
    static_weights.set_between(kernel, link, *ends, link.synapse.checked({key: value})[key])
    return True


def set_values(kernel: Kernel, link: Link, rows: Rows, key: str, value: Any) -> None:
    """`value` is a number, a Parameter, or an array beside `rows`."""
    value = link.synapse.checked({key: value})[key]
    if key not in link.values:  # It is fixed, and was given its default.
        return
    if _is_in_types(kernel, link, key):
        if rows is None and isinstance(value, float) and link is whole_of(link):
            kernel.live_parameters.set_between(link, None, key, value)
            return
        rows = np.arange(len(kernel.listing.listed(link).sources)) if rows is None else rows
        drawn = value.draw(kernel.settings.rng, len(rows)) if isinstance(value, Parameter) else value
        kernel.live_parameters.set(link, rows, key, drawn)
        return
    if kernel.is_built(link):
        if link.learns and kernel.is_dormant(link):
            raise unsupported(f"setting {link.line} after a Simulate that ended within the same min_delay")
        if key != "weight":
            raise unsupported(f"a new {key} for connections between neurons after Simulate")
        if kernel.learned and link.learns:
            if isinstance(value, Parameter):
                value = value.draw(
                    kernel.settings.rng, kernel.listing.count(link) if rows is None else len(rows)
                )
            kernel.learned.set(link, rows, value)
        elif rows is None and isinstance(value, float):
            static_weights.set_all(kernel, link, value)
        else:
            static_weights.set_rows(kernel, link, slice(None) if rows is None else rows, value)
        return
    if key == "delay":
        kernel.delays.keep(link)
    if rows is None and _might_rewire(kernel, link, key, value):
        rows = np.arange(len(kernel.listing.listed(link).sources))
    if rows is None and isinstance(value, Parameter) and link.rule is not None:
        if law := kernel.connector.link_laws.as_law(key, value, link):
            value = law.with_draws(kernel.settings.draws("value", 1, streams=len(link.pieces)))
        else:
            value = value.draw(kernel.settings.rng, kernel.listing.count(link))
    if rows is None and not isinstance(value, np.ndarray) and (link.rule or not isinstance(value, Parameter)):
        changed = replace(link, values=link.values | {key: value})
    else:
        listed = kernel.listing.listed(link)
        kind = type(link.synapse.defaults[key])
        column = np.array(get_values(kernel, link, np.arange(len(listed.sources)), key), kind)
        chosen = np.arange(len(column)) if rows is None else rows
        column[chosen] = (
            value.draw(kernel.settings.rng, len(chosen)) if isinstance(value, Parameter) else value
        )
        changed = replace(listed, values=listed.values | {key: column})
    kernel.connector.link_laws.check_delays(*changed.extremes("delay"))
    if key == "delay" and link.learns and link.joins_neurons:
        kernel.delays.refuse_longer_learning(changed)
    if link.joins_neurons and link.step > 0:
        kernel.connector.check_late(changed)
    vars(link).update(vars(changed))
    kernel.listing.forget(link)


def _might_rewire(kernel: Kernel, link: Link, key: str, value: Any) -> bool:
    """Whether a rule is drawn by source depends on its random values, and so then do its pairs."""
    is_random = isinstance(value, Parameter) or isinstance(link.values[key], Parameter)
    return is_random and link.may_go_by_source(kernel.settings.wiring)


def _has_learned(kernel: Kernel, link: Link) -> bool:
    return link.learns and link.joins_neurons and kernel.passed_step > 0 and not kernel.is_dormant(link)
