"""Prints cases.txt: drawn layers and masks, and the connections that NEST 3.11 makes with them.

A case is a line with their number and a checksum, or -1 if NEST refuses, and two lines of a model.
The lengths are round numbers, so that many neurons lie on the edge of a mask.
"""

import json
import random

import nest


def toml(value):
    if isinstance(value, dict):
        return "{" + ",".join(f"{key}={toml(each)}" for key, each in value.items()) + "}"
    return json.dumps(value, separators=(",", ":"))


def draw_layer(r, axes):
    extent = [r.choice([1.0, 1.0, 1.0, 2.0, 1.1, 3.0]) for _ in axes]
    if r.random() < 0.75:
        sizes = [1, 3, 4, 5, 7, 10, 11, 20] if len(axes) == 2 else [1, 2, 4, 5, 7]
        center = [r.choice([0.0, 0.0, 0.0, 0.5, -0.3]) for _ in axes]
        layer = {"shape": [r.choice(sizes) for _ in axes], "extent": extent, "center": center}
    else:
        layer = {axis: [r.randint(-4, 4) / 10 for _ in range(20)] for axis in axes}
        layer |= r.choice([{}, {"extent": extent}])
    return layer | {"edge_wrap": r.random() < 0.5}


def create(layer):
    if "shape" in layer:
        return nest.Create("parrot_neuron", positions=nest.spatial.grid(**layer))
    rest = dict(layer)
    points = list(map(list, zip(*[rest.pop(axis) for axis in "xyz" if axis in rest], strict=True)))
    return nest.Create("parrot_neuron", positions=nest.spatial.free(points, **rest))


def draw_mask(r, axes, neurons):
    flat = len(axes) == 2
    kind = r.choice(["box", "box", "ball", "ellipsoid", *(["grid", "doughnut"] if flat else [])])
    angles = {"azimuth_angle": r.choice([0.0, 30.0, 45.0, 90.0, 135.0, -60.0, 180.0])}
    angles |= {} if flat else {"polar_angle": r.choice([0.0, 45.0, 90.0])}
    # NEST's tree misjudges a turned box, unless it has only one leaf, and that is larger than the box.
    turns_box = kind == "box" and neurons <= 100 and r.random() < 0.7
    lengths = [
        r.choice([0.1, 0.2, 0.25] + ([] if turns_box else [0.3, 0.4, 0.5, 0.7, 1.2])) for _ in range(6)
    ]
    anchors = [
        r.choice([{}, {}, {"anchor": [r.choice([0.0, 0.1, -0.2, 0.25, 1.3]) for _ in axes]}]) for _ in "ab"
    ]
    if kind == "grid":
        return {
            "grid": {"shape": [r.randint(1, 5) for _ in axes]},
            "anchor": [r.randint(-1, 3) for _ in axes],
        }
    if kind == "box":
        name = "rectangular" if flat else "box"
        own = {"lower_left": [-lengths.pop() for _ in axes], "upper_right": [lengths.pop() for _ in axes]}
        own |= angles if turns_box else {}
    elif kind == "ball":
        name, own = "circular" if flat else "spherical", {"radius": lengths[0]} | anchors[0]
    elif kind == "doughnut":
        name, own = kind, {"inner_radius": r.choice([0.0, 0.1, 0.2]), "outer_radius": 0.5} | anchors[0]
    else:
        name = "elliptical" if flat else "ellipsoidal"
        own = {"major_axis": 2 * max(lengths[:2]), "minor_axis": 2 * min(lengths[:2])} | angles | anchors[0]
        own |= {} if flat else {"polar_axis": 2 * lengths[2]}
    return {name: own} | anchors[1]


def checksum(sources, targets, rule):
    space = nest.spatial
    delay = 30 + space.distance / 0.4 + 3 * space.distance.y + 7 * space.source_pos.x + 5 * space.target_pos.y
    try:
        nest.Connect(sources, targets, rule, {"delay": delay})
    except nest.NESTError:
        return -1, 0
    rows = [each.get(["source", "target", "delay"]) for each in nest.GetConnections()]
    return len(rows), sum((row["source"] * 1000 + row["target"]) * round(row["delay"] * 10) for row in rows)


nest.verbosity = nest.VerbosityLevel.QUIET
for seed in range(200):
    nest.ResetKernel()
    r = random.Random(seed)
    axes = r.choice(["xy", "xy", "xyz"])
    layers = {name: draw_layer(r, axes) for name in r.choice(["A", "AB"])}
    if seed >= 150:  # The middle rows of these lie on the edges of NEST's quadrants.
        axes, shape = "xy", [r.choice([11, 13, 15]) for _ in "xy"]
        layers = {"A": {"shape": shape, "extent": [size / 10 for size in shape]}}
    nodes = {name: create(layer) for name, layer in layers.items()}
    target = max(layers)
    rule = {
        "rule": "pairwise_bernoulli",
        "p": r.choice([1.0, 1.0, 1.0, "distance <= 0.3"]),
        "mask": draw_mask(r, axes, len(nodes["A"])),
        "use_on_source": r.random() < 0.5,
        "allow_oversized_mask": r.random() < 0.8,
        "allow_autapses": r.random() < 0.5,
    }
    if rule["p"] != 1 and r.random() < 0.5:
        del rule["mask"]
    print(
        *checksum(
            nodes["A"], nodes[target], rule | ({} if rule["p"] == 1 else {"p": nest.spatial.distance <= 0.3})
        )
    )
    sections = [
        toml({"name": name, "size": len(nodes[name]), "model": "parrot_neuron", "positions": layer})
        for name, layer in layers.items()
    ]
    print(f"population=[{','.join(sections)}]")
    print(f"projection=[{toml({'source': 'A', 'target': target} | rule)}]")
