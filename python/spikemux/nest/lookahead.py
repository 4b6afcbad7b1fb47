"""Decides how far a run goes beyond a short Simulate, so that the next ones need not start the program."""

# A run goes on for at most so many times what its start costs. That bounds the work that can be in vain.
MOST_STARTS = 8
FEWEST_CALLS = 3  # A warm-up and one measurement are the usual script, and gain nothing.


class Lookahead:
    """It expects as many more Simulates without a change as there have been, or as there were last time."""

    def __init__(self) -> None:
        self._calls = 0  # Since the last change.
        self._calls_before = 0  # Between the last two changes.
        self._most_steps = 0.0

    def note_call(self, changes: bool) -> None:
        if changes:
            self._calls_before, self._calls = self._calls, 0
        self._calls += 1

    def note_run(self, wall_s: float, simulate_s: float, steps: int) -> None:
        self._most_steps = MOST_STARTS * (wall_s - simulate_s) * steps / max(simulate_s, 1e-6)

    def steps_beyond(self, call_steps: int) -> int:
        """For the call that was noted last."""
        if self._calls < FEWEST_CALLS:
            return 0
        expected = self._calls_before - self._calls if self._calls <= self._calls_before else self._calls
        return max(0, min(expected, int(self._most_steps // call_steps))) * call_steps
