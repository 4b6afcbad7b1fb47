"""Describes what a script has asked for so far as a model."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np

from ..interrupts import uninterrupted
from ..model import Model, Table
from ..nest_rules.sections import chosen_neurons, multimeter_keys, rounds_of
from ..nest_rules.synapses import by_receptor
from ..toml_text import COMMENT
from .connect import Connector
from .devices import Devices, stimulus_of
from .generators import equal_generators
from .links import Link
from .meters import Meters, Probe
from .neurons import Neurons
from .nodes import Ids, Nodes
from .settings import Settings
from .stimuli import Feed, Stimuli
from .wiring import Wiring


class Description:
    def __init__(self, nodes: Nodes, connector: Connector, settings: Settings) -> None:
        self.wiring: Wiring | None = None
        self.meters = Meters(settings)
        self.records_all = False  # Once the script has asked for the number of all spikes.
        self._stimuli = Stimuli(settings)
        self._connected: dict[Link, int] = {}  # The step at which each multimeter's link was made.
        self._tau_plus: dict[str, float] = {}  # By synapse type, in the last model.
        self._longest_tau_plus: float | None = None
        self._nodes = nodes
        self._connector = connector
        self._settings = settings

    def model_for(self, first_step: int, last_step: int, passed_step: int) -> Model:
        """For the steps after `first_step`, which is now or earlier. The first Simulate fixes the wiring."""
        settings, links = self._settings, self._connector.links
        if self.wiring is None or settings.step == 0:
            self.wiring = Wiring([link for link in links if link.joins_neurons], self._nodes, settings)
        if settings.step == 0:  # An earlier Simulate may have failed.
            self._stimuli, self.meters = Stimuli(settings), Meters(settings)
            settings.seeding.give_back("noise")
        feeds, probes = list(self._feeds()), dict(self._probes())
        with uninterrupted():
            self._stimuli.update(feeds, first_step)
            self.meters.update(probes, passed_step)
        model = Model(settings.file_ms(last_step), step_ms=settings.file_ms(1), seed=settings.model_seed())
        types = self.wiring.synapse_types()
        self._note_tau_plus(types)
        model.document["simulation"]["longest_tau_plus"] = self._longest_tau_plus
        model.document |= {
            "synapse_type": types,
            "population": self._populations(),
            "projection": self.wiring.projections(),
            "stimulus": self._stimuli.tables(),
            "recorder": self.meters.tables(),
        }
        return model

    def _note_tau_plus(self, types: list[Table]) -> None:
        """A longer one costs a repetition of all so far. So from the first on, any is provided for."""
        now = {each["name"]: (each["params"] or {}).get("tau_plus", 0) for each in types}
        if self._settings.step > 0 and any(now[name] > tau for name, tau in self._tau_plus.items()):
            self._longest_tau_plus = math.inf
        self._tau_plus = now

    def _links(self, source_role: str, target_role: str) -> Iterator[Link]:
        return (link for link in self._connector.links if link.roles == (source_role, target_role))

    def _by_population(self, neurons: Ids) -> Iterator[tuple[Neurons, Any, Ids]]:
        """Each population among some neurons, with their positions there and their ids in the model."""
        for population, part in self._nodes.group(neurons):
            assert isinstance(population, Neurons)
            yield population, part, neurons[part] + np.int32(population.first_id - population.first_node)

    def _populations(self) -> list[Table]:
        recorded: dict[Neurons, int] = defaultdict(int)  # A population records its first so many neurons.
        recorded |= {each: each.size for each in self._nodes.populations if self.records_all}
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

    def _feeds(self) -> Iterator[Feed]:
        for link in self._links("generator", "neuron"):
            for generators, values, rows in equal_generators(self._nodes, link.sources):
                head = {COMMENT: f"{values['line']}, {link.line}", "name": generators.model.name}
                keys = head | stimulus_of(generators.model, values)
                receptors = link.receptors[rows] if isinstance(link.receptors, np.ndarray) else link.receptors
                for receptor, chosen in by_receptor(receptors):
                    yield from self._feeds_of(link, rows[chosen], keys | {"receptor_type": receptor}, values)

    def _feeds_of(self, link: Link, rows: Ids, keys: Table, values: Table) -> Iterator[Feed]:
        for population, part, ids in self._by_population(link.targets[rows]):
            yield from (Feed(link, rows[part][own], population, keys, values) for own in rounds_of(ids))

    def _probes(self) -> Iterator[tuple[Probe, Table]]:
        sampled = defaultdict(list)
        for link in self._links("multimeter", "neuron"):
            step = self._connected.setdefault(link, self._settings.step)
            for node in np.unique(link.sources).tolist():
                sampled[node, step].append(link.targets[link.sources == node])
        for (node, step), parts in sampled.items():
            meters = self._nodes.creation_of(node)
            assert isinstance(meters, Devices)
            values = meters.values_of(node)
            if not values["record_from"]:
                continue
            keys = multimeter_keys(values, self._settings.file_ms(1))
            head = {COMMENT: values["line"], "name": meters.model.name, **keys}
            for population, _, ids in self._by_population(np.unique(np.concatenate(parts))):
                neurons = chosen_neurons(ids, population.first_id, population.size)
                yield (
                    Probe(node, population.name, step),
                    {**head, "target": population.name, "neurons": neurons},
                )
