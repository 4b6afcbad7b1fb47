"""Makes links of each `Connect`: a rule that the program draws, or a list of connections."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.nodes import sends_spikes, shares_train
from ..nest_rules.sections import rounds_of
from ..nest_rules.synapses import connection_obstacle, synapse_rules
from . import ports
from .catalog import Catalog, NestModel
from .conn_spec import DEGREES, check_sizes, check_spatial_synapse, connects_nothing
from .conversion import converted, without_labels
from .devices import Devices, recordables
from .errors import NESTError, WrongType, script_line, unaccessed, unsupported
from .laws import Law, expression_law
from .layers import Layer
from .links import Link, Piece
from .neurons import MOST_DRAWN_AT_ONCE, Neurons
from .nodes import Ids, Nodes
from .pairs import RULES, as_total_number, draw_pairs, pairing_of, shape_of
from .parameters import Parameter
from .pieces import Span, cut_rule
from .places import Places
from .receptors import check_receptors, note_connected, whole_as_integers
from .settings import Settings
from .sketch import Sketch

MOST_LISTED = 20_000_000  # Connections of one link. Each is a line of an edge file.
MOST_DELAY_STEPS = 65535
# A list is cheaper than many projections with few connections each.
FEW_PIECES = 4
CONNECTIONS_PER_PIECE = 100
MOST_TRIED = 1_000_000  # Connections, to find at Connect what NEST would reject there.
NEURONS = ("neuron", "neuron")


class Connector:
    def __init__(self, catalog: Catalog, nodes: Nodes, settings: Settings) -> None:
        self.links: list[Link] = []
        self._calls = 0
        self._metered: set[int] = set()  # Each pair of a multimeter and a neuron, as one number.
        self._synapse_of: dict[int, NestModel] = {}  # By generator.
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
        for ids, own in self._by_degree(sources, targets, rule):
            check_sizes(own, *map(len, ids))
            reaches_devices = layers and (own.get("use_on_source") or own["rule"] == "pairwise_poisson")
            if RULES[own["rule"]] and not reaches_devices and list(self._by_role(targets)) != ["neuron"]:
                raise NESTError(f"the targets of {own['rule']} must be neurons")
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
        for each in links:
            self._check(each)
        self._note_driving([each for each in links if each.roles[0] == "generator"])
        self._note_metered([each for each in links if each.roles[0] == "multimeter"])
        for each in links:
            note_connected(each, self._nodes)
        self.links += links

    def _is_large_drive_of_many(self, sources: Ids, targets: Ids, rule: Table, values: Table) -> bool:
        return (
            rule["rule"] == "all_to_all"
            and len(sources) * len(targets) > max(MOST_LISTED, len(targets))
            and not _arrays(values)
            and list(self._by_role(sources)) == ["generator"]
        )

    def as_law(self, key: str, value: Parameter, link: Link) -> Parameter | None:
        """The Parameter as the program is to draw it for a rule's weight or delay, or else None."""
        if key not in ("weight", "delay"):
            return None
        if value.is_spatial():
            return self._as_spatial_law(key, value, link)
        law, count = value.law, link.expected
        if law and key == "weight" and not law.survives_float32() and self._nodes.take_jumps(link.targets):
            law = None  # An expression keeps such weights as doubles.
        if law and key == "delay":
            law = law.as_delay() if self._allows_delays(law) else None
        if law is None and (count > MOST_DRAWN_AT_ONCE or link.sketch):
            law = expression_law(value.text)
            if key == "delay" and not (law and self._allows_delays(law)):
                law = self._allowed_delays(value, count)
        return value.with_law(law) if law else None

    def _as_spatial_law(self, key: str, value: Parameter, link: Link) -> Parameter | None:
        """Its bounds follow from the layers and the mask."""
        sketch = link.sketch
        if sketch is None:
            return None
        if key == "weight":
            needs_doubles = link.expected <= MOST_DRAWN_AT_ONCE and self._nodes.take_jumps(link.targets)
            is_rule = not needs_doubles and sketch.outline(weight=value.text)
            return value.with_law(Law("expression", text=value.text)) if is_rule else None
        law = sketch.delay_law(value.text)
        if not (law and self._allows_delays(law)):  # NEST fails only if it meets a delay outside its limits.
            tried = value.draw_at(np.random.default_rng(0), sketch.sample(MOST_TRIED))
            if len(tried) > 0:
                self.check_delays(tried.min(), tried.max())
            low, high = map(self._settings.file_ms, self._delay_limits())
            law = sketch.delay_law(f"min(max({value.text}, {low}), {high})")
        return value.with_law(law) if law else None

    def _allows_delays(self, law: Law) -> bool:
        least, most = self._delay_limits()
        shortest, longest = self._settings.delay_steps(law.extremes())
        return bool(least <= shortest and longest <= most)

    def _allowed_delays(self, value: Parameter, count: float) -> Law | None:
        """NEST fails if it draws a delay outside its limits. Whenever it does not, its delays are these."""
        tried = value.draw(np.random.default_rng(0), min(int(count) or 1, MOST_TRIED))
        self.check_delays(tried.min(), tried.max())
        least, most = self._delay_limits()
        reach = 0.5 - 1e-9  # Steps, of rounding.
        low, high = (self._settings.delay_ms(steps) for steps in (least - reach, most + reach))
        return expression_law(f"redraw({value.text}, {low}, {high})")

    def check_delays(self, shortest_ms: float, longest_ms: float) -> None:
        settings = self._settings
        least, most = self._delay_limits()
        for delay_ms in (shortest_ms, longest_ms):
            if not least <= settings.delay_steps(delay_ms) <= most:
                allowed = f"from {settings.file_ms(least)} to {settings.file_ms(most)} ms"
                if delay_ms > settings.file_ms(most) and settings.delay_limits()[1] is None:
                    raise unsupported(f"a delay of {delay_ms} ms: a delay must be {allowed}")
                raise NESTError(f"a delay must be {allowed}, not {delay_ms}")

    def _delay_limits(self) -> tuple[int, int]:
        low, high = self._settings.delay_limits()
        return low or 1, high or MOST_DELAY_STEPS

    def _read_synapse(self, syn_spec: Any) -> tuple[NestModel, Table]:
        if not (syn_spec is None or isinstance(syn_spec, str | Mapping)):
            raise WrongType("syn_spec must be a string, a dict or CollocatedSynapses")
        given = {"synapse_model": syn_spec} if isinstance(syn_spec, str) else dict(syn_spec or {})
        synapse = self._catalog.synapse(given.pop("synapse_model", "static_synapse"))
        for key in given.keys() & {"receptor", "rport"}:
            raise unaccessed(f"{key} in a syn_spec, which calls it receptor_type")
        common = synapse_rules()[synapse.original].common
        for key in given.keys() & common:
            raise NESTError(f"all connections of {synapse.name} share {key}; use SetDefaults or CopyModel")
        values = synapse.defaults | synapse.checked(
            {key: without_labels(each) for key, each in given.items()}
        )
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
            key: self.as_law(key, value, link)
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
        values = dict(link.values)
        is_large_drive = len(sources) > MOST_DRAWN_AT_ONCE and list(self._by_role(sides[0])) == ["generator"]
        for key, value in values.items():
            if isinstance(value, Parameter):
                sketch = link.sketch if value.is_spatial() else None
                law = is_large_drive and not sketch and self.as_law(key, value, link)
                values[key] = law or value.draw_at(
                    rng, sketch.places(sources, targets) if sketch else Places(len(sources))
                )
                if key == "receptor_type":
                    values[key] = converted(key, whole_as_integers(values[key]), 0)
            elif isinstance(value, np.ndarray):
                if value.shape != shape_of(rule, *sizes):
                    wanted = f"the shape {shape}" if (shape := shape_of(rule, *sizes)) else "no array"
                    raise NESTError(
                        f"{key} has the shape {value.shape}, but this {rule['rule']} takes {wanted}"
                    )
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

    def _check(self, link: Link) -> None:
        if obstacle := connection_obstacle(*link.roles, link.rules.model):
            raise unsupported(obstacle)
        if link.rules.model != "static_synapse" and (
            link.roles[0] == "multimeter" or (link.learns and link.roles[1] != "neuron")
        ):
            raise NESTError(f"a recorder cannot be connected by a {link.synapse.name}")
        if link.joins_neurons and self._settings.step > 0:
            raise unsupported("new connections between neurons after Simulate")
        self.check_delays(*link.delay_extremes())
        check_receptors(link, self._nodes)
        if link.roles == ("generator", "spike_recorder"):
            self._check_recorded_generators(link.sources)
        if link.roles[0] != "multimeter":
            return
        for creation, part in self._nodes.group(link.targets):
            known = recordables(creation.model)
            if link.roles[1] == "generator" and not known:
                raise unsupported(f"a multimeter on a {creation.model.name}")
            if isinstance(creation, Neurons) and creation.ports:
                fewest = creation.ports.counts[link.targets[part] - creation.first_node].min()
                known = ports.facts(creation.model, fewest)["recordables"]
            for node in np.unique(link.sources[part]).tolist():
                meters = self._nodes.creation_of(node)
                assert isinstance(meters, Devices)
                for name in set(meters.values_of(node)["record_from"]) - set(known):
                    raise unsupported(f"recording {name} from {creation.model.name}")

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
            pairs = set((link.sources.astype(np.int64) << 32 | link.targets).tolist())
            if len(pairs) < len(link.targets) or not self._metered.isdisjoint(pairs):
                raise NESTError("a multimeter can be connected to a neuron only once")
            self._metered |= pairs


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
