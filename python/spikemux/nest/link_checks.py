"""Refuses the new links that NEST rejects, or that the program cannot simulate."""

import numpy as np

from ..nest_rules.nodes import sends_spikes, shares_train
from ..nest_rules.synapses import connection_obstacle
from . import ports
from .catalog import NestModel
from .devices import Devices, recordables
from .dopamine import check_transmitters
from .errors import NESTError, unsupported
from .link_laws import LinkLaws
from .links import Link
from .neurons import Neurons
from .nodes import Ids, Nodes
from .parameters import Parameter
from .receptors import check_receptors, note_connected
from .settings import Settings

COLUMNS = {"id", "step", "steps", "senders", "times", "offsets"}  # That samples have beside their values.


class LinkChecks:
    def __init__(self, nodes: Nodes, settings: Settings, laws: LinkLaws) -> None:
        self._metered: set[int] = set()  # Each pair of a multimeter and a neuron, as one number.
        self._synapse_of: dict[int, NestModel] = {}  # By generator.
        self._nodes = nodes
        self._settings = settings
        self._laws = laws

    def admit(self, links: list[Link]) -> None:
        """Also notes what later links must agree with."""
        for each in links:
            self._check(each)
        self._note_driving([each for each in links if each.roles[0] == "generator"])
        self._note_metered([each for each in links if each.roles[0] == "multimeter"])
        for each in links:
            note_connected(each, self._nodes)

    def fails_at_once(self, link: Link) -> bool:
        """Of a link that was not admitted: whether NEST surely rejects the first connection that it tries."""
        varies = any(isinstance(each, Parameter) or np.ptp(each) > 0 for each in link.values.values())
        ends = [list(self._nodes.group(ids)) for ids in (link.sources, link.targets)]
        if varies or max(map(len, ends)) > 1:
            return False
        targets, sources = ends[1][0][0], self._nodes.present(link.sources).tolist()
        if link.roles[0] == "multimeter":
            return len(_metered_pairs(link) - self._metered) in (0, len(link.sources))
        if isinstance(targets, Neurons) and targets.ports and np.ptp(targets.ports.counts) > 0:
            return len(link.targets) == 1
        return len({self._synapse_of.get(node) for node in sources}) == 1

    def _check(self, link: Link) -> None:
        check_transmitters(link, self._nodes)
        if obstacle := connection_obstacle(*link.roles, link.rules.model):
            raise unsupported(obstacle)
        if link.rules.model != "static_synapse" and (
            link.roles[0] == "multimeter" or (link.learns and link.roles[1] != "neuron")
        ):
            raise NESTError(f"a recorder cannot be connected by a {link.synapse.name}")
        self._laws.check_delays(*link.extremes("delay"))
        given = [key for key, value in link.values.items() if value is not link.synapse.defaults[key]]
        link.synapse.check_demands(set(given) - {"weight"}, link.value)  # NEST's Connect takes any weight.
        check_receptors(link, self._nodes)
        if link.roles == ("generator", "spike_recorder"):
            self._check_recorded_generators(link.sources)
        if link.roles[0] != "multimeter":
            return
        for creation, part in self._nodes.group(link.targets):
            known = recordables(creation.model)
            if link.roles[1] == "generator" and not known:
                raise unsupported(f"a multimeter on a {creation.model.name}")
            if isinstance(creation, Neurons) and creation.ports and not creation.model.is_in_library:
                fewest = creation.ports.counts[link.targets[part] - creation.first_node].min()
                known = ports.facts(creation.model, fewest)["recordables"]
            for node in np.unique(link.sources[part]).tolist():
                meters = self._nodes.creation_of(node)
                assert isinstance(meters, Devices)
                for name in set(meters.values_of(node)["record_from"]) - set(known):
                    raise unsupported(f"recording {name} from {creation.model.name}")
                for name in COLUMNS.intersection(meters.values_of(node)["record_from"]):
                    raise unsupported(f"recording a variable named {name}, like a column of the events")

    def _check_recorded_generators(self, ids: Ids) -> None:
        for generators, _ in self._nodes.group(ids):
            assert isinstance(generators, Devices)
            if not sends_spikes(generators.model.original):
                raise NESTError(f"a spike_recorder cannot record the current of a {generators.model.name}")
            if shares_train(generators.tables[0]):
                raise unsupported(
                    "a spike_recorder on a generator without individual_spike_trains, at which NEST aborts "
                    "(put a parrot_neuron between them)"
                )

    def _note_driving(self, links: list[Link]) -> None:
        for link in links:
            for node in self._nodes.present(link.sources).tolist():
                if self._synapse_of.setdefault(node, link.synapse) is link.synapse:
                    continue
                if self._settings.values["local_num_threads"] > 1:  # NEST minds it only within a thread.
                    raise unsupported(f"connections of generator {node} with different synapse models")
                raise NESTError(f"all connections of generator {node} must have the same synapse model")

    def _note_metered(self, links: list[Link]) -> None:
        for link in links:
            pairs = _metered_pairs(link)
            if len(pairs) < len(link.targets) or not self._metered.isdisjoint(pairs):
                raise NESTError("a multimeter can be connected to a neuron only once")
            self._metered |= pairs


def _metered_pairs(link: Link) -> set[int]:
    return set((link.sources.astype(np.int64) << 32 | link.targets).tolist())
