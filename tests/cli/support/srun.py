"""Stands in for srun. It starts real tasks with the variables of their "nodes", and tells of their exits.

A task first runs the file `on-NODE`, if there is one, in its shell. For MPI, mpirun starts them.
All of the script's steps on a node, and not only its ranks, run the file `mount-NODE`.
If the file `late-NODE` names a fact, the task's exit is told of before that fact and all later lines.
"""

import os
import signal
import subprocess
import sys
from itertools import takewhile
from pathlib import Path

TASK = """
export SLURM_PROCID=${SLURM_PROCID:-${OMPI_COMM_WORLD_RANK:-$PMI_RANK}}
nodes=($NODES); node=${nodes[SLURM_PROCID]}
echo $$ > pid-$node
if [[ $SLURM_LABELIO ]]; then exec 2> >(sed -u "s/^/$SLURM_PROCID: /" | grep --line-buffered '' >&2); fi
if [[ -e late-$node ]]; then exec 2> held-$node; fi
if [[ -e on-$node ]]; then source on-$node; fi
if [[ -e mount-$node ]]; then source mount-$node; fi
exec "$@"
"""


def tell_of_exit(node, rank, words):
    lines, place = [], 0
    if (late := Path(f"late-{node}")).exists():
        lines = Path(f"held-{node}").read_text().splitlines(keepends=True)
        place = len(list(takewhile(lambda line: f"fact {rank} {late.read_text()}" not in line, lines)))
    lines.insert(place, f"srun: error: {node}: task {rank}: {words}\n")
    os.write(2, "".join(lines).encode())


def run_on_all_nodes(command):
    tasks_on_each = int(os.environ["SLURM_TASKS_PER_NODE"].partition("(")[0])
    for task, node in enumerate(os.environ["SLURM_JOB_NODELIST"].split(",") * tasks_on_each):
        prelude = f'[[ ! -e mount-{node} ]] || source mount-{node}; SLURMD_NODENAME={node} exec "$@"'
        if os.environ.get("SLURM_LABELIO"):
            prelude += f" | sed 's/^/{task}: /'"
        subprocess.run(["bash", "-c", prelude, "bash", *command], check=False)


def main():
    given = list(takewhile(lambda word: word.startswith("--"), sys.argv[1:]))
    options = {name: value for name, _, value in (word.partition("=") for word in given)}
    if "--nodelist" not in options:
        return run_on_all_nodes(sys.argv[1 + len(given) :])
    nodes = options["--nodelist"].split(",")
    with Path("steps").open("a") as steps:
        print(*sys.argv[1:], file=steps)
    os.environ.update(
        NODES=" ".join(nodes),
        SLURM_STEP_ID=str(os.getpid()),
        SLURM_STEP_NUM_TASKS=str(len(nodes)),
        SLURM_STEP_NUM_NODES="1",
    )
    task = ["setpriv", "--pdeathsig=KILL", "bash", "-c", TASK, "bash", *sys.argv[1 + len(given) :]]
    if options["--mpi"] != "none":
        mpirun = os.environ["SPIKEMUX_MPIEXEC"]
        os.execvp(mpirun, [mpirun, "-n", str(len(nodes)), *task])
    tasks = [
        subprocess.Popen(task, env=os.environ | {"SLURM_PROCID": str(rank)}) for rank in range(len(nodes))
    ]
    ranks = {each.pid: rank for rank, each in enumerate(tasks)}
    signal.signal(signal.SIGUSR1, lambda number, _: [os.kill(pid, number) for pid in ranks])
    worst = 0
    while ranks:
        pid, how = os.wait()
        rank, status = ranks.pop(pid), os.waitstatus_to_exitcode(how)
        if status != 0:
            words = f"Exited with exit code {status}" if status > 0 else signal.strsignal(-status)
            tell_of_exit(nodes[rank], rank, words)
        worst = max(worst, status if status >= 0 else 128 - status)
    return worst


sys.exit(main())
