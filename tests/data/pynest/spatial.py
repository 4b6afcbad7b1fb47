"""Layers, masks and values by distance, without random draws."""

from pathlib import Path

import nest
import numpy as np
from nest import spatial
from nest import spatial_distributions as kernels

nest.verbosity = nest.VerbosityLevel.ERROR
distance = spatial.distance


def show(title, values):
    print(title, (np.round(np.array(values, float), 9) + 0.0).tolist())


def connect(sources, targets, mask, synapse=None, **keys):
    nest.Connect(sources, targets, {"rule": "pairwise_bernoulli", "mask": mask, **keys}, synapse)


grid = spatial.grid([6, 5], center=[0.5, 0.0], extent=[3.0, 2.0], edge_wrap=True)
sheet = nest.Create("iaf_psc_exp", params={"I_e": 400 + 30 * spatial.pos.x}, positions=grid)
drives = nest.Create("dc_generator", positions=spatial.grid([2, 1], extent=[2.0, 1.0]))
drives.amplitude = 300 + 100 * spatial.pos.x
points = [[float(np.sin(3 * n)), float(np.cos(7 * n))] for n in range(20)]
cloud = nest.Create("iaf_psc_delta", positions=spatial.free(points))
recorders = nest.Create("spike_recorder", positions=spatial.grid([2, 1], extent=[2.0, 1.0]))
cube = nest.Create("parrot_neuron", positions=spatial.grid([3, 3, 2]))

for layer in (sheet, cloud[2:4], cube):
    for key, value in layer.spatial.items():
        show(key, value)
print(sheet[[1, 2]].spatial, sheet)
show("positions", [*nest.GetPosition(sheet[3:12:4]), nest.GetPosition(cloud[1])])
show("displacements", nest.Displacement(sheet[0], cloud[:2]) + nest.Displacement([[1.9, 0.9]], sheet[:2]))
show("distances", nest.Distance(cloud[:2], sheet[:2]) + nest.Distance(np.zeros(3), cube[:2]))
print(nest.FindCenterElement(cube).tolist(), nest.FindNearestElement(cloud, [0.2, 0.2]).tolist())
print([each.tolist() for each in nest.FindNearestElement(sheet, [0.5, 0.0], find_all=True)])

disc = nest.CreateMask("circular", {"radius": 0.7})
bar = nest.CreateMask("rectangular", {"lower_left": [-1.1, -0.1], "upper_right": [1.1, 0.1]}, [0.0, 0.4])
for mask in (disc, disc | bar, disc & bar, disc - bar):
    print(nest.SelectNodesByMask(sheet, [1.7, 0.0], mask).tolist(), mask.Inside([0.1, 0.45]))

for kernel in (
    kernels.exponential(distance, 0.4),
    kernels.gaussian(distance, 0.1, 0.6),
    kernels.gaussian2D(distance.x, distance.y, 0.1, 0.2, 0.5, 0.8, 0.6),
    kernels.gamma(distance, 2.5, 0.3),
    kernels.gabor(spatial.source_pos.x - spatial.target_pos.x, distance.y, 30.0, 0.7, 0.9, 3.0, 20.0),
):
    show("kernel", kernel.apply(sheet[7], [[0.0, 0.0], [1.9, -0.7]]))

ring = {"doughnut": {"inner_radius": 0.3, "outer_radius": 0.7}}
ellipse = {"elliptical": {"major_axis": 1.9, "minor_axis": 0.7, "azimuth_angle": 30.0}, "anchor": [0.2, 0.1]}
half = {"rectangular": {"lower_left": [-0.5, -1.0], "upper_right": [0.5, 1.0]}}
connect(sheet, sheet, ring, {"weight": 90 * kernels.gaussian(distance, std=0.5), "delay": 0.5 + distance})
connect(sheet[::2], cloud, ellipse, {"weight": 6 + spatial.source_pos.y, "delay": 0.4 + distance.x})
connect(cloud, sheet[5:25], ellipse, {"weight": -3 / distance}, use_on_source=True)
connect(
    sheet, sheet, {"grid": {"shape": [3, 1]}, "anchor": [1, 0]}, {"delay": 3 * distance}, allow_autapses=False
)
connect(cube, cube, {"spherical": {"radius": 0.55}}, p=distance.z > 0.1)
connect(drives, cloud, {"circular": {"radius": 0.9}}, {"weight": 1.5 - distance})
connect(cloud, recorders, half, use_on_source=True)
print(nest.num_connections, round(nest.min_delay, 3), round(nest.max_delay, 3))

for sources in (sheet, drives, cube):
    found = nest.GetConnections(sources)
    show("sums", [len(found), sum(found.weight), sum(found.delay), sum(found.distance)])
print([each.tolist() for each in nest.GetTargetNodes(sheet[:3], cloud) + nest.GetSourceNodes(cube, cube[4])])
show("targets", sorted(nest.GetTargetPositions(sheet[0], sheet)[0]))
show("sources", sorted(nest.GetSourcePositions(cloud, sheet[12])[0]))
nest.DumpLayerNodes(drives, "nodes.txt")
nest.DumpLayerConnections(cloud[:3], sheet, "static_synapse", "connections.txt")
print(Path("nodes.txt").read_text(), sorted(Path("connections.txt").read_text().splitlines()))

nest.Simulate(80)
for events in recorders.events:
    show("spikes", sorted(zip(events["times"], events["senders"], strict=True)))
