"""Describes what a script has asked for so far as a model."""

import math
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np

from ..interrupts import uninterrupted
from ..model import Table
from ..nest_rules.sections import chosen_neurons, multimeter_keys
from ..toml_text import COMMENT
from .connect import Connector
from .devices import Devices
from .errors import unsupported
from .feeds import Feed, LinkFeeds
from .links import Link
from .listing import Listing
from .memo import Memo
from .meters import LiveMeters, Meters, Probe
from .neurons import Neurons
from .nodes import Ids, Nodes
from .pending import on_failure
from .settings import Settings
from .small_rules import list_rules_of_many_sets
from .stimuli import Stimuli
from .type_values import TypeValues
from .weight_recorders import WeightSections
from .wiring import Wiring


class Description:
    def __init__(
        self, nodes: Nodes, connector: Connector, listing: Listing, settings: Settings, is_live: bool
    ) -> None:
        self.wiring: Wiring | None = None
        self.meters = (LiveMeters if is_live else Meters)(settings)
        self.weight_sections = WeightSections(nodes, settings)
        self._stimuli = Stimuli(settings)
        self._connected: dict[Link, int] = {}  # The step at which each multimeter's link was made.
        self._tau_plus: dict[str, float] = {}  # By synapse type, in the last model.
        self._longest_tau_plus: float | None = None
        self._first_modulated: list[
            Any
        ] = []  # The parameters and visits of the types with a volume_transmitter.
        self._memo = Memo()
        self._is_live = is_live
        self._nodes = nodes
        self._connector = connector
        self._listing = listing
        self._settings = settings

    def document_for(self, first_step: int, last_step: int, passed_step: int, pending: ExitStack) -> Table:
        """For the steps after `first_step`, which is now or earlier.

        A section that has not changed is the very object of last time. See also `with_stimulus_tables`.
        """
        settings, removals = self._settings, self._connector.removals
        if self.wiring is None or settings.step == 0:  # An earlier Simulate may have failed.
            self.wiring = Wiring(self._nodes, removals, settings)
            self._stimuli, self.meters, self._memo = Stimuli(settings), type(self.meters)(settings), Memo()
            self.weight_sections = WeightSections(self._nodes, settings)
        memo, inner = self._memo, self._links("neuron", "neuron")
        if new := inner[len(self.wiring.links) :]:
            list_rules_of_many_sets(new, self._listing)
            on_failure(pending, partial(setattr, self, "wiring", self.wiring))
            self.wiring = self.wiring.with_links(new, may_bundle=self._is_live)
        feeds = [feed for link in self._links("generator", "neuron") for feed in self._feeds(link)]
        meters = [
            each.version for link in self._links("multimeter", "neuron") for each in self._senders(link)
        ]
        self._refuse_frozen_samples()
        probes = memo.get("probes", meters, lambda: dict(self._probes()))
        with uninterrupted():
            memo.get(
                "stimuli",
                [settings.seeding, *feeds],
                partial(self._update_stimuli, feeds, first_step, pending),
            )
            memo.get("meters", [probes], partial(self.meters.update, probes, passed_step))
        on_failure(pending, partial(setattr, self, "weight_sections", self.weight_sections))
        self.weight_sections = self.weight_sections.updated(self.wiring, passed_step)
        on_failure(pending, partial(setattr, self, "_tau_plus", self._tau_plus))
        types = self._synapse_types()
        scalings = [each for link in inner for each in (link.gain, link.scaling, link.overrides)]
        return {
            "simulation": {
                "seed": settings.model_seed(),
                "step_ms": settings.file_ms(1),
                "duration_ms": settings.file_ms(last_step),
                "longest_tau_plus": self._longest_tau_plus,
                "wiring": settings.wiring,
                "from_script": True,
            },
            "synapse_type": types,
            "synapse_values": self.wiring.synapse_values(),
            "population": self._populations(),
            "projection": memo.get(
                "projections", [self.wiring, removals.by_link, *scalings], self.wiring.projections
            ),
            "stimulus": self._stimuli.sections,
            "recorder": self.meters.tables() + self.weight_sections.tables,
        }

    def with_synapse_types(self, document: Table) -> Table:
        """An earlier model with the present ones."""
        types = self._synapse_types()
        simulation = document["simulation"] | {"longest_tau_plus": self._longest_tau_plus}
        assert self.wiring is not None
        values = self.wiring.synapse_values()
        return document | {"simulation": simulation, "synapse_type": types, "synapse_values": values}

    def _update_stimuli(self, feeds: list[Feed], first_step: int, pending: ExitStack) -> None:
        before = self._stimuli

        def go_back() -> None:
            self._stimuli = before
            before.reopen()
            self._memo.forget("stimuli")

        on_failure(pending, go_back)
        self._stimuli = before.successor()
        self._stimuli.update(feeds, first_step)

    def note_change(self, population: Neurons) -> None:
        self._memo.forget(population)

    def _synapse_types(self) -> list[Table]:
        """A longer tau_plus costs a repetition of all so far. So from the first on, any is provided for."""
        assert self.wiring is not None
        types = self.wiring.synapse_types()
        now = {each["name"]: _longest_tau(each, self.wiring.values[each["name"]]) for each in types}
        if self._settings.step > 0 and any(now[name] > tau for name, tau in self._tau_plus.items()):
            self._longest_tau_plus = math.inf
        self._tau_plus = now
        modulated = [(each["params"], each["visits"]) for each in types if "volume_transmitter" in each]
        if self._settings.step == 0:
            self._first_modulated = modulated
        elif not self._is_live and modulated != self._first_modulated:  # A branch would begin a slice early.
            raise unsupported("new parameters for a stdp_dopamine_synapse after Simulate, with --write-model")
        return types

    def _links(self, *roles: str) -> list[Link]:
        """With such a source and target. Links are only ever added."""
        links = self._connector.links
        return self._memo.get(roles, links[-1:], lambda: [link for link in links if link.roles == roles])

    def _senders(self, link: Link) -> list[Devices]:
        def find() -> list[Devices]:
            return [each for each, _ in self._nodes.group(link.sources) if isinstance(each, Devices)]

        return self._memo.get((link, "senders"), [], find)

    def _by_population(self, neurons: Ids) -> Iterator[tuple[Neurons, Any, Ids]]:
        """Each population among some neurons, with their positions there and their ids in the model."""
        for population, part in self._nodes.group(neurons):
            assert isinstance(population, Neurons)
            yield population, part, neurons[part] + np.int32(population.first_id - population.first_node)

    def _populations(self) -> list[Table]:
        recorded = self._memo.get("recorded", [self._links("neuron", "spike_recorder")], self._recorded)
        settings = self._settings
        return [
            self._memo.get(
                each,
                [recorded, each.is_random and settings.seeding],
                partial(_population, each, recorded[each], settings),
            )
            for each in self._nodes.populations
        ]

    def _recorded(self) -> dict[Neurons, int]:
        """A population records its first so many neurons."""
        recorded: dict[Neurons, int] = defaultdict(int)
        for link in self._links("neuron", "spike_recorder"):
            for population, _, ids in self._by_population(link.sources):
                recorded[population] = max(recorded[population], int(ids.max()) - population.first_id + 1)
        return recorded

    def _feeds(self, link: Link) -> list[Feed]:
        inputs = [link.values, link.synapse.defaults]
        feeds = self._memo.get((link, "feeds"), inputs, partial(LinkFeeds, link, self._nodes, self._settings))
        return self._memo.get(link, [feeds, *(each.version for each in self._senders(link))], feeds.find)

    def _refuse_frozen_samples(self) -> None:
        """NEST gives none of them, where the program would go on."""
        if not any(np.any(each.values["frozen"]) for each in self._nodes.populations):
            return
        for link in self._links("multimeter", "neuron"):
            for population, _, ids in self._by_population(link.targets):
                if population.are_frozen(ids - population.first_id).any():
                    raise unsupported(f"a multimeter on a frozen neuron ({link.line})")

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


def _longest_tau(section: Table, values: TypeValues) -> float:
    """Of the trace that pairs with the targets' spikes."""
    key = "tau" if section["model"] == "vogels_sprekeler_synapse" else "tau_plus"
    return float(max((section["params"] or {}).get(key, 0), values.largest(key)))


def _population(neurons: Neurons, recorded: int, settings: Settings) -> Table:
    frozen, params = neurons.are_frozen(slice(None)), neurons.params()
    if neurons.is_random:
        params = params | settings.seeding.neuron_params(settings.model_seed())
    return {
        COMMENT: ", ".join(neurons.lines),
        "name": neurons.name,
        "size": neurons.size,
        "first_id": neurons.first_node if neurons.first_node != neurons.first_id else None,
        "model": neurons.model.in_file,
        "record": {0: False, neurons.size: True}.get(recorded, recorded),
        "positions": neurons.layer and neurons.layer.keys,
        "params": params or None,
        "frozen": (True if frozen.all() else frozen) if frozen.any() else None,
    }
