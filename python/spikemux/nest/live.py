"""Carries out a script's Simulates with one program that lives until ResetKernel.

The model of the first Simulate and the transcript give every result. So wherever the program is not at the
script's clock, as after a Ctrl-C, in a forked child or after a fault, another is started and taken there.

If the runs are kept, `run-N` is the script's Nth trial, and that other program goes on in the same folder,
as in a later job. A script that asks something else after an undone call gets a folder beside it, `run-N.2`.
"""

import errno
import re
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from multiprocessing.util import Finalize
from pathlib import Path
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from ..errors import InputError, RunStopped, SpikemuxError, UnsupportedError
from ..interrupts import handlers_put_off, uninterrupted
from ..model import Model, Table
from ..program import PathLike, as_options
from ..runs import Run
from ..sigterm import sigterm_passed_on_to
from .arrivals import NO_SAMPLES, Arrivals
from .boundary import turn
from .edits import edit_between
from .errors import Mistake, say, unsupported
from .last_spikes import LastSpikes
from .messages import EDIT, Request, advance, read_state
from .model_files import ModelFiles, refusals_at_script_lines
from .nodes import Nodes
from .options import Options
from .parting_edit import PartingEdit
from .patches import Patch
from .pending import on_trial
from .recollection import AnswersEnded, OtherScript, Recollection, UnusableRun
from .scratch import Scratch
from .server import Command, Server
from .settings import Settings
from .side_folders import SideFolders
from .stimuli import with_stimulus_tables
from .transcript import Transcript
from .windows import MOST_STEPS
from .written_ids import with_nest_ids

MOST_RETRIES = 2  # Of one call, on the same machines.
RETRY_PAUSE_S = 10  # Before each but the first, since a disk's or a port's fault may last for a while.
EDIT_NAME = "the change"  # In the program's messages.
RESUME_ADVICE = re.compile(r"\nspikemux: to go on: .*")  # It is of no use for a temporary folder.
# A kept run remembers these, but a later job has only the machines and options of its own command.
BARE_LAYOUT = {"hosts": "localhost", "racks": "none", "spares": 0, "evict_after": "never"}

Result = TypeVar("Result")


def is_disks_fault(error: BaseException, is_restart: bool) -> bool:
    """An error without a number is the script's own, such as the TimeoutError of its alarm."""
    number = error.errno if isinstance(error, OSError) else None
    return number == errno.EIO or (is_restart and bool(number))


class Script(Protocol):
    """What it has set so far, also since its last Simulate."""

    nodes: Nodes

    def present_model(self, pending: ExitStack) -> tuple[Table, Table]:
        """With the new state of its neurons."""

    def with_present_synapse_types(self, document: Table) -> Table: ...


class LiveRun:
    def __init__(self, options: Options, settings: Settings, script: Script) -> None:
        self._script = script
        self._options = options
        self._settings = settings
        self._first: Table = {}  # The model of the first Simulate ...
        self._latest: Table = {}  # ... and of the last.
        self._listed_draws: Table | None = None  # Of the first.
        self._slice_steps = 1
        self._transcript: Transcript | None = None
        self._arrivals: Arrivals | None = None
        self._server: Server | None = None
        self._is_in_step = False
        self._folder = Path()
        self.is_kept = False
        self._number = 0  # Of its trial, once that has been started.
        self._sides = SideFolders()  # Of that trial.
        self._is_ending = False
        self._has_undone_call = False  # So that folder may be ahead of the script, with that call's changes.
        self._is_spoilt = False  # That folder lacks changes or answers before its saved step.
        self._keeps_questions = False  # On the way to the next folder.
        self._has_simulated = False  # A program of this process, in that folder.
        self._own_folder: Path | None = None  # The last that this process has begun.
        self._accepts_loss = False  # In the present call.
        self._scratch: Scratch | None = None
        self._parting_edit = PartingEdit()
        self._at_exit: Finalize | None = None

    def advance(
        self, document: Table, state: Table, last_step: int, slice_steps: int, pending: ExitStack
    ) -> Arrivals:
        if last_step >= MOST_STEPS:
            raise unsupported(f"simulating {MOST_STEPS:,} steps or more")
        now = self._settings.step
        if now == 0:  # An earlier Simulate may have failed.
            self._is_in_step, self._transcript = False, Transcript()
            self._first, self._latest, self._slice_steps = document, document, slice_steps
            self._listed_draws = self._settings.listed_draws.table(document["simulation"]["seed"])
        requests, replies = self._send_after_edit(document, state, [advance(last_step)], is_whole=True)
        self._has_undone_call = False
        earlier = self._arrivals.samples_after(now - slice_steps) if self._arrivals else NO_SAMPLES
        arrivals = Arrivals(replies, document["recorder"], earlier)
        pending.enter_context(self._parting_edit.being_sent())
        pending.enter_context(self._noting(requests, document, arrivals))
        return arrivals

    def _send_after_edit(
        self, document: Table, state: Table, then: list[Request], is_whole: bool
    ) -> tuple[list[Request], list[bytearray]]:
        """Whatever changes the run comes here, so that it meets the script's present model.

        Returns all requests that it has sent, and the replies to the last.
        """
        self._keep_spikes_for(document["simulation"]["longest_tau_plus"])

        def send(text: str) -> tuple[list[Request], list[bytearray]]:
            if is_whole:
                self._parting_edit.before_sending(self._settings.step, text)
            requests = [Request(EDIT, text.encode()), *then] if text else then
            return requests, self._send(requests) if requests else []

        edit = partial(edit_between, self._latest, document, state, self._settings, self._script.nodes)
        try:
            return send(edit(is_brief=True))
        except InputError:
            if not self._is_in_step:
                raise
            with refusals_at_script_lines(EDIT_NAME, text := edit(is_brief=False)):
                return send(text)

    @contextmanager
    def _noting(self, requests: list[Request], document: Table, arrivals: Arrivals | None) -> Iterator[None]:
        """Unless the block ends well, the server is ahead of the script, and will be replaced."""
        assert self._transcript is not None
        with self._transcript.adding(requests):
            yield
        self._latest, self._arrivals, self._is_in_step = document, arrivals, True

    def spike_count(self) -> int:
        assert self._arrivals is not None
        return self._arrivals.fired

    def state(self, ids: NDArray[Any], key: str, term: int = 0) -> NDArray[Any]:
        return np.frombuffer(self.read(read_state(ids, key, term)))

    def last_spikes(self) -> LastSpikes:
        if not (self._is_in_step and self._server):
            self._retrying(self._catch_up)
        assert self._server is not None
        return self._server.last_spikes

    @handlers_put_off()
    def read(self, request: Request) -> bytearray:
        [reply] = self._send([request])
        self._is_in_step = True
        if self.is_kept:  # Its folder may have to get this answer again.
            assert self._transcript is not None
            with self._transcript.adding([request]):
                pass
        return reply

    @handlers_put_off()
    def change(self, requests: list[Request]) -> None:
        """Of learned weights, which the program checks against their synapse type and nothing else."""
        self._edit(self._script.with_present_synapse_types(self._latest), {}, requests, is_whole=False)
        self._parting_edit.restart_count()  # Or a loop of these would mark a run that lacks nothing.

    def _edit(self, document: Table, state: Table, then: list[Request], is_whole: bool) -> None:
        requests, _ = self._send_after_edit(document, state, then, is_whole)
        with uninterrupted(), self._noting(requests, document, self._arrivals):
            pass

    def leave_changes(self) -> None:
        """For a kept run. To send each at once would rebuild synapses and take streams of noise each time."""
        step, parting, text = self._settings.step, self._parting_edit, None
        parting.note_change(step)
        is_behind = self._has_undone_call or not self._is_in_step
        try:
            if parting.count_change(step) or is_behind:
                text = self._unsent_changes()
            # After an undone call, the run is ahead of the script, and has that call's changes.
            if (is_behind or not self._is_in_step) and (text != "" or parting.exists_at(step)):
                with suppress(InputError, Mistake):
                    self._retrying(self._leave_undone_call)
        finally:
            parting.leave(step, text)
        self._take_over_if_ahead()

    def leave_patch(self, patch: Patch) -> None:
        """The same, in a time that does not grow with the changes before it."""
        step, parting = self._settings.step, self._parting_edit
        if (text := patch.text(self._latest, parting.arrays_at(step))) == "":
            return
        text = text and text + self._settings.listed_draws.end_of_edit(self._latest)
        if self._has_undone_call or not (self._is_in_step and text and parting.extend(step, text)):
            return self.leave_changes()
        parting.note_change(step)
        self._take_over_if_ahead()

    def _take_over_if_ahead(self) -> None:
        """Only the program can store a change that the earlier start may not have made."""
        earlier = self._server.earlier if self._server and self._is_in_step else None
        if earlier is None or earlier.has_simulated_further:
            return
        if not (earlier.has_finished and self._parting_edit.is_within_end_of(self._folder)):
            self._retrying(self._take_over)

    @handlers_put_off()
    def _take_over(self) -> None:
        with self._caught_up() as server:
            if not server.is_behind_earlier:  # A fault may have brought it newer answers.
                server.require_whole_log()
            self._is_in_step = True

    def _leave_undone_call(self) -> None:
        self._catch_up()
        if self._server and self._server.is_behind_earlier and self._has_undone_call:
            self._step_aside()
            self._catch_up()
        self._has_undone_call = False

    def _unsent_changes(self) -> str | None:
        """As an edit. None for a faulty model, which the next change may mend."""
        with suppress(InputError, Mistake), on_trial() as pending:
            document, state = self._script.present_model(pending)
            text = edit_between(
                self._latest, document, state, self._settings, self._script.nodes, is_brief=True
            )
            self._keep_spikes_for(document["simulation"]["longest_tau_plus"])
            return text
        return None

    @handlers_put_off()
    def _catch_up(self) -> None:
        with self._caught_up():
            self._is_in_step = True

    def close(self) -> None:
        """A kept run ends at the script's clock, with all that the script has changed."""
        if not turn().acquire(blocking=False):  # The script has ended while a daemon thread is in a call.
            if server := self._server:
                server.terminate()
            return
        try:
            server = self._server
            if (
                self.is_kept
                and self._is_in_step
                and server
                and server.is_open
                and not server.is_behind_earlier
            ):
                self._end_kept_run()
        finally:
            turn().release()
            self._dismiss()

    def _end_kept_run(self) -> None:
        self._is_ending = True
        try:
            with ExitStack() as pending:
                self._edit(*self._script.present_model(pending), [], is_whole=True)
        except (InputError, Mistake) as refusal:
            self._retrying(self._finish)
            raise UnsupportedError(
                f"{self._folder} lacks changes that the script made after its last Simulate: {refusal}"
            ) from None
        self._parting_edit.leave(self._settings.step, "")
        self._parting_edit.note_end(self._settings.step)
        self._retrying(self._finish)
        self._parting_edit.note_end(self._settings.step)  # A program that has only now started removes it.

    def _finish(self) -> None:
        with self._caught_up() as server:
            if server.is_behind_earlier:
                return
            # Only a start gives a new disk its copies, without which the next loss would be the run's.
            crew, is_whole = self._options.crew, server.earlier and server.earlier.is_whole_run()
            if is_whole and (not crew or crew.has_all_disks_of(self._folder)):
                return
            try:
                server.require_whole_log()
                server.finish()
            except InputError as refusal:
                if not is_whole or self._sides.is_visiting:
                    raise
                say(f"{self._folder} has its results, but these machines cannot renew its copies: {refusal}")
            except RunStopped:  # It may have been killed with only its exit left to do.
                if Run(self._folder).status().state != "finished":
                    raise

    def _keep_spikes_for(self, tau_plus: float | None) -> None:
        """A longer one needs spikes that the server has forgotten."""
        if tau_plus != self._first["simulation"]["longest_tau_plus"]:
            self._take_over_if_ahead()  # An earlier start may have been killed before it had ended this run.
            self._parting_edit.note_end(self._settings.step)
            self._is_in_step, self._number = False, 0
            self._first = self._first | {
                "simulation": self._first["simulation"] | {"longest_tau_plus": tau_plus}
            }

    def _send(self, requests: list[Request]) -> list[bytearray]:
        """Returns the replies to the last."""
        return self._retrying(partial(self._send_once, requests))

    def _note_undone_call(self) -> None:
        """Between two calls, nothing else leaves the server out of step within a trial."""
        if self._number and not self._is_in_step and self._options.out:
            self._has_undone_call = True

    def _may_step_aside_for(self, error: BaseException) -> bool:
        """A folder beside the trial's may be that of another start's detour, or of its start anew."""
        if self._is_spoilt and self._has_run_in(self._sides.side + 1):
            return True
        is_new = isinstance(error, OtherScript) and error is not self._options.earlier_start.refusal
        return is_new and (self._has_undone_call or self._sides.side > 1)

    def _step_aside(self, replaces_folder: bool = False) -> None:
        """If so, a later job can have its answers only from the new one, which must get all questions."""
        self._dismiss()
        self._keeps_questions = replaces_folder
        self._sides.step_aside()
        self._has_undone_call = self._has_simulated = False

    def _has_run_in(self, side: int) -> bool:
        return (self._folder.with_name(self._name(side)) / "run.json").exists()

    def _look_aside(self, step: int) -> None:
        """Before the program goes on after the folder's answers, which end at that step."""
        may_look = not (self._is_ending or self._is_spoilt) and self._options.earlier_start.is_ours()
        self._sides.on_last_answer(
            0 if self._is_spoilt else step, lambda side: may_look and self._has_run_in(side)
        )

    def _retrying(self, action: Callable[[], Result]) -> Result:
        failures: list[int] = []  # Each as the number of its run's machines.
        self._accepts_loss = False
        self._note_undone_call()
        while True:
            try:
                return action()
            except BaseException as error:
                server = self._server if self._server and self._server.has_started else None
                has_ended = bool(server and not server.is_open)
                has_answered = self._is_in_step or bool(server and server.has_answered)
                if not self._is_in_step:  # It must not go on computing for nobody.
                    self._dismiss()
                if isinstance(error, InputError) and not has_answered:
                    if not self._gets_past_refusal(error, bool(server), bool(failures)):
                        raise
                elif not self._outlasts(error, server, has_ended, failures):
                    raise

    def _gets_past_refusal(self, error: InputError, is_programs: bool, follows_fault: bool) -> bool:
        """For a start that is refused."""
        if self._sides.is_visiting and isinstance(error, UnusableRun):
            self._dismiss()
            self._keeps_questions = self._sides.move_on()
            if self._keeps_questions and self._transcript:  # Home must store those of the visit too.
                self._transcript.recall_questions()
        elif self._may_step_aside_for(error):
            self._step_aside(replaces_folder=self._is_spoilt)
        elif not (follows_fault and self._has_simulated):
            if isinstance(error, UnusableRun):  # No further run may begin if the script catches it.
                self._options.earlier_start.refusal = error
            elif self._settings.step == 0 and not self._holds_run():
                self._number = 0  # A refused model counts as a trial, so a later job meets it again.
            return False
        elif is_programs and not self._accepts_loss:  # Nobody but this script has gone on with the run.
            self._accepts_loss = True
            say(f"a fault has cost saved steps of {self._folder}, which are simulated again")
        else:
            self._step_aside(replaces_folder=True)
            say(f"a fault has spoilt {self._folder}, so the simulation starts anew beside it: {error}")
        return True

    def _outlasts(
        self, error: BaseException, server: Server | None, has_ended: bool, failures: list[int]
    ) -> bool:
        """Whether to try again after a fault, which it then adds to the `failures`."""
        crew, was_killed = self._options.crew, server and server.was_killed
        machines = crew.machines if crew else 1
        is_last = failures.count(machines) == MOST_RETRIES
        if isinstance(error, AnswersEnded):
            may_pass = True
        elif server and isinstance(error, RunStopped):
            if not self.is_kept:
                error.args = (RESUME_ADVICE.sub("", str(error)),)
            may_pass = bool(was_killed or (crew and not (has_ended and crew.was_stopped)))
        elif (may_pass := is_disks_fault(error, is_restart=bool(failures) and not server)) and is_last:
            raise RunStopped(f"the simulation cannot go on after a fault: {error}") from error
        if is_last or not may_pass:
            return False
        failures.append(machines)
        if failures.count(machines) > 1 and not was_killed:
            time.sleep(RETRY_PAUSE_S)
        if server and not self.is_kept and self._settings.step > 0:
            say("a fault has ended the simulation, which starts anew")
        return True

    @contextmanager
    def _caught_up(self) -> Iterator[Server]:
        is_behind = not (self._is_in_step and self._server and self._server.is_open)
        self._is_in_step = False
        server = self._start() if is_behind or self._server is None else self._server
        assert self._transcript is not None
        server.echoes = bool(self._options.progress or self._settings.values["print_time"])
        with sigterm_passed_on_to(server.terminate), refusals_at_script_lines(self._model_file):
            if is_behind:
                for request in self._transcript:
                    deque(server.ask(request), 0)
                if self.is_kept and server.has_started:
                    self._parting_edit.move_to(self._folder)
            yield server

    def _send_once(self, requests: list[Request]) -> list[bytearray]:
        with self._caught_up() as server:
            try:
                replies = list(server.ask(requests[0]))
            except UnusableRun:
                raise
            except InputError:  # A refusal changes nothing.
                self._is_in_step = server.is_open and not server.awaits_machines
                raise
            for request in requests[1:]:
                replies = list(server.ask(request))
        return replies

    def _start(self) -> Server:
        if self._options.earlier_start.refusal:
            raise self._options.earlier_start.refusal
        is_child = self._scratch is not None and not self._scratch.is_own
        self._dismiss()
        scratch = self._scratch = Scratch()
        model = Model()
        nodes = self._script.nodes
        model.document = with_nest_ids(with_stimulus_tables(self._first, self._settings), nodes)
        model.document["listed_draws"] = self._listed_draws
        self._model_file: Path = ModelFiles(nodes).save_temporary(model, scratch.path)
        if not (self._number or is_child):
            self._number, self._sides = self._options.next_run_number(), SideFolders()
            self._has_undone_call = self._has_simulated = False
        kept = None if is_child else self._options.out
        name, self._is_spoilt = self._name(self._sides.side), False
        before, self._folder = self._folder, kept / name if kept else scratch.path / "run-1"
        if self._transcript and self._folder != before and not self._keeps_questions:
            self._transcript.drop_questions()
        self._keeps_questions = False
        self.is_kept = kept is not None
        if not self._holds_run():
            self._own_folder = self._folder
        earlier = self._recollect() if self._may_return() and self._holds_run() else None
        self._is_spoilt = bool(earlier and earlier.lack)
        last_spikes = LastSpikes(nodes.neurons, self._settings.file_ms(1))
        with uninterrupted():
            self._server = Server(self._command, last_spikes, earlier, self._look_aside)
            self._at_exit = Finalize(None, self.close, exitpriority=0)
        if earlier and earlier.lack and not self._options.crew:
            raise UnusableRun(earlier.lack)
        if not earlier or earlier.lack:
            self._server.start()
        return self._server

    def _name(self, side: int) -> str:
        return f"run-{self._number}" + (f".{side}" if side > 1 else "")

    def _may_return(self) -> bool:
        return self.is_kept and (self._options.earlier_start.is_ours() or self._folder == self._own_folder)

    def _holds_run(self) -> bool:
        return self.is_kept and (self._folder / "run.json").exists()

    def _recollect(self) -> Recollection:
        options = {"slice": self._slice_steps, "timeout": self._options.run_options.get("timeout")}
        options["accept_earlier_results"] = "accept_earlier_results" in self._options.consent
        with refusals_at_script_lines(self._model_file):
            return Recollection(self._folder, self._model_file, options)

    @contextmanager
    def _command(self, place: Table) -> Iterator[Command]:
        """With a `place`, the script goes on there with the run in its folder.

        If that has no answers, the program only gets the other machines' files, and ends with a fault.
        """
        assert self._scratch is not None
        given = {key: value for key, value in self._options.run_options.items() if value is not None}
        options = given | {"slice": self._slice_steps, "temporary": not self.is_kept} | place
        run_id, resumes = options.pop("script_run", 0), bool(place)
        if crew := self._options.crew:
            layout, is_held = crew.begin_run(
                self._folder, run_id, self._model_file if self._may_return() else None
            )
            options, resumes = options | layout, resumes or is_held
        if resumes:
            options = (
                BARE_LAYOUT | options | {"accept_lost_steps": self._accepts_loss} | self._options.consent
            )
        if place.get("asked_entries"):
            self._parting_edit.take_over(self._folder)
        if place.get("asked_entries") or not resumes:
            self._options.earlier_start.settle_files()
        words: list[PathLike] = ["resume"] if resumes else ["serve", self._model_file, "--out"]
        with self._options.holding_kept_runs() as held:
            yield Command(
                [*words, self._folder, *as_options(options)],
                self._scratch.holders + held,
                crew.check_start if crew else None,
            )

    def _dismiss(self) -> None:
        server, self._is_in_step = self._server, False
        self._has_simulated |= bool(server and server.has_answered and self.is_kept)
        self._parting_edit.move_to(None)
        try:
            if server and self.is_kept:
                server.terminate()
                with suppress(SpikemuxError):  # The script hears of whatever went wrong.
                    server.finish()
        finally:  # A second Ctrl-C does not wait for the save.
            if server:
                server.kill()
        self._server = None
        if server and server.has_started and self._options.crew:
            self._options.crew.dismiss_run(self._folder)
        if self._at_exit:
            self._at_exit.cancel()
        if self._scratch and self._scratch.is_own:
            self._scratch.remove()
