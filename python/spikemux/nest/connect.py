"""Reads the arguments of `Connect`, and keeps the links that it makes of them."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from itertools import count, product
from numbers import Real
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.synapses import connection_obstacle, synapse_rules
from .catalog import Catalog, NestModel
from .devices import Devices, recordables
from .errors import NESTError, script_line, unsupported
from .links import Link, Piece
from .neurons import MOST_DRAWN_AT_ONCE
from .nodes import Ids, Nodes
from .pairs import RULES, draw_pairs, expected_count, shape_of
from .parameters import Parameter
from .pieces import cut_rule
from .settings import Settings

MOST_LISTED = 20_000_000  # Connections of one link. Each takes about 2 µs to write, and again to read.
MOST_DELAY_STEPS = 65535
# A list is cheaper than many projections with few connections each.
FEW_PIECES = 4
CONNECTIONS_PER_PIECE = 100


class Connector:
    def __init__(self, catalog: Catalog, nodes: Nodes, settings: Settings) -> None:
        self.links: list[Link] = []
        self.stream_numbers = count()  # Of projections.
        self._catalog = catalog
        self._nodes = nodes
        self._settings = settings

    def connect(self, sources: Ids, targets: Ids, conn_spec: Any, syn_spec: Any) -> None:
        """The ids ascend, but for one_to_one."""
        rule = _read_rule(conn_spec)
        if len(sources) == 0 or len(targets) == 0:
            raise NESTError("Connect needs at least one source and one target")
        if rule["rule"] == "one_to_one" and len(sources) != len(targets):
            raise NESTError(
                f"one_to_one needs as many sources as targets, not {len(sources)} and {len(targets)}"
            )
        synapse, values = self._read_synapse(syn_spec)
        self._settings.model_seed()
        if _connects_nothing(rule, sources, targets):  # Its delay must not shorten the interval.
            return
        link = Link(("neuron", "neuron"), sources, targets, synapse, values, script_line(), rule)
        links = [link] if self._cut_into_projections(link) else list(self._listed(link))
        for each in links:
            self._check(each)
        self.links += links

    def as_law(self, key: str, value: Any) -> Any:
        """The Parameter as the program can draw it for a weight or a delay, or else None."""
        law = value.law if key in ("weight", "delay") else None
        if law and key == "delay":
            law = law.as_delay(self._settings.file_ms(1))
        return law and Parameter(value.draw, law)

    def check_delays(self, shortest_ms: float, longest_ms: float) -> None:
        settings = self._settings
        low, high = settings.values["min_delay"], settings.values["max_delay"]
        least = 1 if low is None else settings.delay_steps(low)
        most = MOST_DELAY_STEPS if high is None else settings.delay_steps(high)
        for delay_ms in (shortest_ms, longest_ms):
            if not least <= settings.delay_steps(delay_ms) <= most:
                allowed = f"from {settings.file_ms(least)} to {settings.file_ms(most)} ms"
                raise NESTError(f"a delay must be {allowed}, not {delay_ms}")

    def _read_synapse(self, syn_spec: Any) -> tuple[NestModel, Table]:
        given = {"synapse_model": syn_spec} if isinstance(syn_spec, str) else dict(syn_spec or {})
        synapse = self._catalog[given.pop("synapse_model", "static_synapse")]
        if synapse.rules.role != "synapse":
            raise NESTError(f"{synapse.name} is no synapse model")
        common = synapse_rules()[synapse.original].common
        for key in given.keys() & common:
            raise NESTError(f"all connections of {synapse.name} share {key}; use SetDefaults or CopyModel")
        values = synapse.defaults | synapse.checked(given)
        return synapse, {key: values[key] for key in values.keys() - synapse.rules.fixed.keys() - set(common)}

    def _cut_into_projections(self, link: Link) -> bool:
        assert link.rule is not None
        sides = (link.sources, link.targets)
        if any(not _ascends(ids) or list(self._by_role(ids)) != ["neuron"] for ids in sides):
            return False
        laws = {
            key: self.as_law(key, value) for key, value in link.values.items() if isinstance(value, Parameter)
        }
        if not all(laws.values()) or any(isinstance(value, np.ndarray) for value in link.values.values()):
            return False
        spans = cut_rule(link.rule["rule"], link.sources, link.targets, self._nodes)
        connections = expected_count(link.rule, len(link.sources), len(link.targets))
        if spans is None or len(spans) > FEW_PIECES + connections / CONNECTIONS_PER_PIECE:
            return False
        _check_room(link.rule, link.sources, link.targets)
        link.values |= laws
        link.pieces = [Piece(*each, self._settings.stream(next(self.stream_numbers))) for each in spans]
        return True

    def _listed(self, link: Link) -> Iterator[Link]:
        """One link for each pair of roles."""
        rule, sides, rng = link.rule, (link.sources, link.targets), self._settings.rng
        assert rule is not None
        sizes = [len(ids) for ids in sides]
        if expected_count(rule, *sizes) > max(MOST_LISTED, *sizes):
            raise unsupported(
                f"more than {MOST_LISTED:,} connections by this {rule['rule']}: a model file cannot say "
                "its rule, its scattered nodes or its values, so each connection would have to be listed"
            )
        sources, targets = draw_pairs(rule, *sides, rng)
        values = dict(link.values)
        is_large_drive = len(sources) > MOST_DRAWN_AT_ONCE and list(self._by_role(sides[0])) == ["generator"]
        for key, value in values.items():
            if isinstance(value, Parameter):
                values[key] = (is_large_drive and self.as_law(key, value)) or value.draw(rng, len(sources))
            elif isinstance(value, np.ndarray):
                if value.shape != shape_of(rule, *sizes):
                    wanted = f"the shape {shape}" if (shape := shape_of(rule, *sizes)) else "no array"
                    raise NESTError(
                        f"{key} has the shape {value.shape}, but this {rule['rule']} takes {wanted}"
                    )
                values[key] = value.ravel()
        allowed = rule["allow_autapses"] or sources != targets
        for (source_role, from_role), (target_role, onto_role) in product(
            self._by_role(sources).items(), self._by_role(targets).items()
        ):
            kept = from_role & onto_role & allowed
            kept = slice(None) if np.all(kept) else np.broadcast_to(kept, len(sources))
            own = {
                key: value[kept] if isinstance(value, np.ndarray) else value for key, value in values.items()
            }
            if len(sources[kept]) > 0:
                roles = (source_role, target_role)
                yield replace(
                    link, roles=roles, sources=sources[kept], targets=targets[kept], values=own, rule=None
                )

    def _by_role(self, ids: Ids) -> dict[str, Any]:
        """A mask for each role among the nodes, or True if they have only one."""
        parts = [(block.model.rules.role, part) for block, part in self._nodes.group(ids)]
        roles = dict(parts)
        if len(roles) <= 1:
            return dict.fromkeys(roles, True)
        masks = {role: np.zeros(len(ids), bool) for role in roles}
        for role, part in parts:
            masks[role][part] = True
        return masks

    def _check(self, link: Link) -> None:
        if obstacle := connection_obstacle(*link.roles, link.rules.model):
            raise unsupported(obstacle)
        if link.joins_neurons and self._settings.step > 0:
            raise unsupported("new connections between neurons after Simulate")
        self.check_delays(*link.delay_extremes())
        if link.roles[0] != "multimeter":
            return
        for block, part in self._nodes.group(link.targets):
            for node in np.unique(link.sources[part]).tolist():
                meters = self._nodes.block_of(node)
                assert isinstance(meters, Devices)
                for name in set(meters.values_of(node)["record_from"]) - set(recordables(block.model)):
                    raise unsupported(f"recording {name} from {block.model.name}")


def _ascends(ids: Ids) -> bool:
    return bool((ids[1:] > ids[:-1]).all())


def _read_rule(conn_spec: Any) -> Table:
    if not (conn_spec is None or isinstance(conn_spec, str | Mapping)):
        raise TypeError("conn_spec must be a string or a dict")
    rule = dict(conn_spec) if isinstance(conn_spec, Mapping) else {"rule": conn_spec or "all_to_all"}
    if "rule" not in rule:
        raise NESTError("conn_spec must have a rule")
    if rule["rule"] not in RULES:
        raise unsupported(f"the connection rule {rule['rule']}")
    if rule.pop("make_symmetric", False):
        raise unsupported("make_symmetric")
    amount = RULES[rule["rule"]]
    for key in rule.keys() - {"rule", "allow_autapses", "allow_multapses", amount}:
        raise unsupported(f"{key} in a conn_spec of {rule['rule']}")
    if amount is not None:
        rule[amount] = _read_amount(amount, rule.get(amount))
    return rule | {key: bool(rule.get(key, True)) for key in ("allow_autapses", "allow_multapses")}


def _read_amount(key: str, value: Any) -> float:
    if isinstance(value, Parameter):
        raise unsupported(f"a Parameter as {key}")
    is_count = key in ("indegree", "outdegree", "N")
    if not isinstance(value, Real) or not 0 <= float(value) <= (1 if key == "p" else 1 << 48):
        raise NESTError(
            f"{key} in conn_spec must be a number{' from 0 to 1' if key == 'p' else ''}, not {value!r}"
        )
    if is_count and not float(value).is_integer():
        raise NESTError(f"{key} in conn_spec must be a whole number, not {value}")
    return int(float(value)) if is_count else float(value)


def _connects_nothing(rule: Table, sources: Ids, targets: Ids) -> bool:
    only_pairs_itself = rule["rule"] == "one_to_one" or (rule["rule"] == "all_to_all" and len(sources) == 1)
    if only_pairs_itself and not rule["allow_autapses"] and np.array_equal(sources, targets):
        return True
    return expected_count(rule, len(sources), len(targets)) == 0


def _check_room(rule: Table, sources: Ids, targets: Ids) -> None:
    if not rule["allow_multapses"] and expected_count(rule, len(sources), len(targets)) > len(sources) * len(
        targets
    ):
        raise NESTError(
            f"this {rule['rule']} needs multapses: it asks for more connections than there are pairs"
        )
