"""Model files with space. At any size, about 2,000 neurons lie within a distance of 1."""

from networks import model, population, projection, uniform, value

DENSITY = {2: 640, 3: 480}  # By the number of dimensions.


def wired(neurons: int, rule: str, dimensions: int, on_grid: bool, keys: dict[str, object]) -> str:
    """Just long enough for the record to depend on the wiring."""
    side = round(neurons ** (1 / dimensions))
    width = max(2.0, side / DENSITY[dimensions] ** (1 / dimensions))
    positions: dict[str, object] = {"extent": [width] * dimensions, "edge_wrap": True}
    if on_grid:
        positions["shape"] = [side] * dimensions
    else:
        positions |= dict.fromkeys("xyz"[:dimensions], uniform(-width / 2, width / 2))
    cells = population(side**dimensions) + f"positions = {value(positions)}\n"
    return model(20, cells, projection(rule, **keys))
