"""When an ou_noise_generator draws. It keeps its rhythm through changes, also while it has no target."""

from ..model import Table
from ..nest_rules.sections import window
from .settings import Settings
from .windows import Window, window_of

OU_NOISE = "ou_noise_generator"


def next_draw(values: Table, settings: Settings) -> int:
    """The step from which a generator with these values may draw again; 0 if it has never drawn."""
    since, due = values["clock"]
    sends = window_of(window(values), settings).after(max(since + 1, due)).before(settings.step + 1)
    return sends.start + duration_of(sends, values, settings) if sends else int(due)


def duration_of(sends: Window, values: Table, settings: Settings) -> int:
    """Of the draws in these steps, including the rest of the last one's period."""
    period = settings.steps_in(values["dt"], "dt")
    return -((sends.start - sends.stop) // period) * period
