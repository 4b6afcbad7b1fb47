"""PyNEST's plots of layers, of one node's partners, and of masks and probabilities."""

from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .collection import NodeCollection, layer_of
from .errors import WrongType, WrongValue
from .parameters import Parameter
from .spatial_functions import GetSourcePositions, GetTargetPositions, points_of

MARGIN = 0.05  # Around a layer, as a share of its extent.
CIRCLE = np.exp(1j * np.linspace(0, 2 * np.pi, 181))  # Outlines are points of the complex plane.


def PlotLayer(layer: NodeCollection, fig: Any = None, nodecolor: Any = "b", nodesize: float = 20) -> Any:
    axes = _axes(layer, fig)
    axes.scatter(*points_of(layer).T, s=nodesize, facecolor=nodecolor)
    _frame(axes, layer)
    return axes.figure


def PlotTargets(
    src_nrn: NodeCollection,
    tgt_layer: NodeCollection,
    syn_type: str | None = None,
    fig: Any = None,
    mask: Any = None,
    probability_parameter: Parameter | None = None,
    src_color: Any = "red",
    src_size: float = 50,
    tgt_color: Any = "blue",
    tgt_size: float = 20,
    mask_color: Any = "yellow",
    probability_cmap: Any = "Greens",
) -> Any:
    (targets,) = GetTargetPositions(_one(src_nrn), tgt_layer, syn_type)
    axes = _axes(tgt_layer, fig)
    _scatter(axes, targets, (tgt_size, tgt_color), src_nrn, (src_size, src_color))
    _underlay(axes, src_nrn, tgt_layer, probability_parameter, mask, (probability_cmap, mask_color))
    return axes.figure


def PlotSources(
    src_layer: NodeCollection,
    tgt_nrn: NodeCollection,
    syn_type: str | None = None,
    fig: Any = None,
    mask: Any = None,
    probability_parameter: Parameter | None = None,
    tgt_color: Any = "red",
    tgt_size: float = 50,
    src_color: Any = "blue",
    src_size: float = 20,
    mask_color: Any = "yellow",
    probability_cmap: Any = "Greens",
) -> Any:
    (sources,) = GetSourcePositions(src_layer, _one(tgt_nrn), syn_type)
    axes = _axes(src_layer, fig)
    _scatter(axes, sources, (src_size, src_color), tgt_nrn, (tgt_size, tgt_color))
    _underlay(axes, tgt_nrn, src_layer, probability_parameter, mask, (probability_cmap, mask_color))
    return axes.figure


def PlotProbabilityParameter(
    source: NodeCollection,
    parameter: Parameter | None = None,
    mask: Any = None,
    edges: Any = (-0.5, 0.5, -0.5, 0.5),
    shape: Any = (100, 100),
    ax: Any = None,
    prob_cmap: Any = "Greens",
    mask_color: Any = "yellow",
) -> None:
    import matplotlib.pyplot as plt

    if parameter is None and mask is None:
        raise WrongValue("there is nothing to plot without a parameter or a mask")
    axes = plt.subplots()[1] if ax is None else ax
    left, right, bottom, top = edges
    axes.set(xlim=(left, right), ylim=(bottom, top))
    if parameter is not None:
        x, y = np.meshgrid(np.linspace(left, right, shape[0]), np.linspace(bottom, top, shape[1]))
        values = np.reshape(parameter.apply(source, list(zip(x.flat, y.flat, strict=True))), x.shape)
        image = axes.imshow(values.clip(0, 1), cmap=prob_cmap, vmin=0, vmax=1, origin="lower", extent=edges)
        axes.figure.colorbar(image, ax=axes, fraction=0.05)
    if mask is not None:
        _draw_mask(axes, source, mask, mask_color)


def _one(node: Any) -> NodeCollection:
    if not isinstance(node, NodeCollection) or len(node) != 1:
        raise WrongType("this plots the partners of a NodeCollection of one node")
    return node


def _is_flat(layer: NodeCollection) -> bool:
    return len(layer_of(layer).frame["extent"]) == 2


def _axes(layer: NodeCollection, figure: Any) -> Any:
    import matplotlib.pyplot as plt

    projection = None if _is_flat(layer) else "3d"
    return plt.figure().add_subplot(projection=projection) if figure is None else figure.gca()


def _scatter(axes: Any, partners: Any, look: Any, node: NodeCollection, node_look: Any) -> None:
    """A look is a size and a colour."""
    own = points_of(node).T
    axes.scatter(*np.reshape(partners, (-1, len(own))).T, s=look[0], facecolor=look[1])
    axes.scatter(*own, s=node_look[0], facecolor=node_look[1], alpha=0.4, zorder=0.8)


def _edges(layer: NodeCollection, margin: float) -> list[float]:
    """Left, right, bottom and top."""
    frame = layer_of(layer).frame
    sides = zip(frame["center"], frame["extent"], strict=True)
    return [middle + sign * (0.5 + margin) * size for middle, size in sides for sign in (-1, 1)]


def _frame(axes: Any, layer: NodeCollection) -> None:
    from matplotlib.patches import Rectangle

    if _is_flat(layer):
        (left, right, bottom, top), view = _edges(layer, 0), _edges(layer, MARGIN)
        axes.add_patch(Rectangle((left, bottom), right - left, top - bottom, fill=False, edgecolor="grey"))
        axes.set(aspect="equal", xlim=view[:2], ylim=view[2:], xticks=[], yticks=[])


def _underlay(
    axes: Any, node: NodeCollection, layer: NodeCollection, parameter: Any, mask: Any, colours: Any
) -> None:
    if _is_flat(layer) and not (parameter is None and mask is None):
        PlotProbabilityParameter(node, parameter, mask, _edges(layer, 0.5), (100, 100), axes, *colours)
    _frame(axes, layer)


def _draw_mask(axes: Any, node: NodeCollection, mask: Any, colour: Any) -> None:
    """With wrapped edges, also around the node's eight images."""
    from matplotlib.patches import PathPatch
    from matplotlib.path import Path

    frame, outlines = layer_of(node).frame, _outlines(mask)
    middle = points_of(node)[0] + mask.get("anchor", 0)
    for turns in product((-1, 0, 1) if frame["edge_wrap"] else (0,), repeat=2):
        shift = middle + np.multiply(turns, frame["extent"])
        paths = [Path(np.column_stack([each.real, each.imag]) + shift, closed=True) for each in outlines]
        path = Path.make_compound_path(*paths)
        axes.add_patch(PathPatch(path, facecolor=colour, alpha=0.2, linewidth=2, zorder=0.5))


def _outlines(mask: Any) -> list[NDArray[Any]]:
    """That of a hole runs the other way round."""
    ((shape, keys),) = (each for each in mask.items() if each[0] != "anchor")
    middle = complex(*keys.get("anchor", (0, 0)))
    if shape == "circular":
        outlines = [keys["radius"] * CIRCLE]
    elif shape == "doughnut":
        outlines = [keys["outer_radius"] * CIRCLE, keys["inner_radius"] * CIRCLE[::-1]]
    elif shape == "elliptical":
        outlines = [(keys["major_axis"] * CIRCLE.real + 1j * keys["minor_axis"] * CIRCLE.imag) / 2]
    elif shape == "rectangular":
        low, high = complex(*keys["lower_left"]), complex(*keys["upper_right"])
        middle, corner = (low + high) / 2, (high - low) / 2
        outlines = [np.array([corner, -corner.conjugate(), -corner, corner.conjugate(), corner])]
    else:
        raise WrongValue(f"a {shape} mask cannot be plotted")
    turn = np.exp(1j * np.radians(keys.get("azimuth_angle", 0)))
    return [middle + turn * each for each in outlines]
