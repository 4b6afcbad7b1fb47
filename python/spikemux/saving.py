"""Writes files so that a save which fails, or which meets another model's files, destroys nothing."""

import errno
import filecmp
import os
import shutil
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

MOST_LINKS = 40  # That Linux follows.


@contextmanager
def _draft_in(folder: Path) -> Iterator[Path]:
    draft = folder / f"{uuid.uuid4().hex}.part"
    try:
        yield draft
    finally:
        draft.unlink(missing_ok=True)


def sync(path: Path) -> None:
    """A file's content, or a folder's names."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:  # as for a folder in which others may only drop files
        os.sync()
        return
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # The file system has nothing to sync.
            raise
    finally:
        os.close(descriptor)


def is_special(file: Path) -> bool:
    """Such as a pipe."""
    return file.exists() and not file.is_file()


@contextmanager
def replacing(file: Path) -> Iterator[Path]:
    """Gives a name to write under. The file has its old content until the block ends, and if that raises."""
    if is_special(file):
        yield file
        return
    file = file.resolve()
    if file.exists():
        file.open("a").close()  # raises for one that is protected from writing
    with _draft_in(file.parent) as draft:
        draft.touch()
        if file.exists():
            shutil.copymode(file, draft)
        yield draft
        draft.replace(file)


def _descriptor_named(file: Path) -> int | None:
    """Such as 1 for /dev/stdout."""
    for _ in range(MOST_LINKS):
        if not file.is_symlink():
            break
        if file.parent.resolve() == Path("/proc/self/fd").resolve():
            return int(file.name)
        file = file.parent / file.readlink()
    return None


def replace_text(file: Path, text: str, is_durable: bool = True) -> None:
    """If it `is_durable`, a power loss too leaves the old text or the new one."""
    if (descriptor := _descriptor_named(file)) is not None:  # The stream's other text must stay.
        if sys.stdout and not getattr(sys.stdout, "closed", False):
            sys.stdout.flush()
        with open(descriptor, "w", encoding="utf-8", closefd=False) as stream:
            stream.write(text)
        return
    syncs = is_durable and not is_special(file)
    with replacing(file) as draft:
        draft.write_text(text, encoding="utf-8")
        if syncs:
            sync(draft)
    if syncs:
        sync(draft.parent)


def write_new(folder: Path, names: Iterable[str], write: Callable[[Path], None], is_durable: bool) -> Path:
    """Under the first of the names that is free, or that has this very content already."""
    with _draft_in(folder) as draft:
        write(draft)
        if is_durable:
            sync(draft)
        file = _take_name(draft, names)
    if is_durable:
        sync(file)  # An equal one may be somebody's fresh copy.
        sync(folder)
    return file


def _take_name(draft: Path, names: Iterable[str]) -> Path:
    for file in map(draft.with_name, names):
        try:
            file.touch(exist_ok=False)
        except FileExistsError:
            if file.is_file() and filecmp.cmp(draft, file, shallow=False):
                return file
        else:
            return draft.replace(file)
    raise FileExistsError(f"no name is free in {draft.parent}")
