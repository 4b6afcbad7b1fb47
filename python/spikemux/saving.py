"""Writes files so that a save which fails, or which meets another model's files, destroys nothing."""

import filecmp
import shutil
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def _draft_in(folder: Path) -> Iterator[Path]:
    draft = folder / f"{uuid.uuid4().hex}.part"
    try:
        yield draft
    finally:
        draft.unlink(missing_ok=True)


def replace_text(file: Path, text: str) -> None:
    """The file has its old text until the new one is whole."""
    if file.exists() and not file.is_file():  # such as a pipe
        file.write_text(text, encoding="utf-8")
        return
    file = file.resolve()
    with _draft_in(file.parent) as draft:
        draft.write_text(text, encoding="utf-8")
        if file.exists():
            file.open("a").close()  # raises for one that is protected from writing
            shutil.copymode(file, draft)
        draft.replace(file)


def write_new(folder: Path, names: Iterable[str], write: Callable[[Path], None]) -> Path:
    """Under the first of the names that is free, or that has this very content already."""
    with _draft_in(folder) as draft:
        write(draft)
        for file in (folder / name for name in names):
            try:
                file.touch(exist_ok=False)
            except FileExistsError:
                if file.is_file() and filecmp.cmp(draft, file, shallow=False):
                    return file
            else:
                return draft.replace(file)
    raise FileExistsError(f"no name is free in {folder}")
