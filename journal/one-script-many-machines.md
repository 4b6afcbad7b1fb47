# One script, and machines that only serve it

**Problem.** On several machines, each ran the whole script. The scripts met before every `Simulate`, over a protocol in Python with its own signatures, signs of life, majority and
change of leader. It took turns with the runs on one port. Some thirty bugs came from it, two of which stayed open, and no simulation of faults reached it. Each call also built the
network anew, so a cluster had none of [the live kernel](live-kernel.md).

**Choice.** The script runs on the first machine alone. Its model and its transcript give every result, so that machine is the only one with anything to lose, and it can
decide by itself. Nothing is voted on outside a run.

- Within a run, the launchers handle faults as in any run. The one new rule is that the first machine is never evicted.
- Whatever ends a run early has the remedy that a Ctrl-C already had: start another with the machines that are left, and send it the transcript.
- Between runs, one small process on each machine asks the first what to do. Each answer holds the whole order, so any may be lost. It uses the runs' transport, and so their handshake.

Users lose a script that outlives its own machine, which NEST does not offer either.

## Options

Only the chosen one of each was built.

| Question | Option | Against |
| --- | --- | --- |
| Who waits between two runs | A launcher in a loop, which waits for the next run to begin | It cannot tell a script that plots for an hour from a dead one, or hear of its end. A run begins with all machines of its list, and nobody would tell it the shorter list. |
| | One run for the whole script, with `ResetKernel` as an order | A run has one model, folder and record. A refused model or a Ctrl-C would still end it. |
| | A process beside the launcher (chosen) | One more port on each machine |
| Its port | Take turns with the runs, as before | An evicted machine cannot ask while a run has the port, and every start has a gap. |
| Slurm | A batch script's Python starts `srun` itself | It would have to pass on `srun`'s options, and NEST's users write `srun python script.py`. |
| | Each task is a rank, over MPI | A task can start MPI only once, and no dead rank is started again. |
| The secret under Slurm | Make one in a folder that the nodes probably share | That is a guess, so it is asked for. |

## What the runs needed

**The script names each run.** A serving machine joins as one with a new disk does, and gets the model from the others. But a folder that held an earlier script's run of the same
model would have prevailed in the agreement, with its checkpoints. So the first machine draws the run's id, a folder with another id is refused, and launchers of two runs turn each other away.

**The log is on every disk.** With the log on the first machine only, that one disk's loss would have made all checkpoints useless. It is now copied before each checkpoint. A machine that
finds the new bytes in its folder writes nothing, so a shared folder needs no other rule. Two logs can part, if a run is resumed without the machine that knew of later
changes. That is refused, since the longer one need not be the one that was simulated.

**A signal must cross machines while the script rests.** A stop travels in an interval's ballot, and a resting run makes none. Idle ranks now share it when they meet.

## What failed

Only the first rank knew how far the script had lengthened the run. In a shared folder, the other machines then replaced its report by one with the first duration, and
a finished run counted as failed. All machines now learn the duration with the log.

Two bugs of the old protocol came back, since their tests had gone with it: after an outage, the first machine to return made a majority, and a healthy one was left out. As within a run, a
majority must now have answered for `--evict-after`, or 10 s, before it leaves a silent machine out.

A run that the script had itself stopped, since a machine failed to start, looked like one that the user had stopped, and was not tried again. Only a run that has ended by itself counts now.
