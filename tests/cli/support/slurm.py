"""Tasks and jobs, with stand-ins for Slurm's commands."""

import os
import re
import signal
import sys
from pathlib import Path

from lab import ENDLESS, MODEL, PROGRAM, ROOT, Command, Lab, send, until
from mpi import OPEN_MPI

RUN = ("run", MODEL, "--out", "run", "--audit", "--threads", 1, "--duration", 50)

# A watcher's step only leaves its last word, which is its script, in the file watcher-NODE, and its
# first line of input in sign-NODE.
NOTE_WATCHER = (
    'if [ "$1" = --job-name=watcher ]; then for word; do case $word in --nodelist=*) node=${word#*=};; esac; '
    'done; head -1 > "sign-$node"; printf %s "$word" > "new-$node"; exec mv "new-$node" "watcher-$node"; fi; '
)
COMMANDS = {
    # The n-th step only prints the file failure-n, if there is one.
    "srun": NOTE_WATCHER + 'case "$*" in --job-name=marker*) mkdir -p run; : > run/is-shared; exit;; '
    '*--export=ALL*" bash -c "*) while [ "$1" != bash ]; do shift; done; '
    'cd other-node && "$@" | sed "s/^/1: /"; exit;; esac; '
    'echo "$*" >> steps; if [ -e warn ]; then trap "" USR1; kill -USR1 $PPID; sleep 1; fi; '
    'if cat "failure-$(wc -l < steps)" >&2 2>&-; then exit "${FAILURE_STATUS:-137}"; fi; '
    'while [ "$1" != spikemux ]; do shift; done; echo $$ > step; '
    'if [ "$LOST_AT_THE_END" ]; then "$@" --duration 1000; exec sleep 600; fi; exec "$@"',
    "squeue": 'case "$*" in *%N) exec sed "s/^/7 /" nodes;; *%e) exec sed "s/^/7 /" end;; '
    '*"%i %T %N %B") exec head -1 answers;; '
    "*=JobID,RestartCnt) exec cat restarts 2>/dev/null;; esac; "
    '[ "$*" = "--noheader --all --array --states=all --jobs=7 --format=%A %i %T %r" ] && '
    '! rm fault 2>/dev/null && [ -z "$SQUEUE_PARTITION" ] && sed "s/$/ $(cat state)/" queue',
    "scontrol": 'if [ "$1" = show ]; then echo "$3" | tr , "\\n"; else echo "$@" >> requeued; fi',
}
SRUN = NOTE_WATCHER + f'exec "{sys.executable}" "{Path(__file__).with_name("srun.py")}" "$@"'
HANG = "kill -STOP $$"


def start_task(
    lab: Lab, task: int, tasks: int, *words: object, through: tuple[str, ...] = (), **more: object
) -> Command:
    step = {"SLURM_PROCID": task, "SLURM_STEP_NUM_TASKS": tasks, "SLURM_STEP_NUM_NODES": 1} | more
    return lab.start(
        *words, through=through, env=os.environ | {key: str(value) for key, value in step.items()}
    )


class Job(Command):
    def __init__(self, lab, *options, start=MODEL, nodes="abc", plugin="none", cwd=".", **variables):
        """`cwd` is what the script's own node sees in place of the lab."""
        if not (lab.path / "srun").exists():
            for name, text in (COMMANDS | {"srun": SRUN}).items():
                (lab.path / name).write_text(f'#!/bin/sh\ncd "{lab.path}"\n{text}\n')
                (lab.path / name).chmod(0o755)
            (lab.path / "queue").write_text("7 7\n")
            (lab.path / "state").write_text("RUNNING None\n")
        slurm = {
            "PATH": f"{lab.path}:{Path(PROGRAM).parent}:{os.environ['PATH']}",
            "SLURM_JOB_ID": "7",
            "SLURM_MPI_TYPE": plugin,
            "SLURM_JOB_NODELIST": ",".join(nodes),
            "SLURM_TASKS_PER_NODE": f"1(x{len(nodes)})",
        }
        words = ("env", f"--chdir={cwd}", "bash", ROOT / "examples/slurm/job.sh", start, "run", *ENDLESS)
        words += ("--checkpoint-every", 30, "--timeout", 6, *options)
        super().__init__(lab, [*map(str, words)], "run", env=os.environ | OPEN_MPI | slurm | variables)
        lab.commands.append(self)
        lab.callback(send, [-self.pid], signal.SIGKILL)

    def signal_task(self, node, number):
        send([int((self.lab.path / f"pid-{node}").read_text())], number)

    def left_out(self):
        return re.findall(r"job\.sh: leaving out (\w+)", self.log)

    def when_gone_on(self, times=1):
        until(lambda: self.log.count("job.sh: going on") >= times or self.process.poll() is not None)
        assert self.log.count("job.sh: going on") >= times

    def goes_on_without(self, *nodes, attempts=1):
        self.when_gone_on(attempts)
        assert self.left_out() == list(nodes)
        self.when_saved_again()
        assert self.left_out() == list(nodes)
