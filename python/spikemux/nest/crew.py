"""A script on several machines. The first runs it, and the others serve; see src/launch/crew/crew.hpp."""

import json
import os
import select
import socket
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from ..errors import RunStopped, SpikemuxError, error_for
from ..model import Table
from ..program import as_options, file_for_messages, program_path
from .detached import has_news, start_detached
from .errors import unsupported
from .scratch import Scratch

MOST_PACKET_BYTES = 1 << 18
MOST_FILES_IN_A_PACKET = 8  # The chief reads 64 kB, and a path may have 4 kB.


class Crew:
    """The script's link to the chief, which tells the other machines of each run."""

    def __init__(self, run_options: Table, keeps_runs: bool) -> None:
        self.machines = 0  # Of the latest run.
        self.was_stopped = False  # Whether that has ended on request.
        self._questions = 0
        self._options = as_options(run_options | {"keep": keeps_runs})
        self._memory = file_for_messages()
        self._start_chief()
        self._answer()

    def _start_chief(self) -> None:
        """Its shell replaces a killed one at once. If that is gone too, the script's next word does."""
        held = (self._memory.fileno(),)
        self._socket, _ = start_detached(["crew", *self._options, "--memory", *held], held=held, revives=True)

    def _replace_chief(self) -> None:
        with self._socket:
            self._start_chief()

    def begin_run(self, folder: Path, kept_id: int, model: Path | None) -> tuple[Table, bool]:
        """Waits for the other machines.

        Gives the options with which this one must start the run, and whether any machine already holds that.
        With a `model`, it may be one that only the others hold.
        """
        answer = self._ask({"begin": folder.name, "run": kept_id, "model": list(os.fsencode(model or ""))})
        self.machines, self.was_stopped = answer["machines"], False
        return dict(answer["options"]), answer["is_kept"]

    def has_all_disks_of(self, folder: Path) -> bool:
        """Of a finished run. It waits for the other machines."""
        return bool(self._ask({"find": list(os.fsencode(folder))})["has_all_disks"])

    def share_files(self, names: list[str], adds: bool) -> list[str]:
        """Gives those that the other machines know from an earlier job. With `adds`, they note all."""
        known = []
        for first in range(0, len(names), MOST_FILES_IN_A_PACKET):
            some = names[first : first + MOST_FILES_IN_A_PACKET]
            known += [
                some[at] for at in self._ask({"files": list(map(json.dumps, some)), "adds": adds})["known"]
            ]
        return known

    def check_start(self) -> None:
        """Raises if the run waits for a machine that will not come."""
        self._ask({})

    def dismiss_run(self, folder: Path) -> None:
        """Once it has ended on this machine."""
        if self._is_own:
            self.was_stopped = self._ask({"dismiss": list(os.fsencode(folder))})["was_stopped"]

    def end(self, exit_status: int) -> None:
        if self._is_own:
            with suppress(SpikemuxError):  # The script's own status stands.
                self._ask({"end": exit_status})
            with self._memory, self._socket, suppress(ConnectionError):
                while self._socket.recv(MOST_PACKET_BYTES):
                    continue

    @property
    def _is_own(self) -> bool:
        return self._socket.fileno() >= 0

    def _ask(self, question: Table) -> Table:
        if not self._is_own:
            raise unsupported("simulating, or reading state or weights, in a worker on several machines")
        try:
            return self._ask_once(question)
        except RunStopped:
            if not has_news(self._socket, 0, select.POLLHUP):
                raise
        self._replace_chief()
        return self._ask_once(question)

    def _ask_once(self, question: Table) -> Table:
        self._questions += 1
        with suppress(ConnectionError):
            self._send(question | {"number": self._questions})
        return self._answer()

    def _send(self, packet: Table) -> None:
        self._socket.send(json.dumps(packet).encode(), socket.MSG_NOSIGNAL)

    def _answer(self) -> Table:
        """To the last question. A Ctrl-C may have left earlier ones unread."""
        with suppress(ConnectionError):
            while (packet := self._socket.recv(MOST_PACKET_BYTES)).startswith(b"{"):
                answer: Table = json.loads(packet)
                if answer.get("number", self._questions) != self._questions:
                    continue
                if "error" in answer:
                    raise error_for(answer["status"], answer["error"])
                return answer
        raise RunStopped("the process that links the script to the other machines was killed")


def serve_first_machine(run_options: Table, out: Path | None, progress: bool) -> NoReturn:
    """The program takes this process's place."""
    options = run_options | {"out": out, "keep": out is not None, "progress": progress}
    if out is None:
        scratch = Scratch()
        options["out"] = scratch.path
        for descriptor in scratch.holders:
            os.set_inheritable(descriptor, True)
    os.execv(program_path(), [program_path(), "crew", *as_options(options)])
