"""The changes since the last Simulate, left where the program finds them if a signal ends the script."""

import os
import struct
from pathlib import Path

VARIABLE = "SPIKEMUX_PARTING_EDIT"  # See src/launch/serving/client.hpp.


class PartingEdit:
    def __init__(self) -> None:
        self._file: Path | None = None
        self._content = b""

    def move_to(self, folder: Path) -> dict[str, str]:
        """Returns the environment for the program that is to find it there."""
        self._file = folder / "parting-edit"
        self._write(self._content)
        return {VARIABLE: str(self._file)}

    def leave(self, step: int, text: str) -> None:
        content = struct.pack("<I", step) + text.encode() if text else b""
        if content != self._content:
            self._write(content)

    def _write(self, content: bytes) -> None:
        if self._file:
            with open(draft := self._file.with_suffix(".new"), "wb") as file:
                if content:  # Or ext4 would write the file to its disk as it is renamed.
                    os.posix_fallocate(file.fileno(), 0, len(content))
                file.write(content)
            draft.replace(self._file)
            self._content = content
