"""Turns the links between neurons into synapse types and projections."""

from collections import defaultdict
from copy import copy
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from ..model import EdgeArrays, Table
from ..nest_rules.sections import synapse_type_names
from ..nest_rules.synapses import MOST_PARAMETER_SETS, by_receptor
from ..toml_text import COMMENT
from .bundles import Bundle, bundles_of
from .catalog import NestModel
from .dopamine import check_first_weights, visits_of
from .errors import NESTError, unsupported
from .links import Link, Part
from .nodes import Nodes
from .parameter_sets import ParameterSets, Params
from .receptors import is_ignored
from .removals import Removals
from .rule_projections import projection_of
from .settings import Settings
from .type_values import TypeValues


class Kind(NamedTuple):
    """What the connections of one synapse type share."""

    synapse: NestModel
    params: Params  # Those that NEST keeps for each connection.
    is_crowd: bool  # Then those are only the first one's.
    is_silent: bool  # Parrots ignore them.


class Wiring:
    """The links that a Simulate has met. The projections and types of later ones come last."""

    def __init__(self, nodes: Nodes, removals: Removals, settings: Settings) -> None:
        self._nodes, self._removals, self._settings = nodes, removals, settings
        self.links: list[Link] = []
        self._kinds: dict[str, Kind] = {}
        self.values: dict[str, TypeValues] = {}
        # By the name of their synapse type, and in the order of their projections, as the program lists them.
        self.parts: dict[str, list[Part]] = {}
        self._projections: list[tuple[Link | Bundle, Any, Table]] = []

    def with_links(self, links: list[Link], may_bundle: bool) -> "Wiring":
        """A written model has no bundles, so that a branch can give each Connect its own gain."""
        wiring = copy(self)
        wiring._add(links, may_bundle)
        return wiring

    def _add(self, links: list[Link], may_bundle: bool) -> None:
        """It changes no container in place."""
        nodes = self._nodes
        kinds: dict[Kind, list[Part]] = defaultdict(list)
        sets = ParameterSets(links)
        for link in links:
            check_first_weights(link)
            for params, rows in sets.of(link):
                for part in _parts(link, rows):
                    if not is_ignored(link, part.receptor, nodes):
                        kinds[Kind(link.synapse, params, sets.is_in_crowd(link), False)].append(part)
                    elif link.rules.model != "static_synapse":  # A static one has no effect at all.
                        silent = Kind(link.synapse, params, sets.is_in_crowd(link), True)
                        kinds[silent].append(replace(part, receptor=None))
                if len(kinds) > MOST_PARAMETER_SETS:
                    raise unsupported(
                        f"more than {MOST_PARAMETER_SETS} sets of synapse parameters ({link.line})"
                    )
        names = self._names_for([kind.synapse for kind in kinds])
        self._kinds = self._kinds | dict(zip(names, kinds, strict=True))
        added = {
            name: sorted(parts, key=lambda part: part.link.rule is None)
            for name, parts in zip(names, kinds.values(), strict=True)
        }
        self.parts = self.parts | {name: self.parts.get(name, []) + parts for name, parts in added.items()}
        self.values = self.values | {
            name: TypeValues(
                name, parts, self._kinds[name].params, self._kinds[name].is_crowd, self._removals
            )
            for name, parts in added.items()
        }
        self.links = self.links + links

        routings = {
            part.link: _routing(name, part.receptor) for name, parts in added.items() for part in parts
        }
        self._projections = self._projections + [
            (link, slice(None), projection_of(link, piece, nodes) | routings[link])
            for link in links
            if link in routings
            for piece in range(len(link.pieces))
        ]
        bundles = []
        for name, parts in added.items():
            bundled: set[Link] = set()
            whole = (part.link for part in parts if may_bundle and not self._removals.of(part.link))
            for bundle in bundles_of(whole, nodes):
                bundles.append(
                    (bundle, None, _list(bundle.lines, bundle.edges, name, bundle.links[0].receptors))
                )
                bundled.update(bundle.links)
            for part in (part for part in parts if part.link.rule is None and part.link not in bundled):
                keys = _list(part.link.line, _edges(part, nodes), name, part.receptor)
                self._projections.append((part.link, part.rows, keys))
        self._projections += bundles

    def _names_for(self, synapses: list[NestModel]) -> list[str]:
        """The synapses of a type share their source's trace, so new ones with a trace need a new type."""
        names = synapse_type_names([each.name for each in synapses])
        return [
            f"{name} from step {self._settings.step}"
            if self._settings.step > 0 and each.as_synapse.model != "static_synapse"
            else name
            for name, each in zip(names, synapses, strict=True)
        ]

    def synapse_types(self) -> list[Table]:
        types = []
        for name, parts in self.parts.items():
            link = parts[0].link
            common = {key: link.value(key) for key in link.rules.common if key in link.rules.parameters}
            own = self.values[name].keys()
            if name != "static_synapse":
                keys = {
                    COMMENT: link.line,
                    "name": name,
                    "model": link.rules.in_file,
                    "params": own["params"] | common or None,
                    "individual": own["individual"],
                    "silent": self._kinds[name].is_silent or None,
                    "visits": visits_of(link, self._nodes, self._settings),
                }
                types.append(keys | self._normalization_keys(link) | _transmitter_keys(link))
        return types

    def synapse_values(self) -> list[Table]:
        return [table for each in self.values.values() for table in each.tables()]

    def _normalization_keys(self, link: Link) -> Table:
        synapse = link.synapse
        if synapse.normalization is None:
            return {}
        if sum(parts[0].link.synapse is synapse for parts in self.parts.values()) > 1:
            raise unsupported(f"normalizing {synapse.name} while its connections differ in their parameters")
        return {"normalization": synapse.normalization}

    def declared_parts(self) -> list[list[Part]]:
        """Beside `synapse_types`."""
        return [parts for name, parts in self.parts.items() if name != "static_synapse"]

    def projections(self) -> list[Table]:
        return [
            keys | each.scaling_keys() | {"without": self._removals.key(each.links)}
            if isinstance(each, Bundle)
            else keys | self._scaling_keys(each, rows) | {"without": self._removals.key([each])}
            for each, rows, keys in self._projections
        ]

    def whole_projections(self) -> dict[Link, list[int]]:
        """Their positions, for the links that are neither bundled nor split by their rows."""
        positions = defaultdict(list)
        for at, (each, rows, _) in enumerate(self._projections):
            if isinstance(each, Link) and isinstance(rows, slice):
                positions[each].append(at)
        return positions

    def _scaling_keys(self, link: Link, rows: Any) -> Table:
        keys: Table = {"gain": link.gain.as_gain()}
        if link.overrides:
            keys["gain"] = link.gain.table() | {
                "set": [each.table(self._nodes, rows) for each in link.overrides]
            }
        scaling = link.scaling
        if link.learns and scaling and scaling.step > 0:
            keys["rescale"] = {"at": self._settings.file_ms(scaling.step), **scaling.ratio.table()}
        return keys


def _transmitter_keys(link: Link) -> Table:
    if not link.rules.is_modulated:
        return {}
    if link.synapse.transmitter is None:
        raise NESTError(f"{link.synapse.name} needs a volume_transmitter among its defaults ({link.line})")
    return {"volume_transmitter": link.synapse.transmitter}


def _routing(synapse_type: str, receptor: int | None) -> Table:
    return {"synapse_type": synapse_type, "receptor_type": receptor or None}


def _list(lines: str, edges: EdgeArrays, synapse_type: str, receptor: int | None) -> Table:
    return {COMMENT: lines, "rule": "from_file", "file": edges, **_routing(synapse_type, receptor)}


def _parts(link: Link, rows: Any) -> list[Part]:
    if not isinstance(link.receptors, np.ndarray):
        return [Part(link, rows, link.receptors)]
    positions = np.arange(len(link.sources))[rows]
    return [Part(link, positions[own], receptor) for receptor, own in by_receptor(link.receptors[rows])]


def _edges(part: Part, nodes: Nodes) -> EdgeArrays:
    link = part.link
    ids = [nodes.model_ids(each[part.rows]) for each in (link.sources, link.targets)]
    return EdgeArrays([*ids, *(link.column(key)[part.rows] for key in ("weight", "delay"))])
