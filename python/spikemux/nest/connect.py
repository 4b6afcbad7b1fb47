"""Makes links of each `Connect`: a rule that the program draws, or a list of connections."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.sections import rounds_of
from .catalog import Catalog, NestModel
from .conn_spec import DEGREES, check_shape, check_sizes, check_spatial_synapse, connects_nothing
from .conversion import converted, without_labels
from .dopamine import any_transmitter
from .errors import NESTError, WrongType, partly_done_if, script_line, unaccessed, unsupported
from .laws import expression_law
from .layers import Layer
from .link_checks import LinkChecks
from .link_laws import MOST_TRIED, LinkLaws
from .links import Link, Piece
from .neurons import MOST_DRAWN_AT_ONCE
from .nodes import Ids, Nodes
from .pairs import RULES, as_total_number, draw_pairs, pairing_of
from .parameters import Parameter
from .pieces import Span, cut_rule
from .places import Places
from .receptors import whole_as_integers
from .removals import Removals
from .settings import Settings
from .sketch import Sketch

MOST_LISTED = 20_000_000  # Connections of one link. Each is a line of an edge file.
# A list is cheaper than many projections with few connections each.
FEW_PIECES = 4
CONNECTIONS_PER_PIECE = 100
NEURONS = ("neuron", "neuron")


class Connector:
    def __init__(self, catalog: Catalog, nodes: Nodes, settings: Settings) -> None:
        self.links: list[Link] = []
        self.removals = Removals()
        self.has_learning = False
        self.check_late: Callable[[Link], None] = lambda link: None  # Between neurons, after a Simulate.
        self.link_laws = LinkLaws(nodes, settings)
        self._checks = LinkChecks(nodes, settings, self.link_laws)
        self._calls = 0
        self._catalog = catalog
        self._nodes = nodes
        self._settings = settings

    def connect(
        self,
        sources: Ids,
        targets: Ids,
        rule: Table,
        syn_specs: Sequence[Any],
        layers: tuple[Layer, Layer] | None,
    ) -> None:
        """The ids ascend, but for one_to_one. There are `layers` if the call uses positions."""
        self._calls += 1
        before = len(self.links)
        with partly_done_if(lambda: len(self.links) > before):  # NEST makes them in another order.
            self._connect_all(sources, targets, rule, syn_specs, layers)

    def _connect_all(
        self,
        sources: Ids,
        targets: Ids,
        rule: Table,
        syn_specs: Sequence[Any],
        layers: tuple[Layer, Layer] | None,
    ) -> None:
        for ids, own in self._by_degree(sources, targets, rule):
            check_sizes(own, *map(len, ids))
            reaches_devices = layers and (own.get("use_on_source") or own["rule"] == "pairwise_poisson")
            if RULES[own["rule"]] and not reaches_devices:
                if list(self._by_role(targets)) != ["neuron"]:
                    raise NESTError(f"the targets of {own['rule']} must be neurons")
                if any_transmitter(targets, self._nodes):
                    raise NESTError(f"a volume_transmitter cannot be a target of {own['rule']}")
            if layers:
                self._connect_in_space(layers, ids, own, syn_specs)
                continue
            for syn_spec in syn_specs:
                self._connect(*ids, dict(own), syn_spec)

    def _by_degree(self, sources: Ids, targets: Ids, rule: Table) -> Iterator[tuple[tuple[Ids, Ids], Table]]:
        """Where each node draws its degree, those with the same one share a rule."""
        key = str(RULES[rule["rule"]])
        if key not in DEGREES or not isinstance(rule[key], Parameter):
            yield (sources, targets), rule
            return
        nodes = targets if key == "indegree" else sources
        prefix = "target_" if key == "indegree" and "mask" in rule else ""  # Only there does NEST know it.
        degrees = np.floor(self._nodes.draw(rule[key], nodes, self._settings.rng, prefix) + 0.5)
        for degree in np.unique(degrees[degrees > 0]):
            own = nodes[degrees == degree]
            yield (sources, own) if key == "indegree" else (own, targets), rule | {key: int(degree)}

    def _connect(self, sources: Ids, targets: Ids, rule: Table, syn_spec: Any) -> None:
        synapse, values = self._read_synapse(syn_spec)
        if connects_nothing(rule, sources, targets):  # Its delay must not shorten the interval.
            return
        if self._is_large_drive_of_many(sources, targets, rule, values):
            for nth in range(len(sources)):  # One generator's connections need no list.
                self._connect(sources[nth : nth + 1], targets, rule, syn_spec)
            return
        link = Link(
            NEURONS, sources, targets, synapse, values, script_line(), self._calls, pairing_of(rule), rule
        )
        self._add([link] if self._cut_into_projections(link) else list(self._listed(link)))

    def _connect_in_space(
        self, layers: tuple[Layer, Layer], ids: tuple[Ids, Ids], rule: Table, syn_specs: Sequence[Any]
    ) -> None:
        """Collocated synapses share the draws of their pairs, and so need others for their values."""
        settings, line = self._settings, script_line()
        is_even = "mask" not in rule and not any(isinstance(each, Parameter) for each in rule.values())
        if (
            len(syn_specs) > 1 and is_even and settings.wiring == "by-source"
        ):  # Values would decide the pairs.
            raise unsupported("CollocatedSynapses without a mask or a kernel under --wiring by-source")
        simulation = {"step_ms": settings.file_ms(1), "seed": settings.model_seed()}
        sketch = Sketch(layers, ids, rule, settings.draws("wiring", 1), simulation)
        is_tried = sketch.expected <= (MOST_TRIED if RULES[rule["rule"]] in DEGREES else 0)
        is_empty = is_tried and sketch.count() == 0
        for syn_spec in syn_specs:
            check_spatial_synapse(syn_spec)
            synapse, values = self._read_synapse(syn_spec)
            if is_empty:
                continue
            link = Link(NEURONS, *ids, synapse, values, line, self._calls, "random", sketch.rule, sketch)
            if (laws := self._laws(link)) is None:
                self._add(list(self._listed(link)))
                continue
            if len(syn_specs) > 1:
                laws = {key: law.with_draws(settings.draws("value", 1)) for key, law in laws.items()}
            sources, targets = self._spans(link)
            link.values |= laws
            link.pieces = [Piece(sources, targets, replace(sketch.draws, first_id=targets[0]), is_whole=True)]
            self._add([link])

    def _add(self, links: list[Link]) -> None:
        with partly_done_if(lambda: len(links) > 1 or not self._checks.fails_at_once(links[0])):
            self._checks.admit(links)
            for link in links:
                link.step = self._settings.step
                if link.joins_neurons and link.step > 0:
                    self.check_late(link)
        self.links += links
        self.has_learning |= any(link.learns for link in links)

    def _is_large_drive_of_many(self, sources: Ids, targets: Ids, rule: Table, values: Table) -> bool:
        return (
            rule["rule"] == "all_to_all"
            and len(sources) * len(targets) > max(MOST_LISTED, len(targets))
            and not _arrays(values)
            and list(self._by_role(sources)) == ["generator"]
        )

    def _read_synapse(self, syn_spec: Any) -> tuple[NestModel, Table]:
        if not (syn_spec is None or isinstance(syn_spec, str | Mapping)):
            raise WrongType("syn_spec must be a string, a dict or CollocatedSynapses")
        given = {"synapse_model": syn_spec} if isinstance(syn_spec, str) else dict(syn_spec or {})
        synapse = self._catalog.synapse(given.pop("synapse_model", "static_synapse"))
        given = synapse.without_aliases(given)
        for key in given.keys() & {"receptor", "rport"}:
            raise unaccessed(f"{key} in a syn_spec, which calls it receptor_type")
        common = (*synapse.as_synapse.common, "weight_recorder")
        for key in given.keys() & common:
            raise NESTError(f"all connections of {synapse.name} share {key}; use SetDefaults or CopyModel")
        with partly_done_if(lambda: np.ndim(given.get("synapse_label", 0))):  # Some may be right.
            values = synapse.defaults | synapse.checked(
                {key: without_labels(each) for key, each in given.items()}
            )
        for key in given.keys() & {"weight", "delay"}:
            values[key] = _nan_as(synapse.defaults[key], values[key])
        return synapse, {
            key: values[key] for key in values if key not in synapse.rules.fixed and key not in common
        }

    def _laws(self, link: Link) -> Table | None:
        """The link's Parameters as the program is to draw them. None if it cannot draw the link."""
        sides = (link.sources, link.targets)
        if _arrays(link.values) or any(
            not _ascends(ids) or list(self._by_role(ids)) != ["neuron"] for ids in sides
        ):
            return None
        laws: Table = {
            key: self.link_laws.as_law(key, value, link)
            for key, value in link.values.items()
            if isinstance(value, Parameter)
        }
        return laws if all(laws.values()) else None

    def _spans(self, link: Link) -> tuple[Span, Span]:
        sources, targets = (
            self._nodes.model_ids(ids[[0, -1]]).tolist() for ids in (link.sources, link.targets)
        )
        return (sources[0], sources[1]), (targets[0], targets[1])

    def _cut_into_projections(self, link: Link) -> bool:
        assert link.rule is not None
        laws, probability = self._laws(link), link.rule.get("p")
        if laws is None or (isinstance(probability, Parameter) and not expression_law(probability.text)):
            return False
        most = FEW_PIECES + link.expected / CONNECTIONS_PER_PIECE
        spans = cut_rule(link.rule["rule"], link.sources, link.targets, self._nodes, most) or []
        if is_whole := not spans:
            if link.expected <= MOST_DRAWN_AT_ONCE or link.rule["rule"] == "one_to_one":
                return False
            spans = [self._spans(link)]
        if link.rule["rule"] == "pairwise_poisson":
            link.rule = as_total_number(link.rule, link.sources, link.targets, self._settings.rng)
        link.values |= laws
        is_random = bool(laws) or RULES[link.rule["rule"]] is not None
        link.pieces = [
            Piece(
                sources, targets, self._settings.draws("wiring", targets[0]) if is_random else None, is_whole
            )
            for sources, targets in spans
        ]
        return True

    def _listed(self, link: Link) -> Iterator[Link]:
        """One link for each pair of roles."""
        rule, sides, rng = link.rule, (link.sources, link.targets), self._settings.rng
        assert rule is not None
        sizes = [len(ids) for ids in sides]
        if link.expected > max(MOST_LISTED, *sizes, *(np.size(each) for each in _arrays(link.values))):
            raise unsupported(
                f"more than {MOST_LISTED:,} connections by this {rule['rule']}: each would have to be "
                "listed, because it joins devices, draws a synapse's own parameter, or has an expression "
                "that may give no finite number, which nest.math.redraw can bound"
            )
        sources, targets = link.sketch.pairs if link.sketch else draw_pairs(rule, *sides, rng)
        if link.sketch and link.sketch.is_random:
            self._settings.listed_draws.note()
        values = dict(link.values)
        is_large_drive = len(sources) > MOST_DRAWN_AT_ONCE and list(self._by_role(sides[0])) == ["generator"]
        for key, value in values.items():
            if isinstance(value, Parameter):
                sketch = link.sketch if value.is_spatial() else None
                law = is_large_drive and not sketch and self.link_laws.as_law(key, value, link)
                values[key] = law or value.draw_at(
                    rng, sketch.places(sources, targets) if sketch else Places(len(sources))
                )
                if key in ("weight", "delay"):
                    values[key] = _nan_as(link.synapse.defaults[key], values[key])
                elif key == "receptor_type":
                    values[key] = converted(key, whole_as_integers(values[key]), 0)
            elif isinstance(value, np.ndarray):
                check_shape(key, value.shape, rule, sizes)
                values[key] = value.ravel()
        listed = replace(link, sources=sources, targets=targets, values=values, rule=None)
        allowed = rule["allow_autapses"] or sources != targets
        if rule["rule"] == "one_to_one" and not np.all(allowed):
            _refuse_shifted_values(link.values, allowed)
        source_roles, target_roles = self._by_role(sources), self._by_role(targets)
        for roles in product(source_roles, target_roles):
            kept = source_roles[roles[0]] & target_roles[roles[1]] & allowed
            if np.any(kept):
                own = replace(listed if np.all(kept) else listed.only(kept), roles=roles)
                yield from [own] if own.is_listed else self._with_draws(own)

    def _with_draws(self, link: Link) -> Iterator[Link]:
        """The program draws a generator's values by the target, so each link must reach that only once."""
        for rows in rounds_of(link.targets):
            own = link.only(rows)
            first_id = int(self._nodes.model_ids(own.targets[:1])[0])
            for key, value in own.values.items():
                if isinstance(value, Parameter):
                    own.values[key] = value.with_draws(self._settings.draws("value", first_id))
            yield own

    def _by_role(self, ids: Ids) -> dict[str, Any]:
        """A mask for each role among the nodes, or True if they have only one."""
        if (
            len(ids) > 0
            and (first := self._nodes.creation_of(int(ids.min()))).size > ids.max() - first.first_node
        ):
            return {first.model.rules.role: True}
        distinct = ids if _ascends(ids) else self._nodes.present(ids)
        roles = dict.fromkeys(creation.model.rules.role for creation, _ in self._nodes.split(distinct))
        if len(roles) <= 1:
            return dict.fromkeys(roles, True)
        masks = {role: np.zeros(len(ids), bool) for role in roles}
        for creation, part in self._nodes.group(ids):
            masks[creation.model.rules.role][part] = True
        return masks


def _nan_as(default: float, value: Any) -> Any:
    """To NEST's Connect, a weight or a delay of nan is one that was not given."""
    if isinstance(value, Parameter) or not np.any(is_open := np.isnan(value)):
        return value
    return np.where(is_open, default, value) if np.ndim(value) else default


def _arrays(values: Table) -> list[NDArray[Any]]:
    return [value for value in values.values() if isinstance(value, np.ndarray)]


def _refuse_shifted_values(values: Table, allowed: NDArray[np.bool_]) -> None:
    """NEST uses no value for a pair that one_to_one leaves out, so later pairs get earlier ones."""
    first = int(np.argmin(allowed))
    for key, value in values.items():
        if isinstance(value, np.ndarray) and allowed[first:].any() and np.ptp(value[first:]) > 0:
            raise unsupported(
                f"an array as {key} where one_to_one leaves out an autapse, after which NEST gives pairs "
                "the values of others; leave that pair out of the nodes and the array"
            )


def _ascends(ids: Ids) -> bool:
    return bool((ids[1:] > ids[:-1]).all())
