"""The positions of the nodes of one `Create`. The program works them out."""

import json
from collections.abc import Callable
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..interrupts import temporary_folder
from ..model import Model, Table, save_temporary
from .errors import NESTError, as_mistakes
from .patience import patient
from .places import AXES, Places
from .questions import answer_to

Points = NDArray[np.float64]  # A row for each, and a column for each axis.


class Layer:
    def __init__(self, first_node: int, size: int, keys: Table, seed: int | None = None) -> None:
        self.first_node = first_node
        self.size = size
        self.keys = keys  # The `positions` of a population.
        # What the program has said of projections from here. Scripts repeat a Connect to get multapses.
        self.outlines: dict[tuple[Layer, str], Table | None] = {}
        self.is_read = False  # Whether anything may have been worked out from its positions.
        self._seed = seed

    def check(self) -> None:
        """Raises if the program rejects the positions."""
        _ = self._answer

    @property
    def is_pinned(self) -> bool:
        """A written model lists what was worked out from drawn positions, so no seed may move those."""
        return bool(self.is_read and self.keys.get("draws"))

    def written_keys(self) -> Table:
        if not self.is_pinned:
            return self.keys
        draws = self.keys["draws"]
        seed = self._seed if draws["later_seed"] is None else draws["later_seed"]
        return self.keys | {"draws": {"seed": seed, "stream": draws["stream"]}}

    @cached_property
    @patient
    def _answer(self) -> tuple[Table, bytes]:
        model = Model(0, seed=self._seed)
        model.add_population("layer", self.size, "parrot_neuron", positions=self.keys)
        with as_mistakes(), temporary_folder() as folder:
            file = save_temporary(model, folder)
            with answer_to("positions", file, "--population", "layer", "--binary") as output:
                header, points = output.readline(), output.read()
        return json.loads(header), points

    @property
    def frame(self) -> Table:
        """Its `extent`, `lower_left`, `center` and `edge_wrap`, and a grid's `shape`."""
        return self._answer[0]

    @property
    def ids(self) -> NDArray[np.int32]:
        return np.arange(self.first_node, self.first_node + self.size, dtype=np.int32)

    def points(self, ids: NDArray[Any]) -> Points:
        self.is_read = True
        return np.asarray(np.frombuffer(self._answer[1], "<f8").reshape(self.size, -1)[ids - self.first_node])

    def status(self, ids: NDArray[Any]) -> Table:
        """The `spatial` of a NodeCollection."""
        frame = self.frame
        return {
            "center": np.array(frame["center"], float),
            "edge_wrap": frame["edge_wrap"],
            "extent": np.array(frame["extent"], float),
            "network_size": len(ids),
        } | ({"shape": np.array(frame["shape"])} if "shape" in frame else {"positions": self.points(ids)})

    def displacements(self, starts: Points, ids: NDArray[Any]) -> Points:
        """To some of its nodes. With wrapped edges, each lies from -extent/2 to below extent/2."""
        ends, extent = self.points(ids), self.frame["extent"]
        if starts.shape[1] != len(extent):
            raise NESTError(f"a position in this layer has {len(extent)} numbers, not {starts.shape[1]}")
        ways = ends - starts
        for axis, period in self._periods():
            wrapped = np.fmod(ways[:, axis] + period / 2, period) - period / 2
            ways[:, axis] = np.where(wrapped < -period / 2, wrapped + period, wrapped)
        return ways

    def _periods(self) -> list[tuple[int, float]]:
        """Each axis that wraps, with its extent."""
        return [each for each in enumerate(self.frame["extent"]) if self.frame["edge_wrap"] and each[1] > 0]

    def folded(self, layer: "Layer", ids: NDArray[Any]) -> Points:
        """Some nodes of any layer, within one period of this one from their own layer's lower left corner."""
        points = layer.points(ids)
        for axis, period in self._periods():
            low = layer.frame["lower_left"][axis]
            moved = low + np.fmod(points[:, axis] - low, period)
            points[:, axis] = np.where(moved < low, moved + period, moved)
        return points

    def at(self, ids: NDArray[Any], prefix: str = "") -> Places:
        """Their coordinates also have names with the prefix."""
        points = self.points(ids)
        return Places(len(ids), _columns("", points) | _columns(prefix, points))

    def between(self, sources: Points, targets: Points) -> Places:
        """The pairs of any points, as far apart as this layer's edges make them."""
        gaps = targets - sources
        for axis, period in self._periods():
            gaps[:, axis] -= period * np.round(gaps[:, axis] / period)
        ends = _columns("source_", sources) | _columns("target_", targets)
        distance = {"distance": lambda: np.linalg.norm(gaps, axis=1)}
        return Places(len(gaps), ends | _columns("distance_", np.abs(gaps, out=gaps)) | distance)


def _columns(prefix: str, points: Points) -> dict[str, Callable[[], NDArray[Any]]]:
    return {prefix + axis: column.copy for axis, column in zip(AXES, points.T, strict=False)}
