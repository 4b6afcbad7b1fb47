"""The options that may change no spike."""

import random
from dataclasses import dataclass, fields, replace
from typing import ClassVar

SLICED = ("2checkpoints", "3checkpoints", "8checkpoints", "16checkpoints")
UNSLICED = ("10", "100", "1000000", "checkpoint")


@dataclass(frozen=True)
class Layout:
    processes: int
    threads: int = 3
    workers: int = 1
    compression: str = "auto"
    routing: str = "auto"
    sharing: str = "auto"
    shares: str | None = None  # Releases before this option must not be given it.
    evict_after: int | str | None = None  # Likewise.
    weights_every: str | None = None  # Likewise.
    spares: int | None = None  # Likewise.
    racks: str | None = None  # Likewise.
    sharings: ClassVar[tuple[str, ...]] = ("by-source", "by-source", "by-target")

    def options(self) -> list[str]:
        """All but the processes, which `mpirun` and `srun` take instead."""
        values = {f"--{f.name.replace('_', '-')}": getattr(self, f.name) for f in fields(self)[1:]}
        return [word for name, value in values.items() if value is not None for word in (name, str(value))]

    def redrawn(self, draws: random.Random, machines: int) -> "Layout":
        """Another layout with this routing. Half of them keep the processes, but not their shares."""
        nearby = draws.randint(max(machines, 2, self.processes - 2), self.processes + 2)
        processes = draws.choice([self.processes, nearby])
        uneven = ",".join(draws.choice(["0.01", "0.7", "1", "1.3", "4"]) for _ in range(processes))
        workers = draws.choice([1, 2, 3, max(self.workers, 3)])
        return replace(
            self,
            processes=processes,
            threads=max(workers, draws.choice([workers, 4, 7])),
            workers=workers,
            compression=draws.choice(["auto", "auto", "on", "off"]),
            sharing=draws.choice(self.sharings),
            shares=draws.choice([uneven, uneven, uneven, "equal"]),
            weights_every=self.weights_every
            and draws.choice(SLICED if self.weights_every in SLICED else UNSLICED),
        )


class Blocks(Layout):
    """Its checkpoints pass between neurons that are placed by blocks or patches, and one by one."""

    sharings = ("by-block", "by-block", "auto", "by-source", "by-target")
