"""PyNEST's functions that ask about positions."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..program import PathLike
from .collection import NodeCollection, ids_of, layer_of
from .conversion import is_sequence
from .errors import WrongType, WrongValue
from .functions import GetConnections
from .layers import Points
from .masks import Mask, layer_at, new_mask

EQUALLY_NEAR = 1e-14  # Relative, as in NEST.


def CreateMask(masktype: str, specs: Any, anchor: Any = None) -> Mask:
    return new_mask(masktype, specs, anchor)


def SelectNodesByMask(layer: NodeCollection, anchor: Any, mask_obj: Mask) -> NodeCollection:
    return NodeCollection(mask_obj.select(layer_of(layer), ids_of(layer), layer_at(anchor)))


def points_of(nodes: NodeCollection) -> Points:
    return layer_of(nodes).points(ids_of(nodes))


def GetPosition(nodes: NodeCollection) -> Any:
    points = points_of(nodes).tolist()
    return points[0] if len(points) == 1 else points


def Displacement(from_arg: Any, to_arg: NodeCollection) -> Any:
    return _displacements(from_arg, to_arg).tolist()


def Distance(from_arg: Any, to_arg: NodeCollection) -> Any:
    return np.linalg.norm(_displacements(from_arg, to_arg), axis=1).tolist()


def _displacements(starts: Any, ends: NodeCollection) -> Points:
    """Between two NodeCollections, NEST gives the way from the second to the first, in the first's layer."""
    if isinstance(starts, np.ndarray):
        starts = np.atleast_2d(starts)
    if not isinstance(ends, NodeCollection) or not (
        isinstance(starts, NodeCollection) or np.ndim(starts) == 2
    ):
        raise WrongType("this takes nodes or a list of positions, and then a NodeCollection")
    if 1 < len(starts) != len(ends) > 1:
        raise WrongValue("both arguments must have the same length, unless one has the length 1")
    if isinstance(starts, NodeCollection):
        return layer_of(starts).displacements(points_of(ends), ids_of(starts))
    return layer_of(ends).displacements(np.array(starts[: len(ends)], float), ids_of(ends))


def FindNearestElement(layer: NodeCollection, locations: Any, find_all: bool = False) -> Any:
    if not is_sequence(locations):
        raise WrongType("locations must be a position, or a list of them")

    def nearest(location: Any) -> Any:
        distances = np.linalg.norm(_displacements([location], layer), axis=1)
        if not find_all:
            return layer[distances.argmin()]
        return [layer[at] for at in np.flatnonzero(distances <= distances.min() * (1 + EQUALLY_NEAR))]

    found = [nearest(each) for each in (locations if is_sequence(locations[0]) else [locations])]
    return found[0] if len(found) == 1 else found


def FindCenterElement(layer: NodeCollection) -> Any:
    return FindNearestElement(layer, layer_of(layer, WrongType).frame["center"])


def GetTargetNodes(sources: NodeCollection, tgt_layer: NodeCollection, syn_model: str | None = None) -> Any:
    return tuple(NodeCollection(np.unique(ids)) for ids in _partners(sources, tgt_layer, syn_model, "source"))


def GetSourceNodes(src_layer: NodeCollection, targets: NodeCollection, syn_model: str | None = None) -> Any:
    return tuple(NodeCollection(np.unique(ids)) for ids in _partners(src_layer, targets, syn_model, "target"))


def GetTargetPositions(
    sources: NodeCollection, tgt_layer: NodeCollection, syn_model: str | None = None
) -> Any:
    found = _partners(sources, tgt_layer, syn_model, "source")
    return [layer_of(tgt_layer).points(ids).tolist() for ids in found]


def GetSourcePositions(
    src_layer: NodeCollection, targets: NodeCollection, syn_model: str | None = None
) -> Any:
    found = _partners(src_layer, targets, syn_model, "target")
    return [layer_of(src_layer).points(ids).tolist() for ids in found]


def _partners(sources: Any, targets: Any, model: str | None, end: str) -> list[NDArray[Any]]:
    """For each node at this end, the other end of each of its connections."""
    if not all(isinstance(each, NodeCollection) for each in (sources, targets)):
        raise WrongType("the sources and the targets must be NodeCollections")
    found = GetConnections(sources, targets, model)
    nodes, other_end = (sources, "target") if end == "source" else (targets, "source")
    own, others = (np.array(found.get(key), int, ndmin=1) for key in (end, other_end))
    order = np.argsort(own, kind="stable")
    return np.split(others[order], own[order].searchsorted(ids_of(nodes)))[1:]


def DumpLayerNodes(layer: NodeCollection, outname: PathLike) -> None:
    """As in NEST, a slice stands for its whole layer."""
    whole = layer_of(layer)
    _dump(outname, [whole.ids], whole.points(whole.ids))


def DumpLayerConnections(
    source_layer: NodeCollection, target_layer: NodeCollection, synapse_model: str, outname: PathLike
) -> None:
    """As in NEST, a slice of targets stands for its whole layer."""
    start, end = layer_of(source_layer), layer_of(target_layer)
    found = GetConnections(source_layer, NodeCollection(end.ids), synapse_model)
    sources, targets = (np.array(found.get(key), int, ndmin=1) for key in ("source", "target"))
    values = [np.array(found.get(key), ndmin=1) for key in ("weight", "delay")]
    ways = end.displacements(start.points(sources), targets)
    _dump(outname, [sources, targets], np.column_stack([*values, ways]))


def _dump(file: PathLike, ids: list[NDArray[Any]], numbers: NDArray[Any]) -> None:
    with Path(file).open("w") as out:
        np.savetxt(out, np.column_stack([*ids, numbers]), ["%d"] * len(ids) + ["%g"] * numbers.shape[1])
