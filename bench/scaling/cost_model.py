"""The time of one interval as a sum of costs, fitted to measured runs."""

import math
from dataclasses import dataclass, replace

import numpy as np
from scipy.optimize import nnls

ROUTING_RADIX = 4  # The routed exchange reaches so many times more machines with each round.


@dataclass(frozen=True)
class Load:
    """What one interval asks of one process or, for messages and bytes, of one machine."""

    machines: int
    workers: float
    neurons: float
    deliveries: float
    entries: float
    rounds: float
    messages: float
    bytes: float

    def computing_terms(self) -> dict[str, float]:
        return {
            "neuron": self.neurons / self.workers,
            "delivery": self.deliveries / self.workers,
            "entry expanded": self.entries / self.workers,
        }

    def other_terms(self, computing_s: float) -> dict[str, float]:
        # The slowest of n random times lies about sqrt(2 ln n) deviations above their mean.
        lag_s = computing_s * math.sqrt(2 * math.log(self.machines))
        return {
            "lag": lag_s,
            "entry exchanged": self.entries,
            "round": self.rounds,
            "message": self.messages,
            "byte": self.bytes,
        }


@dataclass(frozen=True)
class Measurement:
    load: Load
    computing_s: float  # the mean process's update and delivery
    interval_s: float


@dataclass(frozen=True)
class CostModel:
    seconds_per: dict[str, float]

    def computing_s(self, load: Load) -> float:
        return self._cost(load.computing_terms())

    def interval_s(self, load: Load) -> float:
        computing_s = self.computing_s(load)
        return computing_s + self._cost(load.other_terms(computing_s))

    def on_network(self, latency_s: float, message_s: float, bytes_per_s: float) -> "CostModel":
        network = {"round": latency_s, "message": message_s, "byte": 1 / bytes_per_s}
        return replace(self, seconds_per=self.seconds_per | network)

    def _cost(self, terms: dict[str, float]) -> float:
        return sum(self.seconds_per[name] * amount for name, amount in terms.items())


def rounds_of(setting: str, machines: int) -> int:
    return math.ceil(math.log2(machines) / math.log2(ROUTING_RADIX)) if setting == "routed" else 1


def _fit_terms(
    terms: list[dict[str, float]], times_s: list[float], scales_s: list[float]
) -> dict[str, float]:
    """No cost is negative, and errors count relative to the scales, so that small runs matter as well."""
    matrix = np.array([list(row.values()) for row in terms], dtype=float) / np.array(scales_s)[:, None]
    norms = np.maximum(np.linalg.norm(matrix, axis=0), np.finfo(float).tiny)
    costs, _ = nnls(matrix / norms, np.array(times_s) / np.array(scales_s))
    return dict(zip(terms[0], (costs / norms).tolist(), strict=True))


def fit(runs: list[Measurement]) -> CostModel:
    computing_s = [run.computing_s for run in runs]
    computing = _fit_terms([run.load.computing_terms() for run in runs], computing_s, computing_s)
    other = _fit_terms(
        [run.load.other_terms(run.computing_s) for run in runs],
        [run.interval_s - run.computing_s for run in runs],
        [run.interval_s for run in runs],
    )
    return CostModel(computing | other)


def held_out_errors(runs: list[Measurement]) -> list[float]:
    """Each run's relative error under a model fitted to the others."""
    return [
        fit(runs[:i] + runs[i + 1 :]).interval_s(run.load) / run.interval_s - 1 for i, run in enumerate(runs)
    ]
