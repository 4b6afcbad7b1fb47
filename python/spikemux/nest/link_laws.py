"""Turns a link's weights and delays into laws that the program draws, within the delays' limits."""

import numpy as np

from .errors import NESTError, unsupported
from .laws import Law, expression_law
from .links import Link
from .neurons import MOST_DRAWN_AT_ONCE
from .nodes import Nodes
from .parameters import Parameter
from .settings import Settings

MOST_DELAY_STEPS = 65535
MOST_TRIED = 1_000_000  # Connections, to find at Connect what NEST would reject there.


class LinkLaws:
    def __init__(self, nodes: Nodes, settings: Settings) -> None:
        self._nodes = nodes
        self._settings = settings

    def as_law(self, key: str, value: Parameter, link: Link) -> Parameter | None:
        """The Parameter as the program is to draw it for a rule's weight or delay, or else None."""
        if key not in ("weight", "delay"):
            return None
        if value.is_spatial():
            return self._as_spatial_law(key, value, link)
        law, count = value.law, link.expected
        if law and key == "weight" and not law.survives_float32() and self._nodes.take_jumps(link.targets):
            law = None  # An expression keeps such weights as doubles.
        if law and key == "delay":
            law = law.as_delay() if self._allows_delays(law) else None
        if law is None and (count > MOST_DRAWN_AT_ONCE or link.sketch):
            law = expression_law(value.text)
            if key == "delay" and not (law and self._allows_delays(law)):
                law = self._allowed_delays(value, count)
        return value.with_law(law) if law else None

    def _as_spatial_law(self, key: str, value: Parameter, link: Link) -> Parameter | None:
        """Its bounds follow from the layers and the mask."""
        sketch = link.sketch
        if sketch is None:
            return None
        if key == "weight":
            needs_doubles = link.expected <= MOST_DRAWN_AT_ONCE and self._nodes.take_jumps(link.targets)
            is_rule = not needs_doubles and sketch.outline(weight=value.text)
            return value.with_law(Law("expression", text=value.text)) if is_rule else None
        law = sketch.delay_law(value.text)
        if not (law and self._allows_delays(law)):  # NEST fails only if it meets a delay outside its limits.
            tried = value.draw_at(np.random.default_rng(0), sketch.sample(MOST_TRIED))
            if np.isnan(tried).any():  # Those connections get the default, which takes a list.
                return None
            if len(tried) > 0:
                self.check_delays(tried.min(), tried.max())
            low, high = map(self._settings.file_ms, self._delay_limits())
            law = sketch.delay_law(f"min(max({value.text}, {low}), {high})")
        return value.with_law(law) if law else None

    def _allows_delays(self, law: Law) -> bool:
        least, most = self._delay_limits()
        shortest, longest = self._settings.delay_steps(law.extremes())
        return bool(least <= shortest and longest <= most)

    def _allowed_delays(self, value: Parameter, count: float) -> Law | None:
        """NEST fails if it draws a delay outside its limits. Whenever it does not, its delays are these."""
        tried = value.draw(np.random.default_rng(0), min(int(count) or 1, MOST_TRIED))
        self.check_delays(tried.min(), tried.max())
        least, most = self._delay_limits()
        reach = 0.5 - 1e-9  # Steps, of rounding.
        low, high = (self._settings.delay_ms(steps) for steps in (least - reach, most + reach))
        return expression_law(f"redraw({value.text}, {low}, {high})")

    def check_delays(self, shortest_ms: float, longest_ms: float) -> None:
        settings = self._settings
        least, most = self._delay_limits()
        for delay_ms in (shortest_ms, longest_ms):
            if not least <= settings.delay_steps(delay_ms) <= most:
                allowed = f"from {settings.file_ms(least)} to {settings.file_ms(most)} ms"
                if delay_ms > settings.file_ms(most) and settings.delay_limits()[1] is None:
                    raise unsupported(f"a delay of {delay_ms} ms: a delay must be {allowed}")
                raise NESTError(f"a delay must be {allowed}, not {delay_ms}")

    def _delay_limits(self) -> tuple[int, int]:
        low, high = self._settings.delay_limits()
        return low or 1, high or MOST_DELAY_STEPS
