"""What a script reads on several machines besides its events: the neurons' state, learned weights, counts."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .description import Description
from .hosts import Hosts
from .links import Link
from .listing import Listing
from .neurons import Neurons
from .nodes import Nodes
from .runner import Runner
from .windows import Window
from .wiring import Part


class Readings:
    def __init__(
        self,
        runner: Runner,
        hosts: Hosts,
        nodes: Nodes,
        description: Description,
        listing: Listing,
        passed_step: Callable[[], int],
    ) -> None:
        self._runner = runner
        self._hosts = hosts
        self._nodes = nodes
        self._description = description
        self._listing = listing
        self._passed_step = passed_step
        self._states: dict[Neurons, NDArray[Any]] = {}
        self._weights: dict[Link, NDArray[Any]] = {}
        self._last_run = Window(0, 0)

    def note_run(self, steps: Window) -> None:
        self._states, self._weights, self._last_run = {}, {}, steps

    def spike_count(self) -> int:
        return int(self._hosts.ask("spikes", "", self)[0])

    def state(self, population: Neurons) -> NDArray[Any]:
        if population not in self._states:
            self._states[population] = self._hosts.ask("state", population.name, self)
        return self._states[population]

    def learned(self, link: Link) -> NDArray[Any]:
        if link not in self._weights:
            weights: dict[Link, NDArray[Any]] = {}
            for name, parts in self._learning_parts().items():
                own = self._listing.learned(self._hosts.ask("weights", name, self), parts)
                for part, values in zip(parts, own, strict=True):
                    weights.setdefault(part.link, np.empty(self._listing.count(part.link)))[part.rows] = (
                        values
                    )
            self._weights = weights
        return self._weights[link]

    def provide(self, kind: str) -> None:
        self._runner.despite_lost_hosts(lambda: self._provide(kind))

    def _provide(self, kind: str) -> None:
        if kind == "state":
            self._runner.record_state(self._nodes.populations)
        elif kind == "spikes":
            self._runner.record_all_spikes(self._last_run.start)
            self._description.records_all = True
        else:
            # None has all parts of a checkpoint, so the weights go into the record.
            samplers = [each for name in self._learning_parts() for each in self._samplers(name)]
            self._runner.sample_at(self._passed_step(), samplers)

    def answer(self, kind: str, name: str) -> NDArray[Any]:
        if kind == "state":
            return self._runner.state(name)
        if kind == "spikes":
            record = self._runner.record()
            assert record is not None
            return np.array([len(record.spikes(self._last_run.start + 1, self._last_run.stop)[0])])
        return np.concatenate([self._runner.samples(each["name"]) for each in self._samplers(name)])

    def _learning_parts(self) -> dict[str, list[Part]]:
        assert self._description.wiring is not None
        return {name: parts for name, parts in self._description.wiring.parts.items() if parts[0].link.learns}

    def _samplers(self, synapse_type: str) -> list[Table]:
        groups = (self._nodes.group(part.link.targets) for part in self._learning_parts()[synapse_type])
        targets = {each.name for group in groups for each, _ in group if isinstance(each, Neurons)}
        keys = {"model": "weight_sampler", "synapse_type": synapse_type}
        return [{"name": f"{synapse_type} onto {name}", "target": name, **keys} for name in sorted(targets)]
