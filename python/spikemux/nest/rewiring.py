"""Neurons and connections that come or go after a Simulate: what is refused, and their part of an edit.

See journal/rewiring.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .catalog import NestModel
from .connect import Connector
from .delays import LONGEST, SHORTEST, DelayRange
from .errors import unsupported
from .links import Link
from .listing import Listing
from .nodes import Nodes
from .options import Options
from .settings import Settings
from .written_ids import edges_with_nest_ids

MOST_LISTED_IN_AN_EDIT = 1_000_000  # Of one link. Every process reads them as text.
# Of the target's spikes before their source's first, these rules see only the traces.
LATE_RULES = (
    "stdp_synapse",
    "stdp_synapse_hom",
    "stdp_pl_synapse_hom",
    "stdp_triplet_synapse",
    "vogels_sprekeler_synapse",
)


def require_rewiring(call: str, options: Options, settings: Settings) -> None:
    if settings.wiring == "by-source":
        raise unsupported(f"{call} with --wiring by-source")
    if settings.step > 0 and options.write_model:
        raise unsupported(f"{call} with --write-model, once the script has simulated")
    if settings.step > 0 and not settings.values["keep_source_table"]:
        raise unsupported(f"{call} without keep_source_table, which NEST needs once it has simulated")


def check_late_neurons(model: NestModel, nodes: Nodes, options: Options, settings: Settings) -> None:
    require_rewiring("a Create of neurons", options, settings)
    if not nodes.populations:
        raise unsupported("creating the first neurons after Simulate")
    if model.original == "volume_transmitter":
        raise unsupported("a new volume_transmitter after Simulate")


class LateLinks:
    def __init__(
        self,
        connector: Connector,
        delays: DelayRange,
        listing: Listing,
        nodes: Nodes,
        options: Options,
        settings: Settings,
    ) -> None:
        self._connector = connector
        self._delays = delays
        self._listing = listing
        self._nodes = nodes
        self._options = options
        self._settings = settings

    def check(self, link: Link) -> None:
        """Before one is added, or gets other values."""
        require_rewiring("a Connect between neurons after Simulate", self._options, self._settings)
        self._delays.require_within_range(link)
        if link.rule is None and len(link.sources) > MOST_LISTED_IN_AN_EDIT:
            raise unsupported(
                f"a Connect after Simulate that lists more than {MOST_LISTED_IN_AN_EDIT:,} connections"
            )
        name = link.synapse.name
        if link.synapse.rules.definition:
            raise unsupported(f"a Connect after Simulate with {name}, which is written in NESTML")
        if not link.learns:
            return
        if link.rules.model not in LATE_RULES or np.any(link.values.get("Kplus", 0)):
            what = f"{name} and a Kplus" if link.rules.model in LATE_RULES else name
            raise unsupported(
                f"a Connect after Simulate with {what}, "
                "whose weights would depend on which earlier spikes NEST happens to have kept"
            )
        if link.synapse.normalization is not None:
            raise unsupported(f"a Connect after Simulate with {name}, whose weights are normalized")
        self._require_kept_spikes(link)

    def _require_kept_spikes(self, link: Link) -> None:
        """NEST keeps a target's traces for its longest learning delay so far, and one slice more."""
        settings = self._settings
        is_target = np.zeros(self._nodes.size + 1, bool)
        is_target[link.targets] = True
        earlier = [
            each
            for each in self._connector.links
            if each.learns and each.step < settings.step and is_target[each.targets].any()
        ]
        needed = settings.delay_steps(link.extremes("delay")[LONGEST]) - settings.slice_steps
        if all(settings.delay_steps(each.extremes("delay")[SHORTEST]) >= needed for each in earlier):
            return
        kept = self._longest_delays(earlier)
        if np.any((kept > 0) & (self._longest_delays([link]) > kept + settings.slice_steps)):
            raise unsupported(
                "a learning synapse after Simulate whose delay exceeds that of all earlier ones onto its "
                "target by more than min_delay, so that NEST may have forgotten spikes that it needs"
            )

    def _longest_delays(self, links: list[Link]) -> NDArray[Any]:
        """In steps, by target."""
        longest = np.zeros(self._nodes.size + 1)
        for each in map(self._listing.listed_for_bounds, links):
            np.maximum.at(longest, each.targets, self._settings.delay_steps(each.column("delay")))
        return longest


def rewiring_between(old: Table, new: Table, settings: Settings, nodes: Nodes) -> tuple[Table, Table]:
    """An edit's keys for it, and the old model as those leave it."""
    if new["projection"] is old["projection"] and len(new["population"]) == len(old["population"]):
        return {}, old
    added = {kind: new[kind][len(old[kind]) :] for kind in ("synapse_type", "population", "projection")}
    # A population's stream is its position, which the edit alone would not show.
    numbered = enumerate(added["population"], len(old["population"]))
    keys: Table = {"population": [each | {"added": True, "stream": at} for at, each in numbered]}
    sections = [_added(each, nodes) for each in added["projection"]]
    for at, (before, now) in enumerate(zip(old["projection"], new["projection"], strict=False)):
        known = set(map(id, before["without"] or ()))
        if more := [each for each in now["without"] or () if id(each) not in known]:
            sections.append({"of": at, "without": more})
    if added["projection"]:
        slice_end = -(-settings.step // settings.slice_steps) * settings.slice_steps
        keys |= {"added_synapse_type": added["synapse_type"], "connected_after": slice_end}
    return keys | {"projection": sections}, old | {kind: old[kind] + added[kind] for kind in added}


def _added(projection: Table, nodes: Nodes) -> Table:
    """An edit has no files."""
    keys = {key: value for key, value in projection.items() if key not in ("file", "rescale")}
    if "file" in projection:
        columns = edges_with_nest_ids(projection["file"], nodes).columns
        keys["rows"] = dict(zip(("source", "target", "weight", "delay"), columns, strict=True))
    return keys
