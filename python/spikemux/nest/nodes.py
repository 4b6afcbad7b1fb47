"""All nodes of a script, and the way between NEST's ids and the model's."""

import re
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.nodes import shares_train
from .catalog import NestModel
from .devices import Devices
from .errors import NESTError
from .layers import Layer
from .neurons import Neurons
from .parameters import Parameter
from .places import Places
from .settings import Settings

Creation = Neurons | Devices  # The nodes of one Create.
Ids = NDArray[np.int32]  # NEST's ids. Half the memory of int64 counts with millions of neurons.

MOST_NODES = (1 << 31) - 2


class Nodes:
    def __init__(self) -> None:
        self.creations: list[Creation] = []
        self.populations: list[Neurons] = []
        self.size = 0
        self.neurons = 0
        self.have_ports = False  # Whether any neuron has.
        self.transmitters: list[int] = []  # The volume_transmitters.
        self._uses: Counter[str] = Counter()
        self._first_columns: NDArray[Any] = np.empty((2, 0))

    def create(self, model: NestModel, size: int, layer: Layer | None, settings: Settings) -> Ids:
        if not 0 < size <= MOST_NODES - self.size:
            raise NESTError(f"Create needs from 1 to {MOST_NODES - self.size} nodes, not {size}")
        if layer:
            layer.check()  # Positions that the program rejects must leave no nodes behind.
        if model.rules.role == "neuron":
            # The name holds no size, so that a small and a large copy of a script agree in it.
            stem = re.sub(r"[^\w-]", "_", model.name)  # It stands in the keys of options.
            self._uses[stem] += 1
            name = f"{stem}_{self._uses[stem]}"
            self.populations.append(
                Neurons(model, self.size + 1, size, self.neurons + 1, name, settings.step)
            )
            self.creations.append(self.populations[-1])
            self.neurons += size
            self.have_ports |= model.has_port_list or bool(model.named_ports)
            if model.original == "volume_transmitter":
                self.transmitters += range(self.size + 1, self.size + size + 1)
        else:
            self.creations.append(Devices(model, self.size + 1, size, settings))
        self.creations[-1].layer = layer
        self.size += size
        return np.arange(self.size - size + 1, self.size + 1, dtype=np.int32)

    def creation_of(self, node: int) -> Creation:
        return self.creations[bisect_right(self.creations, node, key=lambda each: each.first_node) - 1]

    def population_of(self, model_id: int) -> Neurons:
        return self.populations[bisect_right(self.populations, model_id, key=lambda each: each.first_id) - 1]

    def split(self, ids: Ids) -> Iterator[tuple[Creation, slice]]:
        """The Creates that made some ascending ids, each with its part of them."""
        first = 0
        while first < len(ids):
            creation = self.creation_of(int(ids[first]))
            end = int(ids.searchsorted(np.int32(creation.first_node + creation.size)))
            yield creation, slice(first, end)
            first = end

    def group(self, ids: Ids) -> Iterator[tuple[Creation, Any]]:
        """The same for ids in any order, whose parts are slices or arrays of positions."""
        if (ids[1:] >= ids[:-1]).all():
            yield from self.split(ids)
            return
        order = np.argsort(ids, kind="stable")
        for creation, part in self.split(ids[order]):
            yield creation, order[part]

    def draw(self, value: Parameter, ids: Ids, rng: np.random.Generator, prefix: str = "") -> NDArray[Any]:
        """For each of some ascending nodes, at its position if it has one."""
        parts = [(creation.layer, ids[part]) for creation, part in self.split(ids)]
        places = (layer.at(own, prefix) if layer else Places(len(own)) for layer, own in parts)
        return np.concatenate([value.draw_at(rng, each) for each in places])

    def take_jumps(self, ids: Ids) -> bool:
        """Whether some add a weight to their potential as it is, so that its last bit can decide a spike."""
        return any(each.model.original in ("iaf_psc_delta", "izhikevich") for each, _ in self.group(ids))

    def are_on_every_thread(self, ids: NDArray[Any]) -> NDArray[Any]:
        """NEST deals out the neurons and the generators that share a train, and copies all other nodes."""
        firsts = np.array([each.first_node for each in self.creations])
        copied = [isinstance(each, Devices) and not shares_train(each.tables[0]) for each in self.creations]
        return np.asarray(np.array(copied)[firsts.searchsorted(ids, "right") - 1])

    def have_shared_trains(self) -> bool:
        return any(isinstance(each, Devices) and shares_train(each.tables[0]) for each in self.creations)

    def present(self, ids: Ids) -> Ids:
        """Those that occur, ascending. Many ids are marked in a table, which is faster than sorting them."""
        if len(ids) < self.size:
            return np.unique(ids)
        occurs = np.zeros(self.size + 1, bool)
        occurs[ids] = True
        return np.flatnonzero(occurs).astype(np.int32)

    def model_ids(self, ids: Ids) -> NDArray[Any]:
        first_nodes, first_ids = self._firsts()
        return np.asarray(ids + (first_ids - first_nodes)[first_nodes.searchsorted(ids, "right") - 1])

    def nest_ids(self, ids: NDArray[Any]) -> NDArray[Any]:
        first_nodes, first_ids = self._firsts()
        shifts = first_nodes - first_ids  # They ascend.
        if len(shifts) > 0 and shifts[0] == shifts[-1]:
            return np.asarray(np.add(ids, shifts[0], dtype=shifts.dtype))
        return np.asarray(ids + shifts[first_ids.searchsorted(ids, "right") - 1])

    def _firsts(self) -> NDArray[Any]:
        if self._first_columns.shape[1] < len(self.populations):
            self._first_columns = np.array([(each.first_node, each.first_id) for each in self.populations]).T
        return self._first_columns
