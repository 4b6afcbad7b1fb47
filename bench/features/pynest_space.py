"""The spatial actions of pynest_user.py."""

from typing import Any

import nest
import numpy as np
from harness import Stopwatch, expect
from pynest_parts import COUNTING, FIRING_ONCE

NEIGHBOURS = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 2.3}}}  # 21 of them


def grid(side: int, params: dict[str, float]) -> Any:
    """Neighbours have the distance 1."""
    positions = nest.spatial.grid([side, side], extent=[float(side)] * 2, edge_wrap=True)
    return nest.Create("iaf_psc_delta", params=params, positions=positions)


def scattered(size: int) -> tuple[Any, Any]:
    """A layer, and its positions."""
    points = np.random.default_rng(3).uniform(-5, 5, (size, 2))
    return nest.Create(
        "iaf_psc_exp", positions=nest.spatial.free(points.tolist(), extent=[11.0, 11.0])
    ), points


def connect_by_distance(synapses: int) -> None:
    side = max(24, round((synapses / 170) ** 0.5))
    watch = Stopwatch()
    sources, targets = grid(side, FIRING_ONCE), grid(side, COUNTING)
    kernel = nest.spatial_distributions.gaussian(nest.spatial.distance, std=6.0)
    rule = {"rule": "fixed_indegree", "indegree": 170, "p": kernel, "mask": {"circular": {"radius": 11.5}}}
    nest.Connect(sources, targets, rule, {"delay": 1 + 0.2 * nest.spatial.distance})
    nest.Simulate(5)
    watch.report(170 * side * side)
    expect(np.allclose(targets.V_m, 170), "the indegrees are wrong")


def connect_layers(layers: int) -> None:
    watch = Stopwatch()
    sources, targets = grid(20, FIRING_ONCE), [grid(20, COUNTING) for _ in range(layers)]
    for layer in targets:
        nest.Connect(sources, layer, NEIGHBOURS)
    nest.Simulate(5)
    watch.report(layers)
    expect(np.allclose([layer.V_m for layer in targets], 21), "the indegrees are wrong")


def connect_each_by_distance(calls: int) -> None:
    sources, targets = grid(50, FIRING_ONCE), grid(50, COUNTING)
    watch = Stopwatch()
    for index in range(calls):
        nest.Connect(sources[index], targets, NEIGHBOURS)
    nest.Simulate(5)
    watch.report(calls)
    expect(round(sum(targets.V_m)) == 21 * calls, "synapses are missing")


def select_by_mask(calls: int) -> None:
    layer, points = scattered(10_000)
    mask = nest.CreateMask("circular", {"radius": 0.6})
    watch = Stopwatch()
    counts = [len(nest.SelectNodesByMask(layer, anchor, mask)) for anchor in points[:calls].tolist()]
    watch.report(calls)
    expected = [np.sum(np.hypot(*(points - anchor).T) <= 0.6) for anchor in points[:calls]]
    expect(counts == expected, "other nodes were selected")


def find_nearest(calls: int) -> None:
    layer, points = scattered(10_000)
    watch = Stopwatch()
    found = [nest.FindNearestElement(layer, place) for place in points[:calls].tolist()]
    watch.report(calls)
    expect([each.global_id for each in found] == list(range(1, calls + 1)), "other nodes were found")


def get_target_nodes(calls: int) -> None:
    layer = grid(100, COUNTING)
    nest.Connect(layer, layer, NEIGHBOURS)
    watch = Stopwatch()
    found = [nest.GetTargetNodes(layer[7 * index], layer)[0] for index in range(calls)]
    watch.report(calls)
    expect(all(len(each) == 21 for each in found), "targets are missing")


def get_distances(size: int) -> None:
    layer, points = scattered(size)
    watch = Stopwatch()
    positions, distances = nest.GetPosition(layer), nest.Distance(layer[0], layer)
    watch.report(size)
    expect(np.array_equal(positions, points), "the positions are others")
    expect(np.allclose(distances, np.hypot(*(points - points[0]).T)), "the distances are wrong")
