"""What follows from `rng_seed`. As in NEST, a draw depends only on the last seed and on the calls since."""

from collections import Counter
from collections.abc import Hashable
from contextlib import ExitStack
from dataclasses import dataclass

import numpy as np

from ..model import Table
from ..nest_rules.definitions import RNG_SEED_MASK, RNG_SHIFT
from .pending import on_failure

SALT = 0x6E657374  # A script may well give NumPy the same seed, and must get other numbers from it.


@dataclass(frozen=True)
class Train:
    """Names the random spikes that a generator shares among its targets, or that a link's recorders get."""

    seed: int
    stream: int
    first_step: int


class Seeding:
    """From one setting of `rng_seed` to the next, also of the same value."""

    def __init__(self, seed: int, step: int = 0) -> None:
        self.seed = seed
        self.step = step  # The last before it.
        self.rng = np.random.default_rng(np.random.SeedSequence(seed, spawn_key=[SALT]))
        self._taken: Counter[str] = Counter()
        self._trains: dict[Hashable, Train] = {}

    def train(self, owner: Hashable, step: int) -> Train:
        """The same at each call. Their streams count down, and all others up."""
        return self._trains.setdefault(owner, Train(self.seed, 2**32 - 1 - len(self._trains), step))

    def neuron_params(self, model_seed: int) -> dict[str, float]:
        """With these, neurons in NESTML get this seed's numbers, from their beginning."""
        params = {RNG_SHIFT: float(-self.step % 2**32), RNG_SEED_MASK: float(self.seed ^ model_seed)}
        return {key: value for key, value in params.items() if value}

    def take_streams(self, kind: str, count: int) -> int:
        """Returns the first."""
        self._taken[kind] += count
        return self._taken[kind] - count

    def lend(self, pending: ExitStack) -> None:
        """The streams that the call takes from here on are free again if it fails."""
        taken, trains = self._taken.copy(), self._trains.copy()

        def take_back() -> None:
            self._taken, self._trains = taken, trains

        on_failure(pending, take_back)


@dataclass(unsafe_hash=True, slots=True)  # A frozen one takes three times as long to make.
class Draws:
    """Names the random numbers that the program is to use."""

    reseeding: tuple[int, int] | None  # The model's seed, and the later one that these follow.
    stream: int
    first_id: int  # Draws go by a neuron's place, so that the same seed gives twins.

    @property
    def first_seed(self) -> int | None:
        return self.reseeding and self.reseeding[0]

    @property
    def later_seed(self) -> int | None:
        return self.reseeding and self.reseeding[1]

    def table(self) -> Table:
        seeds = {"first_seed": self.first_seed, "later_seed": self.later_seed}
        return seeds | {"stream": self.stream, "first_id": self.first_id}
