"""Saves a script's models, and leads the program's messages about them back to the script."""

import hashlib
import json
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ..errors import InputError, UnsupportedError
from ..model import EdgeArrays, Model, Table, save_edges, save_temporary
from ..toml_text import COMMENT
from .nodes import Nodes
from .written_ids import edges_with_nest_ids

SYNAPSES = ("synapse_type", "synapse_values", "projection")
NETWORK = ("population", *SYNAPSES)
MOST_EDGE_FILES = 32  # Each run copies and syncs every one, so more lists share a file.


class ModelFiles:
    """Writes each list of edges once, however many models have it."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._saved: dict[int, tuple[EdgeArrays, Table]] = {}  # With the keys that name it.
        self._files = 0

    def save(self, model: Model, file: Path) -> Path:
        file.parent.mkdir(parents=True, exist_ok=True)
        return self._with_edge_files(model, file, is_durable=True).save(file)

    def save_temporary(self, model: Model, folder: Path) -> Path:
        return save_temporary(self._with_edge_files(model, folder / "model.toml", is_durable=False), folder)

    def _with_edge_files(self, model: Model, beside: Path, is_durable: bool) -> Model:
        projections = model.document["projection"]
        lists = (each.get("file") for each in projections)
        new = [edges for edges in lists if edges is not None and id(edges) not in self._saved]
        for together in [new] if len(new) > MOST_EDGE_FILES else [[edges] for edges in new]:
            self._save_edges(together, beside, is_durable)
        saved = Model()
        saved.document = model.document | {"projection": list(map(self._with_edge_file, projections))}
        return saved

    def _save_edges(self, lists: list[EdgeArrays], beside: Path, is_durable: bool) -> None:
        written = (edges_with_nest_ids(edges, self._nodes) for edges in lists)
        file, parts = save_edges(written, beside, self._files, is_durable)
        self._files += 1
        file = file.resolve()
        for edges, part in zip(lists, parts, strict=True):
            self._saved[id(edges)] = (edges, {"file": file, "part": part if len(lists) > 1 else None})

    def _with_edge_file(self, projection: Table) -> Table:
        return projection | self._saved[id(projection["file"])][1] if "file" in projection else projection


def content(sections: Iterable[Table]) -> str:
    """Equal for sections that say the same. Edge files never change."""
    said = [section | {COMMENT: None, "file": None} for section in sections]
    return json.dumps(said, default=_digest)


def _digest(array: Any) -> Any:
    """Printing a long array's numbers would take most of a short Simulate."""
    return array.tolist() if array.size <= 1 else hashlib.sha256(array.tobytes()).hexdigest()


def sections_of(document: Table, kinds: tuple[str, ...]) -> Iterator[Table]:
    return (section for kind in kinds for section in document[kind])


@contextmanager
def refusals_at_script_lines(file: Path | str, text: str | None = None) -> Iterator[None]:
    """The program names a line of the model file, whose section has a comment with the script's lines."""
    try:
        yield
    except InputError as error:
        lines = (Path(file).read_text(encoding="utf-8") if text is None else text).split("\n")

        def script_lines(place: re.Match[str]) -> str:
            until = lines[: int(place[1]) + 1]
            header = max((i for i, line in enumerate(until[:-1]) if line.startswith("[")), default=0)
            return lines[header + 1].removeprefix("# ")

        message, places = re.subn(rf"{re.escape(str(file))}:(\d+)", script_lines, str(error))
        if places == 0:
            raise
        raise UnsupportedError(message) from None
