"""Describes what a script has asked for so far as a model."""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from typing import Any

import numpy as np

from ..model import Model, Table
from ..nest_rules.sections import chosen_neurons, multimeter_keys, stimulus_targets
from ..toml_text import COMMENT
from .connect import Connector
from .devices import Devices, stimulus_of
from .links import Link
from .neurons import Neurons
from .nodes import Ids, Nodes
from .settings import Settings
from .timeline import Timeline
from .wiring import Wiring


class Description:
    def __init__(self, nodes: Nodes, connector: Connector, settings: Settings) -> None:
        self.wiring: Wiring | None = None
        self.stimuli = Timeline(settings)
        self.multimeters = Timeline(settings)  # Keyed by the device's node and the population's name.
        self._nodes = nodes
        self._connector = connector
        self._settings = settings

    def model_until(self, last_step: int) -> Model:
        """The model for the steps from now on. The first call fixes the wiring."""
        settings, links = self._settings, self._connector.links
        if self.wiring is None or settings.step == 0:
            joining = [link for link in links if link.joins_neurons]
            self.wiring = Wiring(joining, self._nodes, self._connector.stream_numbers)
        if settings.step == 0:  # An earlier Simulate may have been refused.
            self.stimuli, self.multimeters = Timeline(settings), Timeline(settings)
        self.stimuli.update(dict(self._stimuli()))
        self.multimeters.update(dict(self._multimeters()))
        model = Model(settings.file_ms(last_step), step_ms=settings.file_ms(1), seed=settings.model_seed())
        model.document |= {
            "synapse_type": self.wiring.synapse_types(),
            "population": self._populations(),
            "projection": self.wiring.projections(),
            "stimulus": [dict(section) for _, section in self.stimuli.sections],
            "recorder": [dict(section) for _, section in self.multimeters.sections],
        }
        return model

    def _links(self, source_role: str, target_role: str) -> Iterator[Link]:
        return (link for link in self._connector.links if link.roles == (source_role, target_role))

    def _by_population(self, neurons: Ids) -> Iterator[tuple[Neurons, Any, Ids]]:
        """Each population among some neurons, with their positions there and their ids in the model."""
        for population, part in self._nodes.group(neurons):
            assert isinstance(population, Neurons)
            yield population, part, neurons[part] + np.int32(population.first_id - population.first_node)

    def _populations(self) -> list[Table]:
        recorded: dict[Neurons, int] = defaultdict(int)  # A population records its first so many neurons.
        for link in self._links("neuron", "spike_recorder"):
            for population, _, ids in self._by_population(link.sources):
                recorded[population] = max(recorded[population], int(ids.max()) - population.first_id + 1)
        return [
            {
                COMMENT: ", ".join(each.lines),
                "name": each.name,
                "size": each.size,
                "model": each.model.original,
                "record": {0: False, each.size: True}.get(recorded[each], recorded[each]),
                "params": each.params() or None,
            }
            for each in self._nodes.populations
        ]

    def _stimuli(self) -> Iterator[tuple[Hashable, Table]]:
        for link in self._links("generator", "neuron"):
            for generators, values, rows in self._equal_generators(link):
                keys = stimulus_of(generators.model, values)
                is_random = "poisson" in keys["model"] or "noise" in keys["model"]
                seed = self._settings.values["rng_seed"] if is_random else None
                synapses = [_at(link.file_value(key), rows) for key in ("weight", "delay")]
                head = {COMMENT: f"{values['line']}, {link.line}", "name": generators.model.name}
                for population, part, ids in self._by_population(link.targets[rows]):
                    weight, delay = (_at(value, part) for value in synapses)
                    targets = stimulus_targets(ids, weight, delay, population.first_id, population.size)
                    for repeat, own in enumerate(targets):
                        key = (link, int(link.sources[rows][0]), population.name, repeat, seed)
                        yield key, {**head, **keys, "target": population.name, **own}

    def _equal_generators(self, link: Link) -> Iterator[tuple[Devices, Table, Any]]:
        """Those with the same values share stimuli, since each target gets draws of its own anyway."""
        for generators, part in self._nodes.group(link.sources):
            assert isinstance(generators, Devices)
            tables = generators.table_of[link.sources[part] - np.int32(generators.first_node)]
            if (tables == tables[0]).all():
                yield generators, generators.tables[tables[0]], part
                continue
            order = np.argsort(tables, kind="stable")
            numbers, firsts = np.unique(tables[order], return_index=True)
            groups = np.split(np.arange(len(link.sources))[part][order], firsts[1:])
            for number, rows in zip(numbers, groups, strict=True):
                yield generators, generators.tables[number], rows

    def _multimeters(self) -> Iterator[tuple[Hashable, Table]]:
        sampled = defaultdict(list)
        for link in self._links("multimeter", "neuron"):
            for node in np.unique(link.sources).tolist():
                sampled[node].append(link.targets[link.sources == node])
        for node, parts in sampled.items():
            meters = self._nodes.creation_of(node)
            assert isinstance(meters, Devices)
            values = meters.values_of(node)
            if not values["record_from"]:
                continue
            head = {COMMENT: values["line"], "name": meters.model.name, **multimeter_keys(values)}
            for population, _, ids in self._by_population(np.unique(np.concatenate(parts))):
                neurons = chosen_neurons(ids, population.first_id, population.size)
                yield (node, population.name), {**head, "target": population.name, "neurons": neurons}


def _at(values: Any, rows: Any) -> Any:
    return values[rows] if isinstance(values, np.ndarray) else values
