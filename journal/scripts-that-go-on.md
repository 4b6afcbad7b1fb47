# A script that outlasts its job

**Problem.** A script that reads results could not go on after a time limit. `spikemux resume` took its run to the end of the open call, but the script's own state was gone, so an hour of learning could not be scripted.

**Choice.** The script runs again from its first line, and gets the answers that it got before. That rebuilds its state, whatever libraries hold it. Only the chosen options were built.

| Option | Against |
| --- | --- |
| Pickle the script's state | Generators, open files and other libraries' objects cannot be pickled, and scripts would have to change. |
| Work the answers out from the record | A potential or a weight that was read long ago is in no kept checkpoint. Each kind of question would need its own code. |
| The script stores what it receives | A run that saves after its script was killed has events that nobody received, and nothing orders the script's sync before a checkpoint. |
| The first rank stores what it sends (chosen) | See [the costs](#costs). |

## One seam

All requests pass `Server.ask`, and all answers `Director::answer`. Neither looks into a body, so a new kind of question or change needs nothing. The log already holds the changes, so
`answers.log` holds only questions and events. `spikemux answers` merges the two files and checks them, so Python needs no checksum and no knowledge of either format.

`LiveRun` is above the seam, and does as it did before. So `ResetKernel`, and a new start for a longer `tau_plus`, lead to the same folders in the same order.
If a fault had led to a further folder, the first one's answers run out while the next folder exists. The script then starts anew as the fault made it do, but from that folder's answers. A folder that [only repeats](bugs/2043-a-repetition-supersedes-its-run.md) the one before does not count.

A question that is not asked again is skipped, since it changed nothing. A request after the last advance does not bind the script either: one that is interrupted sends the changes that it has made so far, and
the next start makes more.

## A run that has finished

A script that dies between two calls, as most closed loops do, leaves a *finished* run: the held spikes have passed their synapses, and the last checkpoint is of that state. The script's next changes would have come before them.

| Option | Against |
| --- | --- |
| Do not finish such a run | Pools and readers rely on it. A script that watches the clock and exits could not go on. |
| Also save the state with held spikes | It doubles every kept run's last checkpoint, and that step is within an interval. |
| Go on in a further folder, as a branch | Each job would copy the record and leave two more checkpoints behind. |
| Go back to the checkpoint before (chosen) | It repeats the steps since then, as after a crash. |

`Simulation::taken_back` names the steps that the recovery must give up. They lie within the script's last call, so the witness still objects if the first machine's folder is an old one.
The log is cut only after that recovery, on the other machines first. A crash before then leaves the earlier run whole. A crash in between leaves logs of which one begins the other, and no saved step rests on the difference.
That the cut is done is noted in the launcher's memory, since a restarted rank must not cut again.

If the program fails before its first answer, the script tries the same folder again, since to start anew would give up all earlier jobs.

A run that `spikemux resume` has taken on is refused. Its two checkpoints may both lie beyond the script's answers, and going back would destroy what the user has computed.

## Costs

The events have since been [packed](single-weights.md). At first, `answers.log` had 8 bytes for each recorded spike, 24 for each sample, all that the script has read, and 16 for each neuron that has fired in a call. The last are for `t_spike` and `Ca`, and dominate a closed loop on a large network:
100,000 neurons at 5 Hz in calls of 10 ms would store 8 MB for each second of model time. `--disk-budget` counts the file, but does not limit it.

One closed loop was timed, once, on a loaded machine: 10,000 learning neurons at 32 Hz, of which 500 were recorded, in 2,000 calls of 10 ms. It took 46 s, and started again it was at the same place after 3.5 s.
It went on from 65 ms before its end. Its answers took 106 MB, beside 1.7 MB of record and 50 MB of checkpoints.

## How it was tested

Besides `tests/python/test_nest_going_on.py`, about 70 seeded scripts were stopped up to eleven times each at random moments, by signals to the script, a rank or all processes, with other layouts in between. Another 24 ran on three machines with a witness.
Two met [bug 1870](bugs/1870-a-taken-back-checkpoint-stays.md). All others printed what an undisturbed one does.

## The way on

- Let the ranks keep `t_spike` and `Ca` in their state, and ask for them like any other variable. That ends the largest part of the file, and some work in each call.
- Retries in place, copies of the answers and the removal of an earlier end have since [got new rules](scripts-after-any-fault.md).
- A pool's workers take their run numbers in any order, so they are refused. They would have to find their folder by its model and requests.
- A kept run had no slices. It [has them now](slices-for-scripts.md).
