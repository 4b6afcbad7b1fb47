"""Describes and runs spiking networks with the spikemux program, and reads their spikes."""

from . import clean_path, namesakes  # noqa: F401

with namesakes.hidden_in_worker():
    from .errors import InputError, RunStopped, SpikemuxError, UnsupportedError
    from .model import Model, lognormal, normal, uniform
    from .nest_import import NestModel, from_nest
    from .runs import Comparison, Run, Status, branch, compare, plan, reference, rehearse, resume, run, verify
    from .spikes import Population, Spikes
    from .weight_histogram import WeightHistogram

__all__ = [
    "Comparison",
    "InputError",
    "Model",
    "NestModel",
    "Population",
    "Run",
    "RunStopped",
    "SpikemuxError",
    "Spikes",
    "Status",
    "UnsupportedError",
    "WeightHistogram",
    "branch",
    "compare",
    "from_nest",
    "lognormal",
    "normal",
    "plan",
    "reference",
    "rehearse",
    "resume",
    "run",
    "verify",
    "uniform",
]
