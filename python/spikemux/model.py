"""Describes a model in the keys of the model file. The program checks them, and knows their defaults."""

import filecmp
import itertools
import os
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from fnmatch import fnmatchcase
from functools import cache
from pathlib import Path
from typing import Any, BinaryIO, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InputError
from .plain_values import digits_of, own_copy
from .program import PathLike, call, known_models
from .saving import replace_text, write_new
from .toml_text import format_document

Table = dict[str, Any]

ROWS_PER_WRITE = 1 << 16
SAMPLED_ROWS = 256
STORED_EDGES = "edges_*.rows"  # As a run's own model names them.
DEFINED_KINDS = ("population", "synapse_type")  # The sections whose model may be in NESTML.


def normal(mean: float, std: float, **keys: float | str) -> Table:
    """Further keys: min, max, outside and scale."""
    return {"distribution": "normal", "mean": mean, "std": std, **keys}


def lognormal(mean: float, std: float, **keys: float | str) -> Table:
    """`mean` and `std` are the logarithm's. Further keys: min, max, outside and scale."""
    return {"distribution": "lognormal", "mean": mean, "std": std, **keys}


def uniform(min: float, max: float, **keys: float) -> Table:
    return {"distribution": "uniform", "min": min, "max": max, **keys}


@dataclass(frozen=True)
class EdgeArrays:
    """Stands for an edge file until the model is saved."""

    columns: list[NDArray[Any]]

    def write(self, out: BinaryIO) -> None:
        out.write(b"source,target,weight,delay\n")
        for first in range(0, len(self.columns[0]), ROWS_PER_WRITE):
            values = [_printable(column[first : first + ROWS_PER_WRITE]) for column in self.columns]
            out.write("".join(map("%s,%s,%s,%s\n".__mod__, zip(*values, strict=True))).encode())


def save_edges(
    lists: Iterable[EdgeArrays], model_file: Path, number: int, is_durable: bool
) -> tuple[Path, list[Table]]:
    """Into one file, with each list's `part`. Never over other edges, since any model file may name those."""
    parts = []

    def write(file: Path) -> None:
        with file.open("wb") as out:
            for edges in lists:
                offset = out.tell()
                edges.write(out)
                parts.append({"offset": offset, "bytes": out.tell() - offset})

    model_file = Path(os.path.realpath(model_file))
    names = (f"{model_file.stem}_edges_{n}.csv" for n in itertools.count(number))
    return write_new(model_file.parent, names, write, is_durable), parts


def _printable(column: NDArray[Any]) -> list[Any]:
    """In their own precision: a float32 delay of 0.35 must not become 0.3499999940."""
    if column.strides == (0,) and len(column) > 1:  # One value for all.
        return [str(*_printable(column[:1]))] * len(column)
    is_long = len(column) >= SAMPLED_ROWS
    if column.dtype == np.float64 and is_long and len(np.unique(column[:SAMPLED_ROWS])) < SAMPLED_ROWS // 2:
        # Delays, and often weights, have few values. Each is printed once, since that is the slow part.
        bits, places = np.unique(column.view(np.uint64), return_inverse=True)
        return digits_of(bits.view(np.float64)).astype(object)[places].tolist()
    python_prints_alike = column.dtype.kind in "iu" or column.dtype == np.float64  # and is faster
    return (column if python_prints_alike else digits_of(column)).tolist()


class Model:
    """`document` is the model file as dicts and lists. Each `add_` method returns its table in there."""

    _folder: Path | None = None  # Of the file that it was loaded from.
    _left_behind: frozenset[Path] = frozenset()  # Edge files of a run whose model was copied without them.

    def __init__(
        self, duration_ms: float | None = None, *, step_ms: float | None = None, seed: int | None = None
    ) -> None:
        simulation = {"seed": seed, "step_ms": step_ms, "duration_ms": duration_ms}
        self.document: Table = {"simulation": own_copy(simulation)}

    @classmethod
    def load(cls, file: PathLike) -> Self:
        model = cls()
        try:
            model.document = tomllib.loads(Path(file).read_text(encoding="utf-8-sig"))
        except (OSError, ValueError, RecursionError) as error:
            raise InputError(f"{file}: {error}") from None
        model._folder = Path(file).parent.resolve()
        for projection in _projections_with_files(model.document):
            name = str(projection["file"])
            edges = projection["file"] = _find_beside(Path(file), name)
            if fnmatchcase(name, STORED_EDGES) and not edges.exists():
                model._left_behind |= {edges}
        for holder, key in _nestml_files(model.document):
            holder[key] = str(_find_beside(Path(file), holder[key]))
        return model

    def add_synapse_type(self, name: str, model: str | None = None, **keys: Any) -> Table:
        return self._add("synapse_type", {"name": name, "model": model, **keys})

    def add_population(self, name: str, size: int, model: str | Table, **keys: Any) -> Table:
        return self._add("population", {"name": name, "size": size, "model": model, **keys})

    def add_projection(
        self, source: str | Table | list[Any], target: str | Table | list[Any], rule: str, **keys: Any
    ) -> Table:
        return self._add("projection", {"source": source, "target": target, "rule": rule, **keys})

    def add_edge_file(self, file: PathLike, **keys: Any) -> Table:
        return self._add("projection", {"rule": "from_file", "file": Path(file).resolve(), **keys})

    def add_edges(
        self, source: ArrayLike, target: ArrayLike, weight: ArrayLike, delay: ArrayLike, **keys: Any
    ) -> Table:
        """Connections between neuron ids. Give one value for all, or arrays of one and the same shape."""
        given = own_copy({"source": source, "target": target, "weight": weight, "delay": delay})
        try:
            arrays = {name: np.asarray(values) for name, values in given.items()}
        except ValueError as error:
            raise InputError(f"source, target, weight and delay do not fit together: {error}") from None
        # NumPy would pair each row of a column with each entry of a flat array.
        shapes = {name: array.shape for name, array in arrays.items() if array.size != 1}
        if len(set(shapes.values())) > 1:
            found = ", ".join(f"{name} has the shape {shape}" for name, shape in shapes.items())
            raise InputError(
                f"the arrays do not fit together: {found}; give each one entry for each connection"
            )
        columns = np.broadcast_arrays(*(array.ravel() for array in arrays.values()))
        return self._add("projection", {"rule": "from_file", "file": EdgeArrays(list(columns)), **keys})

    def add_stimulus(self, model: str, target: str, **keys: Any) -> Table:
        return self._add("stimulus", {"model": model, "target": target, **keys})

    def add_recorder(self, name: str, model: str, target: str, **keys: Any) -> Table:
        return self._add("recorder", {"name": name, "model": model, "target": target, **keys})

    def save(self, file: PathLike) -> Path:
        """Writes the model file, and beside it an edge file for each call of `add_edges`."""
        path = Path(file)
        self._refuse_to_replace(path)
        path.parent.mkdir(parents=True, exist_ok=True)
        return self._write(path, is_durable=True)

    def _write(self, path: Path, is_durable: bool) -> Path:
        document = dict(self.document)
        for kind in DEFINED_KINDS if _nestml_files(document) else ():
            if isinstance(document.get(kind), list):
                document[kind] = list(map(_with_own_model, document[kind]))
        if _projections_with_files(document):
            document["projection"] = [dict(projection) for projection in document["projection"]]
        for projection in _projections_with_files(document):
            projection["file"] = self._located(projection["file"], path)
        # Edges are looked for beside the name that is given, so a link from another folder needs whole paths.
        real = Path(os.path.realpath(path))
        is_linked = real.parent != path.parent.resolve()
        relative = cache(os.path.relpath)  # Thousands of projections may share a file.
        folder = real.parent
        for holder, key in _nestml_files(document):
            text = self._located(holder[key], path, "the NESTML file")
            holder[key] = os.path.abspath(text) if is_linked else relative(text, folder)
            if key == "file":  # Any text is that of another file, which may have had the same name.
                holder.pop("text", None)
                holder.pop("text_of", None)
        for number, projection in enumerate(_projections_with_files(document)):
            if isinstance(edges := projection["file"], EdgeArrays):
                edges = save_edges([edges], path, number, is_durable)[0]
            elif edges in self._left_behind and not edges.exists():
                projection["file"] = edges.name  # By that name, `branch` finds it in the origin.
                continue
            elif is_linked:
                _refuse_namesake(edges, folder / relative(edges, path.parent.resolve()))
                # Other links may have edges of their own under a name that the file already has.
                if kept := [
                    name for name in _edge_names_in(real) if _is_same(_find_beside(path, name), edges)
                ]:
                    projection["file"] = min(kept)
                    continue
            projection["file"] = os.path.abspath(edges) if is_linked else relative(edges, folder)
        replace_text(path, format_document(document), is_durable)
        return path

    def _located(self, edges: Any, saved: Path, what: str = "the edge file") -> Any:
        """Only the user puts a relative name into the document, and may mean any of three folders by it."""
        if isinstance(edges, EdgeArrays):
            return edges
        if os.path.isabs(edges):
            return _without_dots(Path(edges))
        folders = filter(None, (saved.parent.resolve(), self._folder, Path.cwd()))
        places = [_without_dots(folder / edges) for folder in folders]
        found = list({each.resolve(): each for each in places if each.exists()}.values())
        if len(found) > 1:
            raise InputError(f"{what} {edges} may be {found[0]} or {found[1]}; give its whole path")
        return (found or places)[0]

    def _refuse_to_replace(self, file: Path) -> None:
        call("check-files", "--output", file.absolute())
        for projection in _projections_with_files(self.document):
            edges = self._located(projection["file"], file)
            if not isinstance(edges, EdgeArrays) and os.path.realpath(edges) == os.path.realpath(file):
                raise InputError(f"cannot write {file}: it is an edge file of the model; choose another name")

    def _add(self, section: str, table: Table) -> Table:
        """A copy, since a loop often changes one dict or array from call to call."""
        added: Table = own_copy(table)
        self.document.setdefault(section, []).append(added)
        return added


def save_temporary(model: Model, folder: Path) -> Path:
    """In a temporary folder of the caller's own, which needs no check and need not outlast a power loss."""
    return model._write(folder / "model.toml", is_durable=False)


def _without_dots(path: Path) -> Path:
    """Behind a link, `..` leads elsewhere than its letters say. Later links keep their names."""
    if ".." not in path.parts:
        return path
    end = len(path.parts) - path.parts[::-1].index("..")
    return Path(*path.parts[:end]).resolve().joinpath(*path.parts[end:])


def _find_beside(file: Path, name: str) -> Path:
    """Beside the given name, as for the program, or else beside the file that it is a link to."""
    places = [_without_dots(folder / name) for folder in (file.parent.resolve(), file.resolve().parent)]
    return next(filter(Path.exists, places), places[0])


def _is_same(one: PathLike, other: PathLike) -> bool:
    return os.path.abspath(one) == os.path.abspath(other)


def _edge_names_in(file: Path) -> set[str]:
    try:
        document = tomllib.loads(file.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError, RecursionError):
        return set()
    return {str(Path(str(projection["file"]))) for projection in _projections_with_files(document)}


def _refuse_namesake(edges: PathLike, namesake: Path) -> None:
    """A model that was loaded through the link has the one, where the real file means the other."""
    if Path(edges).is_file() and namesake.is_file() and not filecmp.cmp(edges, namesake, shallow=False):
        raise InputError(f"through a link, {edges} and {namesake} have one name; save under the real one")


def _with_own_model(section: Any) -> Any:
    """A copy in which the name of a NESTML file can be replaced."""
    if not isinstance(section, dict):
        return section
    return section | ({"model": dict(section["model"])} if isinstance(section.get("model"), dict) else {})


def _nestml_files(document: Table) -> list[tuple[Table, str]]:
    """Each table and key with the name of a file that the program will read."""
    found = []
    lists = [document[kind] for kind in DEFINED_KINDS if isinstance(document.get(kind), list)]
    for section in itertools.chain(*lists):
        model = section.get("model") if isinstance(section, dict) else None
        if isinstance(model, str | os.PathLike) and str(model).endswith(".nestml"):
            found.append((section, "model"))
        elif isinstance(model, dict) and isinstance(file := model.get("file"), str | os.PathLike):
            has_its_text = "text" in model and model.get("text_of", file) == file
            if not has_its_text and file not in known_models()["neurons_in_nestml"]:
                found.append((model, "file"))
    return found


def _projections_with_files(document: Table) -> list[Table]:
    return [table for table in document.get("projection", []) if isinstance(table, dict) and "file" in table]
