"""Tells the further files of `--write-model`, whose names the user has not chosen, from the user's own."""

import hashlib
import os
from pathlib import Path

from ..errors import InputError
from ..saving import replace_text

MARK = b"# --write-model may replace this file for as long as it is unchanged: "


def _digest(file: Path, text: bytes) -> bytes:
    return hashlib.sha256(os.fsencode(file.name) + b"\0" + text).hexdigest()[:16].encode() + b"\n"


def mark_as_written(file: Path) -> None:
    text = file.read_bytes() + b"\n"
    replace_text(file, (text + MARK + _digest(file, text)).decode())


def refuse_users_file(file: Path) -> None:
    text, _, digest = (file.read_bytes() if file.is_file() else b"").rpartition(MARK)
    if file.exists() and digest != _digest(file, text):
        raise InputError(
            f"the script's changes need the further model {file}, but a file of that name has other content "
            "than --write-model gave it; move that away, or give --write-model another name"
        )
