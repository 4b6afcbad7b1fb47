"""`python -m spikemux.nest SCRIPT`: runs a PyNEST script, in which `import nest` gives this package."""

import argparse
import atexit
import glob
import os
import sys
import threading
import traceback
from contextlib import ExitStack
from itertools import dropwhile, takewhile
from pathlib import Path
from typing import NoReturn

from ..errors import InputError, RunStopped, SpikemuxError, UnsupportedError
from ..program import call
from .boundary import noting_refusals
from .crew import Crew, serve_first_machine
from .errors import PACKAGE, Mistake, ResultsNeeded, say
from .kernel import current, start
from .main_module import run_as_main
from .options import Options
from .provision import provide
from .slurm_step import machines_of_tasks
from .workers import ON_PATH

RUN_OPTIONS = (
    "processes",
    "threads",
    "workers",
    "hosts",
    "host-index",
    "secret-file",
    "interface",
    "timeout",
    "evict-after",
    "spares",
    "witness",
    "racks",
    "checkpoint-every",
    "weights-every",
    "recover-within",
    "disk-budget",
)
TASK_COUNTS = ("OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS")


def parse_arguments() -> tuple[Options, list[str]]:
    parser = argparse.ArgumentParser(
        prog="python -m spikemux.nest",
        usage="%(prog)s [options] SCRIPT [ARGUMENTS]",
        description="Runs a PyNEST script on spikemux. All that follows SCRIPT is the script's own.",
        allow_abbrev=False,
    )
    goal = parser.add_mutually_exclusive_group()
    goal.add_argument(
        "--write-model", type=Path, metavar="FILE", help="write the model file, and simulate nothing"
    )
    goal.add_argument("--out", type=Path, metavar="DIR", help="keep the runs here")
    parser.add_argument(
        "--progress", action="store_true", help="show the program's lines, as nest.print_time does"
    )
    parser.add_argument(
        "--any-connection-order",
        action="store_true",
        help="let the script pick connections by position where NEST has no one order",
    )
    parser.add_argument(
        "--subprocesses",
        action="store_true",
        help="give this nest also to each Python that the script starts by a command",
    )
    parser.add_argument(
        "--wiring",
        choices=("by-target", "by-source"),
        help="by-source draws static synapses at each spike instead of storing them",
    )
    layout = parser.add_argument_group("as for `spikemux run`")
    for name in RUN_OPTIONS:
        layout.add_argument(f"--{name}", metavar="VALUE")
    layout.add_argument("--accept-lost-steps", action="store_true")
    layout.add_argument("--accept-earlier-results", action="store_true")
    parser.add_argument("command", nargs=argparse.REMAINDER, help=argparse.SUPPRESS)
    given = vars(parser.parse_args())
    command = given.pop("command")
    if not command or not Path(command[0]).is_file():
        parser.error(f"there is no script {command[0]}" if command else "name a script")
    if given.pop("subprocesses"):
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [ON_PATH, os.environ.get("PYTHONPATH")]))
    # An interactive shell or a batch script may only have inherited them, which the program can tell.
    if any(name in os.environ for name in TASK_COUNTS) and (tasks := int(call("tasks"))) > 1:
        if given["write_model"]:
            parser.error("start it once with --write-model, not by mpirun or srun")
        try:
            given |= {} if given["hosts"] else machines_of_tasks(tasks, given)
        except InputError as error:
            parser.error(str(error))
        except RunStopped as error:
            parser.exit(status_for(error), f"RunStopped: {error}\n")
        if not given["secret_file"]:
            parser.error(
                "a script on several machines needs --secret-file, with the same random text on each"
            )
    paths = {key: given[key] and Path(given[key]).absolute() for key in ("out", "write_model", "secret_file")}
    if given["witness"] not in (None, "", "auto") and "://" not in given["witness"]:
        paths["witness"] = Path(given["witness"]).absolute()
    given |= paths  # The script may change the working folder.
    out, model, progress, any_order, wiring = map(
        given.pop, ("out", "write_model", "progress", "any_connection_order", "wiring")
    )
    return Options(out, model, progress, given, any_order, wiring), command


def run_script(command: list[str]) -> None:
    provide(current().options, Path(command[0]))
    sys.argv = command
    run_as_main(command[0])


def script_frames(error: BaseException) -> list[traceback.FrameSummary]:
    """From the script down to its call into this package."""
    frames = traceback.extract_tb(error.__traceback__)
    in_script = dropwhile(lambda each: each.filename.startswith((PACKAGE, "<frozen")), frames)
    return list(takewhile(lambda each: not each.filename.startswith((PACKAGE, "<frozen")), in_script))


def refuse_to_replace(file: Path, script: Path) -> None:
    """A script that changes its network also gets models with a number after the name."""
    call("check-files", "--output", file)
    for model in (file, *file.parent.glob(f"{glob.escape(file.stem)}-[0-9]*{glob.escape(file.suffix)}")):
        if model.exists() and model.samefile(script):
            raise InputError(f"--write-model would replace the script {script}; choose another name")


def write_model(command: list[str]) -> None:
    """The script runs until it ends or needs results."""
    try:
        run_script(command)
    except SystemExit as end:
        if end.code:
            raise
    except ResultsNeeded as end:
        frame = script_frames(end)[-1]
        say(f"the script stops at {Path(frame.filename).name}:{frame.lineno}, where it needs the results")
    except SpikemuxError:
        raise
    except Exception:
        recorders = current().recorders.of_node.values()
        if current().settings.step == 0 or all(each.values["record_to"] != "ascii" for each in recorders):
            raise
        traceback.print_exc(limit=-1)
        say("the script stops here, probably since its recorders have written no files")
    writer = current().writer
    if not (summary := writer and writer.summary()):
        raise InputError("no model was written, since the script has simulated no neurons")
    say(summary)


def simulate(command: list[str]) -> None:
    options = current().options
    if options.has_several_machines:
        if (options.run_options["host_index"] or "").strip("0"):
            serve_first_machine(options.run_options, options.out, options.progress)
        options.crew = Crew(options.run_options, keeps_runs=options.out is not None)
        options.earlier_start.crew = options.crew
    run_script(command)


def status_for(error: SpikemuxError) -> int:
    return 2 if isinstance(error, InputError | Mistake) else 3 if isinstance(error, RunStopped) else 1


def carry_out(options: Options, command: list[str]) -> tuple[int, str]:
    """Returns the exit status, and the message of an error of spikemux's that has ended the script."""
    try:
        if options.write_model:
            refuse_to_replace(options.write_model, Path(command[0]))
        start(options)
        (write_model if options.write_model else simulate)(command)
    except SpikemuxError as error:
        sys.stdout.flush()
        if frames := script_frames(error):
            sys.stderr.writelines(["Traceback (most recent call last):\n", *traceback.format_list(frames)])
        kind = "UnsupportedError" if isinstance(error, UnsupportedError) else type(error).__name__
        print(f"{kind}: {error}", file=sys.stderr)
        return status_for(error), str(error)
    except SystemExit as end:
        if end.code is None or isinstance(end.code, int):
            return end.code or 0, ""
        print(end.code, file=sys.stderr)
    except Exception:
        sys.excepthook(*sys.exc_info())
    else:
        return 0, ""
    return 1, ""


def main() -> int:
    options, command = parse_arguments()
    noting = ExitStack()
    refusals = noting.enter_context(noting_refusals())

    def judge(status: int, last_words: str = "") -> int:
        noting.close()
        refusals.pop(last_words, None)
        if refusals:
            lines = "".join(f"\n  {line}: {message}" for message, line in refusals.items())
            say(f"the script went on after these refusals, so its results may not be NEST's:{lines}")
            status = 3 if status == 3 else 2
        if options.crew:
            options.crew.end(status % 256)
        return status

    process, leave = os.getpid(), os._exit

    failures = [0]  # As exit statuses.

    def finish_run() -> None:
        """Only now, since the script's threads and exit handlers may still use it."""
        try:
            current().close()
        except SpikemuxError as error:
            say(str(error))
            failures.append(status_for(error))

    def judge_and_leave(status: int) -> NoReturn:
        finish_run()
        leave(judge(status or failures[-1]) if os.getpid() == process else status)

    with noting:
        os._exit = judge_and_leave
        atexit.register(finish_run)
        status, last_words = carry_out(options, command)
        # The interpreter would do both next, but then their refusals could not change the status.
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
    os._exit = leave
    if os.getpid() == process:
        options.await_kept_runs()
    return judge(status or failures[-1], last_words)


if __name__ == "__main__":
    sys.exit(main())
