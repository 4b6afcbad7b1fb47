"""What a script has asked of its kept run in an earlier start, with the answers.

`spikemux answers` writes them as parts. After the head, each is a change of the log or a question, and the
replies to that follow it. See src/launch/serving/recollection.hpp.
"""

import os
import signal
import struct
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from io import BufferedReader, FileIO
from pathlib import Path

from ..errors import InputError, RunStopped, error_for
from ..forks import no_fork
from ..model import Table
from ..program import as_options, file_for_messages
from .detached import exit_status_in, has_news, start_detached
from .errors import script_line
from .listed_draws import END_OF_EDIT
from .messages import ADVANCE, DONE, EDIT, Request
from .orders import without_runs
from .packing import unpacked

HEAD, CHANGE, QUESTION, REPLY, END, LACK = range(6)
PART = struct.Struct("<IIQ")


class UnusableRun(InputError):
    """No script can go on with it."""


class AnswersEnded(RunStopped):
    """Their process was killed, or has met a disk's fault."""


class OtherScript(UnusableRun):
    """The script asks something else than it did before."""

    def __init__(self, folder: Path, difference: str) -> None:
        super().__init__(
            f"{folder} already holds a run of an earlier start, and {difference}. Nothing in it was changed. "
            "Give the script its earlier text, seeds and input, or choose another --out"
            + _old_numbering(folder)
        )


class Recollection:
    """It changes nothing in the folder. `options` are those of `spikemux answers`."""

    def __init__(self, folder: Path, model_file: Path, options: Table) -> None:
        self._folder, self._owner = folder, os.getpid()
        self.asked_entries = 0  # Of the log.
        self._refusal: OtherScript | None = None
        with ExitStack() as stack:
            self._start(["answers", model_file, "--out", folder, *as_options(options)], stack)
            self._part, self._code, self._body = HEAD, 0, bytearray()
            self._take()
            is_same, self.run_id, self._simulated_entries, self.has_finished = struct.unpack(
                "<4Q", self._take()
            )
            if not is_same:
                raise OtherScript(folder, _other_network(model_file, folder / "model"))
            self.lack = self._body.decode(errors="replace") if self._part == LACK else ""  # Of the files.
            self._close = stack.pop_all().close

    def _start(self, arguments: list[str | Path], stack: ExitStack) -> None:
        self._messages = stack.enter_context(file_for_messages())
        with no_fork:
            ours, theirs = os.pipe()
            self._pipe = stack.enter_context(BufferedReader(FileIO(ours), 1 << 16))
            try:
                self._control, group = start_detached([*arguments, "--to", theirs], self._messages, (theirs,))
            finally:
                os.close(theirs)
        stack.enter_context(self._control)

        @stack.callback
        def end_program() -> None:
            if self._control.fileno() >= 0 and not has_news(self._control, 0):
                with suppress(ProcessLookupError):
                    os.killpg(group, signal.SIGKILL)

    @property
    def is_open(self) -> bool:
        """Not in a forked child."""
        return self._owner == os.getpid()

    def close(self) -> None:
        if self.is_open:
            self._owner = 0
            self._close()

    @property
    def has_simulated_further(self) -> bool:
        return bool(self.asked_entries < self._simulated_entries)

    def is_whole_run(self) -> bool:
        """Whether that has finished with just the changes that were asked again. It drops all questions."""
        while self._part in (QUESTION, REPLY):
            self._take()
        return self.has_finished and self._part == END

    def replies(self, request: Request) -> Iterator[tuple[int, bytearray]]:
        """With their kinds. There are too few if the earlier start had got no further.

        Questions that are not asked again change nothing. Nor does any request after the last advance bind
        the script, since one that is ended early sends what it has changed so far.
        """
        if self._refusal:
            raise self._refusal
        while self._part in (QUESTION, REPLY) and not self._is_next(request):
            self._take()
        if not self._is_next(request):
            if self.has_simulated_further:
                self._refusal = OtherScript(self._folder, f"{script_line()} {self._difference(request)}")
                raise self._refusal
            return
        is_change = self._part == CHANGE
        self.asked_entries += is_change
        self._take()
        if is_change and request.verb != ADVANCE:
            yield DONE, bytearray()
        while self._part == REPLY:
            yield self._code, self._take()

    def _is_next(self, request: Request) -> bool:
        if self._part not in (CHANGE, QUESTION) or self._code != request.verb:
            return False
        return self._body == request.body or (
            request.verb == EDIT and _mean_the_same(self._body, request.body)
        )

    def _difference(self, request: Request) -> str:
        if not request.is_logged:
            return "reads something that was not read then"
        if request.verb == self._code == ADVANCE:
            return "simulates for another time than it did then"
        return "makes or follows other changes than it did then"

    def _take(self) -> bytearray:
        """Gives the body of the next part, and reads the one after it."""
        body = self._body
        self._part, self._code, size = PART.unpack(self._read(PART.size))
        self._body = self._read(size)
        return body

    def _read(self, size: int) -> bytearray:
        if self._pipe.readinto(part := bytearray(size)) == size:
            return part
        status = exit_status_in(self._control.recv(16))
        self._messages.seek(0)
        error = error_for(status, self._messages.read().decode(errors="replace"))
        if isinstance(error, InputError | RunStopped):
            raise (UnusableRun if isinstance(error, InputError) else AnswersEnded)(str(error))
        raise error


def _old_numbering(folder: Path) -> str:
    """Up to 0.10.0, a fault led to a further folder with the same model."""
    with suppress(OSError, ValueError):
        before = folder.with_name(f"run-{int(folder.name.removeprefix('run-')) - 1}")
        ours, theirs = (
            _without_comments((each / "model/model.toml").read_bytes()) for each in (folder, before)
        )
        if ours == theirs:
            return (
                f". But if spikemux 0.10.0 or earlier began {folder.name} after a fault in {before.name}, "
                f"move {folder.name} away on each machine, and give each later folder the number before"
            )
    return ""


def _mean_the_same(stored: bytearray, edit: bytes) -> bool:
    if _without_comments(stored) == _without_comments(edit):
        return True
    return _without_comments(unpacked(bytes(stored))) == _without_comments(unpacked(without_runs(edit)))


def _without_comments(text: bytes | bytearray) -> list[bytes]:
    """Those name the script's lines, which may have moved. So do an edit's listed draws."""
    return [line for line in END_OF_EDIT.sub(b"", text).split(b"\n") if not line.startswith(b"#")]


def _other_network(model_file: Path, kept: Path) -> str:
    """Names the lines of the first section that the kept model lacks, if that can be told."""
    with suppress(OSError):
        earlier = [_without_comments(each) for each in (kept / "given.toml").read_bytes().split(b"\n\n")]
        for section in model_file.read_bytes().split(b"\n\n"):
            comments = [line[2:] for line in section.split(b"\n") if line.startswith(b"# ")]
            if comments and b"\nfile = " not in section and _without_comments(section) not in earlier:
                return f"{comments[0].decode(errors='replace')} builds another network than it did then"
    return f"{script_line()} simulates another network or seed than it did then"
