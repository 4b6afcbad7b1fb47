"""The program's commands. Keyword options are the command line's, with _ for -."""

import json
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .binary import read_table
from .errors import InputError, SpikemuxError, error_for
from .interrupts import temporary_folder
from .model import Model, save_temporary
from .program import PathLike, as_options, attempt, call, pass_on_notes, stream, supervise
from .spikes import Spikes, read_spikes
from .stats_table import read_csv
from .toml_text import format_value
from .weight_histogram import WeightHistogram, histogram_of

Ids = Iterable[int] | str
Projections = str | int | Iterable[str | int]


@dataclass(frozen=True)
class Status:
    state: str
    done_step: int
    last_saved_step: int
    waiting_for: list[int]
    pids: list[int]
    earlier_results: str = ""  # Why an earlier release's results in the run may be wrong.
    witness: str = ""  # Its address, if the run has one.
    witness_away: str = ""  # Why the run waits for it.
    kept_steps: list[int] = field(default_factory=list)  # For `from_step` of a branch.
    measured_step: int = 0  # Of the next two, which are empty until the run has made 500 ms.
    rates_hz: dict[str, float] = field(default_factory=dict)  # By population.
    weights: list[dict[str, Any]] = field(default_factory=list)  # By learning projection, as in the JSON.
    runaway: str = ""  # The population for which stop_above has stopped the run.
    kept_steps_lacking_copies: list[int] = field(default_factory=list)
    incomplete_kept_steps: list[int] = field(default_factory=list)  # No branch can begin there.


# True shows the program's own lines. A function is given the status twice a second.
Progress = bool | Callable[[Status], object]


@dataclass(frozen=True)
class Comparison:
    equal: bool
    summary: str

    def __bool__(self) -> bool:
        return self.equal


class Run:
    """A run's folder, whether the run is alive, stopped or finished."""

    def __init__(self, folder: PathLike) -> None:
        self.folder = Path(folder).absolute()

    def __fspath__(self) -> str:
        return str(self.folder)

    def __repr__(self) -> str:
        return f"Run({str(self.folder)!r})"

    def status(self) -> Status:
        status = self._status()
        if status.earlier_results:
            doubt = "holds results of an earlier release that may be wrong"
            pass_on_notes(f"{self.folder} {doubt}: {status.earlier_results}")
        return status

    def _status(self) -> Status:
        status = json.loads(call("status", self, "--json"))
        status["rates_hz"] = {each["population"]: each["rate_hz"] for each in status.get("rates", [])}
        status["runaway"] = status.get("runaway", {}).get("population", "")
        return Status(**{each.name: status[each.name] for each in fields(Status) if each.name in status})

    def report(self) -> dict[str, Any]:
        missing = InputError(f"{self.folder} has no report of its end: one is written when a run ends")
        try:
            report = dict(json.loads((self.folder / "report.json").read_bytes()))
        except (FileNotFoundError, ValueError):
            raise missing from None
        # The program judges whether it is of this run's latest end. Other machines may still be ending.
        status = self.status()
        if status.state not in (report["state"], "running", "waiting"):
            raise missing
        if status.earlier_results:  # That release's own report does not say so.
            report["earlier_results"] = status.earlier_results
        return report

    def spikes(
        self,
        population: str | None = None,
        from_ms: float | None = None,
        to_ms: float | None = None,
        *,
        neurons: Ids | None = None,
    ) -> Spikes:
        """The saved spikes. Both ends of the time window are included."""
        [spikes] = self._read_spikes(_filter(population, from_ms, to_ms, neurons), None)
        return spikes

    def iter_spikes(
        self,
        population: str | None = None,
        from_ms: float | None = None,
        to_ms: float | None = None,
        batch_size: int = 1 << 22,
        *,
        neurons: Ids | None = None,
    ) -> Iterator[Spikes]:
        """The same in batches, for a record that does not fit in memory."""
        if not batch_size >= 1:
            raise InputError(f"batch_size must be at least 1, not {batch_size}")
        rows = int(min(batch_size, sys.maxsize))
        return self._read_spikes(_filter(population, from_ms, to_ms, neurons), rows)

    def export(
        self,
        file: PathLike,
        format: str,
        population: str | None = None,
        from_ms: float | None = None,
        to_ms: float | None = None,
        *,
        neurons: Ids | None = None,
    ) -> None:
        """`format` is text, nest, gdf or sonata."""
        filter = _filter(population, from_ms, to_ms, neurons)
        self._export("spikes", "--format", format, "--output", file, *filter)

    def stats(
        self,
        population: str | None = None,
        from_ms: float | None = None,
        to_ms: float | None = None,
        *,
        window_ms: float | None = None,
        bin_ms: float | None = None,
        neurons: Ids | None = None,
    ) -> NDArray[np.void]:
        """A structured array of rates, CV and correlations, with a row for each window and population."""
        options = as_options({"window": window_ms, "bin": bin_ms})
        return self._read_csv(
            ("population",), "stats", *options, *_filter(population, from_ms, to_ms, neurons)
        )

    def plot(
        self,
        file: PathLike,
        population: str | None = None,
        from_ms: float | None = None,
        to_ms: float | None = None,
        *,
        neurons: Ids | None = None,
    ) -> None:
        """To an .svg, .png or .pdf file."""
        self._export("plot", "--output", file, *_filter(population, from_ms, to_ms, neurons))

    def weights(self, synapse_type: str | None = None, **selection: Any) -> NDArray[np.void]:
        """A structured array with the fields source, target, weight and delay, and any receptor_type.

        The selection may have a `projection` (a name, a position from 0, or a list of those), the ids of
        `sources`, `targets` or both (`neurons`), and likewise a `source_population`, `target_population` or
        `population`.
        """
        return self._read_table("weights", *_synapses(synapse_type, **selection))

    def weight_histogram(
        self,
        synapse_type: str | None = None,
        *,
        bins: int = 20,
        range: tuple[float, float] | None = None,
        **selection: Any,
    ) -> WeightHistogram:
        """Of the same selection. By default the bins span the rule's bounds, or else the weights."""
        ends = None if range is None else [float(end) for end in range]
        options = [
            *as_options({"histogram": str(bins), "range": ends}),
            *_synapses(synapse_type, **selection),
        ]
        return histogram_of(self._read_csv(("kind",), "weights", *options))

    def weight_means(
        self, synapse_type: str | None = None, *, groups: Mapping[str, Ids] | None = None, **selection: Any
    ) -> NDArray[np.void]:
        """A structured array: source, target, count, mean, std, min and max for each pair of populations.

        `groups` takes neurons out of their populations, and gives them rows of their own: {"cued": "1-200"}.
        """
        options = _repeated("--group", (f"{name}={_ids(ids)}" for name, ids in (groups or {}).items()))
        return self._read_csv(
            ("source", "target"), "weights", "--means", *options, *_synapses(synapse_type, **selection)
        )

    def traces(
        self, recorder: str, from_ms: float | None = None, to_ms: float | None = None
    ) -> NDArray[np.void]:
        """A structured array: id, time_ms and the recorded names, or source, target, time_ms and weight."""
        return self._read_table("traces", "--recorder", recorder, *_filter(None, from_ms, to_ms))

    def export_traces(
        self,
        recorder: str,
        file: PathLike,
        format: str = "csv",
        from_ms: float | None = None,
        to_ms: float | None = None,
    ) -> None:
        """`format` is csv, nest, sonata or binary."""
        options = as_options({"recorder": recorder, "format": format, "output": file})
        self._export("traces", *options, *_filter(None, from_ms, to_ms))

    def _export(self, command: str, *options: PathLike) -> None:
        with stream(command, self, *options) as printed:
            printed.read()

    def _read_table(self, command: str, *options: str) -> NDArray[np.void]:
        with stream(command, self, "--format", "binary", *options) as export:
            return read_table(export)

    def _read_csv(self, texts: tuple[str, ...], command: str, *options: str) -> NDArray[np.void]:
        with stream(command, self, *options) as export:
            return read_csv(export, texts)

    def _read_spikes(self, filter: list[str], batch_size: int | None) -> Iterator[Spikes]:
        with stream("spikes", self, "--format", "binary", *filter) as export:
            yield from read_spikes(export, batch_size)


def run(
    model: Model | PathLike,
    out: PathLike,
    *,
    set: Mapping[str, object] | None = None,
    progress: Progress = True,
    **options: object,
) -> Run:
    """Simulates the model to its end. `set` overrides values: {"population.E.params.I_e": 10}."""
    with _model_file(model) as file:
        return _simulate(["run", file, "--out", Run(out), *_assignments(set)], out, progress, options)


def resume(folder: PathLike, *, progress: Progress = True, **options: object) -> Run:
    """Goes on from the last saved interval. A larger `duration` extends a finished run.

    An earlier release's run whose results may be wrong needs `accept_earlier_results=True`, as for a branch.
    """
    return _simulate(["resume", Run(folder)], folder, progress, options)


def branch(
    origin: PathLike,
    out: PathLike,
    *,
    model: Model | PathLike | None = None,
    set: Mapping[str, object] | None = None,
    progress: Progress = True,
    **options: object,
) -> Run:
    """A new run from the origin's last saved step, with other stimuli or parameters but the same wiring.

    With `resume=True` it goes on with `out` if that holds this branch already. `from_step` names a step that
    the origin has kept, or its last saved one if a crash has left that open.
    """
    command: list[PathLike] = ["branch", Run(origin), "--out", Run(out), *_assignments(set)]
    if model is None:
        return _simulate(command, out, progress, options)
    with _model_file(model) as file:
        return _simulate([*command, "--model", file], out, progress, options)


def reference(
    model: Model | PathLike, out: PathLike, *, set: Mapping[str, object] | None = None, **options: object
) -> Run:
    """The plain simulation on one thread, whose record every run must equal."""
    with _model_file(model) as file:
        return _simulate(["reference", file, "--out", Run(out), *_assignments(set)], out, False, options)


def plan(
    model: Model | PathLike,
    processes: int = 1,
    threads: int = 1,
    *,
    set: Mapping[str, object] | str | None = None,
    **options: object,
) -> dict[str, Any]:
    """Checks the model, and predicts its memory, disk space and traffic."""
    return _forecast("plan", model, set, {"processes": processes, "threads": threads, **options})


def rehearse(
    model: Model | PathLike,
    processes: int,
    threads: int,
    *,
    rates_from: PathLike | None = None,
    set: Mapping[str, object] | str | None = None,
    **options: object,
) -> dict[str, Any]:
    """Plays one rank of a large run on this machine. Returns its report, with forecasts under "rehearsal"."""
    folder = None if rates_from is None else Path(rates_from).absolute()
    layout = {"processes": processes, "threads": threads}
    return _forecast("rehearse", model, set, {**layout, "rates_from": folder, **options})


def compare(first: PathLike, second: PathLike) -> Comparison:
    """True if the records are equal."""
    return _verdict("compare", Run(first), Run(second))


def verify(
    folder: PathLike, *, neurons: int | None = None, seed: int | None = None, to_ms: float | None = None
) -> Comparison:
    """True if the reference gives a sample of the neurons their recorded spikes."""
    return _verdict("verify", Run(folder), *as_options({"neurons": neurons, "seed": seed, "to": to_ms}))


def _verdict(*arguments: PathLike) -> Comparison:
    result = attempt(*arguments)
    if not result.stdout:  # A failure has status 1 too, but gives no verdict.
        raise error_for(result.returncode, result.stderr)
    pass_on_notes(result.stderr)
    return Comparison(result.returncode == 0, result.stdout.strip())


def _filter(
    population: str | None, from_ms: float | None, to_ms: float | None, neurons: Ids | None = None
) -> list[str]:
    return as_options({"population": population, "from": from_ms, "to": to_ms, "neurons": _ids(neurons)})


def _ids(ids: Ids | None) -> str | None:
    return ids if ids is None or isinstance(ids, str) else as_options({"ids": list(ids)})[1]


def _repeated(option: str, values: Iterable[object]) -> list[str]:
    return [word for value in values for word in (option, str(value))]


def _synapses(
    synapse_type: str | None,
    *,
    projection: Projections | None = None,
    neurons: Ids | None = None,
    sources: Ids | None = None,
    targets: Ids | None = None,
    population: str | None = None,
    source_population: str | None = None,
    target_population: str | None = None,
) -> list[str]:
    options = as_options(
        {
            "synapse_type": synapse_type,
            "neurons": _ids(neurons),
            "sources": _ids(sources),
            "targets": _ids(targets),
            "population": population,
            "source_population": source_population,
            "target_population": target_population,
        }
    )
    if projection is None:
        return options
    if isinstance(projection, str) or not isinstance(projection, Iterable):
        projection = [projection]
    # With a zero before it, a position is not taken for a name that is a number.
    projections = _repeated(
        "--projection", (each if isinstance(each, str) else f"0{each}" for each in projection)
    )
    if not projections:
        raise InputError("the list of projections is empty")
    return [*options, *projections]


def _forecast(
    command: str,
    model: Model | PathLike,
    values: Mapping[str, object] | str | None,
    options: Mapping[str, object],
) -> dict[str, Any]:
    with _model_file(model) as file:
        overrides = ["--set", values] if isinstance(values, str) else _assignments(values)
        return dict(json.loads(call(command, file, *overrides, *as_options({"json": True, **options}))))


def _assignments(values: Mapping[str, object] | None) -> list[str]:
    return [
        part for key, value in (values or {}).items() for part in ("--set", f"{key}={format_value(value)}")
    ]


@contextmanager
def _model_file(model: Model | PathLike) -> Iterator[Path]:
    if not isinstance(model, Model):
        yield Path(model).absolute()
        return
    with temporary_folder() as folder:
        file = save_temporary(model, folder)
        try:
            yield file
        except InputError as error:
            raise InputError(_with_lines_quoted(str(error), file)) from None


def _with_lines_quoted(message: str, file: Path) -> str:
    """The user never sees the temporary file, so a line's text says more than its number."""
    lines = file.read_text(encoding="utf-8").split("\n")
    return re.sub(rf"{re.escape(str(file))}:(\d+)", lambda at: f"at `{lines[int(at[1]) - 1][:100]}`", message)


def _simulate(
    command: list[PathLike], folder: PathLike, progress: Progress, options: dict[str, object]
) -> Run:
    result = Run(folder)

    def poll() -> None:
        try:
            status = result._status()
        except SpikemuxError:  # The folder holds no run yet.
            return
        if callable(progress):
            progress(status)

    supervise([*command, *as_options(options)], progress is True, poll if callable(progress) else None)
    return result
